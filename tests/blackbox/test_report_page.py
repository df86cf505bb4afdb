"""Renders the report.html of a simulation in Chromium."""

import subprocess
from pathlib import Path

from browser import CHROMIUM_FLAGS

ROSTER = """id,role,site,x_m,y_m
1,pump,Pump house,0,0
2,controller,North gate,100,0
3,controller,South gate,0,100
4,controller,</script><b>Far & away</b>,9000,0
"""

SCENARIO = """warmup_s = 30
duration_s = 30
field.roster = "roster.csv"
event = [{ at_s = 5, action = "revoke", nodes = [3], via = [2] }]
"""

MOVE_SLIDER_TO_END = """<script type="module">
const slider = document.getElementById("time");
slider.value = slider.max;
slider.dispatchEvent(new Event("input"));
</script>"""


def render_page(page_path: Path, profile_directory: Path) -> str:
    """Returns the DOM after the page's scripts have run."""
    command = ["chromium", *CHROMIUM_FLAGS, f"--user-data-dir={profile_directory}"]
    command += ["--dump-dom", page_path.as_uri()]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout


def test_page_shows_rotation_and_site_names_as_text(run_fieldmesh, tmp_path):
    (tmp_path / "roster.csv").write_text(ROSTER)
    (tmp_path / "farm.toml").write_text(SCENARIO)
    run_fieldmesh("sim", tmp_path / "farm.toml", "--output", tmp_path / "output")
    page_path = tmp_path / "output/report.html"
    page_path.write_text(page_path.read_text() + MOVE_SLIDER_TO_END)

    dom = render_page(page_path, tmp_path / "profile")

    assert 'class="passed">Every promise held<' in dom
    assert "Epoch 1: 1</li>" in dom
    assert "Stolen: 1</li>" in dom
    assert "Unreachable: 1</li>" in dom
    assert "<td>&lt;/script&gt;&lt;b&gt;Far &amp; away&lt;/b&gt;</td>" in dom

"""The command line of `fieldmesh lifetime`."""

import csv
import json

import pytest

SCENARIO = """
warmup_s = 60
duration_s = 60
field.roster = "roster.csv"
traffic = { reading_interval_s = 1, commands_per_s = 0 }
"""


@pytest.fixture
def run_lifetime(run_fieldmesh, tmp_path):
    def run_with_solar(solar, *options):
        """Node 2 is the only relay between 20 controllers and their pump."""
        rows = ["id,role,x_m,y_m,site,solar", "1,pump,0,0,,", f"2,controller,190,0,=A1,{solar}"]
        rows += [f"{node_id},controller,420,{node_id},," for node_id in range(3, 23)]
        (tmp_path / "roster.csv").write_text("\n".join(rows))
        (tmp_path / "farm.toml").write_text(SCENARIO)
        arguments = [tmp_path / "farm.toml", "--trials", 2, "--years", 3, "--output", tmp_path]
        run_fieldmesh("lifetime", *arguments, "--panels-per-pump", 1, *options)
        return json.loads((tmp_path / "lifetime.json").read_text()) | {"wall_time_s": 0}

    return run_with_solar


def test_recommended_panel_extends_the_lifetime(run_lifetime, tmp_path):
    report = run_lifetime("no")
    assert report["without_new_panels"]["depletions"][0]["id"] == 2
    years = report["without_new_panels"]["one_percent_lost_years"]
    assert years < (report["with_recommended_panels"]["one_percent_lost_years"] or 3)
    with (tmp_path / "panels.csv").open(encoding="utf-8-sig") as file:
        rows = [row for row in csv.DictReader(file) if row["recommended"] == "true"]
    assert [(row["id"], row["site"]) for row in rows] == [("2", "'=A1")]
    assert run_lifetime("no", "--threads", 1) == report


def test_known_signals_change_the_trials_but_not_the_farm(run_lifetime):
    unknown, known = run_lifetime("no"), run_lifetime("no", "--known-signals")
    assert known["sites_at_risk"] != unknown["sites_at_risk"]
    assert known["without_new_panels"] == unknown["without_new_panels"]
    assert len(known["under_five_years_counts"]) == 2


def test_existing_panel_is_never_depleted_and_counts_towards_the_limit(run_lifetime):
    report = run_lifetime("yes")
    assert report["recommended_panel_count"] == 0
    sites = report["sites_at_risk"] + report["without_new_panels"]["depletions"]
    assert 2 not in [site["id"] for site in sites]

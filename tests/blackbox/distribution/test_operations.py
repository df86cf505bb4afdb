"""Runs the shell blocks of docs/operations.md, with the console open in Chromium."""

import json
import os
import re
import signal
import subprocess
from contextlib import closing, suppress

import pytest
from conftest import REPOSITORY_ROOT
from support.browser import Browser
from support.local_mesh import find_free_port, wait_until

END_MARKER = "end of block\n"
# A keepalive interval, after the controller whose link was cut has reconnected.
CONFIRMATION_TIMEOUT_S = 180


class GuideShell:
    """One Bash process that runs the guide's blocks in order, and exits if a command fails."""

    def __init__(self, process):
        self.process = process
        self.http_port = find_free_port()
        text = (REPOSITORY_ROOT / "docs/operations.md").read_text(encoding="utf-8")
        replacements = {
            "/usr/share/fieldmesh": f"'{REPOSITORY_ROOT}'",
            "18830": str(find_free_port()),
            "8470": str(self.http_port),
        }
        text = re.sub("|".join(replacements), lambda match: replacements[match[0]], text)
        self.blocks = re.findall(r"^## (.*?)\n.*?```sh\n(.*?)```", text, re.DOTALL | re.MULTILINE)

    def run_block(self, expected_heading):
        """Returns the standard output of the next block."""
        heading, script = self.blocks.pop(0)
        assert heading == expected_heading
        print(f"{script}echo {END_MARKER}", file=self.process.stdin, flush=True)
        output = ""
        while (line := self.process.stdout.readline()) != END_MARKER:
            assert line, f"a command of {heading!r} failed after this output:\n{output}"
            output += line
        return output


@pytest.fixture
def shell(bin_directory, run_fieldmesh, tmp_path):
    environment = os.environ | {"PATH": f"{bin_directory}:{os.environ['PATH']}"}
    with subprocess.Popen(
        ["bash", "-e"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8",
        cwd=tmp_path, env=environment, start_new_session=True,
    ) as process:
        # Background jobs would keep the standard output open after a failure.
        print("trap 'kill 0' EXIT", file=process.stdin)
        yield GuideShell(process)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    if (tmp_path / "mesh/cluster.json").exists():
        run_fieldmesh("cluster", "down", cwd=tmp_path)


def read_published_sites(path):
    """Maps controller ids to site names, from the complete lines that mosquitto_sub wrote."""
    readings = [json.loads(line.split(b" ", 1)[1]) for line in path.read_bytes().split(b"\n")[:-1]]
    return {reading["controller"]: reading["site"] for reading in readings}


def test_guide_runs_as_written(shell, tmp_path):
    output = shell.run_block("Provision from the spreadsheet")
    assert "36 of 36 nodes adopted" in output and "36 added" in output
    assert (tmp_path / "plan/report.html").is_file()

    shell.run_block("Start the mesh and the station")
    shell.run_block("Read readings over MQTT")
    wait_until(lambda: len(read_published_sites(tmp_path / "readings.log")) == 35)
    assert read_published_sites(tmp_path / "readings.log")[102] == "Côte d’Or"

    output = shell.run_block("Open a valve and cut its link")
    assert re.search(r"\nopen, closes in \d+ s\nclosed\n", output)

    output = shell.run_block("Irrigate for a night")
    assert "step 1, North: 10 valve(s)" in output and "night: complete, 35 watered" in output
    assert (tmp_path / "night.csv").read_text().count('duration,"program night"') == 35

    with closing(Browser()) as browser:
        browser.driver.get(f"http://127.0.0.1:{shell.http_port}/")
        shell.run_block("Revoke a stolen controller")
        wait_until(lambda: browser.get_texts("#verdict") == ["Yes"], CONFIRMATION_TIMEOUT_S)
        browser.wait_for_text("#rotation", "100% 34 of 34 controllers confirmed epoch 1")

    output = shell.run_block("Replace it")
    history = re.findall(r'"Côte d’Or",(\d+),.*"(.*)"', output)
    assert history == [("102", "moisture 31%"), ("202", "moisture 40%")]

    shell.run_block("Stop")
    assert shell.blocks == []


@pytest.mark.parametrize(("encoding", "delimiter"), [("cp1252", ";"), ("utf-16", "\t")])
def test_other_excel_formats_need_no_option(run_fieldmesh, tmp_path, encoding, delimiter):
    original_path = REPOSITORY_ROOT / "examples/devices.csv"
    text = original_path.read_bytes().decode("utf-8-sig").replace(",", delimiter).replace(".", ",")
    converted_path = tmp_path / "Bill's Geräte.CSV"
    converted_path.write_bytes(text.encode(encoding))
    options = {"cwd": tmp_path, "env": os.environ | {"FIELDMESH_PASSPHRASE": "test passphrase"}}

    run_fieldmesh("authority", "init", **options)
    run_fieldmesh("provision", original_path, **options)
    result = run_fieldmesh("provision", converted_path, "--dry-run", **options)
    assert "36 unchanged" in result.stdout
    assert "36 of 36 nodes adopted" in run_fieldmesh("sim", converted_path).stdout

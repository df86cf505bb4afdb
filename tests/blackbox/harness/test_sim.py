"""The command line of `fieldmesh sim`."""

import json
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from conftest import RunFieldmesh
from daemon.test_known_issues_routing import check_violations, run_simulation
from support.known_issues import KnownIssueError, mark_known_issue

SCENARIO = """
warmup_s = 20
duration_s = 30
field = { node_count = 12, pump_count = 1, width_m = 450, height_m = 450 }
event = [{ at_s = 10, action = "revoke", nodes = [3], via = [2] }]
"""
# The direct effects of a scenario's faults. Overload and key disagreement are not among them.
PERMITTED_EXEMPTIONS = {
    "messages late or refused during a cold start, a fault or a disconnection",
    "messages unacknowledged because their ends are not connected",
    "messages unacknowledged because their sender lost its disk",
}
PCAP_FILE_HEADER_BYTES = 24
PCAP_RECORD_HEADER_BYTES = 16


@pytest.fixture
def scenario_path(tmp_path: Path) -> Path:
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    return path


def count_pcap_records(contents: bytes) -> int:
    byte_order = ">" if contents[0] == 0xA1 else "<"
    offset, record_count = PCAP_FILE_HEADER_BYTES, 0
    while offset < len(contents):
        (captured_size,) = struct.unpack_from(f"{byte_order}8xI", contents, offset)
        offset += PCAP_RECORD_HEADER_BYTES + captured_size
        record_count += 1
    assert offset == len(contents)
    return record_count


def test_seed_determines_history(
    run_fieldmesh: RunFieldmesh, scenario_path: Path, tmp_path: Path
) -> None:
    def record_history(seed: int) -> bytes:
        run_fieldmesh("sim", scenario_path, "--seed", seed, "--output", tmp_path / "output")
        return (tmp_path / "output/history.jsonl").read_bytes()

    history = record_history(1)
    assert record_history(2) != history
    assert record_history(1) == history


def test_pcap_has_every_frame(
    run_fieldmesh: RunFieldmesh, scenario_path: Path, tmp_path: Path
) -> None:
    run_fieldmesh("sim", scenario_path, "--output", tmp_path / "output", "--pcap")
    report = json.loads((tmp_path / "output/report.json").read_text())
    contents = (tmp_path / "output/air.pcap").read_bytes()
    assert count_pcap_records(contents) == report["radio"]["frame_count"] > 0


def test_pcap_requires_output_directory(run_fieldmesh: RunFieldmesh, scenario_path: Path) -> None:
    result = run_fieldmesh("sim", scenario_path, "--pcap", expected_status=2)
    assert "--output" in result.stderr


@pytest.mark.parametrize("option", ["--seed", "--random"])
@pytest.mark.parametrize("seed", [2**63, 10**30, -1, "1x"])
def test_seed_outside_the_range_is_refused(
    run_fieldmesh: RunFieldmesh, option: str, seed: object
) -> None:
    result = run_fieldmesh("sim", f"{option}={seed}", expected_status=2)
    assert f"{option}: must be an integer from 0 to {2**63 - 1}" in result.stderr


@pytest.mark.parametrize("text", [
    r'"\u001b[2J" = 1',
    r'radio.profile = "\u001b[2J"',
    r'field.roster = "\u001b[2J\u009b.csv"',
    '"\x9b[2J" = 1\n"\x9b[2J" = 2',
])
def test_error_escapes_terminal_control_characters(
    run_fieldmesh: RunFieldmesh, scenario_path: Path, text: str
) -> None:
    scenario_path.write_text(text, encoding="utf-8")
    message = run_fieldmesh("sim", scenario_path, expected_status=2).stderr
    assert "[2J" in message
    assert message.rstrip().isprintable()


def test_program_that_opens_the_root_key_has_no_simulator(
    bin_directory: Path, scenario_path: Path, tmp_path: Path
) -> None:
    program = shutil.copy(bin_directory / "fieldmesh", tmp_path)
    result = subprocess.run([program, "sim", scenario_path], capture_output=True, text=True)
    assert result.returncode == 1
    assert f"cannot run {tmp_path}/fieldmesh-harness" in result.stderr


def test_rotation_without_faults_needs_no_exemption(
    run_fieldmesh: RunFieldmesh, scenario_path: Path
) -> None:
    assert run_fieldmesh("sim", scenario_path).stdout.splitlines()[-1] == "every promise held"


# A quick sample of the campaign, and the seeds of journal/bugs/bugs-random-campaign.md.
@pytest.mark.parametrize(
    "arguments",
    [*map(str, [1, 2, 3, 4, 5, 7, 27, 134]),
     *(f"{seed} --moves" for seed in (1, 2, 4, 5, 6, 7, 9, 10, 11, 12))],
)
def test_random_scenario_keeps_every_promise(run_fieldmesh: RunFieldmesh, arguments: str) -> None:
    report = json.loads(run_fieldmesh("sim", "--random", *arguments.split(), "--json").stdout)
    exemptions = report["exemptions"]
    assert {exemption["description"] for exemption in exemptions} <= PERMITTED_EXEMPTIONS
    exempt_count = sum(exemption["count"] for exemption in exemptions)
    assert report["verdict"] == (
        f"every promise held where it applies; exempt cases: {exempt_count}"
        if exemptions else "every promise held"
    )


@mark_known_issue("the frame rate stays above 1.5 times the undisturbed one")
@pytest.mark.parametrize("arguments", ["11320", "3 --moves", "8 --moves"])
def test_random_scenario_also_regains_its_frame_rate(bin_directory: Path, arguments: str) -> None:
    """A ratio above 3.5, or any other violation or exemption, fails the test."""
    report = run_simulation(bin_directory, "--random", *arguments.split())
    assert PERMITTED_EXEMPTIONS >= {exemption["description"] for exemption in report["exemptions"]
                                    if exemption["check"] != "frame_rate"}
    assert report["final_frame_rate"]["ratio"] <= 3.5
    check_violations(report, "frame_rate")
    if any(exemption["check"] == "frame_rate" for exemption in report["exemptions"]):
        raise KnownIssueError(report["final_frame_rate"])

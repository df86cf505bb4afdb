"""Issues of the irrigation export. Each test states the behaviour that the system lacks."""

import csv
import time

from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, wait_until
from support.program_support import TIME_TOLERANCE_S, read_irrigation_export
from support.wall_clock import FakeClock


@mark_known_issue("minutes is the difference of two times from either side of a clock step")
def test_clock_step_does_not_change_exact_minutes(station, run_on_node):
    clock = FakeClock(station)
    clock.start_pump()
    station.deliver_readings(b"first contact")
    start_time = time.monotonic()
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    station.deliver_readings(b"after the report of the open")
    clock.set_offset(900)
    station.deliver_readings(b"after the step")
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    station.deliver_readings(b"after the report of the close")
    max_open_s = time.monotonic() - start_time + TIME_TOLERANCE_S
    [row] = read_irrigation_export(station)
    if row["exact"] == "1" and float(row["minutes"]) * 60 > max_open_s:
        raise KnownIssueError(row)


@mark_known_issue("a merged export keeps an open that one of its directories has as cancelled")
def test_merged_export_omits_an_open_that_never_ran(station, run_on_node, tmp_path):
    station.deliver_readings(b"first contact")
    station.mesh.stop_node(RELAY)
    # A restart ends the session, so the open is never transmitted.
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=2h")
    station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "valve", "cancel", RELAY)
    wait_until(lambda: not read_irrigation_export(station))
    text = station.run_command("export", "--irrigation", "-d", tmp_path / "backup").stdout
    if rows := list(csv.DictReader(text.splitlines())):
        raise KnownIssueError(rows)


@mark_known_issue("the requester is parsed from the request id, which the client chooses")
def test_request_id_does_not_name_the_requester(station):
    station.deliver_readings(b"first contact")
    station.start_server()
    station.post_json(
        f"controllers/{RELAY}/valve", action="open", duration_s=600, id="program/orchard/1")
    [row] = read_irrigation_export(station)
    if row["requested_by"] == "program orchard":
        raise KnownIssueError(row)
    assert row["requested_by"] == "operator"

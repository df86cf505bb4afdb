"""Issues of alarms. Each test states the behaviour that the system lacks."""

import json
import signal
import time

from support.database_damage import erase_page, list_leaf_pages
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, wait_until


@mark_known_issue("an alarm whose query fails on a damaged page counts as cleared")
def test_damaged_page_does_not_clear_an_alarm(station, run_on_node):
    code = "irrigation_interrupted"
    station.deliver_readings(b"first contact")
    station.start_server()
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=20m", "--wait")
    station.mesh.stop_node(RELAY)
    station.mesh.start_nodes(RELAY)
    wait_until(lambda: code in station.get_alarms())
    station.stop_server()
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    station.execute_sql("station.db", "PRAGMA wal_checkpoint(TRUNCATE)")
    path = station.directory / "station.db"
    [page] = list_leaf_pages(path, "interrupted_commands")
    erase_page(path, page)
    station.mesh.start_nodes(PUMP)
    station.start_server()
    status = station.get_json("status")
    active_codes = [alarm["code"] for alarm in status["alarms"]]
    assert "storage_failure" in active_codes
    if code not in active_codes + status["unknown_alarms"]:
        raise KnownIssueError(active_codes)


@mark_known_issue("`fieldmesh alarms` reports to the node as a running station does")
def test_alarms_command_does_not_hide_a_stopped_station(station, run_fieldmesh, run_on_node):
    def get_reported_alarms():
        result = run_on_node(PUMP, "farm", "status", "--json", "--sites", station.site_list_path)
        [pump] = json.loads(result.stdout)["pumps"]
        return pump["alarms"]

    station.deliver_readings(b"first contact")
    assert get_reported_alarms() is None
    assert "station_down" in run_fieldmesh("alarms", "-d", station.directory).stdout
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        alarms = get_reported_alarms()
        if alarms is not None and "station_down" not in alarms:
            raise KnownIssueError(alarms)
        time.sleep(0.1)

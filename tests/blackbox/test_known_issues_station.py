"""Open issues of the station. Each test states the behaviour that the system lacks."""

import shutil
import signal
import subprocess
import time

import test_station_mqtt
from known_issues import KnownIssueError, mark_known_issue
from local_mesh import PUMP, RELAY
from test_delayed_commands import (
    OPEN,
    list_actions,
    pause_process,
    publish_behind_backlog,
)

broker = test_station_mqtt.broker


@mark_known_issue("a stall below 0.3 s is not detected")
def test_open_does_not_overtake_a_close_in_a_very_short_stall(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    pump = station.mesh.connect_client(PUMP)
    # The host's load can lengthen a stall until it is detected.
    for _ in range(50):
        broker.send_command("valve", action="status")
        pause_process(broker.process)
        publish_behind_backlog(station, broker.client, **OPEN)
        time.sleep(0.05)
        pump.write_request("valve_close", controller=RELAY)
        time.sleep(0.05)
        broker.process.send_signal(signal.SIGCONT)
        assert "result" in pump.read_object()
        broker.read_event("response")
        if list_actions(station)[-1] != "close":
            raise KnownIssueError("the earlier open runs after the close")
        time.sleep(1)


@mark_known_issue("both copies count through the same log generations")
def test_log_of_a_diverged_copy_is_refused(station, tmp_path):
    path = station.directory / "station.db"
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copy(path, tmp_path / "common")
    station.mesh.start_nodes(PUMP)
    station.deliver_readings(b"only in the first history")
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copy(path, tmp_path / "diverged")
    shutil.copy(tmp_path / "common", path)
    station.mesh.start_nodes(PUMP)
    station.mesh.stop_node(PUMP)
    shutil.copy(tmp_path / "diverged", path)
    result = subprocess.run(station.get_command("export"), capture_output=True, text=True)
    if "belongs to another copy" not in result.stderr:
        raise KnownIssueError("the log is applied to the other copy")


@mark_known_issue("no node remembers the controller's earlier disk")
def test_inbox_cursor_of_a_controller_survives_the_loss_of_both_disks(local_mesh, run_on_node):
    for payload in (b"old", b"new"):
        local_mesh.start_nodes(PUMP, RELAY)
        pump = local_mesh.connect_client(PUMP)
        assert pump.await_message(pump.send_message(payload, RELAY), RELAY) == "acknowledged"
        listing = run_on_node(RELAY, "inbox", "--after=1")
        for node in (PUMP, RELAY):
            local_mesh.stop_node(node)
            shutil.rmtree(local_mesh.get_data_directory(node))
    if "new" not in listing.stdout:
        raise KnownIssueError("the first message of the new disk is skipped")

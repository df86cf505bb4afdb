"""Alarms and queries stay true under load and while the node is down."""

import signal
import time

from support.http_requests import VALVE_PATH, get_metrics, read_response, start_post
from support.local_mesh import PUMP, RELAY, pause_process, wait_until


def test_expired_open_does_not_hide_an_interruption(local_mesh, station):
    station.start_server()
    station.post_json(VALVE_PATH, action="open", duration_s=3600)
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
    pause_process(local_mesh.nodes[RELAY])
    station.post_json(VALVE_PATH, action="open", duration_s=60, expiry_s=3)
    time.sleep(4)
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "expired")
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    wait_until(lambda: station.get_valve_commands()[-1]["closed_by"] == "restart")
    assert "irrigation_interrupted" in station.get_alarms()
    station.post_json(VALVE_PATH, action="close")
    assert "irrigation_interrupted" not in station.get_alarms()


def test_alarms_last_or_are_unknown_while_the_node_is_down(local_mesh, station):
    station.update_site(RELAY, replaced_ids=[77])
    station.start_server()
    assert "replaced_not_revoked" in station.get_alarms()
    assert station.get_json("status")["unknown_alarms"] == []
    local_mesh.stop_node(PUMP)
    for _ in range(2):
        assert "replaced_not_revoked" in station.get_alarms()
    assert "pump_revoked" in station.get_json("status")["unknown_alarms"]
    assert "alarm pump_revoked" not in get_metrics(station)


def test_unknown_parameters_are_refused(station):
    station.start_server()
    for path in ("status", "gaps", "controllers", "map.geojson", "rotation", "lockout", VALVE_PATH):
        assert station.get_json(f"{path}?site=2", 400)["error"]["code"] == "bad_request"


def test_unanswered_pings_leave_the_node_to_commands(local_mesh, station):
    station.start_server()
    station.deliver_readings(b"first contact")
    local_mesh.stop_node(RELAY)
    pings = [start_post(station, f"controllers/{RELAY}/ping") for _ in range(70)]
    time.sleep(1)
    assert "node_down" not in station.get_alarms()
    assert station.post_json(VALVE_PATH, action="close")["action"] == "close"
    assert local_mesh.get_status(PUMP)["node"] == PUMP
    codes = {read_response(ping)["error"]["code"] for ping in pings}
    assert codes == {"no_answer", "limit_exceeded"}

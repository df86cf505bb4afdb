"""Send times, diagnostics and the alarms about single controllers, against running nodes."""

import csv
import json
import signal
import time
from datetime import datetime

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, pause_process, wait_until


def get_diagnostics(station, controller):
    table = station.get_json("controllers")
    (row,) = [row for row in table["rows"] if row[0] == controller]
    return row[table["columns"].index("diagnostics")]


def replace_pump_database(mesh):
    mesh.stop_node(PUMP)
    for path in mesh.get_data_directory(PUMP).glob("station.db*"):
        path.unlink()
    mesh.start_nodes(PUMP)


def test_delayed_and_refilled_readings_keep_their_send_time(local_mesh, station, run_on_node):
    station.start_server()
    station.deliver_readings(b"first")
    local_mesh.stop_node(PUMP)
    sent = local_mesh.connect_client(RELAY).call_method("send", payload="00", destination=PUMP)
    expected = pytest.approx(sent["time_us"], abs=2e6)
    local_mesh.stop_node(RELAY)
    time.sleep(5)
    local_mesh.start_nodes(PUMP, RELAY)
    for _ in range(2):
        station.deliver_readings(b"later")
        assert station.get_json("readings")["readings"][1]["sent_us"] == expected
        line = run_on_node(PUMP, "inbox", "--json").stdout.splitlines()[1]
        assert json.loads(line)["sent_us"] == expected
        row = list(csv.DictReader(station.run_command("export").stdout.splitlines()))[1]
        assert datetime.fromisoformat(row["sent_at"]).timestamp() * 1e6 == expected
        replace_pump_database(local_mesh)


def test_gap_that_cannot_be_refilled_is_reported(local_mesh, station):
    station.start_server()
    for _ in range(3):
        station.deliver_readings(*[bytes(200)] * 450)
    assert "readings_lost" not in station.get_alarms()
    replace_pump_database(local_mesh)
    local_mesh.connect_client(RELAY).send_message(b"first contact")
    wait_until(lambda: "refill_in_progress" in station.get_alarms())
    wait_until(lambda: station.get_reading_texts("order=newest&limit=1") == ["first contact"])

    lost_count = sum(gap["message_count"] for gap in station.get_json("gaps")["gaps"])
    assert lost_count + len(station.get_reading_texts("limit=10000")) == 1351
    alarms = station.get_alarms()
    assert f"lacks {lost_count} messages" in alarms["readings_lost"]
    assert "refill_in_progress" not in alarms


def test_silent_controller_keeps_its_last_report(local_mesh, station, run_on_node, run_fieldmesh):
    station.start_server()
    assert station.post_json(f"controllers/{LEAF}/ping", 404)["error"]
    local_mesh.start_nodes(LEAF)
    local_mesh.stop_node(LEAF)
    local_mesh.start_nodes(LEAF)
    station.deliver_readings(b"reading", source=LEAF)
    answer = station.post_json(f"controllers/{RELAY}/ping")
    assert {neighbor["id"] for neighbor in answer["neighbors"]} == {PUMP, LEAF}
    assert f"Neighbour  {RELAY} at" in run_on_node(PUMP, "ping", LEAF).stdout
    run_on_node(RELAY, "ping", LEAF, expected_status=2)

    local_mesh.stop_node(LEAF)
    assert "not answered" in run_on_node(PUMP, "ping", LEAF, "--wait=1", expected_status=1).stderr
    report = get_diagnostics(station, LEAF)
    assert (report["next_hop"], report["restart_count"], report["outbox_count"]) == (RELAY, 1, 0)
    assert report["route_cost"] >= 2 and report["snr_db"] > 0
    assert report["software_version"] == run_fieldmesh("--version").stdout.split()[1]


def test_restart_during_irrigation_raises_an_alarm(local_mesh, station, run_on_node):
    station.start_server()
    station.post_json(f"controllers/{RELAY}/valve", action="open", duration_s=600)
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
    assert "irrigation_interrupted" not in station.get_alarms()
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    assert f"({RELAY})" in wait_until(lambda: station.get_alarms().get("irrigation_interrupted"))
    run_on_node(PUMP, "valve", "close", RELAY)
    assert "irrigation_interrupted" not in station.get_alarms()


def test_backlog_raises_an_alarm_until_it_is_delivered(local_mesh, station):
    station.start_server()
    local_mesh.stop_node(PUMP)
    sender = local_mesh.connect_client(RELAY)
    for _ in range(1200):
        sender.send_message(bytes(200))
    local_mesh.start_nodes(PUMP)
    assert f"({RELAY})" in wait_until(lambda: station.get_alarms().get("outbox_filling"))
    wait_until(lambda: get_diagnostics(station, RELAY)["outbox_count"] == 0)
    assert "outbox_filling" not in station.get_alarms()


def test_cloned_identity_raises_an_alarm_and_gets_no_open(local_mesh, station, run_on_node):
    station.start_server()
    station.deliver_readings(b"original")
    # The medium has one radio for each id, so the devices take turns.
    pause_process(local_mesh.nodes[RELAY])
    clone_directory = local_mesh.get_data_directory(LEAF)
    command = local_mesh.get_daemon_command(RELAY, data_directory=clone_directory)
    local_mesh.nodes[LEAF] = local_mesh.start_process(*command)
    station.deliver_readings(b"clone", source=LEAF)
    assert "identity_cloned" not in station.get_alarms(), "so far this may be a replaced disk"
    local_mesh.stop_node(LEAF)
    local_mesh.connect_client(PUMP).call_method("valve_open", controller=RELAY, duration_s=600)
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    station.deliver_readings(b"original again")
    assert f"({RELAY})" in station.get_alarms()["identity_cloned"]

    pump = local_mesh.connect_client(PUMP)
    pump.await_message(pump.send_message(b"after the open", RELAY), RELAY)
    assert not local_mesh.connect_client(RELAY).call_method("valve_state")["open"]
    for _ in range(2):
        result = run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", expected_status=1)
        assert "several devices" in result.stderr
        run_on_node(PUMP, "valve", "close", RELAY)
        local_mesh.stop_node(PUMP)
        assert "identity_cloned" in station.get_alarms()
        station.stop_server()
        local_mesh.start_nodes(PUMP)
        station.start_server()
        assert "identity_cloned" in station.get_alarms()

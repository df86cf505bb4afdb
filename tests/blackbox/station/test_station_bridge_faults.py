"""The MQTT bridge across crashes, pauses, slow links and a full disk."""

import json
import os
import signal
import sqlite3
import time
from contextlib import closing, suppress
from unittest.mock import patch

import pytest
from support import mqtt_broker
from support.bridge_faults import (
    add_unheard_sites,
    get_published_cursor,
    publish_close_all,
    publish_valve_command,
    save_broker_state,
    start_delayed_bridge,
    wait_for_state,
)
from support.delayed_link import DelayedLink
from support.faulty_disk import LIBRARY_PATH, FaultyDisk
from support.http_requests import get_metrics
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, pause_process, wait_until
from support.shipped_broker import ShippedBroker


broker = mqtt_broker.broker


@pytest.mark.parametrize("is_station_running", [False, True])
def test_broker_crash_after_a_clean_station_restart_loses_nothing(
    station, broker, is_station_running
):
    broker.client.disconnect()
    broker.client.loop_stop()
    save_broker_state(broker)
    station.deliver_readings(b"acknowledged, not written")
    for _ in range(2):
        if station.process:
            station.stop_server()
        broker.start_bridge()
        broker.wait_for_bridge(1)
    if not is_station_running:
        station.stop_server()
    broker.stop_server(signal.SIGKILL)
    broker.start_server()
    if not is_station_running:
        broker.start_bridge()
    station.deliver_readings(b"last")
    broker.client.reconnect()
    broker.client.loop_start()
    assert broker.read_event("up")["text"] == "acknowledged, not written"


def test_backlog_drains_once_over_short_connections(station, broker):
    station.insert_old_readings(600)
    link = start_delayed_bridge(station, broker, 0.2)
    for cursor in (100, 200, 300, 400, 500):
        wait_until(lambda: get_published_cursor(station) >= cursor)
        link.reset_connections()
        wait_for_state(broker, b"offline")
        wait_for_state(broker, b"online")
    events = broker.read_uplinks_until(f"{600:0200d}")
    assert [event["cursor"] for event in events].count(1) == 1
    assert {event["cursor"] for event in events} == set(range(1, 601))


def test_connection_that_only_the_bridge_saw_end_repeats_nothing(station, broker):
    station.deliver_readings(b"first")
    link = start_delayed_bridge(station, broker, 0)
    broker.wait_for_bridge(1)
    link.reset_clients()
    wait_for_state(broker, b"offline")
    station.deliver_readings(b"second")
    assert [event["text"] for event in broker.read_uplinks_until("second")] == ["first", "second"]


def test_readings_are_published_while_commands_saturate_the_link(station, broker):
    start_delayed_bridge(station, broker, 0.3)
    broker.wait_for_bridge()
    for _ in range(1500):  # Their responses take over 20 s.
        publish_valve_command(station, broker, action="status")
    station.deliver_readings(b"during")
    assert broker.read_event("up")["text"] == "during"
    assert broker.queues["response"].qsize() < 1400


def test_close_runs_while_a_backlog_fills_a_narrow_link(station, broker):
    broker.stop_server()
    broker.start_server("max_inflight_messages 250")
    station.insert_old_readings(3000)
    start_delayed_bridge(station, broker, 0, bytes_per_s=2500)
    wait_until(lambda: broker.queues["up"].qsize() > 0)
    time.sleep(17)  # Exceeds the keepalive interval.
    publish_valve_command(station, broker, action="close")
    wait_until(station.get_valve_commands, timeout_s=3)
    assert broker.read_event("response")["result"]["action"] == "close"
    assert broker.queues["up"].qsize() < 3000


def test_bridge_recovers_its_rate_after_the_round_trip_rises(station, broker):
    broker.stop_server()
    broker.start_server("max_inflight_messages 250")
    link = start_delayed_bridge(station, broker, 0)
    broker.wait_for_bridge()
    link.delay_s = 0.6
    time.sleep(2)
    station.deliver_readings(*[b"x" * 200] * 600)
    wait_until(lambda: get_published_cursor(station) == 600, timeout_s=30)


def close_all_valves(station, broker, timeout_s=TIMEOUT_S):
    publish_close_all(station, broker)
    return json.loads(broker.queues["response"].get(timeout=timeout_s).payload)["result"]


def test_response_that_outlasts_the_keepalive_arrives(station, broker):
    add_unheard_sites(station, 1000)
    start_delayed_bridge(station, broker, 0, bytes_per_s=8000)
    broker.wait_for_bridge()
    start_time = time.monotonic()
    assert len(close_all_valves(station, broker, timeout_s=120)["valves"]) > 1000
    assert time.monotonic() - start_time > 30
    assert [message.payload for message in broker.queues["conn"].queue] == [b"online"]


def test_retries_do_not_queue_copies_of_a_large_response(station, broker):
    add_unheard_sites(station, 100)
    start_delayed_bridge(station, broker, 0, bytes_per_s=8000)
    broker.wait_for_bridge()
    for request_id in ["repeated"] * 6 + ["last"]:
        publish_close_all(station, broker, id=request_id)
    ids = []
    while "last" not in ids:
        ids.append(json.loads(broker.queues["response"].get(timeout=TIMEOUT_S).payload)["id"])
    assert 1 <= ids.count("repeated") <= 3


def test_long_command_is_not_taken_for_a_stall_of_the_broker(station, broker):
    add_unheard_sites(station, 3300)
    broker.start_bridge()
    broker.wait_for_bridge()
    for _ in range(6):
        close_all_valves(station, broker)
        response = broker.send_command("valve", action="open", duration_s=60)
        assert "result" in response, response


def test_shipped_configuration_carries_a_full_pump_over_a_slow_link(station, tmp_path):
    station.insert_old_readings(3000)
    shipped = ShippedBroker(station, tmp_path)
    shipped.port = station.mesh.resources.enter_context(DelayedLink(shipped.port, 0.3)).port
    shipped.start_bridge()
    wait_until(lambda: get_published_cursor(station) == 3000, timeout_s=3000 / 111)


def test_bridge_works_while_its_position_cannot_be_saved(local_mesh, station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    with closing(sqlite3.connect(station.directory / "service.db")) as database:
        database.execute("BEGIN EXCLUSIVE")
        local_mesh.stop_node(PUMP)
        local_mesh.start_nodes(PUMP)
        station.deliver_readings(b"unsaved")
        assert broker.read_event("up")["text"] == "unsaved"
        assert broker.send_command("valve", action="close")["result"]["action"] == "close"
        database.rollback()
        query = "SELECT acknowledged_cursor FROM publish_position"
        wait_until(lambda: database.execute(query).fetchone()[0] > 0)


def test_damaged_position_repeats_readings_and_is_replaced(station, broker):
    station.insert_old_readings(3)
    (station.directory / "service.db").write_bytes(b"damaged" * 1000)
    broker.start_bridge()
    broker.wait_for_bridge(3)
    result = station.run_command("prune", "--before=2021-01-01", "--yes", "--json")
    assert json.loads(result.stdout)["unpublished_count"] == 3


def test_damaged_position_stops_neither_backup_nor_prune(station, tmp_path):
    station.insert_old_readings(3)
    (station.directory / "service.db").write_bytes(b"damaged" * 1000)
    station.run_command("backup", tmp_path / "backup")
    result = station.run_command("prune", "--before=2021-01-01", "--yes", "--json")
    assert json.loads(result.stdout)["unpublished_count"] == 3


def read_saved_cursor(station):
    with closing(sqlite3.connect(station.directory / "service.db")) as database:
        with suppress(sqlite3.DatabaseError):
            return database.execute("SELECT * FROM publish_position").fetchone()[2]


def test_running_bridge_replaces_a_damaged_position(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    station.deliver_readings(b"first")
    wait_until(lambda: read_saved_cursor(station) == 1)
    (station.directory / "service.db").write_bytes(b"damaged" * 1000)
    station.deliver_readings(b"second")
    wait_until(lambda: read_saved_cursor(station) == 2)


def test_position_is_saved_without_space_for_a_journal(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    station.deliver_readings(b"first")
    wait_until(lambda: read_saved_cursor(station) == 1)
    station.stop_server()
    disk = FaultyDisk(station.mesh, PUMP)
    disk.set_capacity(1)
    environment = {"LD_PRELOAD": LIBRARY_PATH, "FIELDMESH_FAULTY_DIRECTORY": disk.directory}
    with patch.dict(os.environ, {name: str(path) for name, path in environment.items()}):
        broker.start_bridge()
    station.deliver_readings(b"second")
    wait_until(lambda: read_saved_cursor(station) == 2)


def test_open_that_waited_for_a_paused_station_expires_or_is_superseded(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    for fields, has_later_close, code in (({"expiry_s": 2}, False, "expired"),
                                          ({}, True, "superseded")):
        pause_process(station.process)
        publish_valve_command(station, broker, action="open", duration_s=600, **fields)
        if has_later_close:
            station.mesh.connect_client(PUMP).call_method("valve_close", controller=RELAY)
        time.sleep(2.5)
        station.process.send_signal(signal.SIGCONT)
        assert broker.read_event("response")["error"]["code"] == code
    assert [command["action"] for command in station.get_valve_commands()] == ["close"]


def test_open_on_a_connection_that_the_broker_has_ended_is_discarded(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    pause_process(station.process)
    publish_valve_command(station, broker, action="open", duration_s=600)
    wait_for_state(broker, b"offline")
    station.process.send_signal(signal.SIGCONT)
    wait_for_state(broker, b"online")
    assert broker.send_command("valve", id="last", action="status")["result"]["commands"] == []


def test_state_is_offline_while_the_node_is_down_after_a_power_loss(local_mesh, station, broker):
    broker.client.publish(f"application/{PUMP}/state/conn", "online", qos=1, retain=True)
    wait_for_state(broker, b"online")
    local_mesh.stop_node(PUMP)
    broker.start_bridge()
    wait_for_state(broker, b"offline")
    local_mesh.start_nodes(PUMP)
    wait_for_state(broker, b"online")


def replace_database(station):
    station.mesh.stop_node(PUMP)
    for path in station.directory.glob("station.db*"):
        path.unlink()
    station.mesh.start_nodes(PUMP)


def test_backlog_metric_counts_the_readings_of_a_new_database(station, broker):
    station.insert_old_readings(50)
    broker.start_bridge()
    broker.wait_for_bridge(50)
    broker.stop_server()
    replace_database(station)
    station.deliver_readings(b"one", b"two")
    assert get_metrics(station)["mqtt_backlog_messages"] == 2


def test_report_of_a_command_that_the_database_lacks_is_published(local_mesh, station, broker):
    station.start_server()
    command = station.post_json(f"controllers/{RELAY}/valve", action="open", duration_s=600)
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
    station.stop_server()
    replace_database(station)
    station.deliver_readings(b"refilled")
    broker.start_bridge()
    event = broker.read_event("valve")
    assert (event["message_id"], event["action"]) == (command["message_id"], "open")
    assert (event["state"], event["duration_s"]) == ("applied", None)


@pytest.mark.parametrize("is_bridge_running", [False, True])
def test_outcome_without_a_report_is_published(local_mesh, station, broker, is_bridge_running):
    local_mesh.stop_node(RELAY)
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    if is_bridge_running:
        broker.start_bridge()
        broker.wait_for_bridge()
    pump = local_mesh.connect_client(PUMP)
    command = pump.call_method("valve_open", controller=RELAY, duration_s=600)
    pump.call_method("valve_cancel", controller=RELAY)
    if not is_bridge_running:
        broker.start_bridge()
    event = broker.read_event("valve")
    assert (event["message_id"], event["state"]) == (command["message_id"], "cancelled")


def test_repeated_cancel_withdraws_no_later_close(local_mesh, station, broker):
    local_mesh.stop_node(RELAY)
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    broker.start_bridge()
    broker.wait_for_bridge()
    cancel = {"id": "cancel-1", "action": "cancel"}
    for command in (cancel, {"action": "close"}):
        assert "result" in broker.send_command("valve", **command)
    assert broker.send_command("valve", **cancel)["result"]["duplicate"]
    assert station.post_json(f"controllers/{RELAY}/valve", **cancel)["duplicate"]
    assert [command["state"] for command in station.get_valve_commands()] == ["queued"]

"""An alarm is cleared only when its cause has ended, and each change is delivered once."""

import json
import os
import signal
import subprocess
import time
from unittest.mock import patch

import pytest
from station.test_alarm_delivery import read_retained_alarms
from station.test_station_broker_limits import restart_broker
from support import mqtt_broker
from support.database_damage import erase_page, list_leaf_pages
from support.local_mesh import LEAF, PUMP, RELAY, find_free_port, wait_until
from support.wall_clock import DAY_S, FakeClock

broker = mqtt_broker.broker

# Three evaluations. Two equal ones queue a change.
DELIVERY_TIME_S = 10


class AlarmLog:
    """An --alarm-command that logs each run, and then executes `script`."""

    def __init__(self, path, script="true"):
        self.path = path
        path.touch()
        command = f"echo $FIELDMESH_ALARM_CODE $FIELDMESH_ALARM_STATE >> {path}; {script}"
        self.option = f"--alarm-command={command}"

    def list_states(self, code):
        lines = map(str.split, self.path.read_text().splitlines())
        return [state for line_code, state in lines if line_code == code]


def test_no_restart_or_storage_error_clears_an_alarm(station, run_on_node, tmp_path):
    codes = {
        "irrigation_interrupted", "valve_overdue", "replaced_not_revoked", "controllers_unlisted",
        "codecs_unusable", "program_failed", "backup_overdue", "mqtt_down", "clock_wrong"}

    def check_alarms():
        deadline = time.monotonic() + DELIVERY_TIME_S
        while time.monotonic() < deadline:
            assert codes <= set(station.get_alarms())
            time.sleep(0.05)
        assert {code: log.list_states(code) for code in codes} == dict.fromkeys(codes, ["raised"])

    mesh, log, clock = station.mesh, AlarmLog(tmp_path / "log"), FakeClock(station)
    options = (log.option, "--backup-directory", tmp_path / "absent", "--mqtt-host=127.0.0.1",
               f"--mqtt-port={find_free_port()}")
    mesh.start_nodes(LEAF)
    for controller in (RELAY, LEAF):
        station.deliver_readings(b"first contact", source=controller)
    run_on_node(PUMP, "valve", "open", LEAF, "--duration=3s", "--wait")
    mesh.stop_node(LEAF)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=20m", "--wait")
    mesh.stop_node(RELAY)
    mesh.start_nodes(RELAY)
    station.update_site(RELAY, replaced_ids=[77])
    document = json.loads(station.site_list_path.read_text())
    document["sites"] = [site for site in document["sites"] if site["id"] != LEAF]
    station.site_list_path.write_text(json.dumps(document))
    (station.directory / "codecs.json").write_bytes('"°C"'.encode("windows-1252"))
    (station.directory / "programs.db").write_text("not a database" * 100)
    clock.start_server(*options)
    # No stored message shows this step.
    for offset_s in (600, 0):
        clock.set_offset(offset_s)
        station.get_alarms()
    wait_until(lambda: all(map(log.list_states, codes)))
    check_alarms()

    mesh.stop_node(PUMP)
    station.stop_server(signal.SIGKILL)
    assert codes <= {
        alarm["code"] for alarm in json.loads(station.run_command(
            "alarms", "--json", "--sites", station.site_list_path).stdout)["alarms"]}
    station.site_list_path.write_text("damaged")
    station.start_server(*options)
    check_alarms()
    mesh.start_nodes(PUMP)
    check_alarms()

    station.stop_server()
    mesh.stop_node(PUMP, signal.SIGTERM)
    station.execute_sql("station.db", "PRAGMA wal_checkpoint(TRUNCATE)")
    path = station.directory / "station.db"
    [page] = list_leaf_pages(path, "interrupted_commands")
    erase_page(path, page)
    mesh.start_nodes(PUMP)
    station.start_server(*options)
    check_alarms()
    assert "storage_failure" in station.get_alarms()


@pytest.mark.parametrize("is_step", [True, False])
def test_only_uptime_ends_the_alarm_of_an_incident(station, run_on_node, is_step):
    clock = FakeClock(station)
    station.deliver_readings(b"first contact")
    clock.start_server()
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=20m", "--wait")
    station.mesh.stop_node(RELAY)
    station.mesh.start_nodes(RELAY)
    wait_until(lambda: "irrigation_interrupted" in station.get_alarms())
    clock.set_offset(2 * DAY_S, uptime_offset_s=0 if is_step else 2 * DAY_S)
    assert ("irrigation_interrupted" in station.get_alarms()) == is_step


@pytest.mark.parametrize("offsets_s", [(0, -3600), (DAY_S, DAY_S), (DAY_S, 0)])
def test_step_after_a_restart_does_not_hide_an_overdue_valve(station, run_on_node, offsets_s):
    """The clock has one offset before the restart, the other one after it, and is then right."""
    clock = FakeClock(station)
    clock.start_pump()
    station.deliver_readings(b"first contact")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=10s", "--wait")
    station.mesh.stop_node(RELAY)
    clock.set_offset(offsets_s[0])
    time.sleep(3)  # The pump commits the record of the controller.
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    clock.set_offset(offsets_s[1])
    with patch.dict(os.environ, clock.environment):
        station.mesh.start_nodes(PUMP)
    clock.set_offset(0)
    station.start_server()
    wait_until(lambda: "valve_overdue" in station.get_alarms())


def test_alarms_command_does_not_hide_a_stopped_station(station, run_fieldmesh, run_on_node):
    def get_reported_alarms():
        result = run_on_node(PUMP, "farm", "status", "--json", "--sites", station.site_list_path)
        [pump] = json.loads(result.stdout)["pumps"]
        return pump["alarms"]

    station.deliver_readings(b"first contact")
    assert "station_down" in run_fieldmesh("alarms", "-d", station.directory).stdout
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        assert get_reported_alarms() is None
        time.sleep(0.1)
    station.start_server()
    wait_until(lambda: get_reported_alarms() is not None)


def test_alarm_that_ends_during_a_slow_run_is_delivered(station, tmp_path):
    gate_path, codec_path = tmp_path / "gate", station.directory / "codecs.json"
    log = AlarmLog(tmp_path / "log", f"until [ -e {gate_path} ]; do sleep 0.1; done")
    station.update_site(RELAY, replaced_ids=[77])
    station.start_server(log.option)
    wait_until(log.path.read_text)
    codec_path.write_text("{")
    time.sleep(DELIVERY_TIME_S)
    codec_path.unlink()
    time.sleep(DELIVERY_TIME_S)
    gate_path.touch()
    wait_until(lambda: log.list_states("codecs_unusable") == ["raised", "cleared"])


def test_restart_keeps_the_interval_between_changes(station, tmp_path):
    log = AlarmLog(tmp_path / "log")
    station.update_site(RELAY, replaced_ids=[77])
    station.start_server(log.option)
    wait_until(lambda: log.list_states("replaced_not_revoked"))
    time.sleep(1)
    station.stop_server()
    station.update_site(RELAY, replaced_ids=[77, 78])
    station.start_server(log.option)
    time.sleep(DELIVERY_TIME_S)
    assert log.list_states("replaced_not_revoked") == ["raised"]


@pytest.mark.parametrize("has_restart", [False, True])
def test_alarm_that_ends_during_an_outage_of_the_broker_is_published(station, broker, has_restart):
    def has_saved_alarm():
        return "codecs_unusable" in (station.directory / "alarms.json").read_text()

    lists = []
    topic = f"application/{PUMP}/alarms"
    broker.client.message_callback_add(topic, lambda *arguments: lists.append(arguments[2].payload))
    broker.client.subscribe(topic, 1)
    broker.start_bridge()
    wait_until(lambda: lists)
    broker.stop_server()
    codec_path = station.directory / "codecs.json"
    codec_path.write_text("{")
    wait_until(has_saved_alarm)
    codec_path.unlink()
    wait_until(lambda: not has_saved_alarm())
    if has_restart:
        station.stop_server(signal.SIGKILL)
        broker.start_bridge()
    broker.start_server()
    wait_until(lambda: any(b"codecs_unusable" in payload for payload in lists))
    wait_until(lambda: not {"codecs_unusable", "mqtt_down"} & set(read_retained_alarms(broker)))


@pytest.mark.parametrize("setting", ["max_packet_size", "message_size_limit"])
def test_oversized_alarms_are_published_without_messages(station, broker, setting):
    restart_broker(broker, f"{setting} 600")
    station.update_site(RELAY, site="x" * 200, replaced_ids=[77, 78, 79])
    broker.start_bridge()
    command = ("mosquitto_sub", "-p", str(broker.port), "-t", "application/+/alarms", "-C", "1")
    document = json.loads(subprocess.check_output(command, timeout=3 * DELIVERY_TIME_S))
    assert document["truncated"]
    assert {"code": "replaced_not_revoked", "severity": "warning"} in document["alarms"]
    wait_until(lambda: "mqtt_down" not in station.get_alarms())


def test_denied_alarms_topic_raises_an_alarm_until_it_is_allowed(station, broker, tmp_path):
    path = tmp_path / "acl"
    path.write_text("topic readwrite #\ntopic deny application/+/alarms\n")
    restart_broker(broker, f"acl_file {path}")
    broker.start_bridge()
    wait_until(lambda: "/alarms" in station.get_alarms().get("mqtt_down", ""))
    station.deliver_readings(b"still published")
    broker.read_uplinks_until("still published")
    path.write_text("topic readwrite #\n")
    broker.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "mqtt_down" not in read_retained_alarms(broker))

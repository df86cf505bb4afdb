"""Alarms on MQTT, on the command line and through --alarm-command, and scheduled backups."""

import json
import signal
import subprocess

from support import mqtt_broker
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, pause_process, wait_until
from support.wall_clock import FakeClock

broker = mqtt_broker.broker

SITE_NAME = "$(touch injected) `id`"


def read_retained_alarms(broker):
    command = (
        "mosquitto_sub", "-p", str(broker.port), "-t", f"application/{PUMP}/alarms", "-C", "1")
    output = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, check=True).stdout
    return {alarm["code"]: alarm["message"] for alarm in json.loads(output)["alarms"]}


def test_overdue_valve_reaches_every_channel(station, broker, run_fieldmesh, run_on_node, tmp_path):
    def list_alarms():
        return run_fieldmesh("alarms", "-d", station.directory).stdout

    def read_deliveries():
        return [line for line in log_path.read_text().splitlines() if "valve_overdue" in line]

    log_path, gate_path = tmp_path / "deliveries", tmp_path / "gate"
    log_path.touch()
    option = (f'--alarm-command=test -e {gate_path} && echo "$FIELDMESH_PUMP $FIELDMESH_ALARM_CODE '
              f'$FIELDMESH_ALARM_STATE $FIELDMESH_ALARM_MESSAGE" >> {log_path}')
    assert "critical station_down" in list_alarms()
    station.update_site(RELAY, site=SITE_NAME)
    station.deliver_readings(b"first contact")
    broker.start_bridge(option)
    assert "valve_overdue" not in read_retained_alarms(broker)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=3s", "--wait")
    pause_process(station.mesh.nodes[RELAY])
    assert SITE_NAME in wait_until(lambda: read_retained_alarms(broker).get("valve_overdue"))
    assert "exit status is 1" in wait_until(
        lambda: station.get_alarms().get("alarm_command_failed"))
    assert "critical valve_overdue: 1 valve(s)" in list_alarms()
    assert "station_down" not in list_alarms()

    gate_path.touch()
    [delivery] = wait_until(read_deliveries)
    assert delivery.startswith(f"{PUMP} valve_overdue raised") and SITE_NAME in delivery
    wait_until(lambda: "alarm_command_failed" not in station.get_alarms())
    station.stop_server(signal.SIGKILL)
    station.mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    broker.start_bridge(option)
    wait_until(lambda: len(read_deliveries()) > 1)
    assert [line.split()[2] for line in read_deliveries()] == ["raised", "cleared"]
    assert "valve_overdue" not in read_retained_alarms(broker)
    station.mesh.stop_node(PUMP)
    wait_until(lambda: "node_down" in read_retained_alarms(broker))


def list_backups(directory):
    return sorted(path for path in directory.glob("pump1-auto-*Z") if "partial" not in path.name)


def test_backups_rotate_and_a_missing_disk_raises_an_alarm(station, tmp_path):
    directory = tmp_path / "disk"
    station.deliver_readings(b"before the backup")
    clock = FakeClock(station)
    clock.start_server("--backup-directory", directory, "--backup-keep=2")
    assert "not a directory" in wait_until(lambda: station.get_alarms().get("backup_overdue"))
    (directory / "pump1-manual").mkdir(parents=True)
    wait_until(lambda: "backup_overdue" not in station.get_alarms())
    assert "backup_on_same_disk" in station.get_alarms()
    [first] = list_backups(directory)
    for index in (1, 2):
        last = list_backups(directory)[-1]
        clock.set_offset(index * 6 * 3600)
        wait_until(lambda: list_backups(directory)[-1] != last)
    wait_until(lambda: len(list(directory.iterdir())) == 3)
    assert not first.exists() and (directory / "pump1-manual").exists()
    export = station.run_command("export", "-d", list_backups(directory)[-1]).stdout
    assert "before the backup" in export


def test_last_backup_before_a_lost_disk_is_kept(station, tmp_path):
    options = ("--backup-directory", tmp_path, "--backup-every=2s", "--backup-keep=1")
    station.deliver_readings(b"only in the backup")
    station.start_server(*options)
    wait_until(lambda: list_backups(tmp_path))
    station.stop_server()
    last = list_backups(tmp_path)[-1]
    station.mesh.stop_node(PUMP)
    station.mesh.stop_node(RELAY)
    station.erase_directory()
    station.mesh.start_nodes(PUMP)
    station.start_server(*options)
    wait_until(last.with_name(f"{last.name}-before-loss").exists)


def test_stop_waits_for_a_running_alarm_command(station, tmp_path):
    path = tmp_path / "deliveries"
    path.touch()
    option = ('--alarm-command=[ $FIELDMESH_ALARM_CODE = codecs_unusable ] || exit 0; '
              f'echo $FIELDMESH_ALARM_STATE >> {path}; [ $FIELDMESH_ALARM_STATE = cleared ] '
              '|| sleep 3')
    (station.directory / "codecs.json").write_text("invalid")
    station.start_server(option)
    wait_until(path.read_text)
    station.stop_server()
    (station.directory / "codecs.json").unlink()
    station.start_server(option)
    wait_until(lambda: "cleared" in path.read_text())
    assert path.read_text().split() == ["raised", "cleared"]

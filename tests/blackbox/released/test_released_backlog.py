"""The full logs, the MQTT position and the backups of each release open whole."""

import csv
import json
import shutil
import subprocess
from contextlib import closing

import pytest
from released import released_data
from released.released_backlog import CLOSE_REQUEST_ID, DELIVERED_COUNT, make_reading
from support import mqtt_broker
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, find_free_port, wait_until
from support.local_station import LocalStation


@pytest.fixture(params=["ea10695", "2455fc9", "4c7dd4c"])
def release(request):
    return request.param


@pytest.fixture
def provisioned_network(release, tmp_path):
    released_data.extract_archive(f"{release}_backlog", tmp_path / "network")
    return tmp_path / "network"


def read_readings(mesh):
    with closing(mesh.connect_client(PUMP)) as pump:
        return [payload for payload in pump.read_inbox() if len(payload) == 200]


def drain_outbox(mesh):
    """Returns the readings that the pump must then have."""
    released_data.install_data_directory(mesh, RELAY)
    mesh.start_nodes(PUMP, RELAY)
    mesh.connect_client(PUMP).call_method("confirm_restore")
    wait_until(lambda: mesh.get_status(RELAY)["queued_message_count"] == 0)
    return list(map(make_reading, range(int((mesh.network / "reading_count").read_text()))))


def test_full_outbox_and_queued_close_arrive(local_mesh):
    released_data.install_data_directory(local_mesh, PUMP)
    expected = drain_outbox(local_mesh)
    assert read_readings(local_mesh) == expected
    pump = local_mesh.connect_client(PUMP)
    retry = pump.call_method("valve_close", controller=RELAY, request_id=CLOSE_REQUEST_ID)
    assert retry["duplicate"]
    assert pump.await_message(retry["message_id"], RELAY) == "acknowledged"


def test_pump_starts_from_a_released_backup(local_mesh):
    shutil.copytree(local_mesh.network / "backup", local_mesh.get_data_directory(PUMP))
    expected = drain_outbox(local_mesh)
    assert read_readings(local_mesh) == expected


def test_bridge_continues_from_the_released_position(release, local_mesh, tmp_path):
    released_data.install_data_directory(local_mesh, PUMP)
    local_mesh.start_nodes(PUMP)
    station = LocalStation(local_mesh)
    station.start_server("--mqtt-host=127.0.0.1", f"--mqtt-port={find_free_port()}")
    assert wait_until(lambda: station.get_json("status")["mqtt"])["published_cursor"] == (
        DELIVERED_COUNT - 1
    )
    station.stop_server()
    broker = mqtt_broker.Broker(station, tmp_path)
    local_mesh.resources.callback(broker.client.loop_stop)
    broker.start_bridge()
    broker.wait_for_bridge(DELIVERED_COUNT)
    # 4c7dd4c has also stored that its broker may not have saved any reading yet.
    assert broker.read_event("up")["cursor"] == (1 if release == "4c7dd4c" else DELIVERED_COUNT)


@pytest.mark.parametrize("name", ["backup", str(PUMP)])
def test_export_reads_a_directory_that_was_never_migrated(local_mesh, name):
    station = LocalStation(local_mesh)
    station.directory = local_mesh.network / name
    contents = (station.directory / "station.db").read_bytes()
    paths = set(station.directory.iterdir())
    options = ("--sites", station.site_list_path, "--site", RELAY, "--from", "2020-01-01")
    rows = list(csv.DictReader(station.run_command("export", *options).stdout.splitlines()))
    payloads = [bytes.fromhex(row["payload"].removeprefix("0x")) for row in rows]
    assert payloads == list(map(make_reading, range(DELIVERED_COUNT)))
    assert (station.directory / "station.db").read_bytes() == contents
    assert name != "backup" or set(station.directory.iterdir()) == paths


def test_export_checks_a_cursor_against_a_pruned_released_backup(release, local_mesh):
    station = LocalStation(local_mesh)
    shutil.copytree(local_mesh.network / "backup", station.directory)
    station.execute_sql("station.db", "DELETE FROM inbox WHERE cursor <= 3")
    station.execute_sql("station.db", "UPDATE inbox_pruning SET last_pruned_cursor = 3")
    if release == "4c7dd4c":
        station.execute_sql("station.db", f"INSERT INTO pruned_sources VALUES ({RELAY}, 3)")
    assert "after=3" in station.run_command("export", "--after=2", expected_status=1).stderr


def test_backup_copies_a_directory_that_was_never_migrated(local_mesh):
    station = LocalStation(local_mesh)
    station.directory = local_mesh.network / str(PUMP)
    station.run_command("backup", local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP)
    assert read_readings(local_mesh) == list(map(make_reading, range(DELIVERED_COUNT)))


def test_authority_backup_is_restored(provisioned_network, run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", released_data.PASSPHRASE)
    monkeypatch.setenv("FIELDMESH_AUTHORITY", str(tmp_path / "restored"))
    run_fieldmesh("authority", "restore", provisioned_network / "authority.backup")
    status = json.loads(run_fieldmesh("authority", "status", "--json").stdout)
    assert (status["site_count"], status["rotation_count"]) == (4, 1)


def test_refused_upgrade_leaves_the_manifest_unchanged(local_mesh):
    released_data.install_data_directory(local_mesh, PUMP)
    directory = local_mesh.get_data_directory(PUMP)
    manifest = (directory / "node.json").read_text()
    (directory / "station.db").write_bytes(b"truncated")
    result = subprocess.run(local_mesh.get_daemon_command(PUMP), timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert (directory / "node.json").read_text() == manifest

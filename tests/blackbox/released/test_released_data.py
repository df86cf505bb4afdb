"""Everything that the programs of each release stored opens whole."""

import json
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import pytest
from released import released_data
from support.faulty_disk import MIB, FaultyDisk
from support.local_mesh import LEAF, PUMP, RELAY, wait_until
from support.local_station import LocalStation

STORED_EPOCH = len(released_data.REVOKED_IDS) + 1
# Later releases keep space for the write-ahead log allocated.
RELEASES_WITHOUT_RESERVE = ["ea10695", "2455fc9"]


@pytest.fixture(params=["ea10695", "2455fc9", "4c7dd4c", "ff148ba6"])
def release(request):
    return request.param


@pytest.fixture
def provisioned_network(release, tmp_path, monkeypatch):
    released_data.extract_archive(release, tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", released_data.PASSPHRASE)
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    return tmp_path


@pytest.fixture
def mesh(local_mesh):
    for node_id in (PUMP, RELAY):
        released_data.install_data_directory(local_mesh, node_id)
    return local_mesh


def test_authority_keeps_its_ledger_sites_and_keys(release, provisioned_network, run_fieldmesh):
    def run_json(command):
        return json.loads(run_fieldmesh(*command.split(), "--json").stdout)

    certificate = run_json("inspect identities/2.identity")["certificate"]
    assert run_json("inspect revoke.order")["revoked_ids"] == released_data.REVOKED_IDS
    warnings = run_fieldmesh("provision", "roster.csv").stderr
    assert ("not authenticated" in warnings) == (release == "ea10695")
    assert "not authenticated" not in run_fieldmesh("rotate").stderr
    assert run_json("inspect identities/2.identity")["certificate"] == certificate
    status = run_json("authority status")
    assert status["revoked_ids"] == released_data.REVOKED_IDS
    assert (status["site_count"], status["rotation_count"]) == (4, 3)


@pytest.mark.parametrize("node_id", [PUMP, RELAY])
def test_isolated_node_keeps_its_orders_and_key(mesh, node_id):
    for _ in range(2):
        mesh.start_nodes(node_id)
        status = mesh.get_status(node_id)
        assert (status["epoch"], status["key_id"]) == (STORED_EPOCH, Path("key_id").read_text())
        revocations = mesh.connect_client(node_id).call_method("revocations")
        assert revocations["revoked"] == released_data.REVOKED_IDS
        mesh.stop_node(node_id)


def test_station_keeps_its_readings_valves_and_controllers(mesh):
    mesh.start_nodes(PUMP)
    station = LocalStation(mesh)
    station.start_server()
    assert list(map(str.encode, station.get_reading_texts())) == released_data.DELIVERED_READINGS
    commands = [(command["action"], command["state"]) for command in station.get_valve_commands()]
    assert commands == [("close", "applied"), ("open", "applied")]
    table = station.get_json("controllers")
    (row,) = [row for row in table["rows"] if row[0] == RELAY]
    assert row[table["columns"].index("state")] == "current"


def record_recent_contact(directory):
    """In an original directory of 0.1.0, the last contact is later than node.json's change time."""
    time.sleep(0.02)
    with closing(sqlite3.connect(directory / "station.db")) as database, database:
        (state,) = database.execute("SELECT state FROM controllers").fetchone()
        # The time is followed by the battery level, the epoch and the state digest.
        state = state[:-28] + (time.time_ns() // 1_000_000).to_bytes(8, "big") + state[-20:]
        database.execute("UPDATE controllers SET state = ?", (state,))


def test_only_a_directory_without_an_anchor_counts_as_a_copy(release, mesh):
    mesh.start_nodes(PUMP)
    assert mesh.get_status(PUMP)["restored"] == (release == "ea10695")


def test_queued_messages_arrive_once_and_in_order(release, mesh):
    if release == "ea10695":
        record_recent_contact(mesh.get_data_directory(PUMP))
    mesh.start_nodes(PUMP, RELAY)
    pump, controller = mesh.connect_client(PUMP), mesh.connect_client(RELAY)
    assert not mesh.get_status(PUMP)["restored"]
    assert controller.await_message(controller.send_message(b"new")) == "acknowledged"
    assert pump.await_message(pump.send_message(b"new", RELAY), RELAY) == "acknowledged"

    readings = [*released_data.DELIVERED_READINGS, *released_data.QUEUED_READINGS, b"new"]
    commands = [released_data.DELIVERED_COMMAND, released_data.QUEUED_COMMAND, b"new"]
    for client, expected in ((pump, readings), (controller, commands)):
        assert [payload for payload in client.read_inbox() if payload in expected] == expected


def test_old_and_new_orders_reach_a_node_with_an_empty_disk(mesh, run_fieldmesh, run_on_node):
    mesh.start_nodes(PUMP, RELAY, LEAF)
    run_on_node(PUMP, "submit", "unsubmitted.order")
    wait_until(lambda: mesh.get_status(LEAF)["epoch"] == STORED_EPOCH + 1)
    run_on_node(PUMP, "submit", run_fieldmesh("rotate").stdout)
    wait_until(lambda: mesh.get_status(LEAF)["epoch"] == STORED_EPOCH + 2)


def test_released_programs_cannot_take_new_records_for_their_own(mesh):
    payload = b"after the upgrade"
    directory = mesh.get_data_directory(RELAY)
    mesh.start_nodes(RELAY)
    mesh.connect_client(RELAY).send_message(payload)
    mesh.stop_node(RELAY)
    image = (directory / "flash.bin").read_bytes()
    page_begin = image.index(payload) // 4096 * 4096
    assert image[page_begin + 2] == 4, "the format version in the page header"
    # Both releases refuse a directory whose manifest has a version above 1.
    assert json.loads((directory / "node.json").read_text())["version"] == 5


def start_on_full_disk(mesh, log_bytes):
    station = LocalStation(mesh)
    station.execute_sql(
        "station.db",
        f"""WITH RECURSIVE series(n) AS
              (SELECT max(cursor) + 1 FROM inbox UNION ALL SELECT n + 1 FROM series WHERE n < 2000)
            INSERT INTO inbox (cursor, source, stream, sequence, kind, received_at_ms, payload)
              SELECT n, {LEAF}, 1, n, 0, (SELECT max(received_at_ms) FROM inbox), zeroblob(200)
              FROM series""",
    )
    # The only space left is that of an emptied log and its index.
    (station.directory / "station.db-wal").write_bytes(bytes(log_bytes))
    (station.directory / "station.db-shm").write_bytes(bytes(32768))
    disk = FaultyDisk(mesh, PUMP)
    disk.set_capacity(0)
    disk.start_node()
    return station, disk


def request_error_code(pump, method, **parameters):
    pump.write_request(method, **parameters)
    return pump.read_object()["error"]["code"]


@pytest.mark.parametrize("release", RELEASES_WITHOUT_RESERVE)
def test_upgrade_without_any_space_refuses_writes_and_loses_nothing(mesh):
    _, disk = start_on_full_disk(mesh, log_bytes=0)
    pump = mesh.connect_client(PUMP)
    opening = {"controller": RELAY, "duration_s": 60}
    assert request_error_code(pump, "valve_open", **opening) == "storage_failure"
    assert request_error_code(pump, "prune", through=1) == "storage_failure"
    disk.clear_faults()
    assert pump.call_method("valve_open", **opening)["state"] == "queued"
    assert len(pump.read_inbox()) == 2000


@pytest.mark.parametrize("release", RELEASES_WITHOUT_RESERVE[:1])
def test_slow_migration_is_retried_as_soon_as_space_is_freed(mesh):
    _, disk = start_on_full_disk(mesh, log_bytes=0)
    pump = mesh.connect_client(PUMP)
    opening = {"controller": RELAY, "duration_s": 60}
    disk.set_full_disk_delay(0.6)
    assert request_error_code(pump, "valve_open", **opening) == "storage_failure"
    disk.clear_faults()
    assert pump.call_method("valve_open", **opening)["state"] == "queued"


def test_migration_on_a_full_disk_uses_the_reserve(mesh):
    """No release has left a reserve yet, so the file comes from another directory."""
    mesh.nodes[PUMP] = mesh.start_process(
        *mesh.get_daemon_command(PUMP, data_directory=mesh.directory / "other")
    )
    wait_until((mesh.directory / "other/node.sock").exists)
    mesh.stop_node(PUMP)
    directory = mesh.get_data_directory(PUMP)
    (mesh.directory / "other/station.reserve").rename(directory / "station.reserve")
    for path in directory.glob("station.db-*"):
        path.unlink()
    disk = FaultyDisk(mesh, PUMP)
    disk.set_capacity(sum(path.stat().st_blocks * 512 for path in directory.iterdir()))
    disk.start_node()
    pump = mesh.connect_client(PUMP)
    assert pump.call_method("valve_open", controller=RELAY, duration_s=60)["state"] == "queued"


@pytest.mark.parametrize("release", RELEASES_WITHOUT_RESERVE)
def test_prune_completes_an_upgrade_on_a_full_disk(mesh):
    station, _ = start_on_full_disk(mesh, log_bytes=MIB)
    pump = mesh.connect_client(PUMP)
    assert request_error_code(pump, "valve_open", controller=RELAY, duration_s=60) == (
        "storage_failure"
    )
    pump.call_method("prune", through=1)
    cutoff = time.strftime("%FT%TZ", time.gmtime())
    result = station.run_command("prune", f"--before={cutoff}", "--yes", "--json")
    assert json.loads(result.stdout)["deleted_count"] == 1999
    assert pump.call_method("valve_open", controller=RELAY, duration_s=60)["state"] == "queued"
    assert "after=2" in station.run_command("export", "--after=2", expected_status=1).stderr


@pytest.mark.parametrize("release", RELEASES_WITHOUT_RESERVE)
def test_upgrade_on_a_full_disk(mesh):
    def read_schema_version():
        uri = f"file:{disk.directory}/station.db?mode=ro"
        with closing(sqlite3.connect(uri, uri=True)) as database:
            return database.execute("PRAGMA user_version").fetchone()[0]

    disk = FaultyDisk(mesh, PUMP)
    disk.set_capacity(0)
    disk.start_node()
    pump = mesh.connect_client(PUMP)
    assert pump.read_inbox()[:2] == released_data.DELIVERED_READINGS
    assert pump.call_method("valve_status", controller=RELAY)["commands"]
    assert json.loads((disk.directory / "node.json").read_text())["version"] == 5
    assert read_schema_version() < 3

    disk.clear_faults()
    pump.call_method("confirm_restore")
    mesh.start_nodes(RELAY)
    wait_until(lambda: released_data.QUEUED_READINGS[-1] in pump.read_inbox())
    assert read_schema_version() >= 3
    boots = json.loads((disk.directory / "node.json").read_text())["boots"]
    assert boots[-1]["id"] == pump.greeting["boot"]

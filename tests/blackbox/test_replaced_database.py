"""Only `station.db` is replaced, by a backup or a plain copy."""

import shutil
import signal
from contextlib import closing

from faulty_disk import FaultyDisk
from local_mesh import LEAF, PUMP, RELAY, wait_until
from test_station_data import parse_csv


def save_database(station, path):
    """Leaves the pump stopped."""
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    return shutil.copy(station.directory / "station.db", path)


def start_from_database(station, path):
    for file in station.directory.glob("station.db*"):
        file.unlink()
    shutil.copy(path, station.directory / "station.db")
    station.mesh.start_nodes(PUMP)
    wait_until(lambda: not (station.directory / "station.replaced").exists())


def call_pump(station, method, **parameters):
    with closing(station.mesh.connect_client(PUMP)) as pump:
        return pump.call_method(method, **parameters)


def count_cursor_ranges(station):
    """Each recognised replacement starts one."""
    return len(call_pump(station, "cursor_ranges")["ranges"])


def test_backup_beside_the_log_of_a_crashed_pump_loses_nothing(local_mesh, station, tmp_path):
    payloads = [f"reading {index:0190}" for index in range(60)]
    station.deliver_readings(*map(str.encode, payloads[:40]))
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    local_mesh.start_nodes(PUMP)
    station.run_command("backup", tmp_path / "backup")
    station.deliver_readings(*map(str.encode, payloads[40:-1]))
    local_mesh.stop_node(PUMP)
    log = (station.directory / "station.db-wal").read_bytes()
    shutil.copy(tmp_path / "backup/station.db", station.directory)
    assert "another database" in station.run_command("export", expected_status=1).stderr

    local_mesh.start_nodes(PUMP)
    assert (station.directory / "station.db-wal.replaced").read_bytes() == log
    station.deliver_readings(payloads[-1].encode())
    assert call_pump(station, "status")["storage_error"] is None
    rows = parse_csv(station.run_command("export").stdout)
    assert [row[6] for row in rows] == payloads


def test_copy_that_lacks_only_a_cancel_is_recognised(local_mesh, station, tmp_path):
    call_pump(station, "valve_open", controller=LEAF, duration_s=60)
    copy = tmp_path / "copy"
    copy.mkdir()
    for name in ("station.db", "station.db-wal"):
        shutil.copy(station.directory / name, copy)
    result = call_pump(station, "valve_cancel", controller=LEAF, waited_ms=0)
    assert [command["state"] for command in result["commands"]] == ["cancelled"]
    local_mesh.stop_node(PUMP)
    shutil.copytree(copy, station.directory, dirs_exist_ok=True)
    local_mesh.start_nodes(PUMP)
    assert count_cursor_ranges(station) == 1


def test_return_to_the_database_from_before_a_restore_is_recognised(local_mesh, station, tmp_path):
    station.deliver_readings(b"first")
    older = save_database(station, tmp_path / "older.db")
    local_mesh.start_nodes(PUMP)
    for _ in range(3):
        call_pump(station, "send", destination=RELAY, payload="aa")
    newer = save_database(station, tmp_path / "newer.db")
    start_from_database(station, older)
    station.deliver_readings(b"second")
    call_pump(station, "valve_close", controller=RELAY)
    local_mesh.stop_node(PUMP)
    local_mesh.stop_node(RELAY)
    start_from_database(station, newer)
    assert count_cursor_ranges(station) == 1


def test_copy_is_recognised_after_a_power_loss(local_mesh, station, tmp_path):
    call_pump(station, "send", destination=LEAF, payload="aa")
    copy = save_database(station, tmp_path / "copy.db")
    disk = FaultyDisk(local_mesh, PUMP)
    durable_mark = disk.control_directory / "durable/station.mark"
    shutil.copy(station.directory / "station.mark", durable_mark)
    disk.start_node()
    assert count_cursor_ranges(station) == 0
    call_pump(station, "valve_close", controller=RELAY)
    local_mesh.stop_node(PUMP)
    shutil.copy(durable_mark, station.directory)
    start_from_database(station, copy)
    assert count_cursor_ranges(station) == 1


def test_export_of_a_version_3_database_keeps_its_cursor_ranges(local_mesh, station):
    station.deliver_readings(b"first")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    station.execute_sql(
        "station.db",
        "INSERT INTO cursor_ranges VALUES (0, 1000000, 0);"
        "DROP TABLE assignment_table; PRAGMA user_version = 3",
    )
    rows = parse_csv(station.run_command("export").stdout)
    assert [(row[0], row[6]) for row in rows] == [("1000001", "first")]

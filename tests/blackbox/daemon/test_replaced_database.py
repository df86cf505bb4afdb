"""Only `station.db` is replaced, by a backup or a plain copy."""

import os
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest
from station.test_station_data import parse_csv
from support.faulty_disk import FaultyDisk
from support.local_mesh import LEAF, PUMP, RELAY, TIMEOUT_S, wait_until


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


def is_restore_recognised(station):
    return call_pump(station, "status")["restored"]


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


def export_payloads(station):
    return [row[6] for row in parse_csv(station.run_command("export").stdout)]


@pytest.mark.parametrize("is_missing", [False, True])
def test_database_replaced_beside_an_emptied_log_keeps_its_own(station, tmp_path, is_missing):
    station.deliver_readings(b"first")
    station.run_command("backup", tmp_path / "backup")
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    (station.directory / "station.db").unlink()
    if not is_missing:
        shutil.copy(tmp_path / "backup/station.db", station.directory)
    station.mesh.start_nodes(PUMP)
    station.deliver_readings(b"acknowledged")
    assert export_payloads(station) == ["first", "acknowledged"]
    assert is_restore_recognised(station)
    station.mesh.stop_node(RELAY)
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    assert export_payloads(station) == ["first", "acknowledged"]
    assert not is_restore_recognised(station)


def write_earlier_log(path, count):
    """Returns the log of `count` readings that an earlier version leaves beside the file `path`."""
    log_path = path.with_name("station.db-wal")
    log_path.write_bytes(bytes(4096))
    contents = path.read_bytes()
    with closing(sqlite3.connect(path)) as database:
        with database:
            database.executemany(
                "INSERT INTO inbox VALUES (NULL, ?, 1, ?, 0, 1700000000000, ?, NULL)",
                [(LEAF, index, b"x" * 200) for index in range(count)],
            )
        log = log_path.read_bytes()
    path.write_bytes(contents)
    return log


# 100 readings change the page count, so the log has the file's header.
@pytest.mark.parametrize("count", [1, 100])
@pytest.mark.parametrize("is_copied", [False, True])
def test_own_log_of_a_file_with_a_backups_header_is_kept(station, tmp_path, count, is_copied):
    station.run_command("backup", tmp_path / "backup")
    station.mesh.stop_node(PUMP)
    path = station.directory / "station.db"
    log = write_earlier_log(tmp_path / "backup/station.db", count)
    for is_log in (is_copied, not is_copied):
        if is_log:
            path.with_name("station.db-wal").write_bytes(log)
        else:
            shutil.copy(tmp_path / "backup/station.db", path)
        time.sleep(0.02)  # Exceeds the resolution of file times.
    assert len(export_payloads(station)) == count
    station.mesh.start_nodes(PUMP)
    assert len(export_payloads(station)) == count
    assert path.read_bytes()[18] == 2, "the write version in the header"


def test_backup_beside_the_log_of_another_backup_is_refused(station, tmp_path):
    station.run_command("backup", tmp_path / "older")
    station.deliver_readings(*[b"x" * 200] * 60)
    station.run_command("backup", tmp_path / "newer")
    station.mesh.stop_node(PUMP)
    log = write_earlier_log(tmp_path / "newer/station.db", 100)
    (station.directory / "station.db-wal").write_bytes(log)
    shutil.copy(tmp_path / "older/station.db", station.directory)
    command = station.mesh.get_daemon_command(PUMP)
    assert subprocess.run(command, timeout=TIMEOUT_S).returncode == 1
    assert (station.directory / "station.db-wal").read_bytes() == log


@pytest.mark.parametrize("copied_name", ["station.db", "station.db-wal"])
def test_plain_copy_beside_a_newer_file_is_refused(local_mesh, station, tmp_path, copied_name):
    payloads = [f"reading {index:0190}" for index in range(61)]
    for index in range(3):
        station.deliver_readings(*map(str.encode, payloads[20 * index:20 * index + 20]))
        if index == 0:
            shutil.copy(station.directory / copied_name, tmp_path / "copy")
        if index < 2:
            local_mesh.stop_node(PUMP, signal.SIGTERM)
            local_mesh.start_nodes(PUMP)
    local_mesh.stop_node(PUMP)
    shutil.copy(tmp_path / "copy", station.directory / copied_name)
    paths = [station.directory / name for name in ("station.db", "station.db-wal")]
    contents = [path.read_bytes() for path in paths]

    for command in (
        station.get_command("export"),
        station.get_command("backup", tmp_path / "backup"),
        local_mesh.get_daemon_command(PUMP),
    ):
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1
        assert "belongs to another copy" in result.stderr
    assert [path.read_bytes() for path in paths] == contents

    paths[1].unlink()
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(payloads[-1].encode())
    assert export_payloads(station) == payloads


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_log_of_a_diverged_copy_is_refused(station, tmp_path, stop_signal):
    """Two histories draw the same generation once in 2,048 times, so it tries twice."""

    def run_from_common_copy(last_signal):
        for path in (tmp_path / "common").iterdir():
            shutil.copy(path, station.directory)
        station.mesh.start_nodes(PUMP)
        call_pump(station, "send", destination=LEAF, payload="aa")
        station.mesh.stop_node(PUMP, last_signal)

    station.deliver_readings(b"common")
    station.mesh.stop_node(PUMP, stop_signal)
    (tmp_path / "common").mkdir()
    for name in ("station.db", "station.db-wal"):
        shutil.copy(station.directory / name, tmp_path / "common")
    errors = ""
    for _ in range(2):
        run_from_common_copy(signal.SIGTERM)
        shutil.copy(station.directory / "station.db", tmp_path / "diverged")
        run_from_common_copy(signal.SIGKILL)
        shutil.copy(tmp_path / "diverged", station.directory / "station.db")
        result = subprocess.run(station.get_command("export"), capture_output=True, text=True)
        errors += result.stderr
    assert "belongs to another copy" in errors


def test_older_stores_beside_the_own_manifest_are_a_restore(station, tmp_path, run_on_node):
    station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    station.mesh.stop_node(RELAY)
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    for name in ("station.db", "flash.bin"):
        shutil.copy(tmp_path / "backup" / name, station.directory)
    station.mesh.start_nodes(PUMP)
    for is_confirmed in (False, True):
        assert is_restore_recognised(station)
        if is_confirmed:
            call_pump(station, "confirm_restore")
        station.mesh.stop_node(PUMP)
        station.mesh.start_nodes(PUMP)
    assert not is_restore_recognised(station)


def test_unconfirmed_restore_closes_valves_once_for_each_copy(local_mesh, station, tmp_path):
    def restore_directory(source):
        local_mesh.stop_node(PUMP)
        shutil.copytree(source, station.directory, dirs_exist_ok=True)
        local_mesh.start_nodes(PUMP)
        wait_until(lambda: not (station.directory / "station.replaced").exists())

    def list_commands():
        return call_pump(station, "valve_status", controller=RELAY)["commands"]

    station.deliver_readings(b"first")
    call_pump(station, "valve_open", controller=RELAY, duration_s=600)
    wait_until(lambda: list_commands()[0]["state"] == "applied")
    station.run_command("backup", tmp_path / "backup")
    local_mesh.medium.kill()
    restore_directory(tmp_path / "backup")
    commands = list_commands()
    assert [command["action"] for command in commands] == ["close", "open"]
    for stop_signal in (signal.SIGKILL, signal.SIGTERM):
        local_mesh.stop_node(PUMP, stop_signal)
        local_mesh.start_nodes(PUMP)
        assert is_restore_recognised(station)
        assert list_commands() == commands

    shutil.copytree(station.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
    restore_directory(tmp_path / "copy")
    assert is_restore_recognised(station)
    assert list_commands()[0]["message_id"] != commands[0]["message_id"]


def test_refused_close_of_a_restore_is_stored_later(local_mesh, station, tmp_path):
    def get_last_command():
        return call_pump(station, "valve_status", controller=RELAY)["commands"][0]

    call_pump(station, "valve_open", controller=RELAY, duration_s=600)
    wait_until(lambda: get_last_command()["state"] == "applied")
    station.run_command("backup", tmp_path / "backup")
    for node_id in (RELAY, PUMP):
        local_mesh.stop_node(node_id, signal.SIGTERM)
    shutil.copytree(tmp_path / "backup", station.directory, dirs_exist_ok=True)
    disk = FaultyDisk(local_mesh, PUMP)
    disk.fail_syncs("station.db-wal")
    disk.start_node()
    assert get_last_command()["action"] == "open"
    disk.clear_faults()
    wait_until(lambda: not (station.directory / "station.replaced").exists(), timeout_s=30)
    close = get_last_command()
    assert close["action"] == "close"
    disk.restart_node()
    assert get_last_command() == close


@pytest.mark.parametrize("is_in_transaction", [False, True])
def test_reader_during_a_restore_does_not_make_the_next_start_one(
    station, tmp_path, is_in_transaction
):
    station.deliver_readings(b"first")
    station.run_command("backup", tmp_path / "backup")
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copy(tmp_path / "backup/station.db", station.directory)
    uri = f"file:{station.directory}/station.db?mode=ro"
    with closing(sqlite3.connect(uri, uri=True)) as reader:
        if is_in_transaction:
            reader.execute("BEGIN")
        reader.execute("SELECT count(*) FROM inbox").fetchall()
        station.mesh.start_nodes(PUMP)
        reader.rollback()
        station.deliver_readings(b"second")
    assert is_restore_recognised(station)
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    assert not is_restore_recognised(station)
    assert export_payloads(station) == ["first", "second"]


def open_reader(station, is_in_transaction=False):
    reader = sqlite3.connect(f"file:{station.directory}/station.db?mode=ro", uri=True)
    if is_in_transaction:
        reader.execute("BEGIN")
    reader.execute("SELECT count(*) FROM inbox").fetchall()
    return closing(reader)


def restore_after_a_clean_stop(station, backup_directory):
    """Leaves the pump stopped, with an emptied log."""
    station.deliver_readings(b"first")
    station.run_command("backup", backup_directory)
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copy(backup_directory / "station.db", station.directory)


@pytest.mark.parametrize("is_in_transaction", [False, True])
def test_restore_after_a_crash_follows_one_beside_a_reader(station, tmp_path, is_in_transaction):
    restore_after_a_clean_stop(station, tmp_path / "backup")
    with open_reader(station, is_in_transaction):
        station.mesh.start_nodes(PUMP)
        station.deliver_readings(b"second")
        station.mesh.stop_node(RELAY)
        station.mesh.stop_node(PUMP)
    assert export_payloads(station) == ["first", "second"]
    log = (station.directory / "station.db-wal").read_bytes()
    shutil.copy(tmp_path / "backup/station.db", station.directory)

    station.mesh.start_nodes(PUMP)
    assert export_payloads(station) == ["first"]
    assert (station.directory / "station.db-wal.replaced").read_bytes() == log
    station.mesh.start_nodes(RELAY)
    station.deliver_readings(b"third")
    assert export_payloads(station) == ["first", "second", "third"]


def test_file_that_replaces_a_crashed_database_beside_a_reader_is_refused(station, tmp_path):
    """The reader holds the index of the replaced log. `restore` creates new files instead."""
    station.deliver_readings(b"first")
    station.run_command("backup", tmp_path / "backup")
    station.deliver_readings(b"second")
    with open_reader(station):
        station.mesh.stop_node(PUMP)
        subprocess.run(["cp", tmp_path / "backup/station.db", station.directory], check=True)
        command = station.mesh.get_daemon_command(PUMP)
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1 and "database is locked" in result.stderr
        station.run_command("restore", tmp_path / "backup")
        station.mesh.start_nodes(PUMP)
    assert export_payloads(station)[0] == "first"


@pytest.mark.parametrize("has_reader", [False, True])
def test_disk_fault_at_the_first_start_of_a_restore_loses_nothing(station, tmp_path, has_reader):
    restore_after_a_clean_stop(station, tmp_path / "backup")
    disk = FaultyDisk(station.mesh, PUMP)
    if has_reader:
        station.mesh.resources.enter_context(open_reader(station))
        disk.fail_syncs("station.db")
    else:
        disk.write_control_file("fail_unlink", "station.db-wal")
    result = subprocess.run(
        station.mesh.get_daemon_command(PUMP),
        env=os.environ | disk.get_environment(),
        capture_output=True,
        text=True,
        timeout=30,
    )
    assert result.returncode == 1
    assert ("cannot write the header" if has_reader else "cannot delete") in result.stderr

    disk.clear_faults()
    shutil.copy(tmp_path / "backup/station.db", disk.control_directory / "durable")
    disk.start_node()
    assert is_restore_recognised(station)
    station.deliver_readings(b"second")
    station.mesh.stop_node(RELAY)
    disk.cut_power()
    assert export_payloads(station) == ["first", "second"]
    assert not is_restore_recognised(station)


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
    assert is_restore_recognised(station)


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
    assert is_restore_recognised(station)


def test_copy_is_recognised_after_a_power_loss(local_mesh, station, tmp_path):
    call_pump(station, "send", destination=LEAF, payload="aa")
    copy = save_database(station, tmp_path / "copy.db")
    disk = FaultyDisk(local_mesh, PUMP)
    durable_mark = disk.control_directory / "durable/station.mark"
    shutil.copy(station.directory / "station.mark", durable_mark)
    disk.start_node()
    assert not is_restore_recognised(station)
    call_pump(station, "valve_close", controller=RELAY)
    local_mesh.stop_node(PUMP)
    shutil.copy(durable_mark, station.directory)
    start_from_database(station, copy)
    assert is_restore_recognised(station)


def test_export_of_a_version_3_database_keeps_its_cursor_ranges(local_mesh, station):
    station.deliver_readings(b"first")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    station.execute_sql(
        "station.db",
        "REPLACE INTO cursor_ranges VALUES (0, 1000000, 0, NULL);"
        "DROP TABLE assignment_table; PRAGMA user_version = 3",
    )
    rows = parse_csv(station.run_command("export").stdout)
    assert [(row[0], row[6]) for row in rows] == [("1000001", "first")]

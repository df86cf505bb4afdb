"""What `fieldmesh-station restore` takes from the backup and from the previous directory."""

import contextlib
import json
import os
import shutil
import sqlite3

import pytest
from daemon.test_replaced_database import call_pump, export_payloads
from released import released_data
from station.test_restore_command import read_files, restore_from
from support.database_damage import erase_page, flip_bit, list_leaf_pages, query_rows
from support.local_mesh import PUMP, RELAY, THIEF


def revoke_thief(station, run_on_node):
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")


def load_revocations(station):
    """Starts the pump without a neighbour that could supply an order."""
    assert not station.mesh.nodes
    station.mesh.start_nodes(PUMP)
    revocations = call_pump(station, "revocations")
    return revocations["epoch"], revocations["revoked"]


def stop_nodes(station):
    for node_id in (RELAY, PUMP):
        station.mesh.stop_node(node_id)


def remove_epoch(path):
    """Versions up to 0.2.0 record none."""
    manifest = json.loads(path.read_text())
    del manifest["epoch"]
    path.write_text(json.dumps(manifest, indent=2))


@pytest.mark.parametrize(
    "fault", ["second restore", "damaged manifest", "no epoch", "truncated flash", "later damage"]
)
def test_revocation_of_the_previous_directory_survives(station, run_on_node, tmp_path, fault):
    station.run_command("backup", tmp_path / "backup")
    revoke_thief(station, run_on_node)
    stop_nodes(station)
    flash_path = station.directory / "flash.bin"
    if fault == "damaged manifest":
        (station.directory / "node.json").write_text("{")
    elif fault == "no epoch":
        remove_epoch(station.directory / "node.json")
    elif fault == "truncated flash":
        flash_path.write_bytes(flash_path.read_bytes().rstrip(b"\xff") + b"\xff" * 8)
    else:
        restore_from(station, tmp_path / "backup")
    if fault == "second restore":
        shutil.rmtree(next(station.mesh.directory.glob(f"{PUMP}.replaced-*")))
    elif fault == "later damage":
        flash_path.write_bytes(bytes(flash_path.stat().st_size))
    restore_from(station, tmp_path / "backup")
    assert load_revocations(station) == (1, [THIEF])


def test_destroyed_flash_keeps_the_orders_of_the_backup(station, run_on_node, tmp_path):
    revoke_thief(station, run_on_node)
    station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "submit", station.mesh.network / "rotate.order")
    station.mesh.get_status(PUMP)  # The daemon's timers run after each request.
    stop_nodes(station)
    path = station.directory / "flash.bin"
    path.write_bytes(bytes(path.stat().st_size))
    output = station.run_command("restore", tmp_path / "backup").stdout
    assert load_revocations(station) == (1, [THIEF])
    assert "had reached epoch 2" in output


def test_diverged_logs_are_united(station, run_on_node, run_fieldmesh, tmp_path):
    shutil.copytree(station.mesh.network / "own", tmp_path / "authority")
    revoke_thief(station, run_on_node)
    station.run_command("backup", tmp_path / "backup")
    stop_nodes(station)
    station.erase_directory()
    station.mesh.start_nodes(PUMP)
    run_fieldmesh(
        "revoke", RELAY, "--yes", "--output", "other.order", cwd=tmp_path,
        env=os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"},
    )
    refusal = run_on_node(PUMP, "submit", tmp_path / "other.order", expected_status=1).stderr
    assert "only node 1 holds the order" in refusal
    station.mesh.stop_node(PUMP)
    restore_from(station, tmp_path / "backup")
    assert load_revocations(station)[1] == [RELAY, THIEF]


def test_orders_of_another_network_are_not_taken(station, tmp_path):
    station.run_command("backup", tmp_path / "backup")
    stop_nodes(station)
    released_data.extract_archive("4c7dd4c", tmp_path / "foreign")
    shutil.copy(tmp_path / f"foreign/{PUMP}/flash.bin", station.directory)
    (station.directory / "node.json").write_text('{"epoch": 41}')
    restore_from(station, tmp_path / "backup")
    assert load_revocations(station) == (0, [])


@pytest.mark.parametrize("has_later_order", [False, True])
def test_older_daemon_is_refused_only_for_later_orders(
    station, run_on_node, tmp_path, has_later_order
):
    revoke_thief(station, run_on_node)
    station.run_command("backup", tmp_path / "backup")
    path = tmp_path / "backup/node.json"
    manifest = json.loads(path.read_text())
    path.write_text(json.dumps(manifest | {"version": 2}))
    if has_later_order:
        run_on_node(PUMP, "submit", station.mesh.network / "rotate.order")
        station.mesh.get_status(PUMP)
    stop_nodes(station)
    restore_from(station, tmp_path / "backup")
    version = json.loads((station.directory / "node.json").read_text())["version"]
    assert version == (manifest["version"] if has_later_order else 2)


def run_program_command(station, *arguments):
    return station.run_command("program", *arguments, "--sites", station.site_list_path)


def list_programs(directory):
    rows = query_rows(directory / "programs.db", "SELECT name, definition, is_paused FROM programs")
    return {name.decode(): (json.loads(text)["steps"] != [], paused) for name, text, paused in rows}


@pytest.fixture
def program_backup(station, tmp_path):
    station.update_site(RELAY, block="North")
    station.deliver_readings(b"saved")
    for name, start in (("dawn", "05:00"), ("dusk", "20:00")):
        run_program_command(station, "set", name, "--start", start, "--step", "North:1m")
    station.run_command("backup", tmp_path / "backup")
    return tmp_path / "backup"


def test_damaged_definition_is_repaired_and_pauses_stay(station, program_backup):
    for name in ("dawn", "dusk"):
        run_program_command(station, "pause", name)
    stop_nodes(station)
    station.execute_sql(
        "programs.db", "UPDATE programs SET definition = x'7b' WHERE CAST(name AS TEXT) = 'dawn'"
    )
    result = restore_from(station, program_backup)
    assert list_programs(station.directory) == {"dawn": (True, 1), "dusk": (True, 1)}
    assert (result["programs_from"], result["repaired_programs"]) == ("previous", ["dawn"])


@pytest.mark.parametrize("names", [("backup", "later"), ("later", "backup")])
def test_later_change_of_a_program_wins_in_either_order(station, program_backup, tmp_path, names):
    run_program_command(station, "pause", "dawn")
    run_program_command(station, "set", "dusk", "--start", "21:00", "--step", "North:1m")
    station.run_command("backup", tmp_path / "later")
    stop_nodes(station)
    station.erase_directory()
    restore_from(station, tmp_path / names[0])
    result = restore_from(station, tmp_path / names[1])
    rows = query_rows(station.directory / "programs.db",
                      "SELECT definition, is_paused FROM programs ORDER BY name")
    assert [(json.loads(text)["start"], paused) for text, paused in rows] == [
        ("05:00", 1), ("21:00", 0)
    ]
    assert result["updated_programs"] == (["dawn", "dusk"] if names[1] == "later" else [])


@pytest.mark.parametrize("names", [("backup", "later"), ("later", "backup"),
                                   ("backup", "later", "backup")])
def test_later_deletion_and_addition_win_in_any_order(station, program_backup, tmp_path, names):
    run_program_command(station, "delete", "dawn")
    run_program_command(station, "set", "noon", "--start", "12:00", "--step", "North:1m")
    station.run_command("backup", tmp_path / "later")
    stop_nodes(station)
    station.erase_directory()
    results = [restore_from(station, tmp_path / name) for name in names]
    assert sorted(list_programs(station.directory)) == results[-1]["programs"] == ["dusk", "noon"]
    is_later = names[1] == "later"
    assert results[1]["deleted_programs"] == (["dawn"] if is_later else [])
    assert results[1]["updated_programs"] == (["noon"] if is_later else [])


def test_program_that_is_set_after_its_deletion_stays(station, program_backup, tmp_path):
    run_program_command(station, "delete", "dawn")
    station.run_command("backup", tmp_path / "later")
    # As if the clock had been a year ahead at the deletion.
    for directory in (station.directory, tmp_path / "later"):
        with contextlib.closing(sqlite3.connect(directory / "programs.db")) as database, database:
            database.execute("UPDATE deletions SET changed_at_ms = changed_at_ms + 365 * 86400000")
    run_program_command(station, "set", "dawn", "--start", "06:00", "--step", "North:1m")
    stop_nodes(station)
    assert restore_from(station, tmp_path / "later")["programs"] == ["dawn", "dusk"]


def test_later_backup_deletes_the_last_program(station, program_backup, tmp_path):
    for name in ("dawn", "dusk"):
        run_program_command(station, "delete", name)
    station.run_command("backup", tmp_path / "later")
    stop_nodes(station)
    station.erase_directory()
    assert restore_from(station, program_backup)["programs"] == ["dawn", "dusk"]
    restore_from(station, tmp_path / "later")
    assert not list_programs(station.directory)


def test_deletion_of_every_program_outlasts_a_later_backup(station, program_backup, tmp_path):
    # The directory that is restored from `program_backup` does not know this boot.
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    station.run_command("backup", tmp_path / "later")
    stop_nodes(station)
    station.erase_directory()
    restore_from(station, program_backup)
    for name in ("dawn", "dusk"):
        run_program_command(station, "delete", name)
    result = restore_from(station, tmp_path / "later")
    assert (result["programs"], result["omitted_programs"]) == ([], ["dawn", "dusk"])


def test_damaged_runs_undo_no_pause(station, program_backup):
    run_program_command(station, "pause", "dawn")
    stop_nodes(station)
    path = station.directory / "programs.db"
    erase_page(path, list_leaf_pages(path, "runs")[0])
    restore_from(station, program_backup)
    assert list_programs(station.directory) == {"dawn": (True, 1), "dusk": (True, 0)}


@pytest.mark.parametrize("fault", ["no schema", "later version", "no rows after a loss"])
def test_unusable_programs_give_way_to_the_backup(station, program_backup, fault):
    stop_nodes(station)
    path = station.directory / "programs.db"
    if fault == "no schema":
        path.write_bytes(b"")
    elif fault == "later version":
        flip_bit(path, 63, 0x40)
    else:
        station.erase_directory()
        station.mesh.start_nodes(PUMP)
        station.mesh.stop_node(PUMP)
        shutil.copy(program_backup / "programs.db", path)
        station.execute_sql("programs.db", "DELETE FROM programs")
    output = station.run_command("restore", program_backup).stdout
    assert list_programs(station.directory).keys() == {"dawn", "dusk"}
    assert 'Programs of the backup: "dawn", "dusk"' in output


def test_deleted_programs_stay_deleted_and_are_named(station, program_backup):
    for name in ("dawn", "dusk"):
        run_program_command(station, "delete", name)
    stop_nodes(station)
    assert restore_from(station, program_backup)["omitted_programs"] == ["dawn", "dusk"]
    assert not list_programs(station.directory)


def test_unknown_program_schema_prevents_no_backup(station, program_backup, tmp_path):
    flip_bit(station.directory / "programs.db", 63, 0x40)
    result = station.run_command("backup", tmp_path / "second")
    assert "has no programs" in result.stderr
    assert "saved" in station.run_command("export", "-d", tmp_path / "second").stdout


def test_files_of_the_operator_stay(station, tmp_path):
    station.run_command("backup", tmp_path / "backup")
    stop_nodes(station)
    paths = [station.directory / name for name in ("tls/old/key", "station.db.notes", "anchors")]
    paths[0].parent.mkdir(parents=True, mode=0o710)
    for path in paths:
        path.write_text(path.name)
        path.chmod(0o640)
        os.utime(path, (1e9, 1e9))
    (station.directory / "tls/key").symlink_to("old/key")
    restore_from(station, tmp_path / "backup")
    for path in paths:
        status = path.stat()
        assert path.read_text() == path.name
        assert (status.st_mode & 0o777, status.st_mtime) == (0o640, 1e9)
    assert paths[0].parent.stat().st_mode & 0o777 == 0o710
    assert str((station.directory / "tls/key").readlink()) == "old/key"


@pytest.mark.parametrize("fault", ["replaced token", "deleted directory"])
def test_running_station_is_refused(station, tmp_path, fault):
    station.run_command("backup", tmp_path / "backup")
    stop_nodes(station)
    restore_from(station, tmp_path / "backup")
    station.start_server()
    if fault == "replaced token":
        station.mesh.start_nodes(PUMP)
        station.mesh.stop_node(PUMP)
    else:
        station.erase_directory()
    result = station.run_command("restore", tmp_path / "backup", expected_status=1)
    assert "stop `fieldmesh-station serve` first" in result.stderr


def test_dangling_link_is_followed_and_the_staging_directory_is_no_source(station, tmp_path):
    station.deliver_readings(b"saved")
    source = station.mesh.directory / "real.restoring"
    station.run_command("backup", source)
    stop_nodes(station)
    station.erase_directory()
    station.directory.symlink_to("real")
    assert "move the source" in station.run_command("restore", source, expected_status=2).stderr
    restore_from(station, shutil.move(source, tmp_path / "backup"))
    assert station.directory.is_symlink() and export_payloads(station) == ["saved"]


def test_backup_of_the_first_release_stays_unchanged(station, tmp_path):
    """SQLite cannot create its files beside a backup on a read-only medium."""
    released_data.extract_archive("ea10695_backlog", tmp_path)
    for suffix in ("wal", "shm"):
        (tmp_path / f"backup/station.db-{suffix}").unlink(missing_ok=True)
    files = read_files(tmp_path / "backup")
    station.directory = tmp_path / "restored"
    restore_from(station, tmp_path / "backup")
    assert read_files(tmp_path / "backup") == files


def test_restore_keeps_the_schema_version_of_the_publish_position(station, tmp_path):
    station.run_command("backup", tmp_path / "backup")
    with contextlib.closing(sqlite3.connect(tmp_path / "backup/service.db")) as database:
        database.executescript("""
            CREATE TABLE publish_position (boot, cursor, acknowledged_cursor, connection);
            INSERT INTO publish_position VALUES (1, 2, 3, 4);
            PRAGMA user_version = 2""")
    stop_nodes(station)
    restore_from(station, tmp_path / "backup")
    with contextlib.closing(sqlite3.connect(station.directory / "service.db")) as database:
        assert database.execute("PRAGMA user_version").fetchall() == [(2,)]
        assert database.execute("SELECT * FROM publish_position").fetchall() == [(1, 2, 3, 4)]

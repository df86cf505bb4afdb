"""`fieldmesh-station export` of several directories and backups."""

import json
import shutil
import signal
import sqlite3
import subprocess
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from released import released_data
from station.test_station_data import parse_csv
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, LocalMesh, wait_until

DAY_MS = 86_400_000
JANUARY_FIRST_MS = 1_767_225_600_000  # Of 2026


@pytest.fixture
def run_export(bin_directory):
    def run_command(*arguments, expected_status=0):
        command = [bin_directory / "fieldmesh-station", "export", *arguments]
        result = subprocess.run(command, capture_output=True, encoding="utf-8", timeout=TIMEOUT_S)
        assert result.returncode == expected_status, result.stderr
        return parse_csv(result.stdout) if expected_status == 0 else result.stderr

    return run_command


@pytest.fixture
def create_backup(local_mesh, station, tmp_path):
    """Returns a function that makes a backup with the given (sequence, received day, sent day)."""
    shutil.copy(station.site_list_path, station.directory)
    station.run_command("backup", tmp_path / "empty")

    def create_copy(name, readings):
        shutil.copytree(tmp_path / "empty", tmp_path / name)
        with closing(sqlite3.connect(tmp_path / name / "station.db")) as database, database:
            database.executemany(
                f"""INSERT INTO inbox
                      (source, stream, sequence, kind, received_at_ms, payload, sent_at_ms)
                    VALUES ({RELAY}, 1, ?1, 0, {JANUARY_FIRST_MS} + ?2 * {DAY_MS},
                            CAST(?1 AS BLOB), {JANUARY_FIRST_MS} + ?3 * {DAY_MS})""",
                readings,
            )
            database.execute("INSERT INTO inbox_minutes SELECT cursor, received_at_ms FROM inbox")
        return tmp_path / name

    return create_copy


def list_texts(rows):
    return [row[6] for row in rows]


def test_backup_and_refilled_database_have_each_reading_once(
    local_mesh, station, run_export, tmp_path
):
    station.deliver_readings(b"first", b"second")
    station.run_command("backup", tmp_path / "backup")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    station.erase_directory()
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"third")
    wait_until(lambda: len(run_export("-d", station.directory)) == 3)

    rows = run_export("-d", station.directory, "-d", tmp_path / "backup")
    assert list_texts(rows) == ["first", "second", "third"]
    assert rows[:2] == run_export("-d", tmp_path / "backup")


def test_order_is_by_send_time_or_else_by_receive_time(create_backup, run_export):
    first = create_backup("first", [(4, 4, 4), (1, 5, 1), (5, 6, None)])
    second = create_backup("second", [(2, 2, 2), (3, 3, None), (6, 7, 7), (4, 8, 4)])
    rows = run_export("-d", first, second)
    assert list_texts(rows) == list("123456")
    assert rows[3][1].startswith("2026-01-05")
    assert rows == run_export("-d", second, "-d", first)


def test_adjacent_periods_share_no_reading(create_backup, run_export):
    lost_disk = create_backup("lost", [(1, 0, 0), (2, 1, None)])
    new_disk = create_backup("new", [(1, 9, 0), (2, 9, None), (3, 9, 8)])
    assert list_texts(run_export("-d", lost_disk, new_disk, "--to=2026-01-05")) == ["1", "2"]
    assert list_texts(run_export("-d", lost_disk, new_disk, "--from=2026-01-05")) == ["3"]
    assert run_export("-d", lost_disk, new_disk, "--from=2026-02-01") == []


def test_copy_from_an_unset_clock_is_the_last_choice(create_backup, run_export):
    unset = create_backup("unset", [(1, -20_000, None)])
    [row] = run_export("-d", unset, create_backup("set", [(1, 1, 0)]))
    assert row[8].startswith("2026-01-01")


def test_copy_from_an_unset_clock_is_in_no_period_if_another_is_dated(create_backup, run_export):
    unset = create_backup("unset", [(1, -20_000, None), (2, -20_000, None), (3, -20_000, None)])
    dated = create_backup("set", [(1, 1, 1), (2, 9, 9)])
    assert sorted(list_texts(run_export("-d", unset, dated, "--to=2026-01-05"))) == ["1", "3"]
    assert list_texts(run_export("-d", unset, dated, "--from=2026-01-05")) == ["2"]


def test_copy_from_a_slow_clock_is_in_one_period(create_backup, run_export):
    slow = create_backup("slow", [(1, -21, -21)])
    with closing(sqlite3.connect(slow / "station.db")) as database, database:
        database.execute(
            f"""INSERT INTO ranges (source, stream, first_sequence, end_sequence, state, holder,
                                    first_sent_ms, last_sent_ms, detected_at_ms)
                VALUES ({RELAY}, 1, 1, 2, 0, {PUMP}, 0, 0, 0)"""
        )
    dated = create_backup("set", [(1, 9, 9), (2, 9, 9)])
    assert list_texts(run_export("-d", slow, dated, "--to=2026-01-05")) == ["1"]
    assert list_texts(run_export("-d", slow, dated, "--from=2026-01-05")) == ["2"]


def test_merge_spans_several_batches(create_backup, run_export):
    directories = [
        create_backup(f"step {step}", [(index, index, index) for index in range(0, 2500, step)])
        for step in (2, 3, 1)
    ]
    rows = run_export("-d", *directories, f"--site={RELAY}")
    assert list_texts(rows) == list(map(str, range(2500)))


@pytest.mark.parametrize("release", ["ea10695", "2455fc9"])
def test_released_database_merges_with_its_migrated_copy(
    bin_directory, run_export, tmp_path, release
):
    released_data.extract_archive(release, tmp_path)
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        mesh = LocalMesh(bin_directory, tmp_path, directory, resources)
        released_data.install_data_directory(mesh, PUMP)
        mesh.start_nodes(PUMP)
        rows = run_export("-d", tmp_path / str(PUMP), mesh.get_data_directory(PUMP))
    assert list_texts(rows) == [text.decode() for text in released_data.DELIVERED_READINGS]


def test_invalid_combinations_are_refused(create_backup, run_export, tmp_path):
    first, second = create_backup("first", []), create_backup("second", [])
    assert "--after" in run_export("-d", first, second, "--after=1", expected_status=2)
    assert "absent" in run_export("-d", first, tmp_path / "absent", expected_status=2)
    manifest = json.loads((second / "node.json").read_text())
    (second / "node.json").write_text(json.dumps(manifest | {"root_key": "00" * 32}))
    assert "different networks" in run_export("-d", first, second, expected_status=2)

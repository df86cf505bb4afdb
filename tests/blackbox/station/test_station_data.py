"""CSV export, backup and retention, against running nodes."""

import csv
import http.client
import io
import os
import shutil
import signal
import sqlite3
import stat
from contextlib import closing
from pathlib import Path

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, wait_until


def parse_csv(text, **options):
    return list(csv.reader(io.StringIO(text.removeprefix("\ufeff")), **options))[1:]


def export_cursors(station, *options):
    return [int(row[0]) for row in parse_csv(station.run_command("export", *options).stdout)]


def start_export(station):
    """Returns a response whose body is unread."""
    connection = station.create_connection()
    connection.request("GET", "/api/v1/readings.csv")
    return station.mesh.resources.enter_context(connection.getresponse())


def test_csv_has_no_formulas(station):
    station.update_site(RELAY, site='=SUM(1,"Ŵ")')
    station.start_server()
    payloads = [b"+1", b" -1", b"@A1", b'a;"=1', b'say "a,b"', b"\r\n=1", b"\x00\x12", b""]
    station.deliver_readings(*payloads)
    text = start_export(station).read().decode()
    rows = parse_csv(text)
    assert {row[2] for row in rows} == {"'" + '=SUM(1,"Ŵ")'}
    assert [row[5] for row in rows] == ["0x" + payload.hex() for payload in payloads]
    assert [row[6] for row in rows] == ["'+1", " '-1", "'@A1", "a;\"'=1", 'say "a,b"', "", "", ""]
    assert not any(cell.startswith("=") for row in parse_csv(text, delimiter=";") for cell in row)
    command_text = station.run_command("export", "--sites", station.site_list_path).stdout
    assert parse_csv(command_text) == rows


def test_export_selects_by_time_and_cursor(station):
    station.insert_old_readings(2500)
    assert export_cursors(station) == list(range(1, 2501))
    time_range = ("--from=2020-01-01T01:01:30+01:00", "--to=2020-01-01T00:20Z")
    assert export_cursors(station, *time_range) == list(range(90, 1200))
    assert export_cursors(station, "--after=2498", f"--site={RELAY}") == [2499, 2500]
    assert export_cursors(station, "--from=2020-01-02") == []


def test_stalled_clients_block_neither_the_node_nor_checkpoints(station):
    row_count = 40_000  # More than the socket buffers hold.
    station.insert_old_readings(row_count)
    station.start_server()
    for _ in range(20):
        connection = station.mesh.resources.enter_context(closing(station.create_connection()))
        connection.send(b"GET /api/v1/status HTTP/1.1\r\n")
    exports = [start_export(station) for _ in range(5)]
    assert [response.status for response in exports] == [200, 200, 200, 200, 503]

    station.deliver_readings(b"during")
    assert station.get_reading_texts("order=newest&limit=1") == ["during"]
    with closing(sqlite3.connect(station.directory / "station.db")) as database:

        def is_log_checkpointed():
            is_busy, frame_count, copied_count = next(database.execute("PRAGMA wal_checkpoint"))
            return not is_busy and frame_count == copied_count

        wait_until(is_log_checkpointed)
    assert len(parse_csv(exports[0].read().decode())) == row_count

    station.run_command("prune", "--before=2021-01-01", "--yes")
    with pytest.raises(http.client.IncompleteRead):
        exports[1].read()
    assert len(parse_csv(start_export(station).read().decode())) == 1


def test_backup_under_load_can_be_restored(local_mesh, station, tmp_path):
    station.insert_old_readings(40_000)
    station.start_server()
    station.post_json("orders", order=(local_mesh.network / "revoke.order").read_text())
    texts = ["before"]
    station.deliver_readings(b"before")
    backup_directory = tmp_path / "backup"
    backup = local_mesh.start_process(*station.get_command("backup", backup_directory))
    while backup.poll() is None:
        texts.append(f"during {len(texts)}")
        station.deliver_readings(texts[-1].encode())
    assert backup.returncode == 0
    station.deliver_readings(b"after")
    assert "exists" in station.run_command("backup", backup_directory, expected_status=2).stderr
    assert list(tmp_path.iterdir()) == [backup_directory]
    assert backup_directory.stat().st_mode & 0o077 == 0
    with closing(sqlite3.connect(backup_directory / "station.db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert database.execute("SELECT count(*) FROM inbox").fetchone()[0] > 40_000

    local_mesh.stop_node(PUMP)
    station.erase_directory()
    shutil.copytree(backup_directory, station.directory)
    local_mesh.start_nodes(PUMP, LEAF)  # A restored pump needs two witnesses.
    station.deliver_readings(b"restored")
    assert station.get_reading_texts("after=40000&limit=10000") == [*texts, "after", "restored"]
    assert station.get_json("rotation")["epoch"] == 1


@pytest.mark.parametrize("damage", ["page", "row"])
def test_backup_of_a_damaged_database_fails(local_mesh, station, tmp_path, damage):
    station.insert_old_readings(5000)
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    path = station.directory / "station.db"
    if damage == "page":
        contents = bytearray(path.read_bytes())
        offset = contents.index(b"%0200d" % 2500) // 4096 * 4096
        contents[offset:offset + 4096] = bytes(4096)
        path.write_bytes(contents)
    else:
        station.execute_sql("station.db", "DELETE FROM inbox WHERE cursor = 2500")
    result = station.run_command("backup", tmp_path / "backup", expected_status=1)
    assert "no backup" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_pruning_process_opens_the_database_read_only(local_mesh, station):
    station.insert_old_readings(100_000)
    process = local_mesh.start_process(*station.get_command("prune", "--before=2021-01-01", "-y"))

    def find_database_descriptor():
        links = Path(f"/proc/{process.pid}/fd").iterdir()
        return next((link for link in links if link.resolve().name == "station.db"), None)

    assert not wait_until(find_database_descriptor).lstat().st_mode & stat.S_IWUSR


def test_held_reader_raises_an_alarm_and_cannot_fill_the_disk(local_mesh, station):
    station.start_server()
    uri = f"file:{station.directory}/station.db?mode=ro"
    with closing(sqlite3.connect(uri, uri=True)) as reader:
        reader.executescript("BEGIN; SELECT count(*) FROM inbox")
        station.deliver_readings(b"first")
        os.truncate(station.directory / "station.db-wal", 9 << 30)  # Sparse; four hours' growth.
        assert "database_reader_stalled" in station.get_alarms()
        local_mesh.connect_client(RELAY).send_message(b"held")
        wait_until(lambda: "read transaction" in station.get_alarms().get("storage_failure", ""))
    station.deliver_readings(b"last")
    assert station.get_reading_texts() == ["first", "held", "last"]
    assert "database_reader_stalled" not in station.get_alarms()


def test_prune_deletes_only_when_confirmed(station):
    station.insert_old_readings(1000)
    station.start_server()
    cutoff = "--before=2020-01-01T00:10:01Z"
    assert "600 messages" in station.run_command("prune", cutoff, "--dry-run").stdout
    assert "--yes" in station.run_command("prune", cutoff, expected_status=2).stderr
    station.run_command("prune", "--before=2999-01-01", "--yes", expected_status=2)
    assert export_cursors(station) == list(range(1, 1001))
    for expected_count in (600, 0):
        assert f"Deleted {expected_count} " in station.run_command("prune", cutoff, "--yes").stdout
        assert export_cursors(station) == list(range(601, 1001))


def test_retention_keeps_a_day_and_an_hour_of_readings(station):
    station.insert_old_readings(1000, interval_s=600)
    station.start_server("--retain-days=1")
    wait_until(lambda: station.get_json("readings")["readings"][0]["cursor"] == 850)
    assert export_cursors(station) == list(range(850, 1001))
    assert "retention_failed" not in station.get_alarms()


def test_export_of_a_former_site_skips_a_month_of_later_readings(station):
    station.insert_old_readings(60_000, interval_s=60)
    station.execute_sql("station.db", "UPDATE inbox SET sent_at_ms = received_at_ms")
    former_site = {"id": RELAY, "site": "Former", "moved_ms": (1577836800 + 630) * 1000}
    station.update_site(RELAY, site="Present", former_sites=[former_site])
    output = station.run_command(
        "export", "--site=Former", "--from=2020-01-01", "--sites", station.site_list_path
    ).stdout
    assert [line.split(",")[0] for line in output.splitlines()[1:]] == list(map(str, range(1, 11)))

"""An incremental export misses no reading, or is refused."""

import json
import re
import shutil
import signal
import time

import pytest
from station.test_station_data import parse_csv, start_export
from support.faulty_disk import FaultyDisk
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, find_free_port, wait_until


def restore_pump(station, backup, loss):
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    if loss in ("restored directory", "empty directory"):
        station.erase_directory()
    for path in station.directory.glob("station.db*"):
        path.unlink()
    if loss == "restored directory":
        shutil.copytree(backup, station.directory)
    if loss == "restored database":
        shutil.copy(backup / "station.db", station.directory)
    station.mesh.start_nodes(PUMP)
    station.mesh.connect_client(PUMP).call_method("confirm_restore")


def read_pages(station, cursor):
    readings = []
    while page := station.get_json(f"readings?after={cursor}&limit=2")["readings"]:
        readings += page
        cursor = page[-1]["cursor"]
    return readings


@pytest.mark.parametrize(
    "loss", ["restored directory", "restored database", "deleted database", "empty directory"]
)
def test_cursor_from_before_a_loss_skips_nothing(station, tmp_path, run_on_node, loss):
    station.deliver_readings(b"saved")
    station.run_command("backup", tmp_path / "backup")
    station.deliver_readings(b"lost 1", b"lost 2")
    cursor = parse_csv(station.run_command("export").stdout)[-1][0]
    restore_pump(station, tmp_path / "backup", loss)
    station.deliver_readings(b"new")
    station.start_server()

    expected = ["saved"] * loss.startswith(("deleted", "empty")) + ["lost 1", "lost 2", "new"]
    rows = parse_csv(station.run_command("export", "--after", cursor).stdout)
    assert [row[6] for row in rows] == expected
    assert [str(entry["cursor"]) for entry in read_pages(station, cursor)] == [r[0] for r in rows]
    assert station.get_reading_texts(f"before={rows[-1][0]}&order=newest&limit=1") == ["lost 2"]
    lines = run_on_node(PUMP, "inbox", "--json", "--after", cursor).stdout.splitlines()
    items = [item for item in map(json.loads, lines) if item["kind"] != "valve"]
    assert [str(item["cursor"]) for item in items] == [row[0] for row in rows]


def test_restored_database_closes_a_valve_whose_close_it_lacks(local_mesh, station, tmp_path):
    station.deliver_readings(b"first")
    pump, controller = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)
    pump.call_method("valve_open", controller=RELAY, duration_s=3600)
    wait_until(lambda: pump.call_method(
        "valve_status", controller=RELAY)["commands"][0]["state"] == "applied")
    station.run_command("backup", tmp_path / "backup")
    restore_pump(station, tmp_path / "backup", "restored database")
    wait_until(lambda: not controller.call_method("valve_state")["open"])


def test_restored_database_is_remembered_after_a_failed_start(local_mesh, station, tmp_path):
    station.deliver_readings(b"saved")
    station.run_command("backup", tmp_path / "backup")
    local_mesh.stop_node(PUMP)
    for path in station.directory.glob("station.db*"):
        path.unlink()
    shutil.copy(tmp_path / "backup/station.db", station.directory)
    disk = FaultyDisk(local_mesh, PUMP)
    disk.fail_syncs("-wal")
    disk.start_node()
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    assert local_mesh.connect_client(PUMP).call_method("status")["restored"]
    wait_until(lambda: not (station.directory / "station.replaced").exists())


def test_renumbered_cursor_is_refused_as_before(station):
    station.insert_old_readings(10)
    station.execute_sql("station.db", "INSERT INTO cursor_ranges VALUES (2, 1000000, 8, NULL)")
    station.start_server()
    assert station.get_json("readings?before=8", 400)["error"]["code"] == "cursor_unknown"
    assert len(station.get_reading_texts("before=9")) == 2


def test_prune_takes_the_cursor_that_the_command_line_prints(station, tmp_path, run_on_node):
    station.run_command("backup", tmp_path / "backup")
    restore_pump(station, tmp_path / "backup", "restored database")
    station.deliver_readings(b"read", b"unread")
    cursor = json.loads(run_on_node(PUMP, "inbox", "--json", "--limit=1").stdout)["cursor"]
    pump = station.mesh.connect_client(PUMP)
    pump.write_request("prune", through=cursor + 100)
    assert pump.read_object()["error"]["code"] == "cursor_ahead"
    assert pump.call_method("prune", through=cursor)["deleted_count"] == 1
    boot = pump.greeting["boot"]
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    pump = station.mesh.connect_client(PUMP)
    assert pump.call_method("prune", through=cursor, boot=boot)["deleted_count"] == 0


def test_plain_copy_that_lacks_a_command_counts_as_a_restore(local_mesh, station, tmp_path):
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copytree(station.directory, tmp_path / "copy")
    local_mesh.start_nodes(PUMP)
    local_mesh.stop_node(RELAY)
    pump = local_mesh.connect_client(PUMP)
    pump.call_method("valve_close", controller=RELAY)
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    assert not local_mesh.get_status(PUMP)["restored"]
    restore_pump(station, tmp_path / "copy", "restored database")
    assert local_mesh.get_status(PUMP)["restored"]


def test_inbox_converts_more_ranges_than_one_reply_holds(station, run_on_node):
    count = 5000
    station.insert_old_readings(count)
    station.execute_sql(
        "station.db",
        "INSERT INTO cursor_ranges SELECT cursor - 1, 1e14 + cursor * 1000, 0, NULL FROM inbox",
    )
    expected = [row[0] for row in parse_csv(station.run_command("export").stdout)]
    lines = run_on_node(PUMP, "inbox", "--after", expected[-3]).stdout.splitlines()
    assert [line.split()[0] for line in lines] == expected[-2:]


def test_late_refill_after_a_restart_keeps_the_cursors(local_mesh, station, tmp_path):
    local_mesh.start_nodes(LEAF)
    leaf = local_mesh.connect_client(LEAF)
    assert leaf.await_message(leaf.send_message(b"saved")) == "acknowledged"
    station.run_command("backup", tmp_path / "backup")
    assert leaf.await_message(leaf.send_message(b"lost")) == "acknowledged"
    local_mesh.stop_node(LEAF)
    restore_pump(station, tmp_path / "backup", "restored directory")
    station.deliver_readings(b"after the restore")
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    local_mesh.connect_client(PUMP).call_method("confirm_restore")
    station.deliver_readings(b"after the restart")
    station.start_server()
    readings = read_pages(station, 0)
    local_mesh.start_nodes(LEAF)
    wait_until(lambda: "lost" in station.get_reading_texts())
    assert read_pages(station, 0)[:-1] == readings


def test_cursor_from_another_restore_of_the_backup_skips_nothing(station, tmp_path):
    station.deliver_readings(b"saved")
    station.run_command("backup", tmp_path / "backup")
    station.start_server()
    restore_pump(station, tmp_path / "backup", "restored database")
    station.deliver_readings(b"first restore")
    cursor = read_pages(station, 0)[-1]["cursor"]
    restore_pump(station, tmp_path / "backup", "restored database")
    station.deliver_readings(b"second restore")
    assert station.get_reading_texts(f"after={cursor}") == ["first restore", "second restore"]
    assert read_pages(station, 0)[-1]["cursor"] > cursor


def test_stalled_export_does_not_block_a_new_database(local_mesh, station):
    station.insert_old_readings(40_000)
    station.deliver_readings(b"in the log")
    station.start_server()
    assert start_export(station).status == 200
    local_mesh.stop_node(PUMP)
    for name in ("station.db", "station.db-wal"):
        (station.directory / name).rename(station.directory / f"old.{name}")
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"new")
    assert station.get_reading_texts() == ["in the log", "new"]


def test_inbox_reads_leading_zeros_as_decimal(station, run_on_node):
    station.insert_old_readings(30)
    lines = run_on_node(PUMP, "inbox", "--after=010", "--limit=010").stdout.splitlines()
    assert [int(line.split()[0]) for line in lines] == list(range(11, 21))


def test_pruned_and_future_cursors_are_refused(station):
    station.insert_old_readings(10)
    station.start_server()
    station.run_command("prune", "--before=2020-01-01T00:00:06Z", "--yes")
    for cursor, code in ((4, "cursor_pruned"), (10**15, "cursor_ahead")):
        for path in ("readings", "readings.csv"):
            assert station.get_json(f"{path}?after={cursor}", 400)["error"]["code"] == code
    assert "after=5" in station.run_command("export", "--after=4", expected_status=1).stderr
    for cursor in (0, 5):
        assert [entry["cursor"] for entry in read_pages(station, cursor)] == [6, 7, 8, 9, 10]


def test_cursor_of_a_site_is_refused_only_if_its_own_readings_are_pruned(station):
    station.insert_old_readings(10)
    station.execute_sql("station.db", f"UPDATE inbox SET source = {LEAF} WHERE cursor IN (2, 9)")
    station.start_server()
    station.run_command("prune", "--before=2020-01-01T00:00:06Z", "--yes")
    (reading,) = station.get_json(f"readings?site={LEAF}&after=2")["readings"]
    assert reading["cursor"] == 9
    assert len(parse_csv(station.run_command("export", "--site", LEAF, "--after=2").stdout)) == 1
    for query in (f"site={LEAF}&after=1", f"site={RELAY}&after=2"):
        assert station.get_json(f"readings?{query}", 400)["error"]["code"] == "cursor_pruned"


def test_retention_without_the_broker_options_keeps_unpublished_readings(station):
    station.insert_old_readings(1000, interval_s=600)
    station.start_server("--mqtt-host=127.0.0.1", f"--mqtt-port={find_free_port()}")
    station.stop_server()
    station.start_server("--retain-days=1")
    time.sleep(3)
    assert station.get_json("readings")["readings"][0]["cursor"] == 1
    station.stop_server()
    (station.directory / "service.db").unlink()
    station.start_server("--retain-days=1")
    wait_until(lambda: station.get_json("readings")["readings"][0]["cursor"] == 850)


def test_prune_with_a_cursor_from_before_a_restore_keeps_unread_messages(station, tmp_path):
    station.deliver_readings(b"saved")
    station.run_command("backup", tmp_path / "backup")
    station.mesh.start_nodes(LEAF)
    leaf = station.mesh.connect_client(LEAF)
    for _ in range(5):
        assert leaf.await_message(leaf.send_message(b"read")) == "acknowledged"
    station.mesh.stop_node(LEAF)  # It would refill them.
    old_boot = station.mesh.connect_client(PUMP).greeting["boot"]
    restore_pump(station, tmp_path / "backup", "restored database")
    station.deliver_readings(*[b"unread"] * 6)
    reader, pump = (station.mesh.connect_client(PUMP) for _ in range(2))

    assert reader.read_inbox(limit=3) == [b"saved", b"unread", b"unread"]
    assert pump.read_inbox(after=6) == [b"unread"]
    for cursor in (3, 6, 7):
        pump.write_request("prune", through=cursor)
        assert pump.read_object()["error"]["code"] == "cursor_ambiguous"
    assert pump.call_method("prune", through=6, boot=old_boot)["deleted_count"] == 1
    assert reader.read_inbox(after=3, limit=1) == [b"unread"]
    assert reader.call_method("prune", through=4)["deleted_count"] == 3
    assert pump.call_method("prune", through=5, boot=pump.greeting["boot"])["deleted_count"] == 1
    assert pump.read_inbox() == [b"unread"] * 2


@pytest.mark.parametrize(
    "loss",
    [
        "empty directory",
        "pump restarted too",
        "pump emptied too",
        "no reading",
        "no reading, pump restarted too",
        "deleted flash",
        "restored",
        "rolled back",
    ],
)
def test_inbox_cursor_of_a_controller_survives_its_lost_disk(station, run_on_node, tmp_path, loss):
    mesh = station.mesh
    directory = mesh.get_data_directory(RELAY)

    def deliver_message(payload):
        if "no reading" not in loss:
            station.deliver_readings(payload)
        pump = mesh.connect_client(PUMP)
        assert pump.await_message(pump.send_message(payload, RELAY), RELAY) == "acknowledged"

    def list_messages(after):
        lines = run_on_node(RELAY, "inbox", "--json", f"--after={after}").stdout.splitlines()
        return [(item["cursor"], bytes.fromhex(item["payload"])) for item in map(json.loads, lines)]

    deliver_message(b"saved")
    mesh.stop_node(RELAY)
    shutil.copytree(directory, tmp_path / "backup", ignore=shutil.ignore_patterns("node.sock"))
    mesh.start_nodes(RELAY)
    deliver_message(b"old")
    (_, saved), (cursor, old) = list_messages(0)
    assert (saved, old) == (b"saved", b"old")
    mesh.stop_node(RELAY)
    if loss == "deleted flash":
        (directory / "flash.bin").unlink()
    elif loss == "rolled back":  # As by an image, the files keep their inodes.
        for name in ("flash.bin", "high_water_mark", "node.json"):
            shutil.copy(tmp_path / "backup" / name, directory)
    else:
        shutil.rmtree(directory)
    if loss == "restored":
        shutil.copytree(tmp_path / "backup", directory)
    if "pump" in loss:
        mesh.stop_node(PUMP)
        if "emptied" in loss:
            station.erase_directory()
        mesh.start_nodes(PUMP)
    mesh.start_nodes(RELAY)
    deliver_message(b"first")
    deliver_message(b"second")

    messages = wait_until(lambda: list_messages(cursor))
    assert [payload for _, payload in messages] == [b"first", b"second"]
    mesh.stop_node(RELAY)
    mesh.start_nodes(RELAY)
    assert list_messages(cursor) == messages
    assert list_messages(messages[0][0]) == messages[1:]


@pytest.mark.parametrize("is_image", [False, True])
def test_restart_before_the_first_refill_skips_nothing(local_mesh, station, tmp_path, is_image):
    """The daemon cannot see either loss at its start."""

    def restart_pump():
        local_mesh.stop_node(PUMP, signal.SIGTERM)
        local_mesh.start_nodes(PUMP)

    station.deliver_readings(b"saved")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copy(station.directory / "station.db", tmp_path)
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"lost 1", b"lost 2")
    cursor = parse_csv(station.run_command("export").stdout)[-1][0]
    for node_id in (RELAY, PUMP):
        local_mesh.stop_node(node_id, signal.SIGTERM)
    if is_image:
        shutil.copy(tmp_path / "station.db", station.directory)
        (station.directory / "station.mark").unlink()
    else:
        station.erase_directory()
    local_mesh.start_nodes(PUMP, THIEF)
    for payload in (b"new 1", b"new 2"):
        local_mesh.connect_client(PUMP).call_method("confirm_restore")
        station.deliver_readings(payload, source=THIEF)
        restart_pump()
    local_mesh.start_nodes(RELAY)
    station.deliver_readings(b"last")

    expected = ["new 1", "new 2", *["saved"] * (not is_image), "lost 1", "lost 2", "last"]
    rows = parse_csv(station.run_command("export", "--after", cursor).stdout)
    assert [row[6] for row in rows] == expected


def test_copy_before_the_first_refill_skips_nothing(local_mesh, station, tmp_path):
    station.deliver_readings(b"lost")
    cursor = parse_csv(station.run_command("export").stdout)[-1][0]
    for node_id in (RELAY, PUMP):
        local_mesh.stop_node(node_id, signal.SIGTERM)
    station.erase_directory()
    local_mesh.start_nodes(PUMP, THIEF)
    station.deliver_readings(b"new", source=THIEF)
    station.run_command("backup", tmp_path / "backup")
    restore_pump(station, tmp_path / "backup", "restored directory")
    local_mesh.start_nodes(RELAY)
    station.deliver_readings(b"last")
    rows = parse_csv(station.run_command("export", "--after", cursor).stdout)
    assert [row[6] for row in rows] == ["new", "lost", "last"]


def test_upgrade_before_the_first_refill_skips_nothing(local_mesh, station):
    """The lost disk had cursor 1, and the old version has stored 10 readings on the next one."""
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"refilled", source=THIEF)
    for node_id in (RELAY, THIEF, PUMP):
        local_mesh.stop_node(node_id, signal.SIGTERM)
    station.erase_directory()
    local_mesh.start_nodes(PUMP)
    station.insert_old_readings(10)
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"last", source=THIEF)
    rows = parse_csv(station.run_command("export").stdout)
    assert [row[6] for row in rows[10:]] == ["refilled", "last"]
    for cursor in (1, 10):
        assert parse_csv(station.run_command("export", "--after", cursor).stdout) == rows

    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    assert parse_csv(station.run_command("export", "--after", rows[4][0]).stdout) == rows[5:]


def test_restore_before_the_first_refill_skips_nothing(local_mesh, station, tmp_path):
    """As above, but the database of the old version comes back from a backup."""
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"refilled", source=THIEF)
    for node_id in (RELAY, THIEF, PUMP):
        local_mesh.stop_node(node_id, signal.SIGTERM)
    station.erase_directory()
    local_mesh.start_nodes(PUMP)
    station.insert_old_readings(10)
    station.execute_sql("station.db", "UPDATE inbox SET received_at_ms = unixepoch() * 1000 + 2000")
    station.run_command("backup", tmp_path / "backup")
    restore_pump(station, tmp_path / "backup", "restored directory")
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"last", source=THIEF)
    rows = parse_csv(station.run_command("export").stdout)
    assert [row[6] for row in rows[10:]] == ["refilled", "last"]
    assert parse_csv(station.run_command("export", "--after=1").stdout) == rows


@pytest.mark.parametrize("history", ["no loss", "restored directory", "rolled back"])
def test_cursors_from_before_an_upgrade_repeat_nothing(local_mesh, station, tmp_path, history):
    """The refilling controller is absent from the backup, or has a reading after the upgrade."""
    station.insert_old_readings(10)
    local_mesh.start_nodes(THIEF)
    expected = ["saved"] * (history == "rolled back") + ["refilled", "last"]
    if history == "rolled back":
        station.deliver_readings(b"saved", source=THIEF)
    station.run_command("backup", tmp_path / "backup")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copy(station.directory / "station.db", tmp_path)
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"refilled", source=THIEF)
    if history == "restored directory":
        restore_pump(station, tmp_path / "backup", history)
    elif history == "rolled back":
        local_mesh.stop_node(PUMP, signal.SIGTERM)
        shutil.copy(tmp_path / "station.db", station.directory)
        (station.directory / "station.mark").unlink()
        local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"last", source=THIEF)
    rows = parse_csv(station.run_command("export", "--after=9").stdout)
    assert rows[0][0] == "10"
    assert [row[6] for row in rows[1:]] == expected


@pytest.mark.parametrize("history", ["restart", "restored directory", "abandoned copy"])
def test_cursor_with_its_boot_skips_nothing(local_mesh, station, run_on_node, tmp_path, history):
    """The cursors of an abandoned copy are older than the client's, although it has read none."""
    station.deliver_readings(b"saved")
    station.run_command("backup", tmp_path / "backup")
    if history == "abandoned copy":
        local_mesh.start_nodes(THIEF)
        station.deliver_readings(b"abandoned", source=THIEF)
        local_mesh.stop_node(THIEF)
        station.run_command("backup", tmp_path / "abandoned")
        restore_pump(station, tmp_path / "backup", "restored directory")
    station.deliver_readings(b"read")
    station.start_server()
    page = station.get_json("readings")
    station.stop_server()
    cursor, boot = page["readings"][-1]["cursor"], page["boot"]
    item = json.loads(run_on_node(PUMP, "inbox", "--json", "--last=1").stdout)
    assert (item["cursor"], item["boot"]) == (cursor, boot)

    if history == "restart":
        local_mesh.stop_node(PUMP)
        local_mesh.start_nodes(PUMP)
    else:
        source = "abandoned" if history == "abandoned copy" else "backup"
        restore_pump(station, tmp_path / source, "restored directory")
    station.deliver_readings(b"new")
    station.start_server()
    expected = {
        "restart": ["new"],
        "restored directory": ["read", "new"],
        "abandoned copy": ["saved", "abandoned", "read", "new"],
    }[history]
    query = f"after={cursor}&boot={boot}"
    assert station.get_reading_texts(query) == expected
    content = station.send_request(f"/api/v1/readings.csv?{query}")[1].decode()
    assert [row[6] for row in parse_csv(content)] == expected
    lines = run_on_node(PUMP, "inbox", f"--after={cursor}", f"--boot={boot}").stdout.splitlines()
    assert [line.partition(": ")[2] for line in lines] == expected


def test_boot_needs_a_cursor_and_16_digits(station, run_on_node):
    station.start_server()
    for query in ("boot=0123456789abcdef", "after=1&boot=123"):
        assert station.get_json(f"readings?{query}", 400)["error"]["code"] == "bad_request"
        options = [f"--{parameter}" for parameter in query.split("&")]
        assert "--boot" in run_on_node(PUMP, "inbox", *options, expected_status=2).stderr


def test_message_counter_starts_at_zero_after_a_restore(station, tmp_path):
    def read_counter():
        metrics = station.send_request("/metrics")[1].decode()
        return int(re.search(r"^fieldmesh_received_messages_total (\d+)", metrics, re.M)[1])

    station.deliver_readings(b"saved")
    station.run_command("backup", tmp_path / "backup")
    station.deliver_readings(b"lost")
    station.start_server()
    assert read_counter() == 2
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    station.deliver_readings(b"after a restart")
    assert read_counter() == 3
    station.mesh.stop_node(RELAY)
    restore_pump(station, tmp_path / "backup", "restored database")
    assert read_counter() == 0

"""Damage in station.db is detected, and stops only the controllers that need the damaged bytes."""

import json
import shutil
import signal

import pytest
from support.database_damage import (
    PAGE_BYTES,
    erase_page,
    flip_bit,
    flip_bit_in_value,
    list_leaf_pages,
    query_rows,
)
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until

AFFECTED, OTHER = RELAY, THIEF


@pytest.fixture
def path(station):
    station.mesh.start_nodes(OTHER)
    # Without it, the pump takes a controller whose record is damaged for an unknown one.
    shutil.copy(station.site_list_path, station.directory)
    return station.directory / "station.db"


def stop_pump(station):
    assert station.mesh.stop_node(PUMP, signal.SIGTERM) == 0


def assert_only_affected_controller_waits(station, run_on_node):
    mesh = station.mesh
    mesh.start_nodes(PUMP)
    affected = mesh.connect_client(AFFECTED)
    affected.send_message(b"held")
    wait_until(lambda: mesh.get_status(PUMP)["storage_error"])
    station.deliver_readings(b"second", b"third", source=OTHER)
    run_on_node(PUMP, "valve", "close", AFFECTED)
    wait_until(lambda: not affected.call_method("valve_state")["open"])
    run_on_node(PUMP, "valve", "open", OTHER, "--duration=1h", "--wait")
    run_on_node(PUMP, "valve", "close", OTHER, "--wait")
    station.deliver_readings(b"fourth", source=OTHER)
    assert mesh.get_status(AFFECTED)["queued_message_count"] > 0
    station.start_server()
    assert "station.db" in station.get_alarms()["storage_failure"]
    assert station.get_reading_texts("order=newest&limit=3") == ["fourth", "third", "second"]


def test_damaged_index_page_holds_one_controller(station, run_on_node, path):
    for source in (AFFECTED, OTHER):
        station.deliver_readings(*[b"x"] * 700, source=source)
    run_on_node(PUMP, "valve", "open", AFFECTED, "--duration=1h", "--wait")
    stop_pump(station)
    # A leaf has about 450 entries, so the second one has the last entry of AFFECTED.
    pages = list_leaf_pages(path, "inbox_by_source")
    assert len(pages) >= 4
    erase_page(path, pages[1])
    assert_only_affected_controller_waits(station, run_on_node)


@pytest.mark.parametrize("field", ["epoch", "session key", "id"])
def test_damaged_record_holds_one_controller(station, run_on_node, path, tmp_path, field):
    mesh = station.mesh
    run_on_node(PUMP, "submit", mesh.network / "rotate.order")
    epoch = mesh.get_status(PUMP)["epoch"]
    for source in (AFFECTED, OTHER):
        wait_until(lambda: mesh.get_status(source)["epoch"] == epoch)
        station.deliver_readings(b"first", source=source)
    run_on_node(PUMP, "valve", "open", AFFECTED, "--duration=1h", "--wait")
    digest = bytes.fromhex(mesh.connect_client(PUMP).call_method("revocations")["state_digest"])
    stop_pump(station)
    ((record,),) = query_rows(path, "SELECT state FROM controllers WHERE id = ?", AFFECTED)
    # The id precedes the four bytes of the row's header.
    index = {"epoch": record.index(digest) - 2, "session key": 1, "id": -5}[field]
    flip_bit_in_value(path, record, index, 0x02)
    assert "station.db" in station.run_command("backup", tmp_path / "b", expected_status=1).stderr
    assert_only_affected_controller_waits(station, run_on_node)


def test_damaged_page_of_records_holds_only_its_controllers(station, run_on_node, path):
    for source in (AFFECTED, OTHER):
        station.deliver_readings(b"first", source=source)
    run_on_node(PUMP, "valve", "open", AFFECTED, "--duration=1h", "--wait")
    stop_pump(station)
    # A row of this size has a page to itself, between those of the two controllers.
    station.execute_sql("station.db", f"INSERT INTO controllers VALUES ({LEAF}, zeroblob(4000))")
    pages = list_leaf_pages(path, "controllers")
    assert len(pages) == 3
    for page in pages[:2]:
        erase_page(path, page)
    assert_only_affected_controller_waits(station, run_on_node)


@pytest.mark.parametrize("damage", ["payload", "child pointer", "cell count"])
def test_readers_of_a_damaged_inbox_fail(station, run_on_node, path, tmp_path, damage):
    payloads = [b"%0200d" % index for index in range(100)]
    station.deliver_readings(*payloads)
    stop_pump(station)
    leaves = list_leaf_pages(path, "inbox")
    if damage == "payload":
        flip_bit_in_value(path, payloads[50], 199, 0x01)
    elif damage == "cell count":
        offset = (leaves[2] - 1) * PAGE_BYTES + 4
        cell_count = path.read_bytes()[offset]
        flip_bit(path, offset, cell_count ^ (cell_count - 1))
    else:
        ((root,),) = query_rows(path, "SELECT rootpage FROM sqlite_schema WHERE name = 'inbox'")
        offset = path.read_bytes().index(leaves[3].to_bytes(4, "big"), (root - 1) * PAGE_BYTES + 12)
        flip_bit(path, offset + 3, leaves[3] ^ leaves[1])
    station.mesh.start_nodes(PUMP)
    assert "station.db" in run_on_node(PUMP, "inbox", expected_status=1, timeout=20).stderr
    for arguments in (["export"], ["export", f"--site={RELAY}"], ["backup", tmp_path / "backup"]):
        assert "station.db" in station.run_command(*arguments, expected_status=1).stderr
    station.deliver_readings(b"later")


def test_damaged_pruning_position_deletes_no_reading(station, path, tmp_path):
    station.deliver_readings(*[b"x"] * 30)
    pump = station.mesh.connect_client(PUMP)
    pump.call_method("prune", through=3, boot=pump.greeting["boot"])
    stop_pump(station)
    (page,) = list_leaf_pages(path, "inbox_pruning")
    assert path.read_bytes()[page * PAGE_BYTES - 1] == 3
    flip_bit(path, page * PAGE_BYTES - 1, 0x10)
    station.run_command("backup", tmp_path / "backup", expected_status=1)
    station.mesh.start_nodes(PUMP)
    pump = station.mesh.connect_client(PUMP)
    pump.write_request("prune", through=4, boot=pump.greeting["boot"])
    assert pump.read_object()["error"]["code"] == "storage_failure"
    assert len(pump.read_inbox()) == 27


def test_start_that_cannot_read_the_cursor_ranges_reuses_no_cursor(station, run_on_node, path):
    def list_cursors():
        return [int(line.split()[0]) for line in run_on_node(PUMP, "inbox").stdout.splitlines()]

    mesh = station.mesh
    station.deliver_readings(b"first")
    stop_pump(station)
    station.execute_sql("station.db", "ALTER TABLE cursor_ranges RENAME TO unreadable_ranges")
    mesh.start_nodes(PUMP)
    controller = mesh.connect_client(RELAY)
    message_id = controller.send_message(b"second")
    wait_until(lambda: mesh.get_status(PUMP)["storage_error"])
    assert mesh.connect_client(PUMP).call_method("status")["last_inbox_cursor"] == 1
    station.execute_sql("station.db", "ALTER TABLE unreadable_ranges RENAME TO cursor_ranges")
    assert controller.await_message(message_id) == "acknowledged"
    first, second = list_cursors()
    assert second > first + 1


def test_unwritable_cursor_ranges_stop_no_open(station, run_on_node, path):
    station.deliver_readings(b"first")
    stop_pump(station)
    (page,) = list_leaf_pages(path, "cursor_ranges")
    flip_bit(path, (page - 1) * PAGE_BYTES + 1, 0x40)  # The offset of the first free block.
    station.mesh.start_nodes(PUMP)
    pump = station.mesh.connect_client(PUMP)
    assert pump.call_method("valve_open", controller=RELAY, duration_s=60)["state"] == "queued"
    assert station.mesh.get_status(PUMP)["storage_error"]


@mark_known_issue("no checksum or count covers the set of a table's rows")
def test_vanished_command_is_noticed(station, run_on_node, path):
    run_on_node(PUMP, "valve", "close", AFFECTED, "--wait")
    run_on_node(PUMP, "valve", "open", AFFECTED, "--duration=1h", "--wait")
    stop_pump(station)
    (page,) = list_leaf_pages(path, "commands_by_kind")
    flip_bit(path, (page - 1) * PAGE_BYTES + 4, 0x02)  # The page's two cells become none.
    station.mesh.start_nodes(PUMP)
    station.start_server()
    status, content = station.send_request(f"/api/v1/controllers/{AFFECTED}/valve")
    if status == 200 and len(json.loads(content)["commands"]) < 2:
        raise KnownIssueError("the history omits commands without an error")

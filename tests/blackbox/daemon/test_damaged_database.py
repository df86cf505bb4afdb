"""A pump whose station.db is truncated, or has a damaged page."""

import os
import signal
import sqlite3
import subprocess
from contextlib import closing

import pytest
from support.local_mesh import PUMP, RELAY, wait_until

PAGE_BYTES = 4096


def run_or_skip(*command):
    if subprocess.run(command, check=False).returncode != 0:
        pytest.skip(f"{command[0]} is not available to this user")


def find_root_offset(path, name):
    with closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
        query = "SELECT rootpage FROM sqlite_schema WHERE name = ?"
        return (database.execute(query, (name,)).fetchone()[0] - 1) * PAGE_BYTES


def write_bytes_at(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


@pytest.mark.parametrize(
    ("stop_signal", "lost_byte_count"), [(signal.SIGTERM, 100), (signal.SIGKILL, 3 * PAGE_BYTES)]
)
def test_truncated_database_is_refused(local_mesh, station, tmp_path, stop_signal, lost_byte_count):
    station.deliver_readings(*[b"x" * 200] * 150)
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(*[b"y" * 200] * 30)
    local_mesh.stop_node(PUMP, stop_signal)
    path = station.directory / "station.db"
    os.truncate(path, path.stat().st_size - lost_byte_count)
    contents = path.read_bytes()
    command = local_mesh.get_daemon_command(PUMP)
    result = subprocess.run(command, capture_output=True, text=True, timeout=10)
    assert result.returncode == 1 and "truncated" in result.stderr
    assert path.read_bytes() == contents
    assert "truncated" in station.run_command("backup", tmp_path / "b", expected_status=1).stderr


def test_backup_of_a_damaged_index_fails(local_mesh, station, tmp_path):
    request_id = "an id that is found once in its index"
    pump = local_mesh.connect_client(PUMP)
    pump.call_method("send", destination=RELAY, payload="00", request_id=request_id)
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    path = station.directory / "station.db"
    page_offset = find_root_offset(path, "commands_by_request")
    write_bytes_at(path, path.read_bytes().index(request_id.encode(), page_offset), b"A")
    result = station.run_command("backup", tmp_path / "backup", expected_status=1)
    assert "commands_by_request" in result.stderr


@pytest.mark.parametrize("is_truncated", [False, True])
def test_backup_of_a_read_only_disk_after_a_crash(local_mesh, station, tmp_path, is_truncated):
    script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    read_only = ("unshare", "--map-root-user", "--mount", "sh", "-c", script, station.directory)
    run_or_skip(*read_only, "true")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    path = station.directory / "station.db"
    # Its page follows those of the schema, without which SQLite reads nothing.
    station.execute_sql("station.db", "INSERT INTO move_history VALUES (0, zeroblob(5000))")
    unlogged_offset = path.stat().st_size - PAGE_BYTES
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(*(b"%0200d" % index for index in range(100)))
    local_mesh.stop_node(PUMP)
    if is_truncated:
        os.truncate(path, unlogged_offset)
    result = subprocess.run(
        [*read_only, *station.get_command("backup", tmp_path / "backup")],
        capture_output=True,
        text=True,
    )
    if is_truncated:
        assert result.returncode == 1 and "the file is truncated" in result.stderr, result.stderr
        return
    assert result.returncode == 0, result.stderr
    with closing(sqlite3.connect(tmp_path / "backup/station.db")) as backup:
        assert backup.execute("SELECT count(*) FROM inbox").fetchone() == (100,)


@pytest.mark.parametrize(
    "name",
    [
        "commands",
        "commands_by_request",
        "commands_by_state",
        "commands_by_kind",
        "sqlite_autoindex_commands_1",
        "ranges",
        "inbox_by_source",
        "inbox_minutes",
    ],
)
def test_damaged_page_stops_no_close_and_no_request_ends_the_daemon(
    local_mesh, station, run_on_node, name
):
    station.deliver_readings(b"first")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    pump = local_mesh.connect_client(PUMP)
    message_id = pump.send_message(b"message", RELAY)
    assert pump.await_message(message_id, RELAY) == "acknowledged"
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    path = station.directory / "station.db"
    write_bytes_at(path, find_root_offset(path, name), bytes(PAGE_BYTES))
    local_mesh.start_nodes(PUMP)

    pump, controller = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)

    def send_request(method, **parameters):
        pump.write_request(method, **parameters)
        reply = pump.read_object()
        assert "result" in reply or reply["error"]["code"] == "storage_failure"

    assert controller.call_method("valve_state")["open"]
    send_request("await", destination=RELAY, message_id=message_id)
    send_request("valve_close", controller=RELAY, request_id="close")
    wait_until(lambda: not controller.call_method("valve_state")["open"])
    # The next boot of the controller opens a new stream.
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    local_mesh.connect_client(RELAY).send_message(b"second")
    assert "malformed" in wait_until(lambda: local_mesh.get_status(PUMP)["storage_error"])
    for method in ("valve_status", "valve_cancel"):
        send_request(method, controller=RELAY)
    send_request("controllers")
    with pytest.raises(subprocess.TimeoutExpired):
        local_mesh.nodes[PUMP].wait(2)


def restart_with_damaged_page(local_mesh, station, run_on_node, name):
    """Leaves the valve of RELAY open."""
    station.deliver_readings(b"first")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    local_mesh.stop_node(PUMP, signal.SIGTERM)
    path = station.directory / "station.db"
    write_bytes_at(path, find_root_offset(path, name), bytes(PAGE_BYTES))
    local_mesh.start_nodes(PUMP)


@pytest.mark.parametrize(
    "name",
    [
        "heard_devices",
        "borrowed_ids",
        "assignment_table",
        "move_history",
        "inbox_pruning",
        "commands_by_state",
    ],
)
def test_damaged_page_of_another_table_stops_no_reading(local_mesh, station, run_on_node, name):
    restart_with_damaged_page(local_mesh, station, run_on_node, name)
    # The report of the restart changes the stored open.
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    station.deliver_readings(b"second")
    station.deliver_readings(b"third")
    assert local_mesh.connect_client(PUMP).read_inbox()[-2:] == [b"second", b"third"]


def test_lockout_has_no_answer_without_the_heard_devices(local_mesh, station, run_on_node):
    restart_with_damaged_page(local_mesh, station, run_on_node, "heard_devices")
    result = run_on_node(PUMP, "lockout", "--sites", station.site_list_path, expected_status=1)
    assert "heard_devices" in result.stderr


def test_close_of_all_valves_needs_no_readable_queue(local_mesh, station, run_on_node):
    station.deliver_readings(b"first")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    # Another connection's commit also empties the daemon's page cache.
    station.execute_sql("station.db", "ALTER TABLE commands RENAME TO unreadable_commands")
    arguments = ("valve", "close", "--all", "--sites", station.site_list_path)
    run_on_node(PUMP, *arguments, expected_status=1)
    controller = local_mesh.connect_client(RELAY)
    wait_until(lambda: not controller.call_method("valve_state")["open"])

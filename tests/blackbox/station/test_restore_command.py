"""`fieldmesh-station restore` replaces a data directory as a whole."""

import itertools
import json
import os
import shutil
import signal
import subprocess

import pytest
from daemon.test_replaced_database import call_pump, export_payloads, open_reader
from released import released_data
from released.released_backlog import DELIVERED_COUNT
from support.local_mesh import PUMP, RELAY, THIEF, TIMEOUT_S, pause_process, wait_until


def restore_from(station, source):
    return json.loads(station.run_command("restore", source, "--json").stdout)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def copy_running_pump(station, path):
    """The last transactions of the copy are only in its write-ahead log."""
    pause_process(station.mesh.nodes[PUMP])
    shutil.copytree(station.directory, path, ignore=shutil.ignore_patterns("node.sock"))
    station.mesh.nodes[PUMP].send_signal(signal.SIGCONT)


@pytest.fixture
def backup(station, tmp_path):
    """It lacks the second of two readings. The pump is killed."""
    station.deliver_readings(b"saved")
    station.run_command("backup", tmp_path / "backup")
    station.deliver_readings(b"later")
    station.mesh.stop_node(PUMP)
    return tmp_path / "backup"


@pytest.mark.parametrize("is_plain_copy", [False, True])
def test_restore_is_recognised_closes_valves_and_keeps_the_previous_directory(
    local_mesh, station, tmp_path, is_plain_copy
):
    station.start_server()
    station.stop_server()
    station.deliver_readings(b"saved")
    controller = local_mesh.connect_client(RELAY)
    opening = call_pump(station, "valve_open", controller=RELAY, duration_s=600)
    local_mesh.connect_client(PUMP).await_message(opening["message_id"], RELAY)
    source = tmp_path / "source"
    if is_plain_copy:
        copy_running_pump(station, source)
    else:
        station.run_command("backup", source)
    station.deliver_readings(b"later")
    local_mesh.stop_node(PUMP)
    (station.directory / "sites.json").symlink_to(station.site_list_path)
    (station.directory / "node.toml").write_text("log-level = 'info'\n")
    previous_files = read_files(station.directory)

    result = restore_from(station, source)
    assert read_files(local_mesh.directory / result["replaced_directory"]) == previous_files
    assert (station.directory / "sites.json").readlink() == station.site_list_path
    assert (station.directory / "node.toml").read_bytes() == previous_files["node.toml"]
    assert station.directory.stat().st_mode & 0o777 == 0o700
    assert export_payloads(station) == ["saved"]

    local_mesh.start_nodes(PUMP)
    status = local_mesh.get_status(PUMP)
    assert status["restored"] and status["quarantined"]
    call_pump(station, "confirm_restore")
    wait_until(lambda: not controller.call_method("valve_state")["open"])
    station.deliver_readings(b"new")
    assert export_payloads(station) == ["saved", "later", "new"]
    station.start_server()
    assert station.token.encode() not in previous_files["http.token"]


def test_pump_starts_while_a_reader_holds_the_crashed_database(local_mesh, station, backup):
    with open_reader(station, is_in_transaction=True):
        restore_from(station, backup)
        local_mesh.start_nodes(PUMP)
        call_pump(station, "confirm_restore")
        station.deliver_readings(b"new")
    assert export_payloads(station) == ["saved", "later", "new"]


def test_revocation_after_the_backup_is_kept(local_mesh, station, run_on_node, tmp_path):
    station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    for node_id in (RELAY, PUMP):
        local_mesh.stop_node(node_id)
    restore_from(station, tmp_path / "backup")
    local_mesh.start_nodes(PUMP)
    assert call_pump(station, "revocations")["revoked"] == [THIEF]

    subscriber = local_mesh.connect_client(PUMP)
    subscriber.write_request("subscribe")
    assert subscriber.read_events_until("epoch")[-1]["epoch"] == 1, "the pump never had epoch 0"


@pytest.mark.parametrize("system_call", ["fsync", "renameat2"])
def test_kill_at_any_step_leaves_one_whole_directory(station, backup, tmp_path, system_call):
    previous_files = read_files(station.directory)
    for call_index in itertools.count(1):
        injection = f"--inject={system_call}:signal=KILL:when={call_index}"
        command = ["strace", "-o", os.devnull, injection, *station.get_command("restore", backup)]
        status = subprocess.run(command, timeout=TIMEOUT_S).returncode
        if read_files(station.directory) != previous_files:
            break
        assert status == -signal.SIGKILL
    assert call_index > 1
    assert export_payloads(station) == ["saved"]
    kept = [read_files(path) for path in station.mesh.directory.glob(f"{PUMP}.replaced-*")]
    assert previous_files in kept
    assert not station.directory.with_suffix(".restoring").exists()


def test_running_programs_are_refused(local_mesh, station, tmp_path):
    station.run_command("backup", tmp_path / "backup")
    station.start_server()
    arguments = ("restore", tmp_path / "backup")
    assert "stop fieldmeshd" in station.run_command(*arguments, expected_status=1).stderr
    local_mesh.stop_node(PUMP)
    assert "stop `fieldmesh-station" in station.run_command(*arguments, expected_status=1).stderr
    assert not list(local_mesh.directory.glob(f"{PUMP}.*"))


@pytest.mark.parametrize(
    ("fault", "status", "cause"),
    [
        ("missing", 2, "does not exist"),
        ("same directory", 2, "both the source and the target"),
        ("other pump", 2, "is from pump 9"),
        ("other network", 2, "another network"),
        ("later schema", 1, "schema version 99"),
        ("truncated", 1, "station.db"),
        ("damaged page", 1, "is unchanged"),
    ],
)
def test_bad_source_changes_nothing(local_mesh, station, backup, fault, status, cause):
    manifest = json.loads((backup / "node.json").read_text())
    changes = {"other pump": {"node": 9}, "other network": {"root_key": "00" * 32}}
    (backup / "node.json").write_text(json.dumps(manifest | changes.get(fault, {})))
    contents = bytearray((backup / "station.db").read_bytes())
    if fault == "later schema":
        contents[63] = 99  # The low byte of user_version.
    elif fault == "truncated":
        del contents[len(contents) // 2:]
    elif fault == "damaged page":
        contents[contents.index(b"saved") // 4096 * 4096] = 0xFF
    (backup / "station.db").write_bytes(contents)
    source = {"missing": backup / "none", "same directory": station.directory}.get(fault, backup)
    previous_files = read_files(station.directory)

    assert cause in station.run_command("restore", source, expected_status=status).stderr
    assert read_files(station.directory) == previous_files
    assert not list(local_mesh.directory.glob(f"{PUMP}.*"))


def test_unrelated_directory_is_not_replaced(station, backup, tmp_path):
    station.directory = tmp_path / "documents"
    station.directory.mkdir()
    (station.directory / "notes.txt").touch()
    assert "not a pump's" in station.run_command("restore", backup, expected_status=2).stderr


def test_link_to_the_directory_stays_and_a_damaged_directory_is_replaced(station, backup):
    real_directory = station.directory.rename(station.mesh.directory / "real")
    station.directory.symlink_to(real_directory)
    for name in ("node.json", "station.db", "flash.bin"):
        (real_directory / name).write_bytes(b"damaged")
    restore_from(station, backup)
    assert station.directory.readlink() == real_directory
    station.mesh.start_nodes(PUMP)
    assert export_payloads(station)[0] == "saved"


@pytest.mark.parametrize("release", ["ea10695", "2455fc9", "4c7dd4c"])
@pytest.mark.parametrize("name", ["backup", str(PUMP)])
def test_released_directory_is_restored_to_a_new_path(station, tmp_path, release, name):
    released_data.extract_archive(f"{release}_backlog", tmp_path)
    station.directory = station.mesh.directory / "new/pump"
    result = restore_from(station, tmp_path / name)
    assert (result["replaced_directory"], result["message_count"]) == (None, DELIVERED_COUNT)
    assert len(export_payloads(station)) == DELIVERED_COUNT

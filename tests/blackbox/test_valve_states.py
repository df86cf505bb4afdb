"""Request ids and command states across restarts and restores of the daemons."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from local_mesh import PUMP, RELAY, wait_until


def get_command_state(pump, command):
    status = pump.call_method(
        "valve_status", controller=command["controller"], message_id=command["message_id"]
    )
    return status["commands"][0]["state"]


def test_retried_cancel_has_no_effect_across_a_restart(local_mesh):
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    assert "duplicate" not in pump.call_method("valve_cancel", controller=RELAY, request_id="a")
    close = pump.call_method("valve_close", controller=RELAY, request_id="b")
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)

    pump = local_mesh.connect_client(PUMP)
    assert pump.call_method("valve_cancel", controller=RELAY, request_id="a")["duplicate"]
    for method, controller, request_id in (
        ("valve_cancel", RELAY, "b"),
        ("valve_cancel", 99, "a"),
        ("valve_close", RELAY, "a"),
    ):
        pump.write_request(method, controller=controller, request_id=request_id)
        assert pump.read_object()["error"]["code"] == "id_conflict"
    assert get_command_state(pump, close) == "queued"


def replace_directory(backup, directory):
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)


def overwrite_directory(backup, directory):
    shutil.copytree(backup, directory, dirs_exist_ok=True)


def overwrite_changed_files(backup, directory):
    for source in filter(Path.is_file, backup.iterdir()):
        if source.read_bytes() != (directory / source.name).read_bytes():
            shutil.copyfile(source, directory / source.name)


def overwrite_flash(backup, directory):
    shutil.copyfile(backup / "flash.bin", directory / "flash.bin")


def keep_directory(backup, directory):
    pass


@pytest.mark.parametrize(
    ("restore_backup", "expected_state"),
    [
        (replace_directory, "unknown"),
        (overwrite_directory, "unknown"),
        (overwrite_changed_files, "unknown"),
        (overwrite_flash, "unknown"),
        (keep_directory, "applied"),
    ],
)
def test_open_that_a_restored_controller_may_have_run_is_not_repeated(
    local_mesh, tmp_path, restore_backup, expected_state
):
    local_mesh.start_nodes(PUMP, RELAY)
    pump = local_mesh.connect_client(PUMP)
    close = pump.call_method("valve_close", controller=RELAY)
    wait_until(lambda: get_command_state(pump, close) == "applied")
    directory = local_mesh.get_data_directory(RELAY)
    shutil.copytree(directory, tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))
    first_open = pump.call_method("valve_open", controller=RELAY, duration_s=3600)
    wait_until(lambda: get_command_state(pump, first_open) == "applied")
    # A kill before the daemon has recorded this opening would count as a restore.
    assert local_mesh.connect_client(RELAY).call_method("valve_state")["open"]

    local_mesh.nodes[RELAY].send_signal(signal.SIGSTOP)
    command = pump.call_method("valve_open", controller=RELAY, duration_s=3600)
    local_mesh.stop_node(RELAY)
    restore_backup(tmp_path / "backup", directory)
    local_mesh.start_nodes(RELAY)

    wait_until(lambda: get_command_state(pump, command) not in ("queued", "stored"))
    assert get_command_state(pump, command) == expected_state
    is_open = local_mesh.connect_client(RELAY).call_method("valve_state")["open"]
    assert is_open == (expected_state == "applied")


def run_or_skip(*command):
    if subprocess.run(command, check=False).returncode != 0:
        pytest.skip(f"{command[0]} is not available to this user")


def transmit_open_to_stopped_controller(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    pump = local_mesh.connect_client(PUMP)
    close = pump.call_method("valve_close", controller=RELAY)
    wait_until(lambda: get_command_state(pump, close) == "applied")
    local_mesh.nodes[RELAY].send_signal(signal.SIGSTOP)
    command = pump.call_method("valve_open", controller=RELAY, duration_s=3600)
    local_mesh.stop_node(RELAY)
    return command


def assert_final_open_state(local_mesh, command, expected_state):
    pump = local_mesh.connect_client(PUMP)
    wait_until(lambda: get_command_state(pump, command) not in ("queued", "stored"))
    assert get_command_state(pump, command) == expected_state
    is_open = local_mesh.connect_client(RELAY).call_method("valve_state")["open"]
    assert is_open == (expected_state == "applied")


@pytest.mark.parametrize(
    ("setup_command", "expected_state"),
    [("true", "applied"), ("mount -t tmpfs none /sys/fs", "unknown")],
)
def test_open_runs_in_a_new_mount_namespace_only_with_the_same_superblock_id(
    local_mesh, tmp_path, setup_command, expected_state
):
    namespace = ("unshare", "--map-root-user", "--mount", "sh", "-c")
    run_or_skip(*namespace, setup_command)
    device_number = tmp_path.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(device_number)}:{os.minor(device_number)}").resolve()
    if not any(Path("/sys/fs").glob(f"*/{device.name}")):
        expected_state = "unknown"
    command = transmit_open_to_stopped_controller(local_mesh)
    local_mesh.nodes[RELAY] = local_mesh.start_process(
        *namespace, f'{setup_command} && exec "$@"', "sh", *local_mesh.get_daemon_command(RELAY)
    )
    assert_final_open_state(local_mesh, command, expected_state)


def test_open_that_may_have_run_before_an_image_was_mounted_is_not_repeated(local_mesh, tmp_path):
    directory = local_mesh.get_data_directory(RELAY)
    directory.mkdir()
    run_or_skip("mkfs.ext4", "-q", tmp_path / "disk", "16M")
    run_or_skip("mount", "-o", "loop", tmp_path / "disk", directory)
    local_mesh.resources.callback(subprocess.run, ["umount", directory], check=False)
    (directory / "lost+found").rmdir()
    command = transmit_open_to_stopped_controller(local_mesh)
    subprocess.run(["sync", "--file-system", directory], check=True)
    subprocess.run(["umount", directory], check=True)
    shutil.copyfile(tmp_path / "disk", tmp_path / "image")
    subprocess.run(["mount", "-o", "loop", tmp_path / "image", directory], check=True)
    local_mesh.start_nodes(RELAY)
    assert_final_open_state(local_mesh, command, "unknown")


def test_database_copy_from_before_the_first_contact_cancels_no_applied_open(local_mesh, tmp_path):
    local_mesh.start_nodes(PUMP)
    command = local_mesh.connect_client(PUMP).call_method(
        "valve_open", controller=RELAY, duration_s=3600
    )
    directory = local_mesh.get_data_directory(PUMP)
    shutil.copytree(directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
    local_mesh.start_nodes(RELAY)
    pump = local_mesh.connect_client(PUMP)
    wait_until(lambda: get_command_state(pump, command) == "applied")
    local_mesh.stop_node(RELAY)
    local_mesh.stop_node(PUMP)
    for path in (tmp_path / "copy").glob("station.db*"):
        shutil.copy(path, directory)
    local_mesh.start_nodes(PUMP)

    pump = local_mesh.connect_client(PUMP)
    pump.call_method("valve_cancel", controller=RELAY)
    assert get_command_state(pump, command) == "queued"

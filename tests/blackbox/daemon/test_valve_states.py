"""Versions, request ids and command states across restarts and restores of the daemons."""

import shutil
import signal
import time
from pathlib import Path

import pytest
from support.local_mesh import PUMP, RELAY, pause_process, wait_until


def get_command(pump, command):
    status = pump.call_method(
        "valve_status", controller=command["controller"], message_id=command["message_id"]
    )
    return status["commands"][0]


def get_command_state(pump, command):
    return get_command(pump, command)["state"]


def get_valve_state(pump):
    return pump.call_method("valve_status", controller=RELAY)["valve_state"]


def send_open(pump, **parameters):
    return pump.call_method("valve_open", controller=RELAY, duration_s=3600, **parameters)


def await_outcome(pump, command):
    wait_until(lambda: get_command_state(pump, command) != "queued")
    return get_command(pump, command)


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
    "restore_backup",
    [
        replace_directory,
        overwrite_directory,
        overwrite_changed_files,
        overwrite_flash,
        keep_directory,
    ],
)
def test_open_from_before_a_boot_is_cancelled_on_any_disk(local_mesh, tmp_path, restore_backup):
    local_mesh.start_nodes(PUMP, RELAY)
    pump = local_mesh.connect_client(PUMP)
    await_outcome(pump, pump.call_method("valve_close", controller=RELAY))
    directory = local_mesh.get_data_directory(RELAY)
    shutil.copytree(directory, tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))
    assert await_outcome(pump, send_open(pump))["state"] == "applied"

    pause_process(local_mesh.nodes[RELAY])
    command = send_open(pump)
    local_mesh.stop_node(RELAY)
    restore_backup(tmp_path / "backup", directory)
    local_mesh.start_nodes(RELAY)

    outcome = await_outcome(pump, command)
    assert (outcome["state"], outcome["reason"]) == ("cancelled", "controller_restart")
    assert not local_mesh.connect_client(RELAY).call_method("valve_state")["open"]


def test_open_with_a_version_runs_once_across_a_lost_pump_disk(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    pump, controller = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)
    version = wait_until(lambda: get_valve_state(pump)["version"])
    assert version == controller.call_method("valve_state")["version"]
    assert abs(get_valve_state(pump)["observed_us"] / 1e6 - time.time()) < 130
    first = await_outcome(pump, send_open(pump, if_version=version))
    assert (first["state"], first["if_version"]) == ("applied", version)
    pump.write_request("valve_open", controller=RELAY, duration_s=3600, if_version=version)
    assert pump.read_object()["error"]["code"] == "version_conflict"

    pause_process(local_mesh.nodes[RELAY])
    local_mesh.stop_node(PUMP)
    shutil.rmtree(local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    retry = send_open(pump, if_version=version)
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    controller.send_message(b"reading")
    outcome = await_outcome(pump, retry)
    assert (outcome["state"], outcome["reason"]) == ("cancelled", "version_conflict")


def test_token_serves_before_the_first_contact_and_once(local_mesh):
    local_mesh.start_nodes(RELAY, PUMP)
    pump = local_mesh.connect_client(PUMP)
    pump.call_method("valve_close", controller=RELAY)
    wait_until(lambda: local_mesh.get_status(RELAY)["uptime_s"] > 1)
    for read_token in (lambda: get_valve_state(pump), lambda: pump.call_method("version_token")):
        condition = {"if_version": read_token()["version_token"]}
        assert await_outcome(pump, send_open(pump, **condition))["state"] == "applied"
        pump.write_request("valve_open", controller=RELAY, duration_s=3600, **condition)
        assert pump.read_object()["error"]["code"] == "version_conflict"


def test_malformed_version_is_refused(local_mesh):
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    token = get_valve_state(pump)["version_token"]
    for value in ("", "1", "x" + token, token + "9" * 30, "@" * 100_000, 7):
        pump.write_request("valve_open", controller=RELAY, duration_s=60, if_version=value)
        assert pump.read_object()["error"]["code"] == "bad_request"
    pump.write_request("valve_close", controller=RELAY, if_version=token)
    assert pump.read_object()["error"]["code"] == "bad_request"
    assert pump.call_method("status")["queued_message_count"] == 0


def test_cancel_with_a_message_id_withdraws_only_that_command(local_mesh):
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    first, second = send_open(pump), send_open(pump)
    result = pump.call_method("valve_cancel", controller=RELAY, message_id=first["message_id"])
    assert [(item["state"], item["reason"]) for item in result["commands"]] == [
        ("cancelled", "withdrawn")
    ]
    assert get_command_state(pump, second) == "queued"


def test_open_in_a_database_copy_from_before_the_first_contact_gets_a_late_outcome(
    local_mesh, tmp_path
):
    local_mesh.start_nodes(RELAY)
    wait_until(lambda: local_mesh.get_status(RELAY)["uptime_s"] > 1)
    pause_process(local_mesh.nodes[RELAY])
    local_mesh.start_nodes(PUMP)
    command = send_open(local_mesh.connect_client(PUMP))
    directory = local_mesh.get_data_directory(PUMP)
    shutil.copytree(directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    assert await_outcome(local_mesh.connect_client(PUMP), command)["state"] == "applied"
    pause_process(local_mesh.nodes[RELAY])
    local_mesh.stop_node(PUMP)
    for path in (tmp_path / "copy").glob("station.db*"):
        shutil.copy(path, directory)
    local_mesh.start_nodes(PUMP)

    pump = local_mesh.connect_client(PUMP)
    pump.call_method("valve_cancel", controller=RELAY)
    assert get_command_state(pump, command) == "unknown"
    assert get_valve_state(pump)["position"] == "unknown"
    pump.call_method("confirm_restore")
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    local_mesh.connect_client(RELAY).send_message(b"reading")
    assert wait_until(lambda: get_command(pump, command)["late_outcome"]) == "applied"
    wait_until(lambda: get_valve_state(pump)["position"] == "closed")
    assert get_command_state(pump, command) == "unknown"

"""fieldmeshd's start-up, shutdown, crashes and disk faults."""

import re
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, TIMEOUT_S, wait_until


def get_start_error(mesh, node_id, **overrides):
    command = mesh.get_daemon_command(node_id, **overrides)
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode in (1, 2)
    return result.stderr


def test_messages_survive_sigkill_once_and_in_order(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    payloads, message_ids = [], []
    for killed_id in (PUMP, RELAY, PUMP, RELAY):
        sender = local_mesh.connect_client(RELAY)
        for _ in range(25):
            payloads.append(b"reading %d" % len(payloads))
            message_ids.append(sender.send_message(payloads[-1]))
        assert sender.await_message(message_ids[-20]) == "acknowledged"
        local_mesh.stop_node(killed_id)
        local_mesh.start_nodes(killed_id)

    sender = local_mesh.connect_client(RELAY)
    assert set(map(sender.await_message, message_ids)) == {"acknowledged"}
    assert local_mesh.connect_client(PUMP).read_inbox() == payloads


def test_subscriber_learns_the_durable_state_after_sigkill(local_mesh, run_on_node):
    local_mesh.start_nodes(RELAY)
    client = local_mesh.connect_client(RELAY)
    client.write_request("subscribe")
    (first,) = client.read_events_until("epoch")
    assert (first["epoch"], first["sequence"]) == (0, 1)

    order_path = local_mesh.network / "revoke.order"
    run_on_node(RELAY, "submit", order_path, "--timeout=2", expected_status=1)  # It is alone.
    expected_key = client.read_events_until("epoch")[-1]["key_id"]
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)

    client = local_mesh.connect_client(RELAY)
    client.write_request("subscribe", boot=first["boot"], after=first["sequence"])
    gap, revocation, epoch = client.read_events_until("epoch")
    assert (gap["event"], revocation["revoked"]) == ("gap", [THIEF])
    assert (epoch["epoch"], epoch["key_id"]) == (1, expected_key)


def test_inbox_reader_skips_nothing_after_the_data_directory_is_replaced(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(RELAY, "send", "old", "--wait")
    local_mesh.stop_node(RELAY)
    boot = local_mesh.connect_client(PUMP).greeting["boot"]

    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    assert local_mesh.connect_client(PUMP).read_inbox(after=1, boot=boot) == []

    local_mesh.stop_node(PUMP)
    shutil.rmtree(local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP, THIEF)
    run_on_node(THIEF, "send", "new", "--wait")
    assert local_mesh.connect_client(PUMP).read_inbox(after=1, boot=boot) == [b"new"]


def test_failing_disk_stops_acknowledgements_and_loses_nothing(local_mesh):
    local_mesh.nodes[PUMP] = pump = local_mesh.start_process(
        *local_mesh.get_daemon_command(PUMP, log_level="off")
    )
    local_mesh.connect_client(PUMP)
    local_mesh.start_nodes(RELAY)
    sender = local_mesh.connect_client(RELAY)
    assert sender.await_message(sender.send_message(b"before")) == "acknowledged"

    original_limit = resource.prlimit(pump.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pump.pid, resource.RLIMIT_FSIZE, (0, original_limit[1]))
    message_id = sender.send_message(b"during")
    assert "station.db" in wait_until(lambda: local_mesh.get_status(PUMP)["storage_error"])
    assert local_mesh.connect_client(PUMP).read_inbox() == [b"before"]
    assert local_mesh.get_status(RELAY)["queued_message_count"] == 1

    resource.prlimit(pump.pid, resource.RLIMIT_FSIZE, original_limit)
    assert sender.await_message(message_id) == "acknowledged"
    assert local_mesh.connect_client(PUMP).read_inbox() == [b"before", b"during"]
    assert local_mesh.get_status(PUMP)["storage_error"] is None


@pytest.mark.parametrize("file_name", ["station.db", "flash.bin", "node.json"])
def test_damaged_file_is_reported_and_left_unchanged(local_mesh, file_name):
    local_mesh.start_nodes(PUMP)
    assert local_mesh.stop_node(PUMP, signal.SIGTERM) == 0
    path = local_mesh.get_data_directory(PUMP) / file_name
    contents = b"damaged!" * 1024
    path.write_bytes(contents)
    assert str(path) in get_start_error(local_mesh, PUMP)
    assert path.read_bytes() == contents


def test_data_directory_and_socket_have_one_owner(local_mesh):
    local_mesh.start_nodes(RELAY)
    directory = local_mesh.get_data_directory(RELAY)
    assert "in use" in get_start_error(local_mesh, RELAY)
    assert "in use" in get_start_error(local_mesh, LEAF, socket=directory / "node.sock")
    assert "not a socket" in get_start_error(local_mesh, LEAF, socket=directory / "flash.bin")
    assert local_mesh.get_status(RELAY)["node"] == RELAY
    for name in ("node.sock", "flash.bin"):
        assert (directory / name).stat().st_mode & 0o777 == 0o600

    assert local_mesh.stop_node(RELAY, signal.SIGTERM) == 0
    assert not (directory / "node.sock").exists()
    assert "belongs to node 2" in get_start_error(local_mesh, LEAF, data_directory=directory)


def test_bad_options_are_named(local_mesh, tmp_path):
    config_path = tmp_path / "node.toml"
    config_path.write_text('profil = "gfsk-1m"\n')
    for overrides, expected_text in (
        ({"config": config_path}, "profil"),
        ({"config": tmp_path / "missing.toml"}, "missing.toml"),
        ({"identity": local_mesh.network / "revoke.order"}, "revoke.order"),
        ({"medium": "127.0.0.1"}, "127.0.0.1"),
        ({"profile": "lora"}, "lora"),
    ):
        assert expected_text in get_start_error(local_mesh, RELAY, **overrides)
    assert not local_mesh.get_data_directory(RELAY).exists()
    assert "file name" in get_start_error(local_mesh, RELAY, socket=tmp_path / ("s" * 120))


def test_socket_accepts_connections_as_soon_as_it_exists(local_mesh):
    injection = ["strace", "-D", "--trace=listen", "--inject=listen:delay_enter=1s"]
    daemon = local_mesh.start_process(*injection, *local_mesh.get_daemon_command(RELAY))
    path = local_mesh.get_data_directory(RELAY) / "node.sock"
    wait_until(lambda: path.exists() or daemon.poll() is not None)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(path))
    assert [entry for entry in path.parent.iterdir() if entry.is_socket()] == [path]


def test_config_file_and_long_socket_path(local_mesh, run_fieldmesh, tmp_path):
    data_directory = tmp_path / ("long name " * 15 + "end")
    config_path = tmp_path / "node.toml"
    config_path.write_text(
        f'identity = "{local_mesh.network}/identities/{PUMP}.identity"\n'
        f'data-directory = "{data_directory}"\n'
        f'medium = "{local_mesh.medium_address}"\n'
    )
    daemon = local_mesh.start_process(
        local_mesh.bin_directory / "fieldmeshd", "--config", config_path, stderr=subprocess.PIPE
    )
    assert any("listening" in line for line in daemon.stderr)
    assert "1 (pump)" in run_fieldmesh("status", "--socket", data_directory).stdout


def test_controller_stays_under_10_mib_resident(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    process_directory = Path(f"/proc/{local_mesh.nodes[RELAY].pid}")
    memory_map = (process_directory / "maps").read_text()
    if "libasan" in memory_map:
        pytest.skip("AddressSanitizer multiplies the resident size")
    sender = local_mesh.connect_client(RELAY)
    message_ids = [sender.send_message(bytes(200)) for _ in range(20)]
    assert sender.await_message(message_ids[-1]) == "acknowledged"

    peak_kib = int(re.search(r"VmHWM:\s+(\d+)", (process_directory / "status").read_text())[1])
    assert peak_kib < 10 * 1024


def test_full_controller_inbox_holds_messages_at_pump_until_read(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    pump, controller = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)
    assert controller.await_message(controller.send_message(b"first")) == "acknowledged"
    payloads = [b"%200d" % index for index in range(170)]
    for payload in payloads:
        pump.call_method("send", destination=RELAY, payload=payload.hex())
    wait_until(lambda: controller.call_method("status")["last_inbox_cursor"] >= 152)
    assert controller.read_inbox(peek=True) == payloads[:152]
    assert pump.call_method("status")["queued_message_count"] >= 18
    assert controller.read_inbox(follow=True, limit=170) == payloads

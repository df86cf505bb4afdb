"""Fails each write and sync of a controller's daemon in turn, or kills the daemon at it.

FIELDMESH_SWEEP_REPEATS sets how many starts in a row have the same fault.
"""

import itertools
import json
import os
import shutil
import socket
from contextlib import closing, suppress

import pytest
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, Client, wait_until

REPEAT_COUNT = int(os.environ.get("FIELDMESH_SWEEP_REPEATS", 1))
SYSTEM_CALLS = ("pwrite64", "fdatasync", "fsync", "/^rename", "fallocate")


def send_under_fault(mesh, system_call, fault, call_number, payload):
    """Starts RELAY, sends and kills it. Returns whether the fault occurred, and the result."""
    trace_path = mesh.directory / "trace"
    process = mesh.start_process(
        *("strace", "-D", "-f", "-o", trace_path, "-e", f"trace={system_call}"),
        *("-e", f"inject={system_call}:{fault}:when={call_number}"),
        *mesh.get_daemon_command(RELAY, log_level="off"),
    )
    path = str(mesh.get_data_directory(RELAY) / "node.sock")
    reply = {}
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(TIMEOUT_S)
        wait_until(lambda: process.poll() is not None or connection.connect_ex(path) == 0)
        with suppress(OSError, json.JSONDecodeError), closing(Client(connection)) as client:
            client.write_request("send", payload=payload.hex())
            reply = client.read_object()
    has_ended = process.poll() is not None or not reply
    process.kill()
    process.wait()
    wait_until(lambda: "+++" in trace_path.read_text())
    return has_ended or "INJECTED" in trace_path.read_text(), "result" in reply


@pytest.mark.parametrize("fault", ["error=EIO", "signal=KILL"])
@pytest.mark.parametrize("is_first_boot", [False, True])
def test_boot_and_send_survive_a_fault_at_each_call(local_mesh, fault, is_first_boot):
    payloads = (b"%d" % index for index in itertools.count())
    confirmed_payloads, fault_count = [], 0
    local_mesh.start_nodes(RELAY)
    local_mesh.stop_node(RELAY)
    for system_call in SYSTEM_CALLS:
        for call_number in itertools.count(1):
            if is_first_boot:
                shutil.rmtree(local_mesh.get_data_directory(RELAY))
                confirmed_payloads.clear()
            has_fault = False
            for payload in itertools.islice(payloads, REPEAT_COUNT):
                outcome = send_under_fault(local_mesh, system_call, fault, call_number, payload)
                has_fault |= outcome[0]
                confirmed_payloads += [payload] * outcome[1]
            local_mesh.start_nodes(RELAY)
            status = local_mesh.get_status(RELAY)
            assert status["storage_error"] is None, (system_call, call_number)
            assert not list(local_mesh.get_data_directory(RELAY).rglob("*.tmp-*"))
            assert status["queued_message_count"] >= len(confirmed_payloads)
            local_mesh.stop_node(RELAY)
            fault_count += has_fault
            if not has_fault:
                break
    assert fault_count >= 10

    local_mesh.start_nodes(PUMP, RELAY)
    relay, pump = local_mesh.connect_client(RELAY), local_mesh.connect_client(PUMP)
    assert relay.await_message(relay.send_message(b"last")) == "acknowledged"
    stored_payloads = pump.read_inbox()
    assert [payload for payload in stored_payloads if payload in confirmed_payloads] == (
        confirmed_payloads
    )
    assert pump.await_message(pump.send_message(b"message", RELAY), RELAY) == "acknowledged"

"""Fails each write and sync of a pump's commit and of a daemon's update in turn, or kills at it.

FIELDMESH_SWEEP_STRIDE=1 takes every call; by default, only some are taken.
"""

import itertools
import json
import os
import shutil
import subprocess
from contextlib import closing, contextmanager, suppress

from station.test_station_write_faults import (
    SYSTEM_CALLS,
    count_runs,
    list_fault_points,
    sweep_faults,
)
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, wait_until
from support.update_files import UpdateSigner, get_firmware_status, split_update

# A failed `write` would be that of a reply.
DISK_CALLS = SYSTEM_CALLS.replace(",write,", ",")


@contextmanager
def trace_node(mesh, node_id, trace_path, *options):
    command = ["strace", "-o", trace_path, f"--trace={DISK_CALLS}", *options]
    process_id = mesh.nodes[node_id].pid
    with subprocess.Popen([*command, f"-p{process_id}"], stderr=subprocess.PIPE) as tracer:
        assert b"attached" in tracer.stderr.readline()
        try:
            yield
        finally:
            tracer.terminate()


def send_from_pump(client, payload):
    """Returns true if the pump has confirmed the message."""
    with suppress(OSError, json.JSONDecodeError):
        client.write_request("send", payload=payload.hex(), destination=RELAY)
        return "result" in client.read_object()
    return False


@sweep_faults
def test_commit_keeps_what_it_confirms(station, tmp_path, action, count):
    mesh = station.mesh
    station.deliver_readings(b"first")
    payloads = (b"%d" % index for index in itertools.count())
    readings, messages = [b"first"], []

    def commit_both_directions(*options):
        with closing(mesh.connect_client(PUMP)) as pump, trace_node(mesh, PUMP, *options):
            with closing(mesh.connect_client(RELAY)) as relay:
                readings.append(next(payloads))
                relay.send_message(readings[-1])
            sent_payloads = itertools.islice(payloads, 2)
            messages.extend(payload for payload in sent_payloads if send_from_pump(pump, payload))
        if action == "signal=KILL":
            mesh.stop_node(PUMP)
            mesh.start_nodes(PUMP)

    commit_both_directions(tmp_path / "trace")
    for point in list_fault_points(tmp_path / "trace", action, count):
        for _ in range(count_runs(action, count)):
            commit_both_directions(os.devnull, point)
        wait_until(lambda: mesh.get_status(PUMP)["storage_error"] is None)
        with closing(mesh.connect_client(PUMP)) as pump:
            wait_until(lambda: len(pump.read_inbox()) >= len(readings))
            assert pump.read_inbox() == readings, point
            messages.append(next(payloads))
            message_id = pump.send_message(messages[-1], RELAY)
            assert pump.await_message(message_id, RELAY) == "acknowledged", point
        with closing(mesh.connect_client(RELAY)) as relay:
            received = relay.read_inbox()
        assert [payload for payload in received if payload in messages] == messages, point


@sweep_faults
def test_staged_image_is_whole_or_can_be_staged_again(
    local_mesh, run_fieldmesh, tmp_path, action, count
):
    mesh, directory = local_mesh, local_mesh.get_data_directory(RELAY)
    image = UpdateSigner(run_fieldmesh, mesh).sign_image(os.urandom(1000), "box")
    command = [mesh.bin_directory / "fieldmesh", "firmware", "stage", image, "--socket", directory]

    def stage_image(*options):
        with trace_node(mesh, RELAY, *options):
            return subprocess.run(command, capture_output=True, timeout=TIMEOUT_S).returncode == 0

    def restart_node():
        mesh.stop_node(RELAY)
        mesh.start_nodes(RELAY)

    mesh.start_nodes(RELAY)
    assert stage_image(tmp_path / "trace")
    for point in list_fault_points(tmp_path / "trace", action, count):
        mesh.stop_node(RELAY)
        shutil.rmtree(directory)
        mesh.start_nodes(RELAY)
        for _ in range(count_runs(action, count)):
            is_confirmed = stage_image(os.devnull, point)
            if action == "signal=KILL":
                restart_node()
            if is_confirmed:
                break
        assert is_confirmed or stage_image(os.devnull), point
        wait_until(lambda: mesh.get_status(RELAY)["storage_error"] is None)
        restart_node()
        stored_bytes = get_firmware_status(mesh, RELAY)["image"]["stored_bytes"]
        assert stored_bytes == len(split_update(image)[1]), point

"""A client that resumes from its cursor gets every later message, or learns that it cannot."""

import signal
import subprocess

import pytest
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, pause_process, wait_until

PAYLOADS = [b"%200d" % index for index in range(250)]


@pytest.fixture
def pump(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    controller = local_mesh.connect_client(RELAY)
    assert controller.await_message(controller.send_message(b"first")) == "acknowledged"
    return local_mesh.connect_client(PUMP)


def deliver_messages(pump, payloads):
    message_ids = [pump.send_message(payload, RELAY) for payload in payloads]
    assert pump.await_message(message_ids[-1], RELAY) == "acknowledged"


def overflow_flash(local_mesh, pump):
    """Delivers PAYLOADS to a follower that processes none, and returns the controller's boot."""
    follower = local_mesh.connect_client(RELAY)
    follower.write_request("inbox", follow=True)
    deliver_messages(pump, PAYLOADS)
    follower.close()
    return follower.greeting["boot"]


def restart_controller(local_mesh):
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    return local_mesh.connect_client(RELAY)


def test_messages_written_to_a_hung_client_are_kept(local_mesh, pump):
    boot = overflow_flash(local_mesh, pump)
    assert local_mesh.connect_client(RELAY).read_inbox(after=1, boot=boot) == PAYLOADS[1:]
    assert restart_controller(local_mesh).read_inbox(after=1, boot=boot) == PAYLOADS[1:]


def deliver_closes(pump, count):
    commands = [pump.call_method("valve_close", controller=RELAY) for _ in range(count)]
    assert pump.await_message(commands[-1]["message_id"], RELAY) == "acknowledged"


def test_unread_valve_commands_are_kept(local_mesh, pump):
    for _ in range(20):
        deliver_closes(pump, 20)  # A longer queue would send only its newest close.
    assert len(restart_controller(local_mesh).read_inbox()) == 400


def test_valve_commands_outlast_their_flash_records(local_mesh, pump):
    deliver_closes(pump, 3)
    deliver_messages(pump, [b"message"])
    payloads = local_mesh.connect_client(RELAY).read_inbox()
    assert len(payloads) == 4
    flash_path = local_mesh.get_data_directory(RELAY) / "flash.bin"
    local_mesh.stop_node(RELAY)
    image = flash_path.read_bytes()
    assert payloads[0] in image
    # A command is missing from the flash whether its record is evicted or corrupt.
    flash_path.write_bytes(image.replace(payloads[0], b"\x55" * len(payloads[0])))
    local_mesh.start_nodes(RELAY)
    assert local_mesh.connect_client(RELAY).read_inbox() == payloads
    deliver_messages(pump, PAYLOADS[:20])
    assert restart_controller(local_mesh).read_inbox() == payloads + PAYLOADS[:20]


def test_valve_commands_of_a_lost_flash_are_discarded(local_mesh, pump):
    deliver_closes(pump, 3)
    local_mesh.stop_node(RELAY)
    (local_mesh.get_data_directory(RELAY) / "flash.bin").unlink()
    local_mesh.start_nodes(RELAY)
    controller = local_mesh.connect_client(RELAY)
    assert controller.await_message(controller.send_message(b"second")) == "acknowledged"
    assert controller.read_inbox() == []
    assert not (local_mesh.get_data_directory(RELAY) / "inbox/partial.json").exists()


def test_damaged_segment_is_reported(local_mesh, pump, run_on_node):
    boot = overflow_flash(local_mesh, pump)
    path = local_mesh.get_data_directory(RELAY) / "inbox/32.json"
    path.write_text(path.read_text().replace("202020", "202021", 1))
    client = local_mesh.connect_client(RELAY)
    client.write_request("inbox", after=16, boot=boot)
    assert client.read_object()["error"]["code"] == "messages_missing"
    client.write_request("inbox", after=16, limit=1)
    item = client.read_object()["item"]
    assert (item["cursor"], item["skipped_count"]) == (33, 16)
    result = run_on_node(RELAY, "inbox")
    assert f"16 message(s) before cursor {int(result.stdout.split()[0]) + 32}" in result.stderr


def test_unwritable_archive_stops_no_message_and_is_completed_later(local_mesh, pump):
    obstacle = local_mesh.get_data_directory(RELAY) / "inbox"
    obstacle.touch()
    overflow_flash(local_mesh, pump)
    assert "inbox" in local_mesh.get_status(RELAY)["storage_error"]
    assert local_mesh.connect_client(RELAY).read_inbox() == PAYLOADS
    obstacle.unlink()
    wait_until(lambda: local_mesh.get_status(RELAY)["storage_error"] is None)
    assert restart_controller(local_mesh).read_inbox() == PAYLOADS


def test_archive_of_a_lost_flash_is_discarded(local_mesh, pump):
    deliver_messages(pump, [b"old"] * 40)
    local_mesh.stop_node(RELAY)
    (local_mesh.get_data_directory(RELAY) / "flash.bin").unlink()
    local_mesh.start_nodes(RELAY)
    controller = local_mesh.connect_client(RELAY)
    assert controller.await_message(controller.send_message(b"second")) == "acknowledged"
    assert controller.read_inbox() == []


def test_restart_keeps_the_capacity_for_unread_messages(local_mesh, pump):
    overflow_flash(local_mesh, pump)
    assert len(local_mesh.connect_client(RELAY).read_inbox(after=len(PAYLOADS) - 1)) == 1
    controller = restart_controller(local_mesh)
    assert controller.await_message(controller.send_message(b"second")) == "acknowledged"
    deliver_messages(pump, PAYLOADS[:119])


def start_listing(local_mesh, *options, **streams):
    return local_mesh.start_process(
        *(local_mesh.bin_directory / "fieldmesh", "inbox", *options),
        stderr=subprocess.PIPE,
        **streams,
    )


def test_follower_fails_if_it_cannot_print(local_mesh, pump):
    with open("/dev/full", "w") as output:
        socket_path = local_mesh.get_data_directory(PUMP)
        follower = start_listing(local_mesh, "--follow", "-s", socket_path, stdout=output)
    assert follower.wait(TIMEOUT_S) == 1
    assert "cannot write to standard output" in follower.stderr.read()


def test_listing_times_out_if_the_daemon_is_paused(station, local_mesh):
    station.insert_old_readings(5000)  # More than the socket and the pipe can buffer.
    listing = start_listing(
        local_mesh, "--timeout=5", "-s", station.directory, stdout=subprocess.PIPE
    )
    assert listing.stdout.readline()
    pause_process(local_mesh.nodes[PUMP])
    try:
        _, errors = listing.communicate(timeout=TIMEOUT_S)
    finally:
        local_mesh.nodes[PUMP].send_signal(signal.SIGCONT)
    assert listing.returncode == 1 and "timed out" in errors

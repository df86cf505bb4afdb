"""A node that has died in a failing sync finds that write in the page cache at its next start."""

import select
import signal

import pytest
from support.faulty_disk import FaultyDisk
from support.local_mesh import PUMP, RELAY, TIMEOUT_S


@pytest.mark.parametrize(
    ("receiver_id", "sender_id", "file_suffix", "skipped_count"),
    [(PUMP, RELAY, "-wal", 0), (RELAY, PUMP, "flash.bin", 1)],
)
def test_message_that_is_only_in_the_page_cache_is_not_acknowledged(
    local_mesh, station, receiver_id, sender_id, file_suffix, skipped_count
):
    """`skipped_count` selects the sync that commits the message. The disk fails at the restart."""
    station.deliver_readings(b"first")
    disk = FaultyDisk(local_mesh, receiver_id)
    disk.track_durable_contents()
    station.deliver_readings(b"second")
    sender = local_mesh.connect_client(sender_id)
    message_id = sender.send_message(b"before", receiver_id)
    assert sender.await_message(message_id, receiver_id) == "acknowledged"
    disk.fail_syncs(file_suffix, is_fatal=True, skipped_count=skipped_count)
    message_id = sender.send_message(b"during", receiver_id)
    assert local_mesh.nodes[receiver_id].wait(TIMEOUT_S) == -signal.SIGKILL
    disk.clear_faults()
    disk.fail_syncs(file_suffix)
    disk.restart_node()
    assert local_mesh.connect_client(receiver_id).read_inbox()[-1] == b"during"

    sender.write_request("await", destination=receiver_id, message_id=message_id)
    # A close needs a session, which must form on a failing disk too.
    local_mesh.connect_client(PUMP).call_method("ping", controller=RELAY, timeout_s=60)
    assert not select.select([sender.connection], [], [], 8)[0], sender.read_object()

    disk.cut_power()
    disk.clear_faults()
    assert sender.read_object()["result"]["state"] == "acknowledged"
    assert local_mesh.connect_client(receiver_id).read_inbox()[-1] == b"during"

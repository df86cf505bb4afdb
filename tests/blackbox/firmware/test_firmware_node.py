"""The Cortex-M4 image as RELAY, the only path between real daemons."""

import os
import shutil

import pytest
from support.emulated_board import EmulatedController
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until


@pytest.fixture
def board(local_mesh):
    board = EmulatedController(local_mesh, RELAY)
    board.power_on()
    return board


def read_readings(pump):
    """Returns the payloads in the inbox, without the valves' reports."""
    pump.write_request("inbox")
    readings = []
    while "result" not in (reply := pump.read_object()):
        if reply["item"]["kind"] != "valve":
            readings.append(bytes.fromhex(reply["item"]["payload"]))
    return readings


def wait_for_reading(mesh, last_reading):
    """Returns the pump's readings, once they include `last_reading`."""
    pump = mesh.connect_client(PUMP)
    wait_until(lambda: last_reading in read_readings(pump))
    return read_readings(pump)


def exchange_messages(mesh):
    """Sends a message each way between LEAF and PUMP, and waits for its acknowledgement."""
    for source, destination in ((LEAF, PUMP), (PUMP, LEAF)):
        client = mesh.connect_client(source)
        message_id = client.send_message(b"relayed", destination)
        assert client.await_message(message_id, destination) == "acknowledged"


def wait_for_key(mesh, board, epoch, node_ids):
    """Waits until `board` and `node_ids` have the same key for `epoch`."""

    def has_common_key():
        _, board_epoch, board_key = board.read_events("epoch_adopted")[-1].split()
        statuses = [mesh.get_status(node_id) for node_id in node_ids]
        return board_epoch == str(epoch) and all(
            status["epoch"] == epoch and (status["key_id"] or "")[:8] == f"{int(board_key):08x}"
            for status in statuses
        )

    board.wait_for_event("epoch_adopted")
    wait_until(has_common_key)


def test_image_follows_the_reading_interval_across_a_power_cut(local_mesh, board, run_on_node):
    local_mesh.start_nodes(PUMP)
    board.take_reading(b"first contact")
    wait_for_reading(local_mesh, b"first contact")
    run_on_node(PUMP, "config", "set", "-c", RELAY, "reading_interval_s=1", "--wait")
    local_mesh.stop_node(PUMP)
    board.cut_power()
    board.power_on()
    board.take_reading(b"sampled")
    wait_until(lambda: board.read_events("reading_interval_s")[-1:] == ["reading_interval_s 1"])
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    wait_until(lambda: read_readings(pump).count(b"sampled") >= 3)


def test_image_relays_sends_readings_and_drives_its_valve(local_mesh, board, run_on_node):
    local_mesh.start_nodes(PUMP, LEAF)
    readings = [os.urandom(200), b"\xc0\xdb" * 100, b"1"]
    for reading in readings:
        board.take_reading(reading)
    assert wait_for_reading(local_mesh, readings[-1]) == readings

    exchange_messages(local_mesh)
    assert board.read_events(f"packet_forwarded {LEAF} {PUMP}")
    assert board.read_events(f"packet_forwarded {PUMP} {LEAF}")

    assert not board.read_events("valve open")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration", "20m", "--wait")
    wait_until(lambda: board.read_events("valve")[-1:] == ["valve open"])
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    wait_until(lambda: board.read_events("valve")[-1:] == ["valve closed"])
    # The board's own timer ends a duration.
    run_on_node(PUMP, "valve", "open", RELAY, "--duration", "2s", "--wait")
    board.wait_for_event("valve open", count=2)
    local_mesh.stop_node(PUMP)
    wait_until(lambda: board.read_events("valve")[-1] == "valve closed")


def test_image_passes_the_key_on_and_refuses_the_thief(local_mesh, board, run_on_node):
    local_mesh.start_nodes(PUMP, LEAF, THIEF)
    board.wait_for_event(f"frame_accepted {THIEF}")
    wait_for_key(local_mesh, board, 0, [PUMP, LEAF, THIEF])

    # The thief misses the order, and then asks its neighbours for a link under the old key.
    local_mesh.stop_node(THIEF)
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    wait_for_key(local_mesh, board, 1, [PUMP, LEAF])
    local_mesh.start_nodes(THIEF)
    run_on_node(THIEF, "send", "stolen", "--wait", "--timeout", 5, expected_status=1)
    exchange_messages(local_mesh)

    events = board.read_events()
    later_events = events[events.index(f"revocation {THIEF}") + 1:]
    assert f"key_wrapped {LEAF}" in later_events
    assert [event for event in later_events if str(THIEF) in event.split()[1:]] == []
    assert local_mesh.get_status(THIEF)["key_id"] != local_mesh.get_status(PUMP)["key_id"]
    assert read_readings(local_mesh.connect_client(PUMP)) == [b"relayed"]


def test_image_passes_on_a_duty_order_that_crosses_the_cancellation(
    local_mesh, board, run_fieldmesh, run_on_node, tmp_path
):
    shutil.copytree(local_mesh.network / "own", tmp_path / "authority")
    environment = os.environ | dict.fromkeys(
        ("FIELDMESH_PASSPHRASE", "FIELDMESH_DUTY_PASSPHRASE"), "passphrase of the test network"
    )
    for command in (
        "authority delegate duty.key --limit 2 --yes -o delegation.order",
        f"revoke {THIEF} --duty-key duty.key --yes -o duty.order",
        "authority cancel-duty-key --yes -o cancellation.order",
    ):
        run_fieldmesh(*command.split(), cwd=tmp_path, env=environment)
    local_mesh.start_nodes(PUMP, LEAF)
    run_on_node(PUMP, "submit", tmp_path / "delegation.order")
    # The delegation also carries the authority's rotation count of 1.
    wait_for_key(local_mesh, board, 2, [PUMP, LEAF])

    board.cut_power()
    run_on_node(LEAF, "submit", tmp_path / "duty.order", "--timeout", 1, expected_status=1)
    local_mesh.stop_node(LEAF)
    board.power_on()
    run_on_node(PUMP, "submit", tmp_path / "cancellation.order")
    wait_for_key(local_mesh, board, 3, [PUMP])
    local_mesh.start_nodes(LEAF)
    wait_for_key(local_mesh, board, 4, [PUMP, LEAF])
    assert board.read_events("revocation") == [f"revocation {THIEF}"]

    adoption = board.read_events("epoch_adopted")[-1]
    board.cut_power()
    board.power_on()
    assert board.wait_for_event("epoch_adopted") == adoption
    exchange_messages(local_mesh)


def test_image_keeps_its_key_and_readings_through_power_cuts(local_mesh, board, run_on_node):
    local_mesh.start_nodes(PUMP, LEAF)
    board.take_reading(b"first")
    wait_for_reading(local_mesh, b"first")
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    wait_for_key(local_mesh, board, 1, [PUMP, LEAF])
    run_on_node(PUMP, "valve", "open", RELAY, "--duration", "1h", "--wait")
    board.wait_for_event("valve open")
    adoption = board.read_events("epoch_adopted")[-1]
    local_mesh.stop_node(PUMP)
    local_mesh.stop_node(LEAF)

    # Each cut comes while the board is still writing readings to its flash.
    sent_readings, accepted_readings = [], []
    for boot_index in range(3):
        readings = [f"{boot_index}-{index:02}".encode().ljust(40) for index in range(40)]
        earlier_count = len(board.read_events("reading_accepted"))
        for reading in readings:
            board.take_reading(reading)
        board.wait_for_event("reading_accepted", count=earlier_count + 3)
        board.cut_power()
        sent_readings += readings
        accepted_readings += readings[: len(board.read_events("reading_accepted")) - earlier_count]
        board.power_on()
        assert board.wait_for_event("epoch_adopted") == adoption

    board.take_reading(b"last")
    local_mesh.start_nodes(PUMP, LEAF)
    _, *stored_readings, _ = wait_for_reading(local_mesh, b"last")
    assert set(accepted_readings) - set(stored_readings) == set()
    # A cut can follow a write and precede its report, so further readings may arrive.
    assert set(stored_readings) - set(sent_readings) == set()
    assert stored_readings == sorted(set(stored_readings))
    exchange_messages(local_mesh)
    pump = local_mesh.connect_client(PUMP)
    wait_until(
        lambda: pump.call_method("valve_status", controller=RELAY)["commands"][0]["closed_by"]
        == "restart"
    )
    assert not board.read_events("valve open")

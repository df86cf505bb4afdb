"""A node whose disk is failing, full or low."""

import json
import resource
import shutil
import signal
import sqlite3
import time
from contextlib import closing

import pytest
from support.faulty_disk import MIB, FaultyDisk
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, TIMEOUT_S, wait_until


@pytest.fixture
def disk(station):
    """The pump's disk."""
    pump_disk = FaultyDisk(station.mesh, PUMP)
    station.deliver_readings(b"first")
    pump_disk.track_durable_contents()
    yield pump_disk
    pump_disk.clear_faults()


def send_request(mesh, method, **parameters):
    """Returns the pump's reply, which may be an error."""
    with closing(mesh.connect_client(PUMP)) as client:
        client.write_request(method, **parameters)
        return client.read_object()


def queue_messages(mesh, count):
    """Commits each message by itself. Their destination does not run."""
    with closing(mesh.connect_client(PUMP)) as client:
        for index in range(count):
            client.send_message(b"%200d" % index, destination=1000 + index % 50)


def is_valve_open(mesh):
    with closing(mesh.connect_client(RELAY)) as client:
        return client.call_method("valve_state")["open"]


def wait_for_storage_error(mesh):
    return wait_until(lambda: mesh.get_status(PUMP)["storage_error"])


def open_reader(station):
    """Returns a connection with an open read transaction."""
    reader = sqlite3.connect(f"file:{station.directory}/station.db?mode=ro", uri=True)
    reader.executescript("BEGIN; SELECT count(*) FROM inbox")
    return closing(reader)


def test_pump_that_dies_in_a_failed_sync_keeps_later_commits(local_mesh, station, disk):
    station.deliver_readings(b"second")
    disk.fail_syncs("-wal", is_fatal=True)
    local_mesh.connect_client(RELAY).send_message(b"third")
    local_mesh.nodes[PUMP].wait(TIMEOUT_S)
    disk.clear_faults()
    disk.restart_node()
    station.deliver_readings(b"fourth")
    queue_messages(local_mesh, 3)
    local_mesh.stop_node(RELAY)  # It would refill the readings.
    disk.cut_power()
    expected = [b"first", b"second", b"third", b"fourth"]
    assert local_mesh.connect_client(PUMP).read_inbox() == expected
    assert local_mesh.get_status(PUMP)["queued_message_count"] == 3


def test_controller_that_dies_in_a_failed_sync_keeps_an_acknowledged_message(local_mesh, station):
    station.deliver_readings(b"first")
    pump = local_mesh.connect_client(PUMP)
    disk = FaultyDisk(local_mesh, RELAY)
    disk.track_durable_contents()
    station.deliver_readings(b"second")
    assert pump.await_message(pump.send_message(b"before", RELAY), RELAY) == "acknowledged"
    disk.fail_syncs("flash.bin", is_fatal=True)
    message_id = pump.send_message(b"during", RELAY)
    local_mesh.nodes[RELAY].wait(TIMEOUT_S)
    disk.clear_faults()
    disk.restart_node()
    assert pump.await_message(message_id, RELAY) == "acknowledged"
    local_mesh.stop_node(PUMP)
    disk.cut_power()
    assert local_mesh.connect_client(RELAY).read_inbox() == [b"before", b"during"]


def test_failed_sync_after_a_partial_checkpoint_loses_nothing(local_mesh, station, disk):
    readings = [b"%200d" % index for index in range(60)]
    station.deliver_readings(*readings)
    local_mesh.stop_node(RELAY)
    with open_reader(station):
        queue_messages(local_mesh, 300)  # Enough for a checkpoint, which stops at the reader.
        disk.fail_syncs("station.db")
    queue_messages(local_mesh, 1)
    disk.clear_faults()
    queue_messages(local_mesh, 5)
    disk.cut_power()
    assert local_mesh.connect_client(PUMP).read_inbox() == [b"first", *readings]


def test_refused_message_does_not_return_after_a_kill(local_mesh, disk):
    local_mesh.stop_node(RELAY)
    queue_messages(local_mesh, 1)
    disk.fail_syncs("-wal")
    assert "error" in send_request(local_mesh, "send", destination=LEAF, payload="01")
    disk.restart_node()
    assert local_mesh.get_status(PUMP)["queued_message_count"] == 1


@pytest.mark.parametrize(("node_id", "file_suffix"), [(PUMP, "-wal"), (RELAY, "flash.bin")])
@pytest.mark.parametrize(
    ("skipped_count", "expected_code"), [(0, "storage_failure"), (1, "outcome_unknown")]
)
def test_storage_failure_is_reported_only_if_the_message_cannot_return(
    local_mesh, node_id, file_suffix, skipped_count, expected_code
):
    disk = FaultyDisk(local_mesh, node_id)
    disk.start_node()
    client = local_mesh.connect_client(node_id)
    destination = LEAF if node_id == PUMP else PUMP
    client.send_message(b"accepted", destination)
    for _ in range(40):  # Each lets the node prepare a spare page, which takes syncs of its own.
        time.sleep(0.025)
        client.call_method("status")
    disk.fail_syncs(file_suffix, skipped_count=skipped_count)
    for code in (expected_code, "storage_failure"):
        client.write_request("send", destination=destination, payload=code.encode().hex())
        assert client.read_object()["error"]["code"] == code
    if node_id == PUMP:
        assert b"storage_failure" not in (disk.directory / "station.db-wal").read_bytes()
    disk.clear_faults()


@pytest.mark.parametrize(("is_transmitted", "delivery"), [(True, "unknown"), (False, "none")])
def test_failed_message_says_whether_it_may_have_arrived(
    local_mesh, station, run_on_node, is_transmitted, delivery
):
    pump = local_mesh.connect_client(PUMP)
    if is_transmitted:
        local_mesh.start_nodes(THIEF)
        assert pump.await_message(pump.send_message(b"first", THIEF), THIEF) == "acknowledged"
        local_mesh.stop_node(THIEF)
    message_id = pump.send_message(b"queued", THIEF)
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    result = pump.call_method("await", destination=THIEF, message_id=message_id)
    assert result == {"state": "failed", "delivery": delivery}


def test_message_of_a_restored_pump_may_have_arrived(local_mesh, station, run_on_node, tmp_path):
    message_id = local_mesh.connect_client(PUMP).send_message(b"queued", THIEF)
    station.run_command("backup", tmp_path / "backup")
    local_mesh.stop_node(PUMP)
    station.erase_directory()
    shutil.copytree(tmp_path / "backup", station.directory)
    local_mesh.start_nodes(PUMP)
    local_mesh.connect_client(PUMP).call_method("confirm_restore")
    queue_messages(local_mesh, 1)  # It commits the doubt too.
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    pump = local_mesh.connect_client(PUMP)
    result = pump.call_method("await", destination=THIEF, message_id=message_id)
    assert result == {"state": "failed", "delivery": "unknown"}


def test_epoch_is_retired_after_the_flash_has_refused_an_order(local_mesh, run_on_node):
    disk = FaultyDisk(local_mesh, RELAY)
    disk.start_node()
    events = local_mesh.connect_client(RELAY)
    events.write_request("subscribe")
    disk.fail_syncs("flash.bin")
    run_on_node(RELAY, "submit", local_mesh.network / "rotate.order", expected_status=1)
    assert local_mesh.get_status(RELAY)["epoch"] == 0
    disk.clear_faults()
    events.connection.settimeout(30)
    assert events.read_events_until("retire")[-1]["epoch"] == 0


def test_storage_error_lasts_until_a_write_succeeds(local_mesh, disk):
    local_mesh.stop_node(RELAY)
    queue_messages(local_mesh, 1)
    disk.fail_syncs("-wal")
    assert "error" in send_request(local_mesh, "send", destination=LEAF, payload="01")
    time.sleep(2.5)  # The pump retries each second, with nothing left to store.
    assert "station.db" in local_mesh.get_status(PUMP)["storage_error"]
    disk.clear_faults()
    wait_until(lambda: local_mesh.get_status(PUMP)["storage_error"] is None)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_pump_restarts_and_commands_on_a_full_disk(
    local_mesh, station, disk, run_on_node, stop_signal
):
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    disk.set_capacity(0)
    disk.restart_node(stop_signal)
    boot_id = local_mesh.connect_client(PUMP).greeting["boot"]
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    assert not is_valve_open(local_mesh)
    disk.restart_node(stop_signal)
    boots = json.loads((station.directory / "node.json").read_text())["boots"]
    assert boots[-2]["id"] == boot_id
    assert not local_mesh.get_status(PUMP)["restored"]


def test_pruning_needs_no_free_space(local_mesh, station, disk):
    for _ in range(2):
        station.deliver_readings(*[bytes(200)] * 500)
    disk.set_capacity(0)
    pump = local_mesh.connect_client(PUMP)
    # Far more commands than the reserves hold.
    replies = [
        send_request(local_mesh, "send", destination=1000 + index % 200, payload="00" * 200)
        for index in range(4000)
    ]
    assert "result" in replies[0] and "error" in replies[-1]
    while pump.call_method("prune", through=1001, boot=pump.greeting["boot"])["deleted_count"] > 0:
        continue
    assert pump.read_inbox() == []


def test_pump_resumes_when_a_reader_has_used_the_free_space(local_mesh, station, disk):
    disk.set_capacity((42 + 16) * MIB)  # station.reserve has 16 MiB.
    with open_reader(station):
        queue_messages(local_mesh, 700)
        local_mesh.connect_client(RELAY).send_message(b"held")
        assert "full" in wait_for_storage_error(local_mesh)
    station.deliver_readings(b"last")


def test_restarted_controller_is_commanded_on_a_low_disk(local_mesh, station, disk, run_on_node):
    local_mesh.start_nodes(LEAF)
    station.deliver_readings(b"second", source=LEAF)
    disk.set_capacity(16 * MIB)
    local_mesh.connect_client(LEAF).send_message(b"held")
    wait_for_storage_error(local_mesh)
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    disk.restart_node()
    pump = local_mesh.connect_client(PUMP)
    wait_until(
        lambda: pump.call_method("valve_status", controller=RELAY)["valve_state"]["position"]
        == "open"
    )
    assert local_mesh.get_status(LEAF)["queued_message_count"] == 1
    disk.clear_faults()
    station.deliver_readings(b"last", source=LEAF)
    payloads = local_mesh.connect_client(PUMP).read_inbox()
    assert [payload for payload in payloads if payload in (b"held", b"last")] == [b"held", b"last"]


def test_pump_starts_and_closes_a_valve_while_every_sync_fails(local_mesh, disk, run_on_node):
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    disk.fail_syncs("*")
    disk.restart_node()
    local_mesh.connect_client(RELAY).send_message(b"held")
    assert "error" in send_request(local_mesh, "valve_close", controller=RELAY)
    wait_until(lambda: not is_valve_open(local_mesh))
    assert local_mesh.get_status(RELAY)["queued_message_count"] > 0


def test_storage_error_ends_with_the_fault_although_nothing_more_is_written(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    process_id = local_mesh.nodes[PUMP].pid
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, -1))
    time.sleep(10)
    assert wait_for_storage_error(local_mesh)
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (-1, -1))
    wait_until(lambda: not local_mesh.get_status(PUMP)["storage_error"])

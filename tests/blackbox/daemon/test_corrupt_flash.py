"""A message in a controller's damaged flash is recovered, or reported as lost."""

import sqlite3
from contextlib import closing

import pytest
from support.local_mesh import PUMP, RELAY, wait_until

PAGE_BYTES = 4096
PAYLOADS = [b"message %02d" % index + bytes(190) for index in range(25)]


def damage_flash(mesh, payload, zeroes_page_header=False):
    """Restarts the controller with a changed `payload`, or with the header of its page zeroed."""
    mesh.stop_node(RELAY)
    path = mesh.get_data_directory(RELAY) / "flash.bin"
    image = bytearray(path.read_bytes())
    offset = image.index(payload)
    if zeroes_page_header:
        for index in range(12):
            image[offset - offset % PAGE_BYTES + index] = 0
    else:
        image[offset] ^= 0x10
    path.write_bytes(image)
    mesh.start_nodes(RELAY)


def destroy_page(mesh, contents, fill_byte=0):
    """Restarts the controller with the whole page that has `contents` set to `fill_byte`."""
    mesh.stop_node(RELAY)
    with open(mesh.get_data_directory(RELAY) / "flash.bin", "r+b") as image:
        image.seek(image.read().index(contents) // PAGE_BYTES * PAGE_BYTES)
        image.write(bytes([fill_byte]) * PAGE_BYTES)
    mesh.start_nodes(RELAY)


def queue_readings(mesh, payloads):
    mesh.start_nodes(RELAY)
    controller = mesh.connect_client(RELAY)
    for payload in payloads:
        controller.send_message(payload)


def deliver_last_reading(mesh):
    """Returns the pump's earlier readings."""
    mesh.start_nodes(PUMP)
    controller = mesh.connect_client(RELAY)
    assert controller.await_message(controller.send_message(b"last")) == "acknowledged"
    return mesh.connect_client(PUMP).read_inbox()[:-1]


def deliver_commands(mesh, payloads):
    """Returns the controller's boot id."""
    mesh.start_nodes(PUMP, RELAY)
    controller, pump = mesh.connect_client(RELAY), mesh.connect_client(PUMP)
    assert controller.await_message(controller.send_message(b"first")) == "acknowledged"
    for payload in payloads:
        assert pump.await_message(pump.send_message(payload, RELAY), RELAY) == "acknowledged"
    return controller.greeting["boot"]


def count_lost_readings(mesh):
    uri = f"file:{mesh.get_data_directory(PUMP)}/station.db?mode=ro"
    with closing(sqlite3.connect(uri, uri=True)) as database:
        [(count,)] = database.execute("SELECT lost_count - recovered_count FROM loss_totals")
        return count


@pytest.mark.parametrize(("count", "index"), [(1, 0), (3, 0), (3, 1), (3, 2), (19, 18)])
def test_corrupt_reading_is_counted_in_a_gap(local_mesh, count, index):
    queue_readings(local_mesh, PAYLOADS[:count])
    damage_flash(local_mesh, PAYLOADS[index])
    expected = [payload for payload in PAYLOADS[:count] if payload != PAYLOADS[index]]
    assert deliver_last_reading(local_mesh) == expected
    assert wait_until(lambda: count_lost_readings(local_mesh), timeout_s=30) == 1


@pytest.mark.parametrize("count", [3, 25])
def test_readings_survive_a_zeroed_header_of_the_first_page(local_mesh, count):
    queue_readings(local_mesh, PAYLOADS[:count])
    damage_flash(local_mesh, PAYLOADS[0], zeroes_page_header=True)
    assert deliver_last_reading(local_mesh) == PAYLOADS[:count]


def test_commands_survive_a_zeroed_header_of_their_only_page(local_mesh):
    deliver_commands(local_mesh, PAYLOADS[:3])
    damage_flash(local_mesh, PAYLOADS[0], zeroes_page_header=True)
    assert local_mesh.connect_client(RELAY).read_inbox() == PAYLOADS[:3]


def test_corrupt_last_command_is_reported_to_its_reader(local_mesh, run_on_node):
    boot = deliver_commands(local_mesh, PAYLOADS[:3])
    damage_flash(local_mesh, PAYLOADS[2])
    client = local_mesh.connect_client(RELAY)
    client.write_request("inbox", after=2, boot=boot, follow=True)
    assert client.read_object()["error"]["code"] == "messages_missing"
    assert client.call_method("inbox", after=2) == {"cursor": 3, "skipped_count": 1}
    warning = run_on_node(RELAY, "inbox").stderr
    pump = local_mesh.connect_client(PUMP)
    assert pump.await_message(pump.send_message(b"next", RELAY), RELAY) == "acknowledged"
    assert client.read_inbox(after=3, boot=boot) == [b"next"]
    cursor = run_on_node(RELAY, "inbox", "--last=1").stdout.split()[0]
    assert f"1 message(s) before cursor {cursor}" in warning


def test_corrupt_first_command_is_reported_to_its_reader(local_mesh, run_on_node):
    deliver_commands(local_mesh, PAYLOADS[:3])
    damage_flash(local_mesh, PAYLOADS[0])
    result = run_on_node(RELAY, "inbox")
    assert f"1 message(s) before cursor {result.stdout.split()[0]}" in result.stderr


@pytest.mark.parametrize(("count", "fill_byte"), [(3, 0), (19, 0x5A), (25, 0), (25, 0xFF)])
def test_readings_of_a_destroyed_newest_page_are_counted(local_mesh, count, fill_byte):
    queue_readings(local_mesh, PAYLOADS[:count])
    destroy_page(local_mesh, PAYLOADS[count - 1], fill_byte)
    lost_count = count - len(deliver_last_reading(local_mesh))
    assert wait_until(lambda: count_lost_readings(local_mesh), timeout_s=30) == lost_count


@pytest.mark.parametrize(("count", "kept_count"), [(3, 0), (18, 16), (25, 19)])
def test_commands_of_a_destroyed_newest_page_are_reported(local_mesh, count, kept_count):
    boot = deliver_commands(local_mesh, PAYLOADS[:count])
    destroy_page(local_mesh, PAYLOADS[count - 1])
    client = local_mesh.connect_client(RELAY)
    result = client.call_method("inbox", after=kept_count)
    assert result == {"cursor": count, "skipped_count": count - kept_count}
    pump = local_mesh.connect_client(PUMP)
    assert pump.await_message(pump.send_message(b"next", RELAY), RELAY) == "acknowledged"
    assert client.read_inbox(after=count, boot=boot) == [b"next"]
    assert client.read_inbox() == [*PAYLOADS[:kept_count], b"next"]


def test_corrupt_high_water_mark_is_ignored(local_mesh):
    deliver_commands(local_mesh, PAYLOADS[:3])
    local_mesh.stop_node(RELAY)
    with open(local_mesh.get_data_directory(RELAY) / "high_water_mark", "r+b") as mark_file:
        mark_file.seek(11)  # The low byte of the inbox cursor.
        mark_file.write(b"\x09")
    local_mesh.start_nodes(RELAY)
    assert local_mesh.connect_client(RELAY).call_method("inbox", after=3) == {"cursor": 3}


def test_gap_ends_when_the_original_flash_is_copied_back_in_place(local_mesh):
    path = local_mesh.get_data_directory(RELAY) / "flash.bin"
    queue_readings(local_mesh, PAYLOADS[:1])
    early_image = path.read_bytes()
    local_mesh.connect_client(RELAY).send_message(PAYLOADS[1])
    original_image = path.read_bytes()
    damage_flash(local_mesh, PAYLOADS[1])
    deliver_last_reading(local_mesh)
    assert wait_until(lambda: count_lost_readings(local_mesh)) == 1
    for image in (early_image, original_image):
        local_mesh.stop_node(RELAY)
        path.write_bytes(image)
        local_mesh.start_nodes(RELAY)
        controller = local_mesh.connect_client(RELAY)
        assert controller.await_message(controller.send_message(b"later")) == "acknowledged"
    assert count_lost_readings(local_mesh) == 0

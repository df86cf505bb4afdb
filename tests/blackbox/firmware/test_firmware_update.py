"""The Cortex-M4 image and its bootloader, updated through real daemons."""

import signal
import struct
import time

import pytest
from firmware.test_firmware_node import wait_for_reading
from support.emulated_board import FIRMWARE_DIRECTORY, UPDATE_OFFSET, EmulatedController
from support.local_mesh import LEAF, PUMP, RELAY, wait_until
from support.update_files import (
    PAGE_BYTES,
    UpdateSigner,
    build_requested_slot,
    get_firmware_status,
    split_update,
    start_with_installer,
)

FACTORY_SERIAL = 10
READINGS = [b"first", b"second"]
# A vector table, and an endless loop.
HANGING_CODE = struct.pack("<IIH", 0x20008000, 0x21100009, 0xE7FE)
FAULTING_CODE = {
    "undefined_instruction_without_a_stack": struct.pack("<IIH", 0x1FFFFF00, 0x21100009, 0xDE00),
    "elf_header": b"\x7fELF\x01\x01\x01".ljust(52, b"\0"),
}


def read_code(name):
    return (FIRMWARE_DIRECTORY / f"{name}.bin").read_bytes()


@pytest.fixture
def signer(run_fieldmesh, local_mesh):
    return UpdateSigner(run_fieldmesh, local_mesh)


def create_board(mesh, signer, node_id, has_backup=False):
    board = EmulatedController(mesh, node_id)
    image = signer.sign_image(read_code("mps2_application"), "mps2", "--serial", FACTORY_SERIAL)
    board.program_image(*split_update(image))
    if has_backup:
        board.write_flash(UPDATE_OFFSET, build_requested_slot(image))
    return board


def queue_readings(board):
    for reading in READINGS:
        board.take_reading(reading)
    board.wait_for_event("reading_accepted", count=len(READINGS))


def activate_without_pump(mesh, board, run_on_node, image, activation):
    """Leaves the board with a revocation and queued readings, and with LEAF as its neighbour."""
    mesh.start_nodes(LEAF)
    board.power_on()
    run_on_node(LEAF, "submit", mesh.network / "revoke.order", "--timeout", 60)
    board.wait_for_event("epoch_adopted 1")
    queue_readings(board)
    run_on_node(LEAF, "firmware", "stage", image)
    run_on_node(LEAF, "firmware", "stage", activation)
    board.wait_for_event("image_stored")


def cut_power_during(board, event, delay_s):
    board.wait_for_event(event)
    time.sleep(delay_s)
    board.cut_power()
    assert board.read_events("bootloader")[-1] == event
    board.power_on()


def check_data(mesh, board):
    """The board starts with its key, and delivers its readings."""
    assert board.wait_for_event("epoch_adopted").split()[1] == "1"
    mesh.start_nodes(PUMP)
    assert wait_for_reading(mesh, READINGS[-1]) == READINGS


def test_new_image_boots_through_power_cuts_in_each_step(local_mesh, signer, run_on_node):
    board = create_board(local_mesh, signer, RELAY)
    code = read_code("mps2_application") + b"changed"
    image = signer.sign_image(code, "mps2", "--serial", 11, "--trial", 20)
    activation = signer.run_command("activate", image, "--device", RELAY)
    activate_without_pump(local_mesh, board, run_on_node, image, activation)

    # tests/core/update/bootloader_test.cpp cuts the power at every single operation.
    cut_power_during(board, f"bootloader back_up {FACTORY_SERIAL}", 1)
    cut_power_during(board, "bootloader install 11", 1)
    cut_power_during(board, "bootloader install 11", 6.5)
    cut_power_during(board, "bootloader try 11", 0)
    board.wait_for_event("image_confirmed")
    board.cut_power()
    board.power_on()
    assert board.wait_for_event("bootloader") == "bootloader start 11"
    check_data(local_mesh, board)


def test_forged_old_and_unconfirmed_images_leave_the_board_running(local_mesh, signer, run_on_node):
    board = create_board(local_mesh, signer, RELAY)
    # No daemon relays these two, so they are written to the update flash.
    for serial, authority, refusals in ((20, "foreign", []), (9, "own", ["bootloader refuse 9"])):
        image = signer.sign_image(HANGING_CODE, "mps2", "--serial", serial, authority=authority)
        board.write_flash(UPDATE_OFFSET, build_requested_slot(image))
        board.power_on()
        board.wait_for_event("epoch_adopted")
        board.cut_power()
        assert board.read_events("bootloader") == [*refusals, f"bootloader start {FACTORY_SERIAL}"]

    image = signer.sign_image(HANGING_CODE, "mps2", "--serial", 11, "--trial", 1)
    activation = signer.run_command("activate", image, "--all")
    activate_without_pump(local_mesh, board, run_on_node, image, activation)
    board.wait_for_event("bootloader refuse 11")
    assert len(board.read_events("bootloader try 11")) == 3
    cut_power_during(board, f"bootloader revert {FACTORY_SERIAL}", 1)
    board.wait_for_event(f"bootloader start {FACTORY_SERIAL}")
    check_data(local_mesh, board)


def test_node_that_was_off_follows_the_mesh_to_another_protocol(local_mesh, signer, run_on_node):
    board = create_board(local_mesh, signer, LEAF, has_backup=True)
    board.power_on()
    queue_readings(board)
    board.cut_power()

    for node_id in (PUMP, RELAY):
        start_with_installer(local_mesh, node_id, "mps2", "true")
    code = read_code("mps2_next_application")
    image = signer.sign_image(code, "mps2", "--serial", 11, "--trial", 20)
    for path in (image, signer.run_command("activate", image, "--all")):
        run_on_node(PUMP, "firmware", "stage", path)
    # The pump changes while the relay is still fetching, as a service manager would restart it.
    for node_id in (PUMP, RELAY):
        wait_until(lambda: get_firmware_status(local_mesh, node_id)["state"] == "running")
        local_mesh.stop_node(node_id, signal.SIGTERM)
        _, *options = local_mesh.get_daemon_command(node_id)
        program = local_mesh.bin_directory.parent / "test_bin/fieldmeshd-next"
        local_mesh.nodes[node_id] = local_mesh.start_process(program, *options)

    board.power_on()
    board.wait_for_event("image_stored 11")
    board.wait_for_event("bootloader try 11")
    events = board.read_events()
    old_events = events[: events.index("bootloader try 11")]
    assert not [event for event in old_events if event.startswith(("frame_accepted", "route up"))]
    board.wait_for_event("image_confirmed")
    assert wait_for_reading(local_mesh, READINGS[-1]) == READINGS


def test_power_cuts_do_not_use_up_the_trial_boots(local_mesh, signer):
    board = create_board(local_mesh, signer, RELAY, has_backup=True)
    image = signer.sign_image(HANGING_CODE, "mps2", "--serial", 11)
    board.write_flash(UPDATE_OFFSET + 120 * PAGE_BYTES, build_requested_slot(image))
    for _ in range(5):
        board.power_on()
        wait_until(lambda: board.read_events(("bootloader try", "bootloader refuse")))
        board.cut_power()
        assert board.read_events("bootloader")[-1] == "bootloader try 11"


@pytest.mark.parametrize("code", FAULTING_CODE.values(), ids=FAULTING_CODE)
def test_image_that_faults_is_reverted(local_mesh, signer, code):
    board = create_board(local_mesh, signer, RELAY, has_backup=True)
    image = signer.sign_image(code, "mps2", "--serial", 11)
    board.write_flash(UPDATE_OFFSET + 120 * PAGE_BYTES, build_requested_slot(image))
    board.power_on()
    board.wait_for_event(f"bootloader start {FACTORY_SERIAL}")
    assert len(board.read_events("processor_fault")) == 3
    assert board.read_events("bootloader refuse") == ["bootloader refuse 11"]

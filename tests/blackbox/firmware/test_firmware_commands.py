"""`fieldmesh firmware` against daemons and their installers."""

import json
import os
import time

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until
from support.update_files import UpdateSigner, get_firmware_status, start_with_installer

COPY_IMAGE = 'cp "$1" "installed_${node}_$2"'


@pytest.fixture
def signer(run_fieldmesh, local_mesh):
    return UpdateSigner(run_fieldmesh, local_mesh)


def wait_for_states(mesh, states):
    wait_until(lambda: all(get_firmware_status(mesh, id)["state"] == states[id] for id in states))


def test_selected_nodes_install_once_their_valve_is_closed(local_mesh, signer, run_on_node):
    for node_id in (PUMP, RELAY, LEAF):
        start_with_installer(local_mesh, node_id, "box", COPY_IMAGE)
    start_with_installer(local_mesh, THIEF, "box", "exit 3")
    code = os.urandom(10_001)
    image = signer.sign_image(code, "box")
    run_on_node(LEAF, "firmware", "stage", image)
    wait_for_states(local_mesh, dict.fromkeys((PUMP, RELAY, LEAF, THIEF), "staged"))
    assert "version 2.0 for board box" in run_on_node(RELAY, "firmware", "status").stdout

    # The pump refuses a command for a controller that it has not heard yet.
    pump = local_mesh.connect_client(PUMP)
    wait_until(lambda: LEAF in pump.call_method("controllers")["controllers"])
    run_on_node(PUMP, "valve", "open", LEAF, "--duration", "1h", "--wait")
    run_on_node(PUMP, "firmware", "stage", signer.run_command("activate", image, "--pump", PUMP))
    wait_for_states(local_mesh, {LEAF: "activating"})
    due_time = time.monotonic() + 21
    wait_for_states(local_mesh, {RELAY: "running", THIEF: "failed"})
    time.sleep(max(0, due_time - time.monotonic()))
    assert [path.name for path in local_mesh.directory.glob("installed_*")] == ["installed_2_2.0"]

    progress = json.loads(run_on_node(PUMP, "firmware", "status", "--json").stdout)
    assert progress["stragglers"][0] == {"id": THIEF, "state": "failed", "stored_percent": None}
    assert progress["counts"]["running"] == 1 and progress["controller_count"] == 3

    run_on_node(PUMP, "valve", "close", LEAF, "--wait")
    wait_for_states(local_mesh, {PUMP: "staged", LEAF: "running"})
    assert (local_mesh.directory / "installed_3_2.0").read_bytes() == code
    local_mesh.stop_node(RELAY)
    start_with_installer(local_mesh, RELAY, "box", COPY_IMAGE)
    assert get_firmware_status(local_mesh, RELAY)["state"] == "running"


def test_cancellation_reaches_a_node_that_was_off(local_mesh, signer, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    image = signer.sign_image(b"code", "box")
    run_on_node(PUMP, "firmware", "stage", image)
    run_on_node(PUMP, "firmware", "stage", image)
    wait_for_states(local_mesh, {RELAY: "not_applicable"})
    local_mesh.stop_node(RELAY)
    run_on_node(PUMP, "firmware", "stage", signer.run_command("cancel"))
    local_mesh.start_nodes(RELAY)
    wait_for_states(local_mesh, {RELAY: "cancelled"})
    result = run_on_node(RELAY, "firmware", "stage", image, expected_status=1)
    assert "use a later file" in result.stderr


def test_bad_files_and_selections_are_refused(local_mesh, signer, run_on_node):
    local_mesh.start_nodes(PUMP)
    foreign = signer.sign_image(b"code", "box", authority="foreign")
    result = run_on_node(PUMP, "firmware", "stage", foreign, expected_status=1)
    assert "another network" in result.stderr
    image = signer.sign_image(b"code" * 100, "box")
    bad = local_mesh.directory / "bad"
    for data, message in ((image.read_bytes()[:-1], "truncated"), (b"code", "is not a file from")):
        bad.write_bytes(data)
        assert message in run_on_node(PUMP, "firmware", "stage", bad, expected_status=2).stderr
    assert json.loads(run_on_node(PUMP, "firmware", "status", "--json").stdout)["state"] == "none"

    large = local_mesh.directory / "large.bin"
    large.write_bytes(bytes(445_537))
    for arguments, message in (
        (("activate", foreign, "--all"), "not an image that this authority has signed"),
        (("activate", image), "no node is selected"),
        (("activate", image, "--pump", RELAY), "not a pump"),
        (("activate", image, "--block", "north"), "north"),
        (("sign", large, "--board", "box", "--version", "1"), "large.bin"),
        (("sign", image, "--board", "a b", "--version", "1"), "--board"),
        (("sign", image, "--board", "box", "--version", "1"), "already signed"),
        (("activate", image, "--device", THIEF), "is revoked"),
    ):
        assert not signer.run_command(*arguments, expected_status=2).exists()
        assert message in signer.result.stderr


def test_sign_notes_an_image_that_no_controller_can_run(signer):
    for size, has_note in ((384 * 1024, False), (400_000, True)):
        signer.sign_image(bytes(size), "nrf52840")
        assert ("bootloader refuses" in signer.result.stderr) == has_note


def test_activation_of_a_superseded_image_is_refused(local_mesh, signer, run_on_node):
    local_mesh.start_nodes(RELAY)
    old_image, image = (signer.sign_image(code, "box") for code in (b"old", b"new"))
    for path in (image, signer.run_command("activate", image, "--device", LEAF, "--pump", PUMP)):
        assert "which now spreads" in run_on_node(RELAY, "firmware", "stage", path).stdout
    status = get_firmware_status(local_mesh, RELAY)
    activation = signer.run_command("activate", old_image, "--all")
    result = run_on_node(RELAY, "firmware", "stage", activation, expected_status=1)
    assert "activate a later image" in result.stderr
    assert get_firmware_status(local_mesh, RELAY) == status
    text = run_on_node(RELAY, "firmware", "status").stdout
    assert "1 device(s) and the controllers of 1 pump(s), for the image with serial" in text
    run_on_node(RELAY, "firmware", "stage", signer.run_command("cancel"))
    assert "for the superseded image" in run_on_node(RELAY, "firmware", "status").stdout

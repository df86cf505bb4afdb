"""Only the installer's outcome makes an image `running` or `failed`."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from support.local_mesh import LEAF, NODE_IDS, PUMP, RELAY, THIEF, wait_until
from support.update_files import (
    UpdateSigner,
    get_firmware_status,
    split_update,
    start_with_installer,
)

LOG_RUN = 'cp "$1" "installed_$node" && echo $$ >> "runs_$node"'
WAIT_FOR_GATE = "for i in $(seq 1200); do [ -e gate ] && break; sleep 0.1; done"


@pytest.fixture
def signer(run_fieldmesh, local_mesh):
    return UpdateSigner(run_fieldmesh, local_mesh)


def list_runs(mesh, node_id):
    path = mesh.directory / f"runs_{node_id}"
    return [int(line) for line in path.read_text().split()] if path.exists() else []


def get_state(mesh, node_id):
    return get_firmware_status(mesh, node_id)["state"]


def has_ended(process_id):
    with suppress(OSError):
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
    return True


def flip_chunk_bits(mesh, node_id):
    with open(mesh.get_data_directory(node_id) / "update.bin", "r+b") as file:
        for first_page in (0, 120):
            offset = (first_page + 1) * 4096 + 1000
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def test_outcome_of_the_installer_survives_restarts(local_mesh, signer, run_on_node, run_fieldmesh):
    """The image has the daemons' own version, which therefore proves nothing."""
    scripts = dict.fromkeys(NODE_IDS, f"{LOG_RUN} && {WAIT_FOR_GATE}")
    scripts[RELAY] += "; exit 3"
    for node_id in NODE_IDS:
        start_with_installer(local_mesh, node_id, "box", scripts[node_id])
    version = run_fieldmesh("--version").stdout.split()[-1]
    image = signer.sign_image(b"code", "box", "--version", version)
    for path in (image, signer.run_command("activate", image, "--all")):
        run_on_node(PUMP, "firmware", "stage", path)
    wait_until(lambda: all(list_runs(local_mesh, node_id) for node_id in NODE_IDS))

    # THIEF loses power. The other installers outlive their daemons, and LEAF's ends without one.
    for node_id in NODE_IDS:
        local_mesh.stop_node(node_id)
    process_id = list_runs(local_mesh, THIEF)[0]
    if (group_id := os.getpgid(process_id)) != os.getpgid(0):
        os.killpg(group_id, signal.SIGKILL)
    for node_id in (PUMP, RELAY, THIEF):
        start_with_installer(local_mesh, node_id, "box", scripts[node_id])
        assert get_state(local_mesh, node_id) == "activating"
    (local_mesh.directory / "gate").touch()
    wait_until(lambda: has_ended(list_runs(local_mesh, LEAF)[0]))
    start_with_installer(local_mesh, LEAF, "box", scripts[LEAF])

    expected = {PUMP: "running", RELAY: "failed", LEAF: "running", THIEF: "running"}
    wait_until(lambda: {id: get_state(local_mesh, id) for id in NODE_IDS} == expected)
    assert [len(list_runs(local_mesh, node_id)) for node_id in NODE_IDS] == [1, 1, 1, 2]


def test_faults_of_the_node_do_not_fail_an_image(local_mesh, signer, run_on_node):
    for node_id in (PUMP, RELAY, LEAF):
        start_with_installer(local_mesh, node_id, "box", LOG_RUN)
    code = os.urandom(9000)
    image = signer.sign_image(code, "box")
    run_on_node(PUMP, "firmware", "stage", image)
    wait_until(lambda: get_state(local_mesh, LEAF) == "staged")
    # PUMP cannot write the image, RELAY cannot run its installer, and LEAF's copy is corrupt.
    obstacle = local_mesh.get_data_directory(PUMP) / "image"
    (obstacle / "entry").mkdir(parents=True)
    installer = local_mesh.directory / f"install_{RELAY}.sh"
    installer.chmod(0o644)
    flip_chunk_bits(local_mesh, LEAF)
    run_on_node(PUMP, "firmware", "stage", signer.run_command("activate", image, "--all"))

    wait_until(lambda: local_mesh.get_status(PUMP)["storage_error"])
    wait_until((local_mesh.get_data_directory(RELAY) / "image.run").exists)
    wait_until(lambda: get_state(local_mesh, LEAF) == "running")
    assert get_state(local_mesh, PUMP) == get_state(local_mesh, RELAY) == "activating"
    obstacle.rename(local_mesh.directory / "obstacle")
    installer.chmod(0o755)
    for node_id in (PUMP, RELAY, LEAF):
        wait_until(lambda: get_state(local_mesh, node_id) == "running")
        assert len(list_runs(local_mesh, node_id)) == 1
        assert (local_mesh.directory / f"installed_{node_id}").read_bytes() == code
    assert local_mesh.get_status(PUMP)["storage_error"] is None


@pytest.mark.parametrize(
    "wrapper",
    ["exec", "exec timeout 300", "timeout 300", "setsid --fork"],
    ids=["plain", "process_group_leader", "other_process_group", "orphan_in_other_session"],
)
def test_hung_installer_is_killed_with_its_children(local_mesh, signer, run_on_node, wrapper):
    script = f"{wrapper} sh -c 'sleep 300 & echo $! >> runs_{PUMP}; wait'; sleep 300"
    start_with_installer(local_mesh, PUMP, "box", script, installer_timeout=3)
    image = signer.sign_image(b"code", "box")
    for path in (image, signer.run_command("activate", image, "--all")):
        run_on_node(PUMP, "firmware", "stage", path)
    wait_until(lambda: get_state(local_mesh, PUMP) == "failed")
    (child_id,) = list_runs(local_mesh, PUMP)
    wait_until(lambda: has_ended(child_id))


def test_signal_of_an_installer_that_has_ended_stops_the_daemon(local_mesh, signer, run_on_node):
    """The supervisor is stopped until the installer has ended, as during a slow sync."""
    script = (
        f"{LOG_RUN} && kill -STOP $PPID && "
        "until grep -q 'State:.T' /proc/$PPID/status; do sleep 0.01; done && exec kill $PPID"
    )
    start_with_installer(local_mesh, PUMP, "box", script)
    image = signer.sign_image(b"code", "box")
    for path in (image, signer.run_command("activate", image, "--all")):
        run_on_node(PUMP, "firmware", "stage", path)
    (process_id,) = wait_until(lambda: list_runs(local_mesh, PUMP))
    wait_until(lambda: has_ended(process_id))
    os.kill(os.getpgid(process_id), signal.SIGCONT)
    assert local_mesh.nodes[PUMP].wait(20) == 0

    start_with_installer(local_mesh, PUMP, "box", script)
    wait_until(lambda: get_state(local_mesh, PUMP) == "running")
    assert list_runs(local_mesh, PUMP) == [process_id]


def test_power_cuts_during_the_installer_do_not_fail_an_image(local_mesh, signer, run_on_node):
    script = f"{LOG_RUN} && {WAIT_FOR_GATE}"
    start_with_installer(local_mesh, RELAY, "box", script)
    image = signer.sign_image(b"code", "box")
    for path in (image, signer.run_command("activate", image, "--all")):
        run_on_node(RELAY, "firmware", "stage", path)
    for run_index in range(3):
        process_id = wait_until(lambda: list_runs(local_mesh, RELAY)[run_index:])[0]
        local_mesh.stop_node(RELAY)
        supervisor_id = os.getpgid(process_id)
        os.killpg(supervisor_id, signal.SIGKILL)
        wait_until(lambda: has_ended(supervisor_id))
        start_with_installer(local_mesh, RELAY, "box", script)
        assert get_state(local_mesh, RELAY) == "activating"


def test_daemon_installs_an_earlier_version_only_if_it_is_signed_after_its_release(
    local_mesh, signer, run_on_node
):
    start_with_installer(local_mesh, RELAY, "fieldmeshd", LOG_RUN)
    for version, serial, expected_state in (
        ("0.3.10", 1, "not_applicable"),
        ("0.10.0", 2, "activating"),
        ("0.3.10", 500_000_000, "activating"),
    ):
        options = ("--serial", serial, "--allow-future-serial")
        image = signer.sign_image(b"code", "fieldmeshd", "--version", version, *options)
        for path in (image, signer.run_command("activate", image, "--all", *options)):
            run_on_node(RELAY, "firmware", "stage", path)
        assert get_state(local_mesh, RELAY) == expected_state


def test_stage_repairs_a_corrupt_copy(local_mesh, signer, run_on_node):
    local_mesh.start_nodes(PUMP)
    image = signer.sign_image(os.urandom(9000), "box")
    run_on_node(PUMP, "firmware", "stage", image)
    path = local_mesh.get_data_directory(PUMP) / "update.bin"
    slot_offset = 120 * 4096
    intact_slot = path.read_bytes()[slot_offset:]
    flip_chunk_bits(local_mesh, PUMP)
    run_on_node(PUMP, "firmware", "stage", image)
    assert path.read_bytes()[slot_offset:] == intact_slot


def test_no_file_uses_up_or_repeats_a_serial(local_mesh, signer, run_on_node):
    local_mesh.start_nodes(PUMP)
    last_serial = 2**32 - 1
    assert not signer.run_command("cancel", "--serial", last_serial, expected_status=2).exists()
    path = signer.run_command("cancel", "--serial", last_serial, "--allow-future-serial")
    result = run_on_node(PUMP, "firmware", "stage", path, expected_status=1)
    assert "lower --serial" in result.stderr

    # The revision after the serial decides between equal serials, so either order is tried.
    for serial in (7, 8):
        images = sorted(
            (signer.sign_image(code, "box", "--serial", serial) for code in (b"one", b"two")),
            key=lambda image: split_update(image)[0][10:14],
            reverse=serial == 8,
        )
        run_on_node(PUMP, "firmware", "stage", images[0])
        result = run_on_node(PUMP, "firmware", "stage", images[1], expected_status=1)
        assert "higher --serial" in result.stderr
    run_on_node(PUMP, "firmware", "stage", signer.run_command("cancel"))

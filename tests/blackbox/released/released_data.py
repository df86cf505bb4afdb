"""The files that a released version has written. To record them with that version's programs:

    PYTHONPATH=tests/blackbox python3 -m released.released_data BIN_DIRECTORY ARCHIVE
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from support.local_mesh import PUMP, RELAY, ROSTER, SCENARIO, THIEF, LocalMesh, wait_until

ARCHIVE_DIRECTORY = Path(__file__).with_name("archives")
PASSPHRASE = "passphrase of the released network"
# More ids than one chunk holds.
REVOKED_IDS = [THIEF, *range(100, 140)]
DELIVERED_READINGS = [b"delivered 1", b"delivered 2"]
QUEUED_READINGS = [b"queued 1", b"queued 2"]
DELIVERED_COMMAND = b"delivered command"
QUEUED_COMMAND = b"queued command"


def run_released_command(bin_directory: Path, directory: Path, command: str) -> str:
    environment = os.environ | {"FIELDMESH_PASSPHRASE": PASSPHRASE}
    arguments = [bin_directory / "fieldmesh", *command.split()]
    return subprocess.check_output(arguments, cwd=directory, env=environment, text=True)


def record_network(bin_directory: Path, directory: Path, resources: ExitStack) -> None:
    run_command = partial(run_released_command, bin_directory, directory)
    (directory / "roster.csv").write_text(ROSTER)
    (directory / "scenario.toml").write_text(SCENARIO)
    run_command("authority init")
    run_command("provision roster.csv")
    run_command(f"revoke {' '.join(map(str, REVOKED_IDS))} --allow-unknown -y -o revoke.order")
    run_command("rotate -o rotate.order")
    run_command("rotate -o unsubmitted.order")

    mesh = LocalMesh(bin_directory, directory, directory, resources)
    mesh.start_nodes(PUMP, RELAY)
    run_command(f"submit revoke.order -s {PUMP}")
    run_command(f"submit rotate.order -s {PUMP}")
    wait_until(lambda: mesh.get_status(RELAY)["key_id"] == mesh.get_status(PUMP)["key_id"])
    pump, controller = mesh.connect_client(PUMP), mesh.connect_client(RELAY)
    for payload in DELIVERED_READINGS:
        controller.await_message(controller.send_message(payload))
    pump.await_message(pump.send_message(DELIVERED_COMMAND, RELAY), RELAY)
    run_command(f"valve open {RELAY} --duration 20m --wait -s {PUMP}")
    run_command(f"valve close {RELAY} --wait -s {PUMP}")
    (directory / "key_id").write_text(mesh.get_status(PUMP)["key_id"])

    mesh.medium.kill()
    mesh.medium.wait()
    pump.send_message(QUEUED_COMMAND, RELAY)
    for payload in QUEUED_READINGS:
        controller.send_message(payload)
    for node_id in (PUMP, RELAY):
        mesh.stop_node(node_id, signal.SIGTERM)


def write_archive(
    record: Callable[[Path, Path, ExitStack], None], bin_directory: Path, archive_path: Path
) -> None:
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        record(bin_directory, Path(directory), resources)
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(directory, ".")


def extract_archive(name: str, directory: Path) -> None:
    with tarfile.open(ARCHIVE_DIRECTORY / f"released_{name}.tar.xz") as archive:
        archive.extractall(directory)


def install_data_directory(mesh: LocalMesh, node_id: int) -> None:
    """The node is upgraded in place, so its anchor is the one that its manifest names."""
    directory = mesh.get_data_directory(node_id)
    shutil.copytree(mesh.network / str(node_id), directory)
    manifest = json.loads((directory / "node.json").read_text())
    if "anchor_time_ns" in manifest:
        (anchor_path,) = directory.glob("anchor*")
        manifest["anchor_time_ns"] = anchor_path.stat().st_ctime_ns
        (directory / "node.json").write_text(json.dumps(manifest, indent=2))


if __name__ == "__main__":
    write_archive(record_network, Path(sys.argv[1]).resolve(), Path(sys.argv[2]))

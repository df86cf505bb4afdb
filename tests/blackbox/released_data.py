"""The files that a released version has written. To record them with that version's programs:

    python3 tests/blackbox/released_data.py BIN_DIRECTORY ARCHIVE
"""

import os
import signal
import subprocess
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

from local_mesh import PUMP, RELAY, ROSTER, SCENARIO, THIEF, LocalMesh, wait_until

PASSPHRASE = "passphrase of the released network"
# More ids than one chunk holds.
REVOKED_IDS = [THIEF, *range(100, 140)]
DELIVERED_READINGS = [b"delivered 1", b"delivered 2"]
QUEUED_READINGS = [b"queued 1", b"queued 2"]
DELIVERED_COMMAND = b"delivered command"
QUEUED_COMMAND = b"queued command"


def record_network(bin_directory: Path, directory: Path, resources: ExitStack) -> None:
    def run_command(command: str) -> None:
        environment = os.environ | {"FIELDMESH_PASSPHRASE": PASSPHRASE}
        arguments = [bin_directory / "fieldmesh", *command.split()]
        subprocess.run(arguments, cwd=directory, env=environment, check=True)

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


def write_archive(bin_directory: Path, archive_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        record_network(bin_directory, Path(directory), resources)
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(directory, ".")


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))

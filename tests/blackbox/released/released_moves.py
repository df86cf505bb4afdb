"""The files that 2455fc9 has written during a replacement and a temporary move. To record them:

    PYTHONPATH=tests/blackbox python3 -m released.released_moves BIN_DIRECTORY ARCHIVE
"""

import signal
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from released.released_data import run_released_command, write_archive
from support.local_mesh import SCENARIO, LocalMesh, wait_until

HOME_PUMP, TEMPORARY_PUMP, REPLACED_PUMP, SUCCESSOR = 1, 5, 6, 9
# The logs of the last two have evicted every reading from before the end of the move.
MOVED, WRAPPED_MOVED, WRAPPED_REFILLED = 2, 3, 4
PUMPS = (HOME_PUMP, TEMPORARY_PUMP, SUCCESSOR)
CONTROLLERS = (MOVED, WRAPPED_MOVED, WRAPPED_REFILLED)
ROSTER = f"""id,role,x_m,y_m,pump_id
{HOME_PUMP},pump,0,0,
{MOVED},controller,50,0,{HOME_PUMP}
{WRAPPED_MOVED},controller,50,50,{HOME_PUMP}
{WRAPPED_REFILLED},controller,50,100,{REPLACED_PUMP}
{TEMPORARY_PUMP},pump,100,0,
{REPLACED_PUMP},pump,0,100,
"""
READINGS_PER_PHASE = 3
WRAPPING_READING_COUNT = 1400


def make_readings(controller_id: int, phase: str) -> list[bytes]:
    return [f"{controller_id} {phase} {index}".encode() for index in range(READINGS_PER_PHASE)]


def deliver_readings(mesh: LocalMesh, controller_id: int, payloads: list[bytes]) -> None:
    client, pump_id = mesh.connect_client(controller_id), mesh.get_status(controller_id)["pump"]
    message_ids = [client.send_message(payload, pump_id) for payload in payloads]
    assert client.await_message(message_ids[-1], pump_id) == "acknowledged"


def deliver_phase(mesh: LocalMesh, phase: str) -> None:
    for controller_id in CONTROLLERS:
        deliver_readings(mesh, controller_id, make_readings(controller_id, phase))


def record_assignments(bin_directory: Path, directory: Path, resources: ExitStack) -> None:
    run_command = partial(run_released_command, bin_directory, directory)

    def submit_order(command: str) -> None:
        order = run_command(f"{command} --yes")
        run_command(f"submit {order} -s {HOME_PUMP}")
        wait_until(lambda: len({mesh.get_status(node_id)["key_id"] for node_id in mesh.nodes}) == 1)

    (directory / "roster.csv").write_text(ROSTER)
    (directory / "scenario.toml").write_text(SCENARIO)
    run_command("authority init")
    run_command("provision roster.csv")
    (directory / "roster.csv").write_text(f"{ROSTER}{SUCCESSOR},pump,10,100,\n")  # For the medium.
    mesh = LocalMesh(bin_directory, directory, directory, resources)
    mesh.start_nodes(HOME_PUMP, TEMPORARY_PUMP, REPLACED_PUMP, *CONTROLLERS)
    deliver_phase(mesh, "before")
    mesh.stop_node(REPLACED_PUMP)
    submit_order(f"replace {REPLACED_PUMP} --with {SUCCESSOR}")
    mesh.start_nodes(SUCCESSOR)
    submit_order(f"move {HOME_PUMP} --to {TEMPORARY_PUMP}")
    deliver_phase(mesh, "during")
    submit_order(f"move {HOME_PUMP} --back")
    deliver_phase(mesh, "after")
    for _ in range(WRAPPING_READING_COUNT // 100):
        for controller_id in (WRAPPED_MOVED, WRAPPED_REFILLED):
            deliver_readings(mesh, controller_id, [bytes(200)] * 100)
    for node_id in list(mesh.nodes):
        mesh.stop_node(node_id, signal.SIGTERM)


if __name__ == "__main__":
    write_archive(record_assignments, Path(sys.argv[1]).resolve(), Path(sys.argv[2]))

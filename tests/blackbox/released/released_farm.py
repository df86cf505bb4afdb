"""The files that 4c7dd4c has written on a farm with two pumps and a history. To record them:

    PYTHONPATH=tests/blackbox python3 -m released.released_farm BIN_DIRECTORY ARCHIVE

`answers.json` in the archive has what that version's programs said about those files.
"""

import json
import shutil
import sys
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

from released.released_data import run_released_command, write_archive
from released.released_moves import deliver_readings, make_readings
from support.local_mesh import SCENARIO, JsonObject, LocalMesh, wait_until
from support.local_station import LocalStation

HOME_PUMP, TEMPORARY_PUMP = 1, 5
# WRAPPED has evicted readings that were lost with the first disk of HOME_PUMP.
BACKLOGGED, MOVED, REVOKED, WRAPPED, RETURNED = 2, 3, 4, 6, 7
PUMPS = (HOME_PUMP, TEMPORARY_PUMP)
CONTROLLERS = (BACKLOGGED, MOVED, WRAPPED, RETURNED)
ROSTER = f"""id,role,site,x_m,y_m,pump_id
{HOME_PUMP},pump,Home,0,0,
{BACKLOGGED},controller,Backlogged,50,0,{HOME_PUMP}
{MOVED},controller,Lent,50,30,{HOME_PUMP}
{REVOKED},controller,Revoked,50,60,{HOME_PUMP}
{TEMPORARY_PUMP},pump,Borrower,100,0,
{WRAPPED},controller,Wrapped,50,90,{HOME_PUMP}
{RETURNED},controller,Returned,50,120,{HOME_PUMP}
"""
WRAPPING_READING_COUNT = 1400
BACKLOG = [b"%d backlog %d" % (BACKLOGGED, index) for index in range(300)]
DELIVERED_MESSAGE, QUEUED_MESSAGE = b"delivered message", b"queued message"
# Each request id maps to the pump, the method and its parameters.
COMPLETED_REQUESTS = {
    "applied open": (HOME_PUMP, "valve_open", {"controller": BACKLOGGED, "duration_s": 600}),
    "applied close": (HOME_PUMP, "valve_close", {"controller": BACKLOGGED}),
    "running open": (HOME_PUMP, "valve_open", {"controller": RETURNED, "duration_s": 3600}),
    "delivered message": (
        HOME_PUMP, "send", {"destination": BACKLOGGED, "payload": DELIVERED_MESSAGE.hex()}
    ),
}
QUEUED_REQUESTS = {
    "queued message": (
        HOME_PUMP, "send", {"destination": BACKLOGGED, "payload": QUEUED_MESSAGE.hex()}
    ),
    "queued open": (HOME_PUMP, "valve_open", {"controller": BACKLOGGED, "duration_s": 900}),
    "queued close": (HOME_PUMP, "valve_close", {"controller": RETURNED}),
    "queued open of a loan": (
        TEMPORARY_PUMP, "valve_open", {"controller": MOVED, "duration_s": 900}
    ),
}
CANCEL_REQUEST_ID = "cancel"


def submit_request(mesh: LocalMesh, request_id: str) -> JsonObject:
    pump_id, method, parameters = (COMPLETED_REQUESTS | QUEUED_REQUESTS)[request_id]
    with closing(mesh.connect_client(pump_id)) as pump:
        return pump.call_method(method, request_id=request_id, **parameters)


def create_station(mesh: LocalMesh, pump_id: int) -> LocalStation:
    station = LocalStation(mesh)
    station.directory = mesh.get_data_directory(pump_id)
    return station


def query_pump(mesh: LocalMesh, pump_id: int) -> JsonObject:
    """Returns the answers that an upgrade must not change."""
    station = create_station(mesh, pump_id)
    station.start_server()
    answers = {
        "readings": station.get_json("readings?limit=10000")["readings"],
        "gaps": station.get_json("gaps")["gaps"],
        "export": station.run_command("export", "--sites", station.site_list_path).stdout,
    }
    station.stop_server()
    return answers


def record_history(mesh: LocalMesh) -> None:
    run_command = partial(run_released_command, mesh.bin_directory, mesh.directory)

    def submit_order(command: str) -> None:
        run_command(f"submit {run_command(f'{command} --yes')} -s {HOME_PUMP}")
        wait_until(lambda: len({mesh.get_status(node_id)["key_id"] for node_id in mesh.nodes}) == 1)

    def deliver_phase(phase: str) -> None:
        for controller_id in CONTROLLERS:
            deliver_readings(mesh, controller_id, make_readings(controller_id, phase))

    mesh.start_nodes(*PUMPS, *CONTROLLERS, REVOKED)
    for _ in range(WRAPPING_READING_COUNT // 100):
        deliver_readings(mesh, WRAPPED, [bytes(200)] * 100)
    mesh.stop_node(HOME_PUMP)
    shutil.rmtree(mesh.get_data_directory(HOME_PUMP))
    mesh.start_nodes(HOME_PUMP)
    deliver_phase("before")
    deliver_readings(mesh, REVOKED, make_readings(REVOKED, "before"))
    mesh.stop_node(REVOKED)
    submit_order(f"revoke {REVOKED}")
    submit_order(f"move {MOVED} {RETURNED} --to {TEMPORARY_PUMP}")
    deliver_phase("during")
    submit_order(f"move {RETURNED} --back")
    mesh.stop_node(BACKLOGGED)
    mesh.start_nodes(BACKLOGGED)
    deliver_phase("after")


def record_farm(bin_directory: Path, directory: Path, resources: ExitStack) -> None:
    (directory / "roster.csv").write_text(ROSTER)
    (directory / "scenario.toml").write_text(SCENARIO)
    for command in ("authority init", "provision roster.csv"):
        run_released_command(bin_directory, directory, command)
    mesh = LocalMesh(bin_directory, directory, directory, resources)
    record_history(mesh)

    message_ids = {}
    pump = mesh.connect_client(HOME_PUMP)
    for request_id, (_, _, parameters) in COMPLETED_REQUESTS.items():
        message_ids[request_id] = submit_request(mesh, request_id)["message_id"]
        destination = parameters.get("controller") or parameters["destination"]
        assert pump.await_message(message_ids[request_id], destination) == "acknowledged"
    wait_until(lambda: not any(mesh.get_status(id)["queued_message_count"] for id in mesh.nodes))
    create_station(mesh, HOME_PUMP).run_command("backup", directory / "backup")

    mesh.medium.kill()
    mesh.medium.wait()
    pump.call_method("valve_cancel", controller=WRAPPED, request_id=CANCEL_REQUEST_ID)
    for request_id in QUEUED_REQUESTS:
        message_ids[request_id] = submit_request(mesh, request_id)["message_id"]
    controller = mesh.connect_client(BACKLOGGED)
    answers = {
        "backlog_ids": [controller.send_message(payload) for payload in BACKLOG],
        "message_ids": message_ids,
        "key_id": mesh.get_status(HOME_PUMP)["key_id"],
        "pumps": {pump_id: query_pump(mesh, pump_id) for pump_id in PUMPS},
    }
    (directory / "answers.json").write_text(json.dumps(answers))
    # SIGKILL leaves the pumps' last commits in their write-ahead logs.
    for node_id in list(mesh.nodes):
        mesh.stop_node(node_id)
    for path in directory.glob("*/node.sock"):
        path.unlink()


if __name__ == "__main__":
    write_archive(record_farm, Path(sys.argv[1]).resolve(), Path(sys.argv[2]))

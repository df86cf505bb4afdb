"""The files that ff148ba6 has written on a farm with programs and a duty key. To record them:

    PYTHONPATH=tests/blackbox python3 -m released.released_irrigation BIN_DIRECTORY ARCHIVE

`answers.json` in the archive has what that version's programs said about those files. `backup` is a
backup of HOME_PUMP.
"""

import json
import os
import shutil
import signal
import sys
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

from released.released_data import run_released_command, write_archive
from released.released_farm import create_station
from released.released_moves import deliver_readings, make_readings
from support.local_mesh import SCENARIO, JsonObject, LocalMesh, wait_until
from support.local_station import LocalStation
from support.mqtt_broker import Broker
from support.program_support import make_definition

DUTY_PASSPHRASE = "passphrase of the released duty key"
HOME_PUMP, OTHER_PUMP = 1, 5
NORTH, SECOND_NORTH, REVOKED, SOUTH, DUTY_REVOKED, MOVED = 2, 3, 4, 6, 7, 8
PUMPS = (HOME_PUMP, OTHER_PUMP)
CONTROLLERS = (NORTH, SECOND_NORTH, SOUTH, MOVED)
ROSTER = f"""id,role,site,block,x_m,y_m,pump_id
{HOME_PUMP},pump,Home,,0,0,
{NORTH},controller,Orchard,North,50,0,{HOME_PUMP}
{SECOND_NORTH},controller,Ford,North,50,30,{HOME_PUMP}
{REVOKED},controller,Revoked,,50,60,{HOME_PUMP}
{OTHER_PUMP},pump,Other,,100,0,
{SOUTH},controller,Meadow,South,50,90,{HOME_PUMP}
{DUTY_REVOKED},controller,Stolen,,50,120,{HOME_PUMP}
{MOVED},controller,Moved,East,50,150,{HOME_PUMP}
"""


def query_station(station: LocalStation) -> JsonObject:
    """Returns the answers that an upgrade must not change."""
    export = partial(station.run_command, "export", "--sites", station.site_list_path)
    return {
        "readings": station.get_json("readings?limit=10000")["readings"],
        "programs": station.get_json("programs")["programs"],
        "runs": station.get_json("programs/runs")["runs"],
        "commands": {id: station.get_valve_commands(id) for id in (NORTH, SECOND_NORTH, SOUTH)},
        "export": export().stdout,
        "irrigation_export": export("--irrigation").stdout,
    }


def record_orders(mesh: LocalMesh) -> None:
    run_command = partial(run_released_command, mesh.bin_directory, mesh.directory)
    for name, command in {
        "delegation": "authority delegate duty.key --limit 2",
        "revoke": f"revoke {REVOKED}",
        "move": f"move {MOVED} --to {OTHER_PUMP}",
        "duty": f"revoke {DUTY_REVOKED} --duty-key duty.key",
    }.items():
        run_command(f"{command} --yes -o {name}.order")
        run_command(f"submit {name}.order -s {HOME_PUMP}")
        wait_until(lambda: len({mesh.get_status(node_id)["key_id"] for node_id in mesh.nodes}) == 1)
    run_command("rotate -o unsubmitted.order")
    run_command(f"lockout -s {HOME_PUMP} --sites identities/sites.json --wait")


def record_irrigation(station: LocalStation) -> None:
    """Leaves a complete run, a stopped one of a paused program, and manual commands."""
    run_command = partial(run_released_command, station.mesh.bin_directory, station.mesh.directory)

    def has_latest_run(state: str) -> bool:
        runs = station.get_json("programs/runs")["runs"]
        return bool(runs) and runs[0]["state"] == state

    run_command(f"valve open {NORTH} --duration 20m --wait -s {HOME_PUMP}")
    run_command(f"valve close {NORTH} --wait -s {HOME_PUMP}")
    run_command(f"config set --controller {NORTH} dry_percent=30 --wait -s {HOME_PUMP}")
    station.post_json("programs", **make_definition(("North", 15), ("South", 15)))
    wait_until(lambda: has_latest_run("complete"))
    station.post_json("programs", **make_definition(("South", 600), name="paused"))
    with closing(station.mesh.connect_client(SOUTH)) as controller:
        wait_until(lambda: controller.call_method("valve_state")["open"])
    station.run_command("program", "pause", "paused")
    wait_until(lambda: has_latest_run("stopped"))


def record_farm(bin_directory: Path, directory: Path, resources: ExitStack) -> None:
    os.environ["FIELDMESH_DUTY_PASSPHRASE"] = DUTY_PASSPHRASE
    (directory / "roster.csv").write_text(ROSTER)
    (directory / "scenario.toml").write_text(SCENARIO)
    for command in ("authority init", "provision roster.csv"):
        run_released_command(bin_directory, directory, command)
    mesh = LocalMesh(bin_directory, directory, directory, resources)
    mesh.start_nodes(*PUMPS, *CONTROLLERS, REVOKED, DUTY_REVOKED)
    for controller_id in (*CONTROLLERS, REVOKED, DUTY_REVOKED):
        deliver_readings(mesh, controller_id, make_readings(controller_id, "before"))
    for node_id in (REVOKED, DUTY_REVOKED):
        mesh.stop_node(node_id, signal.SIGTERM)
    record_orders(mesh)

    station = create_station(mesh, HOME_PUMP)
    shutil.copy(station.site_list_path, station.directory)
    (directory / "broker").mkdir()
    broker = Broker(station, directory / "broker")
    broker.start_bridge()
    named_token = station.run_command("token", "create", "irrigator", "--block=North").stdout
    record_irrigation(station)
    for controller_id in CONTROLLERS:
        deliver_readings(mesh, controller_id, make_readings(controller_id, "after"))
    wait_until(lambda: not any(mesh.get_status(id)["queued_message_count"] for id in mesh.nodes))
    answers = query_station(station)
    wait_until(lambda: broker.queues["up"].qsize() >= len(answers["readings"]))
    station.run_command("backup", directory / "backup")
    answers |= {
        "key_id": mesh.get_status(HOME_PUMP)["key_id"],
        "epoch": mesh.get_status(HOME_PUMP)["epoch"],
        "named_token": named_token.strip(),
    }
    (directory / "answers.json").write_text(json.dumps(answers))
    station.stop_server()
    broker.client.loop_stop()
    broker.stop_server()
    shutil.rmtree(directory / "broker")
    # SIGKILL leaves the pumps' last commits in their write-ahead logs.
    for node_id in list(mesh.nodes):
        mesh.stop_node(node_id)
    for path in directory.glob("*/*.sock"):
        path.unlink()


if __name__ == "__main__":
    write_archive(record_farm, Path(sys.argv[1]).resolve(), Path(sys.argv[2]))

"""Damages each file of a data directory. The programs give the right data or a clear error.

CI runs every 41st case. FIELDMESH_DAMAGE_STRIDE=1 runs all of them.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from released.released_data import install_data_directory
from station.test_station_data import parse_csv
from support.database_damage import PAGE_BYTES
from support.local_mesh import LEAF, PUMP, RELAY, LocalMesh, find_free_port, wait_until
from support.local_station import LocalStation
from support.program_support import make_definition
from support.wall_clock import DAY_S

CONTROLLERS = (RELAY, LEAF)
FILE_PATTERNS = {
    PUMP: (
        "alarms.json anchor.* contacts.json flash.bin http.token http.token-named mqtt.token "
        "node.json node.json.spare programs.db service.db sites.json station.db station.db-shm "
        "station.db-wal station.mark station.reserve uptime.json"
    ).split(),
    RELAY: "cursor_ranges.json flash.bin node.json node.json.spare".split(),
}
ESSENTIAL_FILES = ("flash.bin", "node.json", "station.db", "station.db-wal")
WHOLE_FILE_DAMAGES = ("deleted", "emptied", "halved", "zeroed", "randomized")
FLIP_COUNTS = {"station.db": 150, "flash.bin": 30, "node.json": 30}
DEFAULT_FLIP_COUNT = 6
MAX_PAGE_COUNT = 64
COMMAND_TIMEOUT_S = 30


def list_cases():
    cases = [
        (node_id, pattern, damage, index)
        for node_id, patterns in FILE_PATTERNS.items()
        for pattern in patterns
        for damage, count in (
            *((damage, 1) for damage in WHOLE_FILE_DAMAGES),
            ("flipped", FLIP_COUNTS.get(pattern, DEFAULT_FLIP_COUNT)),
            ("page zeroed", MAX_PAGE_COUNT if pattern == "station.db" else 0),
        )
        for index in range(count)
    ]
    return cases[:: int(os.environ.get("FIELDMESH_DAMAGE_STRIDE", 41))]


def damage_file(path, damage, index):
    contents = bytearray(path.read_bytes())
    generator = random.Random(index)
    if damage == "deleted":
        return path.unlink()
    if damage == "flipped":
        used_offsets = [offset for offset, byte in enumerate(contents) if byte not in (0, 0xFF)]
        if used_offsets:
            contents[generator.choice(used_offsets)] ^= 1 << generator.randrange(8)
    elif damage == "page zeroed":
        offset = index * PAGE_BYTES % len(contents)
        contents[offset:offset + PAGE_BYTES] = bytes(PAGE_BYTES)
    else:
        contents = {
            "emptied": b"",
            "halved": contents[: len(contents) // 2],
            "zeroed": bytes(len(contents)),
            "randomized": generator.randbytes(len(contents)),
        }[damage]
    path.write_bytes(contents)


def list_bridge_options():
    """The bridge needs no broker to use its files."""
    return "--mqtt-host=127.0.0.1", f"--mqtt-port={find_free_port()}"


def run_program(command):
    """Returns the output, or None after a clear error."""
    # An error can quote the damaged bytes.
    result = subprocess.run(
        command, capture_output=True, errors="replace", timeout=COMMAND_TIMEOUT_S
    )
    if result.returncode == 0:
        return result.stdout
    assert result.returncode in (1, 2) and "error: " in result.stderr, result
    return None


def export_readings(station, *options):
    """Returns each reading's controller, message id and payload, or None after an error."""
    text = run_program(station.get_command("export", "--sites", station.site_list_path, *options))
    return text and [tuple(row[3:6]) for row in parse_csv(text)]


@pytest.fixture(scope="module")
def stopped_farm(bin_directory, provisioned_network, run_fieldmesh):
    """A copy of the network, with the data directories of a farm that has had some use."""
    with tempfile.TemporaryDirectory() as name, ExitStack() as resources:
        directory = Path(name) / "farm"
        shutil.copytree(provisioned_network, directory)
        mesh = LocalMesh(bin_directory, directory, directory, resources)
        mesh.start_nodes(PUMP, *CONTROLLERS)
        station = LocalStation(mesh)
        station.update_site(RELAY, block="North")
        shutil.copy(station.site_list_path, station.directory)
        station.start_server(*list_bridge_options())
        station.run_command("token", "create", "named", "--block=North")
        station.post_json("programs", **make_definition(("North", 60), delay_s=DAY_S / 2))
        run_fieldmesh("submit", directory / "rotate.order", "-s", station.directory)
        for command in (
            "valve open 2 --duration=1h", "valve close 2", "config set --controller=2 dry=3"
        ):
            for source in CONTROLLERS:
                station.deliver_readings(*(b"%0200d" % index for index in range(20)), source=source)
            run_fieldmesh(*command.split(), "--wait", "-s", station.directory)
        wait_until(lambda: not mesh.get_status(RELAY)["queued_message_count"])
        wait_until((station.directory / "alarms.json").exists)
        station.stop_server()
        for node_id in list(mesh.nodes):
            assert mesh.stop_node(node_id, signal.SIGTERM) == 0
        (directory / "readings.json").write_text(json.dumps(export_readings(station)))
        yield directory


@pytest.fixture
def mesh(bin_directory, stopped_farm):
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        farm = LocalMesh(bin_directory, stopped_farm, Path(directory), resources)
        for node_id in (PUMP, *CONTROLLERS):
            install_data_directory(farm, node_id)
        yield farm


def start_or_refuse(mesh, node_id):
    """Returns False if the daemon has refused to start, with an error that names its directory."""
    directory = mesh.get_data_directory(node_id)
    log_path = mesh.directory / f"{node_id}.log"
    with log_path.open("w") as log:
        process = mesh.start_process(*mesh.get_daemon_command(node_id), stderr=log)
    with socket.socket(socket.AF_UNIX) as probe:
        path = str(directory / "node.sock")
        wait_until(lambda: process.poll() is not None or probe.connect_ex(path) == 0)
        is_running = process.poll() is None and probe.recv(1)
    if is_running:
        mesh.nodes[node_id] = process
        return True
    error = log_path.read_text(errors="replace")
    assert process.wait() in (1, 2) and str(directory) in error.partition("error: ")[2], error
    return False


def check_exports(station, expected):
    """Later readings may follow the expected ones."""
    relay_readings = [reading for reading in expected if reading[0] == str(RELAY)]
    for options, readings in (((), expected), ((f"--site={RELAY}",), relay_readings)):
        actual = export_readings(station, *options)
        assert actual is None or actual[: len(readings)] == readings


def check_inbox(station, expected):
    program = station.mesh.bin_directory / "fieldmesh"
    text = run_program([program, "inbox", "--json", "-s", station.directory])
    if text is not None:
        items = map(json.loads, text.splitlines())
        payloads = [f"0x{item['payload']}" for item in items if item["kind"] != "valve"]
        assert payloads[: len(expected)] == [payload for _, _, payload in expected]


def check_traffic(mesh):
    """The pump shares a key with each controller, and takes its reading or reports a failure."""
    for controller_id in CONTROLLERS:
        with closing(mesh.connect_client(controller_id)) as controller:
            controller.send_message(b"after the damage")

    def is_settled(controller_id):
        pump, controller = mesh.get_status(PUMP), mesh.get_status(controller_id)
        return pump["key_id"] and pump["key_id"] == controller["key_id"] and (
            pump["storage_error"] or not controller["queued_message_count"]
        )

    wait_until(lambda: all(map(is_settled, CONTROLLERS)))


def check_station(station):
    command = station.get_command("serve", "--json", "--listen=127.0.0.1:0")
    process = station.mesh.start_process(
        *command, *list_bridge_options(), stdout=subprocess.PIPE
    )
    greeting = json.loads(process.stdout.readline())
    if "url" not in greeting:
        assert process.wait() in (1, 2) and ".token" in greeting["error"]
        return
    station.url = greeting["url"]
    for path in ("status", "controllers", "programs", "readings", "gaps", "irrigation"):
        status, content = station.send_request(f"/api/v1/{path}")
        assert status == 200 or json.loads(content)["error"]["message"]
    assert process.poll() is None


@pytest.mark.parametrize("node_id, pattern, damage, index", list_cases())
def test_damaged_file_gives_right_data_or_an_error(mesh, node_id, pattern, damage, index):
    expected = list(map(tuple, json.loads((mesh.network / "readings.json").read_text())))
    station = LocalStation(mesh)
    (path,) = mesh.get_data_directory(node_id).glob(pattern)
    damage_file(path, damage, index)
    check_exports(station, expected)
    if not all([start_or_refuse(mesh, id) for id in (PUMP, *CONTROLLERS)]):
        assert pattern in ESSENTIAL_FILES
        return
    check_traffic(mesh)
    if (pattern, damage) == ("station.db", "deleted"):  # The controllers refill it.
        wait_until(lambda: set(export_readings(station)) >= set(expected))
    else:
        check_exports(station, expected)
        check_inbox(station, expected)
    readings = export_readings(station) or []
    assert len(set(readings)) == len(readings)
    check_station(station)

    backup = LocalStation(mesh)
    backup.directory = mesh.directory / "backup"
    if run_program(station.get_command("backup", backup.directory)) is not None:
        assert set(export_readings(backup)) >= set(expected)
    assert all(process.poll() is None for process in mesh.nodes.values())

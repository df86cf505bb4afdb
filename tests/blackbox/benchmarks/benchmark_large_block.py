"""Times a step's 3,333 opens and a pause's closes, with 5 ms added to each sync on the pump's host.

Run it with: python3 -m pytest -s tests/blackbox/benchmarks/benchmark_large_block.py
Half of the controllers run as processes, or $RUNNING_CONTROLLER_COUNT. The others are off.
"""

import os
import sqlite3
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import pytest
from conftest import REPOSITORY_ROOT
from support.local_mesh import PUMP, SCENARIO, LocalMesh, wait_until
from support.local_station import LocalStation
from support.program_support import make_definition

CONTROLLER_IDS = range(2, 2 + 3333)
RUNNING_COUNT = int(os.environ.get("RUNNING_CONTROLLER_COUNT", len(CONTROLLER_IDS) // 2))
SPACING_M = 100
START_GROUP_SIZE = 100
MAX_OPEN_S, MAX_CLOSE_S = 5, 3
SLOW_SYNC = {"LD_PRELOAD": str(REPOSITORY_ROOT / "build/release/test_bin/libslow_sync.so")}


def write_roster(path):
    """The controllers form a disc around the pump, nearest first."""
    cells = [(x, y) for x in range(-35, 36) for y in range(-35, 36)]
    cells.sort(key=lambda cell: cell[0] ** 2 + cell[1] ** 2)
    rows = ["id,role,x_m,y_m,pump_id,block", f"{PUMP},pump,0,0,,"]
    for node_id, (x, y) in zip(CONTROLLER_IDS, cells[1:]):
        rows.append(f"{node_id},controller,{x * SPACING_M},{y * SPACING_M},{PUMP},North")
    path.write_text("\n".join(rows) + "\n")


@pytest.fixture
def farm_station(bin_directory, run_fieldmesh, tmp_path):
    write_roster(tmp_path / "roster.csv")
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    for command in ("authority init", "provision roster.csv --output identities"):
        run_fieldmesh(*command.split(), cwd=tmp_path, env=environment)
    with ExitStack() as resources:
        directory = Path(resources.enter_context(TemporaryDirectory()))
        mesh = LocalMesh(bin_directory, tmp_path, directory, resources)
        station = LocalStation(mesh)
        with patch.dict(os.environ, SLOW_SYNC):
            mesh.start_nodes(PUMP)
            station.start_server()
        for index, node_id in enumerate(CONTROLLER_IDS[:RUNNING_COUNT], 1):
            mesh.start_process(*mesh.get_daemon_command(node_id), stderr=subprocess.DEVNULL)
            if index % START_GROUP_SIZE == 0:
                time.sleep(2)
        yield station


def count_rows(station, query):
    path = station.directory / "station.db"
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        return database.execute(f"SELECT count(*) FROM ({query})").fetchone()[0]


def select_valves(condition):
    return f"SELECT DISTINCT destination FROM commands WHERE kind = 1 AND {condition}"


def test_step_and_pause_store_their_commands_in_time(farm_station):
    station = farm_station
    wait_until(lambda: count_rows(station, "SELECT id FROM controllers") == RUNNING_COUNT, 300)
    durations_s = []
    for name in ("first", "second", "third"):
        is_own = f"CAST(request_id AS TEXT) LIKE 'program/{name}/%'"
        definition = make_definition(("North", 3600), delay_s=5, name=name)
        start_time = station.post_json("programs", **definition)["next_run"]["start_us"] / 1e6
        wait_until(lambda: count_rows(station, select_valves(is_own)) == len(CONTROLLER_IDS))
        open_s = time.time() - start_time
        time.sleep(3)
        pause_time = time.time()
        station.post_json("programs/pause", name=name)
        closes = select_valves(f"{is_own} AND CAST(request_id AS TEXT) LIKE '%/close'")
        # An open that has expired or was cancelled needs no close.
        opens = select_valves(f"{is_own} AND valve_outcome IN (0, 1)")
        wait_until(lambda: count_rows(station, f"{opens} EXCEPT {closes}") == 0)
        durations_s.append((open_s, time.time() - pause_time))
        applied_count = count_rows(station, select_valves(f"{is_own} AND valve_outcome = 1"))
        close_count = count_rows(station, closes)
        print(f"{len(CONTROLLER_IDS)} opens in {open_s:.2f} s, {close_count} closes "
              f"in {durations_s[-1][1]:.2f} s; {applied_count} valves have answered so far")
    assert all(open_s < MAX_OPEN_S and close_s < MAX_CLOSE_S for open_s, close_s in durations_s)

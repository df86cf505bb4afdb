"""Fails or kills each write and sync of a backup, a restore and a pruning in turn.

FIELDMESH_SWEEP_STRIDE=1 takes every call; by default, only some of the frequent ones are taken.
"""

import collections
import os
import shutil
import signal
import sqlite3
import subprocess
from contextlib import closing

import pytest
from daemon.test_replaced_database import export_payloads
from station.test_command_history import APPLIED, insert_closes, list_sequences, prune_before
from station.test_restore_command import read_files, restore_from
from support.local_mesh import PUMP, RELAY, TIMEOUT_S

STRIDE = int(os.environ.get("FIELDMESH_SWEEP_STRIDE", 7))
FILE_CALLS = "pwrite64,fsync,fdatasync,ftruncate"
SYSTEM_CALLS = f"{FILE_CALLS},write,sendfile,rename,renameat2,mkdir,unlink"
# The action, and the number of consecutive calls or runs that get it.
FAULTS = [("error=EIO", 1), ("error=ENOSPC", 30), ("signal=KILL", 1), ("signal=KILL", 30)]
sweep_faults = pytest.mark.parametrize(("action", "count"), FAULTS)


def list_fault_points(trace_path, action, count):
    """Returns strace's option for each call in the trace."""
    counts = collections.Counter(line.split("(")[0] for line in trace_path.read_text().splitlines())
    is_repeated_kill = action == "signal=KILL" and count > 1
    stride = 1 if STRIDE == 1 else STRIDE * (count if is_repeated_kill else 1)
    points = [
        f"--inject={name}:{action}:when={index}..{index + count - 1}"
        for name in SYSTEM_CALLS.split(",")
        for index in range(1, counts[name] + 1)
    ]
    assert len(points) > 10
    return points[::-stride]


def count_runs(action, count):
    return count if action == "signal=KILL" else 1


def run_traced(command, trace_path, *options):
    tracer = ["strace", "-o", trace_path, f"--trace={SYSTEM_CALLS}", *options]
    return subprocess.run([*tracer, *command], capture_output=True, timeout=TIMEOUT_S).returncode


@pytest.fixture
def filled_station(station):
    station.update_site(RELAY, block="North")
    station.deliver_readings(b"saved")
    station.run_command(
        "program", "set", "dawn", "--start=05:00", "--step=North:1m", "--sites",
        station.site_list_path,
    )
    return station


def summarize_restore(result):
    return [result[name] for name in ("message_count", "revoked_count", "programs")]


@sweep_faults
def test_backup_is_absent_or_whole(filled_station, run_on_node, tmp_path, action, count):
    station, path = filled_station, tmp_path / "disk/backup"
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    command = station.get_command("backup", path)
    assert run_traced(command, tmp_path / "trace") == 0
    station.directory = tmp_path / "restored"
    for point in list_fault_points(tmp_path / "trace", action, count):
        shutil.rmtree(path.parent)
        for _ in range(count_runs(action, count)):
            status = run_traced(command, os.devnull, point)
            if path.exists():
                break
            assert status != 0, point
        assert action == "signal=KILL" or "unlink" in point or not list(path.parent.glob("*.*"))
        if not path.exists():
            assert run_traced(command, os.devnull) == 0, point
        assert summarize_restore(restore_from(station, path)) == [1, 1, ["dawn"]], point
        shutil.rmtree(station.directory)


@sweep_faults
def test_restore_changes_all_or_nothing(filled_station, run_on_node, tmp_path, action, count):
    station, backup = filled_station, tmp_path / "backup"
    station.run_command("backup", backup)
    station.deliver_readings(b"later")
    station.run_command("program", "pause", "dawn", "--sites", station.site_list_path)
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    station.mesh.stop_node(PUMP, signal.SIGTERM)
    original, parent = station.directory, tmp_path / "parent"
    (original / "tls").mkdir()
    (original / "tls/ca.pem").write_text("certificate")
    station.directory = shutil.copytree(original, parent / "pump")
    previous_files = read_files(original)
    command = station.get_command("restore", backup)
    assert run_traced(command, tmp_path / "trace") == 0
    for point in list_fault_points(tmp_path / "trace", action, count):
        shutil.rmtree(parent)
        shutil.copytree(original, station.directory)
        for _ in range(count_runs(action, count)):
            status = run_traced(command, os.devnull, point)
            if read_files(station.directory) != previous_files:
                break
            assert status != 0, point
        else:
            assert action == "signal=KILL" or "unlink" in point or os.listdir(parent) == ["pump"]
            assert run_traced(command, os.devnull) == 0, point
        replaced_paths = list(parent.glob("pump.replaced-*"))
        assert previous_files in map(read_files, replaced_paths), point
        assert export_payloads(station) == ["saved"], point
        assert (station.directory / "tls/ca.pem").read_text() == "certificate"
        with closing(sqlite3.connect(station.directory / "programs.db")) as database:
            assert database.execute("SELECT is_paused FROM programs").fetchall() == [(1,)], point
        for path in replaced_paths:
            shutil.rmtree(path)
        assert summarize_restore(restore_from(station, backup)) == [1, 1, ["dawn"]], point


def prune_with_traced_pump(station, trace_path, *options):
    process_id = station.mesh.nodes[PUMP].pid
    tracer = subprocess.Popen(
        ["strace", "-o", trace_path, f"--trace={FILE_CALLS}", *options, f"-p{process_id}"],
        stderr=subprocess.PIPE,
    )
    with tracer:
        assert b"attached" in tracer.stderr.readline()
        command = station.get_command("prune", "--before=2022-01-01", "--yes")
        subprocess.run(command, capture_output=True, timeout=TIMEOUT_S)
        tracer.terminate()


@sweep_faults
def test_pruning_deletes_only_its_selection(station, tmp_path, action, count):
    mesh = station.mesh
    station.insert_old_readings(20)
    insert_closes(station, (50, 20, APPLIED))
    station.deliver_readings(b"recent")
    mesh.stop_node(RELAY)
    mesh.stop_node(PUMP, signal.SIGTERM)
    shutil.copytree(station.directory, tmp_path / "original")
    mesh.start_nodes(PUMP)
    prune_with_traced_pump(station, tmp_path / "trace")
    for point in list_fault_points(tmp_path / "trace", action, count):
        mesh.stop_node(PUMP)
        station.erase_directory()
        shutil.copytree(tmp_path / "original", station.directory)
        mesh.start_nodes(PUMP)
        for _ in range(count_runs(action, count)):
            prune_with_traced_pump(station, os.devnull, point)
            if action == "signal=KILL":
                mesh.stop_node(PUMP)
                mesh.start_nodes(PUMP)
        prune_before(station, "2022-01-01", "--yes")
        assert export_payloads(station) == ["recent"], point
        assert list_sequences(station, 50) == [*range(10, 20)], point

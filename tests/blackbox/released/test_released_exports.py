"""Every export and `coverage` read a directory of each release, and leave it unchanged."""

import json

import pytest
from released import released_data
from station.test_restore_command import read_files
from support.local_mesh import PUMP
from support.local_station import LocalStation

ARCHIVES = [
    ("ea10695", str(PUMP)), ("2455fc9", str(PUMP)), ("ea10695_backlog", "backup"),
    ("2455fc9_backlog", "backup"), ("4c7dd4c_backlog", "backup"), ("4c7dd4c_farm", "backup"),
    ("ff148ba6_irrigation", "backup"),
]


def run_queries(station):
    sites = ("--sites", station.site_list_path)
    coverage = json.loads(station.run_command("coverage", "--json", *sites).stdout)
    station.run_command("coverage", *sites)
    return coverage["controllers"], station.run_command("export", "--irrigation", *sites).stdout


@pytest.mark.parametrize(("archive", "name"), ARCHIVES)
def test_answers_equal_those_after_the_migration(local_mesh, tmp_path, archive, name):
    released_data.extract_archive(archive, tmp_path)
    local_mesh.network = tmp_path
    station = LocalStation(local_mesh)
    pump_directory, station.directory = station.directory, tmp_path / name
    files = read_files(station.directory)
    coverage, waterings = run_queries(station)
    assert name != "backup" or read_files(station.directory) == files
    assert any(controller["intervals"] for controller in coverage)

    station.directory = pump_directory
    station.run_command("restore", tmp_path / name)
    local_mesh.start_nodes(PUMP)
    local_mesh.stop_node(PUMP)
    assert run_queries(station) == (coverage, waterings)

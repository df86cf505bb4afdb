"""`fieldmesh cluster up` and the subcommands that change its mesh."""

import json
import os
import shlex
import shutil
import subprocess
from http.client import HTTPConnection

import pytest
from support.cluster_support import find_processes
from support.faulty_disk import LIBRARY_PATH
from support.local_mesh import wait_until

ROSTER = """id,role,site,x_m,y_m
1,pump,Pump house,0,0
2,controller,Orchard,50,0
3,controller,Meadow,0,50
"""


@pytest.fixture
def run_command(run_fieldmesh, tmp_path):
    """Runs a `fieldmesh` command line in `tmp_path`, and finally stops each mesh in there."""
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}

    def run_line(command_line, **options):
        return run_fieldmesh(*shlex.split(command_line), cwd=tmp_path, env=environment, **options)

    yield run_line
    for config_path in tmp_path.glob("*/cluster.json"):
        run_fieldmesh("cluster", "down", "--directory", config_path.parent)
    wait_until(lambda: not find_processes(tmp_path))


def get_nodes(run_command):
    nodes = json.loads(run_command("cluster status --json").stdout)["nodes"]
    return {node["node"]: node for node in nodes}


def test_suggested_commands_work(run_command, tmp_path):
    text = run_command("cluster up --node-count 4 --directory \"Bill's mesh\"").stdout
    commands = [line.split(maxsplit=1)[1] for line in text.splitlines() if line.startswith("  ")]
    outputs = {command.split()[0]: run_command(command).stdout for command in commands}
    assert {"send", "inbox", "revoke", "submit"} <= outputs.keys()
    assert "moisture=31" in outputs["inbox"]
    assert not find_processes(tmp_path / "Bill's mesh/nodes")


def test_provisioned_mesh_is_cut_healed_extended_and_resumed(run_command, tmp_path):
    (tmp_path / "roster.csv").write_text(ROSTER)
    run_command("authority init")
    run_command("provision roster.csv --output identities")
    suggestions = run_command("cluster up --identities identities --roster roster.csv").stdout
    assert "revoke" in suggestions and "--yes" not in suggestions
    run_command("send -s mesh/nodes/2 --wait first")

    run_command("cluster cut Orchard")
    run_command("cluster stop 3")
    run_command("revoke 3 --yes --output revoke.order")
    result = run_command("submit -s mesh/nodes/1 --timeout 2 revoke.order", expected_status=1)
    assert "only node 1 holds the order" in result.stderr
    run_command("replace Meadow --with 4 --yes --output identities")
    run_command("cluster add identities/4.identity")
    run_command("send -s mesh/nodes/4 --wait second")
    epochs = {node_id: node.get("epoch") for node_id, node in get_nodes(run_command).items()}
    assert epochs == {1: 1, 2: 0, 3: None, 4: 1}
    sites = json.loads((tmp_path / "mesh/identities/sites.json").read_text())["sites"]
    assert [site["id"] for site in sites] == [1, 2, 4]

    run_command("cluster heal")
    wait_until(lambda: get_nodes(run_command)[2]["epoch"] == 1)
    run_command("cluster start 3")
    assert get_nodes(run_command)[3]["running"]

    run_command("cluster down")
    assert not any(node["running"] for node in get_nodes(run_command).values())
    run_command("cluster up")
    inbox = run_command("inbox -s mesh/nodes/1").stdout
    assert "first" in inbox and "second" in inbox


def test_up_counts_no_stopped_node_as_running(run_command):
    run_command("cluster up --node-count 3")
    run_command("cluster stop 3")
    run_command("cluster down")
    summary = run_command("cluster up").stdout.splitlines()[0]
    assert "2 nodes" in summary and "`fieldmesh cluster start`: 3." in summary
    assert [node["running"] for node in get_nodes(run_command).values()] == [True, True, False]


def test_invalid_requests_change_nothing(run_command, tmp_path):
    run_command("cluster up --node-count 3")
    config = (tmp_path / "mesh/cluster.json").read_text()
    for command, expected_message in {
        "cluster up": "already running",
        "cluster stop 2 99": "no node 99",
        "cluster cut north": "not a node id",
        "cluster add mesh/identities/2.identity": "already has node 2",
        "cluster heal --directory missing": "no mesh is running",
    }.items():
        assert expected_message in run_command(command, expected_status=2).stderr
    assert (tmp_path / "mesh/cluster.json").read_text() == config


def test_failed_start_leaves_no_process(run_command, tmp_path):
    run_command("cluster up --node-count 3")
    run_command("cluster down")
    wait_until(lambda: not find_processes(tmp_path))
    manifest_path = tmp_path / "mesh/nodes/1/node.json"
    manifest = manifest_path.read_text()
    manifest_path.write_text("{")
    assert "node.json" in run_command("cluster up", expected_status=1).stderr
    assert not find_processes(tmp_path)
    manifest_path.write_text(manifest)
    run_command("cluster up")


def test_directory_with_other_files_is_refused(run_command, tmp_path):
    (tmp_path / "notes.txt").write_text("text")
    assert "not empty" in run_command("cluster up --directory .", expected_status=2).stderr
    assert os.listdir(tmp_path) == ["notes.txt"]


def test_removing_the_directory_stops_the_mesh(run_command, tmp_path):
    run_command("cluster up --node-count 2")
    shutil.rmtree(tmp_path / "mesh")
    wait_until(lambda: not find_processes(tmp_path))


@pytest.mark.parametrize("options", [[], ["--pump", "Pump 1"]])
def test_station_serves_the_pump_with_its_site_list(run_command, bin_directory, tmp_path, options):
    run_command("cluster up --node-count 3")
    assert "--pump" in run_command("cluster station --pump 2", expected_status=2).stderr
    arguments = ("cluster", "station", *options, "--listen", "127.0.0.1:0", "--json")
    command = [bin_directory / "fieldmesh", *arguments]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
        try:
            url = json.loads(process.stdout.readline())["url"]
            connection = HTTPConnection(url.removeprefix("http://"))
            connection.request("GET", "/api/v1/rotation")
            rotation = json.load(connection.getresponse())
        finally:
            process.terminate()
    assert (rotation["has_site_list"], rotation["total_count"], process.returncode) == (True, 2, 0)


def test_up_continues_after_a_kill_during_its_provisioning(run_command, bin_directory, tmp_path):
    command = [bin_directory / "fieldmesh-harness", "cluster", "up", "--node-count=4"]
    with subprocess.Popen(command, cwd=tmp_path) as process:
        wait_until(lambda: list(tmp_path.glob("mesh/*")))
        process.kill()
    if (tmp_path / "mesh/cluster.json").exists():  # The kill was late.
        run_command("cluster down")
    run_command("cluster up --node-count 4")
    assert len(get_nodes(run_command)) == 4


def test_down_stops_the_mesh_on_a_full_disk(run_command, run_fieldmesh, tmp_path):
    run_command("cluster up --node-count 3")
    (tmp_path / "mesh.disk").mkdir()
    (tmp_path / "mesh.disk/capacity").write_text("0")
    environment = os.environ | {
        "LD_PRELOAD": str(LIBRARY_PATH), "FIELDMESH_FAULTY_DIRECTORY": str(tmp_path / "mesh")
    }
    run_fieldmesh("cluster", "stop", 2, cwd=tmp_path, env=environment)
    assert not get_nodes(run_command)[2]["running"]
    run_fieldmesh("cluster", "down", cwd=tmp_path, env=environment)
    assert not find_processes(tmp_path / "mesh/nodes")


def test_defaults_select_the_successor_of_a_pump(run_command, bin_directory, tmp_path):
    (tmp_path / "roster.csv").write_text(ROSTER)
    run_command("authority init")
    run_command("provision roster.csv")
    run_command("cluster up --identities identities")
    run_command("replace 1 --with 9 --yes")
    run_command("cluster add identities/9.identity")
    run_command("cluster down")
    assert "inbox -s mesh/nodes/9" in run_command("cluster up").stdout
    command = [bin_directory / "fieldmesh", "cluster", "station", "--listen=127.0.0.1:0", "--json"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
        line = process.stdout.readline()
        process.terminate()
    assert json.loads(line)["token_file"].endswith("nodes/9/http.token")

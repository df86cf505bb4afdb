"""Real nodes with more revoked ids than one order or one line of the local socket holds."""

import json
import os
import shutil

from support.cluster_support import NODE_COUNT, find_events, read_report, write_scenario
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until
from support.local_station import LocalStation


def test_nodes_exclude_a_thief_after_24000_revocations(
    local_mesh, run_fieldmesh, run_on_node, tmp_path
):
    shutil.copytree(local_mesh.network / "own", tmp_path / "authority")
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    local_mesh.start_nodes(PUMP, RELAY)
    batches = [list(range(200_000 + index, 232_000, 4)) for index in range(3)] + [[THIEF]]
    for ids in batches:
        (tmp_path / "ids.txt").write_text("\n".join(map(str, ids)))
        command = "revoke --file ids.txt --allow-unknown --yes --authority authority"
        order = run_fieldmesh(*command.split(), cwd=tmp_path, env=environment).stdout
        (tmp_path / "next.order").write_text(order)
        run_on_node(PUMP, "submit", tmp_path / "next.order")
    expected_ids = sorted(sum(batches, []))

    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP, LEAF, THIEF)
    wait_until(lambda: local_mesh.get_status(LEAF)["revoked_count"] == len(expected_ids))
    leaf = local_mesh.connect_client(LEAF)
    assert leaf.await_message(leaf.send_message(b"reading")) == "acknowledged"
    assert local_mesh.get_status(THIEF)["key_id"] != local_mesh.get_status(PUMP)["key_id"]
    station = LocalStation(local_mesh)
    station.start_server()
    revoked = station.get_json("lockout")["revoked"]
    station.stop_server()
    assert sorted(device["id"] for device in revoked) == expected_ids
    assert len(json.loads(run_on_node(PUMP, "orders").stdout)["orders"]) == len(batches)


def test_cumulative_rotation_beyond_8192_ids_updates_a_node(
    local_mesh, run_fieldmesh, run_on_node, tmp_path
):
    def run_offline(command, *arguments):
        options = {"cwd": tmp_path, "env": environment}
        return run_fieldmesh(*command.split(), *arguments, "--authority", "authority", **options)

    def revoke_ids(ids):
        return run_offline("revoke --allow-unknown --yes", *ids).stdout

    shutil.copytree(local_mesh.network / "own", tmp_path / "authority")
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(PUMP, "submit", "-", input=revoke_ids([900]))
    for index in range(2):
        revoke_ids(range(1000 + index, 300_000, 60))
    revoke_ids([THIEF])
    run_offline("rotate --cumulative --yes --output all.order")

    result = json.loads(run_on_node(PUMP, "submit", tmp_path / "all.order", "--json").stdout)
    expected = json.loads(run_offline("authority status --json").stdout)
    assert result["epoch"] == expected["epoch"]
    assert result["rotation_count"] == expected["rotation_count"]
    assert THIEF in result["newly_revoked"]
    assert result["stored_by"] == [RELAY]
    assert local_mesh.get_status(RELAY)["revoked_count"] == len(expected["revoked_ids"])


def test_refused_order_does_not_stop_the_others(local_mesh, run_fieldmesh, run_on_node, tmp_path):
    shutil.copytree(local_mesh.network / "own", tmp_path / "authority")
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    local_mesh.start_nodes(PUMP, RELAY)
    command = f"revoke {THIEF} --yes --authority authority"
    order = run_fieldmesh(*command.split(), cwd=tmp_path, env=environment).stdout
    text = f"fieldmesh-order:AAAA\r\n{order}"
    result = run_on_node(PUMP, "submit", "-", input=text, expected_status=2)
    assert "others of the 2 orders" in result.stderr
    assert local_mesh.get_status(PUMP)["revoked_count"] == 1


def test_cluster_run_starts_with_the_history(run_fieldmesh, tmp_path):
    scenario = write_scenario(
        tmp_path, 'at_s = 1, action = "revoke", nodes = [8], via = [2]', duration_s=3
    )
    with scenario.open("a") as file:
        file.write("history = { revoked_count = 25000, order_count = 120 }")
    output = tmp_path / "run"
    run_fieldmesh("cluster", "run", scenario, "--output", output, timeout=180)

    assert read_report(output)["violations"] == []
    for node in range(1, NODE_COUNT):
        epochs = [event["epoch"] for event in find_events(output, "epoch", node=node)]
        assert (epochs[0], epochs[-1]) == (25000, 25001)

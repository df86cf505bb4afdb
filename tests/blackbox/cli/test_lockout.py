"""What the operator is told about an order is true: its hand-over, a restore, and the lockout."""

import base64
import json
import os
import resource
import shutil
import tempfile
from pathlib import Path

import pytest
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until

# A chain in which only adjacent rows hear each other, apart from the thief.
FARM_ROSTER = """id,role,site,x_m,y_m,pump_id,spare
1,pump,West,0,0,
11,controller,Orchard,180,0,1
2,pump,Middle,360,0,
21,controller,Meadow,540,0,2
3,pump,East,720,0,
31,controller,Hill,900,0,3
32,controller,Summit,1080,0,3
12,controller,Ford,180,30,1
40,controller,Cupboard,,,,yes
"""


def test_submitted_order_survives_the_immediate_death_of_its_node(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY, LEAF, THIEF)
    wait_until(lambda: local_mesh.get_status(RELAY)["neighbor_count"] == 3)

    output = run_on_node(RELAY, "submit", local_mesh.network / "revoke.order", "--json").stdout
    for node_id in (RELAY, PUMP, LEAF):
        local_mesh.stop_node(node_id)

    result = json.loads(output)
    assert result["newly_revoked"] == [THIEF]
    assert result["stored_by"] and set(result["stored_by"]) <= {PUMP, LEAF}
    for node_id in result["stored_by"]:
        local_mesh.start_nodes(node_id)
        assert local_mesh.get_status(node_id)["revoked_count"] == 1
        local_mesh.stop_node(node_id)


@pytest.mark.parametrize("node_id", [LEAF, THIEF])
def test_submit_fails_if_the_only_link_is_to_the_revoked_node(local_mesh, run_on_node, node_id):
    local_mesh.start_nodes(LEAF, THIEF)
    wait_until(lambda: local_mesh.get_status(node_id)["neighbor_count"] == 1)
    order_path = local_mesh.network / "revoke.order"

    result = run_on_node(node_id, "submit", order_path, "--timeout=4", expected_status=1)

    assert result.stdout == ""
    assert f"only node {node_id}" in result.stderr and "another node" in result.stderr


def test_node_with_a_corrupt_order_takes_no_key_until_it_is_repaired(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    order = (local_mesh.network / "revoke.order").read_text()
    run_on_node(RELAY, "submit", order)
    for node_id in (PUMP, RELAY):
        local_mesh.stop_node(node_id)
    flash_path = local_mesh.get_data_directory(RELAY) / "flash.bin"
    image = bytearray(flash_path.read_bytes())
    image[image.index(base64.b64decode(order.partition(":")[2])) + 40] ^= 1
    flash_path.write_bytes(image)

    local_mesh.start_nodes(RELAY, THIEF)
    wait_until(lambda: local_mesh.get_status(RELAY)["drop_counts"]["revoked"] >= 2)
    assert local_mesh.get_status(RELAY)["neighbor_count"] == 0
    assert local_mesh.get_status(RELAY)["key_id"] is None
    assert "lacks an order" in run_on_node(RELAY, "status").stdout

    local_mesh.start_nodes(PUMP)
    wait_until(lambda: local_mesh.get_status(RELAY)["key_id"])
    assert local_mesh.get_status(RELAY)["revoked_count"] == 1


def test_order_excludes_while_the_pump_cannot_store_it(station, local_mesh, run_on_node):
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"before the theft", source=THIEF)
    station.start_server()
    process_id = local_mesh.nodes[PUMP].pid
    limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    result = run_on_node(PUMP, "submit", local_mesh.network / "revoke.order", expected_status=1)
    run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=2", expected_status=1)
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)

    station.deliver_readings(b"honest")
    assert station.get_reading_texts() == ["before the theft", "honest"]
    assert "another node" in result.stderr


def restore_pump(station, backup_directory):
    station.mesh.stop_node(PUMP)
    station.erase_directory()
    shutil.copytree(backup_directory, station.directory)
    station.mesh.start_nodes(PUMP)


@pytest.mark.parametrize("is_plain_copy", [False, True])
def test_restored_pump_does_not_serve_a_thief(
    station, local_mesh, run_on_node, tmp_path, is_plain_copy
):
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"before the theft", source=THIEF)
    station.start_server()
    if is_plain_copy:
        local_mesh.stop_node(PUMP)
        shutil.copytree(station.directory, tmp_path / "backup", ignore=lambda *_: ["node.sock"])
        local_mesh.start_nodes(PUMP)
        assert not local_mesh.get_status(PUMP)["restored"]
    else:
        station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    for node_id in (RELAY, THIEF):
        local_mesh.stop_node(node_id)
    shutil.rmtree(local_mesh.get_data_directory(THIEF))  # It forgets the order, if it heard it.

    restore_pump(station, tmp_path / "backup")
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP, THIEF)
    wait_until(lambda: local_mesh.get_status(THIEF)["routes"])
    local_mesh.connect_client(PUMP).send_message(b"command", THIEF)
    run_on_node(THIEF, "send", "stolen", "--wait", "--timeout=8", expected_status=1)
    assert "restore_unconfirmed" in station.get_alarms()

    local_mesh.start_nodes(RELAY, LEAF)
    station.deliver_readings(b"honest")
    assert station.get_reading_texts() == ["before the theft", "honest"]
    assert local_mesh.connect_client(THIEF).read_inbox() == []
    assert "restore_unconfirmed" not in station.get_alarms()


@pytest.mark.parametrize("is_plain_copy", [False, True])
def test_restore_revives_no_token(station, local_mesh, tmp_path, is_plain_copy):
    def read_tokens():
        station.start_server()
        station.stop_server()
        return {(station.directory / name).read_text() for name in ("http.token", "mqtt.token")}

    old_tokens = read_tokens()
    local_mesh.stop_node(PUMP)
    if is_plain_copy:
        shutil.copytree(station.directory, tmp_path / "backup", ignore=lambda *_: ["node.sock"])
    else:
        station.run_command("backup", tmp_path / "backup")
        assert not list(tmp_path.glob("backup/*.token"))
    local_mesh.start_nodes(PUMP)
    assert read_tokens() == old_tokens

    restore_pump(station, tmp_path / "backup")

    new_tokens = read_tokens()
    assert not new_tokens & old_tokens
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    assert read_tokens() == new_tokens


def test_operator_confirms_a_restored_pump_with_one_node(
    station, local_mesh, run_on_node, tmp_path
):
    station.run_command("backup", tmp_path / "backup")
    restore_pump(station, tmp_path / "backup")
    assert "fieldmesh confirm-restore" in run_on_node(PUMP, "status").stdout

    run_on_node(PUMP, "confirm-restore")

    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"confirmed")


def test_replaced_and_reassigned_devices_withhold_the_answer(station, local_mesh):
    station.start_server()
    station.post_json("orders", order=(local_mesh.network / "revoke.order").read_text())
    station.deliver_readings(b"epoch 1")
    station.update_site(LEAF, pump_id=49)  # A move that is only planned.
    lockout = station.get_json("lockout")
    assert [device["id"] for device in lockout["unconfirmed_controllers"]] == [LEAF]

    station.update_site(LEAF, spare=True)
    assert station.get_json("lockout")["answer"] == "Yes"
    station.update_site(RELAY, replaced_ids=[77])
    assert station.get_json("lockout")["answer"] == "No"
    assert not station.get_json("rotation")["complete"]


class Farm:
    """Runs commands in the directory of a mesh with FARM_ROSTER."""

    def __init__(self, run_fieldmesh, directory):
        self.run_fieldmesh = run_fieldmesh
        self.directory = directory

    def run_command(self, command, expected_status=0):
        environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test farm"}
        return self.run_fieldmesh(
            *command.split(), cwd=self.directory, env=environment, expected_status=expected_status
        ).stdout

    def revoke_device(self, node_id):
        self.run_command(f"revoke {node_id} --yes --output {node_id}.order")
        self.run_command(f"submit {node_id}.order -s mesh/nodes/11")

    def deliver_readings(self, *node_ids):
        for node_id in node_ids:
            self.run_command(f"send reading --wait --timeout=110 -s mesh/nodes/{node_id}")

    def query_lockout(self, pump_id, options="", expected_status=0):
        command = f"lockout -s mesh/nodes/{pump_id} --sites identities/sites.json {options}"
        return self.run_command(command, expected_status)

    def wait_for_unconfirmed(self, pump_id, expected_ids):
        """Returns the unconfirmed devices, and fails if the answer is Yes meanwhile."""

        def find_expected_devices():
            lockout = json.loads(self.query_lockout(pump_id, "--json", expected_status=1))
            devices = lockout["unconfirmed_pumps"] + lockout["unconfirmed_controllers"]
            return {device["id"] for device in devices} == expected_ids and devices

        return wait_until(find_expected_devices)


@pytest.fixture
def farm(run_fieldmesh):
    with tempfile.TemporaryDirectory() as directory:
        (Path(directory) / "roster.csv").write_text(FARM_ROSTER)
        instance = Farm(run_fieldmesh, directory)
        instance.run_command("authority init")
        instance.run_command("provision roster.csv")
        instance.run_command("cluster up --identities identities")
        instance.deliver_readings(11, 12, 21, 31, 32)
        assert "Up to date" in instance.query_lockout(1, "--wait")
        yield instance
        instance.run_command("cluster down")


def test_every_pump_says_yes_only_after_a_cut_off_region_has_returned(farm):
    assert "Up to date" in farm.query_lockout(2, "--wait")  # It too has seen every device.
    farm.run_command("cluster cut 3 31 32")
    farm.revoke_device(12)
    farm.deliver_readings(11, 21, 31, 32)
    for pump_id in (1, 2):
        devices = farm.wait_for_unconfirmed(pump_id, {3, 31, 32})
        assert all(device["last_seen_us"] for device in devices)
    text = farm.query_lockout(1, expected_status=1)
    assert "pump 3 (East)" in text and "controller 32 (Summit) of pump 3" in text

    farm.run_command("cluster heal")
    wait_until(lambda: json.loads(farm.run_command("status --json -s mesh/nodes/32"))["epoch"])
    farm.deliver_readings(31, 32)
    for pump_id in (1, 2, 3):
        assert "locked out device 12 (Ford)" in farm.query_lockout(pump_id, "--wait")

    farm.run_command("cluster stop 1")
    farm.run_command("cluster start 1")
    assert farm.query_lockout(1, "12 --wait").startswith("Yes")
    assert farm.query_lockout(1, "12 21", expected_status=1).startswith("No. ")


def test_pump_that_has_just_been_cut_off_does_not_answer_for_the_farm(farm):
    farm.run_command("cluster cut 3 31 32")
    farm.revoke_device(12)

    assert "pump 1 (West): unreachable" in farm.query_lockout(3, expected_status=1)
    assert "lacks the revocation of device 12" in farm.query_lockout(3, "12", expected_status=1)


def test_spare_is_counted_from_its_installation(farm):
    assert json.loads(farm.query_lockout(1, "--json"))["spare_count"] == 1

    order = farm.run_command("replace 12 --with 40 --spare --yes").strip()
    assert farm.query_lockout(1, expected_status=1).startswith("No. ")
    farm.run_command(f"submit {order} -s mesh/nodes/11")
    farm.deliver_readings(11, 21, 31, 32)

    farm.wait_for_unconfirmed(1, {40})


def test_controllers_of_a_revoked_pump_are_still_counted(farm):
    farm.run_command("cluster cut 31 32")
    farm.revoke_device(3)
    farm.revoke_device(32)
    farm.deliver_readings(11, 12, 21)

    for pump_id in (1, 2):
        (device,) = farm.wait_for_unconfirmed(pump_id, {31})
        assert (device["site"], device["pump"]) == ("Hill", 3)


def test_moved_controller_is_confirmed_by_its_new_pump(farm):
    order = farm.run_command("move 32 --to 2 --yes").strip()
    farm.run_command(f"submit {order} -s mesh/nodes/11")
    farm.revoke_device(12)
    command = "status --json -s mesh/nodes/32"
    wait_until(lambda: json.loads(farm.run_command(command))["revoked_count"])
    farm.deliver_readings(11, 21, 31, 32)

    assert "4 of 4 controllers" in farm.query_lockout(1, "--wait")

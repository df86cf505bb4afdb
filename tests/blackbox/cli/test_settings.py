"""`fieldmesh config` delivers durable settings, and shows what is desired and what is reported."""

import json
import shutil
import signal
from contextlib import closing

import pytest
from cli import test_valves
from support.database_damage import flip_bit_in_value
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until

device = test_valves.device


def show_settings(run_on_node, controller=RELAY):
    text = run_on_node(PUMP, "config", "show", "--controller", controller, "--json").stdout
    [entry] = json.loads(text)["controllers"]
    return entry["state"], entry["desired"], entry["reported"]


def read_local_settings(mesh, node_id=RELAY):
    with closing(mesh.connect_client(node_id)) as client:
        return client.call_method("config_show")["settings"]


def erase_disk(mesh, node_id):
    mesh.stop_node(node_id)
    shutil.rmtree(mesh.get_data_directory(node_id))
    mesh.start_nodes(node_id)


def test_settings_survive_restarts_and_an_empty_disk_at_either_end(station, run_on_node):
    mesh = station.mesh
    station.deliver_readings(b"first contact")
    run_on_node(PUMP, "config", "set", "-c", RELAY, "reading_interval_s=5m", "dry=-7", "--wait")
    first = {"dry": -7, "reading_interval_s": 300}
    assert show_settings(run_on_node) == ("applied", first, first)
    assert run_on_node(RELAY, "config", "show").stdout == "dry=-7 reading_interval_s=300\n"

    mesh.stop_node(RELAY)
    run_on_node(PUMP, "config", "unset", "-c", RELAY, "dry", "--wait", "--timeout=2",
                expected_status=1)
    mesh.stop_node(PUMP)
    mesh.start_nodes(RELAY)
    assert read_local_settings(mesh) == first
    mesh.stop_node(RELAY)
    mesh.start_nodes(PUMP)
    second = {"reading_interval_s": 300}
    assert show_settings(run_on_node) == ("pending", second, first)

    mesh.start_nodes(RELAY)
    wait_until(lambda: show_settings(run_on_node) == ("applied", second, second))
    erase_disk(mesh, RELAY)
    wait_until(lambda: read_local_settings(mesh) == second)
    erase_disk(mesh, PUMP)
    station.deliver_readings(b"after the loss")
    wait_until(lambda: show_settings(run_on_node) == ("applied", second, second))


def test_block_is_set_and_shown_on_the_command_line_and_over_http(station, run_on_node):
    for node_id, block in ((RELAY, "North"), (LEAF, "North"), (THIEF, "South")):
        station.update_site(node_id, site=f"Site {node_id}", block=block)
    station.start_server()
    sites = ("--sites", station.site_list_path)
    run_on_node(PUMP, "config", "set", "--block=north", "dry=30", *sites)
    wait_until(lambda: station.get_json("config?block=North")["counts"].get("applied"))
    text = run_on_node(PUMP, "config", "show", "--block=North", *sites).stdout
    assert text.splitlines()[3:] == [
        f"Controller {LEAF} (Site {LEAF}): pending", "  desired   dry=30", "  reported  unknown"]

    station.post_json("config", block="South", settings="wet=80")
    station.post_json(f"controllers/{LEAF}/config", settings="dry=,wet=70")
    station.mesh.start_nodes(LEAF, THIEF)
    wait_until(lambda: station.get_json("config")["counts"] == {"applied": 3})
    assert [read_local_settings(station.mesh, node_id) for node_id in (RELAY, LEAF, THIEF)] == [
        {"dry": 30}, {"wet": 70}, {"wet": 80}]
    [entry] = station.get_json(f"controllers/{LEAF}/config")["controllers"]
    assert entry["reported"] == {"wet": 70}

    station.post_json("config", 400, settings="wet=1")
    station.post_json("config", 400, all=True, settings="wet=much")
    station.post_json("config", 404, block="West", settings="wet=1")
    station.post_json("controllers/99/config", 404, settings="wet=1")
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    refusal = run_on_node(PUMP, "config", "set", "-c", THIEF, "wet=1", *sites, expected_status=1)
    assert "revoked" in refusal.stderr
    assert show_settings(run_on_node, THIEF)[:2] == ("revoked", {"wet": 80})


@pytest.mark.parametrize(
    ("settings", "status", "message"),
    [
        (["a=1", "Dry=1"], 2, "lowercase"),
        (["a=1", "dry"], 2, "NAME=VALUE"),
        (["a=1", "dry="], 2, "config unset"),
        (["a=1", "dry=2147483648"], 2, "expected an integer"),
        (["a=1", "reading_interval_s=0"], 2, "from 1 to 86400"),
        (["a=1,b=2"], 2, "comma"),
        (["a=1", "a=2"], 2, "twice"),
        ([f"{name}=1" for name in "abcdefg"], 1, "at most 6 settings"),
    ],
)
def test_bad_input_changes_nothing(station, run_on_node, settings, status, message):
    station.deliver_readings(b"first contact")
    result = run_on_node(PUMP, "config", "set", "-c", RELAY, *settings, expected_status=status)
    assert message in result.stderr
    assert show_settings(run_on_node) == ("applied", {}, {})


def test_change_of_all_omits_a_revoked_controller(station, run_on_node):
    station.mesh.start_nodes(LEAF)
    station.update_site(THIEF, block="South")
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    change = ("config", "set", "dry=30", "--json", "--sites", station.site_list_path)
    result = json.loads(run_on_node(PUMP, *change, "--all", "--wait").stdout)
    assert [entry["controller"] for entry in result["controllers"]] == [RELAY, LEAF]
    result = json.loads(run_on_node(PUMP, *change, "--block=South", expected_status=1).stdout)
    assert result["counts"] == {"revoked": 1}


def test_damaged_row_drops_only_its_own_pending_settings(station, run_on_node):
    mesh = station.mesh
    mesh.start_nodes(LEAF)
    for node_id in (LEAF, RELAY):
        station.deliver_readings(b"first contact", source=node_id)
        mesh.stop_node(node_id)
    run_on_node(PUMP, "config", "set", "--controller", RELAY, "damaged_name=1")
    run_on_node(PUMP, "config", "set", "--controller", LEAF, "intact_name=2")
    mesh.stop_node(PUMP, signal.SIGTERM)
    flip_bit_in_value(station.directory / "station.db", b"damaged_name", 0)
    mesh.start_nodes(PUMP, RELAY, LEAF)
    wait_until(lambda: read_local_settings(mesh, LEAF) == {"intact_name": 2})
    assert show_settings(run_on_node)[:2] == ("refused", {})
    run_on_node(PUMP, "config", "set", "--controller", RELAY, "damaged_name=1", "--wait")


def test_local_socket_refuses_settings_for_the_pump_itself(station, run_on_node):
    station.deliver_readings(b"first contact")
    pump = station.mesh.connect_client(PUMP)
    pump.write_request("config_set", controllers=f"{RELAY},{PUMP}", settings="wet=1")
    assert pump.read_object()["error"]["code"] == "invalid_destination"
    assert show_settings(run_on_node) == ("applied", {}, {})


def test_field_device_follows_the_reading_interval(local_mesh, run_on_node, device):
    device.process.terminate()
    device.process.wait()
    pump = local_mesh.connect_client(PUMP)
    (local_mesh.directory / "sensor").write_text("dry")
    local_mesh.start_process(*device.process.args, "--interval=3600")
    wait_until(lambda: b"dry" in pump.read_inbox())
    run_on_node(PUMP, "config", "set", "-c", RELAY, "reading_interval_s=1", "--wait")
    wait_until(lambda: pump.read_inbox().count(b"dry") >= 4)

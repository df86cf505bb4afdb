"""Controllers follow a signed order to another pump, with no change on the devices."""

import json
import shutil
import time

from support import two_pump_farm
from support.local_mesh import LEAF, PUMP, RELAY, wait_until
from support.local_station import LocalStation
from support.two_pump_farm import OLD_PUMP, SUCCESSOR, open_valve

provisioned_network = two_pump_farm.provisioned_network


def test_stolen_pump_is_replaced_with_no_lost_reading(local_mesh, run_fieldmesh, run_on_node):
    local_mesh.start_nodes(RELAY, LEAF, OLD_PUMP)
    controller = local_mesh.connect_client(RELAY)
    controller.await_message(controller.send_message(b"delivered", OLD_PUMP), OLD_PUMP)
    local_mesh.stop_node(OLD_PUMP)
    queued_id = controller.send_message(b"queued", OLD_PUMP)
    waiter = local_mesh.connect_client(RELAY)
    waiter.write_request("await", destination=OLD_PUMP, message_id=queued_id)

    order = run_fieldmesh("replace", OLD_PUMP, "--with", SUCCESSOR, "--yes").stdout
    run_on_node(LEAF, "submit", order)
    wait_until(lambda: local_mesh.get_status(RELAY)["revoked_count"])
    sent = controller.call_method("send", payload=b"after the order".hex(), destination=OLD_PUMP)
    assert (sent["destination"], sent["receiver"]) == (OLD_PUMP, SUCCESSOR)
    local_mesh.start_nodes(OLD_PUMP, SUCCESSOR)

    assert waiter.read_object()["result"]["state"] == "acknowledged"
    readings = local_mesh.connect_client(SUCCESSOR).read_inbox(follow=True, limit=3)
    assert readings == [b"delivered", b"queued", b"after the order"]
    assert local_mesh.connect_client(OLD_PUMP).read_inbox() == [b"delivered"]
    open_valve(run_on_node, SUCCESSOR)

    local_mesh.stop_node(RELAY)
    shutil.rmtree(local_mesh.get_data_directory(RELAY))
    local_mesh.start_nodes(RELAY)
    run_on_node(RELAY, "send", "from an empty disk", "--wait")
    assert local_mesh.get_status(RELAY)["pump"] == SUCCESSOR


def test_dead_pumps_controllers_move_and_return(local_mesh, run_fieldmesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY, LEAF, OLD_PUMP)
    station = LocalStation(local_mesh)
    station.start_server()
    open_valve(run_on_node, OLD_PUMP)
    for node_id in (OLD_PUMP, LEAF):
        local_mesh.stop_node(node_id)
    controller = local_mesh.connect_client(RELAY)
    queued_id = controller.send_message(b"queued", OLD_PUMP)

    run_on_node(PUMP, "submit", run_fieldmesh("move", OLD_PUMP, "--to", PUMP, "--yes").stdout)
    assert controller.await_message(queued_id, OLD_PUMP) == "acknowledged"
    assert station.get_reading_texts() == ["queued"]
    subscriber = local_mesh.connect_client(RELAY)
    subscriber.write_request("subscribe")
    while (completed := subscriber.read_events_until("settled")[-1])["message_id"] != queued_id:
        pass
    assert (completed["destination"], completed["receiver"]) == (OLD_PUMP, PUMP)
    assert not controller.call_method("valve_state")["open"]
    open_valve(run_on_node, PUMP)
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    assert f"({LEAF})" in station.get_alarms()["moves_pending"]
    local_mesh.stop_node(PUMP)
    assert f"({LEAF})" in station.get_alarms()["moves_pending"]
    station.stop_server()
    local_mesh.start_nodes(PUMP)
    station.start_server()
    assert f"({LEAF})" in station.get_alarms()["moves_pending"]
    station.post_json(f"controllers/{LEAF}/valve", action="close")
    local_mesh.start_nodes(LEAF)
    run_on_node(LEAF, "send", "was off", "--wait")
    wait_until(lambda: "moves_pending" not in station.get_alarms())

    local_mesh.start_nodes(OLD_PUMP)
    run_on_node(RELAY, "submit", run_fieldmesh("move", OLD_PUMP, "--back", "--yes").stdout)
    run_on_node(RELAY, "send", "back", "--wait")
    readings = local_mesh.connect_client(OLD_PUMP).read_inbox()
    assert b"back" in readings and b"queued" not in readings
    assert f"Valve {RELAY}: closed." in run_on_node(OLD_PUMP, "valve", "status", RELAY).stdout
    wait_until(lambda: "fail-safe" in run_on_node(OLD_PUMP, "valve", "status", RELAY).stdout)
    run_on_node(PUMP, "valve", "close", RELAY, expected_status=2)
    open_valve(run_on_node, OLD_PUMP)


def test_one_command_closes_the_valves_of_several_pumps(local_mesh, run_fieldmesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY, LEAF, OLD_PUMP)
    run_on_node(LEAF, "submit", run_fieldmesh("move", RELAY, "--to", PUMP, "--yes").stdout)
    wait_until(lambda: all(local_mesh.get_status(node_id)["epoch"] for node_id in (PUMP, OLD_PUMP)))
    sites_option = "--sites=identities/sites.json"

    def close_all(*pump_ids, expected_status):
        sockets = [f"--socket={local_mesh.get_data_directory(pump_id)}" for pump_id in pump_ids]
        arguments = ["valve", "close", "--all", "--wait", "--json", sites_option, *sockets]
        result = json.loads(run_fieldmesh(*arguments, expected_status=expected_status).stdout)
        return result["counts"], [pump["pump"] for pump in result["remaining_pumps"]]

    open_valve(run_on_node, PUMP)
    assert ": unknown." in run_on_node(OLD_PUMP, "valve", "status", RELAY, sites_option).stdout
    run_on_node(PUMP, "valve", "status", LEAF, sites_option, expected_status=2)
    assert close_all(OLD_PUMP, expected_status=1) == ({"applied": 1, "remaining": 1}, [PUMP])
    assert close_all(OLD_PUMP, PUMP, expected_status=0) == ({"applied": 2}, [])
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"

    open_valve(run_on_node, PUMP)
    local_mesh.stop_node(OLD_PUMP)
    expected = ({"applied": 1, "remaining": 1}, [OLD_PUMP])
    assert close_all(OLD_PUMP, PUMP, expected_status=1) == expected
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"


def test_open_that_waited_during_a_move_is_superseded(local_mesh, run_fieldmesh, run_on_node):
    local_mesh.start_nodes(LEAF, OLD_PUMP)
    delayed_client = local_mesh.connect_client(OLD_PUMP)
    for destination in (["--to", PUMP], ["--back"]):
        order = run_fieldmesh("move", OLD_PUMP, *destination, "--yes").stdout
        run_on_node(OLD_PUMP, "submit", order)
    time.sleep(1)

    # The wait counts from before the connection.
    parameters = {"controller": LEAF, "duration_s": 60, "waited_ms": 0}
    delayed_client.write_request("valve_open", **parameters)
    assert delayed_client.read_object().get("error", {}).get("code") == "superseded"
    local_mesh.connect_client(OLD_PUMP).call_method("valve_open", **parameters)

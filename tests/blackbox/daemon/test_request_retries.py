"""Requests that are retried with their id at a pump that does not know it."""

import shutil
from contextlib import closing

from support.local_mesh import PUMP, RELAY, wait_until


def test_message_retried_after_a_lost_pump_disk_is_delivered_once(local_mesh):
    local_mesh.start_nodes(RELAY)
    for _ in range(2):
        local_mesh.start_nodes(PUMP)
        pump = local_mesh.connect_client(PUMP)
        result = pump.call_method("send", destination=RELAY, payload="aa" * 200, request_id="a")
        assert pump.await_message(result["message_id"], RELAY) == "acknowledged"
        local_mesh.stop_node(PUMP)
        shutil.rmtree(local_mesh.get_data_directory(PUMP))

    assert local_mesh.connect_client(RELAY).read_inbox() == [b"\xaa" * 200]


def run_command(mesh, method, **parameters):
    """Returns the final state of a valve command for RELAY."""
    with closing(mesh.connect_client(PUMP)) as pump:
        message_id = pump.call_method(method, controller=RELAY, **parameters)["message_id"]

        def get_final_state():
            status = pump.call_method("valve_status", controller=RELAY, message_id=message_id)
            state = status["commands"][0]["state"]
            return state not in ("queued", "stored") and state

        return wait_until(get_final_state)


def erase_pump_disk(mesh):
    mesh.stop_node(PUMP)
    shutil.rmtree(mesh.get_data_directory(PUMP))
    mesh.start_nodes(PUMP)


def test_close_retried_after_a_lost_pump_disk_leaves_a_later_opening(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    assert run_command(local_mesh, "valve_close", request_id="a") == "applied"
    erase_pump_disk(local_mesh)
    assert run_command(local_mesh, "valve_open", duration_s=600) == "applied"
    assert run_command(local_mesh, "valve_close", request_id="a") == "duplicate"
    assert local_mesh.connect_client(RELAY).call_method("valve_state")["open"]


def test_valve_ids_that_the_flash_has_evicted_do_not_run_again(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    assert run_command(local_mesh, "valve_open", duration_s=600, request_id="open") == "applied"
    assert run_command(local_mesh, "valve_close", request_id="close") == "applied"
    pump, relay = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)
    for index in range(300):
        pump.call_method("valve_close", controller=RELAY, request_id=str(index))
    assert run_command(local_mesh, "valve_close") == "applied"
    for _ in range(3):
        message_ids = [relay.send_message(bytes(200)) for _ in range(500)]
        assert relay.await_message(message_ids[-1]) == "acknowledged"
    local_mesh.stop_node(RELAY)
    erase_pump_disk(local_mesh)
    local_mesh.start_nodes(RELAY)
    wait_until(lambda: local_mesh.get_status(PUMP)["last_inbox_cursor"] > 1000)

    assert run_command(local_mesh, "valve_open", duration_s=600, request_id="open") == "duplicate"
    assert run_command(local_mesh, "valve_open", duration_s=600, request_id="new") == "applied"
    assert run_command(local_mesh, "valve_close", request_id="close") == "duplicate"
    assert local_mesh.connect_client(RELAY).call_method("valve_state")["open"]


def test_message_id_that_the_flash_has_evicted_is_not_delivered_again(local_mesh):
    def send_requests(indexes):
        pump = local_mesh.connect_client(PUMP)
        for index in indexes:
            payload = bytes([index]) * 200
            result = pump.call_method(
                "send", destination=RELAY, payload=payload.hex(), request_id=str(index)
            )
        assert pump.await_message(result["message_id"], RELAY) == "acknowledged"
        return [payload[0] for payload in local_mesh.connect_client(RELAY).read_inbox()]

    local_mesh.start_nodes(PUMP, RELAY)
    for first_index in range(0, 250, 50):
        send_requests(range(first_index, first_index + 50))
    local_mesh.stop_node(RELAY)
    erase_pump_disk(local_mesh)
    local_mesh.start_nodes(RELAY)
    assert send_requests([0, 16, 17, 100, 249, 250]) == list(range(251))

"""Requests that are retried with their id at a pump that does not know it."""

import shutil

from local_mesh import PUMP, RELAY, wait_until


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


def test_close_retried_after_a_lost_pump_disk_leaves_a_later_opening(local_mesh):
    def run_command(method, **parameters):
        pump = local_mesh.connect_client(PUMP)
        message_id = pump.call_method(method, controller=RELAY, **parameters)["message_id"]

        def get_final_state():
            status = pump.call_method("valve_status", controller=RELAY, message_id=message_id)
            state = status["commands"][0]["state"]
            return state not in ("queued", "stored") and state

        return wait_until(get_final_state)

    local_mesh.start_nodes(PUMP, RELAY)
    assert run_command("valve_close", request_id="a") == "applied"
    local_mesh.stop_node(PUMP)
    shutil.rmtree(local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP)
    assert run_command("valve_open", duration_s=600) == "applied"
    assert run_command("valve_close", request_id="a") == "duplicate"
    assert local_mesh.connect_client(RELAY).call_method("valve_state")["open"]

"""Requests that are retried with their id at a pump that does not know it."""

import shutil

from local_mesh import PUMP, RELAY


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

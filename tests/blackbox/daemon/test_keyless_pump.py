"""A pump whose disk has refused an order has no key, so it cannot send a close."""

import os
import resource
import shutil

from support.local_mesh import PUMP, RELAY, wait_until


def test_unstored_close_waits_for_the_key_and_is_not_reported_as_sent(
    local_mesh, run_fieldmesh, run_on_node, tmp_path
):
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    run_fieldmesh(
        *("rotate", "--authority=own", "--output=rotation.order"),
        cwd=tmp_path,
        env=os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"},
    )
    local_mesh.start_nodes(PUMP, RELAY)
    pump, controller = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)
    pump.call_method("valve_open", controller=RELAY, duration_s=3600)
    wait_until(lambda: controller.call_method("valve_state")["open"])
    process_id = local_mesh.nodes[PUMP].pid
    limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    run_on_node(PUMP, "submit", tmp_path / "rotation.order", expected_status=1)
    assert local_mesh.get_status(PUMP)["key_id"] is None

    pump.write_request("valve_close", controller=RELAY)
    error = pump.read_object()["error"]

    assert error["code"] == "storage_failure"
    assert "may not arrive" in error["message"]
    assert controller.call_method("valve_state")["open"]
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)
    wait_until(lambda: not controller.call_method("valve_state")["open"])

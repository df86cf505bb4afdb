"""`submit` names only nodes that confirm the order during that request."""

import json
import shutil

from support.local_mesh import LEAF, PUMP, RELAY


def test_repeated_submit_omits_a_neighbor_that_has_lost_its_disk(local_mesh, run_on_node):
    def submit_order(**options):
        order_path = local_mesh.network / "revoke.order"
        return run_on_node(RELAY, "submit", order_path, "--json", **options)

    local_mesh.start_nodes(RELAY, LEAF)
    assert json.loads(submit_order().stdout)["stored_by"] == [LEAF]
    local_mesh.stop_node(LEAF)
    shutil.rmtree(local_mesh.get_data_directory(LEAF))

    assert "only node 2 holds the order" in submit_order(expected_status=1).stderr

    local_mesh.start_nodes(PUMP)
    assert json.loads(submit_order(timeout=60).stdout)["stored_by"] == [PUMP]

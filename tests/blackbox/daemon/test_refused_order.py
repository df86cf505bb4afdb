"""An order that the disk refuses takes effect by itself once the disk works again."""

import os
import resource
import shutil

from support.local_mesh import PUMP, RELAY, THIEF, wait_until


def test_large_order_is_stored_after_the_disk_has_recovered(
    local_mesh, run_fieldmesh, run_on_node, tmp_path
):
    shutil.copytree(local_mesh.network / "own", tmp_path / "own")
    revoked_ids = [THIEF, *range(1000, 3000)]
    run_fieldmesh(
        *("revoke", "--yes", "--allow-unknown", "--authority=own", "--output=large.order"),
        *revoked_ids,
        cwd=tmp_path,
        env=os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"},
    )
    local_mesh.start_nodes(PUMP, RELAY)
    process_id = local_mesh.nodes[RELAY].pid
    limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    run_on_node(RELAY, "submit", tmp_path / "large.order", expected_status=1)
    assert local_mesh.get_status(RELAY)["key_id"] is None

    resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)

    run_on_node(RELAY, "send", "reading", "--wait", "--timeout=60")
    wait_until(lambda: local_mesh.get_status(PUMP)["revoked_count"] == len(revoked_ids))

"""A standby gets no report when a guest's image changes, so it counts no guests."""

from pathlib import Path

from station.test_failover import fail_over
from support import two_pump_farm
from support.local_mesh import PUMP

provisioned_network = two_pump_farm.provisioned_network


def test_standby_counts_only_its_own_controllers(station, local_mesh, run_on_node, run_fieldmesh):
    Path("code.bin").write_bytes(b"code")
    run_fieldmesh("firmware", "sign", "code.bin", "--board=box", "--version=2.0", "--output=image")
    run_on_node(PUMP, "firmware", "stage", "image")
    fail_over(local_mesh, station, run_on_node)
    assert station.get_json("controllers")["rows"]
    progress = station.get_json("firmware")
    assert progress["image"]["version"] == "2.0" and progress["controller_count"] == 0

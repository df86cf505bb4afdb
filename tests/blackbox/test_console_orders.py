"""The console's answer to an order of an outdated authority, on a farm with two pumps."""

import shutil

import test_console
import test_group_coverage
from local_mesh import PUMP
from test_console import open_console, submit_order
from test_group_coverage import FOREIGN, OTHER_PUMP, OWN, SPARE

browser = test_console.browser
provisioned_network = test_group_coverage.provisioned_network


def test_order_whose_revocation_is_stored_is_not_called_refused(
    browser, station, run_fieldmesh, run_on_node, tmp_path
):
    shutil.copytree("authority", "copy")
    run_fieldmesh("move", FOREIGN, "--to", PUMP, "--yes", "--authority=copy", "--output=move.order")
    run_on_node(PUMP, "submit", tmp_path / "move.order", "--timeout=60")
    run_fieldmesh("move", OWN, "--to", OTHER_PUMP, "--yes")
    run_fieldmesh("revoke", SPARE, "--yes")
    order = run_fieldmesh("rotate", "--cumulative", "--yes").stdout.strip()
    open_console(browser, station)
    submit_order(browser, order, "Partly applied: the order's revocations are in force")
    assert station.mesh.get_status(PUMP)["revoked_count"] == 1

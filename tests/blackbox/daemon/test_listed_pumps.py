"""A pump takes its unheard controllers from the site list, or from the table's history."""

import shutil

import pytest
from support import two_pump_farm
from support.local_mesh import LEAF, RELAY
from support.two_pump_farm import OLD_PUMP

provisioned_network = two_pump_farm.provisioned_network


@pytest.mark.parametrize("has_site_list", [True, False])
def test_end_of_a_move_to_the_own_pump_keeps_its_commands(
    local_mesh, run_fieldmesh, run_on_node, has_site_list
):
    local_mesh.start_nodes(OLD_PUMP, LEAF)
    local_mesh.stop_node(OLD_PUMP)
    if has_site_list:
        shutil.copy("identities/sites.json", local_mesh.get_data_directory(OLD_PUMP))
    local_mesh.start_nodes(OLD_PUMP)
    for destination in (["--to", OLD_PUMP], ["--back"]):
        run_on_node(OLD_PUMP, "submit", run_fieldmesh("move", RELAY, *destination, "--yes").stdout)
    message_id = local_mesh.connect_client(OLD_PUMP).send_message(b"command", RELAY)
    local_mesh.stop_node(OLD_PUMP)
    local_mesh.start_nodes(OLD_PUMP, RELAY)

    assert local_mesh.connect_client(OLD_PUMP).await_message(message_id, RELAY) == "acknowledged"

"""Settings follow a controller that is moved to another pump and back."""

import json

from cli.test_settings import read_local_settings
from support import two_pump_farm
from support.local_mesh import LEAF, PUMP, RELAY, wait_until
from support.two_pump_farm import OLD_PUMP

provisioned_network = two_pump_farm.provisioned_network

EVICTING_NAME_COUNT = 7


def test_pending_setting_survives_a_move_and_a_return(local_mesh, run_fieldmesh, run_on_node):
    def move_relay(file_name, *arguments):
        run_fieldmesh("move", RELAY, *arguments, "--yes", "--output", file_name)
        run_on_node(OLD_PUMP, "submit", file_name)

    def run_config_command(pump_id, *arguments):
        options = ("--controller", RELAY, "--sites=identities/sites.json")
        return run_on_node(pump_id, "config", *arguments, *options).stdout

    def find_applied_entry():
        [entry] = json.loads(run_config_command(OLD_PUMP, "show", "--json"))["controllers"]
        return entry if entry["state"] == "applied" else None

    local_mesh.start_nodes(PUMP, RELAY, LEAF, OLD_PUMP)
    run_on_node(RELAY, "send", "first contact", "--wait")
    local_mesh.stop_node(RELAY)
    run_config_command(OLD_PUMP, "set", "dry=30")
    move_relay("away.order", "--to", PUMP)
    local_mesh.start_nodes(RELAY)
    run_on_node(RELAY, "send", "after the move", "--wait")
    for index in range(EVICTING_NAME_COUNT):
        run_config_command(PUMP, "set", f"name_{index}=1", "--wait")
        run_config_command(PUMP, "unset", f"name_{index}", "--wait")
    move_relay("back.order", "--back")
    entry = wait_until(find_applied_entry)
    assert entry["desired"] == {"dry": 30}
    assert read_local_settings(local_mesh, RELAY) == {"dry": 30}

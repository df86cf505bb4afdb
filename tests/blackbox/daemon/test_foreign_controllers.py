"""Commands on a pump's local socket for a controller of another pump."""

import shutil
import time

import pytest
from support import two_pump_farm
from support.local_mesh import LEAF, PUMP, RELAY, wait_until
from support.two_pump_farm import OLD_PUMP, ROSTER

provisioned_network = two_pump_farm.provisioned_network

# For the other pump to report a confirmation that has followed its first summary.
SUMMARY_DELAY_S = 5


def test_open_for_another_pumps_controller_expires_without_a_site_list(local_mesh):
    """A limit: a summary alone may be outdated, so the controller may yet be this pump's."""
    local_mesh.start_nodes(PUMP, RELAY, LEAF, OLD_PUMP)
    pump = local_mesh.connect_client(PUMP)
    wait_until(lambda: [RELAY, OLD_PUMP] in pump.call_method("heard_devices")["devices"])
    command = pump.call_method("valve_open", controller=RELAY, duration_s=600, expiry_s=2)
    pump.call_method("await", destination=RELAY, message_id=command["message_id"])
    status = pump.call_method("valve_status", controller=RELAY)
    assert status["commands"][0]["state"] == "expired"
    assert status["valve_state"]["position"] == "unknown"
    assert not local_mesh.connect_client(RELAY).call_method("valve_state")["open"]


def test_commands_fail_once_the_other_pump_reports_the_controller(
    local_mesh, run_fieldmesh, run_on_node
):
    def list_states():
        commands = pump.call_method("valve_status", controller=RELAY)["commands"]
        return [command["state"] for command in commands]

    local_mesh.get_data_directory(PUMP).mkdir()
    shutil.copy("identities/sites.json", local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    message_id = pump.send_message(b"misdirected", RELAY)
    pump.call_method("valve_open", controller=RELAY, duration_s=600)
    local_mesh.start_nodes(RELAY, LEAF, OLD_PUMP)
    wait_until(lambda: list_states() == ["refused"], timeout_s=50)
    result = pump.call_method("await", destination=RELAY, message_id=message_id)
    assert result == {"state": "failed", "delivery": "none"}
    pump.write_request("valve_close", controller=RELAY)
    assert pump.read_object()["error"]["code"] == "invalid_destination"

    run_on_node(PUMP, "submit", run_fieldmesh("move", RELAY, "--to", PUMP, "--yes").stdout)
    assert pump.await_message(pump.send_message(b"borrowed", RELAY), RELAY) == "acknowledged"
    assert local_mesh.connect_client(RELAY).read_inbox() == [b"borrowed"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_listed_controller_keeps_commands_until_it_has_its_new_identity(
    local_mesh, run_fieldmesh, tmp_path, is_restarted
):
    local_mesh.get_data_directory(PUMP).mkdir()
    shutil.copy("identities/sites.json", local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP, RELAY, LEAF, OLD_PUMP)
    roster = ROSTER.replace(f"180,0,{OLD_PUMP}", f"180,0,{PUMP}")
    (tmp_path / "new_roster.csv").write_text(roster)
    run_fieldmesh("provision", "new_roster.csv")
    shutil.copy("identities/sites.json", local_mesh.get_data_directory(PUMP))
    if is_restarted:
        local_mesh.stop_node(PUMP)
        local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    message_id = pump.send_message(b"waiting", RELAY)
    wait_until(lambda: [RELAY, OLD_PUMP] in pump.call_method("heard_devices")["devices"])
    time.sleep(SUMMARY_DELAY_S)
    pump.send_message(b"accepted", RELAY)
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    assert pump.await_message(message_id, RELAY) == "acknowledged"


def test_site_list_that_follows_a_command_keeps_it(local_mesh, run_fieldmesh, tmp_path):
    local_mesh.get_data_directory(PUMP).mkdir()
    shutil.copy("identities/sites.json", local_mesh.get_data_directory(PUMP))
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    message_id = pump.send_message(b"waiting", RELAY)
    old_identity = shutil.copy(f"identities/{RELAY}.identity", tmp_path / "old.identity")
    (tmp_path / "new_roster.csv").write_text(ROSTER.replace(f"180,0,{OLD_PUMP}", f"180,0,{PUMP}"))
    run_fieldmesh("provision", "new_roster.csv")
    shutil.copy("identities/sites.json", local_mesh.get_data_directory(PUMP))
    command = local_mesh.get_daemon_command(RELAY, identity=old_identity)
    local_mesh.nodes[RELAY] = local_mesh.start_process(*command)
    local_mesh.start_nodes(LEAF, OLD_PUMP)
    wait_until(lambda: [RELAY, OLD_PUMP] in pump.call_method("heard_devices")["devices"])
    time.sleep(SUMMARY_DELAY_S)
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    assert pump.await_message(message_id, RELAY) == "acknowledged"

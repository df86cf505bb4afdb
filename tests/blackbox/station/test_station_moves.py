"""The station's cursors and request ids across orders that move controllers."""

from support import two_pump_farm
from support.local_mesh import LEAF, PUMP, RELAY, wait_until
from support.local_station import LocalStation
from support.two_pump_farm import OLD_PUMP, SUCCESSOR

provisioned_network = two_pump_farm.provisioned_network


def test_successor_does_not_reuse_the_cursors_of_the_pump_that_it_replaces(
    local_mesh, run_fieldmesh, run_on_node
):
    local_mesh.start_nodes(RELAY, LEAF, OLD_PUMP)
    run_on_node(LEAF, "send", "old", "--wait")
    old_cursor = run_on_node(OLD_PUMP, "inbox").stdout.split()[0]
    local_mesh.stop_node(OLD_PUMP)
    order = run_fieldmesh("replace", OLD_PUMP, "--with", SUCCESSOR, "--yes").stdout
    run_on_node(RELAY, "submit", order)
    local_mesh.start_nodes(SUCCESSOR)
    for controller in (RELAY, LEAF):
        run_on_node(controller, "send", "new", "--wait")

    lines = run_on_node(SUCCESSOR, "inbox", f"--after={old_cursor}").stdout.splitlines()
    assert sorted(line.split()[-1] for line in lines) == ["new", "new", "old"]


def test_retry_after_the_end_of_an_assignment_returns_the_stored_command(
    local_mesh, run_fieldmesh, run_on_node
):
    def move_controllers(*options):
        run_on_node(PUMP, "submit", run_fieldmesh("move", OLD_PUMP, *options, "--yes").stdout)

    local_mesh.start_nodes(PUMP, RELAY)
    station = LocalStation(local_mesh)
    station.start_server()
    move_controllers("--to", PUMP)
    path = f"controllers/{RELAY}/messages"
    first = station.post_json(path, id="dose", payload="aa")
    wait_until(local_mesh.connect_client(RELAY).read_inbox)
    move_controllers("--back")

    retry = station.post_json(path, id="dose", payload="aa")
    assert (retry["message_id"], retry["duplicate"]) == (first["message_id"], True)
    refusal = station.post_json(path, 404, id="other", payload="aa")
    assert refusal["error"]["code"] == "unknown_controller"
    assert "the other standby" in refusal["error"]["message"]

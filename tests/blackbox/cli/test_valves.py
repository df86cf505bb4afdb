"""`fieldmesh valve`, observed at the actuator that examples/field_device.py drives."""

import json
import shutil
import signal
import socket
import sys
import time

import pytest
from conftest import REPOSITORY_ROOT
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, TIMEOUT_S, pause_process, wait_until


class FieldDevice:
    """The example client, attached to RELAY."""

    def __init__(self, mesh):
        sensor_path = mesh.directory / "sensor"
        sensor_path.write_text("moisture 31%\n")
        self.actuator_path = mesh.directory / "actuator"
        self.actuator_path.write_text("1\n")
        self.process = mesh.start_process(
            *(sys.executable, REPOSITORY_ROOT / "examples/field_device.py"),
            *("--socket", mesh.get_data_directory(RELAY) / "node.sock"),
            *("--sensor", sensor_path, "--actuator", self.actuator_path),
        )
        self.wait_for_position(is_open=False)

    def wait_for_position(self, *, is_open):
        wait_until(lambda: self.actuator_path.read_text() == ("1\n" if is_open else "0\n"))


@pytest.fixture
def device(local_mesh):
    local_mesh.start_nodes(PUMP, RELAY)
    device = FieldDevice(local_mesh)
    assert local_mesh.connect_client(PUMP).read_inbox(follow=True, limit=1) == [b"moisture 31%"]
    return device


def get_last_command(run_on_node):
    return json.loads(run_on_node(PUMP, "valve", "status", RELAY, "--json").stdout)["commands"][0]


def open_valve(run_on_node, device, duration):
    run_on_node(PUMP, "valve", "open", RELAY, "--duration", duration, "--wait")
    device.wait_for_position(is_open=True)


def test_valve_opens_and_closes_on_command(device, run_on_node):
    open_valve(run_on_node, device, "20m")
    assert run_on_node(RELAY, "valve", "status").stdout.startswith("open, closes in 1")
    assert run_on_node(PUMP, "valve", "close", RELAY, "--wait").stderr == ""
    device.wait_for_position(is_open=False)

    _, newest, oldest = run_on_node(PUMP, "valve", "status", RELAY).stdout.splitlines()
    assert newest.endswith("close: applied") and oldest.endswith("open for 1200 s: applied")


def test_retry_after_a_lost_reply_finds_the_stored_command(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    run_on_node(RELAY, "send", "reading", "--wait")
    client = local_mesh.connect_client(PUMP)
    client.connection.shutdown(socket.SHUT_RD)  # The pump cannot write the reply.
    client.write_request("valve_open", controller=RELAY, duration_s=3600, request_id="a")
    controller = local_mesh.connect_client(RELAY)
    wait_until(lambda: controller.call_method("valve_state")["open"])
    local_mesh.stop_node(PUMP)
    assert client.lines.read() == b""

    local_mesh.start_nodes(PUMP)
    retry = run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--request-id=a", "--json")
    assert json.loads(retry.stdout)["duplicate"]
    pump = local_mesh.connect_client(PUMP)
    assert len(pump.call_method("valve_status", controller=RELAY)["commands"]) == 1


def test_request_id_names_one_command(local_mesh):
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    message = {"destination": RELAY, "payload": "00", "request_id": "a"}
    first, retry = (pump.call_method("send", **message) for _ in range(2))
    assert retry["duplicate"] and retry["message_id"] == first["message_id"]
    for method, parameters, expected_code in [
        ("send", message | {"payload": "01"}, "id_conflict"),
        ("send", message | {"destination": 3}, "id_conflict"),
        ("valve_close", {"controller": RELAY, "request_id": "a"}, "id_conflict"),
        ("send", message | {"request_id": ""}, "bad_request"),
        ("send", message | {"request_id": "a" * 129}, "bad_request"),
    ]:
        pump.write_request(method, **parameters)
        assert pump.read_object()["error"]["code"] == expected_code
    assert pump.call_method("status")["queued_message_count"] == 1


def test_valve_closes_itself_while_the_link_is_cut(device, local_mesh, run_on_node):
    start_time = time.monotonic()
    open_valve(run_on_node, device, "6s")
    local_mesh.medium.kill()
    device.wait_for_position(is_open=False)
    assert time.monotonic() - start_time >= 6
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"
    assert get_last_command(run_on_node)["closed_by"] is None

    local_mesh.start_medium()
    assert wait_until(lambda: get_last_command(run_on_node)["closed_by"]) == "duration"


def test_expired_open_has_no_effect_and_blocks_nothing(device, local_mesh, run_on_node):
    local_mesh.stop_node(RELAY)
    result = run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h30m", "--expiry=1s")
    assert "open for 5400 s: queued" in result.stdout
    time.sleep(1)
    local_mesh.start_nodes(RELAY)

    wait_until(lambda: get_last_command(run_on_node)["state"] == "expired")
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"
    open_valve(run_on_node, device, "1h")


def test_queued_open_expires_when_the_pump_restarts(device, local_mesh, run_on_node):
    pause_process(local_mesh.nodes[RELAY])
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--expiry=1h")
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    wait_until(lambda: get_last_command(run_on_node)["state"] == "expired")
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"


def test_unread_inbox_delays_no_valve_command(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    pump, controller = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)
    for _ in range(200):
        pump.send_message(bytes(200), RELAY)
    wait_until(lambda: controller.call_method("status")["last_inbox_cursor"] >= 119)
    for action in (("open", "--duration=1h"), ("close",)):
        run_on_node(PUMP, "valve", *action, RELAY, "--wait")
        assert controller.call_method("valve_state")["open"] == (action[0] == "open")
    assert pump.call_method("status")["queued_message_count"] > 0


def test_revoked_controller_closes_its_valve(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY, THIEF)
    controller = local_mesh.connect_client(THIEF)
    local_mesh.connect_client(PUMP).call_method("valve_open", controller=THIEF, duration_s=3600)
    wait_until(lambda: controller.call_method("valve_state")["open"])
    run_on_node(PUMP, "submit", local_mesh.network / "revoke.order")
    wait_until(lambda: not controller.call_method("valve_state")["open"])


def test_actuator_turns_off_when_the_daemon_hangs_or_dies(device, local_mesh, run_on_node):
    open_valve(run_on_node, device, "1h")
    pause_process(local_mesh.nodes[RELAY])
    device.wait_for_position(is_open=False)
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    device.wait_for_position(is_open=True)

    local_mesh.stop_node(RELAY)
    device.wait_for_position(is_open=False)
    local_mesh.start_nodes(RELAY)
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"
    assert wait_until(lambda: get_last_command(run_on_node)["closed_by"]) == "restart"


def test_actuator_turns_off_when_the_example_stops(device, run_on_node):
    open_valve(run_on_node, device, "1h")
    device.process.terminate()
    assert device.process.wait(TIMEOUT_S) == 0
    assert device.actuator_path.read_text() == "0\n"


def test_invalid_commands_are_refused(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP, RELAY)
    for duration in ("20", "1h30", "0s", "-1s", "25h", "4294967297s", "soon", ""):
        run_on_node(PUMP, "valve", "open", RELAY, "--duration", duration, expected_status=2)
    run_on_node(PUMP, "valve", "open", RELAY, expected_status=2)
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1s", "--expiry=0s", expected_status=2)
    assert "pump" in run_on_node(RELAY, "valve", "close", RELAY, expected_status=2).stderr
    assert run_on_node(PUMP, "valve", "status", RELAY).stdout.endswith("none\n")


def test_command_for_a_foreign_controller_is_refused(station, local_mesh, run_on_node):
    station.update_site(50, pump_id=9)
    sites_option = f"--sites={station.site_list_path}"
    for arguments, expected in {(99,): "never heard", (50, sites_option): "to pump 9"}.items():
        assert expected in run_on_node(PUMP, "valve", "close", *arguments, expected_status=2).stderr
    assert local_mesh.get_status(PUMP)["queued_message_count"] == 0


def test_restart_ends_an_open_for_an_unheard_controller(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP)
    local_mesh.connect_client(PUMP).call_method("valve_open", controller=99, duration_s=60)
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    wait_until(lambda: "open for 60 s: unknown" in run_on_node(PUMP, "valve", "status", 99).stdout)
    assert local_mesh.get_status(PUMP)["queued_message_count"] == 0


def test_close_of_all_valves_supersedes_an_open_for_an_unseen_controller(local_mesh, run_on_node):
    local_mesh.start_nodes(PUMP)
    local_mesh.connect_client(PUMP).call_method("valve_open", controller=RELAY, duration_s=60)
    result = run_on_node(PUMP, "valve", "close", "--all", expected_status=1)
    assert f"{RELAY}: queued\nNo site list" in result.stdout
    wait_until(lambda: "60 s: cancelled" in run_on_node(PUMP, "valve", "status", RELAY).stdout)


def test_restored_backup_closes_the_valve_whose_close_it_lacks(
    station, local_mesh, run_on_node, tmp_path
):
    local_mesh.start_nodes(THIEF)
    station.deliver_readings(b"first contact")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    pause_process(local_mesh.nodes[RELAY])
    local_mesh.medium.kill()
    station.run_command("backup", tmp_path / "backup")
    run_on_node(PUMP, "valve", "close", RELAY)
    local_mesh.stop_node(PUMP)
    station.erase_directory()
    shutil.copytree(tmp_path / "backup", station.directory)
    local_mesh.start_medium()
    local_mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    controller = local_mesh.connect_client(RELAY)
    assert controller.call_method("valve_state")["open"]
    local_mesh.start_nodes(PUMP)
    wait_until(lambda: not controller.call_method("valve_state")["open"])


def test_site_name_selects_its_current_controller(station, local_mesh, run_on_node):
    station.update_site(RELAY, site="Côte d’Or", replaced_ids=[77])
    station.update_site(LEAF, site=str(RELAY))
    sites_option = f"--sites={station.site_list_path}"
    run_on_node(PUMP, "valve", "open", "CÔTE D'OR", "--duration=1h", "--wait", sites_option)
    assert run_on_node(RELAY, "valve", "status").stdout.startswith("open")

    station.site_list_path.rename(station.directory / "sites.json")
    run_on_node(PUMP, "valve", "close", "Côte d’Or", "--wait")
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"
    for selector in ("Côte d’Or", RELAY):
        assert "close: applied" in run_on_node(PUMP, "valve", "status", selector).stdout
    run_on_node(PUMP, "send", "sample now", "--to", "Côte d’Or", "--wait")
    assert b"sample now" in local_mesh.connect_client(RELAY).read_inbox()


def test_unresolved_site_name_sends_no_command(station, run_on_node):
    for node_id, name in {RELAY: "Orchard", LEAF: "orchard", THIEF: ""}.items():
        station.update_site(node_id, site=name)
    sites_option = f"--sites={station.site_list_path}"
    for arguments, expected_message in {
        ("Orchard",): "pass --sites",
        ("Orchard", sites_option): "ambiguous; give one of the ids 2, 3",
        ("Meadow", sites_option): "not a node id or a site name",
        (" ", sites_option): "not a node id or a site name",
        ("0", sites_option): "not an id",
        ("", sites_option): "not an id",
    }.items():
        result = run_on_node(PUMP, "valve", "close", *arguments, expected_status=2)
        assert expected_message in result.stderr
    for node_id in (RELAY, LEAF, THIEF):
        assert run_on_node(PUMP, "valve", "status", node_id).stdout.endswith("none\n")

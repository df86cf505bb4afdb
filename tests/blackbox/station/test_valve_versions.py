"""Each client interface carries a valve's version, and a stale one changes nothing."""

import json
import signal
import time

import pytest
from station import test_delayed_commands
from station.test_delayed_commands import list_actions, publish_behind_backlog
from support.http_requests import OPEN, VALVE_PATH
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, pause_process, wait_until

broker = test_delayed_commands.broker
proxy = test_delayed_commands.proxy


@pytest.fixture
def run_valve(station, run_on_node):
    station.update_site(RELAY, block="North")

    def run_command(*arguments, **options):
        return run_on_node(PUMP, "valve", *arguments, "--sites", station.site_list_path, **options)

    return run_command


@pytest.fixture(params=["http", "mqtt", "cli"])
def send_command(request, station, broker, run_valve):
    """Returns the result of a command for RELAY or its `block`; None after a version conflict."""
    broker.start_bridge()
    broker.wait_for_bridge()
    station.deliver_readings(b"first contact")

    def send_over_http(body, has_conflict):
        path = "valves" if "block" in body else VALVE_PATH
        return station.post_json(path, 412 if has_conflict else 200, **body)

    def send_over_mqtt(body, has_conflict):
        token = (station.directory / "mqtt.token").read_text().strip()
        topic = f"application/{PUMP}/device/{'group' if 'block' in body else RELAY}/command/valve"
        broker.client.publish(topic, json.dumps({"token": token} | body))
        response = json.loads(broker.queues["response"].get(timeout=TIMEOUT_S).payload)
        expected_code = "version_conflict" if has_conflict else None
        assert response.get("error", {}).get("code") == expected_code
        return response.get("result")

    def send_over_cli(body, has_conflict):
        arguments = [body.pop("action"), *([] if "block" in body else [RELAY])]
        if "duration_s" in body:
            body["duration"] = f"{body.pop('duration_s')}s"
        arguments += [f"--{name.replace('_', '-')}={value}" for name, value in body.items()]
        result = run_valve(*arguments, "--json", expected_status=int(has_conflict))
        return None if has_conflict else json.loads(result.stdout)

    send_body = {"http": send_over_http, "mqtt": send_over_mqtt, "cli": send_over_cli}
    return lambda has_conflict=False, **body: send_body[request.param](body, has_conflict)


def wait_for_outcome(station):
    wait_until(lambda: station.get_valve_commands()[0]["state"] != "queued")
    return station.get_valve_commands()[0]["state"]


@pytest.mark.parametrize("group", [{}, {"block": "North"}], ids=["valve", "block"])
def test_open_runs_once_and_not_after_a_later_close(station, send_command, group):
    def read_token():
        status = send_command(action="status", **group)
        return (status if group else status["valve_state"])["version_token"]

    stale_token = read_token()
    station.post_json(VALVE_PATH, action="close")
    send_command(**OPEN, **group, if_version=stale_token, has_conflict=True)
    token = read_token()
    time.sleep(0.1)  # Exceeds the resolution of the arrival times.
    send_command(**OPEN, **group, if_version=token)
    assert wait_for_outcome(station) == "applied"
    send_command(**OPEN, **group, if_version=token, has_conflict=True)
    assert list_actions(station) == ["close", "open"]


def test_close_takes_the_version_that_its_user_gives(station, send_command):
    def read_version():
        return wait_until(lambda: send_command(action="status")["valve_state"]["version"])

    stale_version = read_version()
    for _ in range(2):
        send_command(**OPEN)
        assert wait_for_outcome(station) == "applied"
    send_command(action="close", if_version=stale_version, has_conflict=True)
    send_command(action="close", if_version=read_version())
    assert wait_for_outcome(station) == "applied"
    assert send_command(action="status")["valve_state"]["observed_us"] > 0


def test_cancel_withdraws_only_the_named_command(station, send_command):
    station.mesh.stop_node(RELAY)
    message_id = send_command(**OPEN)["message_id"]
    send_command(action="cancel", message_id=message_id)
    later_id = send_command(action="open", duration_s=7)["message_id"]
    result = send_command(action="cancel", message_id=message_id)
    assert [command["message_id"] for command in result["commands"]] == [message_id]
    newest = station.get_valve_commands()[0]
    assert (newest["message_id"], newest["state"]) == (later_id, "queued")


@pytest.mark.parametrize("selector", [RELAY, "--block=North"])
def test_command_line_makes_only_opens_conditional(proxy, run_valve, selector):
    proxy.is_released.set()
    run_valve("close", selector)
    run_valve("open", selector, "--duration=1h", "--wait")
    has_version = {request["method"]: "if_version" in request for request in proxy.requests}
    assert (has_version["valve_open"], has_version["valve_close"]) == (True, False)


def test_group_refuses_the_parameters_of_one_valve(station, run_valve):
    status = json.loads(run_valve("status", RELAY, "--json").stdout)
    token = status["valve_state"]["version_token"]
    for arguments in (
        ("open", "--duration=1h", f"--if-version={token}"),
        ("close", f"--if-version={PUMP}={token}"),
        ("cancel", "--message-id=0000000000000001-0"),
    ):
        assert "group" in run_valve(*arguments, "--block=North", expected_status=2).stderr


def test_conditional_open_does_not_overtake_a_close_in_a_very_short_stall(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    pump = station.mesh.connect_client(PUMP)
    # The host's load can lengthen a stall until the station detects it.
    codes = []
    while "version_conflict" not in codes:
        assert len(codes) < 50, codes
        status = broker.send_command("valve", action="status")["result"]
        pause_process(broker.process)
        token = status["valve_state"]["version_token"]
        publish_behind_backlog(station, broker.client, **OPEN, if_version=token)
        pump.call_method("valve_close", controller=RELAY)
        time.sleep(0.05)
        broker.process.send_signal(signal.SIGCONT)
        codes.append(broker.read_event("response")["error"]["code"])
    assert set(list_actions(station)) == {"close"}


def test_unconditional_open_that_a_close_has_overtaken_is_shown_and_ends(station, broker):
    """The station cannot tell it from an open that was published after the close."""
    broker.start_bridge()
    broker.wait_for_bridge()
    station.deliver_readings(b"first contact")
    pump = station.mesh.connect_client(PUMP)

    def is_overtaken_open_accepted():
        """False if the station has detected the stall."""
        broker.send_command("valve", action="status")
        pause_process(broker.process)
        publish_behind_backlog(station, broker.client, action="open", duration_s=3)
        pump.call_method("valve_close", controller=RELAY)
        time.sleep(0.05)
        broker.process.send_signal(signal.SIGCONT)
        return "result" in broker.read_event("response")

    wait_until(is_overtaken_open_accepted)
    assert (wait_for_outcome(station), list_actions(station)[-2:]) == ("applied", ["close", "open"])
    assert wait_until(lambda: station.get_valve_commands()[0]["closed_by"]) == "duration"


def test_commands_that_a_quarantine_holds_back_say_so(station, run_valve, run_on_node):
    station.deliver_readings(b"first contact")
    for node_id in (RELAY, PUMP):
        station.mesh.stop_node(node_id)
    station.mesh.start_nodes(PUMP)
    wait_until(lambda: station.mesh.get_status(PUMP)["uptime_s"] > 5)
    for result in (
        run_valve("open", RELAY, "--duration=1h"),
        run_valve("open", "--block=North", "--duration=1h"),
        run_on_node(PUMP, "send", "--to", RELAY, "message"),
        run_on_node(PUMP, "ping", RELAY, "--wait=1", expected_status=1),
    ):
        assert "sends only closes" in result.stderr
    assert run_valve("close", RELAY).stderr == ""

"""A single close does not wait for a group, and the commands around it keep their effect."""

import json

import pytest
from station import test_delayed_commands
from station.test_delayed_commands import list_actions
from support.http_requests import OPEN, VALVE_PATH, read_response, start_post
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, wait_until

broker = test_delayed_commands.broker
proxy = test_delayed_commands.proxy


@pytest.mark.parametrize("interface", ["http", "mqtt"])
def test_close_overtakes_a_running_group(station, broker, proxy, interface):
    broker.start_bridge()
    broker.wait_for_bridge()
    token = (station.directory / "mqtt.token").read_text().strip()
    connections = {}

    def start_command(request_id, **body):
        if interface == "http":
            path = "valves" if "block" in body else VALVE_PATH
            connections[request_id] = start_post(station, path, **body)
        else:
            device = "group" if "block" in body else RELAY
            payload = json.dumps({"token": token, "id": request_id} | body)
            broker.client.publish(f"application/{PUMP}/device/{device}/command/valve", payload)

    start_command("running group", **OPEN, block="North")
    assert proxy.is_holding.wait(TIMEOUT_S)
    start_command("waiting group", **OPEN, block="North")
    start_command("earlier open", **OPEN)
    start_command("close", action="close")
    start_command("later open", action="open", duration_s=7)
    wait_until(lambda: list_actions(station) == ["close"])
    proxy.is_released.set()

    if interface == "http":
        responses = {name: read_response(connection) for name, connection in connections.items()}
    else:
        events = [json.loads(broker.queues["response"].get(timeout=TIMEOUT_S).payload)
                  for _ in range(5)]
        responses = {event["id"]: event for event in events}
    errors = {name: body["error"]["code"] for name, body in responses.items() if "error" in body}
    assert errors == dict.fromkeys(["running group", "waiting group", "earlier open"], "superseded")
    assert [command["duration_s"] for command in station.get_valve_commands()] == [7, 0]

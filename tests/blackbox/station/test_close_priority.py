"""A close waits for no group, query, reload or oversized request."""

import json
import select

import pytest
from station import test_delayed_commands
from station.test_delayed_commands import list_actions
from support.http_requests import OPEN, VALVE_PATH, read_response, start_post
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, wait_until
from support.program_support import make_definition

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


@pytest.mark.parametrize("field", ["id", "if_version"])
def test_oversized_field_is_a_bad_request(station, field):
    station.start_server()
    body = json.dumps({"action": "close", field: "é" * 24_000}, ensure_ascii=False).encode()
    headers = {"Authorization": f"Bearer {station.token}"}
    status, content = station.send_request(f"/api/v1/{VALVE_PATH}", body, headers)
    assert status == 400, content


def test_oversized_block_name_is_refused(station):
    station.start_server()
    response = station.post_json("valves", 400, action="close", block="a" + "\u0301" * 600)
    assert "at most 1024 bytes" in response["error"]["message"]


def test_broker_discards_an_oversized_command(broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    broker.client.publish(test_delayed_commands.VALVE_TOPIC, b"x" * 100_000, qos=1)
    response = broker.send_command("valve", id="close", action="close")
    assert (response["id"], response["result"]["action"]) == ("close", "close")


def test_waiting_lockout_queries_do_not_delay_a_valve_status(station, proxy):
    proxy.is_held = lambda request: request["method"] == "summaries" and not request.get("cached")
    station.start_server()
    connections = [station.create_connection() for _ in range(24)]
    # Unequal queries do not share a run.
    for index, connection in enumerate(connections):
        station.mesh.resources.callback(connection.close)
        connection.request("GET", f"/api/v1/lockout?all={index}")
    assert proxy.is_holding.wait(TIMEOUT_S)
    assert station.get_valve_commands() == []
    answered, _, _ = select.select([connection.sock for connection in connections], [], [], 0)
    proxy.is_released.set()
    assert answered == []


def write_large_site_list(station, path):
    """Takes the station or the daemon about a second to load."""
    document = json.loads(station.site_list_path.read_text())
    document["sites"] += [
        {"id": node_id, "role": "controller", "site": f"Field {node_id}", "pump_id": 9}
        for node_id in range(100, 200_000)]
    path.write_text(json.dumps(document))


def test_closes_use_the_previous_site_list_while_a_large_one_loads(station):
    station.update_site(RELAY, block="North")
    station.start_server()
    station.post_json("programs", **make_definition(("North", 600), delay_s=3600))
    new_path = station.site_list_path.with_suffix(".large")
    write_large_site_list(station, new_path)
    new_path.replace(station.site_list_path)

    station.post_json(VALVE_PATH, action="close")
    station.post_json("programs/pause", name="night")
    result = station.post_json("valves", action="close", block="North")
    assert [valve["controller"] for valve in result["valves"]] == [RELAY]
    assert not result["has_site_list"]
    assert station.post_json("valves", **OPEN, block="North")["has_site_list"]


def test_daemon_stores_a_close_while_it_loads_a_large_site_list(station):
    new_path = station.directory / "sites.large"
    write_large_site_list(station, new_path)
    pump = station.mesh.connect_client(PUMP)

    def get_revision():
        return pump.call_method("pump_status", pump=PUMP).get("site_list_revision")

    new_path.replace(station.directory / "sites.json")
    pump.call_method("valve_close", controller=RELAY)
    assert get_revision() is None
    wait_until(get_revision)


def test_close_gets_a_connection_while_every_thread_of_the_station_holds_one(station):
    station.start_server()
    # The HTTP lanes have 65 threads, and the bridge and the other tasks fewer than 10.
    clients = [station.mesh.connect_client(PUMP) for _ in range(75)]
    assert station.post_json(VALVE_PATH, action="close")["action"] == "close"
    assert all("protocol" in client.greeting for client in clients)


@mark_known_issue("groups run in order, and an open waits for the newer site list")
def test_close_of_a_group_overtakes_an_open_that_waits_for_a_site_list(station):
    station.update_site(RELAY, block="North")
    station.start_server()
    new_path = station.site_list_path.with_suffix(".large")
    write_large_site_list(station, new_path)
    new_path.replace(station.site_list_path)
    connection = start_post(station, "valves", **OPEN, block="North")
    station.post_json(VALVE_PATH, action="close")  # The open is queued once this has run.
    result = station.post_json("valves", action="close", block="North")
    read_response(connection)
    if result["has_site_list"]:
        raise KnownIssueError("the close has waited until the list was loaded")

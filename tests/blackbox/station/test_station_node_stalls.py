"""The MQTT bridge while the pump's daemon does not answer."""

import json
import signal

import pytest
from support import mqtt_broker
from support.bridge_faults import publish_valve_command, wait_for_state
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, pause_process, wait_until

broker = mqtt_broker.broker


@pytest.mark.parametrize("is_restarted", [False, True])
def test_waiting_commands_outlast_a_stall_of_the_daemon(local_mesh, station, broker, is_restarted):
    station.deliver_readings(b"before")
    broker.start_bridge()
    broker.wait_for_bridge(1)
    pause_process(local_mesh.nodes[PUMP])
    publish_valve_command(station, broker, id="short", action="open", duration_s=600, expiry_s=2)
    publish_valve_command(station, broker, id="close", action="close")
    publish_valve_command(station, broker, id="status", action="status")
    wait_for_state(broker, b"offline")
    publish_valve_command(station, broker, id="offline", action="open", duration_s=600)
    if is_restarted:
        local_mesh.stop_node(PUMP)
        local_mesh.start_nodes(PUMP)
    else:
        local_mesh.nodes[PUMP].send_signal(signal.SIGCONT)
    wait_for_state(broker, b"online")
    publish_valve_command(station, broker, id="last", action="status")

    responses = [broker.read_event("response")]
    while responses[-1]["id"] != "last":
        responses.append(broker.read_event("response"))
    assert [response["id"] for response in responses] == ["short", "close", "status", "last"]
    assert responses[0]["error"]["code"] == "not_connected"
    assert [command["action"] for command in station.get_valve_commands()] == ["close"]
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
    station.deliver_readings(b"after")
    assert [event["text"] for event in broker.read_uplinks_until("after")] == ["before", "after"]


@pytest.mark.parametrize("is_group", [False, True])
def test_waiting_open_does_not_outlast_a_discarded_close(local_mesh, station, broker, is_group):
    station.update_site(RELAY, block="North")
    broker.start_bridge()
    broker.wait_for_bridge()
    topic = f"application/{PUMP}/device/{'group' if is_group else RELAY}/command/valve"
    token = (station.directory / "mqtt.token").read_text().strip()
    command = {"token": token, "id": "open", "action": "open", "duration_s": 600}
    payload = json.dumps(command | ({"block": "North"} if is_group else {}))
    pause_process(local_mesh.nodes[PUMP])
    broker.client.publish(topic, payload, qos=1).wait_for_publish()
    wait_for_state(broker, b"offline")
    publish_valve_command(station, broker, action="close")
    local_mesh.nodes[PUMP].send_signal(signal.SIGCONT)

    def read_response():
        return json.loads(broker.queues["response"].get(timeout=TIMEOUT_S).payload)

    response = read_response()
    assert station.get_valve_commands() == []
    assert response["error"]["code"] == "not_connected"
    wait_for_state(broker, b"online")
    broker.client.publish(topic, payload, qos=1)
    assert "result" in read_response()

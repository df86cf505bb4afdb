"""Commands, readings and faults for the tests of the MQTT bridge."""

import json

from support.delayed_link import DelayedLink
from support.local_mesh import PUMP, TIMEOUT_S, wait_until
from support.mqtt_broker import DEVICE_TOPIC


def start_delayed_bridge(station, broker, round_trip_s, **options):
    link = station.mesh.resources.enter_context(DelayedLink(broker.port, round_trip_s, **options))
    station.start_server("--mqtt-host=127.0.0.1", f"--mqtt-port={link.port}")
    return link


def publish_valve_command(station, broker, **fields):
    token = (station.directory / "mqtt.token").read_text().strip()
    payload = json.dumps({"token": token} | fields)
    broker.client.publish(f"{DEVICE_TOPIC}/command/valve", payload, qos=1).wait_for_publish()


def wait_for_state(broker, state):
    wait_until(lambda: broker.queues["conn"].get(timeout=TIMEOUT_S).payload == state)


def save_broker_state(broker):
    broker.stop_server()
    broker.start_server()


def get_published_cursor(station):
    return station.get_json("status")["mqtt"]["published_cursor"]


def publish_close_all(station, broker, **fields):
    token = (station.directory / "mqtt.token").read_text().strip()
    command = {"token": token, "action": "close", "all": True} | fields
    broker.client.publish(f"application/{PUMP}/device/group/command/valve", json.dumps(command))


def add_unheard_sites(station, count):
    document = json.loads(station.site_list_path.read_text())
    document["sites"] += [
        {"id": node_id, "role": "controller", "site": f"Field {node_id}", "pump_id": PUMP}
        for node_id in range(100, 100 + count)
    ]
    station.site_list_path.write_text(json.dumps(document))

"""A Mosquitto on loopback, with a client of the station's topics."""

import getpass
import json
import queue
import signal
import socket

import pytest
from paho.mqtt.client import Client
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, find_free_port, wait_until

DEVICE_TOPIC = f"application/{PUMP}/device/{RELAY}"
EVENT_NAMES = ("up", "unordered", "standby", "valve", "response", "conn")


class Broker:
    """A Mosquitto with persistence, and a client whose session survives its restarts."""

    def __init__(self, station, directory):
        self.station = station
        self.directory = directory
        self.port = find_free_port()
        self.queues = {name: queue.Queue() for name in EVENT_NAMES}
        self.start_server()
        self.client = Client("test", clean_session=False)
        self.client.on_message = self.enqueue_message
        subscriptions = queue.Queue()
        self.client.on_subscribe = lambda *arguments: subscriptions.put(arguments)
        self.client.reconnect_delay_set(1, 1)
        self.client.connect("127.0.0.1", self.port)
        self.client.subscribe([("application/+/device/+/event/+", 1), ("application/+/state/+", 1)])
        self.client.loop_start()
        subscriptions.get(timeout=TIMEOUT_S)

    def start_server(self, *extra_settings):
        settings = (
            f"listener {self.port} 127.0.0.1",
            f"user {getpass.getuser()}",
            "allow_anonymous true",
            "persistence true",
            f"persistence_location {self.directory}/",
            "max_queued_messages 100000",
            "set_tcp_nodelay true",
            *extra_settings,
        )
        path = self.directory / "mosquitto.conf"
        path.write_text("\n".join(settings) + "\n")
        self.process = self.station.mesh.start_process("/usr/sbin/mosquitto", "-c", path)
        wait_until(self.is_listening)

    def is_listening(self):
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0

    def stop_server(self, stop_signal=signal.SIGTERM):
        self.process.send_signal(stop_signal)
        self.process.wait(TIMEOUT_S)

    def start_bridge(self, *options):
        self.station.start_server("--mqtt-host=127.0.0.1", f"--mqtt-port={self.port}", *options)

    def wait_for_bridge(self, published_cursor=0):
        expected = {"connected": True, "published_cursor": published_cursor}
        wait_until(lambda: self.station.get_json("status")["mqtt"] == expected)

    def enqueue_message(self, client, user_data, message):
        self.queues[message.topic.split("/")[-1]].put(message)

    def read_event(self, name):
        message = self.queues[name].get(timeout=TIMEOUT_S)
        assert (message.topic, message.qos) == (f"{DEVICE_TOPIC}/event/{name}", 1)
        return json.loads(message.payload)

    def read_uplinks_until(self, text):
        events = [self.read_event("up")]
        while events[-1]["text"] != text:
            events.append(self.read_event("up"))
        return events

    def send_command(self, name, retain=False, **fields):
        """Returns the response event."""
        token = (self.station.directory / "mqtt.token").read_text().strip()
        payload = json.dumps({"token": token} | fields)
        self.client.publish(f"{DEVICE_TOPIC}/command/{name}", payload, qos=1, retain=retain)
        return self.read_event("response")


@pytest.fixture
def broker(station, tmp_path):
    instance = Broker(station, tmp_path)
    yield instance
    instance.client.disconnect()
    instance.client.loop_stop()

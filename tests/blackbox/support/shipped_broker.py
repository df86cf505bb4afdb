"""A Mosquitto with the shipped configuration."""

import getpass
import queue
import socket

from paho.mqtt.client import Client
from conftest import REPOSITORY_ROOT
from support.local_mesh import PUMP, TIMEOUT_S, find_free_port, wait_until

CONFIG_DIRECTORY = REPOSITORY_ROOT / "packaging/config"
PASSWORD = "test password"


class ShippedBroker:
    """Only the port and the paths differ from the shipped files."""

    def __init__(self, station, directory):
        self.station = station
        self.directory = directory
        self.port = find_free_port()
        settings = (CONFIG_DIRECTORY / "mosquitto.conf").read_text()
        (directory / "mosquitto.conf").write_text(
            f"user {getpass.getuser()}\npersistence_location {directory}/\n"
            + settings.replace("1883", str(self.port)).replace("/etc/mosquitto", str(directory))
        )
        (directory / "fieldmesh.acl").write_text((CONFIG_DIRECTORY / "mosquitto.acl").read_text())
        (directory / "password").write_text(PASSWORD)
        path = directory / "fieldmesh.passwords"
        path.write_text("".join(f"{name}:{PASSWORD}\n" for name in (PUMP, "scheduler", "log")))
        assert station.mesh.start_process("mosquitto_passwd", "-U", path).wait() == 0
        self.start_server()

    def start_server(self):
        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", self.port)) == 0

        path = self.directory / "mosquitto.conf"
        self.process = self.station.mesh.start_process("/usr/sbin/mosquitto", "-c", path)
        wait_until(is_listening)

    def start_bridge(self, *options, host="127.0.0.1"):
        self.station.start_server(
            f"--mqtt-host={host}", f"--mqtt-port={self.port}", f"--mqtt-username={PUMP}",
            f"--mqtt-password-file={self.directory}/password", *options,
        )

    def wait_for_bridge(self, published_cursor=0):
        expected = {"connected": True, "published_cursor": published_cursor}
        wait_until(lambda: self.station.get_json("status")["mqtt"] == expected)

    def connect_client(self, user_name):
        """Returns a client with a persistent subscription to every topic, and its messages."""
        messages, subscriptions = queue.Queue(), queue.Queue()
        client = Client(user_name, clean_session=False)
        client.username_pw_set(user_name, PASSWORD)
        client.on_message = lambda _client, _data, message: messages.put(message)
        client.on_subscribe = lambda *arguments: subscriptions.put(arguments)
        client.connect("127.0.0.1", self.port)
        client.subscribe("#", qos=1)
        client.loop_start()
        self.station.mesh.resources.callback(disconnect_client, client)
        subscriptions.get(timeout=TIMEOUT_S)
        return client, messages


def disconnect_client(client):
    client.disconnect()
    client.loop_stop()

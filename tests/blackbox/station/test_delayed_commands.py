"""An open that is delayed anywhere before the pump stores it overrides no later command."""

import json
import signal
import socket
import subprocess
import threading
import time
import uuid
from contextlib import suppress
from pathlib import Path
from socketserver import StreamRequestHandler, ThreadingUnixStreamServer

import pytest
from paho.mqtt.client import Client as MqttClient
from support import mqtt_broker
from support.bridge_faults import publish_valve_command
from support.http_requests import OPEN, VALVE_PATH, read_response, start_post
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, pause_process, wait_until

broker = mqtt_broker.broker
VALVE_TOPIC = f"{mqtt_broker.DEVICE_TOPIC}/command/valve"


class OpenHoldingHandler(StreamRequestHandler):
    """Forwards a connection to the daemon, and holds requests until `is_released` is set."""

    def handle(self):
        with socket.socket(socket.AF_UNIX) as connection, suppress(OSError):
            connection.connect(str(self.server.daemon_path))
            replies = connection.makefile("rb")
            self.wfile.write(replies.readline())
            for request in self.rfile:
                self.server.requests.append(json.loads(request))
                is_open = b"valve_open" in request
                if self.server.is_held(json.loads(request)):
                    self.server.is_holding.set()
                    self.server.is_released.wait(TIMEOUT_S)
                connection.sendall(request)
                reply = replies.readline()
                if is_open:
                    self.server.open_replies.append(json.loads(reply))
                self.wfile.write(self.server.rewrite_reply(reply))


@pytest.fixture
def proxy(station):
    station.update_site(RELAY, block="North")
    socket_path = station.directory / "node.sock"
    daemon_path = socket_path.rename(socket_path.with_name("daemon.sock"))
    with ThreadingUnixStreamServer(str(socket_path), OpenHoldingHandler) as server:
        server.daemon_threads, server.daemon_path, server.open_replies = True, daemon_path, []
        server.requests = []
        server.rewrite_reply = lambda reply: reply
        server.is_held = lambda request: request["method"] == "valve_open"
        server.is_holding, server.is_released = threading.Event(), threading.Event()
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def start_command(proxy, station, broker, bin_directory):
    """Starts an action for RELAY or its block through "http", "mqtt" or "cli"."""
    broker.start_bridge()
    broker.wait_for_bridge()

    def send_command(interface, target, action, expiry_s=300):
        body = OPEN | {"expiry_s": expiry_s} if action == "open" else {"action": action}
        group = {"valve": {}, "block": {"block": "North"}, "all": {"all": True}}[target]
        if interface == "http":
            start_post(station, "valves" if group else VALVE_PATH, **body, **group)
        elif interface == "mqtt":
            token = (station.directory / "mqtt.token").read_text().strip()
            topic = f"application/{PUMP}/device/{'group' if group else RELAY}/command/valve"
            broker.client.publish(topic, json.dumps({"token": token} | body | group), qos=1)
        else:
            selector = {"valve": str(RELAY), "block": "--block=North", "all": "--all"}[target]
            times = ["--duration=1h", f"--expiry={expiry_s}s"] if action == "open" else []
            station.mesh.resources.enter_context(subprocess.Popen([
                bin_directory / "fieldmesh", "valve", action, selector, *times,
                "-s", station.directory, "--sites", station.site_list_path,
            ]))

    return send_command


def release_open(proxy):
    """Returns the code of the daemon's refusal, or None."""
    proxy.is_released.set()
    (reply,) = wait_until(lambda: proxy.open_replies)
    return reply.get("error", {}).get("code")


def list_actions(station):
    return [command["action"] for command in reversed(station.get_valve_commands())]


@pytest.mark.parametrize("open_route, close_route", [
    ("mqtt block", "http valve"),
    ("http valve", "mqtt block"),
    ("mqtt valve", "cli all"),
    ("cli block", "http all"),
    ("cli valve", "cli valve"),
    ("http block", "http valve"),  # The close runs once the open has timed out.
])
def test_held_open_is_superseded_by_a_close(station, proxy, start_command, open_route, close_route):
    start_command(*open_route.split(), "open")
    assert proxy.is_holding.wait(TIMEOUT_S)
    start_command(*close_route.split(), "close")
    wait_until(lambda: list_actions(station) == ["close"])
    assert release_open(proxy) == "superseded"
    assert list_actions(station) == ["close"]


def test_close_has_only_the_parameters_that_a_released_pump_takes(station, proxy, run_on_node):
    run_on_node(PUMP, "valve", "close", RELAY, "--sites", station.site_list_path)
    assert proxy.requests[-1].keys() == {"id", "method", "controller"}


def test_held_open_is_superseded_by_a_cancel(station, proxy, start_command, run_on_node):
    start_command("http", "valve", "open")
    assert proxy.is_holding.wait(TIMEOUT_S)
    run_on_node(PUMP, "valve", "cancel", RELAY, "--sites", station.site_list_path)
    assert release_open(proxy) == "superseded"


@pytest.mark.parametrize("interface", ["http", "cli"])
def test_held_open_expires(proxy, start_command, interface):
    start_command(interface, "valve", "open", expiry_s=3)
    assert proxy.is_holding.wait(TIMEOUT_S)
    time.sleep(3)
    assert release_open(proxy) == "expired"


def test_open_that_waited_for_a_restart_of_the_pump_is_refused(station, local_mesh):
    station.start_server()
    pause_process(station.process)
    connection = start_post(station, VALVE_PATH, **OPEN)
    time.sleep(1)
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    station.process.send_signal(signal.SIGCONT)
    assert read_response(connection)["error"]["code"] == "superseded"


def test_open_is_not_superseded_by_earlier_commands_of_its_interface(station):
    station.start_server()
    station.post_json(VALVE_PATH, **OPEN)
    pause_process(station.process)
    bodies = ({"action": "cancel"}, {"action": "close"}, OPEN)
    connections = [start_post(station, VALVE_PATH, **body) for body in bodies]
    time.sleep(1.5)
    station.process.send_signal(signal.SIGCONT)
    assert not any("error" in read_response(connection) for connection in connections)


def publish_behind_backlog(station, client, **fields):
    token = (station.directory / "mqtt.token").read_text().strip()
    for _ in range(100):
        client.publish("other/topic", "backlog")
    client.publish(VALVE_TOPIC, json.dumps(fields | {"token": token}))


@pytest.mark.parametrize("is_station_paused", [False, True])
def test_open_behind_a_backlog_in_a_paused_broker_expires(station, broker, is_station_paused):
    broker.start_bridge()
    broker.wait_for_bridge()
    processes = [station.process] * is_station_paused + [broker.process]
    for process in processes:
        pause_process(process)
    publish_behind_backlog(station, broker.client, **OPEN, expiry_s=3)
    time.sleep(4)
    for process in processes:
        process.send_signal(signal.SIGCONT)
        time.sleep(0.3)
    assert broker.read_event("response")["error"]["code"] == "expired"

    def is_open_accepted():
        publish_valve_command(station, broker, **OPEN, expiry_s=3)
        return "result" in broker.read_event("response")

    wait_until(is_open_accepted)


def connect_publisher(station, broker):
    publisher = MqttClient()
    publisher.connect("127.0.0.1", broker.port)
    wait_until(lambda: publisher.loop() == 0 and publisher.is_connected())
    station.mesh.resources.callback(publisher.disconnect)
    return publisher


def read_responses(broker, count):
    """Returns the next `count` responses by their `id`."""
    responses = [broker.read_event("response") for _ in range(count)]
    return {response["id"]: response for response in responses}


@pytest.mark.parametrize("action, stall_s", [("close", 3), ("close", 1), ("cancel", 3)])
def test_another_publisher_supersedes_an_open_in_a_paused_broker(station, broker, action, stall_s):
    broker.start_bridge()
    broker.wait_for_bridge()
    operator = connect_publisher(station, broker)
    pause_process(broker.process)
    publish_behind_backlog(station, broker.client, **OPEN, id="open")
    time.sleep(stall_s)
    token = (station.directory / "mqtt.token").read_text().strip()
    operator.publish(VALVE_TOPIC, json.dumps({"action": action, "id": action, "token": token}))
    broker.process.send_signal(signal.SIGCONT)
    responses = read_responses(broker, 2)
    assert "result" in responses[action]
    assert "error" in responses["open"] or list(responses) == ["open", action]
    if action == "close":
        assert list_actions(station)[-1] == "close"


@pytest.mark.parametrize("stall_s", [0.7, 1.1])
def test_close_supersedes_an_open_in_a_short_stall_of_the_broker(station, broker, stall_s):
    broker.start_bridge()
    broker.wait_for_bridge()
    pump = station.mesh.connect_client(PUMP)
    broker.send_command("valve", action="status")
    pause_process(broker.process)
    publish_behind_backlog(station, broker.client, **OPEN)
    time.sleep(stall_s)
    pump.call_method("valve_close", controller=RELAY)
    broker.process.send_signal(signal.SIGCONT)
    assert broker.read_event("response")["error"]["code"] == "superseded"


@pytest.mark.parametrize("resume_gap_s", [0, 2])
def test_open_does_not_overtake_a_close_in_a_stall_that_the_station_missed(
    station, broker, resume_gap_s
):
    broker.start_bridge()
    broker.wait_for_bridge()
    operator = connect_publisher(station, broker)
    for process in (station.process, broker.process):
        pause_process(process)
    for _ in range(2000):  # The broker is still forwarding these when the station resumes.
        broker.client.publish("other/topic", "backlog")
    publish_behind_backlog(station, broker.client, **OPEN)
    time.sleep(1)
    token = (station.directory / "mqtt.token").read_text().strip()
    operator.publish(VALVE_TOPIC, json.dumps({"action": "close", "token": token}))
    time.sleep(2)
    for process in (broker.process, station.process):
        process.send_signal(signal.SIGCONT)
        time.sleep(resume_gap_s)
    for _ in range(2):
        broker.read_event("response")
    assert list_actions(station)[-1] == "close"
    wait_until(lambda: "result" in broker.send_command("valve", **OPEN))


def test_open_yields_to_a_close_that_a_busy_station_has_read_alone(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    pause_process(station.mesh.nodes[PUMP])
    publish_valve_command(station, broker, action="status", id="status")
    time.sleep(0.2)
    publish_valve_command(station, broker, action="close", id="close")
    time.sleep(1)
    pause_process(broker.process)
    publish_behind_backlog(station, broker.client, **OPEN, id="open")
    for process in (station.mesh.nodes[PUMP], broker.process):
        process.send_signal(signal.SIGCONT)
        time.sleep(0.05)
    assert read_responses(broker, 3)["open"]["error"]["code"] == "superseded"


def test_open_after_the_response_to_a_delayed_close_is_accepted(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()

    def is_open_accepted():
        """False if the host's load has caused another stall."""
        pause_process(station.mesh.nodes[PUMP])
        for _ in range(3):
            publish_valve_command(station, broker, action="close", id=uuid.uuid4().hex)
            time.sleep(0.3)
        station.mesh.nodes[PUMP].send_signal(signal.SIGCONT)
        read_responses(broker, 3)
        return "result" in broker.send_command("valve", **OPEN)

    wait_until(lambda: is_open_accepted() and is_open_accepted(), timeout_s=30)


def test_open_after_two_slow_commands_of_its_client_is_accepted(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    daemon = station.mesh.nodes[PUMP]

    def is_open_accepted():
        """False if the host's load has caused another stall."""
        time.sleep(1)
        for action in ("status", "close"):
            pause_process(daemon)
            publish_valve_command(station, broker, action=action, id=uuid.uuid4().hex)
            time.sleep(0.4)
            daemon.send_signal(signal.SIGCONT)
            read_responses(broker, 1)
        return "result" in broker.send_command("valve", **OPEN)

    wait_until(lambda: all(is_open_accepted() for _ in range(4)), timeout_s=40)


def test_open_directly_after_a_close_is_accepted(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    pump = station.mesh.connect_client(PUMP)

    def are_opens_accepted():
        """False if the host's load has stalled the broker or the station."""
        pump.call_method("valve_close", controller=RELAY)
        for body in (OPEN, {"action": "close"}, OPEN):
            publish_valve_command(station, broker, id=uuid.uuid4().hex, **body)
        return all("result" in response for response in read_responses(broker, 3).values())

    wait_until(lambda: all(are_opens_accepted() for _ in range(3)))


def test_waiting_cancel_runs_after_an_earlier_open_of_another_interface(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    pump = station.mesh.connect_client(PUMP)
    pause_process(station.process)
    for method, fields in (("valve_close", {}), ("valve_open", {"duration_s": 600})):
        pump.call_method(method, controller=RELAY, **fields)
    publish_valve_command(station, broker, action="cancel")
    time.sleep(1.5)
    station.process.send_signal(signal.SIGCONT)
    assert "result" in broker.read_event("response")


def test_waiting_cancel_is_superseded_by_a_later_open(station):
    station.start_server()
    pause_process(station.process)
    connection = start_post(station, VALVE_PATH, action="cancel")
    time.sleep(1.5)
    station.mesh.connect_client(PUMP).call_method("valve_open", controller=RELAY, duration_s=600)
    station.process.send_signal(signal.SIGCONT)
    assert read_response(connection)["error"]["code"] == "superseded"


def test_repeated_stalls_of_the_broker_do_not_add_up(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    for _ in range(8):
        pause_process(broker.process)
        time.sleep(1.7)
        broker.process.send_signal(signal.SIGCONT)
        time.sleep(1.3)
    assert "result" in broker.send_command("valve", **OPEN, expiry_s=20)


def start_cli_open(station, bin_directory):
    """Returns `fieldmesh valve open` once it has an event loop, and so has issued its command."""
    process = station.mesh.start_process(
        bin_directory / "fieldmesh", "valve", "open", RELAY, "--duration=1h",
        "-s", station.directory, "--sites", station.site_list_path, stderr=subprocess.PIPE,
    )

    def has_event_loop():
        paths = Path(f"/proc/{process.pid}/fd").iterdir()
        with suppress(FileNotFoundError):
            return any("eventpoll" in path.resolve().name for path in paths)

    wait_until(has_event_loop)
    return process


def test_cli_open_that_waited_for_a_killed_daemon_is_refused(station, local_mesh, bin_directory):
    pause_process(local_mesh.nodes[PUMP])
    command = start_cli_open(station, bin_directory)
    pause_process(command)  # Its connection attempts must outlast the restart.
    time.sleep(0.05)  # The start of a process is known to 10 ms.
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    command.send_signal(signal.SIGCONT)
    assert "the pump restarted" in command.communicate(timeout=TIMEOUT_S)[1]
    status = local_mesh.connect_client(PUMP).call_method("valve_status", controller=RELAY)
    assert status["commands"] == []


def test_cli_open_that_waits_for_a_starting_daemon_is_accepted(station, local_mesh, bin_directory):
    def is_open_accepted():
        """False if the host's load has stretched the start beyond a second."""
        local_mesh.stop_node(PUMP)
        daemon = local_mesh.nodes[PUMP] = local_mesh.start_process(
            "sh", "-c", 'read line; exec "$@"', "sh", *local_mesh.get_daemon_command(PUMP),
            stdin=subprocess.PIPE,
        )
        command = start_cli_open(station, bin_directory)
        daemon.stdin.close()
        return command.wait(TIMEOUT_S) == 0

    wait_until(is_open_accepted)


def test_cli_open_is_superseded_in_a_short_stall_of_the_daemon(station, local_mesh, bin_directory):
    station.start_server()
    pause_process(station.process)
    pause_process(local_mesh.nodes[PUMP])
    command = start_cli_open(station, bin_directory)
    pause_process(command)  # The close must be stored first.
    close = start_post(station, VALVE_PATH, action="close")
    time.sleep(0.1)
    for process in (local_mesh.nodes[PUMP], station.process):
        process.send_signal(signal.SIGCONT)
    assert read_response(close)["action"] == "close"
    command.send_signal(signal.SIGCONT)
    assert "another valve command" in command.communicate(timeout=TIMEOUT_S)[1]


def test_cli_open_directly_after_a_close_is_accepted_despite_a_stall(station, bin_directory):
    daemon = station.mesh.nodes[PUMP]
    station.mesh.connect_client(PUMP).call_method("valve_close", controller=RELAY)
    pause_process(daemon)
    command = start_cli_open(station, bin_directory)
    pause_process(command)
    daemon.send_signal(signal.SIGCONT)
    time.sleep(1.5)
    command.send_signal(signal.SIGCONT)
    assert command.wait(TIMEOUT_S) == 0


def test_cancel_that_may_precede_a_close_withdraws_only_the_open(local_mesh):
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    pump.call_method("valve_close", controller=RELAY)
    pump.call_method("valve_open", controller=RELAY, duration_s=600)
    status = local_mesh.connect_client(PUMP).call_method(
        "valve_cancel", controller=RELAY, waited_ms=600_000, min_waited_ms=0
    )
    actions = [entry["action"] for entry in status["commands"] if entry["state"] == "queued"]
    assert actions == ["close"]


def test_cancel_without_a_wait_replaces_no_earlier_close(local_mesh):
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    pump.call_method("valve_close", controller=RELAY)
    commands = pump.call_method("valve_cancel", controller=RELAY)["commands"]
    assert [command["state"] for command in commands] == ["cancelled"]

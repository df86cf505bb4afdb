"""The MQTT bridge with the shipped Mosquitto configuration."""

import json
import re
import signal
import time

import pytest
from conftest import REPOSITORY_ROOT
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, wait_until
from support.shipped_broker import CONFIG_DIRECTORY, ShippedBroker, disconnect_client


@pytest.fixture
def broker(station, tmp_path):
    return ShippedBroker(station, tmp_path)


def test_offline_subscriber_gets_every_reading_despite_a_broker_crash(station, broker):
    reading_count = 2504
    station.insert_old_readings(reading_count)
    disconnect_client(broker.connect_client("log")[0])
    broker.process.send_signal(signal.SIGUSR1)  # Saves the subscription.
    wait_until((broker.directory / "mosquitto.db").exists)
    broker.start_bridge()
    broker.wait_for_bridge(reading_count)
    broker.process.kill()
    wait_until(lambda: "mqtt_down" in station.get_alarms())
    broker.start_server()
    broker.wait_for_bridge(reading_count)

    _, messages = broker.connect_client("log")
    missing_cursors = set(range(1, reading_count + 1))
    while missing_cursors:
        message = messages.get(timeout=TIMEOUT_S)
        if message.topic.endswith("/event/up"):
            missing_cursors.discard(json.loads(message.payload)["cursor"])


def test_bridge_can_repeat_more_than_the_broker_leaves_unsaved():
    settings = (CONFIG_DIRECTORY / "mosquitto.conf").read_text()
    header = (REPOSITORY_ROOT / "src/station/publish_progress.h").read_text()
    interval_s = int(re.search(r"^autosave_interval (\d+)", settings, re.MULTILINE)[1])
    assert 0 < 2 * interval_s <= int(re.search(r"kBrokerWriteDelay\{(\d+)", header)[1])


@mark_known_issue("each periodic save rewrites every queue, and holds up commands meanwhile")
def test_periodic_save_does_not_rewrite_a_long_queue(station, broker):
    reading_count = 10_000
    station.insert_old_readings(reading_count)
    disconnect_client(broker.connect_client("log")[0])
    broker.start_bridge()
    broker.wait_for_bridge(reading_count)
    # The broker reloads its settings. Only the length of the interval differs.
    path = broker.directory / "mosquitto.conf"
    path.write_text(re.sub(r"(?m)^(autosave_interval) [1-9]\d*", r"\1 1", path.read_text()))
    broker.process.send_signal(signal.SIGHUP)
    state_path = broker.directory / "mosquitto.db"
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        if state_path.exists() and state_path.stat().st_size > 400 * reading_count:
            raise KnownIssueError("the save has written the whole queue")
        time.sleep(0.1)


def test_only_the_bridge_sees_a_command(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    _, messages = broker.connect_client("log")
    scheduler, _ = broker.connect_client("scheduler")
    token = (station.directory / "mqtt.token").read_text().strip()
    command = json.dumps({"token": token, "action": "close"})
    scheduler.publish(f"application/{PUMP}/device/{RELAY}/command/valve", command, qos=1)
    received = [messages.get(timeout=TIMEOUT_S)]
    while not received[-1].topic.endswith("/event/response"):
        received.append(messages.get(timeout=TIMEOUT_S))
    assert "result" in json.loads(received[-1].payload)
    assert not any(token.encode() in message.payload for message in received)


@pytest.mark.parametrize("suffix", [f"device/{RELAY}/event/up", "state/conn", "alarms"])
def test_only_a_pump_can_publish_its_topics(broker, suffix):
    reader, messages = broker.connect_client("log")
    bridge, _ = broker.connect_client(str(PUMP))
    for client, name in ((reader, "log"), (reader, PUMP), (bridge, 9), (bridge, PUMP)):
        payload = "bridge" if client is bridge else "reader"
        client.publish(f"application/{name}/{suffix}", payload, qos=1).wait_for_publish()
    message = messages.get(timeout=TIMEOUT_S)
    assert (message.topic, message.payload) == (f"application/{PUMP}/{suffix}", b"bridge")


def test_host_that_may_be_remote_needs_tls(station, broker):
    host = "127.1"  # The resolver maps it to 127.0.0.1, but to the station it is a host name.
    broker.start_bridge(host=host)
    wait_until(lambda: "(TLS)" in station.get_alarms()["mqtt_down"])
    station.stop_server()
    broker.start_bridge("--mqtt-no-tls", host=host)
    broker.wait_for_bridge()

"""The MQTT bridge stays within a broker's limits, and names the cause when it cannot connect."""

import json
import signal
import time

import pytest
from support import mqtt_broker
from support.bridge_faults import add_unheard_sites, publish_close_all, publish_valve_command
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, find_free_port, pause_process, wait_until

broker = mqtt_broker.broker


def restart_broker(broker, *settings):
    broker.client.disconnect()
    broker.client.loop_stop()
    broker.stop_server()
    broker.start_server(*settings)
    broker.client.reconnect()
    broker.client.loop_start()


def list_states(broker):
    return [message.payload for message in broker.queues["conn"].queue]


def wait_for_alarm(station, text):
    wait_until(lambda: text in station.get_alarms().get("mqtt_down", ""))


# Mosquitto states the first limit when a client connects, but not the second.
@pytest.mark.parametrize("setting", ["max_packet_size", "message_size_limit"])
def test_oversized_responses_are_shortened(station, broker, setting):
    restart_broker(broker, f"{setting} 1000")
    add_unheard_sites(station, 100)
    broker.start_bridge()
    broker.wait_for_bridge()
    publish_close_all(station, broker, id="all")
    response = json.loads(broker.queues["response"].get(timeout=TIMEOUT_S).payload)
    assert (response["id"], response["truncated"]) == ("all", True)
    assert sum(response["result"]["counts"].values()) == 103
    assert "valves" not in response["result"]

    for _ in range(10):
        assert "truncated" not in broker.send_command("valve", action="close")
    response = broker.send_command("valve", action="status")
    assert (response["truncated"], list(response["result"])) == (True, ["valve_state"])
    assert list_states(broker) == [b"online"]


@pytest.mark.parametrize(
    "setting, cause",
    [("max_packet_size", "maximum packet size is 600"), ("message_size_limit", "PUBLISH refused")],
)
def test_oversized_reading_waits_while_commands_run(station, broker, setting, cause):
    restart_broker(broker, f"{setting} 600")
    texts = ["first", "x" * 200, "last"]
    station.deliver_readings(*map(str.encode, texts))
    broker.start_bridge()
    wait_for_alarm(station, cause)
    for _ in range(3):
        assert broker.send_command("valve", action="close")["result"]["action"] == "close"
        time.sleep(0.6)  # The commands span a retry of the reading.
    assert list_states(broker) == [b"online"]
    assert station.get_json("status")["mqtt"] == {"connected": False, "published_cursor": 1}
    assert broker.queues["up"].qsize() <= 2

    restart_broker(broker)
    assert {event["text"] for event in broker.read_uplinks_until(texts[1])} >= set(texts[:2])
    wait_until(lambda: "mqtt_down" not in station.get_alarms())


@pytest.mark.parametrize(
    "settings",
    [["max_qos 0"], ["retain_available false"], ["max_qos 0", "retain_available false"]],
)
def test_bridge_uses_only_what_the_broker_offers(station, broker, settings):
    restart_broker(broker, *settings)
    wait_until(broker.client.is_connected)
    station.insert_old_readings(300)
    broker.start_bridge()
    broker.wait_for_bridge(300)
    wait_until(lambda: broker.queues["up"].qsize() == 300)
    token = (station.directory / "mqtt.token").read_text().strip()
    topic = f"application/{PUMP}/device/{RELAY}/command/valve"
    broker.client.publish(topic, json.dumps({"token": token, "action": "close"}))
    assert "result" in json.loads(broker.queues["response"].get(timeout=TIMEOUT_S).payload)
    station.stop_server(signal.SIGKILL)
    wait_until(lambda: list_states(broker) == [b"online", b"offline"])


@pytest.mark.parametrize("topic", ["state/conn", f"device/{RELAY}/event/response"])
def test_denied_topic_is_named_and_stops_nothing_else(station, broker, tmp_path, topic):
    (tmp_path / "acl").write_text(f"topic readwrite #\ntopic deny application/{PUMP}/{topic}\n")
    restart_broker(broker, f"acl_file {tmp_path}/acl")
    station.deliver_readings(b"reading")
    broker.start_bridge()
    assert broker.read_event("up")["text"] == "reading"
    publish_valve_command(station, broker, action="close")
    wait_until(station.get_valve_commands)
    wait_for_alarm(station, f"PUBLISH refused for application/{PUMP}/{topic}")


def create_certificate(station, directory, name, address, *options):
    """Writes NAME.pem and NAME.key. `options` go to `openssl x509`."""
    (directory / "extensions").write_text(f"subjectAltName={address}\n")
    for command in (
        f"req -newkey ed25519 -noenc -subj /CN={name} -keyout {name}.key -out request".split(),
        [*f"x509 -req -in request -extfile extensions -out {name}.pem".split(), *options],
    ):
        assert station.mesh.start_process("openssl", *command, cwd=directory).wait() == 0


@pytest.mark.parametrize("address, days, trusted_name, cause", [
    ("IP:127.0.0.1", -1, "broker", "certificate has expired"),
    ("IP:127.0.0.1", 1, "other", "self-signed certificate"),
    ("DNS:broker.example", 1, "broker", "host name verification failed"),
    ("IP:127.0.0.1", 1, None, "both or neither use TLS"),
])
def test_alarm_names_the_tls_failure(station, broker, tmp_path, address, days, trusted_name, cause):
    for name in ("broker", "other"):
        create_certificate(station, tmp_path, name, address, f"-key={name}.key", f"-days={days}")
    port = find_free_port()
    restart_broker(
        broker, f"listener {port} 127.0.0.1",
        f"certfile {tmp_path}/broker.pem", f"keyfile {tmp_path}/broker.key",
    )
    options = [f"--mqtt-ca-file={tmp_path}/{trusted_name}.pem"] if trusted_name else []
    station.start_server("--mqtt-host=127.0.0.1", f"--mqtt-port={port}", *options)
    wait_for_alarm(station, cause)


def test_alarm_names_a_timeout(station, broker):
    pause_process(broker.process)
    broker.start_bridge()
    wait_for_alarm(station, "timeout: no answer for 15 s")


def test_password_file_of_a_text_editor(station, broker, tmp_path):
    arguments = ("-c", "-b", tmp_path / "users", "pump", "test password")
    assert station.mesh.start_process("mosquitto_passwd", *arguments).wait() == 0
    restart_broker(broker, f"password_file {tmp_path}/users")
    path = tmp_path / "password"
    options = ("--mqtt-username=pump", f"--mqtt-password-file={path}")
    path.write_text("test password\r\n", "utf-16")
    result = station.run_command("serve", "--mqtt-host=127.0.0.1", *options, expected_status=2)
    assert "save it as UTF-8" in result.stderr
    path.write_text("test password\r\n", "utf-8-sig")
    broker.start_bridge(*options)
    broker.wait_for_bridge()

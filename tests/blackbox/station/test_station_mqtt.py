"""The MQTT bridge, against a Mosquitto on loopback."""

import json
import shutil
import signal
from unittest.mock import ANY

from support import mqtt_broker
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, find_free_port, pause_process, wait_until
from support.mqtt_broker import DEVICE_TOPIC

broker = mqtt_broker.broker


def get_distinct_values(events, field):
    return list(dict.fromkeys(event[field] for event in events))


def test_clean_restart_repeats_no_reading(station, broker):
    station.update_site(RELAY, site="a/#/+")
    station.deliver_readings(b"first")
    broker.start_bridge()
    assert broker.read_event("up") == station.get_json("readings")["readings"][0]
    broker.wait_for_bridge(1)
    station.stop_server()
    states = [broker.queues["conn"].get(timeout=TIMEOUT_S).payload for _ in range(2)]
    assert states == [b"online", b"offline"]
    station.deliver_readings(b"second")
    broker.start_bridge()
    assert broker.read_event("up")["text"] == "second"


def test_reading_of_unknown_order_is_published_and_marked(local_mesh, station, broker):
    station.deliver_readings(b"old disk")
    local_mesh.stop_node(PUMP)
    local_mesh.stop_node(RELAY)
    shutil.rmtree(local_mesh.get_data_directory(RELAY))
    local_mesh.start_nodes(RELAY)
    message_id = local_mesh.connect_client(RELAY).send_message(b"new disk")
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(PUMP, RELAY)
    assert local_mesh.connect_client(RELAY).await_message(message_id) == "unordered"
    station.deliver_readings(b"last")

    broker.start_bridge()
    assert [event["text"] for event in broker.read_uplinks_until("last")] == ["old disk", "last"]
    assert broker.read_event("unordered")["text"] == "new disk"
    readings = station.get_json("readings")["readings"]
    assert [reading["unordered"] for reading in readings] == [False, True, False]
    assert station.run_command("export").stdout.splitlines()[2].endswith('"new disk",1,')


def test_no_reading_is_skipped_when_each_process_restarts(local_mesh, station, broker):
    station.insert_old_readings(5000)
    broker.start_bridge()
    events = [broker.read_event("up")]
    station.stop_server(signal.SIGKILL)
    broker.start_bridge()
    broker.stop_server()
    station.deliver_readings(b"while the broker is down")
    wait_until(lambda: "mqtt_down" in station.get_alarms())
    broker.start_server()
    broker.wait_for_bridge(5001)

    # The frozen broker never acknowledges this reading, and then loses it.
    events += broker.read_uplinks_until("while the broker is down")
    pause_process(broker.process)
    station.deliver_readings(b"while the broker is frozen")
    local_mesh.stop_node(PUMP)
    broker.stop_server(signal.SIGKILL)
    broker.start_server()
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"last")
    events += broker.read_uplinks_until("last")
    stored = [reading["cursor"] for reading in station.get_json("readings?after=5000")["readings"]]
    assert len(stored) == 3
    assert get_distinct_values(events, "cursor") == [*range(1, 5001), *stored]


def test_replaced_database_rewinds_the_cursor(local_mesh, station, broker):
    station.insert_old_readings(50)
    broker.start_bridge()
    broker.wait_for_bridge(50)
    station.stop_server()
    local_mesh.stop_node(PUMP)
    for path in station.directory.glob("station.db*"):
        path.unlink()
    local_mesh.start_nodes(PUMP)
    station.deliver_readings(b"new history")
    broker.start_bridge()
    event = broker.read_uplinks_until("new history")[-1]
    assert [event] == station.get_json("readings")["readings"]
    broker.wait_for_bridge(1)


def test_denied_readings_are_neither_skipped_nor_pruned(local_mesh, station, broker, tmp_path):
    station.insert_old_readings(10)
    (tmp_path / "password").write_text("test password\n")
    arguments = ("-c", "-b", tmp_path / "users", "pump", "test password")
    assert local_mesh.start_process("mosquitto_passwd", *arguments).wait() == 0
    (tmp_path / "acl").write_text("topic #\nuser pump\ntopic application/+/state/conn\n")
    broker.stop_server()
    broker.start_server(f"password_file {tmp_path}/users", f"acl_file {tmp_path}/acl")
    broker.start_bridge(
        "--mqtt-username=pump", f"--mqtt-password-file={tmp_path}/password", "--retain-days=1"
    )
    wait_until(lambda: "PUBLISH refused" in station.get_alarms().get("mqtt_down", ""))
    result = station.run_command("prune", "--before=2021-01-01", "--yes", "--json")
    assert json.loads(result.stdout)["unpublished_count"] == 10

    broker.stop_server()
    broker.start_server(f"password_file {tmp_path}/users")
    assert [broker.read_event("up")["cursor"] for _ in range(10)] == list(range(1, 11))


def test_redelivered_command_is_applied_once(local_mesh, station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    controller = local_mesh.connect_client(RELAY)
    assert "result" in broker.send_command("down", payload=b"hello".hex())
    assert wait_until(controller.read_inbox) == [b"hello"]

    command = {"id": "7f3a", "action": "open", "duration_s": 600}
    result = broker.send_command("valve", **command)["result"]
    event = broker.read_event("valve")
    assert (event["message_id"], event["state"]) == (result["message_id"], "applied")
    assert controller.call_method("valve_state")["open"]
    station.stop_server(signal.SIGKILL)
    broker.start_bridge()
    broker.wait_for_bridge(1)
    response = broker.send_command("valve", **command)
    changes = {"duplicate": True, "state": "applied", "updated_us": ANY}
    assert response == {"id": "7f3a", "result": result | changes}
    assert len(station.get_valve_commands()) == 1


def test_retained_stale_and_unauthorized_commands_have_no_effect(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    command = {"action": "open", "duration_s": 600}
    for name, options, expected_code in (
        ("valve", {"token": station.token}, "unauthorized"),
        ("valve", {"expires_us": 1}, "expired"),
        ("valve", {"id": "x" * 5000}, "body_too_large"),
        ("other", {}, "bad_request"),
        ("valve", {"retain": True}, "retained_command"),
    ):
        assert broker.send_command(name, **command, **options)["error"]["code"] == expected_code

    station.stop_server()
    payload = json.dumps(command | {"token": (station.directory / "mqtt.token").read_text()[:-1]})
    broker.client.publish(f"{DEVICE_TOPIC}/command/valve", payload, qos=1).wait_for_publish()
    broker.start_bridge()
    assert broker.read_event("response")["error"]["code"] == "retained_command"
    assert broker.send_command("valve", id="last", action="close")["id"] == "last"
    assert [entry["action"] for entry in station.get_valve_commands()] == ["close"]


def test_tls_requires_a_trusted_certificate(local_mesh, station, broker, tmp_path):
    for name in ("broker", "other"):
        command = (
            "openssl req -x509 -newkey ed25519 -noenc -addext subjectAltName=IP:127.0.0.1 "
            f"-subj /CN={name} -keyout {name}.key -out {name}.pem"
        )
        assert local_mesh.start_process(*command.split(), cwd=tmp_path).wait() == 0
    port = find_free_port()
    broker.stop_server()
    broker.start_server(
        f"listener {port} 127.0.0.1",
        f"certfile {tmp_path}/broker.pem",
        f"keyfile {tmp_path}/broker.key",
    )
    station.deliver_readings(b"encrypted")
    options = ("--mqtt-host=127.0.0.1", f"--mqtt-port={port}", "--mqtt-ca-file")
    station.start_server(*options, tmp_path / "other.pem")
    wait_until(lambda: f"broker 127.0.0.1:{port}" in station.get_alarms()["mqtt_down"])
    station.stop_server()
    station.start_server(*options, tmp_path / "broker.pem")
    assert broker.read_event("up")["text"] == "encrypted"

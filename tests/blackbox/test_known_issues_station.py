"""Open issues of the station. Each test states the behaviour that the system lacks."""

import json
import signal
import time

import test_station_mqtt
from known_issues import KnownIssueError, mark_known_issue
from local_mesh import wait_until
from test_delayed_commands import (
    OPEN,
    VALVE_TOPIC,
    MqttClient,
    list_actions,
    publish_behind_backlog,
)

broker = test_station_mqtt.broker


@mark_known_issue("MQTT carries no time of publication")
def test_open_does_not_overtake_a_close_in_a_stall_that_the_station_missed(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    operator = MqttClient()
    operator.connect("127.0.0.1", broker.port)
    wait_until(lambda: operator.loop() == 0 and operator.is_connected())
    station.mesh.resources.callback(operator.disconnect)
    for process in (station.process, broker.process):
        process.send_signal(signal.SIGSTOP)
    publish_behind_backlog(station, broker.client, **OPEN)
    time.sleep(1)
    token = (station.directory / "mqtt.token").read_text().strip()
    operator.publish(VALVE_TOPIC, json.dumps({"action": "close", "token": token}))
    for process in (broker.process, station.process):
        time.sleep(2)
        process.send_signal(signal.SIGCONT)
    for _ in range(2):
        broker.read_event("response")
    if list_actions(station)[-1] != "close":
        raise KnownIssueError("the earlier open runs after the close")

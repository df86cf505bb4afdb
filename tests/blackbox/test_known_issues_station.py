"""Open issues of the station. Each test states the behaviour that the system lacks."""

import signal
import time

import test_station_mqtt
from known_issues import KnownIssueError, mark_known_issue
from local_mesh import PUMP, RELAY
from test_delayed_commands import (
    OPEN,
    list_actions,
    pause_process,
    publish_behind_backlog,
)

broker = test_station_mqtt.broker


@mark_known_issue("a stall below 0.3 s is not detected")
def test_open_does_not_overtake_a_close_in_a_very_short_stall(station, broker):
    broker.start_bridge()
    broker.wait_for_bridge()
    pump = station.mesh.connect_client(PUMP)
    # The host's load can lengthen a stall until it is detected.
    for _ in range(50):
        broker.send_command("valve", action="status")
        pause_process(broker.process)
        publish_behind_backlog(station, broker.client, **OPEN)
        time.sleep(0.05)
        pump.write_request("valve_close", controller=RELAY)
        time.sleep(0.05)
        broker.process.send_signal(signal.SIGCONT)
        assert "result" in pump.read_object()
        broker.read_event("response")
        if list_actions(station)[-1] != "close":
            raise KnownIssueError("the earlier open runs after the close")
        time.sleep(1)

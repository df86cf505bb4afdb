"""Where the MQTT bridge continues after a connection has ended."""

import asyncio
import json
import signal
import sqlite3
import time
from contextlib import closing

import pytest
from support import mqtt_broker
from support.bridge_faults import (
    get_published_cursor,
    save_broker_state,
    start_delayed_bridge,
    wait_for_state,
)
from support.delayed_link import DelayedLink
from support.local_mesh import PUMP, TIMEOUT_S, wait_until
from support.shipped_broker import ShippedBroker

broker = mqtt_broker.broker


class AbortingLink(DelayedLink):
    """While `is_abort_due` is set, ends the next connection that the broker accepts."""

    is_abort_due = False

    async def relay_connection(self, client_reader, client_writer):
        if not self.is_abort_due:
            return await super().relay_connection(client_reader, client_writer)
        with closing(client_writer):
            reader, writer = await asyncio.open_connection("127.0.0.1", self.target_port)
            with closing(writer):
                writer.write(await client_reader.read(1 << 16))
                self.is_abort_due = not await reader.read(1)


def cancel_opens(station, count, first_id=100):
    """Returns the ids of the controllers, each of which has a `cancelled` event."""
    controllers = list(range(first_id, first_id + count))
    with closing(station.mesh.connect_client(PUMP)) as pump:
        for controller in controllers:
            pump.call_method("valve_open", controller=controller, duration_s=600)
            pump.call_method("valve_cancel", controller=controller)
    return controllers


def list_valve_event_ids(broker):
    return [json.loads(event.payload)["controller"] for event in list(broker.queues["valve"].queue)]


def crash_broker(broker):
    broker.stop_server(signal.SIGKILL)
    broker.start_server()


def stop_subscriber(broker):
    broker.client.disconnect()
    broker.client.loop_stop()


def start_subscriber(broker):
    broker.client.reconnect()
    broker.client.loop_start()


def test_aborted_handshake_does_not_rewind_the_bridge(station, tmp_path):
    station.insert_old_readings(1500)
    shipped = ShippedBroker(station, tmp_path)
    _, messages = shipped.connect_client("log")
    link = station.mesh.resources.enter_context(AbortingLink(shipped.port, 0.2))
    shipped.port = link.port
    shipped.start_bridge()
    wait_until(lambda: get_published_cursor(station) >= 1000)
    link.is_abort_due = True
    link.reset_connections()
    wait_until(lambda: not link.is_abort_due)
    station.deliver_readings(b"last")
    cursors = []
    while not cursors or cursors[-1] <= 1500:
        message = messages.get(timeout=TIMEOUT_S)
        if message.topic.endswith("/event/up"):
            cursors.append(json.loads(message.payload)["cursor"])
    assert cursors.count(1) == 1
    assert set(cursors[:-1]) == set(range(1, 1501))


@pytest.mark.parametrize("is_attempt_aborted", [False, True])
def test_broker_crash_after_a_saved_checkpoint_loses_nothing(station, broker, is_attempt_aborted):
    stop_subscriber(broker)
    station.deliver_readings(b"saved")
    controllers = cancel_opens(station, 3)
    link = station.mesh.resources.enter_context(AbortingLink(broker.port, 0))
    station.start_server("--mqtt-host=127.0.0.1", f"--mqtt-port={link.port}")
    broker.wait_for_bridge(1)
    time.sleep(0.5)  # Exceeds the interval between two checkpoints.
    save_broker_state(broker)
    controllers += cancel_opens(station, 3, first_id=200)
    station.deliver_readings(b"not saved")
    broker.wait_for_bridge(2)
    time.sleep(0.5)
    link.is_abort_due = is_attempt_aborted
    crash_broker(broker)
    station.deliver_readings(b"last")
    start_subscriber(broker)
    texts = {event["text"] for event in broker.read_uplinks_until("last")}
    assert texts == {"saved", "not saved", "last"}
    assert set(list_valve_event_ids(broker)) == set(controllers)
    assert not link.is_abort_due


def test_access_list_without_the_checkpoint_topic_keeps_the_bridge_online(station, broker):
    path = broker.directory / "acl"
    path.write_text("topic application/#\n")
    stop_subscriber(broker)
    broker.stop_server()
    broker.start_server(f"acl_file {path}", "max_inflight_messages 2")
    start_subscriber(broker)
    wait_until(broker.client.is_connected)
    broker.start_bridge()
    for index in range(10):
        station.deliver_readings(b"reading %d" % index)
        assert broker.read_event("up")["text"] == f"reading {index}"
        time.sleep(0.2)  # Each reading gets a checkpoint, which the broker denies.
    assert [message.payload for message in broker.queues["conn"].queue] == [b"online"]


@pytest.mark.parametrize("is_station_restarted", [False, True])
def test_valve_events_drain_once_over_short_connections(station, broker, is_station_restarted):
    controllers = cancel_opens(station, 500)
    station.deliver_readings(b"last")
    link = start_delayed_bridge(station, broker, 0.2)
    for event_count in (150, 350):
        wait_until(lambda: broker.queues["valve"].qsize() >= event_count)
        if is_station_restarted:
            station.stop_server()
            link = start_delayed_bridge(station, broker, 0.2)
        else:
            link.reset_connections()
        wait_for_state(broker, b"offline")
    assert broker.read_event("up")["text"] == "last"
    event_ids = list_valve_event_ids(broker)
    assert event_ids.count(controllers[0]) == 1
    assert list(dict.fromkeys(event_ids)) == controllers


def test_position_of_version_2_is_continued(station, broker):
    station.deliver_readings(b"first")
    broker.start_bridge()
    broker.wait_for_bridge(1)
    station.stop_server()
    with closing(sqlite3.connect(station.directory / "service.db")) as database:
        database.executescript(
            """ALTER TABLE publish_position DROP COLUMN acknowledged_change_serial;
               PRAGMA user_version = 2;"""
        )
    station.deliver_readings(b"second")
    broker.start_bridge()
    assert [event["text"] for event in broker.read_uplinks_until("second")] == ["first", "second"]

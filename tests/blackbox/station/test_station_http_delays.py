"""The HTTP server with slow clients, and with requests that waited while it was paused."""

import http.client
import signal
import time
from contextlib import closing
from pathlib import Path

import pytest
from support.http_requests import OPEN, VALVE_PATH, connect_socket, read_response, start_post
from support.local_mesh import PUMP, RELAY, pause_process, wait_until


@pytest.mark.parametrize("prefix", [
    b"",
    b"GET /api/v1/status HTTP/1.1\r\nUser-Agent: ",
    b"POST /api/v1/valves HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{",
    b"GET /leaflet/leaflet.js HTTP/1.1\r\nHost: localhost\r\n\r\n",
])
def test_stalled_clients_delay_no_other_request(station, prefix):
    station.start_server()
    for _ in range(900):
        connect_socket(station).sendall(prefix)
    start_time = time.monotonic()
    assert station.post_json(VALVE_PATH, action="close")["action"] == "close"
    assert "node_down" not in station.get_alarms()
    assert time.monotonic() - start_time < 20


def test_export_times_out_only_for_a_client_that_reads_nothing(station):
    station.insert_old_readings(20_000)  # The export exceeds the socket buffers.
    station.start_server()
    responses = []
    for _ in range(2):
        connection = station.mesh.resources.enter_context(closing(station.create_connection()))
        connection.request("GET", "/api/v1/readings.csv")
        client_port = connection.sock.getsockname()[1]
        responses.append(connection.getresponse())
    slow_response, stalled_response = responses
    content = b""
    for _ in range(65):  # Exceeds the client timeout of 60 s.
        content += slow_response.read(8000)
        time.sleep(1)
    assert (content + slow_response.read()).count(b"\r\n") == 20_001
    established_entry = f":{connection.port:04X} 0100007F:{client_port:04X} 01 "
    wait_until(lambda: established_entry not in Path("/proc/net/tcp").read_text())
    with pytest.raises(http.client.IncompleteRead):
        stalled_response.read()


def test_commands_run_in_order_of_arrival_after_a_pause(station):
    station.update_site(RELAY, block="North")
    station.start_server()
    with closing(station.create_connection()) as early_connection:
        early_connection.connect()
        pause_process(station.process)
        connections = [
            start_post(station, "valves", action="open", duration_s=duration_s, block="North")
            for duration_s in range(1, 10)
        ]
        time.sleep(1.5)
        close = {"action": "close", "all": True}
        connections.append(start_post(station, "valves", early_connection, **close))
        station.process.send_signal(signal.SIGCONT)
        assert not any("error" in read_response(connection) for connection in connections)
    durations = [command["duration_s"] for command in reversed(station.get_valve_commands())]
    assert durations == [*range(1, 10), 0]


@pytest.mark.parametrize("path, group", [(VALVE_PATH, {}), ("valves", {"block": "north"})])
def test_command_that_waited_does_not_override_a_later_close(local_mesh, station, path, group):
    station.update_site(RELAY, block="North")
    station.start_server()
    station.post_json(path, id="stored", **OPEN, **group)
    pause_process(station.process)
    retry = start_post(station, path, id="stored", **OPEN, **group)
    bodies = (OPEN, {"action": "cancel"})
    connections = [start_post(station, path, **body, **group) for body in bodies]
    time.sleep(0.5)
    local_mesh.connect_client(PUMP).call_method("valve_close", controller=RELAY)
    time.sleep(1)
    station.process.send_signal(signal.SIGCONT)
    assert "error" not in read_response(retry)
    assert [read_response(entry)["error"]["code"] for entry in connections] == ["superseded"] * 2
    assert [command["action"] for command in station.get_valve_commands()] == ["close", "open"]


def test_open_in_the_listen_backlog_does_not_override_a_later_close(station):
    station.start_server()
    early_connection = station.create_connection()
    early_connection.connect()
    pause_process(station.process)
    for _ in range(300):
        with connect_socket(station) as connection:
            connection.sendall(b"GET /api/v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n")
    open_connection = start_post(station, VALVE_PATH, **OPEN)
    time.sleep(0.5)
    start_post(station, VALVE_PATH, early_connection, action="close")
    time.sleep(0.1)
    station.process.send_signal(signal.SIGCONT)
    read_response(open_connection)
    assert read_response(early_connection)["action"] == "close"
    assert station.get_valve_commands()[0]["action"] == "close"


def test_open_in_a_short_pause_is_superseded_by_an_immediate_close(local_mesh, station):
    station.start_server()
    pump = local_mesh.connect_client(PUMP)
    pause_process(station.process)
    connection = start_post(station, VALVE_PATH, **OPEN)
    pump.call_method("valve_close", controller=RELAY)
    time.sleep(0.2)
    station.process.send_signal(signal.SIGCONT)
    assert read_response(connection)["error"]["code"] == "superseded"


def test_expiry_counts_from_the_arrival(station):
    station.start_server()
    pause_process(station.process)
    expiries = ({"expiry_s": 2}, {})
    connections = [start_post(station, VALVE_PATH, **OPEN, **expiry) for expiry in expiries]
    time.sleep(2.5)
    station.process.send_signal(signal.SIGCONT)
    assert read_response(connections[0])["error"]["code"] == "expired"
    command = read_response(connections[1])
    assert command["expires_us"] - command["created_us"] <= 298_000_000


def test_long_header_line_and_expect_header_are_accepted(station):
    station.start_server()
    assert station.send_request("/api/v1/status", headers={"Cookie": "a" * 20_000})[0] == 200
    assert station.send_request("/api/v1/status", headers={"Origin": "a" * 20_000})[0] == 403
    assert station.send_request("/" + "a" * 9000)[0] == 431
    connection = connect_socket(station)
    connection.sendall(b"POST /api/v1/valves HTTP/1.1\r\nHost: localhost\r\n"
                       b"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
    assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    connection.sendall(b"{}")
    assert b"HTTP/1.1 401" in connection.makefile("rb").read()

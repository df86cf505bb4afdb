"""The framing of the station's HTTP responses, and its behaviour under many readers."""

import http.client
import json
import resource
import signal
import socket
from pathlib import Path

import pytest
from support.http_requests import VALVE_PATH, connect_socket
from support.local_mesh import PUMP, pause_process, wait_until


def start_request(station, request_line, *header_lines, body=""):
    connection = connect_socket(station)
    connection.sendall("\r\n".join([request_line, "Host: localhost", *header_lines, "", body])
                       .encode())
    return connection


def read_raw_response(connection):
    header, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
    return header.decode().lower(), body


def read_peak_memory_mb(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


@pytest.fixture
def many_descriptors():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_responses_are_framed_for_their_request(station):
    station.insert_old_readings(3000)
    station.start_server()
    export = station.send_request("/api/v1/readings.csv")[1]
    header, body = read_raw_response(start_request(station, "GET /api/v1/readings.csv HTTP/1.0"))
    assert body == export and "transfer-encoding" not in header
    for path in ("/", "/api/v1/readings.csv", "/api/v1/status", "/absent"):
        header, body = read_raw_response(start_request(station, f"HEAD {path} HTTP/1.1"))
        assert (header.split()[1], body) == (str(station.send_request(path)[0]), b"")
    header, _ = read_raw_response(start_request(station, "POST /api/v1/valves HTTP/1.1"))
    assert header.split()[1] == "401" and "www-authenticate: bearer" in header


def test_body_is_limited_however_it_is_framed(station):
    station.start_server()
    for header_lines, body, expected_status in (
        (["Transfer-Encoding: chunked"], '12\r\n{"action":"close"}\r\n0\r\n\r\n', "200"),
        (["Transfer-Encoding: chunked"], f"8000\r\n{' ' * 0x8000}\r\n" * 5, "413"),
        (["Content-Length: 1000000000"], "", "413"),
        (["Content-Length: 18", "Content-Length: 2"], '{"action":"close"}', "400"),
        (["Content-Length: 18", "Content-Encoding: gzip"], '{"action":"close"}', "400"),
    ):
        connection = start_request(station, f"POST /api/v1/{VALVE_PATH} HTTP/1.1",
                                   f"Fieldmesh-Token: {station.token}", *header_lines, body=body)
        assert read_raw_response(connection)[0].split()[1] == expected_status
    assert len(station.get_valve_commands()) == 1


def test_parameters_are_percent_decoded(station):
    station.update_site(77, site="Pré 100% a+b&c=d")
    station.start_server()
    assert station.get_reading_texts("&site=Pr%C3%A9+100%+a%2Bb%26c=d&") == []
    assert "a b" in station.get_json("readings?site=a+b", 400)["error"]["message"]


def test_failed_export_is_a_reset_for_an_http_1_0_client(station):
    station.insert_old_readings(60_000)  # The export exceeds the socket buffers.
    station.start_server()
    connection = start_request(station, "GET /api/v1/readings.csv HTTP/1.0")
    assert connection.recv(12) == b"HTTP/1.0 200"
    station.run_command("prune", "--before=2020-01-02", "--yes")
    with pytest.raises(ConnectionResetError):
        read_raw_response(connection)


def test_requests_of_400_consoles_need_little_memory(many_descriptors, station):
    document = json.loads(station.site_list_path.read_text())
    document["sites"] += [
        {"id": 10_000 + index, "role": "controller", "site": f"Plot {index}", "pump_id": PUMP}
        for index in range(3330)
    ]
    station.site_list_path.write_text(json.dumps(document))
    station.start_server()
    station.get_json("controllers")
    initial_mb = read_peak_memory_mb(station.process)
    connections = [
        start_request(station, f"GET /api/v1/{path} HTTP/1.1")
        for _ in range(400) for path in ("controllers", "lockout", "status")
    ]
    for connection in connections:
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status == 200 and response.read().endswith(b"}")
    assert read_peak_memory_mb(station.process) - initial_mb < 100


def test_command_is_handled_while_every_query_waits(many_descriptors, local_mesh, station):
    station.start_server()
    pause_process(local_mesh.nodes[PUMP])
    queries = [
        start_request(station, f"GET /api/v1/controllers/{index + 1}/valve HTTP/1.1")
        for index in range(3200)
    ]
    # The last query exceeds the limit. The refusal of the command comes from the commands' thread.
    assert b"limit_exceeded" in read_raw_response(queries[-1])[1]
    assert station.send_request(f"/api/v1/{VALVE_PATH}", b'{"action":"close"}')[0] == 401
    with pytest.raises(BlockingIOError):
        queries[3000].setblocking(False)
        queries[3000].recv(1, socket.MSG_PEEK)
    local_mesh.nodes[PUMP].send_signal(signal.SIGCONT)
    assert station.post_json(VALVE_PATH, action="close")["action"] == "close"
    wait_until(lambda: station.send_request("/api/v1/status")[0] == 200)

"""The local socket's validation, limits and flow control."""

import socket
import sqlite3
from contextlib import closing, suppress

import pytest
from support.local_mesh import PUMP, RELAY, TIMEOUT_S, wait_until

BAD_REQUESTS = [
    b"",
    b"\xff\x00",
    b"7",
    b"[" * 100_000,
    b'{"id":1,"method":"status"',
    b'{"method":"status"}',
    b'{"id":-1,"method":"status"}',
    b'{"id":1e999,"method":"status"}',
    b'{"id":1,"method":"valve_open"}',
    b'{"id":1,"method":"send","payload":{}}',
    b'{"id":1,"method":"send","payload":"0g"}',
    b'{"id":1,"method":"send","payload":"00","destinaton":1}',
    b'{"id":1,"method":"send","payload":"00","destination":4294967297}',
    b'{"id":1,"method":"await","destination":1,"message_id":"1-1"}',
    b'{"id":1,"method":"inbox","after":1.5}',
    b'{"id":1,"method":"subscribe","after":1}',
]


@pytest.fixture
def client(local_mesh):
    local_mesh.start_nodes(RELAY)
    return local_mesh.connect_client(RELAY)


def test_bad_requests_change_nothing_and_keep_the_connection(client):
    for line in BAD_REQUESTS:
        client.connection.sendall(line + b"\n")
        assert client.read_object()["error"]["code"] == "bad_request", line[:80]
    client.write_request("send", payload="00" * 201)
    assert client.read_object()["error"]["code"] == "payload_too_large"
    assert client.await_message("0123456789abcdef-5") == "unknown"
    assert client.call_method("status")["queued_message_count"] == 0


def test_overlong_line_ends_only_its_connection(client, local_mesh):
    client.connection.sendall(b" " * 128 * 1024)
    assert "at most 131072 bytes" in client.read_object()["error"]["message"]
    assert client.lines.read() == b""
    assert local_mesh.get_status(RELAY)["node"] == RELAY


def test_reply_arrives_after_the_client_closes_its_writing_half(client):
    client.write_request("status")
    client.connection.shutdown(socket.SHUT_WR)
    assert client.read_object()["result"]["node"] == RELAY
    assert client.lines.read() == b""


def test_streams_and_connections_are_limited(client, local_mesh):
    for _ in range(17):
        client.write_request("inbox", follow=True)
    assert client.read_object()["error"]["code"] == "limit_exceeded"

    greetings = [local_mesh.connect_client(RELAY).greeting for _ in range(128)]
    assert ["protocol" in greeting for greeting in greetings] == [True] * 127 + [False]
    client.close()
    wait_until(lambda: "protocol" in local_mesh.connect_client(RELAY).greeting)


def test_client_that_stops_reading_delays_only_itself(client, local_mesh):
    client.write_request("subscribe")
    client.connection.settimeout(0.5)
    request_count = 0
    with suppress(TimeoutError):
        while request_count < 100_000:
            client.write_request("status")
            request_count += 1
    assert request_count < 100_000, "the node applies no backpressure"

    local_mesh.start_nodes(PUMP)
    sender = local_mesh.connect_client(RELAY)
    assert sender.await_message(sender.send_message(b"reading")) == "acknowledged"

    client.connection.settimeout(TIMEOUT_S)
    replies = [client.read_object() for _ in range(request_count + 3)]
    events = [reply["item"]["event"] for reply in replies if "item" in reply]
    assert events == ["epoch", "route", "settled"]


def test_long_inbox_pauses_for_a_slow_reader_and_arrives_complete(local_mesh):
    local_mesh.start_nodes(PUMP)
    local_mesh.stop_node(PUMP)
    payloads = [b"%0200d" % index for index in range(5000)]
    with closing(sqlite3.connect(local_mesh.get_data_directory(PUMP) / "station.db")) as database:
        rows = enumerate(payloads, start=1)
        database.executemany("INSERT INTO inbox VALUES (?, 2, 0, 0, 0, 0, ?, NULL)", rows)
        database.commit()
    local_mesh.start_nodes(PUMP)

    reader = local_mesh.connect_client(PUMP)
    reader.write_request("inbox")
    assert local_mesh.connect_client(PUMP).read_inbox() == payloads
    assert [bytes.fromhex(reader.read_object()["item"]["payload"]) for _ in payloads] == payloads
    assert reader.read_object()["result"] == {"cursor": len(payloads)}

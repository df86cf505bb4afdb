"""Bytes in arguments and requests that must not be passed on or ignored."""

import os

from support.local_mesh import PUMP, RELAY


def test_usage_error_passes_no_escape_sequence(run_fieldmesh):
    errors = run_fieldmesh("status", "-s", "none", "\x1b[2J", expected_status=2).stderr
    assert "\x1b" not in errors and "\\x1b[2J" in errors


def test_request_id_must_be_valid_text(run_fieldmesh):
    arguments = ("valve", "close", RELAY, "-s", "none", "--request-id", os.fsdecode(b"night\xff"))
    assert "UTF-8" in run_fieldmesh(*arguments, expected_status=2).stderr


def test_text_after_a_nul_byte_is_refused(local_mesh):
    local_mesh.start_nodes(PUMP)
    client = local_mesh.connect_client(PUMP)
    client.connection.sendall(b'{"id":1,"method":"status"}\0trailing text\n')
    assert client.read_object()["error"]["code"] == "bad_request"


def test_error_that_quotes_a_long_request_fits_in_a_line(local_mesh):
    local_mesh.start_nodes(PUMP)
    client = local_mesh.connect_client(PUMP)
    client.connection.sendall(f'{{"id":1,"method":"{"é" * 60_000}"}}\n'.encode())
    line = client.lines.readline()
    assert b"bad_request" in line and len(line) <= 128 * 1024

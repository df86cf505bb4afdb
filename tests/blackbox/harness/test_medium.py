"""`fieldmesh medium` as a process. tests/radio covers the model and the UDP protocol."""

import json
import signal
import socket
import subprocess

import pytest


@pytest.fixture
def roster(tmp_path):
    path = tmp_path / 'north "field".csv'
    path.write_text("id,role,x_m,y_m,pump_id\n1,pump,0,0,\n2,controller,50,0,\n")
    return path


def test_reports_its_address_and_a_summary(bin_directory, roster):
    command = [bin_directory / "fieldmesh", "medium", "--roster", roster]
    command += ["--listen", "127.0.0.1:0", "--json"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as medium:
        try:
            start = json.loads(medium.stdout.readline())
            host, port = start["address"].split(":")
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                client.sendto(b"not a message", (host, int(port)))
            assert "protocol version 7" in medium.stderr.readline()
            medium.send_signal(signal.SIGINT)
            summary = json.loads(medium.communicate(timeout=60)[0])
        finally:
            medium.kill()
    assert medium.returncode == 0
    assert (start["node_count"], start["profile"]) == (2, "gfsk-2m")
    assert (summary["rejected_datagram_count"], summary["frame_count"]) == (1, 0)


def test_refuses_a_port_in_use(run_fieldmesh, roster):
    with socket.socket(type=socket.SOCK_DGRAM) as owner:
        owner.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{owner.getsockname()[1]}"
        result = run_fieldmesh("medium", "--roster", roster, "--listen", address, expected_status=1)
    assert f"cannot listen on {address}" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ([], "SCENARIO or --roster is required"),
        (["missing.toml"], "missing.toml"),
        (["--roster", "missing.csv"], "missing.csv"),
        (["missing.toml", "--listen", "7400"], "HOST:PORT"),
    ],
)
def test_refuses_bad_input(run_fieldmesh, tmp_path, arguments, expected_text):
    result = run_fieldmesh("medium", *arguments, expected_status=2, cwd=tmp_path)
    assert expected_text in result.stderr

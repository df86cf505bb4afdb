"""`lockout` answers about the device that it is given, or says why it cannot."""

import json
import socket
import threading
from socketserver import StreamRequestHandler, UnixStreamServer

from support.local_mesh import PUMP, RELAY


class OlderDaemonHandler(StreamRequestHandler):
    """Forwards a connection to the daemon, without a field of `summaries` that 0.3.0 lacks."""

    def handle(self):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(self.server.daemon_path))
            replies = connection.makefile("rb")
            self.wfile.write(replies.readline())
            for request in self.rfile:
                connection.sendall(request)
                self.wfile.write(replies.readline().replace(b"uptime_ms", b"unused"))


def test_number_with_a_leading_zero_is_decimal(station, run_on_node):
    station.deliver_readings(b"reading")
    sites_option = f"--sites={station.site_list_path}"
    answers = [
        run_on_node(PUMP, "lockout", text, sites_option, expected_status=1).stdout.splitlines()[0]
        for text in ("13", "013", "0019")
    ]
    assert answers[0] == answers[1] == answers[2].replace("19", "13")
    assert "13" in answers[0]


def test_rotation_count_with_a_leading_zero_is_decimal(run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    monkeypatch.setenv("FIELDMESH_AUTHORITY", str(tmp_path / "authority"))
    run_fieldmesh("authority", "init")
    order = json.loads(run_fieldmesh("rotate", "--count", "010", "--json").stdout)
    assert order["rotation_count"] == 10


def test_lockout_names_an_older_daemon(station, run_fieldmesh):
    socket_path = station.directory / "older.sock"
    with UnixStreamServer(str(socket_path), OlderDaemonHandler) as server:
        server.daemon_path = station.directory / "node.sock"
        threading.Thread(target=server.handle_request, daemon=True).start()
        options = ("--socket", socket_path, "--sites", station.site_list_path)
        result = run_fieldmesh("lockout", *options, expected_status=1)
    assert "restart it to finish the upgrade" in result.stderr


def test_site_name_is_refused_with_its_id(station, run_on_node):
    station.update_site(RELAY, site="Long Acre")
    arguments = ("lockout", "Long Acre", "--sites", station.site_list_path)
    assert f"has id {RELAY} at" in run_on_node(PUMP, *arguments, expected_status=2).stderr


def test_socket_and_data_directory_are_synonyms(station, run_fieldmesh):
    status = json.loads(run_fieldmesh("status", "-d", station.directory, "--json").stdout)
    assert status["node"] == PUMP
    assert "station_down" in run_fieldmesh("alarms", "--socket", station.directory).stdout
    assert "No programs" in run_fieldmesh("program", "list", "-s", station.directory).stdout

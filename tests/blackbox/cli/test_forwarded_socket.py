"""`fieldmesh valve` on another host than the pump's, over a forwarded socket."""

import json
import socket
import subprocess
import threading
import time
from contextlib import suppress
from socketserver import StreamRequestHandler, ThreadingUnixStreamServer

import pytest
from support.local_mesh import PUMP, RELAY, TIMEOUT_S

GREETING_DELAY_S = 0.9


class ForwardingHandler(StreamRequestHandler):
    """Delays the greeting, and gives it the boot id of another host, whose clock is unusable."""

    def handle(self):
        self.server.is_connected.set()
        self.server.is_link_up.wait(TIMEOUT_S)
        with socket.socket(socket.AF_UNIX) as connection, suppress(OSError):
            connection.connect(str(self.server.daemon_path))
            replies = connection.makefile("rb")
            greeting = json.loads(replies.readline())
            greeting["host_boot"] = "0" * 16
            time.sleep(self.server.greeting_delay_s)
            self.wfile.write(json.dumps(greeting).encode() + b"\n")
            for request in self.rfile:
                connection.sendall(request)
                self.wfile.write(replies.readline())


@pytest.fixture
def link(station):
    station.update_site(RELAY, block="North")
    path = station.mesh.directory / "forwarded.sock"
    with ThreadingUnixStreamServer(str(path), ForwardingHandler) as server:
        server.daemon_threads, server.daemon_path = True, station.directory / "node.sock"
        server.options = ["--socket", str(path), "--sites", str(station.site_list_path)]
        server.is_connected, server.is_link_up = threading.Event(), threading.Event()
        server.greeting_delay_s = 0
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("selector", [RELAY, "--block=North"])
def test_open_after_a_finished_close_is_accepted(link, run_fieldmesh, selector):
    link.greeting_delay_s = GREETING_DELAY_S
    link.is_link_up.set()
    run_fieldmesh("valve", "close", selector, *link.options)
    result = run_fieldmesh("valve", "open", selector, "--duration=1h", *link.options)
    assert "queued" in result.stdout


def test_open_yields_to_a_close_in_a_short_stall_of_the_link(link, station, bin_directory):
    pump = station.mesh.connect_client(PUMP)
    command = [bin_directory / "fieldmesh", "valve", "open", RELAY, "--duration=1h", *link.options]
    process = station.mesh.start_process(*command, stderr=subprocess.PIPE)
    assert link.is_connected.wait(TIMEOUT_S)
    pump.call_method("valve_close", controller=RELAY)
    link.is_link_up.set()
    assert "got another valve command" in process.communicate(timeout=TIMEOUT_S)[1]

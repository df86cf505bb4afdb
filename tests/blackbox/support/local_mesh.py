"""A mesh of four fieldmeshd processes on a `fieldmesh medium`, and a client of their sockets."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, TypeVar

PUMP, RELAY, LEAF, THIEF = 1, 2, 3, 4
NODE_IDS = (PUMP, RELAY, LEAF, THIEF)
# LEAF is out of the pump's range, and reaches it through RELAY or THIEF.
ROSTER = """id,role,x_m,y_m,pump_id
1,pump,0,0,
2,controller,180,0,1
3,controller,360,0,1
4,controller,180,30,1
"""
SCENARIO = """seed = 1
duration_s = 60
[field]
roster = "roster.csv"
[radio]
profile = "gfsk-2m"
range_m = 268
loss = 0.0
"""
TIMEOUT_S = 90
# Below Linux's ephemeral range, and disjoint between pytest-xdist's workers.
WORKER_PORTS = range(
    20_000 + int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")),
    32_768,
    int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)),
)

JsonObject = dict[str, Any]
T = TypeVar("T")


def wait_until(condition: Callable[[], T], timeout_s: float = TIMEOUT_S) -> T:
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.02)
    return value


def pause_process(process: subprocess.Popen) -> None:
    """Returns once every thread has stopped. On a busy host, that is later than the signal."""
    process.send_signal(signal.SIGSTOP)
    # WNOWAIT leaves the state to a later call, and an exit status to `process`.
    state = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    assert state.si_code == os.CLD_STOPPED, f"process {process.pid} has ended: {state}"


def find_free_port(socket_type: int = socket.SOCK_STREAM) -> int:
    """Returns a loopback port that no concurrent test takes, even while its server is stopped."""
    for port in random.sample(WORKER_PORTS, len(WORKER_PORTS)):
        with socket.socket(type=socket_type) as probe, suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise AssertionError(f"no port of {WORKER_PORTS} is free")


class Client:
    """One connection to a local socket."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self.lines = connection.makefile("rb")
        self.greeting = self.read_object()

    def close(self) -> None:
        self.lines.close()
        self.connection.close()

    def read_object(self) -> JsonObject:
        return json.loads(self.lines.readline())

    def write_request(self, method: str, **parameters: object) -> None:
        request = {"id": 1, "method": method, **parameters}
        self.connection.sendall(json.dumps(request).encode() + b"\n")

    def call_method(self, method: str, **parameters: object) -> JsonObject:
        self.write_request(method, **parameters)
        reply = self.read_object()
        assert "result" in reply, reply
        return reply["result"]

    def read_inbox(self, **parameters: object) -> list[bytes]:
        """Returns the payloads."""
        self.write_request("inbox", **parameters)
        payloads = []
        while "result" not in (reply := self.read_object()):
            payloads.append(bytes.fromhex(reply["item"]["payload"]))
        return payloads

    def read_events_until(self, name: str) -> list[JsonObject]:
        """Returns a subscription's events up to and including the next one called `name`."""
        events = [self.read_object()["item"]]
        while events[-1]["event"] != name:
            events.append(self.read_object()["item"])
        return events

    def send_message(self, payload: bytes, destination: int = PUMP) -> str:
        result = self.call_method("send", payload=payload.hex(), destination=destination)
        return result["message_id"]

    def await_message(self, message_id: str, destination: int = PUMP) -> str:
        return self.call_method("await", destination=destination, message_id=message_id)["state"]


class LocalMesh:
    """Owns its processes and connections through `resources`.

    As the operator does, it confirms a pump that has started with an empty database, when it first
    connects to it. A test of that pump's wait for witnesses clears `confirms_empty_pumps`.
    """

    def __init__(
        self, bin_directory: Path, network: Path, directory: Path, resources: ExitStack
    ) -> None:
        self.bin_directory = bin_directory
        self.network = network
        self.directory = directory
        self.resources = resources
        self.nodes: dict[int, subprocess.Popen[str]] = {}
        self.confirms_empty_pumps = True
        self.medium_address = f"127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"
        self.start_medium()

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen[str]:
        process = subprocess.Popen(list(map(str, command)), text=True, **options)
        self.resources.enter_context(process)
        self.resources.callback(process.kill)
        return process

    def start_medium(self) -> None:
        self.medium = self.start_process(
            *(self.bin_directory / "fieldmesh", "medium", self.network / "scenario.toml"),
            *("--listen", self.medium_address, "--json"),
            stdout=subprocess.PIPE,
        )
        self.medium_address = json.loads(self.medium.stdout.readline())["address"]

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / str(node_id)

    def get_daemon_command(self, node_id: int, **overrides: object) -> list[str]:
        options = {
            "identity": self.network / f"identities/{node_id}.identity",
            "data_directory": self.get_data_directory(node_id),
            "medium": self.medium_address,
        } | overrides
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        return [str(self.bin_directory / "fieldmeshd"), *arguments]

    def start_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self.nodes[node_id] = self.start_process(*self.get_daemon_command(node_id))
        for node_id in node_ids:
            self.connect_client(node_id).close()

    def stop_node(self, node_id: int, stop_signal: int = signal.SIGKILL) -> int:
        """Returns the exit status."""
        self.nodes[node_id].send_signal(stop_signal)
        return self.nodes.pop(node_id).wait(TIMEOUT_S)

    def connect_client(self, node_id: int) -> Client:
        path = str(self.get_data_directory(node_id) / "node.sock")
        connection = socket.socket(socket.AF_UNIX)
        connection.settimeout(TIMEOUT_S)
        process = self.nodes[node_id]
        wait_until(lambda: process.poll() is not None or connection.connect_ex(path) == 0)
        assert process.returncode is None, f"node {node_id} has exited"
        client = self.resources.enter_context(closing(Client(connection)))
        marker_path = self.get_data_directory(node_id) / "station.unconfirmed"
        if self.confirms_empty_pumps and marker_path.exists() and marker_path.stat().st_size:
            client.call_method("confirm_restore")
        return client

    def get_status(self, node_id: int) -> JsonObject:
        with closing(self.connect_client(node_id)) as client:
            return client.call_method("status")

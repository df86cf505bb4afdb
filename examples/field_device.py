#!/usr/bin/env python3
"""Joins a sensor and a valve actuator to a controller's fieldmeshd.

Both devices are files, as Linux presents an ADC input and a GPIO output. The actuator is on only
while the daemon keeps confirming that the valve is open, so it turns off when the daemon dies or
hangs, and when this program starts or stops. The pump's messages are logged. The setting
`reading_interval_s` replaces --interval while it is set.
"""

import argparse
import json
import logging
import os
import queue
import signal
import socket
import sys
import threading
import time
from collections import deque
from logging.handlers import QueueHandler, QueueListener
from pathlib import Path
from typing import Any

PROTOCOL_VERSION = 1
POLL_INTERVAL_S = 0.5
REPLY_TIMEOUT_S = 2.0
RECONNECT_DELAY_S = 1.0
# Bounds the time between two polls of the valve.
INBOX_PAGE_SIZE = 256
MAX_PAYLOAD_BYTES = 200
# A terminal sends these to a background job, which must keep following the valve.
IGNORED_SIGNALS = {signal.SIGTTIN, signal.SIGTTOU}
# A handler would return to the faulting instruction for ever.
FAULT_SIGNALS = {signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL}
# Every other signal that can be caught, and that would end or suspend a Python program.
STOP_SIGNALS = signal.valid_signals() - IGNORED_SIGNALS - FAULT_SIGNALS - {
    signal.SIGKILL, signal.SIGSTOP, signal.SIGCHLD, signal.SIGCONT, signal.SIGURG, signal.SIGWINCH,
    signal.SIGPIPE, signal.SIGXFSZ,
}

JsonObject = dict[str, Any]


class RequestError(Exception):
    """The node refused a request."""


class NodeConnection:
    """A blocking client of the local socket, with one open request at a time."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._lines = connection.makefile("rb")
        greeting = self._read_object()
        version = greeting.get("protocol")
        if version != PROTOCOL_VERSION:
            raise ConnectionError(f"protocol version is {version}, expected {PROTOCOL_VERSION}")
        self.boot: str = greeting["boot"]

    def call_method(self, method: str, **parameters: object) -> JsonObject:
        """Returns the result, with the streamed items in `items`."""
        request = {"id": 1, "method": method, **parameters}
        self._connection.sendall(json.dumps(request).encode() + b"\n")
        items = []
        while "item" in (reply := self._read_object()):
            items.append(reply["item"])
        if "error" in reply:
            raise RequestError(reply["error"]["message"])
        return dict(reply["result"], items=items)

    def _read_object(self) -> JsonObject:
        line = self._lines.readline()
        if not line.endswith(b"\n"):
            raise ConnectionError("the node closed the connection")
        return dict(json.loads(line))


class Actuator:
    """Writes 1 or 0 to a file when the valve's position changes."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_open: bool | None = None

    def set_position(self, *, is_open: bool) -> None:
        if is_open == self._is_open:
            return
        self._is_open = None  # Unknown if the write is interrupted.
        # A buffered 1 would be flushed after the 0 of a signal handler.
        with self._path.open("wb", buffering=0) as device:
            device.write(b"1\n" if is_open else b"0\n")
        self._is_open = is_open
        logging.info("valve %s", "open" if is_open else "closed")

    def force_closed(self) -> None:
        """Retries until the write succeeds, because nothing else would turn the actuator off."""
        while True:
            try:
                return self.set_position(is_open=False)
            except OSError as error:
                logging.warning("cannot turn off %s: %s", self._path, error)
                time.sleep(POLL_INTERVAL_S)


def read_device(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except OSError as error:
        logging.warning("cannot read %s: %s", path, error)
        return None


def remove_line_terminator(contents: bytes) -> bytes:
    """Returns `contents` unchanged unless it is one line of printable UTF-8."""
    line = contents[:-2] if contents.endswith(b"\r\n") else contents.removesuffix(b"\n")
    return line if line and line.decode(errors="surrogateescape").isprintable() else contents


class PolledFile:
    """Reads a device at an interval on a thread of its own, because a read can block."""

    def __init__(self, path: Path, interval_s: float) -> None:
        # Only the newest contents wait for the node.
        self.contents: deque[bytes | None] = deque(maxlen=1)
        self.interval_s = interval_s
        threading.Thread(target=self._poll_file, args=(path,), daemon=True).start()

    def _poll_file(self, path: Path) -> None:
        while True:
            self.contents.append(read_device(path))
            read_time = time.monotonic()
            # A new interval also applies to the wait in progress.
            while (remaining_s := read_time + self.interval_s - time.monotonic()) > 0:
                time.sleep(min(remaining_s, POLL_INTERVAL_S))


def report_battery(node: NodeConnection, contents: bytes | None) -> None:
    """Reports the level as unknown unless `contents` is a percentage."""
    try:
        node.call_method("set_battery", percent=int(contents or b""))
    except (ValueError, RequestError) as error:
        logging.warning("cannot report the battery level: %s", error)
        node.call_method("set_battery")


class Sensor:
    """Sends the contents of a file, and the battery level, to the pump at an interval."""

    def __init__(
        self, path: Path, battery_path: Path | None, interval_s: float, *, is_binary: bool
    ) -> None:
        self._is_binary = is_binary
        self._default_interval_s = interval_s
        self._battery = PolledFile(battery_path, interval_s) if battery_path else None
        self._readings = PolledFile(path, interval_s)

    def apply_settings(self, node: NodeConnection) -> None:
        try:
            settings = node.call_method("config_show")["settings"]
        except RequestError:
            return  # A daemon of version 0.3.0 has no settings.
        interval_s = settings.get("reading_interval_s", self._default_interval_s)
        if interval_s == self._readings.interval_s or interval_s <= 0:
            return
        logging.info("reading interval %g s", interval_s)
        self._readings.interval_s = interval_s
        if self._battery:
            self._battery.interval_s = interval_s

    def send_due_reading(self, node: NodeConnection) -> None:
        if self._battery and self._battery.contents:
            report_battery(node, self._battery.contents.pop())
        payload = self._readings.contents.pop() if self._readings.contents else None
        if payload is None:
            return
        if not self._is_binary:
            payload = remove_line_terminator(payload)
        if len(payload) > MAX_PAYLOAD_BYTES:
            # The node would end the connection for a very long line, and the actuator turn off.
            logging.warning("the reading has %d bytes, over %d", len(payload), MAX_PAYLOAD_BYTES)
            return
        try:
            node.call_method("send", payload=payload.hex())
        except RequestError as error:
            logging.warning("the node refused the reading: %s", error)


class Inbox:
    """Reads the pump's messages, because a controller with many unread ones accepts no more."""

    def __init__(self) -> None:
        # A program that acts on a message stores these durably, so that it acts only once.
        self._position: JsonObject = {}

    def log_new_messages(self, node: NodeConnection) -> None:
        position = dict(self._position)
        # Only another boot's cursor needs its boot, with which a lost message is an error.
        if position.get("boot") == node.boot:
            del position["boot"]
        try:
            page = node.call_method("inbox", limit=INBOX_PAGE_SIZE, **position)
        except RequestError as error:
            logging.warning("cannot read the inbox: %s", error)
            self._position = {}
            return
        for item in page["items"]:
            if item.get("skipped_count"):
                logging.warning("the inbox has lost %d messages", item["skipped_count"])
            if item["kind"] == "application":
                logging.info("message %s: %r", item["message_id"], bytes.fromhex(item["payload"]))
        self._position = {"after": page["cursor"], "boot": node.boot}


def serve_node(socket_path: Path, sensor: Sensor, actuator: Actuator, inbox: Inbox) -> None:
    """Runs until the connection fails or times out, which raises OSError."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(REPLY_TIMEOUT_S)
        connection.connect(str(socket_path))
        node = NodeConnection(connection)
        while True:
            valve = node.call_method("valve_state")
            next_poll_time = time.monotonic() + min(
                POLL_INTERVAL_S, valve["remaining_s"] or POLL_INTERVAL_S
            )
            actuator.set_position(is_open=valve["open"])
            sensor.apply_settings(node)
            sensor.send_due_reading(node)
            inbox.log_new_messages(node)
            time.sleep(max(0, next_poll_time - time.monotonic()))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", type=Path, required=True, help="the controller's node.sock")
    parser.add_argument("--sensor", type=Path, required=True, help="file with the current reading")
    parser.add_argument("--binary", action="store_true", help="the reading is never a line of text")
    parser.add_argument("--actuator", type=Path, required=True, help="file that takes 1 or 0")
    parser.add_argument("--battery", type=Path, help="file with the battery level in percent")
    parser.add_argument("--interval", type=float, default=30, help="default reading interval")
    return parser.parse_args()


def start_logging() -> None:
    """Logs from a thread, because a write to a terminal or a pipe can block."""
    # Unlike Queue, this is reentrant, so a signal handler can log.
    records: queue.SimpleQueue[logging.LogRecord] = queue.SimpleQueue()
    QueueListener(records, logging.StreamHandler()).start()
    logging.basicConfig(
        level=logging.INFO, format="%(asctime)s %(message)s", handlers=[QueueHandler(records)]
    )


def forward_fault_signal() -> None:
    """Receives a blocked one from another process. A real fault still ends the program."""
    signal.sigwait(FAULT_SIGNALS)
    os.kill(os.getpid(), signal.SIGTERM)


def main() -> None:
    arguments = parse_arguments()
    for ignored_signal in IGNORED_SIGNALS:
        signal.signal(ignored_signal, signal.SIG_IGN)
    # Before the first thread, so that each inherits the mask.
    signal.pthread_sigmask(signal.SIG_BLOCK, FAULT_SIGNALS)
    threading.Thread(target=forward_fault_signal, daemon=True).start()
    start_logging()
    actuator = Actuator(arguments.actuator)

    def stop_program(_signal: int, _frame: object) -> None:
        actuator.force_closed()
        sys.exit()

    # Before the handlers, so that a signal ends a program whose actuator's path is wrong.
    actuator.force_closed()
    for stop_signal in STOP_SIGNALS:
        signal.signal(stop_signal, stop_program)
    sensor = Sensor(
        arguments.sensor, arguments.battery, arguments.interval, is_binary=arguments.binary
    )
    inbox = Inbox()
    while True:
        try:
            serve_node(arguments.socket, sensor, actuator, inbox)
        except OSError as error:
            logging.warning("%s: %s", arguments.socket, error)
        except RequestError as error:
            sys.exit(f"{arguments.socket}: {error}")
        finally:
            actuator.force_closed()
        time.sleep(RECONNECT_DELAY_S)


if __name__ == "__main__":
    main()

"""The client of one node. It records every request and reply, across the node's restarts."""

import asyncio
import hashlib
import itertools
import json
import os
import socket
import struct
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from history import Event

MESSAGE_NUMBER_BYTES = 4
PAYLOAD_BYTES = 200
# The layout of an order: docs/credentials.md.
ROTATION_COUNT_END = 4
SIGNATURE_BYTES = 64
FIRST_CONTROLLER_ID = 3
RETRIED_COMMAND_COUNT = 50
POLL_INTERVAL_S = 0.05
DELIVERY_EVENTS = {"application": "deliver", "unordered": "deliver_unordered"}
COMPLETION_EVENTS = {
    "acknowledged": "ack",
    "unordered": "ack_unordered",
    "failed": "fail",
    "unknown": "unknown",
}


class Recorder:
    def __init__(self) -> None:
        self.start_time = time.time()
        self.events: list[Event] = []
        self.message_numbers = itertools.count()

    def get_time(self, unix_time_us: int | None = None) -> float:
        return (time.time() if unix_time_us is None else unix_time_us / 1e6) - self.start_time

    def record_event(self, name: str, **fields: Any) -> Event:
        self.events.append({"t": self.get_time(), "event": name, **fields})
        return self.events[-1]

    def write_history(self, path: Path) -> None:
        """A send without a reply counts as accepted if its message was delivered."""
        delivered = {e["message"] for e in self.events if e["event"] in DELIVERY_EVENTS.values()}
        with path.open("w") as output:
            for event in sorted(self.events, key=lambda event: float(event["t"])):
                if event["event"] == "offer" and event["message"] in delivered:
                    event.update(event="send", unconfirmed=True)
                print(json.dumps(event), file=output)


def describe_payload(payload: bytes) -> Event:
    return {
        "message": int.from_bytes(payload[:MESSAGE_NUMBER_BYTES], "big"),
        "digest": hashlib.sha256(payload).hexdigest()[:16],
    }


class NodeClient:
    """Requests do not block, so that a paused node delays only its own replies."""

    def __init__(self, node: int, socket_path: Path, recorder: Recorder) -> None:
        self.node = node
        self.socket_path = socket_path
        self.recorder = recorder
        self.is_pump = False
        self.boot = ""
        self.process_id = 0
        self.expects_exit = False
        self.writer: asyncio.StreamWriter | None = None
        self.reader_task: asyncio.Task[None] | None = None
        self.request_ids = itertools.count()
        self.handlers: dict[int, Callable[[Event], object]] = {}
        self.inbox_position: Event = {}
        # A second reader of the inbox, which is never told that the disk was replaced.
        self.resume_position: Event = {}
        self.resumed_messages: set[int] = set()
        self.pending: dict[tuple[int, str], int] = {}  # By destination and message id.
        # Method, parameters and message id of the last commands that the current disk stored.
        self.stored_commands: deque[tuple[str, Event, str]] = deque(maxlen=RETRIED_COMMAND_COUNT)
        self.marks_read = True  # Takes effect at the next connection.
        self.key_id = ""
        self.epoch = 0
        self.queued_message_count = 0
        self.next_hops: dict[int, int] = {}  # By pump.

    def record_event(self, name: str, **fields: Any) -> Event:
        return self.recorder.record_event(name, node=self.node, **fields)

    def is_connected(self) -> bool:
        return self.writer is not None and not self.writer.is_closing()

    async def connect_socket(self) -> None:
        reader, writer = await asyncio.open_unix_connection(self.socket_path)
        credentials = writer.get_extra_info("socket").getsockopt(
            socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("3i")
        )
        self.process_id = struct.unpack("3i", credentials)[0]
        greeting = json.loads(await reader.readline())
        self.is_pump, self.boot = greeting["role"] == "pump", greeting["boot"]
        self.writer, self.expects_exit, self.epoch = writer, False, 0
        self.reader_task = asyncio.create_task(self.read_replies(reader, writer))
        self.write_request("subscribe", self.handle_event)
        self.request_stored_state()
        self.follow_inbox(self.inbox_position, self.handle_message, peek=not self.marks_read)
        self.follow_inbox(self.resume_position, self.handle_resumed_message, peek=True)
        for destination, message_id in self.pending:
            self.await_message({"destination": destination, "message_id": message_id})
        self.retry_commands()

    def follow_inbox(self, position: Event, handler: Callable[[Event], None], peek: bool) -> None:
        """Updates `position`. A gap is recorded, and then accepted as docs/local-socket.md says."""

        def handle_item(item: Event) -> None:
            if item.get("error", {}).get("code") == "messages_missing":
                self.record_event("inbox_gap", skipped_count=1)
                if position.pop("boot") != self.boot and position is self.resume_position:
                    position.clear()  # The cursor may belong to another disk.
                self.follow_inbox(position, handler, peek)
                return
            if "skipped_count" in item:
                self.record_event("inbox_gap", skipped_count=item["skipped_count"])
            position.update(after=item["cursor"], boot=self.boot)
            handler(item)

        self.write_request("inbox", handle_item, follow=True, peek=peek, **position)

    def write_request(self, method: str, handler: Callable[[Event], object], **fields: Any) -> None:
        """`handler` gets each item, and the result. Does nothing while the node is stopped."""
        if self.writer is not None and self.is_connected():
            request_id = next(self.request_ids)
            self.handlers[request_id] = handler
            request = {"id": request_id, "method": method, **fields}
            self.writer.write(json.dumps(request).encode() + b"\n")

    def write_command(self, method: str, handler: Callable[[Event], object], **fields: Any) -> None:
        """Writes a pump's request with a unique `request_id`, and keeps it for retry_commands."""
        fields["request_id"] = os.urandom(8).hex()

        def handle_result(result: Event) -> None:
            if "message_id" in result:
                self.stored_commands.append((method, fields, result["message_id"]))
            handler(result)

        self.write_request(method, handle_result, **fields)

    def retry_commands(self) -> None:
        """Repeats stored commands, as a client does whose replies were lost."""

        def handle_result(expected_id: str, result: Event) -> None:
            if result.get("error", {}).get("code") != "destination_revoked":
                fields = {"message_id": result["message_id"], "duplicate": result.get("duplicate")}
                self.record_event("retry", expected_id=expected_id, **fields)

        for method, fields, message_id in self.stored_commands:
            self.write_request(method, partial(handle_result, message_id), **fields)

    def submit_altered_order(self, order: bytes, is_duty_order: bool) -> None:
        """Submits `order` with another rotation count, or a duty order with another last id."""
        index = -SIGNATURE_BYTES - 1 if is_duty_order else ROTATION_COUNT_END - 1
        altered = bytearray(order)
        # A duty key covers the ids from the first controller's to the last one's.
        altered[index] += -1 if is_duty_order and altered[index] > FIRST_CONTROLLER_ID else 1

        def handle_result(result: Event) -> None:
            self.record_event("altered_order", code=result.get("error", {}).get("code"))

        self.write_request("submit", handle_result, order=altered.hex())

    async def read_replies(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(ConnectionError):
            while (line := await reader.readline()).endswith(b"\n"):
                reply = json.loads(line)
                try:
                    if "item" in reply:
                        self.handlers[reply["id"]](reply["item"])
                    else:
                        self.handlers.pop(reply["id"])(reply.get("result", reply))
                except KeyError as key:
                    self.record_event("error", reason=f"the reply lacks {key}", reply=reply)
        self.writer = None
        self.handlers.clear()
        writer.close()
        if not self.expects_exit:
            self.record_event("error", reason="the node closed the connection")

    def handle_event(self, item: Event) -> None:
        if item["event"] == "settled":
            self.handle_completion(item)
            return
        self.key_id = item.get("key_id", self.key_id)
        self.epoch = item["epoch"] if item["event"] == "epoch" else self.epoch
        fields = {k: item[k] for k in ("revoked", "epoch", "key_id", "reachable") if k in item}
        self.record_event(item["event"], t=self.recorder.get_time(item["time_us"]), **fields)

    def handle_completion(self, item: Event) -> None:
        message = self.pending.pop((item["destination"], item["message_id"]), None)
        if message is not None:
            name = COMPLETION_EVENTS[item["state"]]
            fields = {key: item[key] for key in ("destination", "receiver") if key in item}
            self.record_event(name, message=message, **fields)

    def handle_message(self, item: Event) -> None:
        time_s = self.recorder.get_time(item["time_us"])
        fields = {"t": time_s, "source": item["source"], "message_id": item["message_id"]}
        name = "standby_copy" if item["kind"] == "standby" else DELIVERY_EVENTS.get(item["kind"])
        if name:
            self.record_event(name, **fields, **describe_payload(bytes.fromhex(item["payload"])))
        else:
            self.record_event("valve_deliver" if self.is_pump else "valve_run", **fields)

    def handle_resumed_message(self, item: Event) -> None:
        if item["kind"] in DELIVERY_EVENTS:
            self.resumed_messages.add(describe_payload(bytes.fromhex(item["payload"]))["message"])

    async def wait_for_inbox(self) -> bool:
        """Waits until all that the node has stored is recorded. Returns False if it stops first."""
        writer, statuses = self.writer, []
        self.write_request("status", statuses.append)
        while writer is not None and self.writer is writer:
            if statuses and self.inbox_position.get("after", 0) >= statuses[0]["last_inbox_cursor"]:
                return True
            await asyncio.sleep(POLL_INTERVAL_S)
        return False

    def await_message(self, key: Event) -> None:
        self.write_request("await", lambda result: self.handle_completion(key | result), **key)

    def request_stored_state(self) -> asyncio.Event:
        """Records every revoked id and the whole inbox, and then sets the returned event."""
        is_recorded = asyncio.Event()
        time_s = self.recorder.get_time()
        messages = []

        def handle_item(item: Event) -> None:
            if item.get("kind") in DELIVERY_EVENTS:
                messages.append(describe_payload(bytes.fromhex(item["payload"]))["message"])
            elif "kind" not in item:
                fields = {"cursor": item["cursor"], "is_pump": self.is_pump}
                self.record_event("inbox", t=time_s, messages=messages, **fields)
                is_recorded.set()

        def handle_revocations(result: Event) -> None:
            fields = {"epoch": result["epoch"], "revoked": result["revoked"]}
            self.record_event("stored_revocations", t=time_s, **fields)

        self.write_request("revocations", handle_revocations)
        self.write_request("inbox", handle_item, peek=True)
        return is_recorded

    def send_message(self, destination: int) -> None:
        if self.writer is None:
            return
        message = next(self.recorder.message_numbers)
        payload = message.to_bytes(MESSAGE_NUMBER_BYTES, "big")
        payload += os.urandom(PAYLOAD_BYTES - len(payload))
        fields = {"destination": destination, "kind": "command" if self.is_pump else "reading"}
        event = self.record_event("offer", **fields, **describe_payload(payload))

        def handle_result(result: Event) -> None:
            if "error" in result:
                event.update(event="refuse", reason=result["error"]["code"])
                event.update(reply_s=self.recorder.get_time(), queued_count=len(self.pending))
            else:
                event.update(event="send", t=self.recorder.get_time(result["time_us"]))
                event.update(message_id=result["message_id"], reply_s=self.recorder.get_time())
                self.pending[destination, result["message_id"]] = message

        write = self.write_command if self.is_pump else self.write_request
        write("send", handle_result, payload=payload.hex(), destination=destination)

    def sample_state(self) -> None:
        time_s = self.recorder.get_time()

        def handle_status(result: Event) -> None:
            self.next_hops = {route["pump"]: route["next_hop"] for route in result["routes"]}
            self.record_event("next_hops", t=time_s, next_hops=list(self.next_hops.values()))
            self.queued_message_count = result["queued_message_count"]

        self.write_request("status", handle_status)

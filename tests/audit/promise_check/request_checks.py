"""Checks of message ids, retried requests, altered orders and nodes that lost a disk."""

from collections import defaultdict
from collections.abc import Iterator

from history import Event, History, Violation


def check_requests(history: History) -> Iterator[Violation]:
    for retry in history.by_type["retry"]:
        if not retry["duplicate"] or retry["message_id"] != retry["expected_id"]:
            yield Violation("request_id", "a retry did not return the stored command", retry)
    for reply in history.by_type["altered_order"]:
        if reply["code"] != "order_bad_signature":
            yield Violation("orders_authentic", "expected order_bad_signature", reply)
    yield from check_message_ids(history)
    yield from check_command_order(history)


def check_message_ids(history: History) -> Iterator[Violation]:
    """An id names one payload, even across restored backups."""
    used_ids: set[tuple[int, int, str]] = set()
    for event in history.by_type["send"] + history.by_type["valve_command"]:
        if "message_id" in event:
            destination = event.get("destination") or event["controller"]
            key = event["node"], destination, event["message_id"]
            if key in used_ids:
                yield Violation("message_id", "the id already names another message", event)
            used_ids.add(key)


def check_command_order(history: History) -> Iterator[Violation]:
    """Valve commands and other commands share one ordered stream."""
    last_sequences: dict[int, dict[str, int]] = defaultdict(dict)  # By node, then stream.
    for event in history.events:
        if event.get("rereads_inbox"):
            for node in event["nodes"]:
                last_sequences[node].clear()
        elif "command_id" in event and event["node"] not in history.final.stolen:
            stream, sequence = event["command_id"].split("-")
            previous = last_sequences[event["node"]].get(stream, -1)
            if int(sequence) <= previous:
                yield Violation("once_in_order", f"stored after sequence {previous}", event)
            last_sequences[event["node"]][stream] = int(sequence)


def check_catch_up(history: History) -> Iterator[Violation]:
    """A node that lost a revocation with its disk exchanges no new message with the revoked node.

    Assumes that the node's neighbours still hold the revocation.
    """
    learned_times: dict[tuple[int, int], float] = {}  # By node and revoked id.
    for event in history.by_type["revocation"]:
        for revoked in event["revoked"] if event["node"] not in history.final.stolen else ():
            learned_times.setdefault((event["node"], revoked), event["t"])
    for delivery in history.by_type["deliver"]:
        send: Event = history.sends.get(delivery["message"], delivery)
        ends = delivery["node"], delivery["source"]
        for node, peer in (ends, ends[::-1]):
            if send["t"] > learned_times.get((node, peer), history.end_s):
                yield Violation("catch_up", f"node {node} had learned that {peer} is revoked", send)

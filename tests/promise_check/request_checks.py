"""Checks of message ids, retried requests, altered orders and nodes that lost a disk."""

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


def check_message_ids(history: History) -> Iterator[Violation]:
    """An id names one payload, even across restored backups."""
    used_ids: set[tuple[int, int, str]] = set()
    commands = [r for r in history.by_type["valve_request"] if r.get("duplicate") is False]
    for event in history.by_type["send"] + commands:
        if message_id := event.get("message_id") or event.get("command", "").partition("/")[2]:
            key = event["node"], event.get("destination") or event["controller"], message_id
            if key in used_ids:
                yield Violation("message_id", "the id already names another message", event)
            used_ids.add(key)
    for delivery in history.by_type["deliver"]:
        sent_id = history.sends.get(delivery["message"], {}).get("message_id")
        if sent_id not in (None, delivery.get("message_id", sent_id)):
            yield Violation("message_id", f"it was sent as {sent_id}", delivery)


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

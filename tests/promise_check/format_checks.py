"""Checks the format of a scenario's output, and the report against the history."""

import re
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from history import Event, History, Violation

NUMBER = (int, float)
DISTRIBUTION = dict.fromkeys(("p50", "p99", "max"), NUMBER)
MESSAGE = {"node": int, "destination": int, "message": int}
KIND = re.compile("reading|command")
HEX = re.compile("[0-9a-f]+")
DELIVERY = {"node": int, "source": int, "message": int, "digest": HEX}
EVENT_SCHEMAS: dict[str, dict[str, Any]] = {
    "send": {**MESSAGE, "digest": HEX, "kind": KIND},
    "refuse": {**MESSAGE, "kind": KIND, "reason": str},
    "deliver": DELIVERY,
    "standby_copy": DELIVERY,
    "ack": MESSAGE,
    "fail": MESSAGE,
    "submit": {"node": int, "revoked": [int]},
    "revocation": {"node": int, "revoked": [int]},
    "epoch": {"node": int, "epoch": int, "key_id": HEX},
    "retire": {"node": int, "epoch": int},
    "route": {"node": int, "reachable": bool},
    "fault": {"action": str, "nodes": [int]},
}
TRAFFIC_SCHEMA: dict[str, Any] = {
    **dict.fromkeys(("sent", "refused", "delivered", "acked"), int),
    **dict.fromkeys(("latency_s", "ack_latency_s"), DISTRIBUTION),
}
TRIGGERS = ("revoke", "rotate", "assign", "heal")
ROTATION_SCHEMA = {
    "trigger": re.compile("|".join(TRIGGERS)),
    **dict.fromkeys(("at_s", "floor_s", "frames_per_node"), NUMBER),
    **dict.fromkeys(("max_hop_count", "eligible_count", "adopted_count"), int),
    **dict.fromkeys(("adoption_s", "reading_latency_s"), DISTRIBUTION),
    "retirement_s": {"max": NUMBER},
}
REPORT_SCHEMA = {
    **dict.fromkeys(("node_count", "connected_node_count"), int),
    **dict.fromkeys(("mean_neighbor_count", "formation_s", "wall_time_s", "peak_rss_mib"), NUMBER),
    "rotations": [ROTATION_SCHEMA],
    **dict.fromkeys(("readings", "commands"), TRAFFIC_SCHEMA),
    "radio": {
        "frame_count": int,
        "collision_count": int,
        "max_frame_bytes": int,
        "frames_by_type": dict,
    },
    "energy": {"mean_current_ma": DISTRIBUTION},
    "violations": list,
}
MAX_FRAME_BYTES = 250


def find_mismatches(value: Any, schema: Any, path: str) -> Iterator[str]:
    if isinstance(schema, dict) and isinstance(value, dict):
        for key, member_schema in schema.items():
            yield from find_mismatches(value.get(key), member_schema, f"{path}.{key}")
    elif isinstance(schema, list) and isinstance(value, list):
        for item in value:
            yield from find_mismatches(item, schema[0], f"{path}[]")
    elif isinstance(schema, re.Pattern) and isinstance(value, str):
        if not schema.fullmatch(value):
            yield f"{path} is {value!r}, expected {schema.pattern}"
    elif type(value) not in (schema if isinstance(schema, tuple) else (schema,)):
        yield f"{path} is {value!r}, expected {schema}"


def check_history_format(history: History) -> Iterator[Violation]:
    for event in history.events:
        schema = {"t": NUMBER, **EVENT_SCHEMAS[event["event"]]}
        for mismatch in find_mismatches(event, schema, "event"):
            yield Violation("format", mismatch, event)
    for previous, event in pairwise(history.events):
        if event["t"] < previous["t"]:
            yield Violation("format", "not in time order", event)
    offers = [event for event in history.events if event["event"] in ("send", "refuse")]
    if len({event["message"] for event in offers}) != len(offers):
        yield Violation("format", "message numbers repeat", {})
    for previous, event in pairwise(sorted(offers, key=lambda offer: int(offer["node"]))):
        if event["node"] == previous["node"] and event["message"] < previous["message"]:
            yield Violation("format", "message numbers are not in send order", event)
    yield from check_start_events(history)


def check_start_events(history: History) -> Iterator[Violation]:
    """Each start has an `epoch` event, with epoch 0 on an empty disk."""
    restarts: dict[int, Event] = {}
    for event in history.events:
        if event.get("action") == "restart":
            restarts |= dict.fromkeys(event["nodes"], event)
        elif event["event"] in ("epoch", "route") and (start := restarts.pop(event["node"], None)):
            if event["event"] == "route" and not event["reachable"]:
                restarts[event["node"]] = start
            elif event["event"] == "route" or (start.get("disk") == "empty" and event["epoch"]):
                yield Violation("format", f"no epoch event for the start at {start['t']} s", event)


def check_report(history: History, report: Event) -> Iterator[Violation]:
    for mismatch in find_mismatches(report, REPORT_SCHEMA, "report"):
        yield Violation("format", mismatch, {})
    triggers = [f for f in history.by_type["fault"] if f["action"] in TRIGGERS]
    if [f["action"] for f in triggers] != [entry["trigger"] for entry in report["rotations"]]:
        yield Violation("report", "expected one rotation per order and heal", {})
    if report["radio"]["max_frame_bytes"] > MAX_FRAME_BYTES:
        yield Violation("frame_size", f"a frame exceeds {MAX_FRAME_BYTES} bytes", report["radio"])
    for kind in ("reading", "command"):
        sent = {
            message
            for message, send in history.sends.items()
            if send["kind"] == kind and history.has_honest_ends(send)
        }
        counts = report[kind + "s"]
        # The report omits the messages of nodes that have no path to their pump.
        omitted_count = len(sent) - counts["sent"]
        deliveries = history.by_type["deliver"] + history.by_type["standby_copy"]
        for name, all_events in (("delivered", deliveries), ("acked", history.by_type["ack"])):
            events = [event for event in all_events if event["message"] in sent]
            count = len({event["message"] for event in events})
            honest = {e["message"] for e in events if e["node"] not in history.final.stolen}
            if not len(honest) - omitted_count <= counts[name] <= count:
                yield Violation("report", f"the history has {count} {name} {kind}s", counts)

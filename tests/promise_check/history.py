"""Reads history.jsonl, and derives each node's condition from the `fault` events."""

import json
import math
from collections import defaultdict
from itertools import pairwise, takewhile
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]

# The longest delay between a durable write and the client's read of it.
READ_LAG_S = 2.0
ADOPTION_DEADLINE_S = 60
REMEMBERED_PUMP_COUNT = 8


class Violation(NamedTuple):
    promise: str
    description: str
    event: Event


class Conditions:
    """The state of every node after the `fault` events applied so far."""

    def __init__(self) -> None:
        self.stopped: set[int] = set()
        self.paused: set[int] = set()
        self.disk_full: set[int] = set()
        self.inbox_full: set[int] = set()
        self.is_overloaded = False
        self.stolen: set[int] = set()
        self.partitions: list[set[int]] = []

    def apply_fault(self, fault: Event) -> None:
        nodes = set(fault["nodes"])
        match fault["action"]:
            case "kill":
                self.stopped |= nodes
            case "restart":
                self.stopped -= nodes
                self.paused -= nodes
            case "pause":
                self.paused |= nodes
            case "resume":
                self.paused -= nodes
            case "fill_disk":
                self.disk_full |= nodes
            case "free_disk":
                self.disk_full -= nodes
            case "fill_inbox":
                self.inbox_full |= nodes
            case "free_inbox":
                self.inbox_full -= nodes
            case "overload" | "end_overload":
                self.is_overloaded = fault["action"] == "overload"
            case "steal" | "revoke":
                self.stolen |= nodes
            case "partition":
                self.partitions.append(nodes)
            case "heal":
                self.partitions.clear()

    def get_side(self, node: int) -> tuple[bool, ...] | None:
        """Returns the node's side of each partition, or None if the node is not active."""
        if any(node in nodes for nodes in (self.stopped, self.paused, self.disk_full, self.stolen)):
            return None
        return tuple(node in partition for partition in self.partitions)

    def are_connected(self, first: int, second: int) -> bool:
        return self.get_side(first) is not None and self.get_side(first) == self.get_side(second)


def read_events(path: Path) -> list[Event]:
    with path.open() as lines:
        return [json.loads(line) for line in lines]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.by_type: dict[str, list[Event]] = defaultdict(list)
        for event in self.events:
            if event["event"].endswith("_unordered"):
                event.update(event=event["event"].removesuffix("_unordered"), unordered=True)
            if event.get("standby"):  # The form of a scenario's history.
                event["event"] = "standby_copy"
            self.by_type[event["event"]].append(event)
        self.end_s: float = self.events[-1]["t"]
        self.sends = {event["message"]: event for event in self.by_type["send"]}
        self.ack_times = {event["message"]: event["t"] for event in self.by_type["ack"][::-1]}
        readings = (send for send in self.by_type["send"] if send["kind"] == "reading")
        self.identity_pumps = {send["node"]: send["destination"] for send in readings}
        self.moves = [fault for fault in self.by_type["fault"] if "pump_id" in fault]
        self.pumps = {*self.identity_pumps.values(), *(move["pump_id"] for move in self.moves)}
        self.node_faults: dict[int, list[Event]] = defaultdict(list)
        self.final = Conditions()
        for fault in self.by_type["fault"]:
            self.final.apply_fault(fault)
            for node in fault["nodes"]:
                self.node_faults[node].append(fault)

    def has_honest_ends(self, send: Event) -> bool:
        destination = self.list_destinations(send, self.end_s)[-1]
        return self.final.stolen.isdisjoint((send["node"], destination))

    def must_be_kept(self, send: Event) -> bool:
        """An honest controller keeps its readings for a revoked pump's successor."""
        if send["kind"] == "reading":
            return send["node"] not in self.final.stolen
        return self.has_honest_ends(send)

    def has_lost_disk(self, node: int, after_s: float = -math.inf, end_s: float = math.inf) -> bool:
        return any(
            fault.get("disk", "keep") != "keep" and after_s <= fault["t"] <= end_s
            for fault in self.node_faults[node]
        )

    def list_restarts(self, node: int, start_s: float, end_s: float) -> list[Event]:
        faults = self.node_faults[node]
        return [f for f in faults if f["action"] == "restart" and start_s <= f["t"] <= end_s]

    def has_adopted(self, node: int, start_s: float, end_s: float) -> bool:
        """Returns whether the epoch of `node` changes between the times. A start repeats it."""
        events = [event for event in self.by_type["epoch"] if event["node"] == node]
        return any(
            previous["epoch"] != event["epoch"] and start_s <= event["t"] <= end_s
            for previous, event in pairwise(events)
        )

    def list_destinations(self, send: Event, delivery_s: float) -> list[int]:
        """A reading may also reach each pump that its sender or its pump has been moved to."""
        destinations = [send["destination"]]
        is_moved_singly = False  # Such a move overrides those of the identity's pump.
        for move in self.moves if send["kind"] == "reading" else ():
            affected = {send["node"], destinations[-1], destinations[-1 if is_moved_singly else 0]}
            if move["t"] <= delivery_s and affected & set(move["nodes"]):
                destinations.append(move["pump_id"])
                is_moved_singly |= send["node"] in move["nodes"]
        return destinations

    def find_pump(self, controller: int, time_s: float) -> int | None:
        """Returns the pump of `controller` by the moves so far, or None if it sends no reading."""
        if (pump := self.identity_pumps.get(controller)) is None:
            return None
        reading = {"kind": "reading", "node": controller, "destination": pump}
        return self.list_destinations(reading, time_s)[-1]

    def is_moved(self, controller: int, pump: int, start_s: float, end_s: float) -> bool:
        """Returns whether a move of `controller` away from `pump` spreads between the times."""
        return any(
            start_s - ADOPTION_DEADLINE_S <= move["t"] <= end_s
            and pump != move["pump_id"]
            and {controller, pump, self.identity_pumps.get(controller)} & set(move["nodes"])
            for move in self.moves
        )

    def get_conditions(self, time_s: float) -> Conditions:
        conditions = Conditions()
        for fault in takewhile(lambda fault: fault["t"] < time_s, self.by_type["fault"]):
            conditions.apply_fault(fault)
        return conditions

    def may_be_unordered(self, send: Event, receiver: int, delivery_s: float) -> bool:
        """The sender lost a disk and ended the reading's boot. One restart alone is no cause.

        With a later move it is one: the old disk offers the reading to a new pump, which has only
        later ones.
        """
        known_count = len(self.list_destinations(send, send["t"] - ADOPTION_DEADLINE_S))
        sender_restarts, pump_restarts = (
            [f for f in self.node_faults[node] if f["action"] == "restart" and f["t"] <= delivery_s]
            for node in (send["node"], send["destination"])
        )
        disks = {restart.get("disk", "keep") for restart in sender_restarts}
        return (
            send["kind"] == "reading"
            and any(restart["t"] >= send["t"] for restart in sender_restarts)
            and disks != {"keep"}
            and (
                "corrupt" in disks
                or len(sender_restarts + pump_restarts) > 1
                or receiver in self.list_destinations(send, delivery_s)[known_count:]
            )
        )

    def may_be_backfilled(self, send: Event, delivery_s: float) -> bool:
        """An earlier pump of the reading is revoked, or is too far back for its sender to know."""
        is_queued = self.ack_times.get(send["message"], delivery_s) >= delivery_s
        if is_queued and not self.is_interrupted(send["node"], send["t"], delivery_s):
            return False
        known_s = send["t"] - ADOPTION_DEADLINE_S
        earlier_pumps = self.list_destinations(send, delivery_s)[:-1]
        earlier_pumps = earlier_pumps[len(self.list_destinations(send, known_s)) - 1:]
        stolen = self.get_conditions(delivery_s).stolen
        return len(earlier_pumps) >= REMEMBERED_PUMP_COUNT or not stolen.isdisjoint(earlier_pumps)

    def is_interrupted(self, node: int, start_s: float, end_s: float) -> bool:
        """Returns whether `node` is stopped, paused or not yet read again between the times."""
        is_down = False
        for fault in self.node_faults[node]:
            begin_s = fault.get("signal_s", fault["t"])  # A kill is recorded once it is complete.
            if fault["action"] in ("kill", "pause", "restart", "resume") and begin_s <= end_s:
                if fault.get("connected_s", fault["t"]) >= start_s:
                    return True
                is_down = fault["action"] in ("kill", "pause")
        return is_down

    def is_down(self, node: int, start_s: float, end_s: float) -> bool:
        """Returns whether `node` is stopped or paused for the whole time between the two times."""
        return self.is_interrupted(node, start_s, start_s) and not any(
            fault["action"] in ("restart", "resume") and start_s <= fault["t"] <= end_s
            for fault in self.node_faults[node]
        )

"""Deadlines. They assume a field below capacity that only `partition` events disconnect."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby

from history import ADOPTION_DEADLINE_S, Conditions, Event, History, Violation

DELIVERY_DEADLINE_S = 30
FAULT_EXTENSION_S = 60
RECONNECTION_EXTENSION_S = 120
SAMPLES_PER_S = 4
# A fault can cause a refusal this long before its record.
FAULT_LEAD_S = 1
MIN_OUTBOX_COUNTS = {"reading": 1240, "command": 1024}


class AdoptionChecker:
    """Measures how long a node stays below the merged state of its side of the partitions."""

    def __init__(self, history: History, disconnected: set[int]) -> None:
        self.history = history
        self.disconnected = disconnected
        self.conditions = Conditions()
        self.adoptions: dict[int, Event] = {}
        self.revoked: dict[int, set[int]] = defaultdict(set)
        self.rotation_counts: dict[int, int] = defaultdict(int)
        self.start_times: dict[tuple[int, int], float] = {}  # By node and expected epoch.
        self.max_delay_s = 0.0

    def check_events(self) -> Iterator[Violation]:
        samples = groupby(self.history.events, lambda event: int(event["t"] * SAMPLES_PER_S))
        for index, events in samples:
            for event in events:
                self.apply_event(event)
            yield from self.check_sample(index / SAMPLES_PER_S)

    def check_keys(self) -> Iterator[Violation]:
        """Requires that check_events() has ended."""
        for side in self.list_sides():
            keys = {self.adoptions[node]["key_id"]: node for node in side}
            if len(keys) > 1:
                yield Violation("key_agreement", "connected nodes end with different keys", keys)

    def apply_event(self, event: Event) -> None:
        if event["event"] == "fault":
            self.conditions.apply_fault(event)
            for node in event["nodes"] if event.get("disk", "keep") != "keep" else ():
                self.revoked[node], self.rotation_counts[node] = set(), 0
        elif event["event"] == "revocation":
            self.revoked[event["node"]].update(event["revoked"])
        elif event["event"] == "epoch":
            self.adoptions[event["node"]] = event
            self.rotation_counts[event["node"]] = event["epoch"] - len(self.revoked[event["node"]])

    def list_sides(self) -> list[list[int]]:
        sides = defaultdict(list)
        for node in self.adoptions.keys() - self.disconnected:
            sides[self.conditions.get_side(node)].append(node)
        return [nodes for side, nodes in sides.items() if side is not None]

    def check_sample(self, time_s: float) -> Iterator[Violation]:
        previous, self.start_times = self.start_times, {}
        for side in self.list_sides():
            epoch = len(set().union(*(self.revoked[node] for node in side)))
            epoch += max(self.rotation_counts[node] for node in side)
            for node in side:
                for missing in range(self.adoptions[node]["epoch"] + 1, epoch + 1):
                    self.start_times[node, missing] = previous.get((node, missing), time_s)
        for (node, epoch), start_s in previous.items():
            self.max_delay_s = max(self.max_delay_s, time_s - start_s)
            if time_s - start_s > ADOPTION_DEADLINE_S:
                self.start_times.pop((node, epoch), None)
                description = f"lacks epoch {epoch}, which its side has had since {start_s} s"
                yield Violation("adoption_deadline", description, self.adoptions[node])


def compute_deadline(history: History, send: Event) -> float:
    """Follows the table of deadlines in docs/reports.md."""
    conditions = Conditions()
    deadline_s: float = send["t"] + DELIVERY_DEADLINE_S
    deadline_s = max(deadline_s, history.events[0]["t"] + RECONNECTION_EXTENSION_S)
    ends = send["node"], send["destination"]
    is_blocked = False
    for fault in history.by_type["fault"]:
        if fault["t"] > deadline_s and not is_blocked:
            break
        conditions.apply_fault(fault)
        action, nodes = fault["action"], set(fault["nodes"])
        if "pump_id" in fault:
            previous_ends, ends = ends, (ends[0], history.list_destinations(send, fault["t"])[-1])
            is_blocked |= ends != previous_ends
        if is_blocked or action == "heal" or (action == "restart" and nodes.intersection(ends)):
            deadline_s = max(deadline_s, fault["t"] + RECONNECTION_EXTENSION_S)
        elif action not in ("snapshot", "rotate"):
            extension_s = DELIVERY_DEADLINE_S if action == "revoke" else FAULT_EXTENSION_S
            deadline_s = max(deadline_s, fault["t"] + extension_s)
        is_blocked = not conditions.are_connected(*ends)
        is_blocked |= conditions.is_overloaded or ends[1] in conditions.inbox_full
    return math.inf if is_blocked else deadline_s


def may_refuse(history: History, refusal: Event) -> bool:
    source, time_s = refusal["node"], refusal["t"]
    reply_s = refusal.get("reply_s", time_s)
    if refusal.get("reason") == "storage_failure":
        return any(source in history.get_conditions(t).disk_full for t in (time_s, reply_s))
    if refusal.get("reason") == "outbox_full":
        queued_count = refusal.get("queued_count", 0) + count_restored_messages(history, refusal)
        return bool(queued_count >= MIN_OUTBOX_COUNTS[refusal["kind"]])
    if refusal["kind"] == "command" and history.is_moved(
        refusal["destination"], source, time_s, reply_s
    ):
        return True
    end_s = min(reply_s + FAULT_LEAD_S, time_s + DELIVERY_DEADLINE_S)
    return history.is_interrupted(source, time_s, end_s)


def count_restored_messages(history: History, refusal: Event) -> int:
    """Returns how many messages were queued in the snapshot that the node has last started from."""
    snapshot_s = restored_s = -math.inf
    for fault in history.node_faults[refusal["node"]]:
        if fault["t"] < refusal["t"] and fault["action"] == "snapshot":
            snapshot_s = fault["t"]
        elif fault["t"] < refusal["t"] and fault.get("disk", "keep") != "keep":
            restored_s = snapshot_s if fault["disk"] == "snapshot" else -math.inf
    return sum(
        send["node"] == refusal["node"]
        and send["t"] < restored_s < history.ack_times.get(message, math.inf)
        for message, send in history.sends.items()
    )


def is_for_unknown_id(history: History, send: Event) -> bool:
    """A pump queues a command for another pump's controller if it has never heard that one."""
    pump, controller = send["node"], send["destination"]
    return (
        send["kind"] == "command"
        and history.identity_pumps.get(controller) != pump
        and history.is_moved(controller, pump, send["t"], send["t"])
        and not any(
            (event["node"], event["source"]) == (pump, controller) and event["t"] < send["t"]
            for event in history.by_type["deliver"]
        )
    )


def check_traffic(history: History, disconnected: set[int]) -> Iterator[Violation]:
    read_times = {event["message"]: event["t"] for event in history.by_type["deliver"][::-1]}
    acknowledged = {event["message"] for event in history.by_type["ack"]}
    # These were delivered, but their sender was killed before it returned an id to await.
    acknowledged |= {send["message"] for send in history.by_type["send"] if send.get("unconfirmed")}
    failed = {event["message"] for event in history.by_type["fail"]}
    for send in history.by_type["send"] + history.by_type["refuse"]:
        source, message = send["node"], send.get("message")
        if not history.must_be_kept(send) or disconnected & {source, send["destination"]}:
            continue
        if send["event"] != "send":
            if not may_refuse(history, send):
                yield Violation("traffic_flows", "refused between honest nodes", send)
            continue
        is_lost = message in failed or history.has_lost_disk(source, send["t"])
        if is_lost or not history.has_honest_ends(send) or is_for_unknown_id(history, send):
            continue
        deadline_s = compute_deadline(history, send)
        # A command is not sent again if its destination lost the disk before the client's read.
        default_s = send["t"] if message in acknowledged else history.end_s
        if read_times.get(message, default_s) > deadline_s:
            description = f"due at {deadline_s:.1f} s, delivered at {read_times.get(message)} s"
            yield Violation("traffic_flows", description, send)
        elif message not in acknowledged and deadline_s < history.end_s:
            yield Violation("traffic_flows", "never acknowledged", send)

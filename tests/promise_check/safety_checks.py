"""Replays a history against a model of each node's disk. Needs no knowledge of the field."""

import math
import sys
from collections import defaultdict
from collections.abc import Iterator
from copy import deepcopy

from coverage_checks import CoverageChecker
from disk_model import Disk
from history import READ_LAG_S, Event, History, Violation

# docs/storage.md promises this many read messages of 200 bytes.
MIN_CONTROLLER_INBOX_COUNT = 103
MIN_DISPLACED_INBOX_COUNT = 50


class SafetyChecker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.disks: dict[int, Disk] = defaultdict(Disk)
        self.snapshots: dict[int, Disk] = {}
        self.backups: dict[str, set[int]] = {}  # The messages of each, by name.
        self.starts: list[tuple[Event, int]] = []  # With the number of senders on the disk.
        self.signed_ids: set[int] = set()
        self.rotation_count = 0
        self.table_version = 0
        self.duty_increment = 0
        self.key_holders: dict[str, set[int]] = defaultdict(set)
        self.key_revocations: dict[str, set[int]] = {}

    def check_events(self) -> Iterator[Violation]:
        checks = {
            "send": self.check_send,
            "deliver": self.check_delivery,
            "inbox": self.check_inbox,
            "revocation": self.check_revocation,
            "stored_revocations": self.check_stored_revocations,
            "epoch": self.check_epoch,
            "retire": self.check_retirement,
            "inbox_gap": self.check_inbox_gap,
            "next_hops": self.check_next_hops,
            "valve_deliver": self.check_valve_report,
            "coverage": CoverageChecker(self.history).check_event,
        }
        for event in self.history.events:
            if event["event"] == "fault":
                self.apply_fault(event)
            elif event["event"] in ("error", "station_error"):
                yield Violation("availability", "the node failed a valid request", event)
            elif event["event"] == "timeout":
                yield Violation(event["promise"], "the expected state was not reached", event)
            elif check := checks.get(event["event"]):
                yield from check(event, self.disks[event["node"]])
        yield from self.check_completions()

    def get_signed_epoch(self) -> int:
        """The epoch of all signed orders together, as docs/credentials.md defines it."""
        table_increment = max(0, 4 * self.table_version - 3)
        return len(self.signed_ids) + self.rotation_count + table_increment + self.duty_increment

    def apply_fault(self, fault: Event) -> None:
        self.rotation_count += fault["action"] == "rotate"
        self.table_version += "pump_id" in fault
        self.duty_increment += fault["action"] == "delegate"
        for node in fault["nodes"]:
            if fault["action"] == "revoke":
                self.signed_ids.add(node)
            elif fault["action"] == "take_over":
                self.duty_increment += 1  # The id now counts for both keys.
            elif fault["action"] == "fill_inbox":
                self.disks[node].first_unread_index = len(self.disks[node].inbox)
            elif fault["action"] == "free_inbox":
                self.disks[node].first_unread_index = sys.maxsize
            elif fault["action"] == "snapshot":
                self.take_snapshot(node, fault)
            elif fault["action"] == "restart":
                self.start_node(node, fault)

    def take_snapshot(self, node: int, fault: Event) -> None:
        disk = self.snapshots[node] = deepcopy(self.disks[node])
        sends = (self.history.sends[message] for message in disk.outbox)
        disk.outbox = [s["message"] for s in sends if s.get("reply_s", s["t"]) < fault["t"]]
        if "backup" in fault:
            self.backups[fault["backup"]] = set(disk.inbox)

    def start_node(self, node: int, fault: Event) -> None:
        if fault.get("disk") == "snapshot":
            disk = self.disks[node] = deepcopy(self.snapshots[node])
            if fault.get("rereads_inbox"):
                disk.restored.update(disk.inbox)
                disk.inbox, disk.last_messages, disk.report_ids = [], {}, set()
        elif fault.get("disk", "keep") != "keep":
            self.disks[node] = Disk()
            self.snapshots.get(node, Disk()).is_abandoned = True
        self.starts.append((fault | {"node": node}, len(self.disks[node].sources)))

    def check_valve_report(self, event: Event, disk: Disk) -> Iterator[Violation]:
        if (key := (event["source"], event["message_id"])) in disk.report_ids:
            yield Violation("once_in_order", "the valve report is stored twice", event)
        disk.report_ids.add(key)

    def check_send(self, event: Event, disk: Disk) -> Iterator[Violation]:
        if event["kind"] == "reading":
            disk.outbox.append(event["message"])
            return  # It waits for the pump's successor: see check_held_readings.
        is_exempt = event["node"] in self.history.final.stolen or event.get("unconfirmed")
        if event["destination"] in disk.revocation_times and not is_exempt:
            yield Violation("revoked_excluded", "accepted a message for a revoked node", event)

    def check_delivery(self, event: Event, disk: Disk) -> Iterator[Violation]:
        source, message = event["source"], event["message"]
        is_duplicate = message in disk.inbox
        disk.inbox.append(message)
        disk.read_times[message] = event["t"]
        disk.sources.add(source)
        send = self.history.sends.get(message)
        expected = {"node": source, "digest": event["digest"]}
        if (
            send is None
            or not expected.items() <= send.items()
            or send["t"] > event["t"]
            or event["node"] not in self.history.list_destinations(send, event["t"])
        ):
            yield Violation("integrity", f"the delivery does not match the send {send}", event)
            return
        previous = disk.last_messages.get(source, -1)
        if event.get("unordered"):
            is_valid = self.history.may_be_unordered(send, event["node"], event["t"]) or (
                self.history.may_be_backfilled(send, event["t"])
            )
        else:
            is_valid = message > previous
            disk.last_messages[source] = max(previous, message)
        if (is_duplicate or not is_valid) and self.history.has_honest_ends(send):
            yield Violation("once_in_order", f"delivered after message {previous}", event)
        learned_s = disk.revocation_times.get(source)
        is_exempt = message in disk.restored or event["node"] in self.history.final.stolen
        if learned_s is None or is_exempt:
            return
        is_late_read = event["t"] <= learned_s + READ_LAG_S or self.history.is_interrupted(
            event["node"], learned_s, learned_s + READ_LAG_S
        )
        if send["t"] > learned_s or not is_late_read:
            yield Violation("revoked_excluded", f"source revoked at {learned_s} s", event)

    def check_inbox(self, event: Event, disk: Disk) -> Iterator[Violation]:
        """The inbox holds all that was read from it. A controller may evict old, marked ones."""
        # Each message that has not been read here, and each valve command, may displace one.
        history, node = self.history, event["node"]
        displaced_count = sum(
            send["destination"] == node and key not in disk.read_times
            for key, send in history.sends.items()
            if send["t"] < event["t"] < history.ack_times.get(key, math.inf) + READ_LAG_S
        )
        displaced_count += sum(run["node"] == node for run in history.by_type["valve_run"])
        kept_count = max(MIN_CONTROLLER_INBOX_COUNT - displaced_count, MIN_DISPLACED_INBOX_COUNT)
        expected = disk.inbox if event["is_pump"] else disk.inbox[-kept_count:]
        if missing := {*expected, *disk.inbox[disk.first_unread_index:]} - set(event["messages"]):
            yield Violation("durability", f"lacks {sorted(missing)}", event | {"messages": None})

    def check_inbox_gap(self, event: Event, disk: Disk) -> Iterator[Violation]:
        """A controller learns from its pump that an old or empty disk lacks messages."""
        history, node = self.history, event["node"]
        absent_count = sum(
            send["destination"] == node and send["t"] < event["t"] and key not in disk.read_times
            for key, send in history.sends.items()
        )
        if node in history.pumps or not history.has_lost_disk(node, end_s=event["t"]):
            yield Violation("durability", "the inbox has a gap", event)
        elif event["skipped_count"] > absent_count:
            yield Violation("false_alarm", f"it lacks only {absent_count} messages", event)

    def check_revocation(self, event: Event, disk: Disk) -> Iterator[Violation]:
        if not self.signed_ids.issuperset(event["revoked"]):
            yield Violation("orders_authentic", "no order names an id", event)
        for node in event["revoked"]:
            disk.revocation_times.setdefault(node, event["t"])

    def check_stored_revocations(self, event: Event, disk: Disk) -> Iterator[Violation]:
        if missing := disk.revocation_times.keys() - set(event["revoked"]):
            yield Violation("revoked_excluded", f"lost the revocation of {missing}", event)

    def check_next_hops(self, event: Event, disk: Disk) -> Iterator[Violation]:
        if disk.revocation_times.keys() & set(event["next_hops"]):
            yield Violation("revoked_excluded", "a route uses a revoked node", event)

    def check_epoch(self, event: Event, disk: Disk) -> Iterator[Violation]:
        node, key_id = event["node"], event["key_id"]
        if node not in self.history.final.stolen:
            if event["epoch"] < disk.epoch:
                yield Violation("epoch_monotonic", f"the disk had epoch {disk.epoch}", event)
            if event["epoch"] > self.get_signed_epoch():
                yield Violation("orders_authentic", "no order supports the epoch", event)
            self.key_revocations.setdefault(key_id, set(disk.revocation_times))
        disk.epoch = event["epoch"]
        self.key_holders[key_id].add(node)
        if holders := self.key_holders[key_id] & self.key_revocations.get(key_id, set()):
            yield Violation("key_withheld", f"revoked nodes {holders} hold the key", event)

    def check_retirement(self, event: Event, disk: Disk) -> Iterator[Violation]:
        if event["epoch"] >= self.get_signed_epoch():
            yield Violation("orders_authentic", "no order supersedes the epoch", event)

    def check_completions(self) -> Iterator[Violation]:
        history = self.history
        read_times: dict[tuple[int, int | None], float] = {}  # By message, and node or any.
        for delivery in reversed(history.by_type["deliver"]):
            for node in delivery["node"], None:
                read_times[delivery["message"], node] = delivery["t"]
        # A standby's copy justifies only its own acknowledgement, and is no delivery to the owner.
        for copy in history.by_type["standby_copy"]:
            # The acknowledgements of a scenario's history name no receiver.
            for node in (copy["node"], None) if copy.get("standby") else (copy["node"],):
                key = copy["message"], node
                read_times[key] = min(copy["t"], read_times.get(key, copy["t"]))
        for event in history.by_type["ack"] + history.by_type["fail"] + history.by_type["unknown"]:
            send = history.sends.get(event["message"])
            if send is None:
                yield Violation("integrity", "settled a message that was never sent", event)
            elif event["event"] == "ack":
                read_s = read_times.get((event["message"], event.get("receiver")))
                is_stored = self.is_read_in_time(event, read_s, send["t"])
                if history.has_honest_ends(send) and not is_stored:
                    yield Violation("acknowledged_stored", "not in the inbox", event)
            elif history.must_be_kept(send) and not self.may_fail(send, event):
                yield Violation("no_loss", "failed or forgotten without a lost disk", event)

    def may_fail(self, send: Event, completion: Event) -> bool:
        history, source, destination = self.history, send["node"], send["destination"]
        if history.has_lost_disk(source, send["t"]):
            return True
        is_moved = history.is_moved(destination, source, send["t"], completion["t"])
        return send["kind"] == "command" and (
            history.has_lost_disk(destination, send["t"])
            or (is_moved and completion["event"] == "fail")
        )

    def is_read_in_time(self, ack: Event, read_s: float | None, send_s: float) -> bool:
        if read_s is not None and read_s <= ack["t"] + READ_LAG_S:
            return True
        destination = ack.get("receiver", ack["destination"])
        return self.history.is_interrupted(destination, send_s, ack["t"] + READ_LAG_S) and (
            read_s is not None
            or self.history.has_lost_disk(destination, send_s)
            or self.history.final.get_side(destination) is None
        )

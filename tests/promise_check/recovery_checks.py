"""Checks what the disks hold in the end, what readers got from them, and the start of a pump."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from coverage_checks import SEND_TIME_TOLERANCE_S
from history import READ_LAG_S, Event, History, Violation
from safety_checks import SafetyChecker
from valve_history import Valve

# docs/storage.md promises 1,150 messages. Valve reports and restarts displace some readings.
MIN_LOGGED_COUNT = 900
# A pump that has heard this many controllers needs more than MINORITY_COUNT to confirm its state.
HEARD_COUNT, MINORITY_COUNT = 6, 2


def check_refill(safety: SafetyChecker, disconnected: set[int]) -> Iterator[Violation]:
    """R5. A reading that its controller still holds ends on the disk of an honest pump."""
    history, disks = safety.history, safety.disks
    honest_nodes = disks.keys() - history.final.stolen
    stored = {message for node in honest_nodes for message in disks[node].inbox}
    for node in honest_nodes:
        for message in disks[node].outbox[-MIN_LOGGED_COUNT:]:
            send = history.sends[message]
            # check_traffic covers the others.
            is_due = message in history.ack_times or send.get("unconfirmed")
            is_due = is_due or ("message_id" in send and history.has_lost_disk(node, send["t"]))
            if (
                is_due
                and message not in stored
                and history.has_honest_ends(send)
                and disconnected.isdisjoint((node, send["destination"]))
            ):
                yield Violation("R5", "on no honest pump's last disk", send)


def check_loss_counts(safety: SafetyChecker) -> Iterator[Violation]:
    """The pumps count each lost reading of a controller that has kept its disk as `missing`."""
    history, stolen = safety.history, safety.history.final.stolen
    answers = [e for e in history.by_type["coverage"] if e["is_final"] and e["node"] not in stolen]
    stored = {message for answer in answers for message in safety.disks[answer["node"]].inbox}
    for node in safety.disks.keys() - stolen if answers else ():
        lost_count = len(history.ack_times.keys() & set(safety.disks[node].outbox) - stored)
        missing_count = sum(
            interval["message_count"]
            for answer in answers
            for interval in answer["controllers"].get(str(node), ())
            if interval["state"] == "missing" and interval["alarm"]
        )
        if missing_count < lost_count and not history.has_lost_disk(node):
            description = f"{lost_count} readings are lost, and {missing_count} raise an alarm"
            yield Violation("loss_reported", description, {"controller": node})


def check_copies(history: History) -> Iterator[Violation]:
    """A reading that was acknowledged before a move goes to no second pump without a cause."""
    # A standby's acknowledgement leaves the reading due at the owner.
    standby_copies = {(copy["message"], copy["node"]) for copy in history.by_type["standby_copy"]}
    acks = {
        ack["message"]: ack
        for ack in history.by_type["ack"]
        if "receiver" in ack and (ack["message"], ack["receiver"]) not in standby_copies
    }
    for delivery in history.by_type["deliver"]:
        ack = acks.get(delivery["message"])
        if (
            ack is not None
            and ack["receiver"] not in (delivery["node"], *history.final.stolen)
            and ack["t"] + READ_LAG_S < delivery["t"]
            and not history.has_lost_disk(delivery["source"], end_s=delivery["t"])
            and not history.has_lost_disk(delivery["node"], end_s=delivery["t"])
            and not history.is_interrupted(delivery["node"], ack["t"] - READ_LAG_S, delivery["t"])
        ):
            yield Violation("reading_copied", f"pump {ack['receiver']} holds it", delivery)


def check_cursors(safety: SafetyChecker) -> Iterator[Violation]:
    """A reader that resumes at its cursor gets every message of the last disk."""
    for reader in safety.history.by_type["cursor_reader"]:
        disk = safety.disks[reader["node"]]
        skipped = set(disk.inbox) - set(reader["messages"])
        if disk.is_abandoned and not reader["has_boot"]:
            skipped -= disk.restored
        if skipped:
            yield Violation("cursor", f"skipped {sorted(skipped)}", reader | {"messages": None})


def check_exports(safety: SafetyChecker) -> Iterator[Violation]:
    """An export of several directories has each of their readings once, in the order of time."""
    history = safety.history
    for export in history.by_type["export"]:
        expected = set().union(*(safety.disks[pump].inbox for pump in export["pumps"]))
        expected = expected.union(*(safety.backups[name] for name in export["backups"]))
        counts = Counter(row["message"] for row in export["rows"])
        context = export | {"rows": None}
        if omitted := expected - counts.keys():
            yield Violation("export", f"omits {sorted(omitted)}", context)
        if repeated := [message for message, count in counts.items() if count > 1]:
            yield Violation("export", f"repeats {repeated}", context)
        for previous, row in pairwise(export["rows"]):
            if get_row_time(row) < get_row_time(previous):
                yield Violation("export", f"follows {previous}", row)
        for row in export["rows"]:
            send = history.sends.get(row["message"], {})
            if (send.get("node"), send.get("digest")) != (row["controller"], row["digest"]):
                yield Violation("export", f"does not match the send {send}", row)
            elif row["sent_s"] and row["sent_s"] < send["t"] - SEND_TIME_TOLERANCE_S:
                yield Violation("send_time", f"accepted at {send['t']:.2f} s", row)


def get_row_time(row: Event) -> float:
    return float(row["received_s"] if row["sent_s"] is None else row["sent_s"])


def check_safe_starts(safety: SafetyChecker, valves: list[Valve]) -> Iterator[Violation]:
    """A pump that starts among a minority of its controllers stores and opens nothing."""
    history = safety.history
    for start, heard_count in safety.starts:
        pump = start["node"]
        if pump not in history.pumps or heard_count < HEARD_COUNT:
            continue
        if not any(is_minority(history, pump, cut) for cut in get_cuts(history, start)):
            continue
        description = f"its state is unconfirmed since {start['t']:.2f} s"
        heals = (f for f in history.by_type["fault"] if f["action"] == "heal")
        end_s = min((f["request_s"] for f in heals if f["t"] > start["t"]), default=math.inf)
        for delivery in history.by_type["deliver"]:
            send_s = history.sends.get(delivery["message"], delivery)["t"]
            if delivery["node"] == pump and start["t"] < send_s and delivery["t"] < end_s:
                yield Violation("safe_start", description, delivery)
        for opening in (opening for valve in valves for opening in valve.openings):
            sources = {(a["node"], a["t"] > start["t"]) for a in opening.attempts}
            if sources == {(pump, True)} and opening.latest_s < end_s:
                yield Violation("safe_start", description, opening.sample)


def get_cuts(history: History, event: Event) -> list[set[int]]:
    return history.get_conditions(event["t"]).partitions


def is_minority(history: History, pump: int, side: set[int]) -> bool:
    return side & history.pumps == {pump} and len(side) - 1 <= MINORITY_COUNT

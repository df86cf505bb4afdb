"""Checks the states and positions that pumps report during a run. A lost disk exempts nothing."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from history import READ_LAG_S, Event, History, Violation

PENDING_STATES = ("queued", "stored")
STATES_WITHOUT_EFFECT = ("expired", "cancelled", "refused", "duplicate")
# Covers the rounding of two samples' remaining times.
CLOSE_TIME_TOLERANCE_S = 0.01


def check_valve_states(history: History) -> Iterator[Violation]:
    run_times: dict[str, float] = {}  # By command.
    for read in history.by_type["valve_deliver"]:
        if not read.get("has_opened"):
            continue
        first_s = run_times.get(read["command"])
        if first_s is None:
            run_times[read["command"]] = read["t"]
        elif not is_reread(history, read, first_s):
            yield Violation("valve_once", f"it also ran at {first_s} s", read)
    yield from check_transitions(history, run_times)
    yield from check_closed_positions(history)
    for outcome in history.by_type["valve_outcome"]:
        if outcome["state"] in STATES_WITHOUT_EFFECT and outcome["command"] in run_times:
            yield Violation("valve_outcome", "the controller applied it", outcome)


def is_reread(history: History, read: Event, first_read_s: float) -> bool:
    """The client reads a restored inbox again, which holds what ran before the snapshot."""
    faults = [fault for fault in history.node_faults[read["node"]] if fault["t"] < read["t"]]
    restore_s = max((f["t"] for f in faults if f.get("disk") == "snapshot"), default=-math.inf)
    return any(
        fault["t"] < restore_s
        and (
            first_read_s < fault["t"] + READ_LAG_S
            or history.is_interrupted(read["node"], fault["t"], fault["t"] + READ_LAG_S)
        )
        for fault in faults
        if fault["action"] == "snapshot"
    )


def check_transitions(history: History, run_times: dict[str, float]) -> Iterator[Violation]:
    """On one pump disk, neither a final state nor `closed_by` changes."""
    last_reports: dict[str, tuple[float, str, str | None]] = {}  # By command.
    for report in history.by_type["valve_report"]:
        for command, (state, closed_by) in report["commands"].items():
            previous = last_reports.get(command, (0, "queued", None))
            last_reports[command] = report["t"], state, closed_by
            previous_s, previous_state, previous_closed_by = previous
            if state != previous_state and state in STATES_WITHOUT_EFFECT and command in run_times:
                yield Violation("valve_outcome", f"the controller applied {command}", report)
            if previous_state in PENDING_STATES or history.has_lost_disk(
                report["node"], previous_s, report["reply_s"]
            ):
                continue
            if state != previous_state or previous_closed_by not in (None, closed_by):
                yield Violation("valve_final", f"{command} was {previous}", report)


def check_closed_positions(history: History) -> Iterator[Violation]:
    """No opening lasts from before a request that is answered with `closed` until after it."""
    samples: dict[int, list[Event]] = defaultdict(list)
    for sample in history.by_type["valve_sample"]:
        samples[sample["node"]].append(sample)
    for report in history.by_type["valve_report"]:
        if report["position"] != "closed" or not knows_last_move(history, report):
            continue
        own_samples = samples[report["controller"]]
        before = bisect_left(own_samples, report["t"], key=lambda sample: sample["reply_s"]) - 1
        after = bisect_left(own_samples, report["reply_s"], key=lambda sample: sample["t"])
        if 0 <= before < after < len(own_samples) and is_same_opening(
            own_samples[before], own_samples[after]
        ):
            yield Violation("valve_position", "the valve was open", report)


def is_same_opening(first: Event, second: Event) -> bool:
    if not (first["open"] and second["open"]):
        return False
    earliest_s = max(sample["t"] + sample["remaining_s"] for sample in (first, second))
    latest_s = min(sample["reply_s"] + sample["remaining_s"] for sample in (first, second))
    return bool(earliest_s <= latest_s + CLOSE_TIME_TOLERANCE_S)


def knows_last_move(history: History, report: Event) -> bool:
    """A pump cannot answer for an order that has not reached it, and none reaches a revoked one."""
    move_epochs = [
        reply["epoch"]
        for reply in history.by_type["submit_reply"]
        if "pump_id" in reply and reply["request_s"] < report["reply_s"]
    ]
    return bool(report["epoch"] >= max(move_epochs, default=0))

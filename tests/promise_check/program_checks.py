"""Checks the valves of a program against P1 to P4 of docs/programs.md, and against its results."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby, pairwise, zip_longest

from history import Event, History, Violation

# Two clocks of one host, and the rounding of a remaining time.
CLOCK_TOLERANCE_S = 0.1
# The error bound of a send time is a little over a second.
EXPORT_TOLERANCE_S = 2.0
# `watered` lacks at most this, or a tenth of its time.
TOLERATED_SHORTFALL_S = 20
# A withdrawn open can still run for this long.
MAX_TRANSIT_S = 30
# After a fault, the routes and sessions return within this time.
RECOVERY_S = 60
PENDING_RESULTS = ("waiting", "open")
FAILED_RESULTS = ("partial", "interrupted", "missed", "unknown")


@dataclass
class Opening:
    """Open from `start_s` to `end_s` at least, and from `earliest_s` to `latest_s` at most."""

    sample: Event
    earliest_s: float
    start_s: float
    end_s: float
    latest_s: float
    due_s: float  # The end of its duration.


def list_openings(history: History) -> dict[int, list[Opening]]:
    samples, openings = defaultdict(list), defaultdict(list)
    for sample in history.by_type["program_sample"]:
        samples[sample["node"]].append(sample)
    for node, own in samples.items():
        for previous, sample, successor in zip_longest([None, *own[:-1]], own, own[1:]):
            if sample["open"]:
                due_s = sample["t"] + sample["remaining_s"]
                latest_s = successor["reply_s"] if successor else math.inf
                kills = (f for f in history.node_faults[node] if f["action"] == "kill")
                kill_s = min((f["t"] for f in kills if f["t"] > sample["last_s"]), default=math.inf)
                earliest_s = previous["last_s"] if previous else -math.inf
                times = sample["reply_s"], sample["last_s"], min(latest_s, kill_s), due_s
                openings[node].append(Opening(sample, earliest_s, *times))
    return openings


class RunChecker:
    """Checks one run of one pump. `reports` are its changes, as the station has listed them."""

    def __init__(
        self, history: History, openings: dict[int, list[Opening]], definition: Event
    ) -> None:
        self.history = history
        self.openings = openings
        self.definition = definition
        self.pump = definition["node"]
        self.start_s = definition["start_s"]
        self.reports = [e for e in history.by_type["program_run"] if self.is_own_event(e)]
        self.batches = self.reports[0]["batches"] if self.reports else []
        self.end_s = self.batches[-1]["end_s"] if self.batches else self.start_s
        self.pauses = [e for e in history.by_type["program_pause"] if self.is_own_event(e)]
        self.has_lost_disk = history.has_lost_disk(
            self.pump, definition["t"], self.end_s + RECOVERY_S
        )

    def is_own_event(self, event: Event) -> bool:
        return (event["node"], event["program"]) == (self.pump, self.definition["program"])

    def list_batch_openings(self, batch: Event, controller: int) -> list[Opening]:
        openings = self.openings[controller]
        return [o for o in openings if batch["start_s"] <= o.start_s and o.due_s <= batch["end_s"]]

    def list_run_openings(self) -> list[Opening]:
        return [
            opening
            for batch in self.batches
            for controller, _ in batch["results"]
            for opening in self.list_batch_openings(batch, controller)
        ]

    def check_run(self) -> Iterator[Violation]:
        if not self.reports:
            if not self.has_lost_disk and not self.pauses:
                yield Violation("program_timetable", "it has no run", self.definition)
            return
        yield from self.check_timetable()
        yield from self.check_limit()
        yield from self.check_closes()
        yield from self.check_final_results()
        for batch in self.reports[-1]["batches"]:
            for controller, result in batch["results"]:
                context = batch | {"node": self.pump, "results": [controller, result]}
                yield from self.check_repetition(batch, controller)
                if not self.is_true_result(batch, controller, result):
                    openings = self.list_batch_openings(batch, controller)
                    yield Violation("program_result", f"its openings are {openings}", context)
                if result != "watered" and not self.has_cause(batch, controller):
                    yield Violation("program_waters", "no fault explains it", context)

    def check_timetable(self) -> Iterator[Violation]:
        """The batches follow each other from the start, and no later report moves one."""
        start_s, steps = self.start_s, self.definition["steps"]
        for batch in self.batches:
            end_s = start_s + steps[batch["step"] - 1][1]
            error_s = max(abs(batch["start_s"] - start_s), abs(batch["end_s"] - end_s))
            if error_s > CLOCK_TOLERANCE_S or len(batch["results"]) > self.definition["max_open"]:
                yield Violation("program_timetable", f"the program is {self.definition}", batch)
            start_s = end_s

    def check_limit(self) -> Iterator[Violation]:
        """P2."""
        openings = self.list_run_openings()
        for opening in openings:
            open_count = sum(o.start_s <= opening.start_s <= o.end_s for o in openings)
            if open_count > self.definition["max_open"]:
                yield Violation("P2", f"{open_count} valves are open", opening.sample)

    def check_repetition(self, batch: Event, controller: int) -> Iterator[Violation]:
        """P3."""
        for previous, opening in pairwise(self.list_batch_openings(batch, controller)):
            if previous.latest_s >= previous.due_s and not self.history.is_interrupted(
                controller, previous.end_s, previous.due_s + CLOCK_TOLERANCE_S
            ):
                yield Violation("P3", f"it ran to its end at {previous.due_s} s", opening.sample)

    def list_closes(self, controller: int, end_s: float) -> list[Event]:
        return [
            close
            for close in self.history.by_type["program_close"]
            if close["controller"] == controller
            and "reason" not in close
            and self.start_s <= close.get("applied_s", math.inf)
            and close["t"] <= end_s
        ]

    def check_closes(self) -> Iterator[Violation]:
        """P4. A pause ends the run like a close of every valve."""
        for opening in self.list_run_openings():
            for close in self.list_closes(opening.sample["node"], opening.end_s):
                is_stored = close["node"] == self.pump and "reply_s" in close
                if close["t"] > self.start_s and (
                    opening.end_s > close.get("applied_s", math.inf)
                    or (is_stored and opening.earliest_s > close["reply_s"] + MAX_TRANSIT_S)
                ):
                    yield Violation("P4", f"open after the close {close}", opening.sample)
            if any(opening.earliest_s > pause["reply_s"] + MAX_TRANSIT_S for pause in self.pauses):
                yield Violation("P4", "opened after the program's pause", opening.sample)
            losses = self.history.list_restarts(self.pump, self.start_s, opening.earliest_s)
            if any(f["disk"] != "keep" and f["t"] < opening.earliest_s for f in losses):
                yield Violation("P4", "opened after the pump has lost its disk", opening.sample)

    def check_final_results(self) -> Iterator[Violation]:
        """On one disk, a final result stays."""
        for previous, report in pairwise(self.reports):
            if self.history.has_lost_disk(self.pump, previous["request_s"], report["t"]):
                continue
            for before, after in zip(previous["batches"], report["batches"]):
                for old, new in zip(before["results"], after["results"]):
                    if old[1] not in PENDING_RESULTS and old != new:
                        yield Violation("program_result", f"{old} became {new}", report)

    def is_true_result(self, batch: Event, controller: int, result: str) -> bool:
        openings = self.list_batch_openings(batch, controller)
        duration_s = batch["end_s"] - batch["start_s"]
        watered_s = sum(o.latest_s - max(o.earliest_s, batch["start_s"]) for o in openings)
        match result:
            case "watered":
                return bool(duration_s - watered_s <= max(TOLERATED_SHORTFALL_S, duration_s / 10))
            case "partial":
                return bool(openings) and openings[-1].latest_s >= openings[-1].due_s
            case "missed":
                return not openings
            case "overridden":
                return bool(self.list_closes(controller, self.reports[-1]["t"]))
            case "stopped":
                return bool(self.pauses)
            case "waiting" | "open":
                return self.has_lost_disk  # The run's record is gone.
        return True

    def has_cause(self, batch: Event, controller: int) -> bool:
        """A fault of the previous batch is one too, because a silent valve counts as open."""
        history, start_s, end_s = self.history, batch["start_s"] - RECOVERY_S, batch["end_s"]
        nodes = {self.pump, controller}
        for previous in self.batches:
            if previous["end_s"] == batch["start_s"]:
                nodes |= {node for node, _ in previous["results"]}
        times = [e["t"] for e in history.by_type["station_start"] if e["node"] == self.pump]
        faults = (fault for node in nodes for fault in history.node_faults[node])
        times += [fault["t"] for fault in faults if fault["action"] != "snapshot"]
        return bool(
            self.pauses
            or self.has_lost_disk
            or self.list_closes(controller, end_s)
            or history.has_lost_disk(controller, self.start_s, end_s)
            or history.is_moved(controller, self.pump, self.start_s, end_s)
            or history.is_interrupted(self.pump, start_s, end_s)
            or any(start_s <= time_s <= end_s + RECOVERY_S for time_s in times)
        )


def check_programs(history: History) -> Iterator[Violation]:
    openings = list_openings(history)
    checkers = [RunChecker(history, openings, event) for event in history.by_type["program_set"]]
    for checker in checkers:
        yield from checker.check_run()
    explained = [opening for checker in checkers for opening in checker.list_run_openings()]
    for opening in (opening for own in openings.values() for opening in own):
        if opening not in explained:
            yield Violation("P1", "it is not within a batch of this valve", opening.sample)
    yield from check_program_alarms(history, checkers)
    for export in history.by_type["irrigation_export"]:
        yield from check_irrigation_export(history, openings, export["rows"])


def check_program_alarms(history: History, checkers: list[RunChecker]) -> Iterator[Violation]:
    for alarms in history.by_type["alarms"]:
        runs = [checker for checker in checkers if checker.pump == alarms["node"]]
        has_failure = any(
            result in FAILED_RESULTS
            for run in runs
            for report in run.reports[-1:]
            for batch in report["batches"]
            for _, result in batch["results"]
        )
        is_raised = "program_incomplete" in alarms["codes"]
        if has_failure != is_raised and not history.has_lost_disk(alarms["node"]):
            yield Violation("program_alarm", f"a run has failed: {has_failure}", alarms)


def check_irrigation_export(
    history: History, openings: dict[int, list[Opening]], rows: list[Event]
) -> Iterator[Violation]:
    """An exact row has the times of an opening. Every opening has a row that is no shorter."""
    rows = sorted(rows, key=lambda row: int(row["controller"]))
    rows_by_node = {node: list(own) for node, own in groupby(rows, lambda row: row["controller"])}
    for row in (row for row in rows if row["is_exact"]):
        duration_s = row["closed_s"] - row["opened_s"]
        if duration_s > EXPORT_TOLERANCE_S and not any(
            o.earliest_s - EXPORT_TOLERANCE_S <= row["opened_s"] <= o.start_s + EXPORT_TOLERANCE_S
            and o.end_s - EXPORT_TOLERANCE_S <= row["closed_s"] <= o.latest_s + EXPORT_TOLERANCE_S
            for o in openings[row["controller"]]
        ):
            yield Violation("irrigation_export", "no opening has these times", row)
    for node, own in openings.items():
        for opening in own:
            is_listed = any(
                opening.start_s - RECOVERY_S <= row["opened_s"]
                and row["opened_s"] <= opening.end_s + EXPORT_TOLERANCE_S
                and row["closed_s"] - row["opened_s"]
                >= opening.end_s - opening.start_s - EXPORT_TOLERANCE_S
                for row in rows_by_node.get(node, ())
            )
            if not is_listed and not any(
                history.has_lost_disk(pump, opening.earliest_s - RECOVERY_S)
                for pump in history.pumps
            ):
                yield Violation("irrigation_export", "no row is as long", opening.sample)

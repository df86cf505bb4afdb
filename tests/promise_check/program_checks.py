"""Checks the valves of a program against P1 to P4 of docs/programs.md, and against its results."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby, pairwise, zip_longest

from history import ADOPTION_DEADLINE_S, Event, History, Violation

# Two clocks of one host, and the rounding of a remaining time.
CLOCK_TOLERANCE_S = 0.1
# The error bound of a send time is a little over a second.
EXPORT_TOLERANCE_S = 2.0
# `watered` lacks at most this, or a tenth of its time.
TOLERATED_SHORTFALL_S = 20
# A withdrawn open can still run for 2.5 s on a short path, and the station acts on a pause in 1 s.
TRANSIT_S = 5
# The same after a round trip that a fault has prolonged.
MAX_TRANSIT_S = 30
# After a fault, the routes and sessions return within this time.
RECOVERY_S = 60
# A daemon starts its clock this soon after the record of its restart.
BOOT_TIME_S = 5
# An inquiry fails after this time without an answer.
STANDBY_TIMEOUT_S = 60
# Its queries back off and a route returns late, so an outage of this length can fail it.
MIN_STANDBY_OUTAGE_S = 30
PENDING_RESULTS = ("waiting", "open")
FAILED_RESULTS = ("partial", "interrupted", "missed", "unknown")
# The open was withdrawn, or has waited for a standby's answer.
UNPROVEN_RESULTS = ("interrupted", "missed", "partial")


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

    def has_lost_disk(self, end_s: float = math.inf) -> bool:
        """Returns whether the pump loses its disk between the program's definition and `end_s`."""
        return self.history.has_lost_disk(self.pump, self.definition["t"], end_s)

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
            if not self.has_lost_disk(self.start_s + RECOVERY_S) and not self.pauses:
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
                if result != "watered" and not self.has_cause(batch, controller, result):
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

    def find_transit_end(self, request: Event) -> float:
        """Returns the last time at which an open can begin after a close or a pause."""
        history, reply_s = self.history, float(request["reply_s"])
        delays = [f for f in history.by_type["fault"] if f["action"] in ("resume", "heal")]
        if request["event"] == "program_pause":
            delays += [e for e in history.by_type["station_start"] if e["node"] == self.pump]
        is_delayed = any(-RECOVERY_S <= e["t"] - reply_s <= MAX_TRANSIT_S for e in delays)
        return reply_s + (MAX_TRANSIT_S if is_delayed else TRANSIT_S)

    def check_closes(self) -> Iterator[Violation]:
        """P4. A pause ends the run like a close of every valve."""
        for opening in self.list_run_openings():
            for close in self.list_closes(opening.sample["node"], opening.end_s):
                is_stored = close["node"] == self.pump and "reply_s" in close
                if close["t"] > self.start_s and (
                    opening.end_s > close.get("applied_s", math.inf)
                    or (is_stored and opening.earliest_s > self.find_transit_end(close))
                ):
                    yield Violation("P4", f"open after the close {close}", opening.sample)
            if any(opening.earliest_s > self.find_transit_end(pause) for pause in self.pauses):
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
                # The run's record is gone.
                report_s = self.reports[-1]["request_s"]
                return self.history.has_lost_disk(self.pump, report_s, self.end_s + RECOVERY_S)
            case "interrupted":
                return self.may_be_interrupted(batch, controller)
        return self.may_be_unknown(batch, controller)

    def may_be_interrupted(self, batch: Event, controller: int) -> bool:
        """An end has restarted, or another pump or a fail-safe may have closed the valve."""
        history, end_s = self.history, batch["end_s"] + RECOVERY_S
        start_s = self.start_s - BOOT_TIME_S
        return (
            any(history.list_restarts(node, start_s, end_s) for node in (self.pump, controller))
            or any(history.has_lost_disk(pump, start_s, end_s) for pump in history.pumps)
            or any(close["node"] != self.pump for close in self.list_closes(controller, end_s))
            or history.is_moved(controller, self.pump, self.start_s, end_s)
        )

    def may_be_unknown(self, batch: Event, controller: int) -> bool:
        """The pump has lost data, or may not have heard the controller after the batch."""
        history, start_s, end_s = self.history, batch["start_s"], batch["end_s"] + RECOVERY_S
        return (
            self.has_lost_disk()
            or any(
                history.is_interrupted(node, start_s - RECOVERY_S, end_s)
                for node in (self.pump, controller)
            )
            or any(
                fault["action"] in ("partition", "heal") and start_s <= fault["t"] <= end_s
                for fault in history.by_type["fault"]
            )
            or history.is_moved(controller, self.pump, self.start_s, end_s)
        )

    def lacks_standby_proof(self, batch: Event, controller: int) -> bool:
        """The controller has restarted in the run, and docs/programs.md then denies the proof.

        The history names no standbys, so each other pump counts as one.
        """
        history, start_s = self.history, self.start_s - BOOT_TIME_S
        standbys = history.pumps - {self.pump}
        for restart in history.list_restarts(controller, start_s, batch["end_s"]):
            boot_s = restart["t"]
            # Each opening follows a status.
            openings = (o for o in self.openings[controller] if o.start_s < boot_s)
            status_s = max((o.earliest_s for o in openings), default=None)
            since_s = start_s if status_s is None else max(start_s, status_s - MAX_TRANSIT_S)
            # The pump asks at once if it has had a status, and otherwise before the open.
            end_s = boot_s + RECOVERY_S + STANDBY_TIMEOUT_S
            if status_s is None or history.is_interrupted(self.pump, boot_s, end_s):
                end_s = batch["end_s"]
            end_s = min(end_s, batch["end_s"])
            if self.has_unnamed_standby(controller, status_s, boot_s) or any(
                history.list_restarts(pump, since_s, end_s) or self.is_silent(pump, boot_s, end_s)
                for pump in standbys
            ):
                return True
        return False

    def is_silent(self, standby: int, start_s: float, end_s: float) -> bool:
        """Returns whether a long outage of `standby`, or a long partition, overlaps the times."""
        history = self.history
        faults = history.by_type["fault"]
        for fault in faults:
            begin_s, until_s = fault["t"], fault["t"] + MIN_STANDBY_OUTAGE_S
            if fault["action"] == "partition":
                heals = (f["t"] for f in faults if f["action"] == "heal" and f["t"] > begin_s)
                is_long = min(heals, default=math.inf) >= max(until_s, start_s)
            else:
                is_long = standby in fault["nodes"] and history.is_down(
                    standby, begin_s + CLOCK_TOLERANCE_S, max(until_s, start_s)
                )
            if is_long and begin_s <= end_s:
                return True
        return False

    def has_unnamed_standby(self, controller: int, status_s: float | None, boot_s: float) -> bool:
        """Two orders follow the last status, or one without a status, and one concerns the run."""
        history = self.history
        since_s = -math.inf if status_s is None else status_s - ADOPTION_DEADLINE_S
        orders = (f for f in history.by_type["fault"] if f["action"] == "revoke" or "pump_id" in f)
        times = [order["t"] for order in orders if since_s <= order["t"] <= boot_s + RECOVERY_S]
        if len(times) < (1 if status_s is None else 2):
            return False
        return (
            times[-1] >= self.start_s - ADOPTION_DEADLINE_S
            or history.has_adopted(controller, self.start_s, boot_s + RECOVERY_S)
            or bool(history.list_restarts(self.pump, self.start_s, boot_s + RECOVERY_S))
        )

    def has_cause(self, batch: Event, controller: int, result: str) -> bool:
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
            or self.has_lost_disk(end_s)
            # A later loss can take the result, but not the water.
            or (self.has_lost_disk() and self.is_true_result(batch, controller, "watered"))
            or (result in UNPROVEN_RESULTS and self.lacks_standby_proof(batch, controller))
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
        yield from check_irrigation_export(checkers, openings, export["rows"])


def check_program_alarms(history: History, checkers: list[RunChecker]) -> Iterator[Violation]:
    for alarms in history.by_type["alarms"]:
        runs = [checker for checker in checkers if checker.pump == alarms["node"]]
        failed_runs = [
            run
            for run in runs
            for report in run.reports[-1:]
            for batch in report["batches"]
            if any(result in FAILED_RESULTS for _, result in batch["results"])
        ]
        if "program_incomplete" in alarms["codes"]:
            if not failed_runs:
                yield Violation("program_alarm", "no run has failed", alarms)
        elif not all(run.has_lost_disk() for run in failed_runs):
            yield Violation("program_alarm", "a run has failed", alarms)


def check_irrigation_export(
    checkers: list[RunChecker], openings: dict[int, list[Opening]], rows: list[Event]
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
                run.history.has_lost_disk(run.pump, opening.earliest_s - RECOVERY_S)
                for run in checkers
                if opening in run.list_run_openings()
            ):
                yield Violation("irrigation_export", "no row is as long", opening.sample)

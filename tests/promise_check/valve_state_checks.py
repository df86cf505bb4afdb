"""Checks the states and positions that pumps report, and that only a cause prevents an effect."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise, zip_longest

from history import ADOPTION_DEADLINE_S, READ_LAG_S, Event, History, Violation
from liveness_checks import compute_deadline, may_refuse
from valve_history import PENDING_STATES, Command, Opening, Valve, get_reply_time

# The longest delay between a request that gets no reply and the record of the pump's kill or pause.
FAULT_RECORD_LAG_S = 5.0
# The longest delay of a controller's status, as far as these checks rely on one.
REPORT_LAG_S = 10.0
# An open that arrives this long before its expiry does not miss it.
EXPIRY_MARGIN_S = 2.0


class ValveStateChecker:
    def __init__(self, history: History, valve: Valve) -> None:
        self.history = history
        self.valve = valve
        self.reports = [
            report
            for report in history.by_type["valve_report"]
            if report["controller"] == valve.controller
        ]
        runs = history.by_type["valve_run"]
        self.run_times = [run["t"] for run in runs if run["node"] == valve.controller]

    def check_events(self) -> Iterator[Violation]:
        for command in self.valve.commands.values():
            yield from self.check_transitions(command)
            yield from self.check_outcome(command)
        for opening in self.valve.openings:
            if opening.attempts and not self.may_end(opening):
                yield Violation("valve_open", f"closed by {opening.end_s:.2f} s", opening.sample)
        for request in self.valve.conflicts:
            if not self.may_be_stale(request, request["reply_s"]):
                yield Violation("valve_version", "refused, but nothing has changed", request)
        yield from self.check_positions()

    def check_transitions(self, command: Command) -> Iterator[Violation]:
        """On one pump disk, nothing changes once it is final."""
        for previous, report in pairwise(command.reports):
            if previous["state"] in PENDING_STATES or self.history.has_lost_disk(
                report["node"], previous["t"], report["reply_s"]
            ):
                continue
            names = "state", "closed_by", "late_outcome"
            if any(previous[name] not in (None, report[name]) for name in names):
                yield Violation("valve_final", f"it was {previous}", report)

    def check_outcome(self, command: Command) -> Iterator[Violation]:
        history, request, outcome = self.history, command.request, command.find_outcome()
        applied = command.find_report("applied")
        if applied and applied["action"] == "open" and not self.may_have_run(applied):
            yield Violation("valve_outcome", "applied, but the valve never showed it", applied)
        if request is None or outcome is None:
            return
        ends = request["node"], self.valve.controller
        if not history.final.stolen.isdisjoint(ends):
            return
        send = request | {"destination": self.valve.controller, "kind": "command"}
        if outcome["t"] > compute_deadline(history, send) and not history.has_lost_disk(
            request["node"], request["t"]
        ):
            yield Violation("V4", f"it had no outcome until {outcome['t']:.1f} s", request)
        if outcome["state"] != "applied" and not self.has_cause(request, outcome):
            yield Violation("valve_outcome", f"{outcome['state']} without a cause", request)

    def may_have_run(self, report: Event) -> bool:
        """An opening can end between two samples, but only by another request or a fault."""
        attempts = self.valve.list_attempts(report["duration_s"])
        if not attempts:
            return False
        start_s, end_s = attempts[0]["t"], report["reply_s"] + READ_LAG_S
        return bool(
            self.valve.list_runs(report["duration_s"])
            or self.is_disturbed(report["node"], start_s, end_s)
            or self.history.is_interrupted(self.valve.controller, start_s, end_s)
            or self.list_rivals(attempts[0], end_s)
        )

    def has_cause(self, request: Event, outcome: Event) -> bool:
        """Returns whether a fault or another request explains an outcome other than `applied`."""
        state, start_s, end_s = outcome["state"], request["t"], outcome["reply_s"]
        pump, is_close = request["node"], request["action"] == "close"
        # A fault can leave a close without a result, but neither withdraws it nor lets it expire.
        is_disturbed = self.is_disturbed(pump, start_s, end_s)
        if is_disturbed and (state == "unknown" or (state == "cancelled" and not is_close)):
            return True
        if state == "refused":
            # A pump that catches up passes through the earlier moves again. It must keep a close.
            has_lost_disk = self.history.has_lost_disk(pump, start_s - ADOPTION_DEADLINE_S, end_s)
            moved_s = -math.inf if has_lost_disk and not is_close else start_s
            is_moved = self.history.is_moved(self.valve.controller, pump, moved_s, end_s)
            return is_moved or is_misdirected(self.history, request)
        if state == "duplicate":
            attempts = [r for r in self.valve.requests if r["request_id"] == request["request_id"]]
            return len(attempts) > 1
        rivals = {rival["action"] for rival in self.list_rivals(request, end_s)}
        if is_close:
            return state == "cancelled" and "cancel" in rivals
        has_expired = end_s > start_s + request["expiry_s"] - EXPIRY_MARGIN_S
        if state == "expired":
            return has_expired or bool(self.history.list_restarts(pump, start_s, end_s))
        return state == "cancelled" and (
            bool(rivals & {"close", "cancel"}) or self.may_be_stale(request, end_s)
        )

    def may_be_stale(self, request: Event, end_s: float) -> bool:
        """The version that the pump showed may have changed since the controller stated it."""
        if "if_version" not in request:
            return False
        stated_s = request["version_request_s"]
        if request["condition"] == "version" or self.is_at_another_pump(request):
            if request["version"] is None:
                return True  # Only the pump that gave such a token accepts it.
            reports = (report for report in self.reports if report["version"] == request["version"])
            stated_s = min(report["observed_s"] or -math.inf for report in reports)
        start_s = stated_s - REPORT_LAG_S
        return (
            self.is_disturbed(request["node"], start_s, end_s)
            or any(start_s <= opening.end_s <= end_s for opening in self.valve.openings)
            or any(
                other is not request and other["t"] <= end_s and self.find_end(other) >= stated_s
                for other in self.valve.requests
            )
        )

    def is_at_another_pump(self, request: Event) -> bool:
        return any(
            other["request_id"] == request["request_id"] and other["node"] != request["node"]
            for other in self.history.by_type["valve_request"]
        )

    def list_rivals(self, request: Event, end_s: float) -> list[Event]:
        """Returns the requests up to `end_s` that follow `request`, or may take effect after it."""
        return [
            other
            for other in self.valve.requests
            if other is not request
            and other["t"] <= end_s
            and (
                other["t"] >= request["t"]
                or (other["node"] != request["node"] and self.find_end(other) >= request["t"])
            )
        ]

    def find_end(self, request: Event) -> float:
        """Returns a time after which `request` changes nothing at the controller."""
        command = self.valve.commands.get(request.get("command", ""))
        outcome = command.find_outcome() if command else None
        end_s = outcome["reply_s"] if outcome else math.inf
        return float(end_s + READ_LAG_S)

    def is_disturbed(
        self, pump: int, start_s: float, end_s: float, ignores_pump_restart: bool = False
    ) -> bool:
        """One end restarts, or learns of a move or a revocation of an end, between the times.

        With `ignores_pump_restart`, a pump that keeps its disk and its epoch disturbs nothing.
        """
        history, ends = self.history, (pump, self.valve.controller)
        has_order = any(move["t"] <= end_s for move in history.moves)
        has_order |= not history.get_conditions(end_s).stolen.isdisjoint(ends)
        start_s -= FAULT_RECORD_LAG_S
        has_adopted = any(history.has_adopted(node, start_s, end_s + READ_LAG_S) for node in ends)
        restarts = [f for node in ends for f in history.list_restarts(node, start_s, end_s)]
        if ignores_pump_restart:
            restarts = [f for f in restarts if pump not in f["nodes"] or f["disk"] != "keep"]
        return (
            bool(restarts)
            or (has_order and has_adopted)
            or history.is_moved(self.valve.controller, pump, start_s, end_s)
        )

    def may_end(self, opening: Opening) -> bool:
        """Returns whether the duration, a later request or a fault explains the opening's end."""
        request, sample = opening.attempts[0], opening.sample
        # A start withdraws an open without an outcome, and the pump then closes the valve.
        command = self.valve.commands.get(request.get("command", ""), Command())
        applied = command.find_report("applied")
        is_confirmed = applied is not None and not self.history.list_restarts(
            request["node"], request["t"], applied["reply_s"]
        )
        return (
            opening.is_replaced
            or opening.end_s >= sample["t"] + sample["remaining_s"]
            or self.valve.controller in self.history.final.stolen
            or any(
                self.is_disturbed(attempt["node"], request["t"], opening.end_s, is_confirmed)
                for attempt in opening.attempts
            )
            or any(
                rival["action"] != "open" or rival["duration_s"] < opening.end_s - rival["t"]
                for rival in self.list_rivals(request, opening.end_s)
            )
        )

    def check_positions(self) -> Iterator[Violation]:
        """A position was true at `observed_us`. Its pump's `closed` is true while it is shown."""
        last_reports = {report["node"]: report for report in self.reports}
        for report in self.reports:
            if report["position"] not in ("open", "closed"):
                continue
            is_open, observed_s = report["position"] == "open", report["observed_s"]
            if observed_s is None or observed_s > report["reply_s"]:
                yield Violation("valve_position", "it has no observation in the past", report)
            elif not self.may_have_position(is_open, observed_s - REPORT_LAG_S, report["reply_s"]):
                yield Violation("valve_position", "false ever since its observation", report)
            elif not is_open and knows_last_move(self.history, report):
                if not self.may_have_position(False, report["t"], report["reply_s"]):
                    yield Violation("valve_position", "the valve was open", report)
        for pump, report in last_reports.items():
            if pump not in self.history.final.stolen and not self.is_final_position(report):
                yield Violation("valve_position", "wrong after all faults have ended", report)

    def may_have_position(self, is_open: bool, start_s: float, end_s: float) -> bool:
        """Returns False if one sampled state of the other position spans the two times."""
        history, controller = self.history, self.valve.controller
        if is_open and (
            history.is_interrupted(controller, start_s, end_s)
            or any(start_s <= time_s <= end_s + READ_LAG_S for time_s in self.run_times)
        ):
            return True  # An opening can end between two samples.
        return not any(
            sample["open"] != is_open and sample["reply_s"] <= start_s and end_s <= sample["last_s"]
            for sample in self.valve.samples
        )

    def is_final_position(self, report: Event) -> bool:
        controller, samples = self.valve.controller, self.valve.samples
        positions = {
            "open" if sample["open"] else "closed"
            for sample, successor in zip_longest(samples, samples[1:])
            if successor is None or successor["reply_s"] > report["t"] - REPORT_LAG_S
        }
        if self.history.find_pump(controller, report["t"]) not in (None, report["node"]):
            positions = {"unknown"}
        elif controller in self.history.final.stolen:
            positions.add("unknown")
        return report["position"] in positions


def check_valve_requests(history: History) -> Iterator[Violation]:
    """Each request gets a reply, a retry gets the stored command, and each command an outcome."""
    stored: dict[tuple[int, str], Event] = {}  # By pump and request id.
    accept_times: dict[str, float] = defaultdict(float)
    for request in history.by_type["valve_request"]:
        pump, time_s = request["node"], request["t"]
        if "reply_s" not in request:
            if not history.is_interrupted(pump, time_s, time_s + FAULT_RECORD_LAG_S):
                yield Violation("availability", "the pump kept running, but did not reply", request)
        elif "reason" in request:
            if not may_refuse_request(history, request):
                yield Violation("traffic_flows", "refused between honest nodes", request)
        elif "command" in request:
            first = stored.get((pump, request["request_id"]))
            if first is None or history.has_lost_disk(pump, first["t"], get_reply_time(request)):
                stored[pump, request["request_id"]] = request
                accept_times.setdefault(request["command"], time_s)
            elif not request["duplicate"] or request["command"] != first["command"]:
                yield Violation("request_id", f"the pump has stored {first}", request)
    for outcome in history.by_type["valve_outcome"]:
        pump, state = outcome["node"], outcome["state"]
        if state in PENDING_STATES and pump not in history.final.stolen:
            yield Violation("V4", "it has no outcome at the end", outcome)
        if state == "absent" and not history.has_lost_disk(pump, accept_times[outcome["command"]]):
            yield Violation("V4", "the pump has lost it", outcome)


def may_refuse_request(history: History, request: Event) -> bool:
    refusal = request | {"destination": request["controller"], "kind": "command"}
    is_stolen = not history.final.stolen.isdisjoint((request["node"], request["controller"]))
    is_for_other_pump = request["reason"] == "invalid_destination" or (
        request["reason"] == "standby_only" and request["action"] == "open"
    )
    return (
        is_stolen
        or request["reason"] == "version_conflict"
        or (is_for_other_pump and is_misdirected(history, request))
        or may_refuse(history, refusal)
    )


def is_misdirected(history: History, request: Event) -> bool:
    return history.find_pump(request["controller"], request["t"]) != request["node"]


def knows_last_move(history: History, report: Event) -> bool:
    """A pump cannot answer for an order that has not reached it, and none reaches a revoked one."""
    move_epochs = [
        reply["epoch"]
        for reply in history.by_type["submit_reply"]
        if "pump_id" in reply and reply["request_s"] < report["reply_s"]
    ]
    return bool(report["epoch"] >= max(move_epochs, default=0))

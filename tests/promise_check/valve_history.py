"""Derives from a history which opens ran, and what the pumps said of each command."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import zip_longest

from history import Event, History

# Exceeds the longest time for which a running controller goes unsampled.
DURATION_STEP_S = 100
# Covers the rounding of two samples' remaining times.
CLOSE_TIME_TOLERANCE_S = 0.01
PENDING_STATES = ("queued", "stored")
STATES_WITHOUT_EFFECT = ("expired", "cancelled", "refused", "duplicate")
# After these refusals, a close is still sent, or the pump may have stored the command.
AMBIGUOUS_REASONS = {("close", "storage_failure"), ("cancel", "storage_failure")}
AMBIGUOUS_REASONS |= {(action, "outcome_unknown") for action in ("open", "close", "cancel")}


@dataclass
class Opening:
    """One run of an open. It began between `earliest_s` and `latest_s`, and ended by `end_s`."""

    sample: Event
    attempts: list[Event]  # The request and its retries, as far as they may have been accepted.
    earliest_s: float
    latest_s: float
    end_s: float
    is_replaced: bool


@dataclass
class Command:
    """One message id of a pump. `request` is None if no reply has named it."""

    request: Event | None = None
    reports: list[Event] = field(default_factory=list)

    def find_outcome(self) -> Event | None:
        return next((r for r in self.reports if r["state"] not in PENDING_STATES), None)

    def find_report(self, *states: str) -> Event | None:
        return next((r for r in self.reports if {r["state"], r["late_outcome"]} & {*states}), None)


class Valve:
    def __init__(self, controller: int) -> None:
        self.controller = controller
        self.requests: list[Event] = []  # Those that may have been accepted.
        self.conflicts: list[Event] = []  # The requests that were refused for their version.
        self.samples: list[Event] = []
        self.openings: list[Opening] = []
        self.commands: dict[str, Command] = defaultdict(Command)

    def list_attempts(self, duration_s: int) -> list[Event]:
        return [request for request in self.requests if request.get("duration_s") == duration_s]

    def list_runs(self, duration_s: int) -> list[Opening]:
        explained = (opening for opening in self.openings if opening.attempts)
        return [opening for opening in explained if opening.attempts[0]["duration_s"] == duration_s]

    def add_opening(self, sample: Event, successor: Event | None) -> None:
        remaining_s = sample["remaining_s"] - CLOSE_TIME_TOLERANCE_S
        durations = (request.get("duration_s", -math.inf) for request in self.requests)
        duration_s = min((value for value in durations if value >= remaining_s), default=math.inf)
        elapsed_s = duration_s - sample["remaining_s"]
        attempts = self.list_attempts(duration_s) if elapsed_s < DURATION_STEP_S else []
        self.openings.append(
            Opening(
                sample,
                [attempt for attempt in attempts if attempt["t"] <= sample["reply_s"]],
                earliest_s=sample["t"] - elapsed_s - CLOSE_TIME_TOLERANCE_S,
                latest_s=sample["reply_s"] - elapsed_s + CLOSE_TIME_TOLERANCE_S,
                end_s=successor["reply_s"] if successor else math.inf,
                is_replaced=bool(successor and successor["open"]),
            )
        )


def may_be_accepted(request: Event) -> bool:
    return "reason" not in request or (request["action"], request["reason"]) in AMBIGUOUS_REASONS


def get_reply_time(request: Event) -> float:
    return float(request.get("reply_s", math.inf))


def list_valves(history: History) -> list[Valve]:
    events = history.by_type["valve_request"] + history.by_type["valve_report"]
    controllers = {event["controller"] for event in events}
    controllers |= {sample["node"] for sample in history.by_type["valve_sample"]}
    valves = {controller: Valve(controller) for controller in controllers}
    for request in history.by_type["valve_request"]:
        valve = valves[request["controller"]]
        if request.get("reason") == "version_conflict":
            valve.conflicts.append(request)
        elif may_be_accepted(request) and not request.get("duplicate"):
            valve.requests.append(request)
            if "command" in request:
                valve.commands[request["command"]].request = request
    for report in history.by_type["valve_report"]:
        for command_id, fields in report["commands"].items():
            source = {name: report[name] for name in ("t", "reply_s", "node", "controller")}
            entry = source | fields | {"command": command_id}
            valves[report["controller"]].commands[command_id].reports.append(entry)
    for sample in history.by_type["valve_sample"]:
        valves[sample["node"]].samples.append(sample)
    for valve in valves.values():
        for sample, successor in zip_longest(valve.samples, valve.samples[1:]):
            if sample["open"]:
                valve.add_opening(sample, successor)
    return list(valves.values())

"""Applies every check to one history."""

from collections import Counter
from collections.abc import Iterator

from format_checks import check_history_format, check_report
from history import Event, History, Violation
from liveness_checks import AdoptionChecker, check_traffic
from order_checks import check_lockout_answers, check_moves, check_order_progress, check_submits
from program_checks import check_programs
from recovery_checks import (
    check_copies,
    check_cursors,
    check_exports,
    check_loss_counts,
    check_refill,
    check_safe_starts,
)
from request_checks import check_catch_up, check_requests
from revocation_checks import check_revoked_destinations
from safety_checks import SafetyChecker
from update_checks import check_updates
from valve_checks import check_openings
from valve_history import Valve, list_valves
from valve_state_checks import ValveStateChecker, check_valve_requests


def check_history(
    history: History, checks_deadlines: bool, disconnected: set[int], report: Event | None = None
) -> tuple[list[Violation], Event]:
    """Returns the violations, and a summary of what the history exercised."""
    safety, valves = SafetyChecker(history), list_valves(history)
    violations = [*safety.check_events(), *check_requests(history), *check_catch_up(history)]
    violations += [*check_refill(safety, disconnected), *check_cursors(safety)]
    violations += [*check_loss_counts(safety), *check_copies(history)]
    violations += [*check_exports(safety), *check_safe_starts(safety, valves)]
    violations += [*check_valves(history, valves), *check_revoked_destinations(history)]
    violations += [*check_submits(history), *check_lockout_answers(history), *check_moves(history)]
    violations += [*check_programs(history), *check_updates(history)]
    adoption = AdoptionChecker(history, disconnected)
    late_adoptions = list(adoption.check_events())
    violations += [*adoption.check_keys(), *check_order_progress(history)]
    if checks_deadlines:
        violations += [*late_adoptions, *check_traffic(history, disconnected)]
    if report is not None:
        violations += [*check_history_format(history), *check_report(history, report)]
    return violations, summarize_history(history, valves) | {"max_adoption_s": adoption.max_delay_s}


def check_valves(history: History, valves: list[Valve]) -> Iterator[Violation]:
    yield from check_valve_requests(history)
    for valve in valves:
        yield from check_openings(history, valve)
        yield from ValveStateChecker(history, valve).check_events()


def summarize_history(history: History, valves: list[Valve]) -> Event:
    by_type = history.by_type
    return {
        "events": Counter(event["event"] for event in history.events),
        "faults": Counter(f.get("method", f.get("disk", f["action"])) for f in by_type["fault"]),
        "corrupt_header_count": sum(event["header_count"] for event in by_type["corruption"]),
        "opening_count": sum(len(valve.openings) for valve in valves),
        "valve_states": Counter(event["state"] for event in by_type["valve_outcome"]),
        "coverage_states": Counter(
            interval["state"]
            for event in by_type["coverage"]
            for intervals in event["controllers"].values()
            for interval in intervals
        ),
        "program_results": Counter(
            result
            for run in {(e["node"], e["program"]): e for e in by_type["program_run"]}.values()
            for batch in run["batches"]
            for _, result in batch["results"]
        ),
        "update_states": Counter(event["state"] for event in by_type["update_status"]),
        "lockout_answers": Counter(event["answer"] for event in by_type["lockout"]),
    }

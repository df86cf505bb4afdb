"""Checks what each valve did against the invariants of docs/valves.md. No fault exempts a run."""

import math
from collections.abc import Iterator

from history import Event, History, Violation
from valve_history import STATES_WITHOUT_EFFECT, Opening, Valve, get_reply_time

# Covers the write between a controller's expiry check and the start of the duration.
TOLERANCE_S = 0.1


def check_openings(history: History, valve: Valve) -> Iterator[Violation]:
    for opening in valve.openings:
        if not opening.attempts:
            yield Violation("valve_closed", "no accepted open explains it", opening.sample)
            continue
        yield from check_limits(history, opening)
        yield from check_run_count(history, valve, opening)
        yield from check_later_closes(valve, opening)
        yield from check_version(history, valve, opening)
        yield from check_revocation(history, opening)
    for run in history.by_type["valve_run"]:
        command = valve.commands.get(f"{run['node']}/{run['message_id']}")
        report = command.find_report(*STATES_WITHOUT_EFFECT) if command else None
        if report and report["action"] == "open":
            yield Violation("V3", f"the controller's inbox lists it at {run['t']:.2f} s", report)


def list_sources(opening: Opening) -> list[Event]:
    """Returns the attempts that precede the start."""
    return [attempt for attempt in opening.attempts if attempt["t"] <= opening.latest_s]


def check_limits(history: History, opening: Opening) -> Iterator[Violation]:
    """An open runs within its expiry and its duration, and in the boot in which it was accepted."""
    sample, sources = opening.sample, list_sources(opening)
    expiry_times = [get_reply_time(source) + source["expiry_s"] for source in sources]
    if opening.earliest_s > max(expiry_times, default=-math.inf) + TOLERANCE_S:
        yield Violation("valve_closed", "it began outside the expiry of every attempt", sample)
    if sample["last_s"] > sample["reply_s"] + sample["remaining_s"] + TOLERANCE_S:
        yield Violation("valve_closed", "it outlasted its duration", sample)
    accept_s = max(map(get_reply_time, sources), default=math.inf)
    if history.list_restarts(sample["node"], accept_s, sample["last_s"]):
        yield Violation("valve_barrier", f"accepted by {accept_s} s, before this boot", sample)


def check_run_count(history: History, valve: Valve, opening: Opening) -> Iterator[Violation]:
    """V1 and V3. Without `if_version`, a retry may run again after the controller's disk loss."""
    request, sample = opening.attempts[0], opening.sample
    runs = [run for run in valve.list_runs(request["duration_s"]) if run.sample["t"] <= sample["t"]]
    if len(runs) > 1 and (
        "if_version" in request
        or len(runs) > len(list_sources(opening))
        or not history.has_lost_disk(valve.controller, runs[-2].earliest_s, sample["t"])
    ):
        yield Violation("V1", f"it also ran at {runs[-2].latest_s:.2f} s", sample)
        return
    denials = [
        report
        for command in valve.commands.values()
        if (report := command.find_report(*STATES_WITHOUT_EFFECT))
        and report["duration_s"] == request["duration_s"]
        and (command.request is None or command.request in opening.attempts)
    ]
    # A later retry without a reply has made a command that no request names.
    unanswered_count = sum(
        retry["request_id"] == request["request_id"] and "command" not in retry
        for retry in valve.requests
        if retry not in opening.attempts
    )
    duplicate_count = sum(
        report["state"] == "duplicate" and valve.commands[report["command"]].request is None
        for report in denials
    )
    if len(runs) + len(denials) > len(opening.attempts) + min(unanswered_count, duplicate_count):
        yield Violation("V3", f"it ran despite {denials}", sample)


def check_later_closes(valve: Valve, opening: Opening) -> Iterator[Violation]:
    """V2. A retry with `if_version` counts from the first attempt."""
    sources = list_sources(opening) or opening.attempts
    is_conditional = "if_version" in sources[0]
    accept_s = sources[0]["t"] if is_conditional else max(map(get_reply_time, sources))
    for command in valve.commands.values():
        close, report = command.request, command.find_report("applied")
        if (
            close is not None
            and report is not None
            and close["action"] == "close"
            and (close["t"] > accept_s or all(is_queued_behind(close, s) for s in sources))
            and opening.sample["last_s"] > report["reply_s"]
            and not is_retry(valve, close)
        ):
            yield Violation("V2", f"open after the applied close {close}", opening.sample)


def is_queued_behind(request: Event, earlier: Event) -> bool:
    """A pump's requests take effect in the order written."""
    return bool(request["node"] == earlier["node"] and request["t"] > earlier["t"])


def is_retry(valve: Valve, request: Event) -> bool:
    """A retry at another pump or disk can be reported with the first attempt's outcome."""
    attempts = (other for other in valve.requests if other["request_id"] == request["request_id"])
    return request is not next(attempts)


def check_version(history: History, valve: Valve, opening: Opening) -> Iterator[Violation]:
    """An open with `if_version` runs only if nothing has changed since that version was read."""
    request = opening.attempts[0]
    if "if_version" not in request:
        return
    if history.list_restarts(valve.controller, request["version_s"], opening.earliest_s):
        yield Violation("valve_version", "the version is of an earlier boot", opening.sample)
    for other in valve.openings[: valve.openings.index(opening)]:
        first = other.attempts[0] if other.attempts else request
        # A token covers the commands that were queued when it was read.
        change_s = first["t"] if request["condition"] == "token" else other.earliest_s
        if first is not request and (
            change_s > request["version_s"] or first.get("if_version") == request["if_version"]
        ):
            yield Violation("valve_version", f"{first} ran in between", opening.sample)


def check_revocation(history: History, opening: Opening) -> Iterator[Violation]:
    """No valve is open whose controller knows that it is revoked, nor by a pump that has known."""
    sample, sources = opening.sample, list_sources(opening)
    for event in history.by_type["revocation"]:
        if sample["node"] not in event["revoked"]:
            continue
        if event["node"] == sample["node"]:
            is_known = not history.has_lost_disk(sample["node"], event["t"], sample["last_s"])
            if is_known and event["t"] < sample["last_s"]:
                yield Violation("valve_closed", "the controller knows that it is revoked", sample)
        elif sources and all(s["node"] == event["node"] and s["t"] > event["t"] for s in sources):
            if event["node"] not in history.final.stolen:
                yield Violation("safe_start", f"revoked at {event['t']:.2f} s", sample)

"""Falsifies a recorded history in one way at a time, to show that each check can fail on it."""

from collections import Counter
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

from history import Event, History, read_events
from history_checks import check_history
from valve_history import Opening, Valve, list_valves


def list_intervals(history: History, state: str) -> Iterator[tuple[Event, list[Event], Event]]:
    """Yields the answer, the controller's intervals and the interval, the last answers first."""
    for answer in reversed(history.by_type["coverage"]):
        if answer["node"] not in history.final.stolen:
            for intervals in answer["controllers"].values():
                yield from ((answer, intervals, i) for i in intervals if i["state"] == state)


def list_reading_deliveries(history: History) -> list[Event]:
    """Returns the ordered deliveries between honest nodes."""
    return [
        delivery
        for delivery in history.by_type["deliver"]
        if history.sends[delivery["message"]]["kind"] == "reading"
        and history.final.stolen.isdisjoint((delivery["node"], delivery["source"]))
        and not delivery.get("unordered")
    ]


def list_last_readings(history: History) -> list[Event]:
    """Returns the deliveries of the last two readings of the controller that sent the last one."""
    deliveries = list_reading_deliveries(history)
    ends = deliveries[-1]["node"], deliveries[-1]["source"]
    return [d for d in deliveries if (d["node"], d["source"]) == ends][-2:]


def list_openings(history: History) -> Iterator[tuple[Valve, Opening]]:
    """Yields the openings whose request was accepted once."""
    for valve in list_valves(history):
        for opening in valve.openings:
            if len(opening.attempts) == 1 and "command" in opening.attempts[0]:
                yield valve, opening


def list_states(history: History, action: str, state: str) -> Iterator[tuple[Event, str]]:
    for report in history.by_type["valve_report"]:
        for command_id, command in report["commands"].items():
            if (command["action"], command["state"]) == (action, state):
                yield report, command_id


def create_rerun(opening: Opening, time_s: float) -> Event:
    times = dict.fromkeys(("t", "reply_s", "last_s"), time_s)
    return opening.sample | times | {"remaining_s": opening.attempts[0]["duration_s"]}


def drop_last_reading(history: History) -> None:
    """Selects a reading whose absence neither a lost disk nor a second copy can explain."""
    copies = history.by_type["deliver"] + history.by_type["standby_copy"]
    copy_counts = Counter(copy["message"] for copy in copies)
    receivers = {ack["message"]: ack.get("receiver") for ack in history.by_type["ack"]}
    history.events.remove(
        next(
            delivery
            for delivery in reversed(list_reading_deliveries(history))
            if copy_counts[delivery["message"]] == 1
            and receivers.get(delivery["message"]) == delivery["node"]
            and not any(
                history.has_lost_disk(node, history.sends[delivery["message"]]["t"])
                for node in (delivery["node"], delivery["source"])
            )
        )
    )


def repeat_last_reading(history: History) -> None:
    history.events.append(list_last_readings(history)[-1])


def swap_last_readings(history: History) -> None:
    first, second = list_last_readings(history)
    first["t"] = second["t"] + 1e-6


def report_absent_readings_as_complete(history: History) -> None:
    intervals = (i for *_, i in list_intervals(history, "pending") if i["message_count"] > 50)
    next(intervals)["state"] = "complete"


def report_stored_readings_as_missing(history: History) -> None:
    next(i for *_, i in list_intervals(history, "complete") if i["message_count"] > 20).update(
        state="missing"
    )


def inflate_missing_count(history: History) -> None:
    next(list_intervals(history, "missing"))[2].update(message_count=10_000, stream=None)


def leave_interval_pending(history: History) -> None:
    next(list_intervals(history, "unverified"))[2]["state"] = "pending"


def report_stored_readings_as_unverified(history: History) -> None:
    next(i for *_, i in list_intervals(history, "complete") if i["message_count"] > 20).update(
        state="unverified", stream=None
    )


def raise_alarm_before_faults(history: History) -> None:
    *_, interval = next(reversed(list(list_intervals(history, "unverified"))))
    interval["alarm"] = "readings_unverified"


def skip_reading_at_cursor(history: History) -> None:
    delivery = list_last_readings(history)[-1]
    readers = (r for r in history.by_type["cursor_reader"] if r["node"] == delivery["node"])
    next(readers)["messages"].remove(delivery["message"])


def drop_exported_row(history: History) -> None:
    history.by_type["export"][0]["rows"].pop()


def repeat_exported_row(history: History) -> None:
    rows = history.by_type["export"][0]["rows"]
    rows.append(rows[-1])


def reverse_exported_rows(history: History) -> None:
    history.by_type["export"][0]["rows"].reverse()


def store_reading_before_confirmation(history: History) -> None:
    """The first pump that restarts is the isolated one."""
    start = next(f for f in history.by_type["fault"] if f["action"] == "restart")
    readings = (send for send in history.by_type["send"] if send["kind"] == "reading")
    send = next(reading for reading in readings if reading["t"] > start["t"])
    fields = {"event": "deliver", "node": start["nodes"][0], "source": send["node"]}
    history.events.append(send | fields)


def run_open_twice(history: History) -> None:
    opening = next(o for _, o in list_openings(history) if "if_version" in o.attempts[0])
    history.events.append(create_rerun(opening, history.end_s))


def run_open_after_later_close(history: History) -> None:
    for valve, opening in list_openings(history):
        for command in valve.commands.values():
            close, report = command.request, command.find_report("applied")
            if close and report and close["action"] == "close" and close["t"] > opening.latest_s:
                if sum(r["request_id"] == close["request_id"] for r in valve.requests) == 1:
                    opening.sample["last_s"] = report["reply_s"] + 0.1
                    return
    raise StopIteration


def report_run_as_expired(history: History) -> None:
    command_ids = {opening.attempts[0]["command"] for _, opening in list_openings(history)}
    report, key = next(s for s in list_states(history, "open", "applied") if s[1] in command_ids)
    report["commands"][key]["state"] = "expired"


def leave_command_queued(history: History) -> None:
    outcomes = history.by_type["valve_outcome"]
    next(o for o in outcomes if o["node"] not in history.final.stolen)["state"] = "queued"


def run_open_after_boot(history: History) -> None:
    next(
        opening.sample
        for valve, opening in list_openings(history)
        if history.list_restarts(valve.controller, opening.sample["last_s"], history.end_s)
    )["last_s"] = history.end_s


def run_two_opens_at_one_version(history: History) -> None:
    first, second = next(
        (first.attempts[0], second.attempts[0])
        for (valve, first), (other_valve, second) in pairwise(list_openings(history))
        if valve is other_valve and "if_version" in second.attempts[0]
    )
    first.update({name: second[name] for name in second if "version" in name})
    first["condition"] = second["condition"]


def open_valve_without_request(history: History) -> None:
    history.events.append(create_rerun(next(list_openings(history))[1], 0.1))


def close_valves_without_cause(history: History) -> None:
    for _, opening in list(list_openings(history)):
        times = dict.fromkeys(("t", "reply_s", "last_s"), opening.sample["reply_s"])
        history.events.append(opening.sample | times | {"open": False, "remaining_s": 0})


def change_final_state(history: History) -> None:
    report, key = next(list_states(history, "close", "applied"))
    changed = report["commands"][key] | {"state": "unknown"}
    history.events.append(report | {"commands": {key: changed}})


def report_closes_as_unknown(history: History) -> None:
    for report, key in list(list_states(history, "close", "applied")):
        report["commands"][key]["state"] = "unknown"


def show_open_valves_as_closed(history: History) -> None:
    for report in history.by_type["valve_report"]:
        if report["position"] == "open":
            report["position"] = "closed"


def store_retry_again(history: History) -> None:
    requests = history.by_type["valve_request"]
    for retry in [request for request in requests if request.get("duplicate")]:
        retry["duplicate"] = False


# Each mutation raises StopIteration if the history has nothing to apply it to.
MUTATIONS: list[tuple[Callable[[History], None], set[str]]] = [
    (drop_last_reading, {"R1", "acknowledged_stored", "R5"}),
    (repeat_last_reading, {"once_in_order"}),
    (swap_last_readings, {"once_in_order"}),
    (report_absent_readings_as_complete, {"R1"}),
    (report_stored_readings_as_missing, {"R2"}),
    (inflate_missing_count, {"R2"}),
    (leave_interval_pending, {"R5"}),
    (report_stored_readings_as_unverified, {"coverage_stored"}),
    (raise_alarm_before_faults, {"false_alarm"}),
    (skip_reading_at_cursor, {"cursor"}),
    (drop_exported_row, {"export"}),
    (repeat_exported_row, {"export"}),
    (reverse_exported_rows, {"export"}),
    (store_reading_before_confirmation, {"safe_start"}),
    (run_open_twice, {"V1"}),
    (run_open_after_later_close, {"V2"}),
    (report_run_as_expired, {"V3"}),
    (leave_command_queued, {"V4"}),
    (run_open_after_boot, {"valve_barrier"}),
    (run_two_opens_at_one_version, {"valve_version"}),
    (open_valve_without_request, {"valve_closed"}),
    (close_valves_without_cause, {"valve_open"}),
    (change_final_state, {"valve_final"}),
    (report_closes_as_unknown, {"valve_outcome"}),
    (show_open_valves_as_closed, {"valve_position"}),
    (store_retry_again, {"request_id"}),
]


def count_violations(events: list[Event]) -> Counter[str]:
    history = History(sorted(events, key=lambda event: float(event["t"])))
    violations, _ = check_history(history, checks_deadlines=False, disconnected=set())
    return Counter(violation.promise for violation in violations)


def check_mutations(path: Path) -> dict[str, list[str]]:
    """Returns the names of the mutations by their result."""
    results: dict[str, list[str]] = {"detected": [], "undetected": [], "not_applicable": []}
    original_counts = count_violations(read_events(path))
    for mutate, promises in MUTATIONS:
        history = History(read_events(path))
        try:
            mutate(history)
        except StopIteration:
            results["not_applicable"].append(mutate.__name__)
            continue
        is_detected = promises <= (count_violations(history.events) - original_counts).keys()
        results["detected" if is_detected else "undetected"].append(mutate.__name__)
    return results

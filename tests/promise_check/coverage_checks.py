"""Compares a pump's coverage with the readings that were sent and those on its disk."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from disk_model import Disk
from history import Event, History, Violation

# Rounding at both ends, and the least latency of a route.
SEND_TIME_TOLERANCE_S = 2.0
# One for the outcome of a command, and one for the end of an opening.
REPORTS_PER_COMMAND = 2
# docs/storage.md promises that a controller's log keeps this many messages.
MIN_LOG_COUNT = 1150
# The streams of one boot share these digits.
SERIES_DIGIT_COUNT = 13


def is_in_period(interval: Event, send: Event) -> bool:
    start_s, end_s = interval["from_s"], interval["to_s"]
    return (
        start_s is not None
        and end_s is not None
        and start_s + SEND_TIME_TOLERANCE_S < send["t"] < end_s - SEND_TIME_TOLERANCE_S
        and "message_id" in send  # Without a reply, the time is that of the request.
    )


class CoverageChecker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.readings: dict[int, list[Event]] = defaultdict(list)  # With the unanswered ones.
        for send in history.by_type["send"] + history.by_type["offer"]:
            if send["kind"] == "reading":
                self.readings[send["node"]].append(send)
        self.by_series: dict[tuple[int, str], dict[int, Event]] = defaultdict(dict)  # By sequence.
        for send in history.by_type["send"]:
            if send["kind"] == "reading" and "message_id" in send:
                stream, sequence = send["message_id"].split("-")
                self.by_series[send["node"], stream[:SERIES_DIGIT_COUNT]][int(sequence)] = send
        self.deliveries = {(e["node"], e["message"]) for e in history.by_type["deliver"]}

    def check_event(self, event: Event, disk: Disk) -> Iterator[Violation]:
        """`disk` holds all that the pump had stored when it answered, and perhaps more."""
        stored = set(disk.inbox)
        for controller, intervals in event["controllers"].items():
            context = {name: event[name] for name in ("t", "request_s", "node")}
            context["controller"] = int(controller)
            for interval in intervals:
                yield from self.check_interval(context | interval, disk, stored)
            yield from self.check_missing_count(context, intervals, disk)
        if event.get("is_final") and event["node"] not in self.history.final.stolen:
            yield from self.check_final_coverage(event, disk)

    def list_members(self, controller: int, interval: Event) -> list[Event]:
        """Returns the readings whose ids `interval` names."""
        if interval["stream"] is None:
            return []
        readings = self.by_series[controller, interval["stream"][:SERIES_DIGIT_COUNT]]
        first = interval["first_sequence"]
        sequences = range(first, first + interval["message_count"])
        return [readings[sequence] for sequence in sequences if sequence in readings]

    def check_interval(self, interval: Event, disk: Disk, stored: set[int]) -> Iterator[Violation]:
        state, controller = interval["state"], interval["controller"]
        members = self.list_members(controller, interval)
        if state == "complete":
            members += filter(partial(is_in_period, interval), self.readings[controller])
            if absent := [reading for reading in members if reading["message"] not in stored]:
                yield Violation("R1", f"lacks {len(absent)} readings, as {absent[0]}", interval)
        elif state == "missing":
            present = [r for r in members if self.is_stored_before(r, interval, disk)]
            if present:
                yield Violation("R2", f"holds {len(present)} readings, as {present[0]}", interval)
        elif state == "elsewhere" and not self.may_be_elsewhere(interval, members):
            yield Violation("coverage_holder", "the holder lacks a reading", interval)
        if (state == "missing" or interval["alarm"]) and not self.may_have_loss(interval):
            yield Violation("false_alarm", "no lost disk and no revocation explains it", interval)

    def may_be_elsewhere(self, interval: Event, readings: list[Event]) -> bool:
        """The holder gets each reading at some time, unless a disk is lost after its send.

        A queued reading also has a holder, so that disk can be the controller's. The loss of an
        unrevoked holder's disk gives the reading to no other pump.
        """
        history, holder = self.history, interval["holder"]
        rivals = set() if holder in history.final.stolen else history.pumps - {holder}
        return all(
            (holder, reading["message"]) in self.deliveries
            or history.has_lost_disk(reading["node"], reading["t"])
            or (
                history.has_lost_disk(holder, reading["t"])
                and not any((pump, reading["message"]) in self.deliveries for pump in rivals)
            )
            for reading in readings
        )

    def is_stored_before(self, reading: Event, context: Event, disk: Disk) -> bool:
        return disk.read_times.get(reading["message"], math.inf) < context["request_s"]

    def may_have_loss(self, context: Event) -> bool:
        """The controller, or a pump that it has had, has lost a disk or is revoked.

        A pump's loss is refilled, unless the controller's log has been full.
        """
        history, controller = self.history, context["controller"]
        stolen = history.get_conditions(context["t"]).stolen
        pump = history.identity_pumps.get(controller, context["node"])
        reading = {"kind": "reading", "node": controller, "destination": pump}
        pumps = history.list_destinations(reading, context["t"])
        sent_count = sum(send["t"] < context["t"] for send in self.readings[controller])
        may_have_evicted = sent_count + self.count_reports(context) > MIN_LOG_COUNT
        return not stolen.isdisjoint((controller, *pumps)) or any(
            history.has_lost_disk(node, end_s=context["t"])
            for node in (controller, *(pumps if may_have_evicted else ()))
        )

    def check_missing_count(
        self, context: Event, intervals: list[Event], disk: Disk
    ) -> Iterator[Violation]:
        absent_count = sum(
            reading["t"] < context["t"] and not self.is_stored_before(reading, context, disk)
            for reading in self.readings[context["controller"]]
        )
        missing_count = sum(i["message_count"] for i in intervals if i["state"] == "missing")
        if missing_count > absent_count + self.count_reports(context):
            yield Violation("R2", f"{missing_count} missing, {absent_count} absent", context)

    def count_reports(self, context: Event) -> int:
        """Returns the most valve reports. A restart of a pump can close a valve that was opened."""
        history, controller, time_s = self.history, context["controller"], context["t"]
        command_count = sum(
            request["controller"] == controller and request["t"] < time_s
            for request in history.by_type["valve_request"]
        )
        samples = history.by_type["program_sample"]
        command_count += sum(sample["node"] == controller and sample["open"] for sample in samples)
        closes = history.by_type["program_close"]
        command_count += sum(close["controller"] == controller for close in closes)
        restart_count = sum(len(history.list_restarts(pump, 0, time_s)) for pump in history.pumps)
        return REPORTS_PER_COMMAND * (command_count + (restart_count if command_count else 0))

    def check_final_coverage(self, event: Event, disk: Disk) -> Iterator[Violation]:
        """Nothing is pending in the end, and each stored reading is in a `complete` interval."""
        stored = set(disk.inbox)
        for controller, readings in self.readings.items():
            intervals = event["controllers"].get(str(controller), [])
            context = {"node": event["node"], "controller": controller, "intervals": intervals}
            if any(interval["state"] == "pending" for interval in intervals):
                yield Violation("R5", "an interval is still pending", context)
            complete = [interval for interval in intervals if interval["state"] == "complete"]
            covered = {r["message"] for i in complete for r in self.list_members(controller, i)}
            known = {reading["message"] for reading in readings if "message_id" in reading}
            if omitted := (known & stored) - covered:
                yield Violation("coverage_stored", f"it omits {sorted(omitted)}", context)

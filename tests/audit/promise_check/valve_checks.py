"""Compares sampled valve positions with the commands and their reported outcomes."""

import math
from collections import defaultdict
from collections.abc import Iterator

from history import READ_LAG_S, Event, History, Violation

# Covers the write between a controller's expiry check and the start of the duration.
TOLERANCE_S = 0.1
# The longest delay between a request that gets no reply and the record of the pump's kill or pause.
FAULT_RECORD_LAG_S = 5.0


class ValveChecker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.commands: dict[int, list[Event]] = defaultdict(list)
        for command in history.by_type["valve_command"]:
            self.commands[command["controller"]].append(command)
        self.own_revocations = [
            event for event in history.by_type["revocation"] if event["node"] in event["revoked"]
        ]
        self.states = {e["command"]: e["state"] for e in history.by_type["valve_outcome"]}
        first_reads = {e["command"]: e for e in history.by_type["valve_deliver"][::-1]}
        self.read_times = {command_id: read["t"] for command_id, read in first_reads.items()}
        confirmed_ids = {command["command"] for command in history.by_type["valve_command"]}
        self.unmatched_reads = [first_reads[key] for key in first_reads.keys() - confirmed_ids]

    def check_events(self) -> Iterator[Violation]:
        for sample in self.history.by_type["valve_sample"]:
            commands = self.commands[sample["node"]]
            commands = [command for command in commands if self.may_affect_sample(command, sample)]
            if sample["open"] and not self.may_be_open(sample, commands):
                yield Violation("valve_closed", "no unexpired command explains it", sample)
            if sample["open"] and self.knows_own_revocation(sample):
                yield Violation("valve_closed", "the controller knows that it is revoked", sample)
            if not sample["open"] and commands and self.must_be_open(sample, commands[-1]):
                yield Violation("valve_open", f"closed despite {commands[-1]}", sample)
        for command in self.history.by_type["valve_command"]:
            if description := self.find_outcome_error(command):
                yield Violation("valve_outcome", description, command)

    def knows_own_revocation(self, sample: Event) -> bool:
        return any(
            event["node"] == sample["node"]
            and event["t"] < sample["t"]
            and not self.history.has_lost_disk(sample["node"], event["t"])
            for event in self.own_revocations
        )

    def may_affect_sample(self, command: Event, sample: Event) -> bool:
        """A command without a reply counts only if the controller's inbox shows an unknown id.

        A controller that is interrupted just after `sample` may not have shown it yet.
        """
        if command["t"] > sample["reply_s"]:
            return False
        read_deadline_s = sample["reply_s"] + READ_LAG_S
        return (
            command["command"] is not None
            or self.history.is_interrupted(sample["node"], sample["t"], read_deadline_s)
            or any(
                read["node"] == sample["node"] and command["t"] <= read["t"] <= read_deadline_s
                for read in self.unmatched_reads
            )
        )

    def has_reliable_outcome(self, command: Event) -> bool:
        return command["command"] is not None and not any(
            node in self.history.final.stolen or self.history.has_lost_disk(node, command["t"])
            for node in (command["node"], command["controller"])
        )

    def may_be_open(self, sample: Event, commands: list[Event]) -> bool:
        restart_times = [
            fault["t"]
            for fault in self.history.node_faults[sample["node"]]
            if fault["action"] == "restart" and fault["t"] <= sample["t"]
        ]
        for command in reversed(commands):
            command_id = command["command"]
            state = self.states.get(command_id) if self.has_reliable_outcome(command) else None
            if command["action"] == "open" and state not in ("expired", "cancelled"):
                elapsed_s = command["duration_s"] - sample["remaining_s"]
                earliest_s = sample["t"] - elapsed_s - TOLERANCE_S
                earliest_s = max(earliest_s, command["t"], *restart_times)
                latest_s = min(sample["reply_s"] - elapsed_s + TOLERANCE_S, command["expires_s"])
                if elapsed_s >= 0 and earliest_s <= latest_s:
                    return True
            if state == "applied" and self.read_times.get(command_id, sample["t"]) < sample["t"]:
                return False  # This command replaced all earlier ones.
        return False

    def must_be_open(self, sample: Event, command: Event) -> bool:
        read_s = self.read_times.get(command["command"])
        return (
            command["action"] == "open"
            and self.states.get(command["command"]) == "applied"
            and self.has_reliable_outcome(command)
            and read_s is not None
            and read_s < sample["t"]
            and sample["reply_s"] < read_s - READ_LAG_S + command["duration_s"]
            and not self.history.is_interrupted(
                sample["node"], read_s - READ_LAG_S, sample["reply_s"]
            )
        )

    def find_outcome_error(self, command: Event) -> str | None:
        if command["command"] is None and not self.history.is_interrupted(
            command["node"], command["t"], command["t"] + FAULT_RECORD_LAG_S
        ):
            return "the pump kept running, but did not reply"
        if not self.has_reliable_outcome(command):
            return None
        state = self.states.get(command["command"])
        if state == "applied" or (state == "expired" and command["action"] == "open"):
            is_stored = command["command"] in self.read_times
            return None if is_stored else f"{state}, but never in the controller's inbox"
        if state == "cancelled" and command["action"] == "open":
            is_withdrawn = any(
                other["action"] == "close"
                and command["t"] <= other["t"] <= self.read_times.get(command["command"], math.inf)
                for other in self.commands[command["controller"]]
            )
            return None if is_withdrawn else "cancelled, but no close followed while it was queued"
        return f"the final state is {state}"

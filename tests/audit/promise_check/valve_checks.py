"""Compares sampled valve positions with the commands and their reported outcomes."""

import math
from collections import defaultdict
from collections.abc import Iterator

from history import ADOPTION_DEADLINE_S, READ_LAG_S, Event, History, Violation
from liveness_checks import compute_deadline
from valve_state_checks import PENDING_STATES, knows_last_move

# Covers the write between a controller's expiry check and the start of the duration.
TOLERANCE_S = 0.1
# The longest delay between a request that gets no reply and the record of the pump's kill or pause.
FAULT_RECORD_LAG_S = 5.0
REPORT_LAG_S = 10.0
FINAL_STATES = {"open": ("applied", "cancelled", "expired"), "close": ("applied", "cancelled")}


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
        for command in history.by_type["valve_command"]:
            command_id = command["command"]
            if command_id not in self.read_times and self.states.get(command_id) == "applied":
                if (close_s := self.find_unstored_close_time(command)) < math.inf:
                    self.read_times[command_id] = close_s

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
        for report in self.history.by_type["valve_position"]:
            if not self.is_position_true(report):
                yield Violation("valve_position", "the samples contradict the pump", report)

    def is_position_true(self, report: Event) -> bool:
        """Once all messages have settled, the controller's pump shows a recent position."""
        positions = {
            "open" if sample["open"] and time_s <= sample["t"] + sample["remaining_s"] else "closed"
            for sample in self.history.by_type["valve_sample"]
            if sample["node"] == report["controller"] and sample["t"] > report["t"] - REPORT_LAG_S
            for time_s in (sample["t"], report["t"])
        }
        history, controller = self.history, report["controller"]
        if history.find_last_pump(controller) not in (None, report["node"]):
            positions = {"unknown"}
        elif controller in history.final.stolen:
            positions.add("unknown")
        return report["node"] in history.final.stolen or report["position"] in positions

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
            or "reason" in command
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
            if command["action"] == "open" and state not in ("expired", "cancelled", "refused"):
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
            and not self.is_moved(command, sample["reply_s"])
            and self.find_withdrawal_time(command) > sample["reply_s"]
            and not self.history.is_interrupted(
                sample["node"], read_s - READ_LAG_S, sample["reply_s"]
            )
        )

    def find_outcome_error(self, command: Event) -> str | None:
        has_reply = command["command"] is not None or "reason" in command
        if not has_reply and not self.history.is_interrupted(
            command["node"], command["t"], command["t"] + FAULT_RECORD_LAG_S
        ):
            return "the pump kept running, but did not reply"
        state = self.states.get(command["command"])
        if state in PENDING_STATES and command["node"] not in self.history.final.stolen:
            return f"still {state} at the end"
        if state == "absent" and not self.history.has_lost_disk(command["node"], command["t"]):
            return "the pump has lost it"
        if not self.has_reliable_outcome(command):
            return None
        read_s = self.read_times.get(command["command"], math.inf)
        close_s = self.find_withdrawal_time(command)
        send = command | {"destination": command["controller"], "kind": "command"}
        deadline_s = compute_deadline(self.history, send)
        if state in ("unknown", "refused") and self.is_moved(command, deadline_s):
            return "refused, but it arrived" if state == "refused" and read_s < math.inf else None
        if state == "cancelled" and read_s == math.inf and self.spans_a_loan(command, deadline_s):
            return None
        if state == "unknown" and self.may_be_unconfirmed(command, read_s):
            return None
        if state == "unknown" and self.precedes_first_contact(command):
            return None
        if state == "cancelled" and read_s <= deadline_s and self.spans_handover(command, read_s):
            return None
        if state not in FINAL_STATES[command["action"]]:
            return f"the final state is {state}"
        if state == "cancelled" and (close_s == math.inf or close_s > read_s):
            return "cancelled, but no close followed while it was queued"
        if state != "cancelled" and read_s == math.inf:
            return f"{state}, but never in the controller's inbox"
        if (close_s if state == "cancelled" else read_s) > deadline_s:
            return f"{state}, but still queued at its deadline"
        if state == "expired" and not self.may_expire(command, read_s):
            return f"expired, but it arrived at {read_s:.1f} s"
        if state == "applied" and command["action"] == "open" and self.is_queued(command, close_s):
            return f"applied, but still queued at the close of {close_s:.1f} s"
        return None

    def find_withdrawal_time(self, command: Event) -> float:
        """Returns the time of the first later request that withdraws `command` if it is queued."""
        controller = command["controller"]
        others = [e for e in self.history.by_type["valve_cancel"] if e["controller"] == controller]
        if command["action"] == "open":
            others += [e for e in self.commands[controller] if e["action"] == "close"]
        return float(min((e["t"] for e in others if e["t"] >= command["t"]), default=math.inf))

    def is_moved(self, command: Event, end_s: float) -> bool:
        return self.history.is_moved(command["controller"], command["node"], command["t"], end_s)

    def spans_a_loan(self, command: Event, end_s: float) -> bool:
        """A pump withdraws an open if it then learns that the controller has left and returned."""
        controller, pump = command["controller"], command["node"]
        has_adopted = any(
            event["node"] == pump and command["t"] <= event["t"] <= end_s
            for event in self.history.by_type["epoch"]
        )
        return command["action"] == "open" and has_adopted and any(
            move["pump_id"] == pump
            and controller in move["nodes"]
            and command["t"] - ADOPTION_DEADLINE_S <= move["t"] <= end_s
            and self.history.is_moved(controller, pump, 0, move["t"])
            for move in self.history.moves
        )

    def list_confirmations(self, command: Event) -> list[Event]:
        """Returns the pump's reports with a position that the controller of `command` stated."""
        return [
            report
            for report in self.history.by_type["valve_report"]
            if (report["node"], report["controller"]) == (command["node"], command["controller"])
            and report["position"] in ("open", "closed")
        ]

    def precedes_first_contact(self, command: Event) -> bool:
        """The pump restarts with a queued open, before its disk has heard the controller."""
        history, pump, accept_s = self.history, command["node"], command["t"]
        restarts = [f for f in history.node_faults[pump] if f["action"] == "restart"]
        restart_s = min((f["t"] for f in restarts if f["t"] > accept_s), default=math.inf)
        contacts = self.list_confirmations(command) + [
            delivery
            for delivery in history.by_type["deliver"] + history.by_type["deliver_unordered"]
            if (delivery["node"], delivery["source"]) == (pump, command["controller"])
        ]
        earlier_states = {
            report["commands"][command["command"]][0]
            for report in history.by_type["valve_report"]
            if report["reply_s"] < restart_s and command["command"] in report["commands"]
        }
        return (
            command["action"] == "open"
            and restart_s < math.inf
            and earlier_states <= {"queued"}
            and restart_s <= self.read_times.get(command["command"], math.inf)
            and all(
                contact["t"] > restart_s or history.has_lost_disk(pump, contact["t"], accept_s)
                for contact in contacts
            )
        )

    def spans_handover(self, command: Event, read_s: float) -> bool:
        """A moved controller restarts with an open queued, before its pump has its position.

        The pump needs the position again after a move or a lost disk, but not after a restart.
        """
        history, controller, accept_s = self.history, command["controller"], command["t"]
        moved_ids = {controller, history.identity_pumps.get(controller)}
        doubt_times = [
            move["t"]
            for move in history.moves
            if move["t"] <= read_s and moved_ids & set(move["nodes"])
        ]
        if command["action"] != "open" or not doubt_times:
            return False
        doubt_times += [
            fault["t"]
            for fault in history.node_faults[command["node"]]
            if fault.get("disk", "keep") != "keep" and fault["t"] <= accept_s
        ]
        return any(
            fault["action"] == "restart" and accept_s - READ_LAG_S <= fault["t"] <= read_s
            for fault in history.node_faults[controller]
        ) and not any(
            max(doubt_times) < report["t"] < accept_s and knows_last_move(history, report)
            for report in self.list_confirmations(command)
        )

    def may_be_unconfirmed(self, command: Event, read_s: float) -> bool:
        """The controller has stored an open, and was killed before it recorded the valve's move.

        Its inbox then shows the open just after the restart, and no sample shows that it ran.
        """
        if command["action"] != "open" or read_s == math.inf or self.has_running_sample(command):
            return False
        stop_s = math.inf
        for fault in self.history.node_faults[command["controller"]]:
            if fault["action"] in ("kill", "pause"):
                stop_s = min(stop_s, fault["t"])
            elif fault["action"] in ("restart", "resume"):
                deadline_s = fault["t"] + REPORT_LAG_S
                is_read_in_time = read_s <= deadline_s or self.history.is_interrupted(
                    command["controller"], fault["t"] + TOLERANCE_S, deadline_s
                )
                is_stopped_in_time = command["t"] <= stop_s <= read_s + TOLERANCE_S
                if fault["action"] == "restart" and is_stopped_in_time and is_read_in_time:
                    return True
                stop_s = math.inf
        return False

    def has_running_sample(self, command: Event) -> bool:
        """Returns whether only `command` explains a sample with an open valve."""
        others = [other for other in self.commands[command["controller"]] if other is not command]
        return any(
            sample["node"] == command["controller"]
            and sample["open"]
            and self.may_be_open(sample, [command])
            and not self.may_be_open(sample, others)
            for sample in self.history.by_type["valve_sample"]
        )

    def find_unstored_close_time(self, command: Event) -> float:
        """A close runs before its write, which a move can prevent, also while the pump is down.

        Returns when the pump first showed it as applied, if a sample just afterwards has a closed
        valve.
        """
        reports = (
            report
            for report in self.history.by_type["valve_report"]
            if report["commands"].get(command["command"], [None])[0] == "applied"
        )
        applied_s = float(next((report["reply_s"] for report in reports), math.inf))
        write_deadline_s = applied_s + READ_LAG_S
        if self.history.is_down(command["node"], write_deadline_s, write_deadline_s):
            write_deadline_s = min(
                (
                    fault["t"] + READ_LAG_S
                    for fault in self.history.node_faults[command["node"]]
                    if fault["action"] in ("restart", "resume") and fault["t"] > write_deadline_s
                ),
                default=math.inf,
            )
        if command["action"] != "close" or not self.has_left_pump(command, write_deadline_s):
            return math.inf
        for sample in self.history.by_type["valve_sample"]:
            if sample["node"] == command["controller"] and sample["t"] >= applied_s:
                is_confirmed = not sample["open"] and sample["reply_s"] <= applied_s + READ_LAG_S
                return applied_s if is_confirmed else math.inf
        return math.inf

    def has_left_pump(self, command: Event, end_s: float) -> bool:
        """One end of `command` adopts a move to another pump between its acceptance and `end_s`."""
        history, controller = self.history, command["controller"]
        identity_pump = history.identity_pumps.get(controller, command["node"])
        reading = {"kind": "reading", "node": controller, "destination": identity_pump}
        return any(
            event["node"] in (controller, command["node"])
            and command["t"] <= event["t"] <= end_s
            and history.list_destinations(reading, event["t"])[-1] != command["node"]
            for event in history.by_type["epoch"]
        )

    def may_expire(self, command: Event, read_s: float) -> bool:
        """Before its time, an open expires only at a pump restart, a close, a cancel or a move."""
        return (
            read_s > command["expires_s"] - TOLERANCE_S
            or self.find_withdrawal_time(command) < read_s
            or self.is_moved(command, read_s)
            or any(
                fault["action"] == "restart" and command["t"] <= fault["t"] <= read_s
                for fault in self.history.node_faults[command["node"]]
            )
        )

    def is_queued(self, command: Event, time_s: float) -> bool:
        """Returns whether a running pump cannot have delivered `command` by `time_s`."""
        history, controller = self.history, command["controller"]
        return (
            controller in history.get_conditions(command["t"]).stopped
            and history.is_down(controller, command["t"], time_s)
            and not history.is_interrupted(command["node"], time_s, time_s + FAULT_RECORD_LAG_S)
        )

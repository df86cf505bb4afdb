"""Commands valves through the pumps' sockets, and samples them at the controllers' sockets.

The opens of one controller have durations that differ by DURATION_STEP_S. So a sample's remaining
time identifies the request that runs, and when it began, without any report of the system.
"""

import os
from collections import Counter, defaultdict
from typing import Any

from history import Event
from node_client import NodeClient
from valve_history import CLOSE_TIME_TOLERANCE_S, DURATION_STEP_S, PENDING_STATES

# Longer than any run.
FIRST_DURATION_S = 3600
DEFAULT_EXPIRY_S = 300


class ValveClient:
    def __init__(self, sample_name: str = "valve_sample") -> None:
        self.sample_name = sample_name
        self.open_counts: Counter[int] = Counter()
        self.requests: dict[int, list[tuple[str, Event, Event]]] = defaultdict(list)
        self.last_reports: dict[tuple[int, int], Event] = {}  # By pump and controller.
        self.commands: dict[int, list[tuple[int, str]]] = defaultdict(list)  # By pump.
        self.reported: dict[tuple[int, str], Event] = {}  # By pump and command.
        self.pending: dict[tuple[int, int], bool] = {}  # By pump and controller.
        self.samples: dict[int, Event] = {}

    def is_open(self, controller: int) -> bool:
        return bool(self.samples.get(controller, {}).get("open"))

    def has_pending_command(self, pump: NodeClient) -> bool:
        return any(self.pending.get((pump.node, node)) for node in self.requests)

    def open_valve(
        self,
        pump: NodeClient,
        controller: int,
        expiry_s: int = DEFAULT_EXPIRY_S,
        duration_s: int | None = None,
        condition: str | None = None,
    ) -> None:
        """`condition` names the field of the pump's last report that becomes `if_version`.

        A controller gets at most one open with a `duration_s`, below DURATION_STEP_S.
        """
        self.open_counts[controller] += 1
        duration_s = duration_s or FIRST_DURATION_S + DURATION_STEP_S * self.open_counts[controller]
        fields, notes = {"duration_s": duration_s, "expiry_s": expiry_s}, {}
        report = self.last_reports.get((pump.node, controller), {})
        if version := report.get(condition or ""):
            fields["if_version"] = version
            notes = {"condition": condition, "version": report["version"]}
            notes |= {"version_request_s": report["t"], "version_s": report["reply_s"]}
        self.send_request(pump, "open", controller, fields, notes)

    def send_request(
        self,
        pump: NodeClient,
        action: str,
        controller: int,
        fields: Event | None = None,
        notes: Event | None = None,
    ) -> None:
        """`notes` are recorded with the request, and not sent."""
        fields = {"controller": controller, "request_id": os.urandom(8).hex(), **(fields or {})}
        self.requests[controller].append((action, fields, notes or {}))
        self.retry_request(pump, *self.requests[controller][-1])

    def retry_request(self, pump: NodeClient, action: str, fields: Event, notes: Event) -> None:
        if not pump.is_connected():
            return
        event = pump.record_event("valve_request", action=action, **fields, **notes)

        def handle_result(result: Event) -> None:
            event["reply_s"] = pump.recorder.get_time()
            if "error" in result:
                event["reason"] = result["error"]["code"]
            elif action != "cancel":
                event["command"] = f"{fields['controller']}/{result['message_id']}"
                event["duplicate"] = result.get("duplicate", False)
                self.commands[pump.node].append((fields["controller"], result["message_id"]))

        pump.write_request(f"valve_{action}", handle_result, **fields)

    def request_status(self, pump: NodeClient, controller: int, **fields: Any) -> None:
        """Records the position, and the commands that have changed since the last report."""
        report = {"t": pump.recorder.get_time(), "controller": controller, "epoch": pump.epoch}

        def handle_result(result: Event) -> None:
            state, changes = result["valve_state"], {}
            for item in result["commands"]:
                key = pump.node, f"{controller}/{item['message_id']}"
                if self.reported.get(key) != (command := describe_command(item)):
                    changes[key[1]] = self.reported[key] = command
            states = {item["state"] for item in result["commands"]}
            self.pending[pump.node, controller] = not states.isdisjoint(PENDING_STATES)
            observed_us = state["observed_us"]
            event = pump.record_event(
                "valve_report",
                **report,
                reply_s=pump.recorder.get_time(),
                position=state["position"],
                version=state["version"],
                observed_s=observed_us and pump.recorder.get_time(observed_us),
                commands=changes,
            )
            self.last_reports[pump.node, controller] = event | {"token": state["version_token"]}
            if "message_id" in fields:
                command_id = f"{controller}/{fields['message_id']}"
                final_state = result["commands"][0]["state"] if result["commands"] else "absent"
                pump.record_event(
                    "valve_outcome", controller=controller, command=command_id, state=final_state
                )

        pump.write_request("valve_status", handle_result, controller=controller, **fields)

    def request_outcomes(self, pump: NodeClient) -> None:
        for controller, message_id in dict.fromkeys(self.commands[pump.node]):
            self.request_status(pump, controller, message_id=message_id)

    def sample_valve(self, controller: NodeClient) -> None:
        """A sample that shows the same opening as the previous one only advances its `last_s`."""
        time_s = controller.recorder.get_time()

        def handle_result(result: Event) -> None:
            sample = {"t": time_s, "last_s": time_s, "reply_s": controller.recorder.get_time()}
            sample |= {"open": result["open"], "remaining_s": result["remaining_s"]}
            previous = self.samples.get(controller.node)
            if previous is not None and is_same_state(previous, sample):
                previous["last_s"] = time_s
            else:
                self.samples[controller.node] = controller.record_event(self.sample_name, **sample)

        controller.write_request("valve_state", handle_result)


def describe_command(item: Event) -> Event:
    names = "action", "duration_s", "state", "reason", "closed_by", "late_outcome"
    return {name: item[name] for name in names}


def is_same_state(first: Event, second: Event) -> bool:
    if not (first["open"] and second["open"]):
        return bool(first["open"] == second["open"])
    earliest_s = max(sample["t"] + sample["remaining_s"] for sample in (first, second))
    latest_s = min(sample["reply_s"] + sample["remaining_s"] for sample in (first, second))
    return bool(earliest_s <= latest_s + CLOSE_TIME_TOLERANCE_S)

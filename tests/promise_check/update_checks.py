"""Checks the installers' runs and the images' states against docs/updates.md."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from history import Event, History, Violation

# A restart repeats at most one page of an image.
PAGE_BYTES = 4096
# A node waits at least this long between its selection and its installer.
MIN_ACTIVATION_DELAY_S = 10
# The longest time between a daemon's check of its valve and the installer's first command.
INSTALLER_START_S = 2.0


def check_updates(history: History) -> Iterator[Violation]:
    files = history.by_type["update_file"]
    images = {file["version"]: file for file in files if file["kind"] == "image"}
    installations: dict[int, list[Event]] = defaultdict(list)
    for event in history.by_type["installation"]:
        image = images.get(event["version"])
        if image is None or image["digest"] != event["digest"]:
            yield Violation("update_authentic", "the operator has signed no such image", event)
        else:
            installations[event["node"]].append(event | {"serial": image["serial"]})
    statuses: dict[int, list[Event]] = defaultdict(list)
    for status in history.by_type["update_status"]:
        statuses[status["node"]].append(status)
    for node, own in statuses.items():
        yield from check_installations(history, installations[node])
        yield from check_statuses(history, own, installations[node])
        yield from check_thief(history, own)


def check_installations(history: History, installations: list[Event]) -> Iterator[Violation]:
    for event in installations:
        if not any(
            file["kind"] == "activation"
            and file["image"] == event["serial"]
            and event["node"] in file["nodes"]
            and file["t"] + MIN_ACTIVATION_DELAY_S <= event["t"]
            for file in history.by_type["update_file"]
        ):
            yield Violation("update_selected", "no activation has selected it in time", event)
        if any(
            sample["node"] == event["node"]
            and sample["open"]
            and sample["reply_s"] < event["t"] - INSTALLER_START_S
            and sample["last_s"] > event["t"]
            for sample in history.by_type["valve_sample"]
        ):
            yield Violation("update_valve", "its valve was open", event)
    for previous, event in pairwise(installations):
        if event["serial"] <= previous["serial"] and not history.has_lost_disk(
            event["node"], previous["t"] - INSTALLER_START_S, event["t"]
        ):
            yield Violation("update_once", f"it has run {previous}", event)


def check_statuses(
    history: History, statuses: list[Event], installations: list[Event]
) -> Iterator[Violation]:
    """On one disk nothing falls back. `running` and `failed` have a cause."""
    for previous, status in pairwise(statuses):
        if history.has_lost_disk(status["node"], previous["request_s"], status["t"]):
            continue
        is_same_image = status["serial"] == previous["serial"]
        if (
            status["serial"] < previous["serial"]
            or status["activation"] < previous["activation"]
            or (is_same_image and status["stored_bytes"] < previous["stored_bytes"] - PAGE_BYTES)
            or (is_same_image and previous["state"] in ("running", "failed")
                and status["state"] != previous["state"])
        ):
            yield Violation("update_durable", f"it had {previous}", status)
    for status in statuses:
        runs = [event for event in installations if event["serial"] == status["serial"]]
        if status["state"] == "running" and not any("end_s" in run for run in runs):
            yield Violation("update_state", "no installer has finished", status)
        # The installer always succeeds, so only a restart during its run explains a failure.
        if status["state"] == "failed" and not history.list_restarts(
            status["node"], min((run["t"] for run in runs), default=0), status["t"]
        ):
            yield Violation("update_state", "no installer has failed", status)


def check_thief(history: History, statuses: list[Event]) -> Iterator[Violation]:
    """A revoked node gets no file that was signed after its revocation."""
    for status in statuses:
        for file in history.by_type["update_file"]:
            is_held = file["serial"] in (status["serial"], status["activation"])
            if is_held and status["node"] in history.get_conditions(file["t"]).stolen:
                yield Violation("update_withheld", f"it has {file}", status)

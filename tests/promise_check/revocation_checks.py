"""Checks messages to revoked nodes, which a relay's queue or a search may still hold."""

import math
from collections import defaultdict
from collections.abc import Iterator

from history import READ_LAG_S, Event, History, Violation


def check_revoked_destinations(history: History) -> Iterator[Violation]:
    learned_times: dict[int, dict[int, float]] = defaultdict(dict)  # By revoked id, then node.
    for event in history.by_type["revocation"]:
        for revoked in event["revoked"] if event["node"] not in history.final.stolen else ():
            learned_times[revoked].setdefault(event["node"], event["t"])
    yield from check_queued_messages(history, learned_times)
    yield from check_held_readings(history, learned_times)
    for revoked, times in learned_times.items():
        yield from check_late_deliveries(history, revoked, times)


def check_queued_messages(
    history: History, learned_times: dict[int, dict[int, float]]
) -> Iterator[Violation]:
    """A pump that learns of a controller's revocation fails the commands queued for it."""
    completions = {e["message"]: e for e in history.by_type["ack"] + history.by_type["fail"]}
    for send in (send for send in history.by_type["send"] if send["kind"] == "command"):
        learned_s = learned_times.get(send["destination"], {}).get(send["node"])
        if learned_s is None or send["t"] > learned_s or send.get("unconfirmed"):
            continue  # SafetyChecker reports a message that was accepted later.
        due_s = learned_s + READ_LAG_S
        if history.has_lost_disk(send["node"], send["t"]) or due_s > history.end_s:
            continue
        completed_s = completions.get(send["message"], {}).get("t", math.inf)
        is_late = completed_s > due_s and not history.is_interrupted(send["node"], learned_s, due_s)
        if is_late or completed_s == math.inf:
            yield Violation("revoked_queued", f"still queued at {due_s:.1f} s", send)


def check_held_readings(
    history: History, learned_times: dict[int, dict[int, float]]
) -> Iterator[Violation]:
    """A controller sends no reading to a pump that it knows is revoked, and takes no receipt."""
    for event in history.by_type["deliver"] + history.by_type["ack"]:
        send = history.sends.get(event["message"])
        if send is None or send["kind"] != "reading":
            continue
        is_ack = event["event"] == "ack"
        pumps = history.list_destinations(send, event["t"]) if is_ack else [event["node"]]
        learned_s = max(learned_times.get(pump, {}).get(send["node"], math.inf) for pump in pumps)
        if learned_s > event["t"] or history.has_lost_disk(send["node"], learned_s):
            continue
        due_s = learned_s + READ_LAG_S
        is_late = event["t"] > due_s and not history.is_interrupted(send["node"], learned_s, due_s)
        if send["t"] > learned_s or (is_ack and is_late):
            yield Violation("revoked_excluded", f"pump revoked at {learned_s} s", event)


def check_late_deliveries(
    history: History, revoked: int, learned_times: dict[int, float]
) -> Iterator[Violation]:
    """A revoked node stores nothing new once every running honest node on its side knows."""
    nodes = {event["node"] for event in history.by_type["epoch"]} - history.final.stolen
    first_reads: dict[object, Event] = {}
    for event in history.by_type["deliver"] + history.by_type["valve_run"]:
        if event["node"] == revoked and event.get("source") not in history.final.stolen:
            first_reads.setdefault(event.get("message", event.get("message_id")), event)
    for read in first_reads.values():
        if all(
            time_s > read["t"] or history.has_lost_disk(node, time_s, read["t"])
            for node, time_s in learned_times.items()
        ):
            continue  # The order may exist nowhere.
        stored_s = read["t"] - READ_LAG_S
        cuts = [history.get_conditions(time_s).partitions for time_s in (stored_s, read["t"])]
        lasting_cuts = [cut for cut in cuts[0] if cut in cuts[1]]
        if not history.is_interrupted(revoked, stored_s, read["t"]) and all(
            learned_times.get(node, math.inf) < stored_s
            or any((node in cut) != (revoked in cut) for cut in lasting_cuts)
            or history.is_down(node, stored_s, read["t"])
            for node in nodes
        ):
            yield Violation("revoked_forwarded", "every running node knew the revocation", read)

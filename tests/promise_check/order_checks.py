"""Checks of confirmed submits, lockout answers and moves: docs/lockout.md and docs/pumps.md."""

from collections import defaultdict
from collections.abc import Iterator

from history import Event, History, Violation


def check_submits(history: History) -> Iterator[Violation]:
    """A confirmation names other, unrevoked nodes, which keep the order through any restart."""
    for reply in history.by_type["submit_reply"]:
        holders = set(reply["stored_by"])
        if not holders or holders & {reply["node"], *reply["revoked"]}:
            yield Violation("submit_confirmed", "expected other, unrevoked holders", reply)
        if is_isolated(history, reply):
            yield Violation("submit_confirmed", "the node has no neighbour", reply)
        for stored in history.by_type["stored_revocations"]:
            if (
                stored["node"] in holders
                and stored["t"] > reply["t"]
                and not history.has_lost_disk(stored["node"], reply["request_s"])
                and not includes_state(stored, reply)
            ):
                yield Violation("submit_confirmed", f"lacks the order of {reply}", stored)


def check_lockout_answers(history: History) -> Iterator[Violation]:
    """Before a "Yes", each unlisted device has adopted a key while it excluded all listed ones."""
    nodes = {event["node"] for event in history.by_type["epoch"]}
    revoked: dict[int, frozenset[int]] = defaultdict(frozenset)
    adopted: dict[int, list[Event]] = defaultdict(list)
    for event in history.events:
        if event.get("disk", "keep") != "keep":
            revoked.update(dict.fromkeys(event["nodes"], frozenset()))
        elif event["event"] == "revocation":
            revoked[event["node"]] |= set(event["revoked"])
        elif event["event"] == "epoch":
            adopted[event["node"]].append(event | {"revoked": revoked[event["node"]]})
        elif event["event"] == "lockout" and event["complete"]:
            future_pumps = {
                move["pump_id"]
                for move in history.moves
                if move["action"] == "revoke" and set(move["nodes"]).isdisjoint(event["revoked"])
            }
            for node in nodes.difference(event["revoked"], future_pumps):
                if not any(includes_state(state, event) for state in reversed(adopted[node])):
                    yield Violation("lockout_true", f"node {node} has had no such key", event)


def check_moves(history: History) -> Iterator[Violation]:
    """Readings sent after a controller adopted a move go to its new pump, until the next move.

    It takes commands only from that pump.
    """
    moves = [reply for reply in history.by_type["submit_reply"] if "pump_id" in reply]
    end_times = [move["request_s"] for move in moves[1:]] + [history.end_s]
    for move, end_s in zip(moves, end_times):
        start_times = {
            event["node"]: event["t"]
            for event in reversed(history.by_type["epoch"])
            if event["epoch"] >= move["epoch"] and event["node"] in move["nodes"]
        }
        for delivery in history.by_type["deliver"]:
            send_s = history.sends.get(delivery["message"], delivery)["t"]
            ends = delivery["source"], delivery["node"]
            start_s = min(start_times.get(node, end_s) for node in ends)
            if start_s < send_s <= delivery["t"] < end_s and move["pump_id"] not in ends:
                yield Violation("move_applied", f"expected pump {move['pump_id']}", delivery)


def check_order_progress(history: History) -> Iterator[Violation]:
    """Connected nodes confirm a submit. In the end all hold its order, and each pump says so."""
    for failure in history.by_type["submit_failure"]:
        if not is_isolated(history, failure):
            yield Violation("submit_available", "no neighbour confirmed the order", failure)
    stolen = history.final.stolen
    answers = {e["node"]: e for e in history.by_type["lockout"] if e["node"] not in stolen}
    for answer in answers.values():
        if not answer["complete"]:
            yield Violation("lockout_completes", "the last answer is not Yes", answer)
    states = {event["node"]: event for event in history.by_type["stored_revocations"]}
    for state in (*states.values(), *answers.values()):
        if state["node"] not in stolen and not all(
            includes_state(state, reply) for reply in history.by_type["submit_reply"]
        ):
            yield Violation("submit_survives", "ends without a confirmed order", state)


def includes_state(state: Event, other: Event) -> bool:
    return state["epoch"] >= other["epoch"] and set(state["revoked"]) >= set(other["revoked"])


def is_isolated(history: History, reply: Event) -> bool:
    return {reply["node"]} in history.get_conditions(reply["t"]).partitions

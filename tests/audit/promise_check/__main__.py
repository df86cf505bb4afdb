"""Checks what clients observed against each promise. Shares no code with src/harness."""

import argparse
import asyncio
import json
import random
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from capacity_fault_run import CapacityFaultRun
from disk_fault_run import DiskFaultRun
from format_checks import check_history_format, check_report
from header_fault_run import HeaderFaultRun
from history import Event, History
from liveness_checks import AdoptionChecker, check_refill, check_traffic
from order_checks import check_lockout_answers, check_moves, check_order_progress, check_submits
from order_fault_run import OrderFaultRun
from process_mesh import ProcessMesh, create_lattice, create_strip
from pump_fault_run import PumpFaultRun
from relay_fault_run import RelayFaultRun
from request_checks import check_catch_up, check_requests
from revocation_checks import check_revoked_destinations
from safety_checks import SafetyChecker
from valve_checks import ValveChecker
from valve_state_checks import check_valve_states

EXAMPLES_PER_PROMISE = 3
# By the value of --faults: the class of the run, and its default reading interval in seconds.
FAULT_RUNS = {
    "disks": (DiskFaultRun, 2),
    "relays": (RelayFaultRun, 30),
    "headers": (HeaderFaultRun, 0.1),
    "orders": (OrderFaultRun, 2),
    "capacity": (CapacityFaultRun, 2),
    "pumps": (PumpFaultRun, 2),
}
HEADER_RUN_NODE_COUNT = 7


async def record_history(options: argparse.Namespace) -> None:
    options.directory.mkdir(parents=True)
    generator = random.Random(options.seed)
    run_class, reading_interval_s = FAULT_RUNS[options.faults]
    node_count = HEADER_RUN_NODE_COUNT if options.faults == "headers" else options.node_count
    is_lattice = options.faults == "relays"
    positions = create_lattice() if is_lattice else create_strip(node_count, generator)
    with tempfile.TemporaryDirectory() as directory:
        mesh = ProcessMesh(options.bin_directory, Path(directory), positions, generator)
        await mesh.start_mesh(options.power)
        try:
            run = run_class(mesh, generator, options.duration_s)
            await run.run_faults(options.reading_interval_s or reading_interval_s)
        finally:
            mesh.recorder.write_history(options.directory / "history.jsonl")
            await mesh.stop_mesh()
            shutil.copytree(mesh.directory / "mesh/logs", options.directory / "logs")


def check_directory(directory: Path, checks_deadlines: bool, disconnected: set[int]) -> Event:
    """Prints the first violations of each promise to stderr, and returns a summary."""
    history = History(directory / "history.jsonl")
    safety, valves = SafetyChecker(history), ValveChecker(history)
    violations = [*safety.check_events(), *valves.check_events(), *check_requests(history)]
    violations += [*check_revoked_destinations(history), *check_valve_states(history)]
    violations += [*check_submits(history), *check_lockout_answers(history), *check_moves(history)]
    summary: Event = {
        "events": Counter(event["event"] for event in history.events),
        "faults": Counter(fault.get("disk", fault["action"]) for fault in history.by_type["fault"]),
        "corrupt_header_count": sum(e["header_count"] for e in history.by_type["corruption"]),
        "valve_states": Counter(valves.states.values()),
        "lockout_answers": Counter(event["answer"] for event in history.by_type["lockout"]),
    }
    adoption = AdoptionChecker(history, disconnected)
    late_adoptions = list(adoption.check_events())
    summary["max_adoption_s"] = adoption.max_delay_s
    violations += [*adoption.check_keys(), *check_refill(history, safety.disks, disconnected)]
    violations += [*check_catch_up(history), *check_order_progress(history)]
    if checks_deadlines:
        violations += [*late_adoptions, *check_traffic(history, disconnected)]
    if (report_path := directory / "report.json").exists():
        violations += check_history_format(history)
        violations += check_report(history, json.loads(report_path.read_text()))
    counts: Counter[str] = Counter()
    for promise, description, event in violations:
        counts[promise] += 1
        if counts[promise] <= EXAMPLES_PER_PROMISE:
            print(f"VIOLATED {promise}: {description}: {event}", file=sys.stderr)
    return summary | {"violations": counts}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a history on real processes, and check it")
    run.add_argument("directory", type=Path, help="output directory; must not exist")
    run.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    run.add_argument("--faults", choices=FAULT_RUNS, default="disks")
    run.add_argument("--node-count", type=int, default=66, help="not for relays and headers")
    run.add_argument("--power", choices=("low", "always_on"), default="low")
    run.add_argument("--duration-s", type=float, default=240)
    run.add_argument("--reading-interval-s", type=float, help="the default depends on --faults")
    run.add_argument("--seed", type=int, default=1)
    run.set_defaults(no_deadlines=False, disconnected=[])
    check = commands.add_parser("check", help="check the output of `run` or of a scenario")
    check.add_argument("directory", type=Path)
    check.add_argument(
        "--no-deadlines",
        action="store_true",
        help="skip the time limits and refusals, for a field that is overloaded",
    )
    check.add_argument(
        "--disconnected",
        type=int,
        nargs="+",
        default=[],
        metavar="ID",
        help="nodes that the field, or its stopped and revoked nodes, leave without a path",
    )
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if options.command == "run":
        asyncio.run(record_history(options))
    disconnected = set(options.disconnected)
    summary = check_directory(options.directory, not options.no_deadlines, disconnected)
    print(json.dumps(summary))
    return 1 if summary["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())

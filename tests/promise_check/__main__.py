"""Checks what clients observed against each promise. Shares no code with src/harness."""

import argparse
import asyncio
import json
import random
import sys
import tempfile
from collections import Counter
from pathlib import Path

from capacity_fault_run import CapacityFaultRun
from disk_fault_run import DiskFaultRun
from failover_fault_run import FailoverFaultRun
from header_fault_run import HeaderFaultRun
from history import Event, History, read_events
from history_checks import check_history
from installer import wrap_daemon
from mixed_fault_run import MixedFaultRun
from mutations import check_mutations
from order_fault_run import OrderFaultRun
from process_mesh import ProcessMesh, create_lattice, create_strip
from program_fault_run import ProgramFaultRun
from pump_fault_run import PumpFaultRun
from relay_fault_run import RelayFaultRun
from update_fault_run import UpdateFaultRun

EXAMPLES_PER_PROMISE = 3
# By the value of --faults: the class of the run, and its default reading interval in seconds.
FAULT_RUNS = {
    "mixed": (MixedFaultRun, 0.4),
    "disks": (DiskFaultRun, 2),
    "relays": (RelayFaultRun, 30),
    "headers": (HeaderFaultRun, 0.1),
    "orders": (OrderFaultRun, 2),
    "capacity": (CapacityFaultRun, 2),
    "pumps": (PumpFaultRun, 2),
    "failover": (FailoverFaultRun, 4),
    "programs": (ProgramFaultRun, 2),
    "updates": (UpdateFaultRun, 2),
}
HEADER_RUN_NODE_COUNT = 7
# The default node count, and the duration in seconds.
DEFAULT_RUN_SIZE = 66, 240
RUN_SIZES = {"mixed": (18, 60), "programs": (18, 60), "updates": (18, 180)}


async def record_history(options: argparse.Namespace) -> None:
    options.directory.mkdir(parents=True)
    generator = random.Random(options.seed)
    run_class, reading_interval_s = FAULT_RUNS[options.faults]
    node_count, duration_s = RUN_SIZES.get(options.faults, DEFAULT_RUN_SIZE)
    node_count, duration_s = options.node_count or node_count, options.duration_s or duration_s
    node_count = HEADER_RUN_NODE_COUNT if options.faults == "headers" else node_count
    is_lattice = options.faults == "relays"
    positions = create_lattice() if is_lattice else create_strip(node_count, generator)
    with tempfile.TemporaryDirectory() as directory:
        bin_directory = options.bin_directory
        if options.faults == "updates":
            bin_directory = wrap_daemon(bin_directory, Path(directory))
        mesh = ProcessMesh(bin_directory, Path(directory), positions, generator)
        try:
            await mesh.start_mesh(options.power, options.loop_disks)
            run = run_class(mesh, generator, duration_s)
            await run.run_faults(options.reading_interval_s or reading_interval_s)
        finally:
            mesh.recorder.write_history(options.directory / "history.jsonl")
            await mesh.stop_mesh(options.directory)


def check_directory(directory: Path, checks_deadlines: bool, disconnected: set[int]) -> Event:
    """Prints the first violations of each promise to stderr, and returns a summary."""
    history = History(read_events(directory / "history.jsonl"))
    report_path = directory / "report.json"
    report = json.loads(report_path.read_text()) if report_path.exists() else None
    violations, summary = check_history(history, checks_deadlines, disconnected, report)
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
    run.add_argument("--faults", choices=FAULT_RUNS, default="mixed")
    run.add_argument("--node-count", type=int, help="not for relays and headers")
    run.add_argument("--power", choices=("low", "always_on"), default="low")
    run.add_argument("--duration-s", type=float, help="the default depends on --faults")
    run.add_argument("--reading-interval-s", type=float, help="the default depends on --faults")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument(
        "--loop-disks",
        action="store_true",
        help="put each pump on a loop device, whose rollback it cannot notice; needs root",
    )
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
    mutate = commands.add_parser("mutate", help="show that the checks fail on altered copies")
    mutate.add_argument("directory", type=Path)
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if options.command == "mutate":
        results = check_mutations(options.directory / "history.jsonl")
        print(json.dumps(results))
        return 1 if results["undetected"] else 0
    if options.command == "run":
        asyncio.run(record_history(options))
    disconnected = set(options.disconnected)
    summary = check_directory(options.directory, not options.no_deadlines, disconnected)
    print(json.dumps(summary))
    return 1 if summary["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())

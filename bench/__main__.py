"""Runs the performance scenarios, and summarizes their results as tables and plots."""

import argparse
import fnmatch
import os
import re
import sys
from pathlib import Path

from bench import runner
from bench.case import REPOSITORY_ROOT, Case
from bench.cases import ALL_ATTACKS, CASES, TABLES
from bench.jobs import Program, plan_jobs
from bench.results import read_results
from bench.tables import format_summary

DEFAULT_DIRECTORY = REPOSITORY_ROOT / "build/bench"


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_seeds(text: str) -> range:
    match = re.fullmatch(r"(\d+)(?:-(\d+))?", text)
    if not match or not (seeds := range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise argparse.ArgumentTypeError(f"expected SEED or an ascending FIRST-LAST, got {text!r}")
    return seeds


def parse_shard(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or int(match[1]) >= int(match[2]):
        raise argparse.ArgumentTypeError(f"expected I/N with 0 <= I < N, got {text!r}")
    return int(match[1]), int(match[2])


def parse_attacks(text: str) -> list[str]:
    attacks = text.split(",")
    if not set(attacks) <= set(ALL_ATTACKS):
        raise argparse.ArgumentTypeError(f"expected some of {','.join(ALL_ATTACKS)}, got {text!r}")
    return attacks


def match_case_names(patterns: list[str]) -> set[str]:
    names: set[str] = set()
    for pattern in patterns:
        matches = fnmatch.filter([case.name for case in CASES], pattern)
        matches += [case.name for case in TABLES.get(pattern, [])]
        if not matches:
            raise ValueError(f"no case matches {pattern!r}; `run --dry-run` lists the cases")
        names.update(matches)
    return names


def select_cases(patterns: list[str], excluded_patterns: list[str]) -> list[Case]:
    names = match_case_names(patterns) - match_case_names(excluded_patterns)
    names |= {case.control_name for case in CASES if case.name in names and case.control_name}
    return [case for case in CASES if case.name in names]


def list_programs(options: argparse.Namespace) -> list[Program]:
    programs = [Program(options.program.resolve(), options.output)]
    if options.baseline_program:
        baseline = Program(
            options.baseline_program.resolve(),
            Path(f"{options.output.resolve()}-baseline"),
            is_baseline=True,
            known_attacks=options.baseline_attacks,
        )
        programs.append(baseline)
    elif options.baseline_attacks:
        raise ValueError("--baseline-attacks needs --baseline-program")
    return programs


def run_cases(options: argparse.Namespace) -> int:
    cases = select_cases(options.cases, options.exclude)
    jobs = plan_jobs(cases, options.seeds, list_programs(options), *options.shard)
    if options.dry_run:
        for job in jobs:
            print(job.format_label())
        return 0
    settings = runner.RunSettings(options.jobs, options.memory_mib, options.timeout)
    return int(runner.run_jobs(jobs, settings) > 0)


def summarize_results(options: argparse.Namespace) -> int:
    from bench.plots import write_plots  # The run step must work without matplotlib.

    results = read_results(options.directories)
    summary = format_summary(results, read_results(options.baseline))
    options.output.mkdir(parents=True, exist_ok=True)
    (options.output / "summary.md").write_text(summary, encoding="utf-8")
    write_plots(results, options.output)
    print(summary, end="")
    return 0


def add_run_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "cases", nargs="*", default=["*"], help="names, globs or table titles (default: all)"
    )
    parser.add_argument("--exclude", action="append", default=[], help="cases to omit; repeatable")
    parser.add_argument("--seeds", type=parse_seeds, default="101-110", help="default: 101-110")
    parser.add_argument(
        "--shard", type=parse_shard, default="0/1", metavar="I/N", help="run part I of N, from 0"
    )
    parser.add_argument(
        "--jobs",
        type=parse_count,
        default=len(os.sched_getaffinity(0)),
        help="concurrent runs (default: one per core)",
    )
    parser.add_argument(
        "--memory-mib",
        type=parse_count,
        default=runner.measure_available_memory_mib(),
        help="memory for concurrent runs (default: all that is available)",
    )
    parser.add_argument(
        "--timeout", type=parse_count, default=7200, help="seconds per run (default: 7200)"
    )
    parser.add_argument(
        "--program", type=Path, default=REPOSITORY_ROOT / "build/release/bin/fieldmesh"
    )
    parser.add_argument(
        "--baseline-program",
        type=Path,
        help="an older program that runs alternately; its results go to OUTPUT-baseline",
    )
    parser.add_argument(
        "--baseline-attacks",
        type=parse_attacks,
        metavar="NAME,...",
        help="the attacks that the older program knows (default: all)",
    )
    parser.add_argument("--dry-run", action="store_true", help="list each case and seed")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m bench", description=__doc__)
    commands = parser.add_subparsers(required=True)
    run_parser = commands.add_parser("run", help="write one result file per case and seed")
    run_parser.set_defaults(execute_command=run_cases)
    add_run_options(run_parser)
    summary_parser = commands.add_parser("summarize", help="merge results into tables and plots")
    summary_parser.set_defaults(execute_command=summarize_results)
    summary_parser.add_argument("directories", nargs="*", type=Path, default=[DEFAULT_DIRECTORY])
    summary_parser.add_argument(
        "--baseline", type=Path, action="append", default=[], help="results to compare with"
    )
    for command_parser in (run_parser, summary_parser):
        command_parser.add_argument(
            "--output", type=Path, default=DEFAULT_DIRECTORY, help="default: build/bench"
        )
    options = parser.parse_args()
    try:
        return int(options.execute_command(options))
    except (OSError, ValueError) as error:
        parser.exit(2, f"error: {error}\n")


if __name__ == "__main__":
    sys.exit(main())

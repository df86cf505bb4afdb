"""The summary's Markdown tables."""

import dataclasses
import itertools
import math
from collections.abc import Iterator

from bench import figures
from bench.case import Case
from bench.cases import SWEEPS, TABLES
from bench.figures import Figure
from bench.results import Result, ResultsByCase, list_reports

Row = list[str]

SWEEP_FIGURES = (
    figures.THROUGHPUT,
    figures.READING_LATENCY,
    figures.COMMAND_LATENCY,
    figures.REFUSALS,
    figures.VIOLATIONS,
)


def format_number(value: float) -> str:
    if math.isnan(value):
        return ""
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_section(title: str, header: Row, rows: list[Row]) -> str:
    """Returns an empty string if there are no rows."""
    lines = [f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows]]
    return f"\n## {title}\n\n{''.join(lines)}" if rows else ""


def is_met(figure: Figure, results: list[Result]) -> bool:
    """A run without a report misses every target."""
    reports = list_reports(results)
    return len(reports) == len(results) and figure.meets_target(reports)


def select_results(case: Case, results: ResultsByCase) -> Iterator[Result]:
    """Yields the results of `case`, each with the report of its control if there is one."""
    controls = {result.seed: result.report for result in results.get(case.control_name or "", [])}
    for result in results.get(case.name, []):
        report = result.report and result.report | {"control": controls.get(result.seed) or {}}
        yield dataclasses.replace(result, report=report)


def list_target_cells(figure: Figure, results: list[Result]) -> Row:
    if figure.target is None:
        return ["", ""]
    target = f"{'≥' if figure.is_higher_better else '≤'} {format_number(figure.target)}"
    if figure.median_target is not None:
        target += f", median {format_number(figure.median_target)}"
    return [target, "yes" if is_met(figure, results) else "**no**"]


def list_case_rows(case: Case, measured: ResultsByCase, baseline: ResultsByCase) -> Iterator[Row]:
    results = list(select_results(case, measured))
    reports = list_reports(results)
    baseline_reports = list_reports(list(select_results(case, baseline)))
    case_cells = [f"`{case.name}`", f"{len(reports)} of {len(results)}"]
    for figure in case.list_figures():
        values = [figure.find_median(reports), figure.find_worst(reports)]
        if baseline:
            values += [figure.find_median(baseline_reports), figure.find_worst(baseline_reports)]
        target_cells = list_target_cells(figure, results)
        yield [*case_cells, figure.label, *map(format_number, values), *target_cells]
        case_cells = ["", ""]


def describe_sustainable_load(sweep: dict[int, Case], results: ResultsByCase) -> str:
    """The highest measured load up to which every run meets every target."""

    def is_sustainable(load: int) -> bool:
        case = sweep[load]
        return all(is_met(figure, results[case.name]) for figure in case.list_figures())

    loads = [load for load, case in sweep.items() if case.name in results]
    sustained_loads = list(itertools.takewhile(is_sustainable, loads))
    if not sustained_loads:
        return f"below {loads[0]}"
    return f"at least {loads[-1]}" if sustained_loads == loads else str(sustained_loads[-1])


def format_sweeps(results: ResultsByCase) -> str:
    limit_rows = [
        [name, describe_sustainable_load(sweep, results)]
        for name, sweep in SWEEPS.items()
        if any(case.name in results for case in sweep.values())
    ]
    load_rows = [
        [name, str(load), str(len(reports))]
        + [format_number(figure.find_worst(reports)) for figure in SWEEP_FIGURES]
        for name, sweep in SWEEPS.items()
        for load, case in sweep.items()
        if (reports := list_reports(results.get(case.name, [])))
    ]
    header = ["Profile", "Readings per second at one pump"]
    return format_section("Highest sustainable load", header, limit_rows) + format_section(
        "Worst run at each load",
        [*header, "Runs", *(figure.label for figure in SWEEP_FIGURES)],
        load_rows,
    )


def list_failure_rows(results: list[Result]) -> Iterator[Row]:
    for result in results:
        report = result.report or {}
        for seed, checks in report.get("failed_checks_by_seed", {}).items():
            yield [f"`{result.case}`", f"`--random {seed}`", ", ".join(checks)]
        if cause := result.error or ", ".join(report.get("violation_counts", [])):
            yield [f"`{result.case}`", str(result.seed), " ".join(cause.replace("|", " ").split())]


def format_summary(results: ResultsByCase, baseline: ResultsByCase) -> str:
    all_results = list(itertools.chain.from_iterable(results.values()))
    seeds = ", ".join(map(str, sorted({result.seed for result in all_results})))
    digests = ", ".join(sorted({result.program_digest[:12] for result in all_results}))
    text = f"# Benchmark results\n\nSeeds: {seeds}. SHA-256 of the programs: {digests}.\n"
    baseline_header = ["Baseline median", "Baseline worst"] if baseline else []
    header = ["Case", "Completed runs", "Figure", "Median", "Worst", *baseline_header]
    for title, cases in TABLES.items():
        measured_cases = [case for case in cases if case.name in results]
        text += format_section(
            title,
            [*header, "Target", "Met"],
            [row for case in measured_cases for row in list_case_rows(case, results, baseline)],
        )
    text += format_sweeps(results)
    return text + format_section(
        "Violations and failed runs", ["Case", "Seed", "Cause"], [*list_failure_rows(all_results)]
    )

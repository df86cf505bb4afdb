"""The summary's Markdown tables."""

import itertools
import statistics
from collections.abc import Iterator

from bench import figures
from bench.cases import SWEEPS, TABLES, Case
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
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_section(title: str, header: Row, rows: list[Row]) -> str:
    """Returns an empty string if there are no rows."""
    lines = [f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows]]
    return f"\n## {title}\n\n{''.join(lines)}" if rows else ""


def is_met(figure: Figure, results: list[Result]) -> bool:
    """A run without a report misses every target."""
    reports = list_reports(results)
    return len(reports) == len(results) and figure.meets_target(reports)


def list_case_rows(case: Case, results: list[Result]) -> Iterator[Row]:
    reports = list_reports(results)
    case_cells = [f"`{case.name}`", f"{len(reports)} of {len(results)}"]
    for figure in (*case.figures, figures.VIOLATIONS):
        value_cells = target_cells = ["", ""]
        if reports:
            median = statistics.median(map(figure.extract_value, reports))
            value_cells = [format_number(median), format_number(figure.find_worst(reports))]
        if figure.target is not None:
            target_cells = [
                f"{'≥' if figure.is_higher_better else '≤'} {format_number(figure.target)}",
                "yes" if is_met(figure, results) else "**no**",
            ]
        yield [*case_cells, figure.label, *value_cells, *target_cells]
        case_cells = ["", ""]


def describe_sustainable_load(sweep: dict[int, Case], results: ResultsByCase) -> str:
    """The highest measured load up to which every run meets every target."""

    def is_sustainable(load: int) -> bool:
        case = sweep[load]
        required_figures = (*case.figures, figures.VIOLATIONS)
        return all(is_met(figure, results[case.name]) for figure in required_figures)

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
        cause = ", ".join(result.report["violation_counts"]) if result.report else result.error
        if cause:
            yield [f"`{result.case}`", str(result.seed), " ".join(cause.replace("|", " ").split())]


def format_summary(results: ResultsByCase) -> str:
    all_results = list(itertools.chain.from_iterable(results.values()))
    seeds = ", ".join(map(str, sorted({result.seed for result in all_results})))
    digests = ", ".join(sorted({result.program_digest[:12] for result in all_results}))
    text = f"# Benchmark results\n\nSeeds: {seeds}. SHA-256 of `fieldmesh`: {digests}.\n"
    for title, cases in TABLES.items():
        measured_cases = [case for case in cases if case.name in results]
        text += format_section(
            title,
            ["Case", "Completed runs", "Figure", "Median", "Worst", "Target", "Met"],
            [row for case in measured_cases for row in list_case_rows(case, results[case.name])],
        )
    text += format_sweeps(results)
    return text + format_section(
        "Violations and failed runs", ["Case", "Seed", "Cause"], [*list_failure_rows(all_results)]
    )

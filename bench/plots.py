"""The summary's SVG plots. Only this module needs matplotlib."""

from pathlib import Path

import matplotlib  # type: ignore[import]
import matplotlib.figure  # type: ignore[import]

from bench import figures
from bench.cases import SWEEPS
from bench.results import ResultsByCase, list_reports

Series = dict[str, list[tuple[float, float]]]

ADOPTION_LABELS = {
    "full_40000_always_on": "40,000 nodes, always on",
    "full_40000": "40,000 nodes, low power",
    "rotation_active_thief": "The same, with an active thief",
    "rotation_100000": "100,000 nodes, low power",
    "standin_full_load": "1,000 nodes, always on",
}


def collect_adoption_series(results: ResultsByCase) -> Series:
    """The run with the latest last adoption of each case."""
    series: Series = {}
    for name, label in ADOPTION_LABELS.items():
        if reports := list_reports(results.get(name, [])):
            slowest = max(reports, key=figures.ADOPTION.extract_value)
            curve = slowest["rotations"][0]["adoption_curve"]
            series[label] = [
                (time_s, index * curve["step_percent"])
                for index, time_s in enumerate(curve["adoption_s"])
            ]
    return series


def collect_latency_series(results: ResultsByCase) -> Series:
    series: Series = {}
    for name, sweep in SWEEPS.items():
        for load, case in sweep.items():
            if reports := list_reports(results.get(case.name, [])):
                latency_s = figures.READING_LATENCY.find_worst(reports)
                series.setdefault(name, []).append((load, latency_s))
    return series


def write_plot(path: Path, series: Series, marker: str, **axes_properties: object) -> None:
    """Removes an earlier plot at `path` if `series` is empty."""
    if not series:
        path.unlink(missing_ok=True)
        return
    figure = matplotlib.figure.Figure(figsize=(6.4, 3.4), layout="constrained")
    axes = figure.subplots()
    for label, points in series.items():
        axes.plot(*zip(*points), label=label, marker=marker)
    axes.set(xlim=(0, None), **axes_properties)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.3)
    axes.legend(frameon=False)
    # Text instead of glyph outlines keeps the file small; the salt keeps it reproducible.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "fieldmesh"}):
        figure.savefig(path, metadata={"Date": None})


def write_plots(results: ResultsByCase, output_directory: Path) -> None:
    write_plot(
        output_directory / "adoption.svg",
        collect_adoption_series(results),
        marker="",
        xlabel="Seconds after the hand-over (slowest seed)",
        ylabel="Nodes with the new key (%)",
    )
    write_plot(
        output_directory / "latency.svg",
        collect_latency_series(results),
        marker=".",
        xlabel="Readings per second at one pump",
        ylabel="Reading p99 (s, worst seed)",
        yscale="log",
    )

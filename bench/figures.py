"""The figures that a table can show, each computed from one run's report.json."""

import dataclasses
import statistics
from collections.abc import Callable
from typing import Any

Report = dict[str, Any]

THROUGHPUT_WINDOW_S = 30


@dataclasses.dataclass(frozen=True)
class Figure:
    label: str
    extract_value: Callable[[Report], Any]
    is_higher_better: bool = False
    target: float | None = None

    def with_target(self, target: float) -> "Figure":
        return dataclasses.replace(self, target=target)

    def find_worst(self, reports: list[Report]) -> float:
        values: list[float] = [self.extract_value(report) for report in reports]
        return min(values) if self.is_higher_better else max(values)

    def meets_target(self, reports: list[Report]) -> bool:
        if self.target is None:
            return True
        worst = self.find_worst(reports)
        return worst >= self.target if self.is_higher_better else worst <= self.target


def collect_values(document: Any, keys: list[str]) -> list[float]:
    """Follows `keys` through objects, and through every element of an array."""
    if isinstance(document, list):
        return [value for element in document for value in collect_values(element, keys)]
    if not keys:
        return [document]
    return collect_values(document[keys[0]], keys[1:]) if keys[0] in document else []


def define_maximum(label: str, *paths: str) -> Figure:
    """The highest value at any of the dotted `paths`, each of which must exist."""
    return Figure(
        label, lambda report: max(max(collect_values(report, path.split("."))) for path in paths)
    )


def list_throughputs(report: Report) -> list[float]:
    """Messages delivered per second, in each sliding window while traffic is offered."""
    timeline = report["timeline"]
    end_index = max(index for index, rate in enumerate(timeline["sent_per_s"]) if rate > 0) + 1
    width = min(end_index, max(1, round(THROUGHPUT_WINDOW_S / timeline["interval_s"])))
    return [
        statistics.fmean(timeline["delivered_per_s"][start:start + width])
        for start in range(end_index - width + 1)
    ]


def compute_retained_percent(report: Report) -> float:
    throughputs = list_throughputs(report)
    return 100 * throughputs[-1] / max(throughputs) if any(throughputs) else 0


def get_heal_adoption_s(report: Report) -> float:
    heals = [rotation for rotation in report["rotations"] if rotation["trigger"] == "heal"]
    return max(collect_values(heals, ["adoption_s", "max"]))


def compute_ms_per_hop(report: Report) -> float:
    rotation = report["rotations"][0]
    return float(1000 * rotation["adoption_s"]["max"] / rotation["max_hop_count"])


VIOLATIONS = Figure("Violations", lambda report: sum(report["violation_counts"].values()), target=0)
ADOPTION = define_maximum("Last adoption (s)", "rotations.adoption_s.max")
HEAL_ADOPTION = Figure("One key after the heal (s)", get_heal_adoption_s)
FLOOR = define_maximum("Store-and-forward floor (s)", "rotations.floor_s")
HOP_COUNT = define_maximum("Hops", "rotations.max_hop_count")
TIME_PER_HOP = Figure("Last adoption per hop (ms)", compute_ms_per_hop)
FRAMES_PER_NODE = define_maximum("Rotation frames per node", "rotations.frames_per_node")
RETIREMENT = Figure(
    "Old key retired after the last adoption (s)",
    lambda report: max(
        rotation["retirement_s"]["max"] - rotation["adoption_s"]["max"]
        for rotation in report["rotations"]
    ),
)
FORMATION = define_maximum("Routes after the cold start (s)", "formation_s")
READING_LATENCY = define_maximum("Reading p99 (s)", "readings.latency_s.p99")
COMMAND_LATENCY = define_maximum("Command p99 (s)", "commands.latency_s.p99")
ROTATION_LATENCY = define_maximum(
    "Reading or command p99 during the rotation (s)",
    "rotations.reading_latency_s.p99",
    "rotations.command_latency_s.p99",
)
REFUSALS = Figure(
    "Messages refused",
    lambda report: report["readings"]["refused"] + report["commands"]["refused"],
)
THROUGHPUT = Figure(
    f"Delivered per second in the last {THROUGHPUT_WINDOW_S} s",
    lambda report: list_throughputs(report)[-1],
    is_higher_better=True,
)
RETAINED_THROUGHPUT = Figure(
    "The same, as a share of the run's peak (%)", compute_retained_percent, is_higher_better=True
)
FLOW_RESTORED = define_maximum("Traffic flows again (s)", "recoveries.flow_restored_s")
BACKLOG_CLEARED = define_maximum("Backlog cleared (s)", "recoveries.backlog_cleared_s")
MEDIAN_CURRENT = define_maximum("Current, median controller (mA)", "energy.mean_current_ma.p50")
P99_CURRENT = define_maximum("Current, p99 controller (mA)", "energy.mean_current_ma.p99")
THIEF_CURRENTS = tuple(
    define_maximum(
        f"Current {distance.replace('_', ' ')} from the thief, {statistic} (mA)",
        f"energy.near_thief_current_ma.{distance}.{statistic}",
    )
    for distance in ("one_hop", "two_hops", "three_hops")
    for statistic in ("p50", "max")
)
FLASH_LIFE = Figure(
    "Flash life (years)", lambda report: report["flash"]["min_life_years"], is_higher_better=True
)
FRAME_COUNT = define_maximum("Frames in the run", "radio.frame_count")
WALL_TIME = define_maximum("Simulator wall time (s)", "wall_time_s")
PEAK_MEMORY = define_maximum("Simulator memory (MiB)", "peak_rss_mib")

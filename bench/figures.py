"""The figures that a table can show, each computed from one run's report.json."""

import dataclasses
import math
import statistics
from collections.abc import Callable
from typing import Any

Report = dict[str, Any]

THROUGHPUT_WINDOW_S = 30
ADOPTION_CHECKS = {"adoption_deadline", "key_agreement"}
DELIVERY_CHECKS = {"traffic_flows", "eventual_delivery"}
RECOVERY_CHECKS = {"lockout_deadline", "frame_rate"}


@dataclasses.dataclass(frozen=True)
class Figure:
    label: str
    extract_value: Callable[[Report], Any]
    is_higher_better: bool = False
    # For the worst run, and for the median run.
    target: float | None = None
    median_target: float | None = None
    # The sum over the runs takes the place of the worst.
    is_total: bool = False

    def with_target(self, target: float, median_target: float | None = None) -> "Figure":
        return dataclasses.replace(self, target=target, median_target=median_target)

    def list_values(self, reports: list[Report]) -> list[float]:
        """Returns [nan] if a report lacks the figure, as that of an older program may."""
        try:
            return [self.extract_value(report) for report in reports] or [math.nan]
        except (KeyError, ValueError):
            return [math.nan]

    def find_median(self, reports: list[Report]) -> float:
        return math.nan if self.is_total else statistics.median(self.list_values(reports))

    def find_worst(self, reports: list[Report]) -> float:
        values = self.list_values(reports)
        if self.is_total:
            return sum(values)
        return min(values) if self.is_higher_better else max(values)

    def meets_target(self, reports: list[Report]) -> bool:
        return all(
            target is None or (value >= target if self.is_higher_better else value <= target)
            for value, target in (
                (self.find_worst(reports), self.target),
                (self.find_median(reports), self.median_target),
            )
        )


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


def get_restart_lockout_s(report: Report) -> float:
    """From the last restart until every pump has its answer for the first order."""
    rotation = report["rotations"][0]
    restart_s = max(
        recovery["at_s"] for recovery in report["recoveries"] if recovery["action"] == "restart"
    )
    return float(rotation["at_s"] + rotation["lockout_s"] - restart_s)


def compute_ms_per_hop(report: Report) -> float:
    rotation = report["rotations"][0]
    return float(1000 * rotation["adoption_s"]["max"] / rotation["max_hop_count"])


def define_years(label: str, projection: str, event: str) -> Figure:
    """A time of lifetime.json. One beyond the horizon counts as the horizon."""

    def get_years(report: Report) -> Any:
        years = report[projection][f"{event}_years"]
        return report["horizon_years"] if years is None else years

    return Figure(f"{label} (years)", get_years, is_higher_better=True)


def define_failure_count(label: str, select_checks: Callable[[set[str]], set[str]]) -> Figure:
    """Counts the random scenarios for whose failed checks `select_checks` returns any."""
    return Figure(
        label,
        lambda report: sum(
            bool(select_checks(set(checks))) for checks in report["failed_checks_by_seed"].values()
        ),
        is_total=True,
    )


VIOLATIONS = Figure("Violations", lambda report: sum(report["violation_counts"].values()), target=0)
ADOPTION = define_maximum("Last adoption (s)", "rotations.adoption_s.max")
LOCKOUT = define_maximum("Lockout answer at every pump (s)", "rotations.lockout_s")
RESTART_LOCKOUT = Figure("Lockout answer after the pumps' return (s)", get_restart_lockout_s)
HEAL_ADOPTION = Figure("One key after the heal (s)", get_heal_adoption_s)
FLOOR = define_maximum("Time if each hop verified before it relayed (s)", "rotations.floor_s")
HOP_COUNT = define_maximum("Hops", "rotations.max_hop_count")
TIME_PER_HOP = Figure("Last adoption per hop (ms)", compute_ms_per_hop)
FRAMES_PER_NODE = define_maximum("Rotation frames per node", "rotations.frames_per_node")
AIRTIME_PER_NODE = define_maximum("Rotation airtime per node (ms)", "rotations.airtime_ms_per_node")
CHARGE_PER_NODE = define_maximum("Rotation charge per node (mC)", "rotations.charge_mc_per_node")
RETIREMENT = Figure(
    "Old key retired after the last adoption (s)",
    lambda report: max(
        rotation["retirement_s"]["max"] - rotation["adoption_s"]["max"]
        for rotation in report["rotations"]
    ),
)
FORMATION = define_maximum("Routes after the cold start (s)", "formation_s")
READING_LATENCY = define_maximum("Reading p99 (s)", "readings.latency_s.p99")
SLOWEST_READING = define_maximum("Slowest reading (s)", "readings.latency_s.max")
SLOWEST_COMMAND = define_maximum("Slowest command (s)", "commands.latency_s.max")
COMMAND_LATENCY = define_maximum("Command p99 (s)", "commands.latency_s.p99")
ROTATION_LATENCY = define_maximum(
    "Reading or command p99 during the rotation (s)",
    "rotations.reading_latency_s.p99",
    "rotations.command_latency_s.p99",
)
SLOWEST_ROTATION_READING = define_maximum(
    "Slowest reading during the rotation (s)", "rotations.reading_latency_s.max"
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
PEAK_THROUGHPUT = Figure(
    f"Delivered per second in the best {THROUGHPUT_WINDOW_S} s",
    lambda report: max(list_throughputs(report)),
    is_higher_better=True,
)
RETAINED_THROUGHPUT = Figure(
    "The same, as a share of the run's peak (%)", compute_retained_percent, is_higher_better=True
)
FLOW_RESTORED = define_maximum("Traffic flows again (s)", "recoveries.flow_restored_s")
LAST_ARRIVAL = define_maximum(
    "Last controller's first reading at its new pump (s)", "recoveries.first_reading_s.max"
)
BACKLOG_CLEARED = define_maximum("Backlog cleared (s)", "recoveries.backlog_cleared_s")
FRAME_RATE_RATIO = define_maximum(
    "Frame rate after 5 minutes, relative to the undisturbed one", "final_frame_rate.ratio"
)
MEDIAN_CURRENT = define_maximum("Current, median controller (mA)", "energy.mean_current_ma.p50")
P99_CURRENT = define_maximum("Current, p99 controller (mA)", "energy.mean_current_ma.p99")
MAX_CURRENT = define_maximum("Current, busiest relay (mA)", "energy.mean_current_ma.max")
SHORT_LIVED_COUNT = Figure(
    "Controllers that last under five years",
    lambda report: report["energy"]["under_five_years_count"],
)
MEDIAN_CURRENT_INCREASE = Figure(
    "Median current above the control's (%)",
    lambda report: 100
    * (MEDIAN_CURRENT.extract_value(report) / MEDIAN_CURRENT.extract_value(report["control"]) - 1),
)
DISTANT_CURRENT = define_maximum(
    "Current beyond three hops from the thief, p50 (mA)",
    "energy.near_thief_current_ma.beyond_three_hops.p50",
)
DISTANT_CURRENT_INCREASE = Figure(
    "The same, above that with a passive thief (mA)",
    lambda report: DISTANT_CURRENT.extract_value(report)
    - DISTANT_CURRENT.extract_value(report["control"]),
)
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
UPDATE_STAGED = define_maximum("Last node has the image (s)", "updates.staged_s.max")
MEAN_UPDATE_CHARGE = define_maximum("Update charge, mean (mC)", "updates.charge_mc_per_node")
P99_UPDATE_CHARGE = define_maximum("Update charge, p99 (mC)", "updates.node_charge_mc.p99")
FRAME_COUNT = define_maximum("Frames in the run", "radio.frame_count")
WALL_TIME = define_maximum("Simulator wall time (s)", "wall_time_s")
PEAK_MEMORY = define_maximum("Simulator memory (MiB)", "peak_rss_mib")
PANELS_PER_PUMP = Figure(
    "Recommended panels per pump",
    lambda report: report["recommended_panel_count"] / report["pump_count"],
)
CAMPAIGN_FIGURES = (
    Figure("Scenarios (total)", lambda report: report["scenario_count"], is_total=True),
    define_failure_count(
        "With a safety violation, a routing loop or a crash (total)",
        lambda checks: checks - ADOPTION_CHECKS - DELIVERY_CHECKS - RECOVERY_CHECKS,
    ).with_target(0),
    define_failure_count(
        "With a late lockout answer or a lasting storm (total)", RECOVERY_CHECKS.intersection
    ).with_target(0),
    define_failure_count(
        "With a missed adoption (total)", ADOPTION_CHECKS.intersection
    ).with_target(0),
    define_failure_count(
        "With a late message (total; the target is for 20,000)", DELIVERY_CHECKS.intersection
    ).with_target(2),
)

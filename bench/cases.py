"""The benchmark cases and their targets."""

import dataclasses
import json
import re
from pathlib import Path

from bench import figures
from bench.figures import Figure

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
SCENARIO_DIRECTORY = REPOSITORY_ROOT / "scenarios"
SWEEP_CONTROLLER_COUNT = 3332


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    figures: tuple[Figure, ...]
    # A file in scenarios/, without its extension. The default is `name`.
    scenario_name: str | None = None
    # New values for keys that occur once in that file.
    overrides: tuple[tuple[str, object], ...] = ()
    uses_real_processes: bool = False
    max_seed_count: int | None = None
    # For figures that depend on the host's speed.
    runs_alone: bool = False

    def render_scenario(self) -> str:
        path = SCENARIO_DIRECTORY / f"{self.scenario_name or self.name}.toml"
        text = path.read_text()
        for key, value in self.overrides:
            text, match_count = re.subn(f"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", text)
            if match_count != 1:
                raise ValueError(f"{path} sets {key} {match_count} times; expected once")
        return text


def list_traffic_figures(max_latency_s: float) -> tuple[Figure, ...]:
    return (
        figures.READING_LATENCY.with_target(max_latency_s),
        figures.COMMAND_LATENCY.with_target(max_latency_s),
        figures.REFUSALS.with_target(0),
    )


def list_rotation_traffic_figures(max_latency_s: float) -> tuple[Figure, ...]:
    return *list_traffic_figures(max_latency_s), figures.ROTATION_LATENCY.with_target(max_latency_s)


def define_sweep(
    profile: str, power: str, loads: list[int], warmup_s: int = 120
) -> dict[int, Case]:
    """One case for each of `loads`, in readings per second at one pump."""
    return {
        load: Case(
            f"load_{profile}_{power}_{load}",
            list_traffic_figures(5),
            scenario_name="load_sweep",
            overrides=(
                ("profile", profile),
                ("power", power),
                ("warmup_s", warmup_s),
                ("reading_interval_s", round(SWEEP_CONTROLLER_COUNT / load, 3)),
            ),
            max_seed_count=3,
        )
        for load in loads
    }


DISTANCE_FIGURES = (figures.FLOOR, figures.HOP_COUNT, figures.TIME_PER_HOP)
LAYOUT_FIGURES = (
    figures.ADOPTION.with_target(60),
    *DISTANCE_FIGURES,
    figures.FRAMES_PER_NODE,
    figures.READING_LATENCY,
    figures.COMMAND_LATENCY,
    figures.REFUSALS,
)
STANDIN_FIGURES = (
    figures.ADOPTION.with_target(1),
    figures.FRAMES_PER_NODE,
    figures.READING_LATENCY,
    figures.FRAME_COUNT,
)

TABLES = {
    "Receivers always on": [
        Case(
            "full_40000_always_on",
            (
                figures.ADOPTION.with_target(4),
                *DISTANCE_FIGURES,
                figures.FRAMES_PER_NODE.with_target(2),
                figures.RETIREMENT.with_target(10),
                *list_rotation_traffic_figures(0.5),
                figures.FORMATION.with_target(60),
            ),
        ),
        Case(
            "simulator_cost",
            (figures.WALL_TIME.with_target(300), figures.PEAK_MEMORY.with_target(8192)),
            scenario_name="full_40000_always_on",
            max_seed_count=3,
            runs_alone=True,
        ),
        Case("split_40000_always_on", (figures.HEAL_ADOPTION.with_target(15),)),
        Case("relay_killed", (figures.FLOW_RESTORED.with_target(2),)),
        Case("relay_revoked", (figures.FLOW_RESTORED.with_target(2),)),
        Case("pump_outage", (figures.BACKLOG_CLEARED.with_target(120),)),
        Case("double_load", list_rotation_traffic_figures(5)),
        Case("full_load_gfsk_1m", list_rotation_traffic_figures(5)),
        Case(
            "overload",
            (
                figures.ADOPTION.with_target(15),
                figures.THROUGHPUT,
                figures.RETAINED_THROUGHPUT.with_target(90),
            ),
        ),
        Case("headroom_100000", LAYOUT_FIGURES),
        Case("standin_full_load", STANDIN_FIGURES),
        Case(
            "standin_full_load_processes",
            STANDIN_FIGURES,
            scenario_name="standin_full_load",
            uses_real_processes=True,
            max_seed_count=3,
            runs_alone=True,
        ),
    ],
    "Irregular layouts and traffic": [
        Case(name, LAYOUT_FIGURES)
        for name in ("long_valley", "holes", "uneven_pumps", "synchronized")
    ],
    "Low power": [
        Case(
            "full_40000",
            (
                figures.MEDIAN_CURRENT.with_target(0.2),
                figures.P99_CURRENT.with_target(0.43),
                figures.ADOPTION.with_target(10),
                *DISTANCE_FIGURES,
                figures.FRAMES_PER_NODE,
                *list_rotation_traffic_figures(5),
                figures.FLASH_LIFE.with_target(10),
                figures.FORMATION,
                figures.WALL_TIME,
            ),
        ),
        Case("split_40000", (figures.HEAL_ADOPTION.with_target(30),)),
        *(
            Case(
                f"{scenario_name}_{profile}",
                (figure.with_target(60), figures.HOP_COUNT),
                scenario_name,
                overrides=(("profile", profile),),
            )
            for scenario_name, figure in (
                ("canal", figures.ADOPTION),
                ("canal_lossy_heal", figures.HEAL_ADOPTION),
            )
            for profile in ("gfsk-2m", "gfsk-1m", "oqpsk-250k")
        ),
        Case("revoked_thief", (figures.MEDIAN_CURRENT, *figures.THIEF_CURRENTS)),
        Case(
            "revoked_thief_passive",
            (figures.MEDIAN_CURRENT, *figures.THIEF_CURRENTS),
            scenario_name="revoked_thief",
            overrides=(("attacks", ()),),
        ),
    ],
}

# Each in ascending order of load.
SWEEPS = {
    "gfsk-2m": define_sweep("gfsk-2m", "always_on", [111, 167, 222, 250, 278, 333, 389, 444]),
    "gfsk-1m": define_sweep("gfsk-1m", "always_on", [56, 83, 111, 125, 139, 167, 194, 222]),
    # Opening every controller's session takes longer than the usual warm-up on this profile.
    "oqpsk-250k": define_sweep(
        "oqpsk-250k", "always_on", [7, 14, 21, 28, 35, 42, 56, 111], warmup_s=600
    ),
    "gfsk-2m, low power": define_sweep("gfsk-2m", "low", [56, 111, 139, 167, 222, 278, 333]),
}

CASES = [
    *(case for cases in TABLES.values() for case in cases),
    *(case for sweep in SWEEPS.values() for case in sweep.values()),
]

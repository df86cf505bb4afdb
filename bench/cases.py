"""The benchmark cases and their targets."""

import dataclasses

from bench import figures
from bench.case import Case, Command
from bench.figures import Figure

SWEEP_CONTROLLER_COUNT = 3332
ALL_ATTACKS = (
    "replay", "impersonate", "sinkhole", "forge_ack", "forge_epoch", "request_key",
    "handshake_flood", "replay_order", "grind_key", "stall_fetch", "race_order", "false_wake",
)
DISTANCE_FIGURES = (figures.FLOOR, figures.HOP_COUNT, figures.TIME_PER_HOP)
COST_FIGURES = (figures.FRAMES_PER_NODE, figures.AIRTIME_PER_NODE, figures.CHARGE_PER_NODE)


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


def list_rotation_figures(max_adoption_s: float) -> tuple[Figure, ...]:
    return (
        figures.ADOPTION.with_target(max_adoption_s),
        figures.HOP_COUNT,
        *COST_FIGURES,
        figures.ROTATION_LATENCY,
    )


def define_thief_cases(name: str, overrides: tuple[tuple[str, object], ...] = ()) -> list[Case]:
    """An attacking thief, and its control: the same thief with no attacks."""
    currents = (*figures.THIEF_CURRENTS, figures.DISTANT_CURRENT)
    control = Case(f"{name}_passive", currents, name, (*overrides, ("attacks", ())))
    increase = figures.DISTANT_CURRENT_INCREASE.with_target(0.01)
    return [Case(name, (*currents, increase), name, overrides, control_name=control.name), control]


def convert_to_low_power(case: Case) -> Case:
    """The targets of `case` are for receivers that are always on, so the result has none."""
    return dataclasses.replace(
        case,
        name=f"{case.name}_low_power",
        figures=tuple(dataclasses.replace(figure, target=None) for figure in case.figures),
        scenario_name=case.scenario_name or case.name,
        overrides=(*case.overrides, ("power", "low")),
    )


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

LIFETIME_FIGURES = (
    figures.define_years("First battery empty", "without_new_panels", "first_depletion"),
    figures.define_years("1% lost", "without_new_panels", "one_percent_lost"),
    figures.PANELS_PER_PUMP.with_target(4),
    figures.define_years("With them, first empty", "with_recommended_panels", "first_depletion"),
    figures.define_years(
        "With them, 1% lost", "with_recommended_panels", "one_percent_lost"
    ).with_target(5),
)

ROTATION_CASES = [
    Case(
        "full_40000",
        (
            figures.ADOPTION.with_target(1),
            figures.LOCKOUT.with_target(5),
            *DISTANCE_FIGURES,
            *COST_FIGURES,
            *list_traffic_figures(1),
            figures.ROTATION_LATENCY.with_target(0.86),
            figures.SLOWEST_ROTATION_READING.with_target(4),
            figures.MEDIAN_CURRENT.with_target(0.2),
            figures.P99_CURRENT.with_target(0.43),
            figures.FLASH_LIFE.with_target(10),
            figures.FORMATION,
            figures.WALL_TIME,
        ),
    ),
    Case(
        "rotation_active_thief",
        (
            *list_rotation_figures(1.5),
            figures.LOCKOUT.with_target(8),
            figures.FLOW_RESTORED.with_target(10),
        ),
    ),
    Case(
        "rotation_racing_thief",
        (*list_rotation_figures(6), figures.FLOW_RESTORED),
        scenario_name="rotation_active_thief",
        overrides=(("attacks", ALL_ATTACKS),),
    ),
    # The other attacks take airtime from this one, so it also runs alone.
    Case(
        "rotation_false_wake",
        list_rotation_figures(3),
        scenario_name="rotation_active_thief",
        overrides=(("attacks", ("false_wake",)),),
    ),
    Case("rotation_50_ids", list_rotation_figures(4)),
    Case("rotation_1000_ids", list_rotation_figures(7)),
    Case("rotation_lossy", (*list_rotation_figures(1.5), figures.LOCKOUT.with_target(8))),
    Case("rotation_mass_crash", (*list_rotation_figures(3), figures.FLOW_RESTORED.with_target(4))),
    Case("split_40000", (figures.HEAL_ADOPTION.with_target(4),)),
    Case("rotation_100000", list_rotation_figures(3), max_seed_count=3),
    Case("strip_control", (figures.ADOPTION, figures.HOP_COUNT, figures.READING_LATENCY)),
    Case("strip_loss_30", (figures.ADOPTION, figures.READING_LATENCY)),
    Case("tenth_year", (figures.ADOPTION.with_target(1.5), figures.READING_LATENCY)),
    Case("standin_1000", list_rotation_figures(0.7)),
    Case(
        "standin_1000_processes",
        list_rotation_figures(0.7),
        scenario_name="standin_1000",
        command=Command.CLUSTER,
        max_seed_count=3,
        runs_alone=True,
    ),
    *(
        Case(
            f"{scenario_name}_{profile}",
            (figure, figures.HOP_COUNT),
            scenario_name,
            overrides=(("profile", profile),),
        )
        for scenario_name, figure in (
            ("canal", figures.ADOPTION.with_target(18)),
            ("canal_lossy_heal", figures.HEAL_ADOPTION.with_target(60)),
        )
        for profile in ("gfsk-2m", "gfsk-1m", "oqpsk-250k")
    ),
]

TRAFFIC_CASES = [
    Case(
        "lossy_chain_full_load", (figures.READING_LATENCY.with_target(10), figures.COMMAND_LATENCY)
    ),
    Case("single_crossing_5000", list_traffic_figures(5)),
    Case("thieves_at_pump", (figures.FLOW_RESTORED.with_target(20), figures.ADOPTION)),
    Case(
        "command_burst",
        (figures.READING_LATENCY.with_target(5), figures.COMMAND_LATENCY.with_target(10)),
    ),
    Case("command_flood", (figures.ADOPTION,)),
    Case(
        "long_pump_outage",
        (
            figures.BACKLOG_CLEARED.with_target(150),
            figures.PEAK_THROUGHPUT,
            figures.COMMAND_LATENCY.with_target(10),
        ),
    ),
    Case(
        "long_pump_outage_empty_disk",
        (figures.BACKLOG_CLEARED, figures.PEAK_THROUGHPUT, figures.COMMAND_LATENCY.with_target(10)),
        scenario_name="long_pump_outage",
        overrides=(("disk", "empty"),),
    ),
    Case(
        "blackout_48_pumps",
        (
            figures.BACKLOG_CLEARED.with_target(120),
            figures.RESTART_LOCKOUT.with_target(120),
            figures.FRAME_RATE_RATIO.with_target(1.5),
        ),
        max_seed_count=3,
    ),
    *(
        Case(name, (figures.LAST_ARRIVAL, figures.FLOW_RESTORED, figures.COMMAND_LATENCY))
        for name in ("pump_replaced", "pump_lent")
    ),
    Case("depot", (figures.ADOPTION.with_target(15), figures.READING_LATENCY)),
    Case("cold_start_13333", (figures.READING_LATENCY.with_target(5),)),
    Case("pump_failure", (figures.SLOWEST_READING.with_target(120), figures.ADOPTION)),
    Case("synchronized_failover", (figures.SLOWEST_READING.with_target(120),)),
    Case(
        "update_40000",
        (
            figures.UPDATE_STAGED.with_target(600),
            figures.MEAN_UPDATE_CHARGE.with_target(200),
            figures.P99_UPDATE_CHARGE.with_target(200),
            figures.READING_LATENCY.with_target(3),
            figures.ADOPTION.with_target(3),
        ),
        max_seed_count=3,
    ),
]

DELIVERY_UNDER_ATTACK_FIGURES = (
    figures.READING_LATENCY.with_target(30),
    figures.COMMAND_LATENCY.with_target(30),
    figures.SLOWEST_READING.with_target(60),
    figures.SLOWEST_COMMAND.with_target(60),
)

ATTACK_CASES = [
    Case("sinkholes_10", DELIVERY_UNDER_ATTACK_FIGURES),
    *(
        Case(name, (figures.ADOPTION.with_target(3), figures.READING_LATENCY))
        for name in ("second_thief", "false_wake_300")
    ),
    Case(
        "interference_at_pump",
        (figures.ADOPTION.with_target(3), figures.READING_LATENCY.with_target(5)),
    ),
    Case("transmitters_at_pump", (figures.READING_LATENCY.with_target(15), figures.ADOPTION)),
    Case(
        "two_networks", (figures.ADOPTION.with_target(1.5), figures.READING_LATENCY.with_target(2))
    ),
]

DISTRICT_CASES = [
    Case(
        "district_100000",
        (
            figures.ADOPTION.with_target(4),
            figures.LOCKOUT.with_target(15),
            figures.READING_LATENCY.with_target(5),
            figures.COMMAND_LATENCY,
            figures.CHARGE_PER_NODE,
            figures.PEAK_MEMORY.with_target(12 * 1024),
        ),
        max_seed_count=3,
    ),
    Case(
        "district_tenth_year",
        (
            figures.ADOPTION.with_target(10),
            figures.LOCKOUT,
            figures.READING_LATENCY,
            figures.SLOWEST_READING.with_target(120),
            figures.COMMAND_LATENCY,
        ),
        max_seed_count=3,
    ),
]

ENERGY_CASES = [
    Case(
        "steady_40000",
        (
            figures.MEDIAN_CURRENT.with_target(0.1),
            figures.P99_CURRENT.with_target(0.3),
            figures.MAX_CURRENT.with_target(1.5),
            figures.FLASH_LIFE.with_target(10),
            figures.SHORT_LIVED_COUNT,
            *list_traffic_figures(1),
        ),
    ),
    Case(
        "steady_100000",
        (figures.MEDIAN_CURRENT, figures.MEDIAN_CURRENT_INCREASE.with_target(5)),
        control_name="steady_40000",
        max_seed_count=3,
    ),
    *(
        Case(
            name,
            (
                figures.MEDIAN_CURRENT,
                figures.P99_CURRENT.with_target(0.43),
                figures.READING_LATENCY,
            ),
        )
        for name in ("steady_synchronized", "steady_lossy")
    ),
    Case("all_pumps_off", (figures.MEDIAN_CURRENT.with_target(0.15), figures.REFUSALS)),
    Case("lifetime", LIFETIME_FIGURES, command=Command.LIFETIME),
    Case(
        "lifetime_known_signals",
        LIFETIME_FIGURES,
        scenario_name="lifetime",
        command=Command.LIFETIME,
        arguments=("--known-signals", "--trials=2"),
    ),
    *define_thief_cases("thief_for_an_hour"),
    # The other attacks take airtime from these, so each also runs alone.
    *(
        Case(
            f"{name}_for_an_hour",
            (figures.DISTANT_CURRENT, figures.DISTANT_CURRENT_INCREASE.with_target(0.01)),
            scenario_name="thief_for_an_hour",
            overrides=(("attacks", (attack,)),),
            control_name="thief_for_an_hour_passive",
        )
        for name, attack in (("key_grinding", "grind_key"), ("false_wake", "false_wake"))
    ),
    *define_thief_cases("revoked_thief", (("duration_s", 3600),)),
]

# Each runs in both power modes.
ALWAYS_ON_CASES = [
    Case(
        "simulator_cost",
        (figures.WALL_TIME.with_target(300), figures.PEAK_MEMORY.with_target(8192)),
        scenario_name="full_40000_always_on",
        max_seed_count=3,
        runs_alone=True,
    ),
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
        command=Command.CLUSTER,
        max_seed_count=3,
        runs_alone=True,
    ),
    *(
        Case(name, LAYOUT_FIGURES)
        for name in ("long_valley", "holes", "uneven_pumps", "synchronized")
    ),
]

TABLES = {
    "Rotation": ROTATION_CASES,
    "Traffic": TRAFFIC_CASES,
    "Attacks": ATTACK_CASES,
    "District": DISTRICT_CASES,
    "Energy": ENERGY_CASES,
    "Long runs": [
        Case("one_day", (figures.ADOPTION, figures.PEAK_MEMORY)),
        Case("sixty_days", (figures.ADOPTION, figures.PEAK_MEMORY), max_seed_count=3),
    ],
    "Campaign": [Case("random_campaign", figures.CAMPAIGN_FIGURES, command=Command.CAMPAIGN)],
    "Other layouts and faults": [convert_to_low_power(case) for case in ALWAYS_ON_CASES],
    "Always on": [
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
        Case("split_40000_always_on", (figures.HEAL_ADOPTION.with_target(15),)),
        *ALWAYS_ON_CASES,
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

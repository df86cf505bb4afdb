"""The runs of a benchmark set, their estimated costs, and their division into shards."""

import dataclasses
import json
import re
import tomllib
from pathlib import Path

from bench.case import SCENARIO_DIRECTORY, Case, Command

SIMULATED_NODE_MIB = 0.17
NODE_PROCESS_MIB = 10
# Low power takes about this many times longer to simulate.
LOW_POWER_COST_FACTOR = 4
# A cold start costs as much as this many seconds of steady state.
COLD_START_COST_S = 300
# The simulator uses one thread for a smaller field.
MIN_DIVIDED_NODE_COUNT = 5000
LIFETIME_SIMULATION_COUNT = 50
LIFETIME_CONCURRENT_SIMULATION_COUNT = 5
# In simulated seconds of one always-on node.
CAMPAIGN_COST = 4e7
CAMPAIGN_MEMORY_MIB = 500
# What 8 cores simulate in each second that a mesh of processes occupies the machine.
REAL_SECOND_COST = 8e5


@dataclasses.dataclass(frozen=True)
class Program:
    path: Path
    output_directory: Path
    # A baseline may refuse a case, because it is older.
    is_baseline: bool = False
    # None stands for all.
    known_attacks: list[str] | None = None

    def adapt_scenario(self, text: str) -> str:
        def filter_attacks(match: re.Match[str]) -> str:
            attacks = tomllib.loads(match[0])["attacks"]
            known_attacks = self.known_attacks or attacks
            return f"attacks = {json.dumps([name for name in attacks if name in known_attacks])}"

        return re.sub(r"(?m)^attacks = \[[^]]*\]", filter_attacks, text)


class Job:
    """One case with one seed and one program."""

    def __init__(self, case: Case, seed: int, program: Program) -> None:
        self.case = case
        self.seed = seed
        self.program = program
        self.scenario_text = ""
        self.roster_path: Path | None = None
        self.memory_mib: float = CAMPAIGN_MEMORY_MIB
        self.relative_cost = CAMPAIGN_COST
        self.is_parallel = False
        if case.command != Command.CAMPAIGN:
            self.load_scenario()

    def load_scenario(self) -> None:
        self.scenario_text = self.program.adapt_scenario(self.case.render_scenario())
        scenario = tomllib.loads(self.scenario_text)
        field = scenario["field"]
        self.roster_path = SCENARIO_DIRECTORY / field["roster"] if "roster" in field else None
        node_count: int = field.get("node_count", len(field.get("nodes", [])))
        if self.roster_path:
            node_count = self.roster_path.read_text().count("\n")
        node_mib = NODE_PROCESS_MIB if self.case.command == Command.CLUSTER else SIMULATED_NODE_MIB
        self.memory_mib = node_count * node_mib
        self.is_parallel = node_count >= MIN_DIVIDED_NODE_COUNT and field.get("pump_count") != 1
        cost_s = COLD_START_COST_S + scenario["warmup_s"] + scenario["duration_s"]
        self.relative_cost = node_count * cost_s
        if scenario.get("radio", {}).get("power") != "always_on":
            self.relative_cost *= LOW_POWER_COST_FACTOR
        if self.case.command == Command.CLUSTER:
            self.relative_cost = (cost_s - COLD_START_COST_S) * REAL_SECOND_COST
        if self.case.command == Command.LIFETIME:
            self.relative_cost *= LIFETIME_SIMULATION_COUNT
            self.memory_mib *= LIFETIME_CONCURRENT_SIMULATION_COUNT
            self.is_parallel = True

    def format_label(self) -> str:
        return f"{self.case.name} {self.seed}{' baseline' if self.program.is_baseline else ''}"


def plan_jobs(
    cases: list[Case], seeds: range, programs: list[Program], shard_index: int, shard_count: int
) -> list[Job]:
    """Returns the jobs of one shard, the most expensive first. The programs alternate."""
    groups = [
        [Job(case, seed, program) for program in programs]
        for case in cases
        for seed in seeds[: case.max_seed_count]
    ]
    shards: list[list[Job]] = [[] for _ in range(shard_count)]
    for group in sorted(groups, key=lambda jobs: -jobs[0].relative_cost):
        min(shards, key=lambda shard: sum(job.relative_cost for job in shard)).extend(group)
    return shards[shard_index]

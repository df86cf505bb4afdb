"""The run step: executes cases in parallel, within the machine's cores and memory."""

import concurrent.futures
import dataclasses
import hashlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from bench.case import SCENARIO_DIRECTORY, Case, Command
from bench.figures import Report
from bench.results import Result, read_result, write_result

SIMULATED_NODE_MIB = 0.15
NODE_PROCESS_MIB = 10
# Low power takes about this many times longer to simulate.
LOW_POWER_COST_FACTOR = 4
LIFETIME_SIMULATION_COUNT = 50
# The limit of `fieldmesh sim --threads`.
MAX_THREAD_COUNT = 32
MAX_STORED_VIOLATION_COUNT = 100
# Seed N of the random campaign runs this many scenarios, from N times this number on.
CAMPAIGN_SCENARIO_COUNT = 100
# In simulated seconds of one always-on node.
CAMPAIGN_COST = 4e7
CAMPAIGN_MEMORY_MIB = 500


@dataclasses.dataclass(frozen=True)
class RunSettings:
    program: Path
    output_directory: Path
    max_job_count: int
    memory_mib: int
    timeout_s: float


class Job:
    """One case with one seed."""

    def __init__(self, case: Case, seed: int) -> None:
        self.case = case
        self.seed = seed
        self.scenario_text = ""
        self.roster_path: Path | None = None
        self.memory_mib: float = CAMPAIGN_MEMORY_MIB
        self.relative_cost = CAMPAIGN_COST
        if case.command != Command.CAMPAIGN:
            self.load_scenario()

    def load_scenario(self) -> None:
        self.scenario_text = self.case.render_scenario()
        scenario = tomllib.loads(self.scenario_text)
        field = scenario["field"]
        self.roster_path = SCENARIO_DIRECTORY / field["roster"] if "roster" in field else None
        node_count: int = field.get("node_count", len(field.get("nodes", [])))
        if self.roster_path:
            node_count = self.roster_path.read_text().count("\n")
        node_mib = NODE_PROCESS_MIB if self.case.command == Command.CLUSTER else SIMULATED_NODE_MIB
        self.memory_mib = node_count * node_mib
        self.relative_cost = node_count * (scenario["warmup_s"] + scenario["duration_s"])
        if scenario.get("radio", {}).get("power") != "always_on":
            self.relative_cost *= LOW_POWER_COST_FACTOR
        if self.case.command == Command.LIFETIME:
            self.relative_cost *= LIFETIME_SIMULATION_COUNT


def plan_jobs(cases: list[Case], seeds: range, shard_index: int, shard_count: int) -> list[Job]:
    """Returns the jobs of one shard, the most expensive first."""
    jobs = [Job(case, seed) for case in cases for seed in seeds[: case.max_seed_count]]
    shards: list[list[Job]] = [[] for _ in range(shard_count)]
    for job in sorted(jobs, key=lambda job: -job.relative_cost):
        min(shards, key=lambda shard: sum(member.relative_cost for member in shard)).append(job)
    return shards[shard_index]


def measure_available_memory_mib() -> int:
    return int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0]) // 1024


def choose_thread_count(job: Job, job_count: int, settings: RunSettings) -> int:
    """A job uses a core twice as efficiently as a thread, so threads get only the idle cores."""
    concurrent_count = min(job_count, settings.max_job_count, settings.memory_mib // job.memory_mib)
    spare_count = len(os.sched_getaffinity(0)) // max(int(concurrent_count), 1)
    return min(max(spare_count, 1), MAX_THREAD_COUNT)


def run_program(arguments: list[str], settings: RunSettings) -> Report:
    process = subprocess.run(
        [settings.program, *arguments], capture_output=True, text=True, timeout=settings.timeout_s
    )
    # Exit code 1 with a report is a violation, which the summary shows.
    report: Report = json.loads(process.stdout or "{}") if process.returncode in (0, 1) else {}
    if "wall_time_s" not in report:
        output = (process.stdout + process.stderr).strip()
        raise subprocess.SubprocessError(f"exit code {process.returncode}: {output[-500:]}")
    return report


def run_campaign(job: Job, settings: RunSettings) -> Report:
    start_time = time.monotonic()
    failed_checks_by_seed = {}
    for seed in range(job.seed * CAMPAIGN_SCENARIO_COUNT, (job.seed + 1) * CAMPAIGN_SCENARIO_COUNT):
        try:
            report = run_program([*job.case.command.value, str(seed), "--json"], settings)
            failed_checks = list(report["violation_counts"])
        except subprocess.SubprocessError:
            failed_checks = ["crash or timeout"]
        if failed_checks:
            failed_checks_by_seed[str(seed)] = failed_checks
    return {
        "scenario_count": CAMPAIGN_SCENARIO_COUNT,
        "failed_checks_by_seed": failed_checks_by_seed,
        "wall_time_s": time.monotonic() - start_time,
    }


def run_scenario(job: Job, thread_count: int, settings: RunSettings) -> Report:
    """Returns the report without its lists of sites."""
    if job.case.command == Command.CAMPAIGN:
        return run_campaign(job, settings)
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory) / f"{job.case.name}.toml"
        scenario_path.write_text(job.scenario_text)
        if job.roster_path:
            shutil.copy(job.roster_path, directory)
        arguments = [*job.case.command.value, str(scenario_path), "--seed", str(job.seed), "--json"]
        arguments += job.case.arguments
        if not job.case.runs_alone:
            arguments += ["--threads", str(thread_count)]
        report = run_program(arguments, settings)
    del report["unreachable_sites"]
    del report.get("violations", [])[MAX_STORED_VIOLATION_COUNT:]
    report.get("energy", {}).pop("under_five_years", None)
    return report


def compute_program_digest(program: Path) -> str:
    """Covers the programs that `program` starts, which are beside it and extend its name."""
    digest = hashlib.sha256(program.read_bytes())
    for path in sorted(program.parent.glob(f"{program.name}[d-]*")):
        digest.update(path.read_bytes())
    return digest.hexdigest()


def run_job(job: Job, thread_count: int, settings: RunSettings) -> Result:
    """Reuses a stored report of the same program, scenario and seed."""
    path = settings.output_directory / f"{job.case.name}.{job.seed}.result.json"
    result = Result(
        job.case.name,
        job.seed,
        compute_program_digest(settings.program),
        hashlib.sha256(job.scenario_text.encode()).hexdigest(),
    )
    if path.exists():
        stored = read_result(path)
        if dataclasses.replace(stored, report=None) == result:
            return stored
    try:
        result.report = run_scenario(job, thread_count, settings)
    except subprocess.TimeoutExpired:
        result.error = f"timeout after {settings.timeout_s} s"
    except subprocess.SubprocessError as error:
        result.error = str(error)
    write_result(path, result)
    return result


def can_start(job: Job, running_jobs: list[Job], settings: RunSettings) -> bool:
    """A job that exceeds the memory limit runs alone."""
    jobs = [job, *running_jobs]
    return not running_jobs or (
        len(jobs) <= settings.max_job_count
        and sum(member.memory_mib for member in jobs) <= settings.memory_mib
        and not any(member.case.runs_alone for member in jobs)
    )


def describe_outcome(result: Result) -> str:
    if result.report is None:
        return f"FAILED, {result.error}"
    violations = result.report.get("violation_counts") or result.report.get("failed_checks_by_seed")
    return f"{result.report['wall_time_s']:.0f} s, violations: {violations or 'none'}"


def run_jobs(jobs: list[Job], settings: RunSettings) -> list[Result]:
    settings.output_directory.mkdir(parents=True, exist_ok=True)
    pending_jobs = list(jobs)
    running: dict[concurrent.futures.Future[Result], Job] = {}
    results: list[Result] = []
    with concurrent.futures.ThreadPoolExecutor(settings.max_job_count) as executor:
        while pending_jobs or running:
            for job in list(pending_jobs):
                if can_start(job, list(running.values()), settings):
                    pending_jobs.remove(job)
                    thread_count = choose_thread_count(job, len(jobs) - len(results), settings)
                    running[executor.submit(run_job, job, thread_count, settings)] = job
            future = next(concurrent.futures.as_completed(running))
            job = running.pop(future)
            results.append(future.result())
            progress = f"[{len(results)}/{len(jobs)}] {job.case.name}, seed {job.seed}"
            print(f"{progress}: {describe_outcome(results[-1])}", flush=True)
    return results

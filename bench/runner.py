"""The run step: executes cases in parallel, within the machine's cores and memory."""

import concurrent.futures
import dataclasses
import hashlib
import json
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from subprocess import PIPE

from bench.case import Command
from bench.cores import CoreAllocator
from bench.figures import Report
from bench.jobs import Job
from bench.results import Result, read_result, write_result

# The limit of `fieldmesh sim --threads`.
MAX_THREAD_COUNT = 32
MAX_STORED_VIOLATION_COUNT = 100
# Seed N of the random campaign runs this many scenarios, from N times this number on.
CAMPAIGN_SCENARIO_COUNT = 100


@dataclasses.dataclass(frozen=True)
class RunSettings:
    max_job_count: int
    memory_mib: int
    timeout_s: float
    core_allocator: CoreAllocator = dataclasses.field(default_factory=CoreAllocator)


def measure_available_memory_mib() -> int:
    return int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0]) // 1024


def run_program(job: Job, arguments: list[str], settings: RunSettings) -> Report:
    command = [str(job.program.path), *job.case.command.value, *arguments, "--json"]
    weight = job.relative_cost if job.is_parallel else 0
    with (
        subprocess.Popen(command, stdout=PIPE, stderr=PIPE, text=True) as process,
        settings.core_allocator.share_cores(process.pid, weight),
    ):
        try:
            stdout, stderr = process.communicate(timeout=settings.timeout_s)
        finally:
            process.kill()
    # Exit code 1 with a report is a violation, which the summary shows.
    report: Report = json.loads(stdout or "{}") if process.returncode in (0, 1) else {}
    if "wall_time_s" not in report:
        output = (stdout + stderr).strip()
        raise subprocess.SubprocessError(f"exit code {process.returncode}: {output[-500:]}")
    return report


def run_campaign(job: Job, settings: RunSettings) -> Report:
    start_time = time.monotonic()
    failed_checks_by_seed = {}
    for seed in range(job.seed * CAMPAIGN_SCENARIO_COUNT, (job.seed + 1) * CAMPAIGN_SCENARIO_COUNT):
        try:
            report = run_program(job, [str(seed)], settings)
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


def run_scenario(job: Job, settings: RunSettings) -> Report:
    """Returns the report without its lists of sites."""
    if job.case.command == Command.CAMPAIGN:
        return run_campaign(job, settings)
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory) / f"{job.case.name}.toml"
        scenario_path.write_text(job.scenario_text)
        if job.roster_path:
            shutil.copy(job.roster_path, directory)
        arguments = [str(scenario_path), "--seed", str(job.seed), *job.case.arguments]
        if not job.case.runs_alone:
            # The default would be the size of the run's first share of the cores.
            thread_count = min(len(settings.core_allocator.cores), MAX_THREAD_COUNT)
            arguments += ["--threads", str(thread_count)]
        report = run_program(job, arguments, settings)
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


def run_job(job: Job, settings: RunSettings) -> Result:
    """Reuses a stored report of the same program, scenario and seed."""
    job.program.output_directory.mkdir(parents=True, exist_ok=True)
    path = job.program.output_directory / f"{job.case.name}.{job.seed}.result.json"
    result = Result(
        job.case.name,
        job.seed,
        compute_program_digest(job.program.path),
        hashlib.sha256(job.scenario_text.encode()).hexdigest(),
    )
    if path.exists():
        stored = read_result(path)
        if dataclasses.replace(stored, report=None) == result:
            return stored
    try:
        result.report = run_scenario(job, settings)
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


def has_failed(job: Job, result: Result) -> bool:
    is_refused = str(result.error).startswith("exit code 2:")
    return result.error is not None and not (job.program.is_baseline and is_refused)


def run_jobs(jobs: list[Job], settings: RunSettings) -> int:
    """Returns the number of runs that failed."""
    pending_jobs = list(jobs)
    running: dict[concurrent.futures.Future[Result], Job] = {}
    failure_count = 0
    with concurrent.futures.ThreadPoolExecutor(settings.max_job_count) as executor:
        while pending_jobs or running:
            for job in list(pending_jobs):
                if can_start(job, list(running.values()), settings):
                    pending_jobs.remove(job)
                    running[executor.submit(run_job, job, settings)] = job
            future = next(concurrent.futures.as_completed(running))
            job = running.pop(future)
            failure_count += has_failed(job, future.result())
            progress = f"[{len(jobs) - len(pending_jobs) - len(running)}/{len(jobs)}]"
            outcome = describe_outcome(future.result())
            print(f"{progress} {job.format_label()}: {outcome}", flush=True)
    return failure_count

"""The run and summary steps of `make bench`."""

import json
import os
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest
from conftest import REPOSITORY_ROOT

CASE = "standin_full_load"


def run_bench(*arguments, expected_status=0):
    command = [sys.executable, "-m", "bench", *map(str, arguments)]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr


@pytest.fixture(scope="module")
def result_path(bin_directory, tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("bench")
    program = bin_directory / "fieldmesh"
    run_bench("run", CASE, "--seeds", 1, "--program", program, "--output", directory)
    return directory / f"{CASE}.1.result.json"


def write_variant(result_path, directory, case, seed, latency_s):
    result = json.loads(result_path.read_text()) | {"case": case, "seed": seed}
    result["report"]["readings"]["latency_s"]["p99"] = latency_s
    directory.mkdir(exist_ok=True)
    (directory / f"{case}.{seed}.result.json").write_text(json.dumps(result))


def test_shards_partition_the_jobs():
    shards = [run_bench("run", "--dry-run", "--shard", f"{index}/3") for index in range(3)]
    expected_jobs = run_bench("run", "--dry-run").splitlines()
    assert all(shards)
    assert sorted("".join(shards).splitlines()) == sorted(expected_jobs)


def test_second_run_reuses_the_result(result_path, bin_directory):
    modification_time = result_path.stat().st_mtime_ns
    program = bin_directory / "fieldmesh"
    run_bench("run", CASE, "--seeds", 1, "--program", program, "--output", result_path.parent)
    assert result_path.stat().st_mtime_ns == modification_time


@pytest.mark.parametrize("case, job_count", [(CASE, 1), (CASE, 64), ("simulator_cost", 64)])
def test_threads_get_the_cores_that_jobs_leave_idle(tmp_path, case, job_count):
    program = tmp_path / "fieldmesh"
    program.write_text('#!/bin/sh\necho "$@" >&2\n')
    program.chmod(0o755)
    options = ["--seeds", "1-64", "--jobs", job_count, "--program", program, "--output", tmp_path]
    run_bench("run", case, *options, "--memory-mib", 1_000_000, expected_status=1)
    arguments = json.loads((tmp_path / f"{case}.1.result.json").read_text())["error"]
    thread_count = min(max(len(os.sched_getaffinity(0)) // job_count, 1), 32)
    assert arguments.endswith(f"--threads {thread_count}" if case == CASE else "--json")


def test_summary_compares_the_worst_seed_with_the_target(result_path, tmp_path):
    directories = [tmp_path / str(seed) for seed in range(3)]
    for seed, latency_s in enumerate([1, 7, 2]):
        write_variant(result_path, directories[seed], "double_load", seed, latency_s)
    summary = run_bench("summarize", *directories, result_path.parent, "--output", tmp_path)
    assert "| `double_load` | 3 of 3 | Reading p99 (s) | 2 | 7 | ≤ 5 | **no** |" in summary
    assert ElementTree.parse(tmp_path / "adoption.svg").getroot().tag.endswith("svg")


def test_summary_shows_the_baseline_beside_each_figure(result_path, tmp_path):
    write_variant(result_path, tmp_path / "new", "double_load", 1, 2)
    write_variant(result_path, tmp_path / "old", "double_load", 1, 9)
    options = ["--baseline", tmp_path / "old", "--output", tmp_path]
    summary = run_bench("summarize", tmp_path / "new", *options)
    assert "| Reading p99 (s) | 2 | 2 | 9 | 9 | ≤ 5 | yes |" in summary


def test_increase_is_relative_to_the_control_of_the_same_seed(result_path, tmp_path):
    def summarize_with_result(case, seed, current_ma):
        result = json.loads(result_path.read_text()) | {"case": case, "seed": seed}
        result["report"]["energy"]["near_thief_current_ma"]["beyond_three_hops"]["p50"] = current_ma
        (tmp_path / f"{case}.{seed}.result.json").write_text(json.dumps(result))
        return run_bench("summarize", tmp_path, "--output", tmp_path)

    summarize_with_result("revoked_thief", 1, 0.125)
    assert "|  |  | ≤ 0.01 | **no** |" in summarize_with_result("revoked_thief_passive", 2, 0.125)
    assert "| 0.005 | ≤ 0.01 | yes |" in summarize_with_result("revoked_thief_passive", 1, 0.12)


def test_campaign_counts_failed_scenarios_by_kind(tmp_path):
    program = tmp_path / "fieldmesh"
    program.write_text("""#!/bin/sh
        case $3 in 150) exit 3;; *07) counts='"traffic_flows": 4';; esac
        echo '{"wall_time_s": 0, "violation_counts": {'$counts'}}'""")
    program.chmod(0o755)
    run_bench("run", "Campaign", "--seeds", "1-2", "--program", program, "--output", tmp_path)
    summary = run_bench("summarize", tmp_path, "--output", tmp_path)
    assert "or a crash (total) |  | 1 | ≤ 0 | **no** |" in summary
    assert "20,000) |  | 2 | ≤ 2 | yes |" in summary
    assert "| `--random 207` | traffic_flows |" in summary


def test_sustainable_load_ends_at_the_first_missed_target(result_path, tmp_path):
    for load, latency_s in {111: 1, 167: 4, 222: 9, 250: 1}.items():
        write_variant(result_path, tmp_path, f"load_gfsk-2m_always_on_{load}", 1, latency_s)
    assert "| gfsk-2m | 167 |\n" in run_bench("summarize", tmp_path, "--output", tmp_path)
    assert (tmp_path / "latency.svg").exists()


def test_failed_run_misses_every_target(tmp_path):
    options = ["--seeds", 1, "--program", "/bin/false", "--output", tmp_path]
    run_bench("run", CASE, *options, expected_status=1)
    summary = run_bench("summarize", tmp_path, "--output", tmp_path)
    assert "| 0 of 1 |" in summary and "exit code 1" in summary and "| yes |" not in summary


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["run", "unknown"], "no case matches 'unknown'"),
        (["run", "--shard", "3/3"], "0 <= I < N"),
        (["run", "--seeds", "5-1"], "ascending"),
        (["summarize", "docs"], "contains no"),
    ],
)
def test_bad_input_is_refused(arguments, expected_message):
    assert expected_message in run_bench(*arguments, expected_status=2)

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


def write_program(path, body):
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)
    return path


def test_running_job_gets_the_cores_of_a_finished_one(tmp_path):
    core_count = len(os.sched_getaffinity(0))
    # Seed 1 ends once seed 2 has seen its own share, and seed 2 once it has every core.
    program = write_program(tmp_path / "fieldmesh", f"""
        cd {tmp_path}
        [ "$5 $6" = "--threads {min(core_count, 32)}" ] || exit 3
        count_cores() {{ env -i nproc; }}
        if [ $4 = 1 ]; then
          until [ -f shared ]; do sleep 0.05; done
        else
          until [ $(count_cores) -le {(core_count + 1) // 2} ]; do sleep 0.05; done
          touch shared
          until [ $(count_cores) = {core_count} ]; do sleep 0.05; done
        fi
        echo '{{"wall_time_s": 0, "unreachable_sites": []}}'""")
    options = ["--seeds", "1-2", "--jobs", 2, "--memory-mib", 1_000_000, "--timeout", 60]
    run_bench("run", "full_40000", *options, "--program", program, "--output", tmp_path)


def test_programs_alternate_and_the_baseline_gets_only_its_attacks(tmp_path):
    body = f"""echo $(basename $0) $4 $(grep -o -e '"replay"' -e false_wake $2) >> {tmp_path}/log
        echo '{{"wall_time_s": 0, "unreachable_sites": []}}'"""
    run_bench(
        *("run", "rotation_racing_thief", "--seeds", "1-2", "--jobs", 1),
        *("--program", write_program(tmp_path / "new", body), "--output", tmp_path / "results"),
        *("--baseline-program", write_program(tmp_path / "old", body)),
        *("--baseline-attacks", "replay,sinkhole"),
    )
    assert (tmp_path / "log").read_text().splitlines() == [
        'new 1 "replay" false_wake', 'old 1 "replay"', 'new 2 "replay" false_wake', 'old 2 "replay"'
    ]
    for name in ("results", "results-baseline"):
        assert len(list((tmp_path / name).glob("*.result.json"))) == 2


@pytest.mark.parametrize("baseline_status, expected_status", [(2, 0), (3, 1)])
def test_baseline_may_refuse_a_case_but_not_crash(tmp_path, baseline_status, expected_status):
    body = """echo '{"wall_time_s": 0, "unreachable_sites": []}'"""
    run_bench(
        *("run", CASE, "--seeds", 1, "--output", tmp_path / "results"),
        *("--program", write_program(tmp_path / "new", body)),
        *("--baseline-program", write_program(tmp_path / "old", f"exit {baseline_status}")),
        expected_status=expected_status,
    )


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
        (["run", "--baseline-attacks", "jam"], "expected some of replay,"),
        (["run", "--baseline-attacks", "replay"], "needs --baseline-program"),
        (["summarize", "docs"], "contains no"),
    ],
)
def test_bad_input_is_refused(arguments, expected_message):
    assert expected_message in run_bench(*arguments, expected_status=2)

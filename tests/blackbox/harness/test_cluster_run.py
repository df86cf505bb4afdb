"""`fieldmesh cluster run` and `fieldmesh demo`."""

import os
import re
import signal
from pathlib import Path

import pytest
from support.cluster_support import (
    NODE_COUNT,
    find_events,
    find_processes,
    read_report,
    start_fieldmesh,
    write_scenario,
)
from support.local_mesh import wait_until


def test_run_executes_each_action(run_fieldmesh, tmp_path):
    scenario = write_scenario(
        tmp_path,
        'at_s = 1, action = "snapshot", nodes = [1, 4]',
        'at_s = 1.5, action = "partition", nodes = [6]',
        'at_s = 1.5, action = "pause", nodes = [7]',
        'at_s = 2, action = "revoke", nodes = [8], via = [2, 3]',
        'at_s = 2, action = "kill", nodes = [3]',
        'at_s = 3, action = "set_loss", loss = 0.1',
        'at_s = 5, action = "restart", nodes = [3], disk = "keep"',
        'at_s = 5, action = "restart", nodes = [1, 4], disk = "snapshot"',
        'at_s = 5, action = "restart", nodes = [5], disk = "empty"',
        'at_s = 5, action = "resume", nodes = [7]',
        'at_s = 5, action = "heal"',
        duration_s=7,
    )
    output = tmp_path / ("longer than a socket address " * 5)
    run_fieldmesh("cluster", "run", scenario, "--output", output, "--pcap", timeout=180)

    def get_epochs_after_5_s(node):
        events = find_events(output, "epoch", node=node)
        return [event["epoch"] for event in events if event["t"] > 5]

    assert get_epochs_after_5_s(3)[0] == 1
    for node in (1, 4, 5):
        assert get_epochs_after_5_s(node)[:2] == [0, 1]
    for node in (6, 7):
        assert find_events(output, "epoch", node=node, epoch=1)[0]["t"] > 5
    assert not find_events(output, "epoch", node=8, epoch=1)
    report = read_report(output)
    assert report["violations"] == []
    assert report["readings"]["acked"] > 0 and report["commands"]["acked"] > 0
    assert report["processes"]["controller_peak_rss_mib"] > 0
    assert report["medium"]["datagram_count"] > 0
    assert (output / "air.pcap").stat().st_size > 16 * report["radio"]["frame_count"]
    assert not list(output.glob("mesh-*"))
    assert not find_processes(output)


def test_restore_from_before_a_restart_delivers_nothing_twice(run_fieldmesh, tmp_path):
    directory = Path(__file__).parents[2] / "promise_check/scenarios"
    scenario = directory / "restore_after_restart.toml"
    run_fieldmesh("cluster", "run", scenario, "--output", tmp_path, timeout=180)
    times = [event["t"] for event in find_events(tmp_path, "deliver", node=2)]
    assert min(times) < 4 and max(times) > 12
    assert any(6 < time < 12 for time in times)


def test_thief_attacks_across_a_restart_and_stays_locked_out(run_fieldmesh, tmp_path):
    scenario = write_scenario(
        tmp_path,
        'at_s = 1, action = "steal", nodes = [8], attacks = ["replay", "request_key"]',
        'at_s = 3, action = "revoke", nodes = [8], via = [2]',
        'at_s = 4, action = "restart", nodes = [8], disk = "keep"',
        duration_s=7,
    )
    run_fieldmesh("cluster", "run", scenario, "--output", tmp_path, timeout=180)
    report = read_report(tmp_path)
    assert report["attack_attempts"]["replay"] > 0
    assert report["attack_attempts"]["request_key"] > 0
    assert report["secrecy"]["trials"]["tried"] > 0
    assert not find_events(tmp_path, "epoch", node=8, epoch=1)


def test_rotation_succeeds_under_the_attacks_on_it(run_fieldmesh, tmp_path):
    attacks = ["replay_order", "grind_key", "stall_fetch", "race_order", "false_wake"]
    scenario = write_scenario(
        tmp_path,
        'at_s = 0, action = "rotate", via = [2]',
        f'at_s = 1, action = "steal", nodes = [8], attacks = {attacks}',
        'at_s = 12, action = "revoke", nodes = [8], via = [2]',
        duration_s=16,
    )
    run_fieldmesh("cluster", "run", scenario, "--output", tmp_path, timeout=180)
    attempt_counts = read_report(tmp_path)["attack_attempts"]
    assert all(attempt_counts[attack] > 0 for attack in attacks), attempt_counts
    assert not find_events(tmp_path, "epoch", node=8, epoch=2)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_node_outlives_the_harness(bin_directory, tmp_path, signal_number):
    scenario = write_scenario(tmp_path, duration_s=600)
    output = tmp_path / "output"
    with start_fieldmesh(bin_directory, "cluster", "run", scenario, "--output", output) as harness:
        wait_until(lambda: len(list(output.glob("mesh-*/nodes/*/node.sock"))) == NODE_COUNT)
        assert len(find_processes(output / "mesh-")) == NODE_COUNT
        harness.send_signal(signal_number)
        assert harness.wait(timeout=60) != 0
    wait_until(lambda: not find_processes(output))


def test_crash_of_a_node_is_a_violation(bin_directory, tmp_path):
    scenario = write_scenario(tmp_path, duration_s=2, drain_s=0)
    with start_fieldmesh(bin_directory, "cluster", "run", scenario, "-o", tmp_path) as harness:
        [socket_path] = wait_until(lambda: list(tmp_path.glob("mesh-*/nodes/5/node.sock")))
        [process_id] = find_processes(socket_path.parent)
        os.kill(process_id, signal.SIGKILL)
        assert harness.wait(timeout=60) == 1
    violations = read_report(tmp_path)["violations"]
    assert [entry["node"] for entry in violations if entry["check"] == "process_crash"] == [5]
    assert list(tmp_path.glob("mesh-*/logs/5.log"))


def test_simulator_only_event_is_refused(run_fieldmesh, tmp_path):
    scenario = write_scenario(tmp_path, 'at_s = 1, action = "fill_disk", nodes = [2]', duration_s=2)
    assert "fieldmesh sim" in run_fieldmesh("cluster", "run", scenario, expected_status=2).stderr


def test_too_many_processes_are_refused(run_fieldmesh, tmp_path):
    scenario = tmp_path / "large.toml"
    scenario.write_text("field = { node_count = 5000, width_m = 9000, height_m = 9000 }")
    assert "5000 nodes" in run_fieldmesh("cluster", "run", scenario, expected_status=2).stderr


def test_demo_prints_plain_text_to_a_pipe(run_fieldmesh):
    text = run_fieldmesh("demo", "--node-count", 10, "--duration", 10, timeout=180).stdout
    assert "9 of 9 nodes" in text
    assert re.search(r"pump 1 has key \w{16} for epoch 1", text)
    assert not re.search(r"controller \d+ has key \w+ for epoch 1", text)
    assert re.search(r"VALVE of controller \d+ is open", text)
    assert re.search(r"afterwards: [1-9]\d*; delivered: 0", text)
    assert "every promise held" in text
    assert "\x1b" not in text

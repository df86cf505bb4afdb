"""`fieldmesh cluster medium`, `host` and `merge`, on loopback."""

import json
import socket
import time
from contextlib import ExitStack

from support.cluster_support import (
    find_events,
    find_processes,
    read_report,
    start_fieldmesh,
    write_scenario,
)
from support.local_mesh import find_free_port, wait_until


def test_host_rejoins_after_power_loss(bin_directory, run_fieldmesh, tmp_path):
    scenario = write_scenario(
        tmp_path,
        'at_s = 0, action = "revoke", nodes = [8], via = [2]',
        'at_s = 2, action = "restart", nodes = [4], disk = "empty"',
        duration_s=10,
        drain_s=5,
    )
    address = f"127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"
    common = [scenario, "--start-time", int(time.time()) + 2]
    medium_record = tmp_path / "medium.json"
    records = [tmp_path / f"{index}.jsonl" for index in range(2)]

    with ExitStack() as processes:

        def start_participant(*arguments):
            return processes.enter_context(start_fieldmesh(bin_directory, "cluster", *arguments))

        def start_host(index):
            share = ["--host-index", index, "--host-count", 2, "--medium", address]
            files = ["--directory", tmp_path / f"host{index}", "--record", records[index]]
            return start_participant("host", *common, *share, *files)

        medium_options = ["--listen", address, "--record", medium_record]
        medium = start_participant("medium", *common, *medium_options)
        pump_host, other_host = start_host(0), start_host(1)
        wait_until(lambda: records[0].exists() and records[0].read_text().count('"inbox"') > 20)
        pump_host.kill()
        wait_until(lambda: not find_processes(tmp_path / "host0"))
        with records[0].open("a") as record:
            record.write('{"time_us":12')  # A torn write.
        # The other host restarts node 4 during the outage, which must add no second kill.
        wait_until(lambda: '"type":"stop"' in records[1].read_text())
        for process in (start_host(0), other_host, medium):
            assert process.wait(timeout=120) == 0

    output = tmp_path / "output"
    merge = ["cluster", "merge", scenario, medium_record]
    run_fieldmesh(*merge, *records, "--output", output)
    [kill] = find_events(output, "fault", action="kill", nodes=[1, 3, 5, 7])
    [restart] = find_events(output, "fault", action="restart", nodes=[1, 3, 5, 7])
    delivery_times = [event["t"] for event in find_events(output, "deliver", node=1)]
    assert min(delivery_times) < kill["t"] < restart["t"] < max(delivery_times)
    assert read_report(output)["hosts"]["count"] == 2

    assert "each host once" in run_fieldmesh(*merge, records[0], expected_status=2).stderr
    assert "--seed" in run_fieldmesh(*merge, *records, "--seed", 9, expected_status=2).stderr

    # The record of a pump that delivered each message twice must fail the check.
    lines = records[0].read_text().splitlines(keepends=True)
    records[0].write_text("".join(line * (2 if '"inbox"' in line else 1) for line in lines))
    assert "exactly_once" in run_fieldmesh(*merge, *records, expected_status=1).stdout

    # So must a delivery at -1 s. Sends start at 0 s, and the clock tolerance is 0.1 s.
    index = next(index for index, line in enumerate(lines) if '"inbox"' in line)
    lines[index] = json.dumps(json.loads(lines[index]) | {"time_us": -1_000_000}) + "\n"
    records[0].write_text("".join(lines))
    assert "was never sent" in run_fieldmesh(*merge, *records, expected_status=1).stdout


def test_start_time_of_an_ended_run_is_refused(run_fieldmesh, tmp_path):
    scenario = write_scenario(tmp_path, duration_s=1)
    options = ["--start-time", 1000, "--listen", "127.0.0.1:0", "--record", tmp_path / "record"]
    result = run_fieldmesh("cluster", "medium", scenario, *options, expected_status=2)
    assert "already ended" in result.stderr


def test_restore_after_power_loss_is_checked_against_the_snapshot(
    bin_directory, run_fieldmesh, tmp_path
):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        """
        warmup_s = 3
        duration_s = 12
        drain_s = 10
        field.nodes = [[1, "pump", 0, 0], [2, "controller", 50, 0, 1], [3, "controller", 0, 50, 1]]
        traffic.commands_per_s = 8
        event = [
            { at_s = 3, action = "snapshot", nodes = [2, 3] },
            { at_s = 10, action = "restart", nodes = [2, 3], disk = "snapshot" },
        ]
        """
    )
    address = f"127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"
    common = [scenario, "--start-time", int(time.time()) + 2]
    directory, record, medium_record = (tmp_path / name for name in ("host", "record", "medium"))
    medium_options = ["medium", *common, "--listen", address, "--record", medium_record]
    host_options = ["host", *common, "--host-index", 0, "--host-count", 1, "--medium", address]
    host_options += ["--directory", directory, "--record", record]
    with start_fieldmesh(bin_directory, "cluster", *medium_options) as medium:
        with start_fieldmesh(bin_directory, "cluster", *host_options):
            wait_until(lambda: record.exists() and '"step_count":1' in record.read_text())
        wait_until(lambda: not find_processes(directory))
        (directory / "snapshots/3/flash.bin").unlink()
        run_fieldmesh("cluster", *host_options, timeout=120)
        assert medium.wait(timeout=120) == 0

    output = tmp_path / "output"
    merge = ["cluster", "merge", scenario, medium_record, record, "--output", output]
    run_fieldmesh(*merge, expected_status=1)
    # Node 2's client read in a boot that its snapshot does not know.
    [boot] = find_events(output, "fault", action="restart", nodes=[1, 2, 3])
    assert any(boot["t"] < event["t"] < 10 for event in find_events(output, "deliver", node=2))
    violations = {(entry["check"], entry["node"]) for entry in read_report(output)["violations"]}
    assert violations == {("inbox_durable", 3)}

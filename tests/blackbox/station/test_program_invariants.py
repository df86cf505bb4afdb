"""A run undoes no close, reports each dry valve, and stops at once. No start is hidden."""

import json
import signal
import sqlite3
import time
from contextlib import closing

import pytest
from station import test_programs
from station.test_programs import restart_pump, wait_for_finished_run
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, pause_process, wait_until
from support.program_support import list_results, make_definition
from support.wall_clock import DAY_S, FakeClock

logs = test_programs.logs


@pytest.fixture
def run_program(station, run_fieldmesh):
    def run_command(*arguments, **options):
        location = ("-d", station.directory, "--sites", station.site_list_path)
        return run_fieldmesh("program", *arguments, *location, **options)

    return run_command


@pytest.fixture
def clock(logs, station):
    fake_clock = FakeClock(station)
    fake_clock.start_pump()
    station.deliver_readings(b"after the restart", source=THIEF)
    return fake_clock


def list_runs(station):
    return station.get_json("programs/runs")["runs"]


def test_cancel_and_close_under_a_slow_clock_are_not_undone(logs, station, clock, run_on_node):
    clock.start_server()
    station.post_json("programs", **make_definition(("South", 15), ("North", 10)))
    wait_until(lambda: logs.is_open(THIEF))
    station.stop_server(signal.SIGKILL)
    run_on_node(PUMP, "valve", "cancel", RELAY)
    clock.set_offset(-3600)
    run_on_node(PUMP, "valve", "close", LEAF)
    clock.set_offset(0)
    clock.start_server()
    run = wait_for_finished_run(station)
    assert list_results(run) == [(THIEF, "watered"), (RELAY, "overridden"), (LEAF, "overridden")]
    assert not logs.list_openings(RELAY) and not logs.list_openings(LEAF)


def test_earlier_close_overrides_no_run_whatever_its_date(logs, station, clock, run_on_node):
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    clock.set_offset(30 * DAY_S)
    run_on_node(PUMP, "valve", "close", THIEF, "--wait")
    clock.set_offset(0)
    clock.start_server()
    station.post_json("programs", **make_definition(("South", 10), ("North", 15)))
    wait_until(lambda: logs.is_open(THIEF))
    clock.set_offset(-600)
    assert wait_for_finished_run(station)["counts"] == {"watered": 3}


def test_commands_after_a_missed_run_do_not_hide_it(logs, station, run_program, run_on_node):
    start_time = time.time() + 4
    start = "--start", make_definition()["start"], "--time-zone=UTC"
    run_program("set", "night", *start, "--step=North:10s")
    wait_until(lambda: time.time() > start_time + 10)
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    station.update_site(LEAF, block="South")
    run_program("set", "night", *start, "--step=South:10s")
    run_program("pause", "night")
    station.start_server()
    run = wait_for_finished_run(station)
    assert run["state"] == "incomplete"
    assert list_results(run) == [(RELAY, "missed"), (LEAF, "missed")]
    wait_until(lambda: "program_incomplete" in station.get_alarms())


def test_pause_closes_a_valve_whose_other_open_has_not_run(logs, station, run_on_node):
    station.start_server()
    station.post_json("programs", **make_definition(("South", 3600)))
    wait_until(lambda: station.get_json("valves?block=South")["counts"] == {"open": 1})
    pause_process(station.mesh.nodes[THIEF])
    run_on_node(PUMP, "valve", "open", THIEF, "--duration=1m", "--expiry=2s")
    wait_until(lambda: station.get_valve_commands(THIEF)[0]["state"] == "expired")
    station.mesh.nodes[THIEF].send_signal(signal.SIGCONT)
    station.post_json("programs/pause", name="night")
    assert list_results(wait_for_finished_run(station)) == [(THIEF, "stopped")]
    wait_until(lambda: not logs.is_open(THIEF))


def test_step_back_of_the_clock_does_not_run_a_paused_start(logs, station, clock):
    clock.start_server()
    station.post_json("programs", **make_definition(("South", 3600), delay_s=600))
    station.post_json("programs/pause", name="night")
    clock.set_offset(900)
    station.post_json("programs/resume", name="night")
    # The start of this program shows that the scheduler has read each clock.
    for offset_s, name in (-3600, "first"), (900, "second"):
        clock.set_offset(offset_s)
        definition = make_definition(("North", 10), delay_s=offset_s + 3, name=name)
        station.post_json("programs", **definition)
        wait_until(lambda: station.get_json(f"programs/runs?name={name}")["runs"])
    assert station.get_json("programs/runs?name=night")["runs"] == []


def test_start_that_a_fast_clock_has_missed_runs_late(logs, station, clock):
    clock.start_server()
    station.post_json("programs", **make_definition(("South", 1800), delay_s=600))
    clock.set_offset(7200)
    assert wait_for_finished_run(station)["counts"] == {"missed": 1}
    clock.set_offset(660)
    wait_until(lambda: logs.is_open(THIEF))


def test_start_runs_in_a_new_time_zone(logs, station, clock):
    clock.start_server()
    definition = make_definition(("South", 10))
    station.post_json("programs", **definition)
    wait_for_finished_run(station)
    preview = station.post_json("programs", **definition | {"time_zone": "Etc/GMT+8"})
    assert preview["next_start_us"] / 1e6 - time.time() < 8 * 3600
    clock.set_offset(preview["next_start_us"] / 1e6 - time.time() - 2)
    wait_until(lambda: len(logs.list_openings(THIEF)) == 2)


def test_unreadable_definition_stops_no_other_program(logs, station, run_program):
    station.start_server()
    oversized = make_definition(("South", 60), name="oversized")
    oversized["steps"][0]["block"] += " " * (65_530 - len(json.dumps(oversized)))
    station.post_json("programs", 400, **oversized)
    station.post_json("programs", **make_definition(("South", 60), delay_s=600, name="damaged"))
    with closing(sqlite3.connect(station.directory / "programs.db", timeout=10)) as database:
        with database:
            database.execute("UPDATE programs SET definition = x'00' WHERE name = ?", [b"damaged"])
    station.post_json("programs", **make_definition(("North", 600)))
    wait_until(lambda: logs.is_open(RELAY))
    assert "damaged" in wait_until(lambda: station.get_alarms().get("program_failed"))
    listing = run_program("list")
    assert "night" in listing.stdout and "oversized" not in listing.stdout + listing.stderr
    assert "damaged" in listing.stderr
    run_program("delete", "damaged")
    wait_until(lambda: "program_failed" not in station.get_alarms())


def test_only_set_creates_the_file_of_the_programs(logs, station, run_program, monkeypatch):
    path = station.directory / "programs.db"
    for command in "preview", "pause", "resume", "delete", "runs":
        assert "no program" in run_program(command, "night", expected_status=1).stderr
    assert not path.exists()
    path.touch()
    assert "no schema" in run_program("list", expected_status=1).stderr
    monkeypatch.setenv("TZ", "Asia/Kathmandu")
    definition = "set", "night", "--start=22:00", "--step=South:1m"
    assert "22:00:00 +05:45" in run_program(*definition).stdout
    monkeypatch.setenv("TZ", "XYZ-3")
    assert "time_zone" in run_program(*definition, expected_status=2).stderr


def test_lower_limit_does_not_extend_a_run_beyond_23_hours(logs, station, clock):
    clock.start_server()
    station.post_json("programs", **make_definition(("North", 12 * 3600), delay_s=600))
    restart_pump(logs, max_open=1)
    clock.set_offset(601)
    assert "23 hours" in wait_until(lambda: station.get_alarms().get("program_incomplete"))
    (run,) = list_runs(station)
    assert run["end_us"] - run["start_us"] == 12 * 3600 * 10**6


def test_limit_counts_an_open_valve_after_a_step_forward(logs, station, clock, run_on_node):
    run_on_node(PUMP, "valve", "open", THIEF, "--duration=10m", "--wait")
    logs.kill_node(THIEF)
    clock.set_offset(3600)
    clock.start_pump()
    assert station.mesh.connect_client(PUMP).call_method("open_valves")["open_count"] == 1


def test_limit_takes_a_counted_valve_and_forgets_a_closed_open(logs, station, run_on_node):
    pump = station.mesh.connect_client(PUMP)
    for node_id in (RELAY, THIEF):
        run_on_node(PUMP, "valve", "open", node_id, "--duration=24h", "--wait")
    pump.call_method("valve_open", controller=RELAY, duration_s=60, max_open=1)
    run_on_node(PUMP, "valve", "close", THIEF, "--wait")
    run_on_node(PUMP, "valve", "open", THIEF, "--duration=3s", "--expiry=4s", "--wait")
    logs.kill_node(THIEF)
    wait_until(lambda: pump.call_method("open_valves")["open_count"] == 1)


def test_large_block_opens_and_stops_in_seconds(logs, station):
    def count_commands(suffix):
        with closing(sqlite3.connect(f"file:{database_path}?mode=ro", uri=True)) as database:
            query = "SELECT count(*) FROM commands WHERE CAST(request_id AS TEXT) GLOB ?"
            return database.execute(query, [f"program/*/{suffix}"]).fetchone()[0]

    database_path = station.directory / "station.db"
    site_list = json.loads(station.site_list_path.read_text())
    (model,) = (site for site in site_list["sites"] if site["id"] == LEAF)
    silent_sites = [model | {"id": node, "site": f"Silent {node}"} for node in range(1000, 4331)]
    site_list["sites"] = silent_sites + site_list["sites"]
    station.site_list_path.write_text(json.dumps(site_list))
    station.start_server()
    station.post_json("programs", **make_definition(("North", 3600), delay_s=5))
    wait_until(lambda: count_commands("0") == 3333 and logs.is_open(RELAY), timeout_s=20)
    station.post_json("programs/pause", name="night")
    wait_until(lambda: not logs.is_open(RELAY) and not logs.is_open(LEAF), timeout_s=10)

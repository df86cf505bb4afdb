"""The limit on open valves and irrigation programs, checked against the controllers' logs."""

import json
import os
import shutil
import signal
import time
from unittest.mock import patch

import pytest
from console.test_console_view import LIST_CLIPPED_ELEMENTS
from support import console_page
from support.console_page import MARKUP, open_console
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, pause_process, wait_until
from support.program_support import ValveLogs, list_results, make_definition
from support.wall_clock import DAY_S, FakeClock

browser = console_page.browser


@pytest.fixture
def logs(station):
    """RELAY and LEAF form the block North, and THIEF the block South."""
    valve_logs = ValveLogs(station.mesh)
    station.mesh.stop_node(RELAY)
    valve_logs.start_nodes(RELAY, LEAF, THIEF)
    for node_id, block in {RELAY: "North", LEAF: "North", THIEF: "South"}.items():
        station.update_site(node_id, block=block, site=f"Site {node_id}")
        station.deliver_readings(b"first contact", source=node_id)
    return valve_logs


def restart_pump(logs, **options):
    logs.mesh.stop_node(PUMP)
    logs.start_nodes(PUMP, **options)


def wait_for_finished_run(station):
    def find_finished_run():
        runs = station.get_json("programs/runs")["runs"]
        return runs and runs[0]["state"] not in ("running", "stopping") and runs[0]

    return wait_until(find_finished_run, timeout_s=150)


def test_limit_counts_an_unconfirmed_valve_across_a_restart(logs, station, run_on_node):
    def open_valve(node_id, **options):
        return run_on_node(PUMP, "valve", "open", node_id, "--duration=1h", "--wait", **options)

    restart_pump(logs, max_open=1)
    station.start_server()
    result = station.post_json("valves", action="open", block="North", duration_s=3600)
    assert result["valves"][1]["error"]["code"] == "open_limit"
    wait_until(lambda: logs.is_open(RELAY))
    open_valve(RELAY)
    pause_process(station.mesh.nodes[RELAY])
    run_on_node(PUMP, "valve", "close", RELAY)
    restart_pump(logs, max_open=1)
    refusal = open_valve(THIEF, expected_status=1).stderr
    assert "limit is 1" in refusal and "1 must be confirmed as closed" in refusal
    assert "whether the pump stored" not in refusal
    station.post_json(f"controllers/{THIEF}/valve", 409, action="open", duration_s=60)
    station.mesh.nodes[RELAY].send_signal(signal.SIGCONT)
    wait_until(lambda: station.get_json("open-valves") == {"max_open": 1, "open_count": 0})
    open_valve(THIEF)
    assert logs.count_peak_openings([RELAY, LEAF, THIEF]) == 1


def test_batches_survive_kills_of_the_station_and_a_controller(logs, station):
    station.start_server()
    station.post_json("programs", **make_definition(("North", 15), ("South", 45), max_open=1))
    wait_until(lambda: logs.is_open(RELAY))
    station.stop_server(signal.SIGKILL)
    station.start_server()
    wait_until(lambda: station.get_json("valves?block=South")["counts"] == {"open": 1})
    logs.kill_node(THIEF)
    logs.start_nodes(THIEF)
    run = wait_for_finished_run(station)
    assert list_results(run) == [(RELAY, "watered"), (LEAF, "watered"), (THIEF, "partial")]
    assert [len(logs.list_openings(node_id)) for node_id in (RELAY, LEAF, THIEF)] == [1, 1, 2]
    logs.check_timetable(run)
    assert logs.count_peak_openings([RELAY, LEAF, THIEF]) == 1
    message = wait_until(lambda: station.get_alarms().get("program_incomplete"))
    assert f'1 partial ({THIEF} "Site {THIEF}")' in message


def test_close_by_an_operator_is_not_undone(logs, station, run_on_node):
    station.start_server()
    station.post_json("programs", **make_definition(("North", 20), ("South", 10)))
    wait_until(lambda: logs.is_open(RELAY) and logs.is_open(LEAF))
    station.stop_server(signal.SIGKILL)
    logs.kill_node(LEAF)
    for node_id in (LEAF, THIEF):
        run_on_node(PUMP, "valve", "close", node_id)
    logs.start_nodes(LEAF)
    station.start_server()
    run = wait_for_finished_run(station)
    assert list_results(run) == [(RELAY, "watered"), (LEAF, "overridden"), (THIEF, "overridden")]
    assert [len(logs.list_openings(node_id)) for node_id in (LEAF, THIEF)] == [1, 0]
    assert "program_incomplete" not in station.get_alarms()


@pytest.mark.parametrize("offset_s", [-8, 3600])
def test_clock_step_neither_repeats_nor_skips_a_step(logs, station, offset_s):
    clock = FakeClock(station)
    clock.start_pump()
    clock.start_server()
    station.post_json("programs", **make_definition(("South", 20), ("North", 15)))
    wait_until(lambda: logs.is_open(THIEF))
    clock.set_offset(offset_s)
    run = wait_for_finished_run(station)
    assert run["counts"] == {"watered": 3}
    assert [len(logs.list_openings(node_id)) for node_id in (RELAY, LEAF, THIEF)] == [1, 1, 1]
    logs.check_timetable(run)
    assert len(station.get_json("programs/runs")["runs"]) == 1


def test_run_that_the_station_has_missed_raises_an_alarm(logs, station):
    station.start_server()
    station.post_json("programs", **make_definition(("North", 600), delay_s=600))
    station.stop_server()
    clock = FakeClock(station)
    clock.set_offset(3600)
    clock.start_server()
    assert wait_for_finished_run(station)["counts"] == {"missed": 2}
    assert "2 missed" in wait_until(lambda: station.get_alarms().get("program_incomplete"))
    assert station.get_valve_commands() == []


def test_damaged_finished_run_keeps_an_alarm_and_is_reported(
    browser, logs, station, run_fieldmesh
):
    station.start_server()
    station.post_json("programs", **make_definition(("North", 600), delay_s=600))
    station.stop_server()
    clock = FakeClock(station)
    clock.set_offset(3600)
    clock.start_server()
    wait_for_finished_run(station)
    station.stop_server()
    station.execute_sql("programs.db", "UPDATE runs SET checksum = checksum + 1")
    with patch.dict(os.environ, clock.environment):
        open_console(browser, station)
    wait_until(lambda: "program_failed" in station.get_alarms())
    # The scheduler checks the runs twice a second.
    time.sleep(3)
    assert "run 1 is damaged" in station.get_alarms().get("program_failed", "")

    location = ("-d", station.directory, "--sites", station.site_list_path)
    assert "run 1 is damaged" in run_fieldmesh("program", "runs", *location).stderr
    browser.click_element("#show-program-dialog")
    browser.wait_for_text("#program-summary", "run 1 is damaged")

    for action in ("pause", "resume"):
        station.post_json(f"programs/{action}", name="night")
    wait_until(lambda: "program_failed" not in station.get_alarms())
    assert station.get_json("programs/runs") == {"runs": []}


def test_wrong_clock_neither_waters_nor_uses_up_a_start(logs, station):
    def list_runs():
        return station.get_json("programs/runs")["runs"]

    clock = FakeClock(station)
    clock.start_server()
    station.post_json("programs", **make_definition(("South", 600), delay_s=3600))
    clock.set_offset(3 * DAY_S)
    wait_until(lambda: [run["state"] for run in list_runs()] == ["incomplete"] * 3)
    clock.set_offset(-(time.time() // DAY_S - 10) * DAY_S + 3600)
    assert "before 2020" in wait_until(lambda: station.get_alarms().get("program_failed"))
    assert station.get_valve_commands(THIEF) == []
    clock.set_offset(0)
    wait_until(lambda: list_runs() == [], timeout_s=20)
    clock.set_offset(3600)
    wait_until(lambda: logs.is_open(THIEF))


def test_restored_backup_does_not_repeat_a_run(logs, station, tmp_path):
    station.start_server()
    station.post_json("programs", **make_definition(("South", 3600), delay_s=5))
    station.run_command("backup", tmp_path / "backup")
    wait_until(lambda: logs.is_open(THIEF))
    station.post_json(f"controllers/{THIEF}/valve", action="close")
    wait_until(lambda: not logs.is_open(THIEF))
    station.stop_server()
    station.mesh.stop_node(PUMP)
    station.directory.rename(station.directory.with_name("lost"))
    (tmp_path / "backup").rename(station.directory)
    station.mesh.start_nodes(PUMP)
    station.start_server()
    station.deliver_readings(b"after the restore", source=THIEF)
    time.sleep(2)
    assert [program["name"] for program in station.get_json("programs")["programs"]] == ["night"]
    assert station.get_json("programs/runs")["runs"] == []
    assert len(logs.list_openings(THIEF)) == 1


def roll_back_directory(image, directory):
    """As with a file system image, the anchor has the time that node.json names."""
    shutil.rmtree(directory)
    shutil.copytree(image, directory)
    manifest = json.loads((directory / "node.json").read_text())
    (anchor_path,) = directory.glob("anchor*")
    manifest["anchor_time_ns"] = anchor_path.stat().st_ctime_ns
    (directory / "node.json").write_text(json.dumps(manifest))


def test_close_is_not_undone_after_an_unnoticed_rollback(logs, station, run_on_node, tmp_path):
    mesh = station.mesh
    # North then sends nothing that could reveal the rollback.
    for node_id in (RELAY, LEAF):
        mesh.stop_node(node_id)
    station.start_server()
    station.post_json("programs", **make_definition(("North", 20), ("South", 3600)))
    wait_until(lambda: station.get_json("programs/runs")["runs"])
    station.stop_server()
    mesh.stop_node(PUMP)
    shutil.copytree(station.directory, tmp_path / "image", ignore=shutil.ignore_patterns("*.sock"))
    mesh.start_nodes(PUMP)
    run_on_node(PUMP, "confirm-restore")
    run_on_node(PUMP, "valve", "close", THIEF, "--wait")
    station.deliver_readings(b"after the close", source=THIEF)

    mesh.stop_node(PUMP)
    pause_process(mesh.nodes[THIEF])
    roll_back_directory(tmp_path / "image", station.directory)
    mesh.start_nodes(PUMP)
    pump = mesh.connect_client(PUMP)
    assert not pump.call_method("status")["restored"]
    run_on_node(PUMP, "confirm-restore")
    station.start_server()

    def list_states():
        commands = pump.call_method("valve_status", controller=THIEF)["commands"]
        return [command["state"] for command in commands]

    # The first open expires after 10 s, and the second only after a minute.
    wait_until(lambda: len(list_states()) == 2)
    mesh.nodes[THIEF].send_signal(signal.SIGCONT)
    assert dict(list_results(wait_for_finished_run(station)))[THIEF] != "watered"
    wait_until(lambda: "queued" not in list_states())
    assert not logs.list_openings(THIEF)


def test_watered_valve_is_not_missed_after_an_unnoticed_rollback(
    logs, station, run_fieldmesh, run_on_node, tmp_path
):
    mesh = station.mesh
    start = make_definition(delay_s=10)["start"]
    options = "--start", start, "--time-zone=UTC", "--step=South:30s"
    location = "-d", station.directory, "--sites", station.site_list_path
    run_fieldmesh("program", "set", "night", *options, *location)
    mesh.stop_node(PUMP)
    shutil.copytree(station.directory, tmp_path / "image", ignore=shutil.ignore_patterns("*.sock"))
    mesh.start_nodes(PUMP)
    station.start_server()
    wait_for_finished_run(station)
    assert logs.list_openings(THIEF)
    station.deliver_readings(b"after the run", source=THIEF)

    station.stop_server()
    mesh.stop_node(PUMP)
    pause_process(mesh.nodes[THIEF])
    roll_back_directory(tmp_path / "image", station.directory)
    mesh.start_nodes(PUMP)
    run_on_node(PUMP, "confirm-restore")
    station.start_server()
    assert list_results(wait_for_finished_run(station)) == [(THIEF, "unknown")]
    mesh.nodes[THIEF].send_signal(signal.SIGCONT)
    wait_until(lambda: "disk_lost" in station.get_alarms())
    assert list_results(wait_for_finished_run(station)) == [(THIEF, "unknown")]


def test_command_line_shows_why_a_program_will_not_water(logs, station, run_fieldmesh):
    def run_program(*arguments, **options):
        location = ("-d", station.directory, "--sites", station.site_list_path)
        return run_fieldmesh("program", *arguments, *location, **options)

    definition = ("set", "night", "--start=22:00", "--time-zone=UTC", "--step=South:30m")
    run_program(*definition)
    assert run_program("list").stdout.endswith("step 1, South: 30 min\n")
    run_program("pause", "night")
    assert "stays paused" in run_program(*definition).stderr
    station.update_site(THIEF, block="Renamed")
    assert "CANNOT RUN" in run_program("list").stdout
    assert "step 1 cannot run" in run_program("preview", "night", expected_status=1).stderr


def test_command_line_sets_pauses_and_deletes(logs, station, run_fieldmesh):
    def run_program(*arguments, **options):
        location = ("-d", station.directory, "--sites", station.site_list_path)
        return run_fieldmesh("program", *arguments, *location, **options)

    steps = ("--step", "North:40m", "--step", "south:30m")
    definition = ("set", "night", "--start", "22:00", "--days", "mon,thu", *steps)
    result = run_program(*definition, "--max-open", 1, "--time-zone", "Asia/Kolkata")
    assert "serve" in result.stderr
    assert " 23:20:00 +05:30    30 min  step 2, south: 1 valve(s)" in result.stdout
    assert run_program("preview", "night").stdout == result.stdout
    for option, expected in {
        "--step=West:1m": "North, South",
        "--step=North": "BLOCK:TIME",
        "--step=North:22h": "23 hours",
        "--step=North:5s": "from 10 s",
        "--days=mo": "expected mon",
        "--time-zone=/etc/localtime": "unknown",
        "--max-open=0": "at least 1",
    }.items():
        assert expected in run_program(*definition, option, expected_status=2).stderr
    assert "Kolkata" in run_program("list").stdout

    station.start_server()
    start = make_definition()["start"]
    assert run_program("set", "night", "--start", start, "--time-zone=UTC", *steps).stderr == ""
    wait_until(lambda: logs.is_open(RELAY) and logs.is_open(LEAF))
    assert "paused" in run_program("pause", "night").stdout
    wait_until(lambda: not logs.is_open(RELAY) and not logs.is_open(LEAF))
    wait_until(lambda: "night: stopped, 3 stopped" in run_program("runs").stdout)
    assert "next run" in run_program("resume", "night").stdout
    run_program("delete", "night")
    assert json.loads(run_program("list", "--json").stdout)["programs"] == []
    assert "no program" in run_program("pause", "night", expected_status=1).stderr
    assert len(logs.list_openings(RELAY)) == 1


@pytest.mark.parametrize("width", [320, 1280])
def test_console_runs_a_program(browser, logs, station, width):
    browser.emulate_phone(width, 800)
    open_console(browser, station)
    browser.click_element("#show-program-dialog")
    browser.wait_for_text("#program-summary", "0 programs")
    browser.click_element("#new-program")
    browser.enter_text("#program-name", MARKUP[:28])
    browser.enter_text("#program-time-zone", "Mars")
    browser.enter_text("#program-max-open", "1")
    browser.click_element("#add-program-step")
    browser.click_element('#program-steps li:last-child [value="South"]')
    browser.click_element("#save-program")
    browser.wait_for_text("#program-error", "unknown")
    assert browser.driver.execute_script(
        LIST_CLIPPED_ELEMENTS, "dialog, dialog *:not(option)", width) == []
    browser.enter_text("#program-time-zone", "UTC")
    browser.driver.execute_script(
        "document.getElementById('program-start').value = arguments[0]",
        make_definition(delay_s=6)["start"])
    browser.click_element("#save-program")
    browser.wait_for_text("#program-preview li:nth-child(3)", "South: 1 valve")
    browser.wait_for_text("#program-runs", "1 open, 2 waiting")
    assert browser.get_texts("#programs strong") == [MARKUP[:28]]
    assert browser.driver.execute_script(
        LIST_CLIPPED_ELEMENTS, "dialog, dialog *:not(option)", width) == []
    browser.click_element('#programs [name="pause"]')
    browser.wait_for_text("#program-runs", "3 stopped")
    wait_until(lambda: not logs.is_open(RELAY))
    browser.click_element('#programs [name="delete"]')
    browser.driver.switch_to.alert.accept()
    browser.wait_for_text("#program-summary", "0 programs")

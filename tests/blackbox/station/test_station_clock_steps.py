"""Pruning and the clock alarm after a step of the pump's wall clock."""

import json
import os
import time
from unittest.mock import patch

import pytest
from support.local_mesh import PUMP, RELAY
from support.wall_clock import DAY_S, FakeClock


@pytest.mark.parametrize("has_later_reading", [False, True])
def test_prune_keeps_readings_that_a_slow_clock_has_dated(station, has_later_reading):
    clock = FakeClock(station)
    clock.set_offset(-400 * DAY_S)
    clock.start_pump()
    station.deliver_readings(b"seconds old")
    clock.set_offset(0)
    if has_later_reading:
        clock.start_pump()
        station.deliver_readings(b"later")
    cutoff = time.strftime("%Y-%m-%d", time.gmtime(time.time() - 90 * DAY_S))
    for options, expected in (((), (0, 1)), (("--trust-clock",), (1, 0))):
        output = station.run_command("prune", "--before", cutoff, "-y", "--json", *options).stdout
        result = json.loads(output)
        assert (result["deleted_count"], result["doubtful_count"]) == expected


@pytest.mark.parametrize("reading_offset_s", [0, -400 * DAY_S])
def test_prune_keeps_commands_that_a_slow_clock_has_dated(station, reading_offset_s):
    clock = FakeClock(station)
    clock.set_offset(-400 * DAY_S)
    clock.start_pump()
    pump = station.mesh.connect_client(PUMP)
    for _ in range(12):
        pump.await_message(pump.send_message(b"seconds old", RELAY), RELAY)
    clock.set_offset(reading_offset_s)
    station.deliver_readings(b"only reading")
    clock.set_offset(0)
    cutoff = time.strftime("%Y-%m-%d", time.gmtime(time.time() - 90 * DAY_S))
    for options, expected in (((), (0, 2)), (("--trust-clock",), (2, 0))):
        output = station.run_command("prune", "--before", cutoff, "-y", "--json", *options).stdout
        result = json.loads(output)
        assert (result["deleted_command_count"], result["doubtful_command_count"]) == expected


@pytest.mark.parametrize("has_later_reading", [False, True])
def test_clock_alarm_lasts_across_a_restart_of_the_station(station, has_later_reading):
    clock = FakeClock(station)
    clock.start_pump()
    station.deliver_readings(b"before")
    clock.start_server()
    assert "clock_wrong" not in station.get_alarms()
    clock.set_offset(10 * DAY_S)
    if has_later_reading:
        station.deliver_readings(b"after")
    station.stop_server()
    clock.start_server()
    assert "clock_wrong" in station.get_alarms()


def test_reading_that_is_dated_in_the_future_is_pruned_with_a_later_one(station):
    def prune_before(offset_s):
        cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + offset_s))
        result = json.loads(station.run_command("prune", "--before", cutoff, "-y", "--json").stdout)
        return result["deleted_count"], result["doubtful_count"]

    clock = FakeClock(station)
    clock.set_offset(3650 * DAY_S)
    clock.start_pump()
    station.deliver_readings(b"future")
    assert prune_before(0) == (0, 0)
    clock.set_offset(0)
    station.deliver_readings(b"present")
    time.sleep(1.5)
    assert prune_before(-DAY_S) == (0, 0)
    assert prune_before(0) == (2, 0)


@pytest.mark.parametrize("is_step", [False, True])
def test_long_silence_raises_the_alarm_only_if_the_uptime_lacks_it(station, is_step):
    station.deliver_readings(b"autumn")
    station.mesh.stop_node(PUMP)
    clock = FakeClock(station)
    clock.set_offset(90 * DAY_S, uptime_offset_s=0 if is_step else 90 * DAY_S)
    clock.start_server()
    assert ("clock_wrong" in station.get_alarms()) == is_step


@pytest.mark.parametrize("off_day_count, is_alarm_expected", [(0, False), (20, False), (40, True)])
def test_reboot_after_a_long_silence_raises_the_alarm_only_after_a_long_outage(
    station, off_day_count, is_alarm_expected
):
    clock = FakeClock(station)
    clock.start_pump()
    station.deliver_readings(b"autumn")
    clock.set_offset(90 * DAY_S, uptime_offset_s=90 * DAY_S)
    for _ in range(2):  # The daemon's timers run after each request.
        station.mesh.get_status(PUMP)
    station.mesh.stop_node(PUMP)
    station.execute_sql("station.db", "UPDATE clock_runs SET host_boot = 1")  # An earlier boot.
    uptime_s = int(time.clock_gettime(time.CLOCK_BOOTTIME))
    clock.set_offset((90 + off_day_count) * DAY_S, uptime_offset_s=60 - uptime_s)
    with patch.dict(os.environ, clock.environment):
        station.mesh.start_nodes(PUMP)
    clock.start_server()
    assert ("clock_wrong" in station.get_alarms()) == is_alarm_expected
    station.deliver_readings(b"spring")
    assert ("clock_wrong" in station.get_alarms()) == is_alarm_expected


@pytest.mark.parametrize("is_pump_restarted", [False, True])
@pytest.mark.parametrize("step_s", [DAY_S, -DAY_S])
def test_step_of_the_clock_changes_no_contacts_age(station, step_s, is_pump_restarted):
    clock = FakeClock(station)
    clock.start_pump()
    clock.start_server()
    station.deliver_readings(b"last contact")
    station.mesh.stop_node(RELAY)
    clock.set_offset(step_s)
    if is_pump_restarted:
        clock.start_pump()
    table = station.get_json("controllers")
    (row,) = [row for row in table["rows"] if row[0] == RELAY]
    age_s = time.time() + step_s - row[table["columns"].index("last_seen_us")] / 1e6
    assert 0 <= age_s < 100
    assert "outbox_filling" not in station.get_alarms()
    pump = station.mesh.connect_client(PUMP)
    assert pump.call_method("pump_status", pump=PUMP)["silent_controllers"] == []


@pytest.mark.parametrize("step_s", [7200, -7200])
def test_step_after_an_order_changes_no_age_in_the_lockout(station, run_on_node, step_s):
    station.deliver_readings(b"last contact")
    station.mesh.stop_node(RELAY)
    clock = FakeClock(station)
    clock.start_pump()
    order_path = station.mesh.network / "revoke.order"
    run_on_node(PUMP, "submit", order_path, "--timeout=1", expected_status=1)
    clock.set_offset(step_s)
    # The pump builds its table again within this time.
    time.sleep(5)
    answer = json.loads(run_on_node(PUMP, "lockout", "--json", expected_status=1).stdout)
    (entry,) = [entry for entry in answer["unconfirmed_controllers"] if entry["id"] == RELAY]
    assert 0 <= (answer["time_us"] - entry["last_seen_us"]) / 1e6 < 100

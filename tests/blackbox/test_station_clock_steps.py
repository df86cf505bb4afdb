"""Pruning and the clock alarm after a step of the pump's wall clock."""

import json
import time

import pytest
from test_wall_clock import DAY_S, FakeClock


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


def test_prune_reports_the_readings_behind_one_that_is_dated_in_the_future(station):
    clock = FakeClock(station)
    clock.set_offset(3650 * DAY_S)
    clock.start_pump()
    station.deliver_readings(b"future")
    clock.set_offset(0)
    station.deliver_readings(b"present")
    time.sleep(1.5)
    cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    assert "2 more are kept" in station.run_command("prune", "--before", cutoff, "-y").stdout
    result = station.run_command("prune", "--before", cutoff, "-y", "--trust-clock")
    assert "Deleted 2 " in result.stdout

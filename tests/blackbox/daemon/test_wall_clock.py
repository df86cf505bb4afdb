"""A pump whose wall clock is wrong. Its monotonic clock stays correct."""

import os
import shutil
import time

import pytest
from support.local_mesh import PUMP, RELAY, wait_until
from support.wall_clock import DAY_S, FakeClock


@pytest.fixture
def clock(station):
    return FakeClock(station)


def test_close_queued_in_1970_is_applied_after_the_correction(
    clock, station, local_mesh, run_on_node
):
    clock.reset_to_1970()
    clock.start_pump()
    clock.start_server()
    assert "1970" in station.get_alarms()["clock_wrong"]
    station.deliver_readings(b"first contact")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=1h", "--wait")
    local_mesh.medium.kill()
    local_mesh.medium.wait()
    run_on_node(PUMP, "valve", "close", RELAY)
    clock.set_offset(0)
    local_mesh.start_medium()
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"


def test_step_back_extends_no_expiry_after_a_start_with_a_slow_clock(clock, station):
    clock.set_offset(-DAY_S)
    clock.start_pump()
    clock.start_server()
    clock.set_offset(0)
    station.deliver_readings(b"after the correction")
    clock.set_offset(-3600)
    expires_us = round((time.time() - 1800) * 1e6)
    station.post_json(
        f"controllers/{RELAY}/valve", 400, action="open", duration_s=60, expires_us=expires_us
    )


def test_clock_that_is_set_back_extends_no_expiry(clock, station, local_mesh, run_on_node):
    clock.start_pump()
    clock.start_server()
    assert "clock_wrong" not in station.get_alarms()
    local_mesh.stop_node(RELAY)
    path = f"controllers/{RELAY}/valve"
    station.post_json(path, action="open", duration_s=3600, expiry_s=1)
    clock.set_offset(-3600)
    assert "clock_wrong" in station.get_alarms()
    station.post_json(path, 400, action="open", duration_s=60, expires_us=time.time_ns() // 1000)
    time.sleep(1)
    local_mesh.start_nodes(RELAY)
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "expired")
    assert run_on_node(RELAY, "valve", "status").stdout == "closed\n"


def test_clock_ten_years_ahead_deletes_nothing_early(clock, station):
    station.insert_old_readings(1000, interval_s=600)
    clock.set_offset(3650 * DAY_S)
    clock.start_pump()
    station.deliver_readings(b"future")
    clock.start_server("--retain-days=6")
    wait_until(lambda: not station.get_reading_texts("before=130"))
    alarms = station.get_alarms()
    station.stop_server()
    assert station.run_command("export").stdout.count("\n") == 1 + 872
    assert "clock_wrong" in alarms


def test_readings_dated_1970_are_not_taken_for_old(clock, station):
    clock.reset_to_1970()
    clock.start_pump()
    station.deliver_readings(b"undated")
    clock.set_offset(0)
    station.deliver_readings(b"dated")
    station.start_server("--retain-days=90")
    station.run_command("prune", "--before=2021-01-01", "--yes")
    assert station.get_reading_texts() == ["undated", "dated"]
    assert "1970" in station.get_alarms()["clock_wrong"]


def test_wrong_clock_of_the_authority_does_not_date_a_relocation(
    clock, station, run_fieldmesh, tmp_path
):
    passphrase = "passphrase of the test network"
    environment = os.environ | clock.environment | {"FIELDMESH_PASSPHRASE": passphrase}

    def run_offline(*arguments, **options):
        options |= {"cwd": tmp_path, "env": environment}
        return run_fieldmesh(*arguments, "--authority=own", **options)

    def provision_site(name, x_m, *arguments, **options):
        roster = f"id,role,site,x_m,y_m\n{PUMP},pump,Weir,0,0\n{RELAY},controller,{name},{x_m},0\n"
        (tmp_path / "roster.csv").write_text(roster)
        return run_offline("provision", "roster.csv", *arguments, **options)

    shutil.copytree(station.mesh.network / "own", tmp_path / "own")
    provision_site("Ford", 100)
    clock.reset_to_1970()
    assert "clock reads 1970" in provision_site("Orchard", 180, expected_status=2).stderr

    clock.set_offset(3650 * DAY_S)
    assert "Site changed at" in provision_site("Orchard", 180).stdout
    station.site_list_path = tmp_path / "identities/sites.json"
    station.deliver_readings(b"at the orchard")
    station.start_server()
    assert "--moved-at" in station.get_alarms()["clock_wrong"]

    clock.set_offset(0)
    provision_site("Meadow", 260, expected_status=2)
    provision_site("Orchard", 180, "--moved-at=yesterday", expected_status=2)
    provision_site("Orchard", 180, "--moved-at=2024-05-01")
    assert "clock_wrong" not in station.get_alarms()
    assert station.get_reading_texts("site=Orchard") == ["at the orchard"]

"""A scheduled backup is deleted only if a kept one holds all that it held."""

import shutil
import time

import pytest
from daemon.test_replaced_database import call_pump, export_payloads
from support.database_damage import erase_page, list_leaf_pages
from support.local_mesh import PUMP, RELAY, wait_until
from support.wall_clock import DAY_S, FakeClock


class Schedule:
    def __init__(self, station, directory):
        self.station = station
        self.directory = directory
        self.clock = FakeClock(station)
        self.day_count = 0

    def create_backup(self, year):
        """Returns a backup that has the name of a scheduled one."""
        path = self.directory / f"pump{PUMP}-auto-{year}-01-01T000000Z"
        self.station.run_command("backup", path)
        return path

    def run_rotation(self):
        """Runs the station until its second backup, which follows the first one's rotation."""
        self.clock.start_server("--backup-directory", self.directory, "--backup-keep=1")
        for _ in range(2):
            self.day_count += 1
            self.clock.set_offset(self.day_count * DAY_S)
            earliest_time = time.gmtime(time.time() + self.day_count * DAY_S - 3600)
            date = time.strftime("%Y-%m-%dT%H%M%SZ", earliest_time)
            wait_until(lambda: any(
                date <= path.name[-len(date):] < "2090" for path in self.directory.glob("*-auto-*Z")
            ))
        self.station.stop_server()

    def list_permanent_years(self):
        return sorted(int(path.name.split("-")[2]) for path in self.directory.glob("*-before-loss"))

    def lose_disk(self, *node_ids):
        for node_id in node_ids:
            self.station.mesh.stop_node(node_id)
            shutil.rmtree(self.station.mesh.get_data_directory(node_id))
        self.station.mesh.start_nodes(*node_ids)


@pytest.fixture
def schedule(station, tmp_path):
    station.deliver_readings(b"first")
    return Schedule(station, tmp_path)


@pytest.mark.parametrize("years", [(2099, 2021), (2021, 1970)])
def test_last_backup_before_a_loss_stays_whatever_its_name(schedule, station, years):
    first = schedule.create_backup(years[0])
    station.deliver_readings(b"second")
    schedule.create_backup(years[1])
    schedule.lose_disk(PUMP, RELAY)
    schedule.run_rotation()
    assert schedule.list_permanent_years() == [years[1]]
    assert not first.exists()


@pytest.mark.parametrize("table", ["inbox", "cancel_requests"])
def test_damaged_backup_replaces_no_other(schedule, station, table):
    schedule.create_backup(2021)
    station.deliver_readings(b"second")
    path = schedule.create_backup(2022) / "station.db"
    erase_page(path, list_leaf_pages(path, table)[-1])
    schedule.lose_disk(PUMP, RELAY)
    schedule.run_rotation()
    assert 2021 in schedule.list_permanent_years()
    assert list(schedule.directory.glob("*-2022-*"))


def test_command_keeps_a_backup_after_a_complete_refill(schedule, station):
    pump = station.mesh.connect_client(PUMP)
    pump.await_message(pump.send_message(b"command", RELAY), RELAY)
    schedule.create_backup(2021)
    schedule.lose_disk(PUMP)
    station.deliver_readings(b"second")
    wait_until(lambda: export_payloads(station) == ["first", "second"])
    schedule.run_rotation()
    assert schedule.list_permanent_years() == [2021]


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_pruning_replaces_only_readings_of_the_same_history(schedule, station, has_lost_disk):
    backup = schedule.create_backup(2021)
    if has_lost_disk:
        schedule.lose_disk(PUMP, RELAY)
    station.deliver_readings(b"second", b"third")
    last_cursor = station.run_command("export").stdout.splitlines()[-1].split(",")[0]
    assert call_pump(station, "prune", through=int(last_cursor))["deleted_count"] >= 2
    schedule.run_rotation()
    assert schedule.list_permanent_years() == ([2021] if has_lost_disk else [])
    assert not backup.exists()


def test_backup_with_the_only_programs_stays(schedule, station):
    station.update_site(RELAY, block="North")
    station.run_command("program", "set", "dawn", "--start=05:00", "--step=North:1m",
                        "--sites", station.site_list_path)
    schedule.create_backup(2021)
    (station.directory / "programs.db").write_bytes(b"damaged" * 1000)
    schedule.run_rotation()
    assert schedule.list_permanent_years() == [2021]


@pytest.mark.parametrize("has_lost_file", [False, True])
def test_missing_program_was_deleted_only_in_the_same_file(schedule, station, has_lost_file):
    def set_program(name):
        station.run_command("program", "set", name, "--start=05:00", "--step=North:1m",
                            "--sites", station.site_list_path)

    station.update_site(RELAY, block="North")
    set_program("dawn")
    schedule.create_backup(2021)
    if has_lost_file:
        (station.directory / "programs.db").write_bytes(b"")
    else:
        station.run_command("program", "delete", "dawn", "--sites", station.site_list_path)
    set_program("other")
    schedule.run_rotation()
    assert schedule.list_permanent_years() == ([2021] if has_lost_file else [])

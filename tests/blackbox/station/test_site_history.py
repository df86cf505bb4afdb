"""A query by site returns all of that site's readings and no other's, or is refused."""

import csv
import io
import shutil
from datetime import datetime, timezone
from pathlib import Path
from urllib.parse import quote

import pytest
from support.local_mesh import PUMP, SCENARIO

FIRST_SITES = {2: "Long Acre,40,40", 3: "Orchard,170,60", 4: "Moor,110,-90"}
MILLISECONDS_PER_DAY = 86_400_000
START_MS = int(datetime(2024, 1, 1, tzinfo=timezone.utc).timestamp() * 1000)


def write_roster(sites):
    rows = "".join(f"{node_id},controller,{site}\n" for node_id, site in sites.items())
    Path("roster.csv").write_text(f"id,role,site,x_m,y_m\n1,pump,Weir,0,0\n{rows}")


@pytest.fixture
def provisioned_network(run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    Path("scenario.toml").write_text(SCENARIO)
    write_roster(FIRST_SITES)
    run_fieldmesh("authority", "init")
    run_fieldmesh("provision", "roster.csv")
    return tmp_path


class Farm:
    """Days count from 2024-01-01, which is day 1."""

    def __init__(self, station, run_fieldmesh):
        self.station = station
        self.run_fieldmesh = run_fieldmesh
        station.mesh.stop_node(PUMP)
        station.start_server()

    def run_on_day(self, day, *arguments):
        self.run_fieldmesh(*arguments, "--moved-at", f"2024-01-{day:02}")
        shutil.copy("identities/sites.json", self.station.site_list_path)

    def provision_sites(self, day, sites):
        write_roster(sites)
        self.run_on_day(day, "provision", "roster.csv")

    def store_reading(self, day, source, has_send_time=True):
        time_ms = START_MS + (day - 1) * MILLISECONDS_PER_DAY
        self.station.execute_sql(
            "station.db",
            "INSERT INTO inbox"
            " (source, stream, sequence, kind, received_at_ms, sent_at_ms, payload)"
            f" VALUES ({source}, 1, {day}, 0, {time_ms}, {time_ms if has_send_time else 'NULL'},"
            f" CAST('{source} on {day}' AS BLOB))",
        )

    def select_readings(self, site):
        """Returns the site and text of each reading, on which HTTP and the export must agree."""
        readings = self.station.get_json(f"readings?site={quote(str(site))}")["readings"]
        options = ("--site", site, "--sites", self.station.site_list_path)
        text = self.station.run_command("export", *options).stdout
        rows = [(row["site"], row["text"]) for row in csv.DictReader(io.StringIO(text))]
        assert rows == [(reading["site"], reading["text"]) for reading in readings]
        return rows


@pytest.fixture
def farm(station, run_fieldmesh):
    return Farm(station, run_fieldmesh)


def test_site_keeps_its_history_through_respelling_renaming_and_correction(farm):
    farm.store_reading(1, 2)
    farm.store_reading(1, 3)
    sites = {2: FIRST_SITES[3], 3: "long acre,43,38"}
    farm.provision_sites(2, sites)
    farm.store_reading(3, 2)
    farm.store_reading(3, 3)
    for site in ("long acre,43,38", "Long Meadow,43,38", "Long Meadow,90,38"):
        farm.provision_sites(4, sites | {3: site})
        name = site.split(",")[0]
        expected = [(name, "2 on 1"), (name, "3 on 3")]
        assert farm.select_readings(name) == farm.select_readings(3) == expected
    farm.provision_sites(5, {4: "Long Meadow,110,-90"})
    assert farm.select_readings(3) == expected
    assert farm.select_readings(4) == []


def test_sites_with_one_name_stay_apart(farm):
    farm.provision_sites(1, {3: "Long Acre,170,60"})
    farm.store_reading(2, 2)
    farm.store_reading(2, 3)
    farm.provision_sites(3, {2: "Ford,20,190"})
    error = farm.station.get_json("readings?site=Long%20Acre", 400)["error"]
    assert "ambiguous" in error["message"]
    assert farm.select_readings(3) == [("Long Acre", "3 on 2")]
    farm.provision_sites(4, {4: FIRST_SITES[2]})
    farm.store_reading(5, 4)
    assert farm.select_readings(4) == [("Long Acre", "2 on 2"), ("Long Acre", "4 on 5")]


def test_replaced_id_does_not_follow_its_successor(farm):
    farm.store_reading(1, 2)
    farm.run_on_day(2, "replace", 2, "--with", 20, "--yes")
    for day, site in ((4, "Ford,20,190"), (6, "Hill,20,290")):
        farm.store_reading(day - 1, 20)
        farm.provision_sites(day, {20: site})
    farm.store_reading(7, 20)
    assert farm.select_readings(2) == [("Long Acre", "2 on 1"), ("Long Acre", "20 on 3")]
    assert farm.select_readings("Ford") == [("Ford", "20 on 5")]
    assert farm.select_readings(20) == [("Hill", "20 on 7")]


def test_reading_without_a_send_time_gets_no_guessed_site(farm):
    farm.store_reading(1, 3)
    farm.run_on_day(2, "replace", 2, "--with", 3, "--spare", "--yes")
    farm.store_reading(3, 3, has_send_time=False)
    farm.store_reading(4, 3)
    farm.store_reading(5, 3, has_send_time=False)
    assert farm.select_readings("Orchard") == [("Orchard", "3 on 1"), ("", "3 on 3")]
    assert farm.select_readings("Long Acre") == [("Long Acre", "3 on 4"), ("Long Acre", "3 on 5")]


def test_site_list_of_another_network_is_refused(farm, run_fieldmesh):
    run_fieldmesh("authority", "init", "--authority", "other")
    run_fieldmesh("provision", "roster.csv", "--authority", "other", "--output", "other")
    result = farm.station.run_command("export", "--sites", "other/sites.json", expected_status=2)
    assert "another network" in result.stderr


@pytest.mark.parametrize("node_id", [4, 5], ids=["renamed site", "new site"])
def test_corrected_name_does_not_take_the_history_of_a_vacant_site(farm, node_id):
    farm.store_reading(1, 2)
    farm.provision_sites(2, {2: "Ford,20,190"})
    farm.provision_sites(3, {node_id: "Long Acre,110,-90"})
    farm.store_reading(4, node_id)
    if node_id == 4:
        assert farm.select_readings(4) == [("Long Acre", "4 on 4")]
    farm.provision_sites(5, {node_id: "Long Acre East,110,-90"})
    assert farm.select_readings("Long Acre East") == [("Long Acre East", f"{node_id} on 4")]
    assert farm.select_readings("Long Acre") == [("Long Acre", "2 on 1")]


@pytest.mark.parametrize(
    "command", ["lockout", "valve close Moor", "valve close --all", "ping Moor", "send --to Moor a"]
)
def test_node_commands_refuse_another_networks_site_list(
    local_mesh, run_fieldmesh, run_on_node, command
):
    local_mesh.start_nodes(PUMP)
    run_fieldmesh("authority", "init", "--authority", "other")
    run_fieldmesh("provision", "roster.csv", "--authority", "other", "--output", "other")
    result = run_on_node(PUMP, *command.split(), "--sites", "other/sites.json", expected_status=2)
    assert "another network" in result.stderr


def test_pump_ignores_the_revocations_in_another_networks_site_list(local_mesh, run_fieldmesh):
    for command in ("authority init", "provision roster.csv", "replace 2 --with 9 --yes"):
        output = [] if "init" in command else ["--output", local_mesh.get_data_directory(PUMP)]
        run_fieldmesh(*command.split(), "--authority", "other", *output)
    for path in local_mesh.get_data_directory(PUMP).glob("*.identity"):
        path.unlink()
    local_mesh.start_nodes(PUMP, 2)
    controller = local_mesh.connect_client(2)
    assert controller.await_message(controller.send_message(b"reading")) == "acknowledged"

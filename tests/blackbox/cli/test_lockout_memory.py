"""A device that was once counted stays counted, and a cut-off pump never answers for the farm."""

import json
import shutil
import socket
import subprocess
import urllib.request
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from cli import test_lockout
from support.local_mesh import PUMP, Client, wait_until
from cli.test_lockout import farm  # noqa: F401

SPARE_PUMP, SPARE = 3, 32


@pytest.fixture
def spare_farm(farm):  # noqa: F811
    """The site list marks a pump and one of its controllers as spares, although both run."""
    path = Path(farm.directory) / "identities/sites.json"
    site_list = json.loads(path.read_text())
    for site in site_list["sites"]:
        if site["id"] in (SPARE_PUMP, SPARE):
            site["spare"] = True
    (path.parent / "stale.json").write_text(json.dumps(site_list))
    return StaleListFarm(farm.run_fieldmesh, farm.directory)


class StaleListFarm(test_lockout.Farm):
    def query_lockout(self, pump_id, options="", expected_status=0):
        command = f"lockout -s mesh/nodes/{pump_id} --sites identities/stale.json {options}"
        return self.run_command(command, expected_status)

    def restart_pump(self, pump_id, keeps_disk=True):
        self.run_command(f"cluster stop {pump_id}")
        if not keeps_disk:
            shutil.rmtree(Path(self.directory) / f"mesh/nodes/{pump_id}")
        self.run_command(f"cluster start {pump_id}")


def test_spares_stay_counted_through_a_restart_and_their_pumps_revocation(spare_farm):
    spare_farm.run_command("cluster cut 3 31 32")
    for node_id in (12, 31):
        spare_farm.revoke_device(node_id)
    spare_farm.deliver_readings(11, 21)
    spare_farm.restart_pump(1)
    spare_farm.wait_for_unconfirmed(1, {SPARE_PUMP, SPARE})

    spare_farm.revoke_device(SPARE_PUMP)
    spare_farm.deliver_readings(11, 21)
    (device,) = spare_farm.wait_for_unconfirmed(1, {SPARE})
    assert device["pump"] == SPARE_PUMP


def test_pump_with_an_empty_disk_learns_of_the_spares_from_another(spare_farm):
    spare_farm.run_command("cluster cut 3 31 32")
    for node_id in (SPARE_PUMP, 31, 12):
        spare_farm.revoke_device(node_id)
    spare_farm.restart_pump(1, keeps_disk=False)
    spare_farm.deliver_readings(11, 21)
    spare_farm.wait_for_unconfirmed(1, {SPARE})


def test_api_of_a_cut_off_pump_does_not_say_yes(farm, bin_directory):  # noqa: F811
    command = [bin_directory / "fieldmesh-station", "serve", "--json", "--listen=127.0.0.1:0"]
    command += ["--data-directory=mesh/nodes/3", "--sites=identities/sites.json"]
    with ExitStack() as resources:
        server = subprocess.Popen(command, cwd=farm.directory, stdout=subprocess.PIPE)
        resources.enter_context(server)
        resources.callback(server.terminate)
        url = json.loads(server.stdout.readline())["url"]

        def get_json(path):
            with urllib.request.urlopen(f"{url}/api/v1/{path}") as response:
                return json.load(response)

        wait_until(lambda: get_json("lockout")["complete"])
        farm.run_command("cluster cut 3 31 32")
        farm.revoke_device(12)

        assert {pump["id"] for pump in get_json("lockout")["unconfirmed_pumps"]} == {1, 2}
        assert not get_json("rotation")["complete"]


def test_answer_is_unknown_once_a_pump_has_reported_more_devices_than_are_stored(station):
    """The devices are those that the stolen pump 9 has invented."""

    def query_answer():
        command = [station.mesh.bin_directory / "fieldmesh", "lockout", "-s", station.directory]
        command += ["--sites", station.site_list_path]
        return subprocess.run(command, capture_output=True, text=True).stdout

    station.mesh.stop_node(PUMP)
    station.execute_sql(
        "station.db",
        """WITH RECURSIVE series(n) AS
             (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 320000)
           INSERT INTO heard_devices (id, reporter) SELECT n + 1000, 9 FROM series""",
    )
    station.mesh.start_nodes(PUMP)
    assert "more devices than a farm can have" in query_answer()


def read_listening_start(directory):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(directory / "node.sock"))
        with closing(Client(connection)) as client:
            pump = client.call_method("summaries")["pumps"][0]
    return pump["listening_since_us"], pump["state_changed_us"]


def test_contacts_at_an_order_outlast_a_restart_unless_their_file_is_damaged(spare_farm):
    directory = Path(spare_farm.directory) / "mesh/nodes/1"
    path = directory / "contacts.json"
    spare_farm.revoke_device(12)
    wait_until(path.exists)
    listening_start, order_time = read_listening_start(directory)
    spare_farm.restart_pump(1)
    assert listening_start and read_listening_start(directory) == (listening_start, order_time)

    # Version 1 has the time of the order, but its listening time proves nothing.
    spare_farm.run_command("cluster stop 1")
    document = json.loads(path.read_text())
    names = "format", "state_digest", "ordered_ms", "controllers"
    first_version = {name: document[name] for name in names}
    first_version.update(version=1, listening_since_ms=0, silent_pumps=[[2, 1000]])
    path.write_text(json.dumps(first_version))
    spare_farm.run_command("cluster start 1")
    assert read_listening_start(directory) == (order_time, order_time)

    for text in ("{", json.dumps(document | {"ordered_ms": 2**63 - 1})):
        spare_farm.run_command("cluster stop 1")
        path.write_text(text)
        spare_farm.run_command("cluster start 1")
        assert read_listening_start(directory) == (None, None)


def test_settled_silence_outlasts_a_restart_and_a_later_order(spare_farm):
    path = Path(spare_farm.directory) / "mesh/nodes/1/contacts.json"
    spare_farm.revoke_device(12)
    wait_until(path.exists)
    spare_farm.run_command("cluster stop 1")
    document = json.loads(path.read_text())
    silence = [[900], [5, 7], [1, 2]]
    path.write_text(json.dumps(document | {"settled_silences": [silence]}))
    spare_farm.run_command("cluster start 1")
    spare_farm.revoke_device(SPARE)
    wait_until(lambda: json.loads(path.read_text())["state_digest"] != document["state_digest"])
    assert silence in json.loads(path.read_text())["settled_silences"]


def test_failed_write_of_the_contacts_is_retried(spare_farm):
    directory = Path(spare_farm.directory) / "mesh/nodes/1"
    path = directory / "contacts.json"
    path.unlink(missing_ok=True)
    (path / "obstacle").mkdir(parents=True)
    spare_farm.revoke_device(12)
    spare_farm.query_lockout(1, "12 --wait")
    shutil.rmtree(path)
    wait_until(path.is_file)


def test_command_without_a_site_list_answers_unconfirmed(farm):  # noqa: F811
    command = "lockout -s mesh/nodes/1"
    farm.query_lockout(1, "--wait")
    (Path(farm.directory) / "mesh/nodes/1/sites.json").unlink(missing_ok=True)
    assert farm.run_command(command, 1).startswith("Unconfirmed. ")
    farm.run_command(f"{command} --sites absent.json", 2)

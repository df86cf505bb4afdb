"""A group command reaches exactly its valves, and succeeds only if it knows that none remains."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.local_mesh import PUMP, SCENARIO, TIMEOUT_S, wait_until
from support.wall_clock import FakeClock

OTHER_PUMP, OWN, FOREIGN, SPARE = 5, 2, 3, 4
ROSTER = f"""id,role,x_m,y_m,pump_id,block,site
{PUMP},pump,0,0,,,
{OTHER_PUMP},pump,120,0,,,
{OWN},controller,60,0,{PUMP},North,Orchard
{FOREIGN},controller,60,30,{OTHER_PUMP},North,Ford
{SPARE},controller,60,60,{OTHER_PUMP},South,Mill
"""


@pytest.fixture
def provisioned_network(run_fieldmesh, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FIELDMESH_PASSPHRASE", "passphrase of the test network")
    monkeypatch.delenv("FIELDMESH_AUTHORITY", raising=False)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "roster.csv").write_text(ROSTER)
    run_fieldmesh("authority", "init")
    run_fieldmesh("provision", "roster.csv")
    return tmp_path


@pytest.fixture
def station(station, local_mesh, run_on_node):
    local_mesh.start_nodes(OTHER_PUMP, FOREIGN)
    for node_id in (OWN, FOREIGN):
        run_on_node(node_id, "send", "--wait", "first contact")
    return station


@pytest.fixture
def run_valve(station, run_on_node):
    """Runs `fieldmesh valve` on PUMP with the station's site list, and returns its result."""

    def run_command(*arguments, **options):
        arguments = ("valve", *arguments, "--json", "--sites", station.site_list_path)
        return json.loads(run_on_node(PUMP, *arguments, **options).stdout)

    return run_command


def list_remaining(result):
    return {pump["pump"]: pump["controllers"] for pump in result["remaining_pumps"]}


def list_members(result):
    return [valve["controller"] for valve in result["valves"]]


@pytest.mark.parametrize("contents", [None, "damaged", "foreign"])
def test_close_of_all_fails_without_the_site_list(station, run_on_node, contents):
    path = station.directory / "sites.json"
    if contents == "damaged":
        path.write_text("{")
    elif contents == "foreign":
        document = json.loads(station.site_list_path.read_text())
        sites = {site["id"]: site for site in document["sites"]}
        foreign_sites = [sites[OTHER_PUMP], sites[FOREIGN] | {"id": OWN}]
        path.write_text(json.dumps(document | {"sites": foreign_sites}))
        run_on_node(PUMP, "valve", "open", "Ford", "--duration=1h", expected_status=2)
    result = run_on_node(PUMP, "valve", "close", "--all", "--wait", expected_status=1)
    assert f"{OWN}: applied" in result.stdout and "No site list" in result.stdout


def test_api_says_when_the_site_list_is_unreadable(station):
    station.start_server()
    assert station.post_json("valves", action="close", all=True)["has_site_list"]
    station.site_list_path.write_text("{")
    assert not station.post_json("valves", action="close", all=True)["has_site_list"]


@pytest.mark.parametrize("state_directory, socket_path", [
    ("fieldmesh/1", "/var/lib/fieldmesh/1"),
    ("private/fieldmesh/1", "/var/lib/fieldmesh/1"),
    ("private/fieldmesh/1", "/var/lib/private/fieldmesh/1/node.sock"),
    ("private/fieldmesh/1", "node.sock"),
])
def test_packaged_site_list_is_the_default(station, bin_directory, state_directory, socket_path):
    namespace = ("unshare", "--map-root-user", "--mount", "sh", "-ec")
    if subprocess.run([*namespace, "mount -t tmpfs none /etc"], check=False).returncode != 0:
        pytest.skip("a private mount namespace is not available")
    script = """mount -t tmpfs none /var/lib; cd /var/lib; mkdir -p fieldmesh "$3"
        test -d fieldmesh/1 || ln -s "../$3" fieldmesh/1
        cp -a /etc/ld.so.cache /var/lib; mount -t tmpfs none /etc; mv /var/lib/ld.so.cache /etc
        ln -s "$1/node.sock" /var/lib/fieldmesh/1; mkdir /etc/fieldmesh; cp "$2" /etc/fieldmesh
        cd "$3"; exec "$0" valve status --block North --json -s "$4"
    """
    arguments = (bin_directory / "fieldmesh", station.directory, station.site_list_path,
                 state_directory, socket_path)
    output = subprocess.check_output([*namespace, script, *arguments], timeout=TIMEOUT_S)
    assert list_remaining(json.loads(output)) == {OTHER_PUMP: [FOREIGN]}


def test_misdirected_message_claims_no_valve(run_valve, run_on_node):
    run_on_node(PUMP, "send", "--to", FOREIGN, "misdirected")
    result = run_valve("close", "--block=North", expected_status=1)
    assert (list_members(result), list_remaining(result)) == ([OWN], {OTHER_PUMP: [FOREIGN]})
    run_valve("open", FOREIGN, "--duration=1h", expected_status=2)


@pytest.mark.parametrize("is_installed", [False, True])
def test_valve_whose_pump_changes_by_identity_file(
    station, local_mesh, run_valve, run_fieldmesh, run_on_node, tmp_path, is_installed
):
    (tmp_path / "roster.csv").write_text(ROSTER.replace(f"60,0,{PUMP}", f"60,0,{OTHER_PUMP}"))
    run_fieldmesh("provision", "roster.csv")
    shutil.copy("identities/sites.json", station.site_list_path)
    if is_installed:
        local_mesh.stop_node(OWN)
        local_mesh.start_nodes(OWN)
        run_on_node(OWN, "send", "--wait", "second contact")
    result = run_valve("close", "--block=North", expected_status=1)
    assert list_remaining(result) == {OTHER_PUMP: [OWN, FOREIGN]}
    options = ("-s", local_mesh.get_data_directory(OTHER_PUMP), "--wait", "--timeout=600")
    result = run_valve("open", "--block=North", "--duration=1h", *options)
    assert (list_members(result), result["counts"]) == ([OWN, FOREIGN], {"applied": 2})


def test_installed_spare_of_another_pump_remains(station, local_mesh, run_valve, run_on_node):
    station.update_site(SPARE, spare=True)
    run_valve("close", "--block=South")
    local_mesh.start_nodes(SPARE)
    run_on_node(SPARE, "send", "--wait", "first contact")
    wait_until(lambda: list_remaining(run_valve("status", "--block=South")))
    result = run_valve("close", "--block=South", expected_status=1)
    assert list_remaining(result) == {OTHER_PUMP: [SPARE]}


def test_blocks_that_differ_by_a_mark_are_distinct(station, run_valve):
    blocks = {50: "B", 51: "B'", 52: "b’", 53: "A", 54: "Å", 55: "Côte", 56: "Côté", 57: "Süd"}
    for node_id, block in blocks.items():
        station.update_site(node_id, block=block)
    for name, expected in {"b": [50], "B'": [51, 52], "A": [53], "å": [54], "sud": [57]}.items():
        assert list_members(run_valve("open", "--block", name, "--duration=1h")) == expected
    run_valve("open", "--block=Cote", "--duration=1h", expected_status=2)


def test_single_id_never_equals_that_of_a_group_member(run_valve):
    run_valve("close", "--block=North", "--request-id=night", expected_status=1)
    assert "duplicate" not in run_valve("close", OWN, f"--request-id=night/{OWN}")


def test_status_of_an_unknown_id_is_refused(run_valve):
    run_valve("status", 999, expected_status=2)


def test_waiting_rotation_requests_leave_a_connection_for_a_close(station, local_mesh, run_valve):
    station.update_site(SPARE, spare=True)
    station.start_server()
    wait_until(lambda: station.get_json("lockout")["complete"])
    local_mesh.stop_node(OTHER_PUMP)
    with ThreadPoolExecutor(40) as pool:
        responses = [pool.submit(station.get_json, "rotation") for _ in range(40)]
        while not all(response.done() for response in responses):
            run_valve("close", OWN)
            time.sleep(0.5)
    assert not any(response.result()["complete"] for response in responses)


def test_close_of_a_block_reaches_a_replaced_device_until_it_is_revoked(
    station, run_valve, run_fieldmesh, run_on_node, tmp_path
):
    new_id = 60
    run_valve("open", OWN, "--duration=1h", "--wait")
    order = run_fieldmesh("replace", OWN, "--with", new_id, "--yes").stdout
    shutil.copy("identities/sites.json", station.site_list_path)
    assert list_members(run_valve("status", "--block=North")) == [OWN, new_id]
    assert list_members(run_valve("close", "--block=North", expected_status=1)) == [OWN, new_id]
    wait_until(lambda: run_on_node(OWN, "valve", "status").stdout.startswith("closed"))
    result = run_valve("open", "--block=North", "--duration=1h", expected_status=1)
    assert list_members(result) == [new_id]

    (tmp_path / "replace.order").write_text(order)
    run_on_node(PUMP, "submit", tmp_path / "replace.order")
    assert list_members(run_valve("close", "--block=North", expected_status=1)) == [new_id]


@pytest.mark.parametrize("unlisted_id", [OWN, FOREIGN])
def test_block_fails_while_a_heard_controller_is_unlisted(station, run_valve, unlisted_id):
    station.update_site(50, block="East")
    current_list = station.site_list_path.read_text()
    document = json.loads(current_list)
    document["sites"] = [site for site in document["sites"] if site["id"] != unlisted_id]
    station.site_list_path.write_text(json.dumps(document))
    station.start_server()
    alarm = wait_until(lambda: station.get_alarms().get("controllers_unlisted"))
    assert f"({unlisted_id})" in alarm
    for result in (
        run_valve("open", "--block=East", "--duration=1h", expected_status=1),
        run_valve("close", "--block=East", expected_status=1),
        station.post_json("valves", action="close", block="East"),
    ):
        assert (list_members(result), result["unlisted_controllers"]) == ([50], [unlisted_id])
        assert (result["counts"]["unlisted"], result["has_site_list"]) == (1, False)

    station.site_list_path.write_text(current_list)
    run_valve("close", "--block=East")
    assert "controllers_unlisted" not in station.get_alarms()


def test_block_fails_while_a_listed_spare_is_running(station, local_mesh, run_valve):
    station.update_site(50, block="East")
    station.update_site(OWN, spare=True, block="")
    station.start_server()
    wait_until(lambda: run_valve("status", OWN)["valve_state"]["position"] == "closed")
    result = run_valve("open", "--block=East", "--duration=1h", expected_status=1)
    assert (list_members(result), result["unlisted_controllers"]) == ([50], [OWN])
    assert f'({OWN} "Orchard")' in station.get_alarms()["controllers_unlisted"]

    local_mesh.stop_node(OWN)
    run_valve("close", OWN)
    clock = FakeClock(station)
    clock.set_offset(301, uptime_offset_s=301)
    clock.start_pump()
    run_valve("close", "--block=East")


def test_block_does_not_wait_for_a_retired_site(
    station, run_valve, run_fieldmesh, run_on_node, tmp_path
):
    def provision_roster(text):
        (tmp_path / "roster.csv").write_text(text)
        result = json.loads(run_fieldmesh("provision", "roster.csv", "--json").stdout)
        shutil.copy("identities/sites.json", station.site_list_path)
        return result["retired_ids"]

    meadow, pond = (f"{node_id},controller,{node_id},9,{PUMP},East,{name}\n"
                    for node_id, name in ((50, "Meadow"), (51, "Pond")))
    provision_roster(ROSTER + meadow + pond)
    run_on_node(PUMP, "submit", run_fieldmesh("revoke", 51, "--yes").stdout.strip())
    assert provision_roster(ROSTER) == [], "this roster covers only part of the field"
    result = run_valve("open", "--block=East", "--duration=1h", expected_status=1)
    assert "retire its site" in result["valves"][1]["error"]["message"]

    assert provision_roster(ROSTER + meadow) == [51]
    assert list_members(run_valve("open", "--block=East", "--duration=1h")) == [50]
    # A new row with that name would continue the retired site, so another site is renamed.
    for name in ("Marsh", "Pond"):
        row = pond.replace("51", "52").replace("Pond", name)
        assert provision_roster(ROSTER + meadow + row) == []
    assert run_valve("close", "Pond")["controller"] == 52
    run_fieldmesh("replace", 51, "--with=53", "--yes")
    shutil.copy("identities/sites.json", station.site_list_path)
    assert list_members(run_valve("close", "--block=East")) == [50, 52, 53]


def test_spare_in_storage_is_neither_silent_nor_a_straggler(station):
    station.update_site(50, spare=True)
    station.update_site(51)
    station.start_server()
    rotation = station.get_json("rotation")
    assert [entry["id"] for entry in rotation["stragglers"]] == [51]
    assert (rotation["total_count"], rotation["never_seen_count"]) == (2, 1)
    assert b"\nfieldmesh_silent_controllers 1\n" in station.send_request("/metrics")[1]

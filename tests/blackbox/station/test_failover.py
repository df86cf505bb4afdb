"""A standby takes a dead pump's readings and closes, and the operator can change the standbys."""

import csv
import json
import subprocess
import time

import pytest
from support import console_page, mqtt_broker, two_pump_farm
from support.console_page import get_row_selector
from support.local_mesh import LEAF, PUMP, RELAY, wait_until
from support.local_station import LocalStation
from support.program_support import list_results
from support.two_pump_farm import OLD_PUMP, SUCCESSOR, open_valve

browser = console_page.browser
provisioned_network = two_pump_farm.provisioned_network
FAILOVER_LIMIT_S = 120
PROGRAM_DELAY_S = 10


def list_standbys(run_fieldmesh):
    entries = json.loads(run_fieldmesh("standby", "--json").stdout)["standbys"]
    return {entry["pump"]: entry["standbys"] for entry in entries}


def export_texts(station, *arguments):
    lines = station.run_command("export", *arguments).stdout.splitlines()
    return sorted(row["text"] for row in csv.DictReader(lines))


def list_endings(station, *pump_ids):
    directories = [station.mesh.get_data_directory(pump_id) for pump_id in pump_ids]
    command = [station.get_command()[0], "export", "--irrigation", "-d", *directories]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [(row["end_reason"], row["ended_by"]) for row in csv.DictReader(text.splitlines())]


def test_standby_serves_a_dead_pumps_controllers_until_it_returns(
    browser, station, local_mesh, run_on_node, tmp_path
):
    local_mesh.start_nodes(LEAF, OLD_PUMP)
    broker = mqtt_broker.Broker(station, tmp_path)
    local_mesh.resources.callback(broker.client.loop_stop)
    broker.start_bridge()
    run_on_node(RELAY, "send", "before", "--wait")
    open_valve(run_on_node, OLD_PUMP)
    sites = "--sites=identities/sites.json"
    run_on_node(OLD_PUMP, "valve", "open", LEAF, "--duration=20m", "--wait", sites)
    local_mesh.stop_node(OLD_PUMP)
    failed_at = time.monotonic()
    run_on_node(RELAY, "send", "during")
    refusal = station.post_json(f"controllers/{LEAF}/valve", 404, action="close")
    assert "standby" in refusal["error"]["message"]

    # LEAF sends no reading, so only its open valve makes it look for its pump.
    wait_until(lambda: len(station.get_json("controllers")["rows"]) == 2, FAILOVER_LIMIT_S)
    run_on_node(PUMP, "valve", "close", LEAF, "--wait", sites)
    assert time.monotonic() - failed_at < FAILOVER_LIMIT_S
    assert "2 controller(s)" in station.get_alarms()["failover_active"]
    refusal = station.post_json(f"controllers/{RELAY}/valve", 409, action="open", duration_s=60)
    assert refusal["error"]["code"] == "standby_only"
    browser.driver.get(f"{station.url}/#token={station.token}")
    browser.wait_for_text("#pump-summary", "updated")
    browser.click_element(get_row_selector(RELAY))
    browser.wait_for_text("#detail-summary", "standby")
    browser.wait_for_text("#valve-state", "Open")
    browser.click_element("#close-valve")
    browser.wait_for_text("#valve-observed", "closed")
    browser.wait_for_text("#valve-state", "Unknown")

    assert broker.read_event("standby")["text"] == "during"
    assert broker.queues["up"].empty()
    assert (station.get_reading_texts(), export_texts(station)) == ([], [])
    assert station.get_reading_texts("standby=true") == ["during"]
    assert station.get_json("latest")["readings"] == []
    assert station.get_json(f"series?site={RELAY}")["undecoded_us"] == []
    assert export_texts(station, "--standby") == ["during"]
    assert "standby" in station.run_command("coverage", "--site", RELAY).stdout
    assert list_endings(station, OLD_PUMP) == [("unknown", "")] * 2

    local_mesh.start_nodes(OLD_PUMP)
    wait_until(lambda: "failover_active" not in station.get_alarms())
    assert station.get_json("controllers")["rows"] == []
    lines = run_on_node(OLD_PUMP, "inbox").stdout.splitlines()
    assert [line.split()[-1] for line in lines if "(valve)" not in line] == ["before", "during"]
    merged_texts = export_texts(station, "-d", local_mesh.get_data_directory(OLD_PUMP))
    assert merged_texts == ["before", "during"]
    wait_until(lambda: list_endings(station, OLD_PUMP) == [("close", "unknown")] * 2)
    assert list_endings(station, OLD_PUMP, PUMP) == [("close", "operator")] * 2
    open_valve(run_on_node, OLD_PUMP)


def fail_over(local_mesh, station, run_on_node):
    """Kills OLD_PUMP while RELAY's valve is open, and returns once RELAY reports to PUMP."""
    local_mesh.start_nodes(LEAF, OLD_PUMP)
    station.start_server()
    open_valve(run_on_node, OLD_PUMP)
    local_mesh.stop_node(OLD_PUMP)
    run_on_node(RELAY, "send", "during")
    wait_until(lambda: station.get_reading_texts("standby=true"), FAILOVER_LIMIT_S)


def test_console_closes_a_block_at_a_standby(browser, station, local_mesh, run_on_node):
    station.update_site(RELAY, block="North")
    fail_over(local_mesh, station, run_on_node)
    browser.driver.get(f"{station.url}/#token={station.token}")
    browser.click_element("#show-block-dialog")
    browser.wait_for_text("#blocks", "North")
    browser.click_element("#open-block")
    browser.wait_for_text("#block-remaining", "a standby cannot open a valve")
    browser.click_element("#close-block")
    browser.wait_for_text("#block-summary", "Close North: 1 of 1 valve confirmed")
    assert browser.get_texts("#block-remaining") == []
    assert not console_page.is_valve_open(local_mesh)


def start_program(local_mesh):
    """Returns OLD_PUMP's station, which is not running, once a program for RELAY has started."""
    owner = LocalStation(local_mesh)
    owner.directory = local_mesh.get_data_directory(OLD_PUMP)
    owner.update_site(RELAY, block="South")
    start_s = time.time() + PROGRAM_DELAY_S
    start = time.strftime("%H:%M:%S", time.gmtime(start_s))
    options = ["--start", start, "--time-zone=UTC", "--step=South:10m"]
    owner.run_command("program", "set", "night", *options, "--sites", owner.site_list_path)
    wait_until(lambda: time.time() > start_s)
    return owner


def test_program_reopens_a_restarted_valve_only_if_the_standby_answers(
    station, local_mesh, run_on_node
):
    local_mesh.start_nodes(LEAF, OLD_PUMP)
    run_on_node(RELAY, "send", "before", "--wait")
    owner = start_program(local_mesh)
    owner.start_server()
    wait_until(lambda: console_page.is_valve_open(local_mesh))
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(RELAY)
    wait_until(lambda: console_page.is_valve_open(local_mesh))

    # The restart of the standby has erased what it knew.
    local_mesh.stop_node(PUMP)
    local_mesh.stop_node(RELAY)
    local_mesh.start_nodes(PUMP, RELAY)
    wait_until(lambda: "program_incomplete" in owner.get_alarms())
    assert list_results(owner.get_json("programs/runs")["runs"][0]) == [(RELAY, "interrupted")]
    assert not console_page.is_valve_open(local_mesh)


def test_close_at_a_standby_outlasts_the_failover_and_stops_a_program(
    station, local_mesh, run_on_node
):
    sites = "--sites=identities/sites.json"
    fail_over(local_mesh, station, run_on_node)
    local_mesh.stop_node(RELAY)
    run_on_node(PUMP, "valve", "close", RELAY, sites)
    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(OLD_PUMP, RELAY)
    run_on_node(RELAY, "send", "returned", "--wait")
    open_valve(run_on_node, OLD_PUMP)

    owner = start_program(local_mesh)
    local_mesh.start_nodes(PUMP)
    standby, relay = local_mesh.connect_client(PUMP), local_mesh.connect_client(RELAY)

    def get_close_state():
        return standby.call_method("valve_status", controller=RELAY)["commands"][0]["state"]

    wait_until(lambda: get_close_state() == "applied")
    assert not relay.call_method("valve_state")["open"]
    wait_until(lambda: station.get_json("controllers")["rows"] == [])
    status = run_on_node(PUMP, "valve", "status", RELAY, sites).stdout
    assert "unknown (last observed closed)" in status
    assert "close_unconfirmed" not in station.get_alarms()

    def list_decided_results():
        runs = owner.get_json("programs/runs")["runs"]
        return [result for run in runs for _, result in list_results(run) if result != "waiting"]

    # The run has begun before the close, and the station only now sends its first open.
    owner.start_server()
    assert wait_until(list_decided_results) == ["interrupted"]
    assert not relay.call_method("valve_state")["open"]


def test_revoked_standby_raises_an_alarm_for_its_close_and_ends_the_failover(
    station, local_mesh, run_fieldmesh, run_on_node
):
    fail_over(local_mesh, station, run_on_node)
    local_mesh.stop_node(RELAY)
    run_on_node(PUMP, "valve", "close", RELAY, "--sites=identities/sites.json")
    assert "failover_active" in station.get_alarms()
    # No neighbour confirms the order to a revoked node.
    run_on_node(PUMP, "submit", run_fieldmesh("revoke", PUMP, "--yes").stdout, expected_status=1)
    wait_until(lambda: "close_unconfirmed" in station.get_alarms())
    assert {"pump_revoked", "failover_active"} & set(station.get_alarms()) == {"pump_revoked"}


def test_standbys_follow_provisioning_orders_and_replacements(provisioned_network, run_fieldmesh):
    assert list_standbys(run_fieldmesh) == {PUMP: [OLD_PUMP], OLD_PUMP: [PUMP]}
    identity = run_fieldmesh("inspect", f"identities/{LEAF}.identity", "--json").stdout
    assert json.loads(identity)["standby_ids"] == [PUMP]

    # The installed identities do not know a new pump, so only an order makes it their standby.
    run_fieldmesh("provision", "roster.csv")
    assert list_standbys(run_fieldmesh)[OLD_PUMP] == [PUMP]
    run_fieldmesh("standby", "--nearest", "--yes")
    assert list_standbys(run_fieldmesh)[OLD_PUMP] == [SUCCESSOR, PUMP]
    run_fieldmesh("standby", PUMP, "--none", "--yes")
    run_fieldmesh("standby", OLD_PUMP, "--to", SUCCESSOR, "--yes")
    order = run_fieldmesh("replace", SUCCESSOR, "--with", 20, "--yes").stdout.strip()
    assert list_standbys(run_fieldmesh) == {PUMP: [], OLD_PUMP: [20], 20: [OLD_PUMP, PUMP]}
    listed = json.loads(run_fieldmesh("inspect", order, "--json").stdout)["standbys"]
    assert {"pump": PUMP, "standbys": []} in listed


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([PUMP, "--to", PUMP], "its own standby"),
        ([PUMP, "--to", RELAY], "not an unrevoked pump"),
        ([RELAY, "--none"], "not an unrevoked pump"),
        ([PUMP, "--to", OLD_PUMP, OLD_PUMP], "given twice"),
        ([PUMP, "--to", OLD_PUMP, RELAY, LEAF], "the limit is 2"),
    ],
)
def test_invalid_standbys_are_refused(provisioned_network, run_fieldmesh, arguments, message):
    assert message in run_fieldmesh("standby", *arguments, "--yes", expected_status=2).stderr
    assert list_standbys(run_fieldmesh)[PUMP] == [OLD_PUMP]

"""The station's views while a part of the pump's storage fails."""

import resource
import signal
from contextlib import closing

from daemon.test_damaged_database import restart_with_damaged_page
from daemon.test_disk_faults import wait_for_storage_error
from support import console_page
from support.faulty_disk import FaultyDisk
from support.local_mesh import PUMP, RELAY, wait_until

browser = console_page.browser


def get_listed_position(station):
    table = station.get_json("controllers")
    rows = (dict(zip(table["columns"], row)) for row in table["rows"])
    return next(row for row in rows if row["id"] == RELAY)["valve_state"]["position"]


def test_table_shows_the_doubt_that_a_restarted_pump_cannot_store(local_mesh, station, run_on_node):
    station.deliver_readings(b"first")
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    station.start_server()
    wait_until(lambda: get_listed_position(station) == "closed")
    local_mesh.stop_node(RELAY)
    disk = FaultyDisk(local_mesh, PUMP)
    disk.fail_syncs("-wal")
    disk.restart_node(signal.SIGTERM)
    wait_for_storage_error(local_mesh)
    assert station.get_json(f"controllers/{RELAY}/valve")["valve_state"]["position"] == "unknown"
    assert get_listed_position(station) == "unknown"


def test_table_keeps_a_known_position_during_a_storage_error(local_mesh, station, run_on_node):
    station.deliver_readings(b"first")
    run_on_node(PUMP, "valve", "close", RELAY, "--wait")
    station.start_server()
    wait_until(lambda: get_listed_position(station) == "closed")
    resource.prlimit(local_mesh.nodes[PUMP].pid, resource.RLIMIT_FSIZE, (0, -1))
    with closing(local_mesh.connect_client(RELAY)) as controller:
        controller.send_message(b"held")
    wait_for_storage_error(local_mesh)
    assert get_listed_position(station) == "closed"


def test_console_closes_a_valve_without_a_lockout_answer(browser, local_mesh, station, run_on_node):
    restart_with_damaged_page(local_mesh, station, run_on_node, "heard_devices")
    console_page.open_console(browser, station)
    browser.wait_for_text("#verdict-reason", "heard_devices")
    assert browser.get_texts("#verdict") == ["Unknown"]
    browser.click_element(console_page.get_row_selector(RELAY))
    browser.click_element("#close-valve")
    wait_until(lambda: not console_page.is_valve_open(local_mesh))

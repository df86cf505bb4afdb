"""Blocks of valves and each valve's state, through the command line, HTTP, MQTT and the console."""

import json
from contextlib import closing

import pytest
from selenium.webdriver import ActionChains
from support import console_page, mqtt_broker
from support.console_page import get_row_selector, open_console
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, TIMEOUT_S, wait_until

BLOCK = "Côte <b>/#"

broker = mqtt_broker.broker
browser = console_page.browser


@pytest.fixture
def list_open_valves(station, local_mesh):
    """RELAY and LEAF form BLOCK, and THIEF is in another."""
    local_mesh.start_nodes(LEAF, THIEF)
    for node_id, block in {RELAY: BLOCK, LEAF: BLOCK.upper(), THIEF: "South"}.items():
        station.update_site(node_id, block=block)
        station.deliver_readings(b"first contact", source=node_id)

    def is_open(node_id):
        with closing(local_mesh.connect_client(node_id)) as client:
            return client.call_method("valve_state")["open"]

    return lambda: list(filter(is_open, sorted(local_mesh.nodes.keys() - {PUMP})))


def test_command_line_gives_an_outcome_per_valve(list_open_valves, station, run_on_node):
    def run_valve(*arguments, **options):
        return run_on_node(PUMP, "valve", *arguments, "--sites", station.site_list_path, **options)

    opening = ("open", "--block", BLOCK, "--duration=1h", "--request-id=monday", "--wait")
    assert run_valve(*opening).stdout == "2: applied\n3: applied\nValves: 2, 2 applied\n"
    assert list_open_valves() == [RELAY, LEAF]
    assert run_valve("status", "--all").stdout.count("open until") == 2
    run_valve("close", "--all", "--wait")
    run_valve(*opening)
    assert list_open_valves() == []

    station.mesh.stop_node(LEAF)
    station.update_site(50, block=BLOCK, pump_id=9)
    result = run_valve("close", "--block", BLOCK, "--wait", "--timeout=5", expected_status=1)
    assert "3: queued\nRemaining on pump 9: 1 valve(s)\nValves: 3," in result.stdout
    for name in ("North", ""):
        assert "South" in run_valve("close", "--block", name, expected_status=2).stderr
    run_valve("close", expected_status=2)
    run_valve("open", "--all", "--duration=1h", expected_status=2)
    run_valve("open", "--block=South", "--duration=25h", expected_status=2)


def test_block_fails_while_a_site_of_another_pump_has_a_revoked_device(station, run_on_node):
    def run_valve(*arguments, **options):
        return run_on_node(PUMP, "valve", *arguments, "--sites", station.site_list_path, **options)

    station.update_site(5, role="pump")
    station.update_site(RELAY, site="Near", block="North")
    station.update_site(THIEF, site="Far", block="North", pump_id=5)
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    station.deliver_readings(b"after the revocation")
    result = run_valve("open", "--block=North", "--duration=1m", "--json", expected_status=1)
    [remaining] = json.loads(result.stdout)["remaining_pumps"]
    assert (remaining["pump"], remaining["controllers"]) == (5, [THIEF])
    station.update_site(THIEF, retired=True)
    run_valve("open", "--block=North", "--duration=1m")


def test_http_commands_a_block(list_open_valves, station):
    station.start_server()
    for fields in ({}, {"all": True}, {"all": True, "block": "South"}):
        station.post_json("valves", 400, action="open", duration_s=60, **fields)
    station.post_json("valves", 404, action="close", block="North")
    station.post_json("valves", action="open", duration_s=3600, block="south")
    wait_until(lambda: station.get_json("valves?block=South")["counts"] == {"open": 1})
    assert list_open_valves() == [THIEF]
    assert len(station.post_json("valves", action="close", all=True)["valves"]) == 3
    wait_until(lambda: station.get_json("valves")["counts"] == {"closed": 3})
    assert list_open_valves() == []

    station.update_site(50, block="South", pump_id=9)
    station.update_site(51, block="South", pump_id=9, spare=True)
    result = station.post_json("valves", action="close", block="South")
    assert result["counts"] == {"queued": 1, "remaining": 1}
    assert result["remaining_pumps"] == [{"pump": 9, "site": "", "controllers": [50]}]


def test_cancel_of_a_block_is_durable(station, run_on_node):
    for node_id in range(100, 300):
        station.update_site(node_id, block="Far", pump_id=PUMP)
    options = ("--block=Far", "--json", "--sites", station.site_list_path)

    def count_valves(*arguments):
        return json.loads(run_on_node(PUMP, "valve", *arguments, *options).stdout)["counts"]

    assert count_valves("open", "--duration=1h") == {"queued": 200}
    assert count_valves("cancel") == {"unknown": 200}  # None of them was ever heard.
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    assert count_valves("status") == {"unknown": 200}
    assert station.mesh.get_status(PUMP)["queued_message_count"] == 0


def test_mqtt_commands_a_block(list_open_valves, station, broker):
    broker.start_bridge()
    broker.wait_for_bridge(3)
    token = (station.directory / "mqtt.token").read_text().strip()
    command = {"token": token, "id": "a", "action": "open", "duration_s": 3600, "block": BLOCK}
    broker.client.publish(f"application/{PUMP}/device/group/command/valve", json.dumps(command), 1)
    response = json.loads(broker.queues["response"].get(timeout=TIMEOUT_S).payload)
    assert [valve["controller"] for valve in response["result"]["valves"]] == [RELAY, LEAF]
    events = [json.loads(broker.queues["valve"].get(timeout=TIMEOUT_S).payload) for _ in range(2)]
    assert [event["state"] for event in events] == ["applied", "applied"]
    assert list_open_valves() == [RELAY, LEAF]


def test_console_commands_a_block_once_per_double_click(list_open_valves, station, browser):
    open_console(browser, station)
    browser.click_element("#show-block-dialog")
    button = browser.find_element("#open-block")
    ActionChains(browser.driver).click(button).pause(0.2).click().perform()
    browser.wait_for_text("#block-summary", f"Open {BLOCK}: 2 of 2 valves confirmed")
    assert list_open_valves() == [RELAY, LEAF]
    assert len(station.get_valve_commands()) == 1
    browser.wait_for_text(get_row_selector(RELAY), "Open until")

    station.mesh.stop_node(LEAF)
    station.update_site(50, pump_id=9)
    browser.click_element("#close-all")
    browser.wait_for_text("#block-remaining", "Repeat “Close all” on: pump 9 (1 valve).")
    browser.wait_for_text("#block-summary", "Close all: 2 of 3 valves confirmed")
    browser.wait_for_text("#block-outcomes li", f"Device {LEAF} Closing…")
    assert list_open_valves() == []


def test_console_marks_ended_and_overdue_opens_and_cancels(station, browser):
    open_console(browser, station)
    station.post_json(f"controllers/{RELAY}/valve", action="open", duration_s=1)
    browser.click_element(get_row_selector(RELAY))
    browser.wait_for_text("#commands .badge[data-tone=neutral]", "ended")
    browser.wait_for_text(get_row_selector(RELAY), "Closed")

    # After a restart of the pump, a queued open may have been transmitted, so it stays queued.
    station.mesh.stop_node(RELAY)
    station.post_json(f"controllers/{RELAY}/valve", action="open", duration_s=60, expiry_s=5)
    station.mesh.stop_node(PUMP)
    station.mesh.start_nodes(PUMP)
    browser.wait_for_text(get_row_selector(RELAY), "Open overdue")
    browser.wait_for_text("#commands .badge[data-tone=critical]", "overdue")

    station.post_json(f"controllers/{LEAF}/valve", action="open", duration_s=60)
    browser.click_element(get_row_selector(LEAF))
    browser.wait_for_text("#commands .badge", "queued")
    browser.click_element("#cancel-commands")
    browser.wait_for_text("#commands .badge", "cancelled")
    browser.wait_for_text("#valve-state", "Unknown")

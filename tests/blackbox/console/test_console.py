"""The web console in Chromium, against a running station and nodes."""

import json
import signal

from selenium.webdriver import ActionChains
from selenium.webdriver.common.keys import Keys
from support import console_page
from support.console_page import MARKUP, get_row_selector, is_valve_open, open_console, submit_order
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, pause_process, wait_until

browser = console_page.browser


def test_thief_is_locked_out_only_after_the_last_straggler_confirms(browser, station, local_mesh):
    station.update_site(LEAF, site="Orchard")
    station.update_site(THIEF, site="Ford")
    local_mesh.start_nodes(LEAF, THIEF)
    station.deliver_readings(b"epoch 0", source=LEAF)
    local_mesh.stop_node(LEAF)
    open_console(browser, station)
    order = (local_mesh.network / "revoke.order").read_text()

    submit_order(browser, (local_mesh.network / "foreign.order").read_text(), "Refused")
    submit_order(browser, order[:40], "Refused")
    assert browser.get_texts("#revoked li") == []

    submit_order(browser, order, "Accepted")
    station.deliver_readings(b"epoch 1")
    browser.wait_for_text("#progress-counts", "1 of 2 controllers confirmed epoch 1")
    assert browser.get_texts("#verdict, #stragglers button") == ["Not yet", "Orchard"]
    assert browser.get_texts("#revoked li") == [f"Ford id {THIEF}"]

    local_mesh.start_nodes(LEAF)
    browser.wait_for_text("#verdict", "Yes")
    assert browser.get_texts("#progress-percent, #stragglers button") == ["100%"]
    submit_order(browser, order, "nothing changed")
    browser.enter_text("#revoked-search", "Orchard")
    browser.wait_for_text("#revoked-note", "not locked out")
    browser.click_element(get_row_selector(THIEF))
    assert not browser.find_element("#open-valve").is_enabled()

    local_mesh.stop_node(PUMP)
    browser.wait_for_text("#verdict", "Unknown")
    browser.wait_for_text('#alarms [data-key="node_down"]', "Critical")
    local_mesh.start_nodes(PUMP)
    browser.wait_for_text("#verdict", "Yes")
    wait_until(lambda: not browser.get_texts('#connection-error, [data-key="node_down"]'))


def test_order_is_read_from_a_file(browser, station, local_mesh, tmp_path):
    open_console(browser, station)
    browser.click_element("#show-order-dialog")
    (tmp_path / "photo.jpg").write_bytes(bytes(200_000))
    browser.find_element("#order-file").send_keys(str(tmp_path / "photo.jpg"))
    browser.wait_for_text("#order-result", "too large")

    browser.find_element("#order-file").send_keys(str(local_mesh.network / "rotate.order"))
    wait_until(lambda: browser.find_element("#order-text").get_property("value"))
    browser.click_element("#submit-order")

    browser.wait_for_text("#order-result", "Accepted")
    assert local_mesh.get_status(PUMP)["rotation_count"] == 1


def test_valve_is_operated_with_the_keyboard_and_needs_the_token(browser, station, local_mesh):
    station.update_site(LEAF, site="Acre 9")
    station.update_site(RELAY, site="Acre 10")
    open_console(browser, station, with_token=False)
    browser.enter_text("#search", "acre")
    wait_until(lambda: browser.press_keys(Keys.TAB) or browser.get_texts("#rows :focus"))
    browser.press_keys(Keys.ARROW_DOWN)
    station.update_site(RELAY, site="Acre 1")  # Moves the focused row.
    browser.wait_for_text("#rows button", "Acre 1")

    browser.press_keys(Keys.ENTER, Keys.TAB, "90", Keys.ENTER, Keys.ESCAPE)
    browser.wait_for_text("#valve-error", "The open command for Acre 1 was not sent")
    browser.press_keys(Keys.ENTER, "incorrect", Keys.ENTER)
    browser.wait_for_text("#token-error", "refused")
    assert station.get_valve_commands() == []

    browser.press_keys(station.token, Keys.ENTER)
    browser.wait_for_text("#commands li", "Open for 1 h 30 min applied")
    assert is_valve_open(local_mesh)
    browser.press_keys(Keys.TAB, Keys.TAB, Keys.ENTER)
    browser.wait_for_text("#commands li", "Close applied")
    assert not is_valve_open(local_mesh)
    assert len(station.get_valve_commands()) == 2
    browser.press_keys(Keys.ESCAPE)
    assert browser.get_texts("#rows :focus") == ["Acre 1"]


def test_command_for_a_stopped_controller_is_shown_as_queued(browser, station, local_mesh):
    open_console(browser, station)
    assert station.token not in browser.driver.current_url
    browser.click_element(get_row_selector(LEAF))
    browser.click_element("#open-valve")
    browser.wait_for_text("#commands li", "Open for 20 min queued")

    local_mesh.start_nodes(LEAF)
    browser.wait_for_text("#commands li", "no effect: the controller restarted after the click")
    browser.click_element(get_row_selector(RELAY))
    assert browser.get_texts("#commands li") == []


def test_paused_or_stopped_station_is_reported(browser, station):
    open_console(browser, station)
    pause_process(station.process)
    browser.wait_for_text("#connection-error", "the station is unreachable")
    station.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not browser.get_texts("#connection-error"))

    station.stop_server()
    browser.wait_for_text("#connection-error", "the station is unreachable")
    assert browser.get_texts("#verdict") == ["Unknown"]
    browser.click_element(get_row_selector(RELAY))
    browser.click_element("#open-valve")
    browser.wait_for_text("#valve-error", "was not sent")
    browser.click_element("#close-valve")
    browser.wait_for_text("#valve-error", "may or may not have been sent")


def test_site_names_and_readings_are_text(browser, station, local_mesh):
    # RELAY is at the centre of the map.
    for node_id, x_m in {PUMP: 0, RELAY: 200, LEAF: 300, THIEF: 400}.items():
        station.update_site(node_id, site=MARKUP, x_m=x_m, y_m=0)
    station.deliver_readings(MARKUP.encode())
    open_console(browser, station)
    submit_order(browser, (local_mesh.network / "revoke.order").read_text(), "Accepted")
    browser.wait_for_text("#revoked", MARKUP)

    ActionChains(browser.driver).move_to_element(browser.find_element("#map")).click().perform()

    browser.wait_for_text("#detail-summary", f"Id {RELAY}")
    for selector in ("h1", "#stragglers", "#rows", "#detail-name", "#readings", ".leaflet-tooltip"):
        browser.wait_for_text(selector, MARKUP)
    assert browser.get_texts("img, b") == []


def test_batteries_are_sorted_and_filtered(browser, station, local_mesh):
    local_mesh.start_nodes(LEAF)
    for node_id, percent in {RELAY: 80, LEAF: 9}.items():
        local_mesh.connect_client(node_id).call_method("set_battery", percent=percent)
        station.deliver_readings(b"31%", source=node_id)
    open_console(browser, station)
    browser.wait_for_text(get_row_selector(RELAY), "80% 0 Current")
    browser.wait_for_text(get_row_selector(LEAF), "9% 0 Current")

    for expected in (["9%", "80%", "–"], ["80%", "9%", "–"]):
        browser.click_element("#columns :nth-child(4) button")
        assert browser.get_texts("#rows td:nth-child(4)") == expected
    browser.click_element('#filter [value="battery"]')
    assert browser.get_texts("#rows button") == [f"Device {LEAF}"]
    browser.click_element('#filter [value="silent"]')
    assert browser.get_texts("#rows button") == [f"Device {THIEF}"]


def test_5000_controllers_keep_the_document_small(browser, station):
    document = json.loads(station.site_list_path.read_text())
    document["sites"] += [
        {"id": 10_000 + index, "role": "controller", "site": f"Pré {index}", "pump_id": PUMP,
         "x_m": index % 70 * 120, "y_m": index // 70 * 120}
        for index in range(4997)
    ]
    station.site_list_path.write_text(json.dumps(document))
    open_console(browser, station)

    browser.click_element("#next-page")
    assert browser.get_texts("#row-range") == ["51–100 of 5,000"]
    browser.click_element("#columns button")
    assert browser.get_texts("#rows button")[:2] == ["Pré 4996", "Pré 4995"]
    assert browser.driver.execute_script("return document.querySelectorAll('*').length") < 1500
    for query in ("pre 4321", "14321"):
        browser.enter_text("#search", query)
        assert browser.get_texts("#rows button") == ["Pré 4321"]

"""What the console shows on a phone, after a reload, and for readings that are not ASCII."""

import pytest
from support import console_page
from support.console_page import get_row_selector, open_console
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, wait_until

browser = console_page.browser

LIST_CLIPPED_ELEMENTS = """
const width = Math.min(innerWidth, arguments[1]);
return [...document.querySelectorAll(arguments[0])].filter((element) => {
  const { left, right } = element.getBoundingClientRect();
  const isScrolled = element.tagName === "DIALOG" && element.scrollWidth > element.clientWidth;
  return element.checkVisibility() && (left < 0 || right > width || isScrolled);
}).map((element) => element.id || element.tagName);"""

IS_ON_SCREEN = """
const element = document.querySelector(arguments[0]);
const { left, top, right, bottom } = element.getBoundingClientRect();
return [top + 2, bottom - 2].every((y) =>
  document.elementFromPoint((left + right) / 2, y) === element);"""


@pytest.mark.parametrize("size", [(320, 568), (412, 840), (740, 340)])
def test_controls_are_on_the_screen_of_a_phone(browser, station, size):
    station.update_site(RELAY, site="Long Acre below the old mill", block="North " + "W" * 40)
    station.deliver_readings(*[b"31%"] * 5)
    for _ in range(3):
        station.mesh.connect_client(PUMP).call_method("valve_close", controller=RELAY)
    browser.emulate_phone(*size)
    open_console(browser, station)
    for name, close_button in (("order", "#close-order-dialog"), ("block", "#hide-block-dialog")):
        browser.click_element(f"#show-{name}-dialog")
        assert browser.driver.execute_script(
            LIST_CLIPPED_ELEMENTS, "dialog, dialog *:not(option)", size[0]) == []
        browser.click_element(close_button)
    browser.click_element(get_row_selector(RELAY))
    browser.wait_for_text("#readings", "31%")
    for selector in ("#detail-name", "#open-valve", "#close-valve"):
        assert browser.driver.execute_script(IS_ON_SCREEN, selector), selector
    assert browser.driver.execute_script(LIST_CLIPPED_ELEMENTS, "header *, section", size[0]) == []


def test_reload_keeps_the_selection_the_search_and_the_order(browser, station):
    for node_id, name in {RELAY: "Acre 1", LEAF: "Acre 2", THIEF: "Ford"}.items():
        station.update_site(node_id, site=name)
    open_console(browser, station)
    browser.enter_text("#search", "acre")
    browser.click_element("#columns button")
    browser.click_element(get_row_selector(RELAY))
    browser.driver.refresh()
    browser.wait_for_text("#detail-name", "Acre 1")
    assert browser.get_texts("#rows button") == ["Acre 2", "Acre 1"]
    assert browser.get_texts("#rows [aria-current=true]") == ["Acre 1"]
    browser.click_element("#close-valve")
    wait_until(station.get_valve_commands)


def test_readings_are_text_if_they_are_printable_utf_8(browser, station):
    payloads = ["temp 14°C".encode(), "湿度 31%\n".encode(), b"14\xb0C", b"\x00\x01",
                "a\u202eb".encode()]
    station.deliver_readings(*reversed(payloads))
    open_console(browser, station)
    browser.click_element(get_row_selector(RELAY))
    assert wait_until(lambda: browser.get_texts("#readings code")) == [
        "temp 14°C", "湿度 31%", *(f"0x{payload.hex()}" for payload in payloads[2:])]


def test_spare_in_storage_is_neither_silent_nor_a_straggler(browser, station):
    station.update_site(THIEF, spare=True)
    station.deliver_readings(b"first contact")
    open_console(browser, station)
    browser.wait_for_text(get_row_selector(THIEF), "Spare")
    for name in ("silent", "stragglers"):
        browser.click_element(f'#filter [value="{name}"]')
        assert browser.get_texts("#rows button") == [f"Device {LEAF}"]

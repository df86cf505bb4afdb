"""Each dialog shows when its data is not current."""

import signal

import pytest
from console.test_console_view import IS_ON_SCREEN
from support import console_page
from support.console_page import open_console
from support.local_mesh import RELAY, pause_process, wait_until
from support.program_support import make_definition

browser = console_page.browser


def is_grey(browser, selector):
    return browser.find_element(selector).value_of_css_property("filter") == "grayscale(1)"


@pytest.mark.parametrize(
    "name, selector, expected_text",
    [("program", "#program-runs", "1 open"), ("values", "#values", "31%"),
     ("block", "#block-outcomes", "Open until")],
)
def test_dialog_is_stale_while_the_station_is_paused(
    browser, station, name, selector, expected_text
):
    station.update_site(RELAY, block="North")
    station.deliver_readings(b"31%")
    browser.emulate_phone(412, 840)
    open_console(browser, station)
    browser.click_element(f"#show-{name}-dialog")
    if name == "program":
        station.post_json("programs", **make_definition(("North", 600), delay_s=5))
    elif name == "block":
        browser.click_element("#open-block")
    browser.wait_for_text(selector, expected_text)
    notice = f"#{name}-dialog .stale-notice"
    assert not is_grey(browser, selector) and browser.get_texts(notice) == []

    pause_process(station.process)
    try:
        browser.wait_for_text("#connection-error", "No live data")
        assert is_grey(browser, selector)
        assert "The page shows the state at" in browser.get_texts(notice)[0]
        assert browser.driver.execute_script(IS_ON_SCREEN, notice)
        wait_until(lambda: is_grey(browser, "#alarms"))
    finally:
        station.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not browser.get_texts(notice) and not is_grey(browser, selector))

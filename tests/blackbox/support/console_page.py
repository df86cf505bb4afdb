"""The `browser` fixture, and the actions on the console that several tests share."""

from contextlib import closing

import pytest
from selenium.webdriver.common.keys import Keys
from support.browser import Browser
from support.local_mesh import RELAY

MARKUP = '<img src=x onerror="alert(1)"> & <b>Co</b>'


@pytest.fixture
def browser(station):
    with closing(Browser()) as instance:
        yield instance
        assert instance.read_errors() == []


def open_console(browser, station, *, with_token=True):
    station.start_server()
    browser.driver.get(f"{station.url}/#token={station.token}" if with_token else station.url)
    browser.wait_for_text("#pump-summary", "updated")


def get_row_selector(node_id):
    return f'#rows [data-key="{node_id}"]'


def submit_order(browser, text, expected_result):
    browser.click_element("#show-order-dialog")
    browser.enter_text("#order-text", text)
    browser.click_element("#submit-order")
    browser.wait_for_text("#order-result", expected_result)
    browser.press_keys(Keys.ESCAPE)


def is_valve_open(local_mesh):
    with closing(local_mesh.connect_client(RELAY)) as client:
        return client.call_method("valve_state")["open"]

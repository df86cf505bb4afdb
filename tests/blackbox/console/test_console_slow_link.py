"""The console of a full pump on a link that needs longer than the read timeout for one table."""

import json

import pytest
from support import console_page
from support.console_page import open_console
from support.local_mesh import PUMP, wait_until

browser = console_page.browser

TRANSFER_TIME_S = 12


@pytest.fixture
def console(browser, station):
    document = json.loads(station.site_list_path.read_text())
    document["sites"] += [
        {"id": 10_000 + index, "role": "controller", "site": f"Pré {index}", "pump_id": PUMP}
        for index in range(3330)
    ]
    station.site_list_path.write_text(json.dumps(document))
    open_console(browser, station)
    response_size = sum(
        len(station.send_request(f"/api/v1/{path}")[1]) for path in ("controllers", "lockout")
    )
    browser.driver.set_network_conditions(latency=50, throughput=response_size // TRANSFER_TIME_S)
    return browser


def test_full_pump_loads_on_a_slow_link(console):
    console.driver.refresh()
    console.wait_for_text("#pump-summary", "3,333 controllers")
    assert console.get_texts("#connection-error") == []


def test_superseded_polls_leave_a_connection_for_a_close(console, station):
    console.click_element("#rows button")
    console.driver.execute_script(
        """const sendRequest = window.fetch;
           window.tableSignals = [];
           window.fetch = (url, options) => {
             if (url.endsWith("/controllers")) tableSignals.push(options.signal);
             return sendRequest(url, options);
           };
           for (let count = 0; count < 8; ++count) {
             document.dispatchEvent(new Event("visibilitychange"));
           }"""
    )
    script = "return tableSignals.filter(({ aborted }) => !aborted).length"
    assert console.driver.execute_script(script) == 1
    console.click_element("#close-valve")
    wait_until(lambda: station.get_valve_commands())

"""The console's lockout panel, its search and its layout on a phone, in Chromium."""

import os
import shutil

from conftest import REPOSITORY_ROOT
from support.console_page import browser, get_row_selector, open_console, submit_order
from support.local_mesh import LEAF, PUMP, RELAY, THIEF

__all__ = ["browser"]

LONG_NAME = "Lower Water Meadow behind the Old Mill, north-east corner"
PHONE_WIDTH = 390


def test_order_that_only_the_pump_holds_is_not_called_accepted(browser, station, local_mesh):
    local_mesh.stop_node(RELAY)
    open_console(browser, station)
    order = (local_mesh.network / "revoke.order").read_text()
    submit_order(browser, order, f"Not passed on: only node {PUMP} holds the order")


def test_newest_revocation_is_named_and_listed_first(
    browser, station, local_mesh, run_fieldmesh, tmp_path
):
    shutil.copytree(local_mesh.network / "own", tmp_path / "authority")
    environment = os.environ | {"FIELDMESH_PASSPHRASE": "passphrase of the test network"}
    station.update_site(900, site="Sixth Acre")
    open_console(browser, station)
    for ids, expected_text in (
        (range(901, 906), "It revokes device 901, device 902,"),
        ([900], "It revokes Sixth Acre (id 900)."),
    ):
        command = ("revoke", *ids, "--allow-unknown", "--yes")
        order = run_fieldmesh(*command, cwd=tmp_path, env=environment).stdout
        submit_order(browser, order.strip(), expected_text)
    browser.wait_for_text("#revoked li", "Sixth Acre")
    browser.click_element("#revoked-more")
    assert len(browser.get_texts("#revoked li")) == 6

    local_mesh.stop_node(PUMP)
    local_mesh.start_nodes(PUMP)
    assert station.get_json("lockout")["revoked"][0]["id"] == 900


def test_names_match_as_they_are_typed(browser, station, local_mesh, run_on_node):
    station.update_site(LEAF, site="Søndermark")
    station.update_site(THIEF, site="Côte d’Or")
    open_console(browser, station)
    submit_order(browser, (local_mesh.network / "revoke.order").read_text(), "Côte d’Or")
    browser.wait_for_text("#revoked-heading", "(1)")

    for search, entries, query, expected_name in (
        ("#search", "#rows button", "sondermark", "Søndermark"),
        ("#search", "#rows button", "Côte d'Or", "Côte d’Or"),
        ("#stragglers-search", "#stragglers button", "SONDERMARK", "Søndermark"),
        ("#revoked-search", "#revoked li :first-child", "cote d'or", "Côte d’Or"),
    ):
        browser.enter_text(search, query)
        assert browser.get_texts(entries) == [expected_name]
    run_on_node(PUMP, "valve", "close", "sondermark", "--sites", station.site_list_path)
    assert len(station.get_valve_commands(LEAF)) == 1

    for line in (REPOSITORY_ROOT / "tests/host/name_folding.tsv").read_text().splitlines():
        name, expected = line.split("\t")
        script = "return import('/shared/search.js').then(({ foldName }) => foldName(arguments[0]))"
        assert browser.driver.execute_script(script, name) == expected


def tap_element(browser, selector):
    point = browser.driver.execute_script(
        """arguments[0].scrollIntoView({ block: "center" });
           const { x, y, width, height } = arguments[0].getBoundingClientRect();
           return { x: x + width / 2, y: y + height / 2 };""",
        browser.find_element(selector),
    )
    for event_type, points in (("touchStart", [point]), ("touchEnd", [])):
        event = {"type": event_type, "touchPoints": points}
        browser.driver.execute_cdp_cmd("Input.dispatchTouchEvent", event)


def test_phone_shows_whole_rows_and_operates_a_valve_by_touch(browser, station, local_mesh):
    metrics = {"width": PHONE_WIDTH, "height": 844, "deviceScaleFactor": 1, "mobile": True}
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    browser.driver.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    for node_id in (RELAY, LEAF):
        station.update_site(node_id, site=LONG_NAME)
    local_mesh.connect_client(RELAY).call_method("set_battery", percent=0)
    station.deliver_readings(b"31%")
    open_console(browser, station)
    browser.wait_for_text(get_row_selector(RELAY), "0% 0 Current")

    clipped_texts = browser.driver.execute_script(
        """return [...document.querySelectorAll("#rows *, #columns *, #rotation li *")]
             .filter((element) => element.scrollWidth > element.clientWidth ||
                                  element.getBoundingClientRect().right > arguments[0])
             .map((element) => element.innerText);""",
        PHONE_WIDTH,
    )
    assert clipped_texts == []
    assert browser.get_texts(f'{get_row_selector(RELAY)} [data-tone="warning"]') == ["0%"]

    tap_element(browser, get_row_selector(RELAY))
    browser.wait_for_text("#detail-name", LONG_NAME)
    tap_element(browser, "#open-valve")
    browser.wait_for_text("#commands li", "Open for 20 min")

"""The console's handling of orders and their effects, on a farm with two pumps."""

import shutil
import signal

from cli import test_group_coverage
from cli.test_group_coverage import FOREIGN, OTHER_PUMP, OWN, SPARE
from support import console_page
from support.console_page import get_row_selector, open_console, submit_order
from support.local_mesh import PUMP, pause_process

browser = console_page.browser
provisioned_network = test_group_coverage.provisioned_network


def test_order_whose_revocation_is_stored_is_not_called_refused(
    browser, station, run_fieldmesh, run_on_node, tmp_path
):
    shutil.copytree("authority", "copy")
    run_fieldmesh("move", FOREIGN, "--to", PUMP, "--yes", "--authority=copy", "--output=move.order")
    run_on_node(PUMP, "submit", tmp_path / "move.order", "--timeout=60")
    run_fieldmesh("move", OWN, "--to", OTHER_PUMP, "--yes")
    run_fieldmesh("revoke", SPARE, "--yes")
    order = run_fieldmesh("rotate", "--cumulative", "--yes").stdout.strip()
    open_console(browser, station)
    submit_order(browser, order, "Partly applied: the order's revocations are in force")
    assert station.mesh.get_status(PUMP)["revoked_count"] == 1


def test_result_is_shown_only_with_its_order(browser, station, run_fieldmesh):
    first_order = run_fieldmesh("rotate", "--yes").stdout.strip()
    open_console(browser, station)
    browser.click_element("#show-order-dialog")
    browser.enter_text("#order-text", first_order)
    pause_process(station.process)
    browser.click_element("#submit-order")
    browser.click_element("#close-order-dialog")
    browser.click_element("#show-order-dialog")
    browser.enter_text("#order-text", "second order")
    station.process.send_signal(signal.SIGCONT)
    browser.wait_for_text("#order-result", "Accepted")
    assert browser.find_element("#order-text").get_property("value") == first_order

    browser.enter_text("#order-text", "second order")
    assert browser.get_texts("#order-result") == []


def test_moved_controller_shows_its_new_pump(browser, station, run_fieldmesh):
    station.update_site(OTHER_PUMP, site="East Weir")
    open_console(browser, station)
    browser.click_element(get_row_selector(OWN))
    browser.click_element("#open-valve")
    browser.wait_for_text("#valve-state", "Open until")
    order = run_fieldmesh("move", OWN, "--to", OTHER_PUMP, "--yes").stdout.strip()
    station.post_json("orders", order=order)
    for _ in range(2):
        browser.wait_for_text("#detail-summary", f"now belongs to East Weir (pump {OTHER_PUMP})")
        shown = browser.get_texts("#detail-name, #valve-state, #commands li, #diagnostics li")
        assert shown == ["Orchard", "Unknown", "Reported unknown"]
        assert not browser.find_element("#close-valve").is_enabled()
        browser.driver.refresh()

    order = run_fieldmesh("move", OWN, "--to", PUMP, "--yes").stdout.strip()
    station.post_json("orders", order=order)
    browser.wait_for_text("#detail-summary", "last seen")
    assert browser.find_element("#close-valve").is_enabled()

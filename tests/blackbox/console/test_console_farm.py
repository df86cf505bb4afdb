"""What the console shows of other pumps."""

import re
from pathlib import Path

from cli.test_farm_status import get_pump_status, serve_station
from cli.test_lockout import farm
from conftest import REPOSITORY_ROOT
from station.test_delayed_commands import proxy
from support.console_page import browser, open_console
from support.local_mesh import LEAF, PUMP, RELAY, wait_until

__all__ = ["browser", "farm", "proxy"]

UNREACHABLE_TIMEOUT_S = 200


def test_search_lists_local_and_remote_matches(browser, station):
    station.update_site(RELAY, site="Orchard")
    station.update_site(9, role="pump", site="East", pump_id=9)
    station.update_site(LEAF + 10, site="Orchard Top", pump_id=9)
    open_console(browser, station)
    browser.enter_text("#search", "Orchard")
    browser.wait_for_text("#other-sites", "Orchard Top belongs to pump 9 (East).")
    assert f"pump {PUMP}" not in browser.get_texts("#other-sites")[0]
    assert browser.get_texts("#rows th") == ["Orchard"]


def test_unreachable_pump_has_unknown_alarms_and_valves(farm, bin_directory, browser):
    farm.run_command("valve open 32 --duration 30m --wait -s mesh/nodes/3")
    Path(farm.directory, "mesh/nodes/3/codecs.json").write_text("invalid")
    card = '#pumps [data-key="3"]'
    with serve_station(farm, bin_directory, 1) as url, serve_station(farm, bin_directory, 3):
        browser.driver.get(f"{url}/farm.html")
        browser.wait_for_text(card, "Open valves: 1")
        browser.wait_for_text(card, "codecs.json is unusable")
        farm.run_command("cluster stop 3")
        wait_until(
            lambda: get_pump_status(farm, 1, 3)["state"] == "unreachable", UNREACHABLE_TIMEOUT_S)
        browser.wait_for_text(card, "Unreachable")
        (text,) = browser.get_texts(card)
    assert "Alarms unknown. Last reported:" in text and "Open valves: unknown" in text


def test_valve_of_a_silent_controller_is_unknown(browser, station, proxy):
    # A pump lists a controller as silent only after 5 minutes.
    proxy.rewrite_reply = lambda reply: reply.replace(
        b'"silent_controllers":[]', b'"silent_controllers":[[%d,null]]' % RELAY)
    station.deliver_readings(b"1")
    station.start_server()
    wait_until(lambda: station.get_json(f"controllers/{RELAY}/valve")["valve_state"]["position"]
               == "closed")
    browser.driver.get(f"{station.url}/farm.html")
    browser.wait_for_text("#pumps", "Silent controllers: 1")
    assert "Valves in an unknown position: 1" in browser.get_texts("#pumps")[0]


def test_each_documented_alarm_has_a_title():
    manual = (REPOSITORY_ROOT / "docs/station.md").read_text()
    script = (REPOSITORY_ROOT / "web/console/alarm_titles.js").read_text()
    codes = re.findall(r"(?m)^\| `(\w+)` \| (?:critical|warning) ", manual)
    assert codes and sorted(codes) == re.findall(r'(?m)^  (\w+): "', script)

"""Any pump shows the whole farm, and answers a lockout although devices are silent."""

import json
import shutil
import subprocess
import urllib.request
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cli.test_lockout import FARM_ROSTER, farm
from console.test_console_lockout import PHONE_WIDTH
from support.console_page import browser
from support.local_mesh import wait_until

__all__ = ["browser", "farm"]

ALL_REACHABLE = 3


@contextmanager
def serve_station(farm, bin_directory, pump_id):
    """Yields the URL of a station at `pump_id`."""
    command = [bin_directory / "fieldmesh-station", "serve", "--json", "--listen=127.0.0.1:0"]
    command += [f"--data-directory=mesh/nodes/{pump_id}", "--sites=identities/sites.json"]
    with ExitStack() as resources:
        server = subprocess.Popen(command, cwd=farm.directory, stdout=subprocess.PIPE)
        resources.enter_context(server)
        resources.callback(server.terminate)
        yield json.loads(server.stdout.readline())["url"]


def fetch_json(url, path):
    with urllib.request.urlopen(f"{url}/api/v1/{path}") as response:
        return json.load(response)


def query_farm(farm, pump_id, arguments):
    options = f"-s mesh/nodes/{pump_id} --sites identities/sites.json"
    return farm.run_command(f"farm {arguments} {options}")


def get_pump_status(farm, asked_id, pump_id):
    pumps = json.loads(query_farm(farm, asked_id, "status --json"))["pumps"]
    return next(pump for pump in pumps if pump["id"] == pump_id)


def set_out_of_service(farm, node_ids):
    header, *rows = FARM_ROSTER.splitlines()
    lines = [f"{header},out_of_service"]
    for row in rows:
        cells = row.split(",")
        cells += [""] * (header.count(",") + 1 - len(cells))
        lines.append(",".join(cells + ["yes" if int(cells[0]) in node_ids else ""]))
    (Path(farm.directory) / "roster.csv").write_text("\n".join(lines))
    farm.run_command("provision roster.csv")


def test_any_pump_shows_the_valves_alarms_and_sites_of_another(farm, bin_directory, browser):
    directory = Path(farm.directory)
    shutil.copy(directory / "identities/sites.json", directory / "mesh/nodes/3/sites.json")
    farm.run_command("valve open 32 --duration 30m --wait -s mesh/nodes/3")
    with (
        serve_station(farm, bin_directory, 1) as url,
        serve_station(farm, bin_directory, 3) as east,
    ):
        east_alarms = {alarm["code"] for alarm in fetch_json(east, "status")["alarms"]}

        def find_east_status():
            pump = get_pump_status(farm, 1, 3)
            return pump["open_valves"] and pump["alarms"] is not None and pump

        pump = wait_until(find_east_status)
        assert (pump["state"], pump["site"], pump["controller_count"]) == ("reachable", "East", 2)
        assert [valve["site"] for valve in pump["open_valves"]] == ["Summit"]
        assert set(pump["alarms"]) == east_alarms
        assert pump["site_list_revision"] == get_pump_status(farm, 3, 3)["site_list_revision"]
        assert len(pump["site_list_revision"]) == 8
        assert "32 (Summit): closes within" in query_farm(farm, 1, "status")
        assert query_farm(farm, 1, "search summ") == "32 (Summit) belongs to pump 3 (East)\n"

        browser.driver.get(url)
        browser.wait_for_text("#pump-summary", "updated")
        browser.enter_text("#search", "summit")
        browser.wait_for_text("#other-sites", "Summit belongs to pump 3 (East).")
        browser.click_element("#show-farm")
        browser.wait_for_text("#farm-summary", "3 of 3 pumps reachable from pump 1")

        metrics = {"width": PHONE_WIDTH, "height": 844, "deviceScaleFactor": 1, "mobile": True}
        browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        browser.click_element('#pumps [data-key="3"] details:nth-of-type(2) summary')
        browser.wait_for_text('#pumps [data-key="3"]', "Summit · closes by")
        browser.enter_text("#farm-search", "21")
        browser.wait_for_text("#farm-matches", "Meadow belongs to pump 2 (Middle).")
        page_width = browser.driver.execute_script("return document.documentElement.scrollWidth")
        assert page_width <= PHONE_WIDTH


def test_any_pump_shows_the_firmware_progress_of_the_farm(farm, bin_directory, browser):
    def get_farm_firmware():
        return json.loads(query_farm(farm, 1, "status --json"))["firmware"]

    assert get_farm_firmware() is None
    (Path(farm.directory) / "code.bin").write_bytes(b"code")
    farm.run_command("firmware sign code.bin --board box --version 2.0 --serial 7 -o image")
    farm.run_command("cluster stop 32")
    farm.run_command("firmware stage image -s mesh/nodes/11")
    counts = {"not_applicable": 4, "unreported": 1}
    wait_until(lambda: get_farm_firmware() == {"serial": 7, "counts": counts, "unknown_pumps": []})
    assert "Firmware: serial 7, 1 not_applicable, 1 unreported" in query_farm(farm, 1, "status")
    with serve_station(farm, bin_directory, 1) as url:
        browser.driver.get(f"{url}/farm.html")
        browser.wait_for_text("#farm-firmware", "4 not applicable · 1 unreported")
        browser.wait_for_text('#pumps [data-key="3"]', "1 not applicable · 1 unreported")


def test_site_out_of_service_gives_the_distinct_answer_but_never_yes(farm):
    farm.run_command("cluster stop 32")
    farm.revoke_device(12)
    (device,) = farm.wait_for_unconfirmed(1, {32})
    assert not device["silent_before_order"]

    set_out_of_service(farm, {32})
    text = farm.query_lockout(1, "12 --wait", expected_status=ALL_REACHABLE)
    assert text.startswith("All reachable. ") and "(Summit)" in text and "out of service" in text

    set_out_of_service(farm, set())
    assert farm.query_lockout(1, expected_status=1).startswith("Not yet. ")
    farm.run_command("cluster start 32")
    assert farm.query_lockout(1, "12 --wait").startswith("Yes. ")


def test_devices_that_were_silent_before_the_order_are_named(farm, bin_directory):
    """It waits for the product's own timeouts, about 130 s, with little CPU time."""
    for node_id in (3, 31, 32):
        farm.run_command(f"cluster stop {node_id}")
    with serve_station(farm, bin_directory, 1) as url:

        def find_alarm():
            alarms = fetch_json(url, "status")["alarms"]
            return next((alarm for alarm in alarms if alarm["code"] == "pump_unreachable"), None)

        assert '3 "East"' in wait_until(find_alarm, timeout_s=160)["message"]
    wait_until(lambda: get_pump_status(farm, 2, 3)["state"] == "unreachable")

    farm.revoke_device(12)
    for pump_id in (1, 2):
        lockout = json.loads(farm.query_lockout(pump_id, "12 --wait --json", ALL_REACHABLE))
        devices = lockout["unconfirmed_pumps"] + lockout["unconfirmed_controllers"]
        assert {device["id"] for device in devices if device["silent_before_order"]} == {3, 31, 32}
        assert lockout["final"] and not lockout["complete"]

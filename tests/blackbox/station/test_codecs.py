"""Decoded readings in JSON, CSV and MQTT, the latest values, and the console's chart."""

import csv
import io
import json
import time

import pytest
from console.test_console_view import LIST_CLIPPED_ELEMENTS
from support import console_page, mqtt_broker
from support.console_page import get_row_selector, open_console
from support.local_mesh import LEAF, PUMP, RELAY, wait_until

broker = mqtt_broker.broker
browser = console_page.browser

MISSING_STATE = 4
NAME = "=<b>moisture"
FIELD = {"name": NAME, "offset": 0, "type": "u16be", "scale": 0.1, "unit": "%"}


def write_codecs(station, *codecs):
    text = json.dumps({"codecs": codecs})
    (station.directory / "codecs.json").write_text(text, encoding="utf-8-sig")


def test_values_appear_beside_the_raw_bytes(station, broker):
    station.mesh.start_nodes(LEAF)
    station.update_site(RELAY, block="North")
    write_codecs(
        station, {"blocks": ["north"], "size": 2, "fields": [FIELD]}, {"format": "cayenne_lpp"})
    station.deliver_readings(b"bad", b"\x01\x39")
    station.deliver_readings(bytes.fromhex("0367ffd7"), source=LEAF)
    broker.start_bridge()
    readings = station.get_json("readings")["readings"]
    assert [(entry["payload"], entry["values"], entry["decode_error"]) for entry in readings] == [
        ("626164", {}, "the payload has 3 bytes, expected 2"),
        ("0139", {NAME: {"value": 31.3, "unit": "%"}}, None),
        ("0367ffd7", {"temperature_3": {"value": -4.1, "unit": "°C"}}, None),
    ]
    assert [broker.read_event("up") for _ in range(2)] == readings[:2]
    station.post_json(f"controllers/{RELAY}/valve", action="close")
    wait_until(lambda: station.get_valve_commands()[0]["state"] == "applied")
    assert station.get_json("latest")["readings"] == readings[1:]

    text = station.send_request("/api/v1/readings.csv")[1].decode()
    exported = station.run_command("export", "--sites", station.site_list_path).stdout
    assert exported.splitlines() == text.splitlines()
    assert [row[-3:] for row in csv.reader(io.StringIO(text))] == [
        [f"'{NAME} (%)", "other_values", "decode_error"],
        ["", "", "the payload has 3 bytes, expected 2"],
        ["31.3", "", ""],
        ["", "temperature_3 -4.1 °C", ""],
    ]

    write_codecs(station, {"fields": [FIELD | {"type": "u16"}]})
    assert "codec 1: type is" in station.get_alarms()["codecs_unusable"]
    assert station.get_json("readings")["readings"] == readings
    assert "codec 1" in station.run_command("export", expected_status=2).stderr
    (station.directory / "codecs.json").unlink()
    assert "values" not in station.get_json("readings")["readings"][0]
    assert "codecs_unusable" not in station.get_alarms()


def test_long_series_is_sampled_over_its_whole_period(station):
    station.insert_old_readings(5000, interval_s=60)
    write_codecs(station, {"fields": [{"name": "digit", "offset": 199, "type": "u8", "add": -48}]})
    station.start_server()
    start_us = 1577836800 * 10**6
    for period, is_sampled, minutes in (
        ("from=2020-01-01&to=2020-01-08", True, (1, 5000)),
        ("from=2020-01-01T01:00:00Z&to=2020-01-01T02:00:00Z", False, (60, 119)),
    ):
        result = station.get_json(f"series?site={RELAY}&{period}")
        [series] = result["series"]
        points = [
            ((time_us - start_us) // 60_000_000, value) for time_us, value in series["points"]]
        assert (result["sampled"], len(points)) == (is_sampled, 1000 if is_sampled else 60)
        assert (points[0][0], points[-1][0]) == minutes
        assert all(value == minute % 10 for minute, value in points)
    assert station.get_json(f"series?site={RELAY}")["series"] == []
    station.get_json("series", 400)


@pytest.mark.parametrize("width", [320, 1280])
def test_chart_shows_values_watering_and_gaps(browser, station, run_on_node, width):
    write_codecs(station, {"size": 2, "fields": [FIELD]})
    station.update_site(RELAY, site="Long Acre")
    station.deliver_readings(b"\x00\xc8", b"bad")
    run_on_node(PUMP, "valve", "open", RELAY, "--duration=2s", "--wait")
    station.deliver_readings(b"\x01\x39")
    gap_ms = round(time.time() - 7200) * 1000
    station.execute_sql("station.db", f"""INSERT INTO ranges VALUES (
        {RELAY}, 4096, 1, 9, {MISSING_STATE}, {PUMP}, {gap_ms}, {gap_ms + 3600_000}, {gap_ms},
        NULL, NULL, NULL)""")
    browser.emulate_phone(width, 800)
    open_console(browser, station)
    browser.click_element("#show-values-dialog")
    browser.wait_for_text("#values", f"{NAME} 31.3 %")
    browser.click_element("#values button")
    browser.wait_for_text("#chart-summary", "2 readings from 20 % to 31.3 %")
    assert "1 watering, 2 gaps. No codec of codecs.json fits 1 reading." in "".join(
        browser.get_texts("#chart-summary"))
    # The time between the lost log and the present one is a gap too.
    titles = browser.driver.execute_script(
        "return [...document.querySelectorAll('#chart title')].map((title) => title.textContent)")
    assert sorted(title.split()[0] for title in titles) == ["Lost", "Unverified", "Watered"]
    for selector in ("#chart .watering", "#chart .gap"):
        assert browser.find_element(selector).size["width"] >= 1
    assert browser.driver.execute_script(
        LIST_CLIPPED_ELEMENTS, "dialog, dialog *:not(option, title)", width) == []
    browser.click_element("#chart-period option:first-child")
    browser.wait_for_text("#chart-summary", "1 watering, 1 gap.")
    browser.click_element("#hide-chart-dialog")
    browser.click_element("#hide-values-dialog")
    browser.click_element(get_row_selector(RELAY))
    browser.wait_for_text("#readings", "0x0139")
    assert "expected 2" in "".join(browser.get_texts("#readings"))
    browser.click_element("#show-chart-dialog")
    browser.wait_for_text("#chart-heading", "Long Acre")


def test_chart_shows_long_value_labels_whole(browser, station):
    write_codecs(station, {"size": 4, "fields": [{"name": "litres", "offset": 0, "type": "u32be"}]})
    station.deliver_readings(*(value.to_bytes(4, "big") for value in (200_000_100, 200_000_300)))
    browser.emulate_phone(320, 800)
    open_console(browser, station)
    browser.click_element("#show-values-dialog")
    browser.click_element("#values button")
    browser.wait_for_text("#chart-summary", "2 readings")
    left_edges = browser.driver.execute_script(
        """return Object.fromEntries([...document.querySelectorAll("#chart text")]
             .map((label) => [label.textContent, label.getBBox().x]));""")
    assert "200000300" in left_edges and min(left_edges.values()) >= 0

"""The report.html of a simulation, in Chromium."""

import csv
import json
import re
from contextlib import closing

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.support.select import Select
from support.browser import Browser
from support.local_mesh import wait_until

UNREACHABLE_NAMES = ["</script><b>Far & away</b>", '=1+1,"a"', *(f"Côte {n}" for n in range(18))]
# Two pumps at the ends of a double row of controllers.
ROSTER_ROWS = [
    ("id", "role", "site", "x_m", "y_m"),
    (1, "pump", "West", 0, 0),
    (2, "pump", "East", 900, 0),
    *((10 + n, "controller", "", 100 + n // 2 * 100, n % 2 * 50) for n in range(16)),
    *((100 + n, "controller", name, 450, 1500) for n, name in enumerate(UNREACHABLE_NAMES)),
]
SCENARIO = """warmup_s = 30
duration_s = 150
field.roster = "roster.csv"
event = [
  { at_s = 1, action = "partition", nodes = [1, 10, 11, 12, 13, 14, 15, 16, 17] },
  { at_s = 5, action = "revoke", nodes = [11], via = [1] },
  { at_s = 20, action = "revoke", nodes = [25], via = [2] },
  { at_s = 40, action = "heal" },
  { at_s = 100, action = "rotate", via = [1] },
  { at_s = 110, action = "rotate", via = [1] },
  { at_s = 120, action = "rotate", via = [1] },
  { at_s = 130, action = "rotate", via = [1] },
  { at_s = 149, action = "kill", nodes = [2] },
]
"""


@pytest.fixture(scope="module")
def page_path(run_fieldmesh, tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    with open(directory / "roster.csv", "w", encoding="utf-8", newline="") as roster:
        csv.writer(roster).writerows(ROSTER_ROWS)
    (directory / "farm.toml").write_text(SCENARIO)
    run_fieldmesh("sim", directory / "farm.toml", "--output", directory / "output")
    return directory / "output/report.html"


@pytest.fixture
def page(page_path):
    with closing(Browser()) as browser:
        browser.driver.get(page_path.as_uri())
        yield browser
        assert browser.read_errors() == []


def get_rectangle(page, selector):
    return page.driver.execute_script(
        "return document.querySelector(arguments[0]).getBoundingClientRect().toJSON()", selector
    )


def count_map_pixels(page):
    """Counts the drawn pixels above the scale bar."""
    return page.driver.execute_script(
        """const map = document.getElementById("map");
           const height = map.height - 25 * devicePixelRatio;
           const { data } = map.getContext("2d").getImageData(0, 0, map.width, height);
           return data.filter((value, index) => index % 4 === 3 && value > 0).length;"""
    )


def touch_screen(page, *strokes):
    """Each stroke is one finger's (x, y, delta_x, delta_y)."""
    for step in range(11):
        points = [
            {"id": finger, "x": x + delta_x * step / 10, "y": y + delta_y * step / 10}
            for finger, (x, y, delta_x, delta_y) in enumerate(strokes)
        ]
        event = {"type": "touchMove" if step else "touchStart", "touchPoints": points}
        page.driver.execute_cdp_cmd("Input.dispatchTouchEvent", event)
    page.driver.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})


def test_list_shows_and_exports_every_row_as_text(page, tmp_path):
    page.wait_for_text("#verdict", "unreachable nodes: 20 of 38")
    assert len(page.get_texts("#unreachable tbody tr")) == 15
    page.driver.execute_cdp_cmd(
        "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)}
    )
    page.click_element("#unreachable .download")
    csv_path = tmp_path / "unreachable.csv"
    wait_until(lambda: csv_path.exists() and csv_path.stat().st_size)
    names = [row["Site"] for row in csv.DictReader(csv_path.read_text("utf-8-sig").splitlines())]
    assert names == [name.replace("=", "'=") for name in UNREACHABLE_NAMES]

    page.click_element("#unreachable .expand")
    assert page.get_texts("#unreachable td:nth-child(2)") == UNREACHABLE_NAMES
    page.enter_text("#unreachable input", "cote")
    assert page.get_texts("#unreachable output") == ["18 of 18 rows"]
    page.enter_text("#unreachable input", "far")
    page.click_element("#unreachable .link")
    page.wait_for_text("#node-details", UNREACHABLE_NAMES[0])
    assert 0 <= get_rectangle(page, "#map")["top"] < 200


def test_totals_name_every_violated_check(page, page_path, tmp_path):
    text = page_path.read_text()
    original = re.search(r'application/json">(.*?)</script>', text, re.DOTALL)[1]
    data = json.loads(original)
    data["report"]["violation_counts"] = {"no_loss": 600, "send_order": 1}
    data["report"]["violations"] = [
        {"check": check, "t": 3, "node": 12, "message": "text"}
        for check in ["no_loss"] * 20 + ["send_order"]
    ]
    changed_path = tmp_path / "report.html"
    changed_path.write_text(text.replace(original, json.dumps(data).replace("<", "\\u003c")))
    page.driver.get(changed_path.as_uri())
    assert page.get_texts("#violation-totals tbody tr") == ["no_loss 600 20", "send_order 1 1"]
    page.click_element("#violations .link")
    assert page.get_texts("#time-label") == ["3.00 s"]
    page.wait_for_text("#node-details", "Controller 12")
    page.wait_for_text("#node-details", "Epoch 0")
    page.click_element("#rotations .link")
    page.wait_for_text("#node-details", "Epoch 1")


def test_map_tells_rotations_apart_and_agrees_with_the_table(page):
    assert len(page.get_texts("#charts section:first-child li")) == 7
    assert page.get_texts("#rotations tbody tr")[1].startswith("20 s: revoke 25 via 2 8 of 8")
    page.click_element("#rotations tr:nth-child(2) .link")
    assert page.get_texts("#legend li") == [
        "Epoch 1, branch 1 (without 11): 8",
        "Epoch 1, branch 2 (without 25): 8",
        "Unreachable: 20",
        "Stolen: 2",
    ]
    swatches = [page.find_element(f"#legend li:nth-child({n}) i") for n in (1, 2, 3, 4)]
    assert len({swatch.value_of_css_property("background-color") for swatch in swatches}) == 4
    page.find_element("#time-range").send_keys("Whole run")
    assert "Stopped: 1" in page.get_texts("#legend li")


def test_controls_match_the_map_after_back(page):
    page.find_element("#layer").send_keys("Maximum latency")
    assert "Epoch" not in page.get_texts("#legend")[0]
    page.leave_and_return()
    shows_keys = Select(page.find_element("#layer")).first_selected_option.text == "Network key"
    assert ("Epoch" in page.get_texts("#legend")[0]) == shows_keys


def test_legend_is_in_view_and_the_wheel_scrolls_the_page(page):
    assert get_rectangle(page, "#legend")["bottom"] < 400
    origin = ScrollOrigin.from_viewport(700, int(get_rectangle(page, "#map")["top"]) + 50)
    ActionChains(page.driver).scroll_from_origin(origin, 0, 200).perform()
    wait_until(lambda: page.driver.execute_script("return scrollY") > 0)


def test_map_works_by_touch(page):
    metrics = {"width": 390, "height": 844, "deviceScaleFactor": 2, "mobile": True}
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    page.driver.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    page.driver.refresh()
    assert page.driver.execute_script("return document.documentElement.scrollWidth") == 390
    page.driver.execute_script("document.getElementById('field').scrollIntoView()")
    wait_until(lambda: count_map_pixels(page))
    x, y = 195, get_rectangle(page, "#map")["top"] + 28  # The northernmost nodes.

    touch_screen(page, (x + 10, y + 10, 0, 0))
    page.wait_for_text("#node-details", "Controller 100")
    touch_screen(page, (x - 20, y, -80, 0), (x + 20, y, 80, 0))
    page.find_element("#map.zoomed")
    for _ in range(3):
        touch_screen(page, (30, y + 100, 330, 0))
    assert count_map_pixels(page) > 0

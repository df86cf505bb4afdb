"""The console's diagnostics in Chromium, against a running station and nodes."""

from contextlib import closing

from support.browser import Browser
from support.console_page import MARKUP, get_row_selector, open_console
from support.local_mesh import LEAF, RELAY, wait_until

# The controllers are 180 m apart on one line, so only a link paints a long run of pixels.
MEASURE_LONGEST_RUN = """
const canvas = document.querySelector("#map canvas");
const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
let length = 0, longest = 0;
for (let index = 3; index < data.length; index += 4) {
  length = data[index] > 0 ? length + 1 : 0;
  longest = Math.max(longest, length);
}
return longest;
"""


def test_console_shows_the_route_and_pings(local_mesh, station):
    station.update_site(RELAY, site=MARKUP)
    local_mesh.start_nodes(LEAF)
    station.deliver_readings(b"31%", source=LEAF)
    with closing(Browser()) as browser:
        open_console(browser, station)
        browser.click_element(get_row_selector(LEAF))
        browser.wait_for_text('#diagnostics [data-key="Next hop"]', MARKUP)
        browser.wait_for_text("#readings", "taken")
        wait_until(lambda: browser.driver.execute_script(MEASURE_LONGEST_RUN) > 100)
        browser.click_element("#ping")
        browser.wait_for_text("#ping-result", "with 1 neighbour.")
        browser.wait_for_text("#neighbors", MARKUP)
        assert browser.read_errors() == []

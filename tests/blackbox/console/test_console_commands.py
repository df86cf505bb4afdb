"""The console's valve commands when requests are delayed, reordered or left without a reply."""

import signal
import socket
import threading
import time
from contextlib import suppress
from socketserver import StreamRequestHandler, ThreadingUnixStreamServer
from unicodedata import normalize

import pytest
from support import console_page
from support.console_page import get_row_selector, is_valve_open, open_console
from support.local_mesh import LEAF, PUMP, RELAY, THIEF, TIMEOUT_S, pause_process, wait_until

browser = console_page.browser

# Applies the fault in `nextFault` to the next open, between the page and the network.
NETWORK_FAULT_SCRIPT = """
const sendRequest = window.fetch;
window.fetch = async (url, options) => {
  const fault = options.body?.includes('"open"') && window.nextFault;
  if (!fault) return sendRequest(url, options);
  window.nextFault = null;
  window.deliverRequest = () => sendRequest(url, { ...options, signal: null });
  if (fault === "lost_reply") await window.deliverRequest();
  throw new TypeError("Failed to fetch");
};
window.nextFault = arguments[0];"""

# Holds each open until its function in `heldOpens` is called, which returns the reply's body.
HELD_OPENS_SCRIPT = """
const sendRequest = window.fetch;
window.heldOpens = [];
window.fetch = (url, options) => {
  if (!options.body?.includes('"open"')) return sendRequest(url, options);
  return new Promise((resolve) => heldOpens.push(async () => {
    const response = await sendRequest(url, { ...options, signal: null });
    const body = await response.clone().json();
    resolve(response);
    return body;
  }));
};"""


class FatalOpenProxy(StreamRequestHandler):
    """Forwards a connection to the daemon, and kills the daemon in place of an open's reply."""

    def handle(self):
        with socket.socket(socket.AF_UNIX) as connection, suppress(OSError):
            connection.connect(str(self.server.daemon_path))
            replies = connection.makefile("rb")
            self.wfile.write(replies.readline())
            for request in self.rfile:
                connection.sendall(request)
                reply = replies.readline()
                if b"valve_open" in request:
                    self.server.daemon.kill()
                if b"valve_open" in request or not reply:
                    return
                self.wfile.write(reply)


@pytest.fixture
def console(browser, station):
    station.update_site(RELAY, block="North")
    station.deliver_readings(b"first contact")
    open_console(browser, station)
    browser.click_element(get_row_selector(RELAY))
    return browser


def click_command(console, selector):
    """Clicks a button of the selected controller or of the block dialog."""
    if selector.endswith("-valve"):
        console.click_element(selector)
    else:
        console.click_element("#show-block-dialog")
        console.click_element(selector)
        console.click_element("#hide-block-dialog")


def wait_for_failure(console, expected):
    wait_until(lambda: expected in "".join(console.get_texts("#valve-error, #block-failures")))


def advance_page_clock(console, duration_s):
    console.driver.execute_script(
        """const getTime = performance.now.bind(performance), offsetMs = arguments[0] * 1000;
           performance.now = () => getTime() + offsetMs;""",
        duration_s,
    )


def deliver_held_request(console):
    return console.driver.execute_script("return deliverRequest().then((reply) => reply.json())")


def list_actions(station):
    """Returns the actions of RELAY's commands, oldest first, once all have an outcome."""
    wait_until(lambda: all(
        command["state"] not in ("queued", "stored") for command in station.get_valve_commands()
    ))
    return [command["action"] for command in reversed(station.get_valve_commands())]


@pytest.mark.parametrize("button", ["#open-valve", "#open-block"])
def test_retry_after_an_unknown_outcome_opens_once(console, station, button):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "lost_reply")
    click_command(console, button)
    wait_for_failure(console, "may or may not have been sent")
    console.driver.refresh()
    console.click_element(get_row_selector(RELAY))
    click_command(console, button)
    wait_until(lambda: "was not repeated" in console.driver.page_source)
    assert list_actions(station) == ["open"]

    advance_page_clock(console, 3)
    click_command(console, button)
    wait_until(lambda: list_actions(station) == ["open", "open"])


@pytest.mark.parametrize("button", ["#open-valve", "#open-block"])
def test_error_ends_once_its_command_is_shown_as_applied(console, station, button):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "held_request")
    click_command(console, button)
    wait_for_failure(console, "may or may not have been sent")
    advance_page_clock(console, 3)
    station.deliver_readings(b"next poll")
    console.wait_for_text("#readings", "next poll")
    assert console.get_texts("#valve-error, #block-failures")

    deliver_held_request(console)
    console.wait_for_text("#valve-state", "Open until")
    assert console.get_texts("#valve-error, #block-failures") == []


@pytest.mark.parametrize("button", ["#open-valve", "#open-block"])
@pytest.mark.parametrize("fault", ["lost_reply", "held_request"])
def test_open_after_an_unanswered_one_has_ended_is_no_retry(console, station, button, fault):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, fault)
    click_command(console, button)
    wait_for_failure(console, "may or may not have been sent")
    wait_until(lambda: is_valve_open(station.mesh) or fault == "held_request")
    station.post_json(f"controllers/{RELAY}/valve", action="close")
    console.wait_for_text("#commands li", "Close applied")
    click_command(console, button)
    wait_until(lambda: is_valve_open(station.mesh))
    assert "was not repeated" not in console.driver.page_source


@pytest.mark.parametrize("button", ["#open-valve", "#open-block"])
def test_double_click_opens_once_and_another_duration_follows_it(console, station, button):
    console.driver.execute_script(
        """const button = document.querySelector(arguments[0]);
           button.click();
           button.click();
           button.form.querySelector("[type=number]").value = 5;
           button.click();""",
        button,
    )
    console.wait_for_text("#commands li", "Open for 5 min applied")
    assert [command["duration_s"] for command in station.get_valve_commands()] == [300, 1200]


@pytest.mark.parametrize("button", ["#open-valve", "#open-block"])
def test_delayed_open_yields_to_a_close_of_another_client(console, station, button):
    console.driver.execute_script(HELD_OPENS_SCRIPT)
    click_command(console, button)
    wait_until(lambda: console.driver.execute_script("return heldOpens.length"))
    station.post_json(f"controllers/{RELAY}/valve", action="close")
    assert "version_conflict" in str(console.driver.execute_script("return heldOpens[0]()"))
    wait_for_failure(console, "was not sent" if button == "#open-valve" else "“Open North”")
    assert list_actions(station) == ["close"]


def test_open_on_the_next_day_is_no_retry(console, station):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "lost_reply")
    click_command(console, "#open-valve")
    wait_for_failure(console, "may or may not have been sent")
    advance_page_clock(console, 3)
    console.driver.execute_script("const time = Date.now() + 86400e3; Date.now = () => time")
    click_command(console, "#open-valve")
    wait_until(lambda: list_actions(station) == ["open", "open"])


def test_refused_member_does_not_make_every_later_open_a_retry(console, station, run_on_node):
    station.update_site(THIEF, block="North")
    run_on_node(PUMP, "submit", station.mesh.network / "revoke.order")
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "lost_reply")
    click_command(console, "#open-block")
    wait_for_failure(console, "may or may not have been sent")
    click_command(console, "#open-block")
    wait_for_failure(console, "failed for 1 valve")
    advance_page_clock(console, 3)
    click_command(console, "#open-block")
    wait_until(lambda: list_actions(station) == ["open", "open"])


@pytest.mark.parametrize(
    ("open_button", "close_button"),
    [
        ("#open-valve", "#close-valve"),
        ("#open-valve", "#close-all"),
        ("#open-block", "#close-valve"),
        ("#open-block", "#close-block"),
    ],
)
def test_open_that_arrives_after_a_later_close_never_runs(
    console, station, open_button, close_button
):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "held_request")
    click_command(console, open_button)
    wait_for_failure(console, "may or may not have been sent")
    click_command(console, close_button)
    wait_until(station.get_valve_commands)
    assert "version_conflict" in str(deliver_held_request(console))
    assert "open" not in list_actions(station)

    click_command(console, open_button)
    wait_until(lambda: is_valve_open(station.mesh))


def test_close_of_all_withdraws_an_open_before_the_table_has_loaded(console, station):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "held_request")
    click_command(console, "#open-valve")
    wait_for_failure(console, "may or may not have been sent")
    (saved,) = console.driver.execute_script(
        "return JSON.parse(sessionStorage['fieldmesh-opens'])")
    console.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        const fetchResource = window.fetch;
        window.fetch = (url, options) =>
          (url.endsWith("controllers") ? new Promise(() => {}) : fetchResource(url, options));"""})
    console.driver.refresh()
    click_command(console, "#close-all")
    wait_until(lambda: "confirmed on this pump" in console.driver.page_source)
    reply = console.driver.execute_script(
        """return import("./api.js").then(({ postJson }) =>
             postJson(arguments[0], arguments[1]).catch(({ code }) => code))""",
        saved["path"], saved["request"] | {"id": saved["id"], "if_version": saved["versionToken"]},
    )
    assert reply == "version_conflict"
    assert "open" not in list_actions(station)


def test_open_that_waits_for_a_close_is_not_sent_after_a_second_close(console, station):
    console.driver.execute_script("""
        const sendRequest = window.fetch;
        const release = new Promise((resolve) => { window.failCloses = resolve; });
        window.fetch = (url, options) => (options.body?.includes('"close"')
          ? release.then(() => { throw new TypeError("Failed to fetch"); })
          : sendRequest(url, options));""")
    click_command(console, "#close-block")
    click_command(console, "#open-valve")
    click_command(console, "#close-all")
    console.driver.execute_script("failCloses()")
    wait_for_failure(console, "was not sent: a later command has withdrawn it")
    assert list_actions(station) == []


def test_close_follows_an_open_across_a_station_pause(console, station):
    pause_process(station.process)
    click_command(console, "#open-block")
    click_command(console, "#close-block")
    station.process.send_signal(signal.SIGCONT)
    console.click_element("#show-block-dialog")
    console.wait_for_text("#block-summary", "Close North: 1 of 1 valve confirmed")
    assert list_actions(station)[-1] == "close"
    assert not is_valve_open(station.mesh)


def test_delay_of_an_open_counts_towards_its_expiry(console, station):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "held_request")
    click_command(console, "#open-valve")
    wait_for_failure(console, "may or may not have been sent")
    time.sleep(6)
    command = deliver_held_request(console)
    assert command["expires_us"] - command["created_us"] < 295_000_000


def test_open_works_after_the_clock_of_the_pump_was_set_back(console, station):
    pause_process(station.process)
    console.driver.execute_async_script(
        """import("./valve_commands.js").then((module) => {
             module.recordStationTime(Date.now() * 1000 - 3600e6);
             document.getElementById("open-valve").click();
           }).then(arguments[0]);"""
    )
    station.process.send_signal(signal.SIGCONT)
    wait_until(lambda: is_valve_open(station.mesh))


def test_daemon_that_dies_in_mid_request_leaves_the_outcome_unknown(console, station, local_mesh):
    socket_path = station.directory / "node.sock"
    daemon_path = socket_path.rename(socket_path.with_name("daemon.sock"))
    with ThreadingUnixStreamServer(str(socket_path), FatalOpenProxy) as proxy:
        proxy.daemon_path, proxy.daemon = daemon_path, local_mesh.nodes[PUMP]
        threading.Thread(target=proxy.serve_forever).start()
        try:
            click_command(console, "#open-valve")
            local_mesh.nodes.pop(PUMP).wait(TIMEOUT_S)
        finally:
            proxy.shutdown()
    wait_for_failure(console, "may or may not have been sent")
    click_command(console, "#open-valve")
    wait_for_failure(console, "may or may not have been sent: the pump’s fieldmeshd does not")
    local_mesh.start_nodes(PUMP)
    click_command(console, "#open-valve")
    console.wait_for_text("#valve-progress", "was not repeated")
    assert list_actions(station) == ["open"]


def test_failed_close_of_all_replaces_the_success_and_stays_in_view(console, station, local_mesh):
    console.click_element("#show-block-dialog")
    console.click_element("#open-block")
    console.wait_for_text("#block-summary", "Open North: 1 of 1 valve confirmed")
    local_mesh.stop_node(PUMP)
    console.click_element("#close-all")
    console.wait_for_text("#block-error", "“Close all” was not sent")
    assert "confirmed" not in "".join(console.get_texts("#block-summary"))
    console.click_element("#hide-block-dialog")
    console.wait_for_text("#block-failures", "“Close all” was not sent")


def test_pending_command_does_not_disable_a_close(console, station):
    pause_process(station.process)
    console.click_element("#open-valve")
    console.click_element(get_row_selector(LEAF))
    console.click_element("#close-valve")
    station.process.send_signal(signal.SIGCONT)
    (command,) = wait_until(lambda: station.get_valve_commands(LEAF))
    assert command["action"] == "close"


@pytest.mark.parametrize("kind", ["valve", "block"])
def test_refused_retry_does_not_complete_an_attempt_in_flight(console, station, local_mesh, kind):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "held_request")
    click_command(console, f"#open-{kind}")
    wait_for_failure(console, "may or may not have been sent")
    local_mesh.stop_node(PUMP)
    click_command(console, f"#open-{kind}")
    wait_for_failure(console, "may or may not have been sent: the pump’s fieldmeshd does not")
    local_mesh.start_nodes(PUMP)
    click_command(console, f"#close-{kind}")
    wait_until(station.get_valve_commands)
    deliver_held_request(console)
    assert list_actions(station)[0] == "close"
    states = [entry["state"] for entry in station.get_valve_commands() if entry["action"] == "open"]
    assert states in ([], ["cancelled"]) and not is_valve_open(local_mesh)


def test_refused_member_does_not_complete_an_earlier_attempt_in_flight(console, station):
    console.driver.execute_script(NETWORK_FAULT_SCRIPT, "held_request")
    click_command(console, "#open-block")
    wait_for_failure(console, "may or may not have been sent")
    console.driver.execute_script(
        """const sendRequest = window.fetch;
           const valves = [{ controller: arguments[0], site: "",
                             error: { code: "outbox_full", message: "the outbox is full" } }];
           window.fetch = async (url, options) => (options.body?.includes('"open"')
             ? Response.json({ valves }) : sendRequest(url, options));""",
        RELAY,
    )
    click_command(console, "#open-block")
    wait_for_failure(console, "failed for 1 valve")
    click_command(console, "#close-block")
    wait_until(station.get_valve_commands)
    assert "version_conflict" in str(deliver_held_request(console))


@pytest.mark.parametrize("button", ["#close-valve", "#close-block", "#close-all"])
def test_repeated_close_ends_an_open_of_another_client(console, station, button):
    console.driver.execute_script("const time = performance.now(); performance.now = () => time")
    click_command(console, button)
    wait_until(lambda: list_actions(station) == ["close"])
    station.post_json(f"controllers/{RELAY}/valve", action="open", duration_s=3600)
    wait_until(lambda: is_valve_open(station.mesh))
    click_command(console, button)
    wait_until(lambda: not is_valve_open(station.mesh))


def test_later_close_confirms_the_close_of_a_block(console, station):
    station.post_json(f"controllers/{RELAY}/valve", action="close")
    console.wait_for_text("#commands li", "Close applied")
    station.mesh.stop_node(RELAY)
    console.click_element("#show-block-dialog")
    console.click_element("#close-block")
    console.wait_for_text("#block-summary", "Close North: 0 of 1 valve confirmed")
    station.post_json(f"controllers/{RELAY}/valve", action="close")
    station.mesh.start_nodes(RELAY)
    console.wait_for_text("#block-summary", "Close North: 1 of 1 valve confirmed")


def test_earlier_close_does_not_confirm_the_close_of_a_block(console, station):
    station.post_json(f"controllers/{RELAY}/valve", action="close")
    wait_until(lambda: list_actions(station) == ["close"])
    console.driver.refresh()
    console.wait_for_text("#pump-summary", "updated")
    station.mesh.stop_node(RELAY)
    console.driver.execute_script(
        """const sendRequest = window.fetch;
           window.fetch = (url, options) =>
             (options.body ? sendRequest(url, options) : new Promise(() => {}));"""
    )
    console.click_element("#show-block-dialog")
    console.click_element("#close-block")
    console.wait_for_text("#block-summary", "Close North: 0 of 1 valve confirmed")


@pytest.mark.parametrize(
    "names", [("Kırmızı", "KIRMIZI"), ("Straße", "STRAẞE"), ("Αγρός-Β", "ΑΓΡΌΣ\u200b Β")]
)
def test_listed_blocks_are_those_of_the_station(browser, station, names):
    for node_id, name in zip((RELAY, LEAF), names):
        station.update_site(node_id, block=name)
    open_console(browser, station)
    options = browser.driver.execute_script(
        "return [...document.getElementById('blocks').options].map((o) => [o.value, o.text])"
    )
    member_ids = []
    for name, label in options:
        valves = station.post_json("valves", action="status", block=name)["valves"]
        assert f"({len(valves)} valve" in label
        member_ids += [valve["controller"] for valve in valves]
    assert sorted(member_ids) == [RELAY, LEAF]


def test_block_names_fold_by_the_case_folding_of_unicode(browser, station):
    open_console(browser, station)
    letters = [letter for letter in map(chr, range(0x20000)) if letter.lower() != letter.upper()]
    keys = browser.driver.execute_script(
        """return import("/shared/search.js").then(({ foldBlockName }) =>
             arguments[0].map(foldBlockName))""",
        letters,
    )
    expected_keys = [normalize("NFKD", letter).casefold() for letter in letters]
    # Only the equivalence classes must agree: Cherokee letters fold to upper case.
    assert len(set(keys)) == len(set(expected_keys)) == len(set(zip(keys, expected_keys)))


def test_late_outcome_and_observation_time_are_shown(console, station):
    station.post_json(f"controllers/{RELAY}/valve", action="open", duration_s=600)
    console.wait_for_text("#commands li", "Open for 10 min applied")
    console.wait_for_text("#valve-observed", " s ago")
    console.driver.execute_script(
        """const sendRequest = window.fetch;
           window.fetch = async (url, options) => {
             const body = await (await sendRequest(url, options)).json();
             for (const command of body.commands || []) {
               Object.assign(command, { state: "unknown", late_outcome: "applied" });
             }
             return Response.json(body);
           };"""
    )
    console.wait_for_text("#commands li", "has since reported that it was applied")
    assert console.get_texts("#commands .badge") == ["applied"]

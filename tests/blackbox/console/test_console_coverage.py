"""The console's coverage and its notice of a lost disk."""


from support import console_page
from support.console_page import MARKUP, get_row_selector, open_console
from support.local_mesh import LEAF, PUMP, RELAY, wait_until

browser = console_page.browser


def test_lost_disk_is_detailed_by_site(browser, station, local_mesh):
    station.update_site(RELAY, site=MARKUP)
    station.deliver_readings(b"1", b"2", b"3")
    local_mesh.stop_node(PUMP)
    station.erase_directory()
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    wait_until(lambda: len(pump.read_inbox()) == 3)
    open_console(browser, station)

    browser.click_element('#alarms [data-key="disk_lost"] button')
    row = f'#recovery-sites [data-key="{RELAY}"]'
    browser.wait_for_text(row, MARKUP)
    browser.wait_for_text("#recovery-summary", "started with an empty database")
    recovered, awaited, lost = browser.get_texts(f"{row} td")
    assert (recovered.split()[:3], awaited, lost) == (["3", "messages", "from"], "none", "none")
    assert browser.get_texts("#alarms button") == ["Details"]
    browser.enter_text("#recovery-search", "no such site")
    assert browser.get_texts("#recovery-sites tr, #recovery-count") == ["0 sites."]


def test_lost_disk_notice_names_programs_and_follows_reports(browser, station, local_mesh):
    station.deliver_readings(b"1")
    local_mesh.stop_node(PUMP)
    station.erase_directory()
    local_mesh.start_nodes(PUMP)
    pump = local_mesh.connect_client(PUMP)
    wait_until(pump.read_inbox)
    browser.emulate_phone(412, 840)
    open_console(browser, station)

    alarm = '#alarms [data-key="disk_lost"]'
    browser.wait_for_text(alarm, "programs and codecs of a lost disk are gone")
    assert browser.find_element(alarm).size["height"] < 840 / 4
    browser.click_element(f"{alarm} button")
    browser.wait_for_text("#recovery-summary", "set any programs again, and copy any codecs.json")
    row = f'#recovery-sites [data-key="{LEAF}"]'
    browser.wait_for_text(row, "Has not reported yet")
    local_mesh.start_nodes(LEAF)
    wait_until(lambda: "Has not reported yet" not in "".join(browser.get_texts(row)))


def test_coverage_belongs_to_the_selected_controller(browser, station):
    station.deliver_readings(b"1", b"2", b"3")
    open_console(browser, station)
    browser.click_element(get_row_selector(RELAY))
    browser.wait_for_text("#coverage", "Complete 3 messages from")
    browser.click_element(get_row_selector(RELAY + 1))
    wait_until(lambda: browser.get_texts("#coverage li") == ["Unverified"])

"""The Programs dialog does what was clicked, and reports what has happened."""

import signal

import pytest
from support import console_page
from support.console_page import open_console
from support.local_mesh import RELAY, pause_process, wait_until
from support.program_support import make_definition

browser = console_page.browser


@pytest.fixture(autouse=True)
def program_dialog(browser, station):
    station.update_site(RELAY, block="North")
    open_console(browser, station)
    station.post_json("programs", **make_definition(("North", 600), delay_s=3600))
    browser.click_element("#show-program-dialog")
    browser.wait_for_text("#program-summary", "1 program")


def is_program_paused(station):
    (program,) = station.get_json("programs")["programs"]
    return program["paused"]


def test_second_click_on_pause_does_not_resume(browser, station):
    browser.click_element("#programs [name=pause]")
    browser.wait_for_text("#programs", "Paused.")
    browser.driver.execute_script(
        """const fetchOriginal = fetch;
        window.fetch = (url, options) => fetchOriginal(url, options)
          .finally(() => (window.hasPosted ||= options.method === "POST"));""")
    browser.click_element("#programs [name=pause]")
    wait_until(lambda: browser.driver.execute_script("return window.hasPosted"))
    assert is_program_paused(station)
    assert not any(browser.get_texts("#program-error"))
    browser.click_element("#programs [name=resume]")
    browser.wait_for_text("#programs", "Next:")
    assert not is_program_paused(station)


@pytest.mark.parametrize("effect", ["paused", "saved"])
def test_unanswered_change_has_an_unknown_outcome(browser, station, effect):
    browser.click_element("#programs [name=edit]")
    browser.enter_text("#program-max-open", "3")
    pause_process(station.process)
    try:
        browser.click_element("#programs [name=pause]" if effect == "paused" else "#save-program")
        (message,) = wait_until(lambda: browser.get_texts("#program-error"))
    finally:
        station.process.send_signal(signal.SIGCONT)
    assert f"“night” may or may not have been {effect}" in message


@pytest.mark.parametrize("client", ["console", "other"])
def test_form_of_a_deleted_program_closes(browser, station, client):
    browser.click_element("#programs [name=edit]")
    if client == "console":
        browser.click_element("#programs [name=delete]")
        browser.driver.switch_to.alert.accept()
    else:
        station.post_json("programs/delete", name="night")
    browser.wait_for_text("#program-summary", "0 programs")
    assert browser.get_texts("#save-program") == []
    assert "inherits no programs or codecs" in browser.get_texts("#program-summary")[0]

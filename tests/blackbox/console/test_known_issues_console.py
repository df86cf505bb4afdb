"""Issues of the console. Each test states the behaviour that the system lacks."""

from support import console_page
from support.console_page import open_console
from support.known_issues import KnownIssueError, mark_known_issue
from support.local_mesh import RELAY, wait_until
from support.program_support import make_definition

browser = console_page.browser


@mark_known_issue("the form of a deleted program stays open, and Save creates the program again")
def test_form_does_not_recreate_a_deleted_program(browser, station):
    station.update_site(RELAY, block="North")
    open_console(browser, station)
    station.post_json("programs", **make_definition(("North", 600), delay_s=3600))
    browser.click_element("#show-program-dialog")
    browser.click_element("#programs [name=edit]")
    browser.click_element("#programs [name=delete]")
    browser.driver.switch_to.alert.accept()
    browser.wait_for_text("#program-summary", "0 programs")
    if browser.get_texts("#save-program"):
        browser.click_element("#save-program")
        wait_until(
            lambda: not browser.get_texts("#save-program")
            or any(browser.get_texts("#program-error")))
    if programs := station.get_json("programs")["programs"]:
        raise KnownIssueError(programs)

"""Debian's Chromium, driven through Selenium."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.remote.webelement import WebElement
from support.local_mesh import wait_until

# Resolves to the loopback address. Unlike that, it is no secure context over plain HTTP.
LOOPBACK_NAME = "pump.test"
CHROMIUM_FLAGS = [
    "--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage", "--no-first-run",
    "--disable-background-networking", "--disable-component-update", "--disable-sync",
    "--no-proxy-server", "--window-size=1440,960", "--ignore-certificate-errors",
    f"--host-resolver-rules=MAP {LOOPBACK_NAME} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


class Browser:
    """Methods take CSS selectors."""

    def __init__(self) -> None:
        options = webdriver.ChromeOptions()
        for flag in CHROMIUM_FLAGS:
            options.add_argument(flag)
        options.ignore_local_proxy_environment_variables()
        service = Service(shutil.which("chromedriver"))
        self.driver = webdriver.Chrome(service=service, options=options)

    def close(self) -> None:
        self.driver.quit()

    def find_element(self, selector: str) -> WebElement:
        return wait_until(lambda: self.driver.find_elements(By.CSS_SELECTOR, selector))[0]

    def click_element(self, selector: str) -> None:
        self.find_element(selector).click()

    def enter_text(self, selector: str, text: str) -> None:
        """Replaces the value of an input."""
        self.find_element(selector).send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, text)

    def press_keys(self, *keys: str) -> None:
        webdriver.ActionChains(self.driver).send_keys(*keys).perform()

    def leave_and_return(self) -> None:
        """Opens a blank page and goes back in the history.

        ChromeDriver's own Back probes the document that is being replaced, and the navigation can
        abort the probe. So a second window starts the navigation and waits for the new document.
        """
        window, title = self.driver.current_window_handle, self.driver.title
        self.driver.get("about:blank")
        self.driver.execute_script("window.open()")
        (observer,) = wait_until(lambda: set(self.driver.window_handles) - {window})
        self.driver.switch_to.window(observer)
        self.driver.execute_script("opener.history.back()")

        def get_title() -> str:
            reply = self.driver.execute_cdp_cmd("Target.getTargetInfo", {"targetId": window})
            return reply["targetInfo"]["title"]

        wait_until(lambda: get_title() == title)
        self.driver.close()
        self.driver.switch_to.window(window)

    def emulate_phone(self, width: int, height: int) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": True}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        self.driver.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})

    def get_texts(self, selector: str) -> list[str]:
        """Returns the text of each visible match."""
        return self.driver.execute_script(
            """return [...document.querySelectorAll(arguments[0])]
                 .filter((element) => element.checkVisibility())
                 .map((element) => element.innerText.replace(/\\s+/g, " ").trim());""",
            selector,
        )

    def wait_for_text(self, selector: str, expected: str) -> None:
        """Waits until the first visible match contains `expected`."""
        try:
            wait_until(lambda: expected in "".join(self.get_texts(selector)[:1]))
        except AssertionError as error:
            error.add_note(f"{selector} has {self.get_texts(selector)}, expected {expected!r}")
            raise

    def read_errors(self) -> list[str]:
        """Returns the uncaught exceptions and policy violations since the last call."""
        entries = self.driver.get_log("browser")
        errors = [entry for entry in entries if entry["level"] == "SEVERE"]
        return [entry["message"] for entry in errors if entry["source"] != "network"]

"""Drives the player page in headless Chromium."""

import contextlib
import shutil

from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from tests.support.polling import wait_until

CHROMIUM_FLAGS = (
    "--headless --no-sandbox --window-size=1280,900 --disable-gpu --disable-quic --no-first-run --disable-sync"
    " --disable-background-networking --disable-component-update --autoplay-policy=no-user-gesture-required"
)


class ScriptedPage:
    def __init__(self, browser):
        self.browser = browser

    def evaluate_script(self, expression):
        return self.browser.execute_script(f"return {expression}")

    def wait_for_condition(self, expression, timeout_s=30):
        wait_until(lambda: self.evaluate_script(expression), expression, timeout_s)

    def select_title(self, title, engine="hls"):
        path = f"//button[strong='{title}']"
        card = wait_until(lambda: self.browser.find_elements(By.XPATH, path), f"card of title={title}", 20)[0]
        self.browser.execute_script(f"document.getElementById('format').value = '{engine}'")
        card.click()

    def set_offline(self, is_offline):
        self.browser.set_network_conditions(offline=is_offline, latency=0, throughput=-1)


@contextlib.contextmanager
def open_page(cluster, *url_options):
    """Yields the page of `stripecast url --page --all-titles`."""
    options = ChromeOptions()
    options.arguments.extend(CHROMIUM_FLAGS.split())
    with Chrome(options=options, service=Service(shutil.which("chromedriver"))) as browser:
        browser.get(cluster.run("url", "--page", "--all-titles", *url_options).stdout.strip())
        yield ScriptedPage(browser)

"""A headless Chromium for the tests of the web pages."""

import os
import shutil
from collections.abc import Iterator

import pytest
from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service

CHROMIUM_FLAGS = (
    "--headless --window-size=1280,900 --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --autoplay-policy=no-user-gesture-required"
)


@pytest.fixture
def browser() -> Iterator[Chrome]:
    options = ChromeOptions()
    options.arguments.extend(CHROMIUM_FLAGS.split())
    if os.geteuid() == 0:
        options.arguments.append("--no-sandbox")  # Chromium does not start as root with its sandbox.
    driver = Chrome(options=options, service=Service(shutil.which("chromedriver") or "chromedriver"))
    yield driver
    driver.quit()

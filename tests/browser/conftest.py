"""A headless Chromium for the tests of the web pages."""

from collections.abc import Iterator

import pytest
from selenium.webdriver import Chrome

from tests.browser.chromium import start_chromium


@pytest.fixture
def browser() -> Iterator[Chrome]:
    driver = start_chromium()
    yield driver
    driver.quit()

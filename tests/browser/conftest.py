"""A headless Chromium for the tests of the web pages."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from selenium.webdriver import Chrome

from tests.browser.chromium import start_chromium
from tests.browser.loader_package import install_loader


@pytest.fixture
def browser() -> Iterator[Chrome]:
    driver = start_chromium()
    yield driver
    driver.quit()


@pytest.fixture(scope="session")
def loader_project(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return install_loader(tmp_path_factory.mktemp("npm"))

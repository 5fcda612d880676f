"""Starts a headless Chromium."""

import os
import shutil

from selenium.webdriver import Chrome, ChromeOptions
from selenium.webdriver.chrome.service import Service

CHROMIUM_FLAGS = (
    "--headless --window-size=1280,900 --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --autoplay-policy=no-user-gesture-required"
)


def start_chromium(*flags: str) -> Chrome:
    options = ChromeOptions()
    options.arguments.extend([*CHROMIUM_FLAGS.split(), *flags])
    if os.geteuid() == 0:
        options.arguments.append("--no-sandbox")  # Chromium does not start as root with its sandbox.
    return Chrome(options=options, service=Service(shutil.which("chromedriver") or "chromedriver"))

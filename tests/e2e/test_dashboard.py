"""The dashboard in headless Chromium, served by a real gateway."""

import os
import re
import shutil
import signal

import pytest
from large_network_view import create_large_view
from local_network import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1440,1000",
]


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def open_dashboard(browser, network):
    browser.get(f"http://{network.get_nodes()['gateway-east']['admin_address']}/")


def read_texts(browser, selector):
    return browser.execute_script("return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)", selector)


def show_view(browser, network, view):
    """Makes the page receive `view` instead of the gateway's own."""
    network.start_nodes("gateway-east")
    open_dashboard(browser, network)
    browser.execute_script("const view = arguments[0]; window.fetch = async () => Response.json(view)", view)
    wait_until(lambda: len(read_texts(browser, ".cell")) == len(view["nodes"]), "the view is shown")


def test_follows_a_live_network_through_failures(browser, network, live_feed):
    network.start_nodes()
    live_feed.start()
    open_dashboard(browser, network)
    wait_until(lambda: read_texts(browser, "#verdict") == ["Healthy"], "the network is shown as healthy")
    assert read_texts(browser, "#paths .badge") == ["healthy", "healthy"]
    feed_pattern = r"feed-0\s+[\d.]+ Mbit/s\s+margin [\d.]+ m?s\s+save [\d.]+ m?s"
    wait_until(lambda: re.fullmatch(feed_pattern, read_texts(browser, ".feed")[0]), "the feed's figures are shown")
    resources = browser.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resources and all(url.startswith(browser.current_url) for url in resources)
    assert browser.get_log("browser") == []

    network.stop_process("edge-2", signal.SIGKILL)
    wait_until(lambda: "edge-2: unreachable" in read_texts(browser, "#problems li"), "the dead edge is listed")
    network.stop_process("gateway-east", signal.SIGKILL)
    wait_until(lambda: read_texts(browser, "#verdict") == ["The gateway does not answer"], "the page is marked stale")


def test_stays_readable_with_1000_nodes_and_64_feeds(browser, network):
    view = create_large_view()
    view["nodes"][777].update(state="unhealthy", problem="no upstream link is healthy", problem_count=1)
    view["regions"][0]["refusals"] = {"region_full": 1200}
    show_view(browser, network, view)
    assert read_texts(browser, "#problems li") == ["edge-777: no upstream link is healthy"]
    assert read_texts(browser, "#nodes td:first-child")[0] == "edge-777"
    assert read_texts(browser, "#regions .badge") == ["region_full × 1,200"]
    assert (len(read_texts(browser, ".feed")), len(read_texts(browser, "#paths tbody tr"))) == (64, 12)
    assert browser.execute_script("return document.body.scrollHeight") < 3000
    overflowing = (
        "return [...document.querySelectorAll('body, #paths, .feed')].filter(e => e.scrollWidth > e.clientWidth)"
    )
    assert browser.execute_script(overflowing) == []

    browser.find_element(By.ID, "feed-filter").send_keys("VENUE-15")
    assert read_texts(browser, ".feed b") == ["feed-15", "feed-31", "feed-47", "feed-63"]
    browser.find_element(By.CSS_SELECTOR, "[data-node='edge-50']").click()
    assert read_texts(browser, "#nodes td:first-child") == ["edge-50"]


def test_shows_markup_as_text(browser, network):
    markup = "<img id=injected src=x>"
    view = create_large_view()
    view["feeds"][0]["name"] = markup
    view["nodes"][0].update(state="unhealthy", problem=markup, refusals={markup: 1})
    show_view(browser, network, view)
    assert read_texts(browser, ".feed b")[0] == markup
    assert read_texts(browser, "#injected") == []

"""The dashboard in headless Chromium, served by a real gateway."""

import re
import signal

import pytest
from dashboard_page import open_dashboard, read_rows, read_texts
from large_network_view import create_large_view
from live_feed import Subscription
from local_network import wait_until
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By


def replace_view(browser, view):
    browser.execute_script("const view = arguments[0]; window.fetch = async () => Response.json(view)", view)


def show_view(browser, network, view):
    """Makes the page receive `view` instead of the gateway's own."""
    network.start_nodes("gateway-east")
    open_dashboard(browser, network)
    replace_view(browser, view)
    wait_until(lambda: len(read_texts(browser, ".cell")) == len(view["nodes"]), "the view is shown")


def set_screen_width(browser, width):
    metrics = {"width": width, "height": max(640, width * 9 // 16), "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def create_view_with_nine_outages():
    view = create_large_view()
    add_outage(view, [f"holder-{index}" for index in range(82)], "europe")
    view["problems"] *= 9
    return view


def add_outage(view, clients, subject):
    problem = {"severity": "outage", "cause": "network", "subject": subject, "detail": "320 edges are unreachable"}
    problem.update(start="2027-06-11T18:00:00.000Z", subscriptions=3600, clients=clients, feeds=["feed-0"])
    view.update(state="affected", affected_clients=len(clients), problems=[problem])


def test_a_silent_subscriber_stays_counted_while_its_holder_has_another(browser, network, live_feed):
    network.start_nodes()
    live_feed.start()
    Subscription(network, "second", profile_path=live_feed.profile_path).start_subscriber().wait_for_packets(1)
    open_dashboard(browser, network)
    wait_until(lambda: read_texts(browser, "#summary") == ["2 subscriptions: 2 on air, 0 without packets"], "both run")
    network.processes["second"].send_signal(signal.SIGSTOP)
    # Longer than the silence after which an SRT receiver's second connection counts as ended.
    for _ in range(10):
        live_feed.wait_for_packets(250)
    expected_summary = "2 subscriptions: 1 on air, 0 without packets, 1 silent"
    wait_until(lambda: read_texts(browser, "#summary") == [expected_summary], "the silent one is counted")
    assert read_texts(browser, "#verdict") == ["At risk"]
    network.stop_process("second", signal.SIGKILL)


def test_follows_a_live_network_through_failures(browser, network, live_feed):
    network.start_nodes()
    live_feed.start()
    open_dashboard(browser, network)
    wait_until(lambda: read_texts(browser, "#verdict") == ["Everything on air"], "the network is shown as healthy")
    assert read_texts(browser, "#paths .badge") == ["healthy", "healthy"]
    feed_pattern = r"feed-0\s+[\d.]+ Mbit/s\s+1 subscription\s+margin [\d.]+ m?s\s+save [\d.]+ m?s"
    wait_until(lambda: re.fullmatch(feed_pattern, read_texts(browser, ".feed")[0]), "the feed's figures are shown")
    resources = browser.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resources and all(url.startswith(browser.current_url) for url in resources)
    assert browser.get_log("browser") == []

    network.stop_process("edge-2", signal.SIGKILL)
    wait_until(lambda: "edge-2: unreachable" in read_texts(browser, "#problems li"), "the dead edge is listed")
    wait_until(lambda: read_texts(browser, "#verdict") == ["At risk"], "the failover is no outage")
    assert read_texts(browser, "#summary") == ["1 subscription: 1 on air, 0 without packets"]
    network.stop_process("gateway-east", signal.SIGKILL)
    wait_until(lambda: read_texts(browser, "#verdict") == ["The gateway does not answer"], "the page is marked stale")
    assert re.match(r"gateway-east last answered \d+ s ago", read_texts(browser, "#summary")[0])


def test_stays_readable_with_1000_nodes_and_64_feeds(browser, network):
    view = create_large_view()
    view["nodes"][777].update(state="unhealthy", problem="no upstream link is healthy", problem_count=1)
    view["problems"] = [{"severity": "failure", "subject": "edge-777", "detail": "no upstream link is healthy"}]
    view["regions"][0].update(waiting_requests={"region_full": 1200}, refusals={"region_full": 9000})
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


def test_dims_the_figures_of_a_gateway_without_current_records(browser, network):
    show_view(browser, network, {**create_large_view(), "state": "unknown"})
    assert read_texts(browser, "#summary") == ["The figures below may be out of date."]
    assert "stale" in browser.execute_script("return document.body.className")


def test_an_outage_is_shown_while_the_gateway_collects_summaries(browser, network):
    view = create_large_view()
    show_view(browser, network, view)
    add_outage(view, ["holder"], "europe")
    view["problems"].append({"severity": "failure", "subject": "edge-777", "detail": "unreachable"})
    replace_view(browser, {**view, "settled": False})
    wait_until(lambda: read_texts(browser, "#headline") == ["1 rights-holder affected"], "the outage is shown")
    assert read_texts(browser, "#problems li b") == ["europe"]


def test_the_filter_finds_what_a_feed_card_shows(browser, network):
    view = create_large_view()
    view["feeds"][3]["affected_subscriptions"] = 1
    show_view(browser, network, view)
    browser.find_element(By.ID, "feed-filter").send_keys("affected")
    assert read_texts(browser, ".feed b") == ["feed-3"]


def test_a_failed_feed_keeps_its_whole_name(browser, network):
    view = create_large_view()
    view["feeds"][0].update(name="quarterfinal-1-main-with-commentary", state="venue_unreachable")
    show_view(browser, network, view)
    clipped = "return [...document.querySelectorAll('.feed, .feed b')].filter(e => e.scrollWidth > e.clientWidth)"
    assert browser.execute_script(clipped) == []


def test_the_focus_stays_on_the_same_holder(browser, network):
    view = create_large_view()
    add_outage(view, ["holder-b"], "europe")
    show_view(browser, network, view)
    browser.execute_script("document.querySelector('.clients a').focus()")
    add_outage(view, ["holder-a", "holder-b"], "europe")
    replace_view(browser, view)
    wait_until(lambda: len(read_texts(browser, ".clients a")) == 2, "both holders are shown")
    assert browser.switch_to.active_element.text == "holder-b"


def test_a_lookup_corrects_the_case_of_a_known_name(browser, network):
    show_view(browser, network, create_large_view())
    browser.find_element(By.NAME, "feed").send_keys("FEED-3\n")
    wait_until(lambda: "feed=feed-3&" in browser.current_url, "the query has the feed's name")


@pytest.mark.parametrize("width", [360, 1280, 3840])
def test_fits_the_screen_and_shows_the_state_first(browser, network, width):
    set_screen_width(browser, width)
    view = create_large_view()
    add_outage(view, [f"holder-{index}" for index in range(82)] + ["x" * 64], "europe")
    show_view(browser, network, view)
    assert read_texts(browser, "main > :first-child h2") == ["83 rights-holders affected"]
    overflowing = "return [...document.querySelectorAll('html, .panel')].filter(e => e.scrollWidth > e.clientWidth)"
    assert browser.execute_script(overflowing) == []
    if width == 360:
        tables = "return [...document.querySelectorAll('.scrolling')].filter(e => e.scrollWidth > e.clientWidth)"
        assert browser.execute_script(tables) == []


def test_a_4k_wall_shows_every_feed_and_region_beside_nine_problems(browser, network):
    set_screen_width(browser, 3840)
    show_view(browser, network, create_view_with_nine_outages())
    hidden = """return [...document.querySelectorAll('.feed, #regions .panel, #problems li')]
        .filter(e => e.getBoundingClientRect().bottom > innerHeight).length"""
    assert browser.execute_script(hidden) == 0


def test_the_feed_filter_is_a_few_key_presses_from_the_top(browser, network):
    show_view(browser, network, create_view_with_nine_outages())
    ActionChains(browser).send_keys(Keys.TAB, Keys.ARROW_RIGHT, Keys.ARROW_RIGHT).perform()
    assert browser.switch_to.active_element.text == "holder-2"
    for _ in range(30):
        if browser.switch_to.active_element.get_attribute("id") != "feed-filter":
            ActionChains(browser).send_keys(Keys.TAB).perform()
    assert browser.switch_to.active_element.get_attribute("id") == "feed-filter"
    ActionChains(browser).send_keys(Keys.TAB, "/", "venue-15").perform()
    assert len(read_texts(browser, ".feed")) == 4


def test_the_headline_names_a_feed_that_is_off_air_while_subscriptions_wait(browser, network):
    view = create_large_view()
    view["feeds"][3].update(state="off_air", waiting_subscriptions=2, publisher_heard_at="2027-06-11T18:00:00.000Z")
    show_view(browser, network, view)
    assert read_texts(browser, "#headline") == ["feed-3 is off air"]
    assert "publisher heard at 18:00:00" in read_texts(browser, ".feed")[3]


def test_the_list_of_gaps_has_pages(browser, network):
    network.start_nodes("gateway-east")
    open_dashboard(browser, network)
    gap = {"start": "2027-06-11T18:00:00.000Z", "feed": "feed-0", "cause": "host", "edge": "edge-1", "detail": ""}
    script = """const [view, gap] = arguments;
        window.fetch = async (url) => {
            const offset = new URLSearchParams(url.split("?")[1]).get("gap_offset");
            const report = {clients: [], events: [], event_count: 0, gap_count: 450};
            return Response.json(url === "network" ? view : {...report, gaps: [{...gap, client: `from-${offset}`}]});
        }"""
    browser.execute_script(script, create_large_view(), gap)
    for offset in [0, 200, 400]:
        wait_until(lambda: [row[1] for row in read_rows(browser, "#gaps")] == [f"from-{offset}"], "the page is shown")
        browser.find_element(By.CSS_SELECTOR, "#gaps [data-step='1']").click()
    assert "401–450 of 450" in read_texts(browser, "#gaps .pager")[0]


def test_a_phone_shows_the_cause_and_duration_of_a_gap_without_a_sideways_scroll(browser, network):
    set_screen_width(browser, 360)
    network.start_nodes("gateway-east")
    open_dashboard(browser, network)
    gap = {"start": "2027-06-11T18:00:00.000Z", "client": "x" * 64, "feed": "feed-0", "cause": "last_mile"}
    gap.update(seconds=75, packets=12345, edge="edge-north-america-east-1", detail="both edges lose packets " * 3)
    script = """const [view, gap] = arguments;
        const report = {clients: [], events: [], event_count: 0, gap_count: 1, gaps: [gap]};
        window.fetch = async (url) => Response.json(url === "network" ? view : report)"""
    browser.execute_script(script, create_large_view(), gap)
    wait_until(lambda: read_rows(browser, "#gaps"), "the gap is shown")
    script = "return [...document.querySelectorAll('#gaps td')].map(cell => cell.getBoundingClientRect().right)"
    assert 0 < max(browser.execute_script(script)) <= 360


def test_the_node_table_has_pages(browser, network):
    show_view(browser, network, create_large_view())
    first_names = read_texts(browser, "#nodes td:first-child")
    browser.find_element(By.CSS_SELECTOR, "#node-pager [data-step='1']").click()
    assert "21–40 of 1,000" in read_texts(browser, "#node-pager")[0]
    assert len({*first_names, *read_texts(browser, "#nodes td:first-child")}) == 40


def test_a_change_of_load_moves_no_node_between_pages(browser, network):
    view = create_large_view()
    show_view(browser, network, view)
    browser.find_element(By.CSS_SELECTOR, "#node-pager [data-step='1']").click()
    names = read_texts(browser, "#nodes td:first-child")
    next(node for node in view["nodes"] if node["name"] == names[-1]).update(state="unreachable", problem="changed")
    view["nodes"].append({**view["nodes"][0], "name": "added-node"})
    replace_view(browser, view)
    wait_until(lambda: "of 1,001" in read_texts(browser, "#node-pager")[0], "the new view is shown")
    assert read_texts(browser, "#nodes td:first-child") == names


def test_the_map_tells_similar_region_names_apart(browser, network):
    view = {**create_large_view(), "paths": []}
    for region, name in zip(view["regions"], ["north-america-east", "north-america-west", "x" * 60 + "-end"]):
        region["name"] = name
    network.start_nodes("gateway-east")
    open_dashboard(browser, network)
    replace_view(browser, view)
    script = """return [...document.querySelectorAll('#map g')]
        .map(g => [...g.querySelectorAll('text:not(.muted)')].map(e => e.textContent).join(''))"""
    wait_until(lambda: len(browser.execute_script(script)) == 3, "the map is shown")
    east, west, long_name = browser.execute_script(script)
    assert (east, west) == ("north-america-east", "north-america-west") and long_name.endswith("-end")


def test_a_refused_holder_is_found_by_a_part_of_its_name_in_another_case(browser, network, live_feed):
    network.start_nodes()
    live_feed.start()
    profile_path = network.grant_profile("Sports-TV", "--region", "west", "--feeds", "*", "--max-subscriptions", 1)
    Subscription(network, "first", profile_path=profile_path).start_subscriber().wait_for_packets(1)
    Subscription(network, "second", profile_path=profile_path).start_subscriber()
    browser.get(f"http://{network.get_nodes()['gateway-east']['admin_address']}/#client=sports")
    expected = [["west", "refused", "subscription_limit", "1"]]
    wait_until(lambda: read_rows(browser, "#requests") == expected, "the refusal is shown")
    assert "client=Sports-TV&" in browser.current_url
    browser.get(browser.current_url.replace("Sports-TV", "o"))
    wait_until(lambda: read_texts(browser, "#matches a") == ["holder", "Sports-TV"], "both names are offered")
    assert read_texts(browser, "#delivery p, #gaps h3") == []
    network.stop_process("second")
    browser.find_element(By.LINK_TEXT, "Sports-TV").click()
    wait_until(lambda: not read_rows(browser, "#requests") and read_rows(browser, "#delivery"), "the request has ended")
    Subscription(network, "newcomer").start_subscriber().wait_for_packets(1)
    browser.get(browser.current_url.replace("Sports-TV", "newc"))
    wait_until(lambda: "client=newcomer&" in browser.current_url, "a holder that is newer than the lookup is found")


def test_shows_markup_as_text(browser, network):
    markup = "<img id=injected src=x>"
    view = create_large_view()
    view["feeds"][0]["name"] = markup
    view["nodes"][0].update(state="unhealthy", problem=markup, refusals={markup: 1})
    add_outage(view, [markup], markup)
    show_view(browser, network, view)
    assert read_texts(browser, ".feed b")[0] == markup
    assert read_texts(browser, ".clients a") == [markup]
    assert read_texts(browser, "#injected") == []


def test_a_long_feed_name_fits_a_phone(browser, network):
    set_screen_width(browser, 360)
    view = create_large_view()
    view["feeds"][0].update(name="quarterfinal-1-main-with-english-commentary", state="off_air")
    view["feeds"][0].update(waiting_subscriptions=1)
    show_view(browser, network, view)
    assert browser.execute_script("return document.documentElement.scrollWidth") <= 360

"""The dashboard, `feedrelay status` and `feedrelay report` name who lacks packets, and why."""

import csv
import json
import os
import re
import signal
import time

from dashboard_page import open_dashboard, read_rows, read_texts
from live_feed import PACKET_BYTES, Subscription
from local_network import read_events, run_feedrelay, wait_until
from selenium.webdriver import ActionChains, Keys
from test_lab_run import format_event, format_scenario, start_run  # noqa: F401


def read_report(config_path, *options):
    return json.loads(run_feedrelay("report", "--config", config_path, "--format", "json", *options).stdout)


def is_short_host_gap(gap):
    """A stall of the test's host causes such a gap at any subscriber."""
    return gap["cause"] == "host" and gap["seconds"] <= 2


def list_gaps(config_path, *options):
    return [gap for gap in read_report(config_path, *options)["gaps"] if not is_short_host_gap(gap)]


def wait_for_ended_gaps(network, count):
    def list_ended_gaps():
        gaps = [gap for gap in list_gaps(network.config_path) if not gap["ongoing"]]
        return gaps if len(gaps) >= count else None

    return wait_until(list_ended_gaps, f"{count} gaps have ended")


def wait_for_state(browser, headline):
    wait_until(lambda: read_texts(browser, "#headline") == [headline], f"the page says '{headline}'")


def wait_for_outage(browser, cause, clients):
    def is_shown():
        return read_texts(browser, "#problems .badge") == [cause] and read_texts(browser, ".clients a") == clients

    wait_until(is_shown, f"the page blames '{cause}' for {clients}")


def count_gap_packets(subscription):
    gaps = read_events(subscription.events_path, "gap")
    return sum(gap["last_sequence"] - gap["first_sequence"] + 1 for gap in gaps)


def start_holders(browser, network, live_feed):
    """Starts everything with the rights-holders "holder" and "007". Returns the latter's subscription."""
    network.start_nodes()
    live_feed.start()
    other = Subscription(network, "007").start_subscriber()
    other.wait_for_packets(1)
    open_dashboard(browser, network)
    wait_until(lambda: read_texts(browser, "#summary") == ["2 subscriptions: 2 on air, 0 without packets"], "2 on air")
    return other


def test_a_frozen_subscriber_is_never_fine_and_is_found_by_keyboard(browser, network, live_feed):
    frozen = start_holders(browser, network, live_feed)
    network.processes["007"].send_signal(signal.SIGSTOP)
    wait_for_outage(browser, "unreported", ["007"])
    assert "affecting 007\n" in run_feedrelay("status", "--config", network.config_path, expected_status=1).stdout
    assert [(gap["client"], gap["cause"]) for gap in list_gaps(network.config_path)] == [("007", "unreported")]

    # A stall of the host meanwhile puts the other holder's link first for a few seconds.
    wait_for_outage(browser, "unreported", ["007"])
    ActionChains(browser).send_keys(Keys.TAB, Keys.ENTER).perform()
    network.processes["007"].send_signal(signal.SIGCONT)
    [gap] = wait_for_ended_gaps(network, 1)
    assert (gap["client"], gap["cause"]) == ("007", "host")

    def count_short_gap_packets():
        gaps = read_report(network.config_path, "--client", "007")["gaps"]
        return sum(gap["packets"] for gap in gaps if is_short_host_gap(gap))

    wait_until(
        lambda: gap["packets"] + count_short_gap_packets() == count_gap_packets(frozen),
        "the report and the gap events have the same number of packets",
    )
    browser.refresh()
    wait_until(lambda: [row[0] for row in read_rows(browser, "#delivery")] == ["007"], "the lookup survives a reload")
    wait_until(lambda: ["007", "feed-0", "host"] in [row[1:4] for row in read_rows(browser, "#gaps")], "it has the gap")
    wait_for_state(browser, "Everything on air")


def test_a_dead_encoder_is_the_venues_fault_and_off_air_is_nobodys(browser, network, live_feed):
    start_holders(browser, network, live_feed)
    live_feed.is_silent = True
    wait_for_outage(browser, "venue", ["007", "holder"])
    [problem] = read_texts(browser, "#problems li")
    assert "the encoder of feed-0 is silent" in problem
    live_feed.is_silent = False
    gaps = wait_for_ended_gaps(network, 2)
    assert {(gap["cause"], gap["detail"]) for gap in gaps} == {("venue", "the encoder of feed-0 is silent")}

    network.stop_process("publisher")
    wait_until(lambda: read_texts(browser, "#summary")[0].endswith("2 starting or off air"), "the feed has ended")
    wait_for_state(browser, "Off air")
    text = run_feedrelay("status", "--config", network.config_path).stdout
    assert re.search(r"notice: feed-0: off air, publisher last heard at .*: 2\n +affecting 007 holder\n", text)
    assert read_texts(browser, "#problems .notice .clients a") == ["007", "holder"]
    for name in network.get_nodes():
        wait_until(lambda: network.fetch_admin_page(name, "/health"), f"{name} is healthy")
    assert len(list_gaps(network.config_path)) == 2


def test_a_dead_region_is_the_networks_fault(browser, network, live_feed):
    start_holders(browser, network, live_feed)
    region = ["edge-1", "edge-2", "gateway-west", "archive-west"]
    for names, detail in [(region[:2], "edge"), (region[2:], "")]:
        for name in names:
            network.stop_process(name, signal.SIGKILL)
        wait_for_outage(browser, "network", ["007", "holder"])
        assert detail in read_texts(browser, "#problems li")[0]
        assert read_texts(browser, "#summary") == ["2 subscriptions: 0 on air, 2 without packets"]
    network.start_nodes(*region)
    gaps = wait_for_ended_gaps(network, 2)
    assert sorted((gap["client"], gap["cause"]) for gap in gaps) == [("007", "network"), ("holder", "network")]


def test_a_blocked_output_is_the_holders_fault(network, live_feed):
    network.start_nodes()
    live_feed.start()
    blocked = Subscription(network, "blocked")
    os.mkfifo(blocked.output_path)
    reader = os.open(blocked.output_path, os.O_RDONLY | os.O_NONBLOCK)
    blocked.start_subscriber()
    gaps = wait_until(lambda: list_gaps(network.config_path), "a gap is recorded")
    assert {(gap["client"], gap["cause"]) for gap in gaps} == {("blocked", "output")}
    os.close(reader)


def test_a_revoked_holder_is_no_outage(network, live_feed):
    def count_subscriptions():
        return json.loads(network.fetch_admin_page("gateway-east", "/network"))["subscriptions"]

    network.start_nodes()
    live_feed.start()
    wait_until(lambda: count_subscriptions() == 1, "the subscription is recorded")
    run_feedrelay("revoke", "--config", network.config_path, "holder")
    wait_until(lambda: count_subscriptions() == 0, "the subscription has ended")
    assert list_gaps(network.config_path) == []


def test_the_report_has_every_byte_after_all_nodes_have_restarted(network, live_feed):
    network.start_nodes()
    live_feed.start()
    numbered = Subscription(network, "007").start_subscriber()
    numbered.wait_for_packets(500)
    for name in ["subscriber", "007"]:
        network.stop_process(name)
    expected = {"007": numbered.output_path.stat().st_size, "holder": live_feed.output_path.stat().st_size}

    def read_stored_bytes():
        clients = json.loads(network.fetch_admin_page("archive-east", "/report"))["clients"]
        return {client["client"]: client["released_bytes"] + client["gap_packets"] * PACKET_BYTES for client in clients}

    for subscription, name in [(numbered, "007"), (live_feed, "holder")]:
        expected[name] += count_gap_packets(subscription) * PACKET_BYTES
    wait_until(lambda: read_stored_bytes() == expected, "the other region's archive has the final counts")
    before = read_report(network.config_path)
    network.stop_process("archive-east")
    network.kill_processes()
    assert "no archive or gateway" in run_feedrelay("report", "--config", network.config_path, expected_status=1).stderr
    network.start_nodes("archive-east")
    period = ["--to", before["to"]]
    assert read_report(network.config_path, *period)["clients"] == before["clients"]
    assert read_report(network.config_path, "--to", "now-1h")["clients"] == []

    arguments = ["report", "--config", network.config_path, *period]
    text = run_feedrelay(*arguments, "--client", "007", "--format", "csv").stdout
    header, *lines = text.splitlines()
    [row] = csv.DictReader(lines, header.split(","), quoting=csv.QUOTE_NONNUMERIC)
    assert (row["client"], row["released_bytes"]) == ("007", before["clients"][0]["released_bytes"])
    assert row["on_air_seconds"] > 1
    assert "holder  feed-0" in run_feedrelay(*arguments).stdout
    assert "holder  feed-0" in run_feedrelay("report", "--config", network.config_path, expected_status=1).stdout

    network.start_nodes("gateway-east")
    wait_until(lambda: '"007"' in network.fetch_admin_page("gateway-east", "/report"), "the gateway has the history")


def test_report_names_what_is_wrong_with_its_arguments(network):
    for options, message in [
        (["--from", "yesterday"], '--from "yesterday" is not a time'),
        (["--from", "now", "--to", "now-1s"], "is not before --to"),
        (["--client", "=1+1"], "--client"),
        (["--format", "xml"], "--format"),
    ]:
        assert message in run_feedrelay("report", "--config", network.config_path, *options, expected_status=2).stderr


def test_the_page_counts_the_packets_that_the_lab_finds_missing(browser, start_run):  # noqa: F811
    events = [
        format_event(4, "kill", "edge:0:0", duration_s=3),
        format_event(10, "cut", "access:25%", duration_s=7, gaps_allowed=True),
    ]
    # The silence of a subscription is only a warning while its holder has another one of the same feed.
    scenario = format_scenario(29, events).replace("rights_holders = 4", "rights_holders = 8")
    run = start_run(scenario, "--work-dir", "work")
    nodes = run.read_nodes()
    start_time = time.monotonic()
    browser.get(nodes["gateway:1:1"]["admin_url"])
    first_times = {}  # By cause.
    while (elapsed_s := time.monotonic() - start_time) < 28:
        for cause in set(read_texts(browser, "#problems .badge")) - {"host"}:
            first_times.setdefault(cause, elapsed_s)
        rows = read_rows(browser, "#gaps")
        time.sleep(0.2)
    recorded_gaps = list_gaps(run.directory / "work/cluster/network.toml")
    packets = run.read_passed_report()["packets"]

    assert packets["missed"] == 0 and packets["excused"] > 0
    assert [row[3] for row in rows] == ["last mile"] * 2
    assert sum(int(row[5].replace(",", "")) for row in rows) == packets["excused"]
    assert sorted(row[1] for row in rows) == sorted(gap["client"] for gap in recorded_gaps)
    assert "unreported" in first_times, "the cut is an outage while it lasts"
    assert min(first_times.values()) > 10, "the failover of the edge is no outage"

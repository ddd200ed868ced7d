"""Delivery records name a party only on evidence, and the totals of earlier releases stay as they were billed."""

import json
import shutil
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from live_feed import LiveFeed, Subscription
from local_network import LocalNetwork, read_events, run_feedrelay, wait_until
from test_feed_end import wait_for_feed_state, wait_for_view

SAMPLES_DIRECTORY = Path(__file__).parent / "samples"
ADMIN_PORT = 15002
STANDBY_PORT = 15001


def select_known_keys(value, expected):
    """Returns `value` without the keys that `expected`, a document of an earlier release, lacks."""
    if isinstance(value, dict) and isinstance(expected, dict):
        return {key: select_known_keys(value[key], expected[key]) for key in expected}
    if isinstance(value, list) and len(value) == len(expected):
        return [select_known_keys(*pair) for pair in zip(value, expected)]
    return value


def read_totals(network, client):
    clients = json.loads(network.fetch_admin_page("gateway-west", "/report"))["clients"]
    return next((totals for totals in clients if totals["client"] == client), None)


def read_health(network):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{network.host}:{ADMIN_PORT}/health", timeout=5) as response:
            return response.read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()


def test_records_of_commit_7e57dec_keep_their_totals_and_causes(network):
    sample_directory = SAMPLES_DIRECTORY / "records-7e57dec"
    shutil.copytree(
        sample_directory,
        network.directory / "archive-east.data/delivery",
        ignore=shutil.ignore_patterns("README", "*.json"),
    )
    network.start_nodes("archive-east")
    for expected in json.loads((sample_directory / "reports.json").read_text()):
        options = ["--from", expected["from"], "--to", expected["to"], "--format", "json"]
        report = json.loads(run_feedrelay("report", "--config", network.config_path, *options).stdout)
        assert select_known_keys(report, expected) == expected
        assert {client["unknown_seconds"] for client in report["clients"]} == {0}


def test_an_archive_creates_the_activity_files_of_stored_days(network):
    [sample_path, *_] = sorted((SAMPLES_DIRECTORY / "records-7e57dec").glob("*.records"))
    directory = network.directory / "archive-east.data"
    (directory / "delivery").mkdir(parents=True)
    shutil.copy(sample_path, directory / "delivery/2020-01-01.records")
    network.start_nodes("archive-east", "gateway-east")
    path = directory / "delivery-activity/2020-01-01.records"
    wait_until(lambda: path.exists() and b"gateway-west" in path.read_bytes(), "the file has the stored activity")
    assert b"feed-0" in sample_path.read_bytes() and b"feed-0" not in path.read_bytes()


def test_a_killed_duplicate_subscriber_is_silent_and_no_gap(network, live_feed):
    network.start_nodes()
    live_feed.start()
    Subscription(network, "duplicate", profile_path=live_feed.profile_path).start_subscriber().wait_for_packets(300)
    kill_time = time.monotonic()
    network.stop_process("duplicate", signal.SIGKILL)
    wait_for_view(network, lambda view: view["silent_subscriptions"] == 1, "the duplicate is silent")
    wait_for_view(network, lambda view: (view["state"], view["subscriptions"]) == ("at_risk", 2), "it stays counted")
    totals = read_totals(network, "holder")
    assert totals["gap_seconds_by_cause"]["unreported"] == 0
    # The silence begins at the last report, which may precede the kill by a few seconds.
    assert 3 <= totals["unknown_seconds"] < time.monotonic() - kill_time + 5 and totals["provisional"]


def test_a_subscriber_that_exits_while_its_edges_are_down_reports_to_a_gateway(network, live_feed):
    network.start_nodes()
    live_feed.start()
    live_feed.wait_for_packets(250)
    for name in ("edge-1", "edge-2"):
        network.stop_process(name, signal.SIGKILL)
    wait_until(lambda: read_events(live_feed.events_path, "signal_lost"), "the subscriber has lost its edges")
    network.stop_process("subscriber")
    wait_for_view(network, lambda view: view["subscriptions"] == 0, "the subscription has ended")
    assert read_totals(network, "holder")["released_bytes"] == live_feed.output_path.stat().st_size


def test_an_outage_is_not_billed_beyond_the_end_of_the_window(network: LocalNetwork, live_feed: LiveFeed) -> None:
    network.start_nodes()
    live_feed.start()
    live_feed.wait_for_packets(1)
    amend = ["amend", "--config", network.config_path, "holder"]
    run_feedrelay(*amend, "--expires", "now+1h")
    run_feedrelay(*amend, "--add-window", "--feeds", "*", "--not-before", "now+2h", "--expires", "now+3h")
    end_time = round(time.time() + 4)
    run_feedrelay(*amend, "--window", "1", "--expires", end_time)
    time.sleep(max(0, end_time - 1 - time.time()))
    for name in ("edge-1", "edge-2"):
        network.stop_process(name, signal.SIGKILL)
    wait_for_view(network, lambda view: view["subscriptions"] == 0, "the subscription has ended")
    time.sleep(max(0, end_time + 4 - time.time()))
    network.stop_process("subscriber")
    size = live_feed.output_path.stat().st_size
    wait_until(lambda: read_totals(network, "holder")["released_bytes"] == size, "the final report has arrived")
    report = json.loads(network.fetch_admin_page("gateway-west", f"/report?from={end_time + 3}"))
    assert [gap for gap in report["gaps"] if gap["cause"] != "host"] == []


def test_an_output_whose_receiver_leaves_is_an_outage(network, live_feed):
    network.start_nodes()
    live_feed.start()
    url = f"srt://{network.host}:15003"
    options = ["--profile", network.grant_profile("site", "--region", "west", "--feeds", "*"), "--feed", "feed-0"]
    options += ["--output", f"{url}?mode=listener", "--admin", f"{network.host}:{ADMIN_PORT}"]
    network.start_process("site", "subscribe", *options)
    decoder_path = network.directory / "decoder.bin"

    def has_output_outage(view):
        return any(problem.get("cause") == "output" and problem["clients"] == ["site"] for problem in view["problems"])

    with open(decoder_path, "wb") as output:
        network.processes["decoder"] = subprocess.Popen(["srt-live-transmit", "-q", url, "file://con"], stdout=output)
    wait_until(lambda: decoder_path.stat().st_size > 500_000, "the decoder receives the feed")
    wait_for_view(network, lambda view: not has_output_outage(view), "the output works")
    network.stop_process("decoder")
    wait_for_view(network, has_output_outage, "the output is an outage")
    # The site's health is a periodic sample, so the gateway can show the outage first.
    wait_until(lambda: "output 0 has no receiver" in read_health(network), "the site is unhealthy", timeout_s=1)
    wait_until(lambda: read_totals(network, "site")["gap_seconds_by_cause"]["output"] > 1, "the gap grows")
    gaps = json.loads(network.fetch_admin_page("gateway-west", "/report?client=site"))["gaps"]
    assert {gap["reason"] for gap in gaps if gap["cause"] == "output"} == {"no_receiver"}


def test_a_subscriber_that_is_killed_while_cut_off_loses_no_released_byte(network, live_feed):
    network.start_nodes()
    live_feed.start()
    events_path = live_feed.events_path
    for name in ("edge-1", "edge-2"):
        network.stop_process(name, signal.SIGKILL)
    wait_until(lambda: read_events(events_path, "signal_lost"), "it has released all that it held")
    [report_path] = wait_until(lambda: list(network.directory.glob("holder.toml.*.report")), "it has stored its spans")
    for _ in range(2):
        change_time = report_path.stat().st_mtime_ns
        wait_until(lambda: report_path.stat().st_mtime_ns != change_time, "it has stored them again")

    # A second process must not end the running subscription.
    other = Subscription(network, "other", profile_path=live_feed.profile_path).start_subscriber()
    wait_until(lambda: "subscribing" in network.read_log("other"), "the second process runs")
    network.stop_process("other")
    network.stop_process("subscriber", signal.SIGKILL)
    network.start_nodes("edge-1", "edge-2")
    other.start_subscriber().wait_for_packets(1)
    wait_until(lambda: read_totals(network, "holder")["gap_seconds_by_cause"]["network"] > 1, "the spans have arrived")
    other.wait_for_packets(1000)
    network.stop_process("other")
    expected_bytes = live_feed.output_path.stat().st_size + other.output_path.stat().st_size
    wait_until(lambda: read_totals(network, "holder")["released_bytes"] == expected_bytes, "the report has every byte")
    assert not report_path.exists()


def test_a_lost_feed_ends_when_both_publishers_have_exited_as_standbys(network, live_feed):
    network.start_nodes()
    command = ["publish", "--profile", network.grant_profile("venue", "--venue", "stadium"), "--feed", "feed-0"]

    def start_publisher(name, port, *options):
        events_path = network.directory / f"{name}.jsonl"
        events_path.unlink(missing_ok=True)
        options += ("--input", f"udp://{network.host}:{port}", "--spool-dir", network.directory / f"{name}-spool")
        network.start_process(name, *command, *options, "--events", events_path)
        wait_until(lambda: read_events(events_path, "ready"), f"{name} is ready")

    start_publisher("main", live_feed.input_port)
    start_publisher("standby", STANDBY_PORT, "--standby")
    threading.Thread(target=live_feed.send_packets, daemon=True).start()
    wait_for_feed_state(network, "flowing")
    live_feed.is_silent = True
    for name in ("standby", "main"):
        network.stop_process(name, signal.SIGKILL)
    wait_for_feed_state(network, "publisher_lost")
    for name, port, expected_state in [
        ("standby", STANDBY_PORT, "publisher_lost"),
        ("main", live_feed.input_port, "off_air"),
    ]:
        start_publisher(name, port, "--standby")
        assert network.stop_process(name) == 0
        time.sleep(2)  # The gateways have heard of the exit.
        wait_for_feed_state(network, expected_state)

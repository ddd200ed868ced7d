"""A match that starts during a fault is an outage, and a feed without a match is none."""

import signal
import threading
import time

from live_feed import LiveFeed
from local_network import LocalNetwork, wait_until
from test_feed_end import wait_for_feed_state, wait_for_view

STANDBY_PORT = 15001


def find_gateway(network: LocalNetwork, region: str) -> str:
    nodes = network.get_nodes()
    return next(name for name in nodes if nodes[name]["role"] == "gateway" and nodes[name]["region"] == region)


def test_a_publisher_that_reaches_only_the_archives_is_an_outage(network: LocalNetwork, live_feed: LiveFeed) -> None:
    network.start_nodes(*(name for name, node in network.get_nodes().items() if node["role"] != "ingest"))
    live_feed.start_subscriber()
    options = ["--profile", network.grant_profile("venue", "--venue", "stadium"), "--feed", "feed-0"]
    options += ["--input", f"udp://{network.host}:{live_feed.input_port}", "--spool-dir", network.directory / "spool"]
    network.start_process("publisher", "publish", *options)
    time.sleep(4)
    wait_for_feed_state(network, "off_air")

    threading.Thread(target=live_feed.send_packets, daemon=True).start()
    wait_for_feed_state(network, "venue_unreachable")
    wait_for_view(network, lambda view: view["problems"][0].get("cause") == "venue", "the holder has a venue gap")
    live_feed.is_silent = True
    time.sleep(2)
    assert network.stop_process("publisher") == 0
    wait_for_feed_state(network, "off_air")


def test_only_the_last_of_two_publishers_ends_a_feed_through_archives(
    network: LocalNetwork, live_feed: LiveFeed
) -> None:
    network.start_nodes()
    command = ["publish", "--profile", network.grant_profile("venue", "--venue", "stadium"), "--feed", "feed-0"]
    main_input = f"udp://{network.host}:{live_feed.input_port}"
    network.start_process("main", *command, "--input", main_input, "--spool-dir", network.directory / "main-spool")
    threading.Thread(target=live_feed.send_packets, daemon=True).start()
    wait_for_feed_state(network, "flowing")
    standby_input = f"udp://{network.host}:{STANDBY_PORT}"
    options = ["--standby", "--input", standby_input, "--spool-dir", network.directory / "spool"]
    network.start_process("standby", *command, *options)
    standby_feed = LiveFeed(network, input_port=STANDBY_PORT)
    standby_feed.stop_event = live_feed.stop_event
    threading.Thread(target=standby_feed.send_packets, daemon=True).start()
    time.sleep(3)
    for name, node in network.get_nodes().items():
        if node["role"] == "ingest":
            network.stop_process(name, signal.SIGKILL)
    time.sleep(4)  # The publisher reports its input to the archives after one delay.
    network.stop_process("main")
    time.sleep(2)
    wait_for_feed_state(network, "venue_unreachable")
    network.stop_process("standby")
    wait_for_feed_state(network, "off_air")


def test_a_gateway_exports_that_an_unrequested_feed_is_off_air(network: LocalNetwork) -> None:
    network.start_nodes(*(name for name, node in network.get_nodes().items() if node["role"] != "archive"))
    gateway = find_gateway(network, "west")
    sample = 'feedrelay_network_feed_off_air{feed="feed-0"} 1'
    wait_until(lambda: sample in network.fetch_admin_page(gateway, "/metrics"), f"{gateway} exports {sample}")

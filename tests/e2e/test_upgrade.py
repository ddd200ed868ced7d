"""Nodes and clients of two releases of one protocol version work together."""

import json
import time

from live_feed import Subscription
from local_network import FEEDRELAY, run_feedrelay
from test_operations import RECOVERY_TIME_S, subscription  # noqa: F401

LATER_RELEASE = FEEDRELAY.with_name("feedrelay-later-release")


def test_a_rolling_upgrade_to_a_release_with_added_fields_misses_no_packet(network, subscription):  # noqa: F811
    network.program = LATER_RELEASE
    later_subscription = Subscription(network, "later").start_subscriber()
    later_subscription.wait_for_packets(1)
    for name in network.get_nodes():
        assert network.stop_process(name) == 0
        network.start_nodes(name)
        time.sleep(RECOVERY_TIME_S)
    later_subscription.wait_for_packets(700)
    subscription.assert_complete()
    later_subscription.assert_complete()

    view = json.loads(run_feedrelay("status", "--config", network.config_path, "--versions", "--json").stdout)
    upgraded_names = {entry["name"] for entry in view["nodes"] + view["clients"] if entry["release"] == "99.0.0"}
    assert upgraded_names == {*network.get_nodes(), "later"}
    assert sum(
        json.loads(network.fetch_admin_page(name, "/status"))["invalid_messages"] for name in network.get_nodes()
    )
    run_feedrelay("report", "--config", network.config_path)
    output_path = network.directory / "replay.bin"
    options = ["--profile", subscription.profile_path, "--feed", "feed-0", "--to", "now-4s", "--output", output_path]
    run_feedrelay("replay", *options)
    assert subscription.output_path.read_bytes()[:1316_000] in output_path.read_bytes()

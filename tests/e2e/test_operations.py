"""Reload, a new feed, revocation, draining and restarts, while a feed is being delivered."""

import json
import signal
import time

import pytest
from live_feed import INPUT_PORT, LiveFeed, Subscription
from local_network import describe_profile, read_events, run_feedrelay, wait_until

# The pause that the operator's guide makes after each restart.
RECOVERY_TIME_S = 3
# More than are published during the delay.
FOLLOW_UP_PACKET_COUNT = 700


def assert_uninterrupted(subscription):
    subscription.wait_for_packets(FOLLOW_UP_PACKET_COUNT)
    assert read_events(subscription.events_path, "signal_lost") == []
    subscription.assert_complete()


@pytest.fixture
def subscription(network, live_feed):
    """An established subscription to feed-0, on a network with a second gateway in each region."""
    with open(network.config_path, "a") as config:
        for region, port in (("east", 7203), ("west", 7204)):
            config.write(f'[[nodes]]\nname = "gateway-{region}-2"\nrole = "gateway"\nregion = "{region}"\n')
            config.write(f'addresses = ["{network.host}:{port}"]\nadmin_address = "{network.host}:{port}"\n')
    run_feedrelay("init", network.directory)
    network.start_nodes()
    live_feed.start()
    return live_feed


def reload_nodes(network, expected_message="reloaded", names=None):
    old_counts = {name: network.read_log(name).count(expected_message) for name in names or network.get_nodes()}
    for name in old_counts:
        network.processes[name].send_signal(signal.SIGHUP)
    for name, old_count in old_counts.items():
        wait_until(
            lambda: network.read_log(name).count(expected_message) > old_count, f"{name} logs {expected_message}"
        )


def test_invalid_configuration_is_rejected_and_the_old_one_stays(network, subscription):
    network.edit_config("delay_ms", "dealy_ms")
    network.edit_config('"feed-0"', '"renamed"')
    reload_nodes(network, 'unknown key "dealy_ms"')
    assert json.loads(network.fetch_admin_page("edge-1", "/status"))["config_current"] is False
    Subscription(network, "newcomer", profile_path=subscription.profile_path).start_subscriber().wait_for_packets(1)
    assert_uninterrupted(subscription)


def test_feed_is_added_by_a_reload(network, subscription, request):
    assert Subscription(network, "early", "feed-1").start_subscriber().wait_for_refusal() == "unknown_feed"
    with open(network.config_path, "a") as config:
        config.write('[[feeds]]\nname = "feed-1"\nvenue = "stadium"\nbitrate_mbps = 5\n')
    reload_nodes(network)
    new_feed = LiveFeed(network, "feed-1", "-1", INPUT_PORT + 1)
    request.addfinalizer(new_feed.stop_event.set)
    new_feed.start()
    assert_uninterrupted(new_feed)
    assert_uninterrupted(subscription)


def test_revocation_ends_delivery_to_that_grant_only(network, subscription):
    revoked = Subscription(network, "revoked").start_subscriber()
    revoked.wait_for_packets(1)
    run_feedrelay("revoke", "--config", network.config_path, describe_profile(revoked.profile_path)["serial"])
    reload_nodes(network)
    assert revoked.wait_for_refusal() == "certificate_revoked"
    retry = Subscription(network, "retry", profile_path=revoked.profile_path).start_subscriber()
    assert retry.wait_for_refusal() == "certificate_revoked"
    assert retry.read_numbers() == []
    assert_uninterrupted(subscription)


def test_revocation_is_reported_if_the_edges_reload_first(network, subscription):
    # Without a signature, the entry applies only at the nodes that have loaded it.
    with open(network.config_path, "a") as config:
        config.write(f'[[revocations]]\nserial = "{describe_profile(subscription.profile_path)["serial"]}"\n')
    reload_nodes(network, names=("edge-1", "edge-2"))
    time.sleep(RECOVERY_TIME_S)
    reload_nodes(network)
    assert subscription.wait_for_refusal() == "certificate_revoked"


def test_draining_edges_hand_over_their_subscriptions(network, subscription):
    def has_load(edge):
        return json.loads(network.fetch_admin_page(edge, "/status"))["admission"]["load_bytes_per_second"] > 0

    for draining_edge, other_edge in (("edge-1", "edge-2"), ("edge-2", "edge-1")):
        name_line = f'name = "{draining_edge}"'
        network.edit_config(name_line, f"{name_line}\ndraining = true")
        reload_nodes(network)
        wait_until(
            lambda: has_load(other_edge) and not has_load(draining_edge),
            f"the subscription has left {draining_edge}",
        )
        network.edit_config(f"{name_line}\ndraining = true", name_line)
    assert_uninterrupted(subscription)


def test_rolling_restart_misses_no_packet(network, subscription):
    for name in network.get_nodes():
        assert network.stop_process(name) == 0
        network.start_nodes(name)
        time.sleep(RECOVERY_TIME_S)
    assert_uninterrupted(subscription)

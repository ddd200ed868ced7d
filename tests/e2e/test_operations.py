"""Reload, a new feed, revocation, draining and restarts, while a feed is being delivered."""

import json
import signal
import socket
import struct
import threading
import time

import pytest
from local_network import describe_profile, read_events, run_feedrelay, wait_until

# The admin server of a node starts before its links are up, and the ring of a restarted node is empty.
RECOVERY_TIME_S = 3
INTERRUPTIONS = {"gap", "signal_lost", "epoch_changed"}


def make_payload(index):
    return struct.pack("<Q", index) * 100


class Stream:
    """A publisher that receives 200 numbered datagrams a second."""

    def __init__(self, network, feed, port):
        self.address = (network.host, port)
        self.is_stopping = threading.Event()
        name = f"publisher-{feed}"
        events_path = network.directory / f"{name}.jsonl"
        options = ["--profile", network.grant_profile(name, "--venue", "stadium"), "--events", events_path]
        options += ["--input", f"udp://{network.host}:{port}", "--spool-dir", network.directory / f"{name}.spool"]
        network.start_process(name, "publish", "--feed", feed, *options)
        wait_until(lambda: read_events(events_path, "ready"), f"{feed} is accepted")
        threading.Thread(target=self.send_datagrams, daemon=True).start()

    def send_datagrams(self):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for index in range(100_000):
                if self.is_stopping.wait(0.005):
                    return
                sender.sendto(make_payload(index), self.address)


class Subscription:
    """A `subscribe` process with a profile of its own, which writes to a file."""

    def __init__(self, network, name, feed="feed-0", profile_path=None):
        self.profile_path = profile_path or network.grant_profile(name, "--region", "west", "--feeds", "*")
        self.output_path = network.directory / f"{name}.output"
        self.events_path = network.directory / f"{name}.jsonl"
        options = ["--profile", self.profile_path, "--output", self.output_path, "--events", self.events_path]
        self.process = network.start_process(name, "subscribe", "--feed", feed, *options)

    def count_packets(self):
        return self.output_path.stat().st_size // len(make_payload(0)) if self.output_path.exists() else 0

    def wait_for_packets(self, count=200):
        expected_count = self.count_packets() + count
        wait_until(lambda: self.count_packets() >= expected_count, f"{self.output_path.name} has {count} more packets")

    def assert_uninterrupted(self):
        """Waits for more packets than the delay holds, and then checks everything that was released."""
        self.wait_for_packets(600)
        count = self.count_packets()
        output = self.output_path.read_bytes()
        (first_index,) = struct.unpack_from("<Q", output)
        assert [event["event"] for event in read_events(self.events_path) if event["event"] in INTERRUPTIONS] == []
        assert output.startswith(b"".join(map(make_payload, range(first_index, first_index + count))))

    def get_refusal_reason(self):
        assert self.process.wait(timeout=10) == 3
        return read_events(self.events_path, "refused")[-1]["reason"]


@pytest.fixture
def start_stream(network):
    streams = []
    yield lambda feed, port: streams.append(Stream(network, feed, port))
    for stream in streams:
        stream.is_stopping.set()


@pytest.fixture
def subscription(network, start_stream):
    """An established subscription to feed-0, on a network with a second gateway in each region."""
    with open(network.config_path, "a") as config:
        for region, port in (("east", 7203), ("west", 7204)):
            config.write(f'[[nodes]]\nname = "gateway-{region}-2"\nrole = "gateway"\nregion = "{region}"\n')
            config.write(f'addresses = ["{network.host}:{port}"]\nadmin_address = "{network.host}:{port}"\n')
    run_feedrelay("init", network.directory)
    network.start_nodes()
    start_stream("feed-0", 5000)
    established = Subscription(network, "holder")
    established.wait_for_packets()
    return established


def reload_nodes(network, expected_message="reloaded"):
    old_counts = {name: network.read_log(name).count(expected_message) for name in network.get_nodes()}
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
    Subscription(network, "newcomer", profile_path=subscription.profile_path).wait_for_packets()
    subscription.assert_uninterrupted()


def test_feed_is_added_by_a_reload(network, subscription, start_stream):
    assert Subscription(network, "early", "feed-1").get_refusal_reason() == "unknown_feed"
    with open(network.config_path, "a") as config:
        config.write('[[feeds]]\nname = "feed-1"\nvenue = "stadium"\nbitrate_mbps = 5\n')
    reload_nodes(network)
    start_stream("feed-1", 5001)
    Subscription(network, "newcomer", "feed-1").assert_uninterrupted()
    subscription.assert_uninterrupted()


def test_revocation_ends_delivery_to_that_grant_only(network, subscription):
    revoked = Subscription(network, "revoked")
    revoked.wait_for_packets()
    run_feedrelay("revoke", "--config", network.config_path, describe_profile(revoked.profile_path)["serial"])
    reload_nodes(network)
    assert revoked.get_refusal_reason() == "certificate_revoked"
    retry = Subscription(network, "retry", profile_path=revoked.profile_path)
    assert retry.get_refusal_reason() == "certificate_revoked"
    assert retry.count_packets() == 0
    subscription.assert_uninterrupted()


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
    subscription.assert_uninterrupted()


def test_rolling_restart_misses_no_packet(network, subscription):
    for name in network.get_nodes():
        assert network.stop_process(name) == 0
        network.start_nodes(name)
        time.sleep(RECOVERY_TIME_S)
    subscription.assert_uninterrupted()

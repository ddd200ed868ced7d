"""Relays send a full-rate feed from their packet memory, without a copy."""

import ctypes
import os
import platform
import re
import socket
import time

import pytest
from live_feed import INPUT_PORT, PACKET_BYTES, Subscription
from local_network import wait_until
from media_tools import BackgroundTask

# 34 Mbit/s, of the 35 that the example network declares.
FRAME_PACKET_COUNT = 130
FRAME_INTERVAL_S = 0.04
PACKETS_PER_SEND = 47
WINDOW_DATAGRAM_COUNT = 5000


def can_splice_packets():
    """Asks the kernel and not the product, so that a defect in the product's detection does not skip the test."""
    if tuple(map(int, re.findall(r"\d+", platform.release())[:2])) < (6, 5):
        return False
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"), open(write_descriptor, "wb"):
        return ctypes.CDLL(None).vmsplice(write_descriptor, None, 0, 0) == 0


class FrameSource(BackgroundTask):
    """Sends frames of numbered datagrams."""

    def __init__(self, address):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.address = address
        self.packet_count = 0

    def run_step(self):
        for _ in range(FRAME_PACKET_COUNT):
            self.socket.sendto(b"%0*d" % (PACKET_BYTES, self.packet_count), self.address)
            self.packet_count += 1
        time.sleep(FRAME_INTERVAL_S)


def fetch_counter(network, name, counter):
    metrics = wait_until(lambda: network.fetch_admin_page(name, "/metrics"), f"{name} serves metrics")
    values = re.findall(rf"^feedrelay_udp_{counter}_total\S* (\S+)$", metrics, re.MULTILINE)
    assert values, f"{name} has no counter {counter}"
    return sum(map(float, values))


def wait_for_zero_copy_window(network, name):
    """Waits for a window of datagrams with enough zero-copy sends to carry half of them."""

    def measure_window():
        first_send_count = fetch_counter(network, name, "zero_copy_messages")
        window_end = fetch_counter(network, name, "sent_datagrams") + WINDOW_DATAGRAM_COUNT
        wait_until(lambda: fetch_counter(network, name, "sent_datagrams") >= window_end, f"{name} sends the feed")
        send_count = fetch_counter(network, name, "zero_copy_messages") - first_send_count
        return send_count * PACKETS_PER_SEND >= WINDOW_DATAGRAM_COUNT / 2

    wait_until(measure_window, f"{name} sends most packets without a copy", timeout_s=60)


@pytest.mark.skipif(not can_splice_packets(), reason="the kernel cannot splice to a UDP socket")
def test_gateway_and_edge_send_a_full_rate_feed_without_a_copy(network):
    network.start_nodes("ingest-1", "gateway-east", "gateway-west", "edge-1")
    options = ["--profile", network.grant_profile("venue", "--venue", "stadium")]
    options += ["--input", f"udp://{network.host}:{INPUT_PORT}", "--spool-dir", network.directory / "spool"]
    network.start_process("publisher", "publish", "--feed", "feed-0", *options)
    subscription = Subscription(network, "subscriber").start_subscriber()
    with FrameSource((network.host, INPUT_PORT)):
        subscription.wait_for_packets(1)
        for name in ["edge-1", "gateway-west"]:
            wait_for_zero_copy_window(network, name)
    assert network.stop_process("subscriber") == 0
    numbers = subscription.read_numbers()
    assert len(numbers) > WINDOW_DATAGRAM_COUNT / 2 and numbers == sorted(set(numbers))

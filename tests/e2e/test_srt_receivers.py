"""An edge serves SRT receivers with unusual paths and time bases, and those that reconnect."""

import os
import signal
import statistics
import subprocess
import sys
import time

import pytest
from local_network import read_events, wait_until
from media_tools import DELAY_S, UdpPlayer, UdpRecorder, find_free_port
from srt_network import (
    ImpairedLink,
    enable_srt,
    get_address,
    get_edge,
    grant_urls,
    read_srt_status,
    start_decoder,
    start_publisher,
)

NAMESPACE_VARIABLE = "FEEDRELAY_TEST_NAMESPACE"
PAYLOADS = [index.to_bytes(4, "big").ljust(1316, b"V") for index in range(3000)]


def test_a_caller_behind_a_small_mtu_gets_whole_payloads(request, network):
    if NAMESPACE_VARIABLE not in os.environ:
        unshare = ["unshare", "--map-root-user", "--net"]
        if subprocess.run([*unshare, "true"]).returncode != 0:
            pytest.skip("the host does not allow network namespaces")
        options = [f"--basetemp={network.directory}/inner", f"{__file__}::{request.node.name}"]
        command = [*unshare, sys.executable, "-m", "pytest", *options]
        assert subprocess.run(command, env=os.environ | {NAMESPACE_VARIABLE: "1"}).returncode == 0
        return

    subprocess.run("ip link set lo up mtu 1280".split(), check=True)
    enable_srt(network)
    network.start_nodes()
    with UdpPlayer(PAYLOADS, 30, start_publisher(network)), UdpRecorder() as received:
        start_decoder(network, "decoder", "srt-live-transmit", grant_urls(network, "holder")[0], received.port)
        wait_until(lambda: len(received.datagrams) > 50, "the decoder has payloads")
    assert set(received.datagrams) <= set(PAYLOADS)


def test_timestamp_0_is_the_time_of_the_acceptance_and_no_payload_precedes_it(network):
    """gosrt before 0.13 ignores the acceptance's timestamp."""
    timestamps = {"handshake": [], "data": []}

    class TimestampRecorder(ImpairedLink):
        def is_forwarded(self, datagram):
            is_acceptance = datagram[:2] == b"\x80\x00" and any(datagram[12:16]) and datagram[36:40] == b"\xff" * 4
            if is_acceptance or datagram[0] < 0x80:
                timestamps["handshake" if is_acceptance else "data"].append(int.from_bytes(datagram[8:12], "big"))
            return True

    enable_srt(network)
    network.start_nodes()
    url = grant_urls(network, "holder")[0]
    with UdpRecorder(start_publisher(network)) as sent, UdpPlayer(PAYLOADS, 30, sent.port):
        wait_until(lambda: len(sent.datagrams) > 100 * DELAY_S, "the feed has run for one delay")
        with TimestampRecorder(get_address(url)) as link, UdpRecorder() as received:
            start_decoder(
                network, "decoder", "srt-live-transmit", link.redirect_url(url) + "&latency=2000", received.port
            )
            wait_until(lambda: len(received.datagrams) > 50, "the decoder has payloads")
    assert timestamps["handshake"][0] == 0
    # A payload that was due within the latency would be clamped to 0, and so be late.
    assert 0 < statistics.median(timestamps["data"][:20]) < 30_000_000


def connect_caller(network, url):
    """Returns False if it is refused."""
    count = read_srt_status(network, get_edge(url))["accepted_calls"]
    decoder = start_decoder(network, f"decoder-{get_edge(url)}", "srt-live-transmit", url, find_free_port())

    def is_accepted():
        return read_srt_status(network, get_edge(url))["accepted_calls"] > count

    wait_until(lambda: is_accepted() or decoder.poll() is not None, "the call has an outcome")
    return is_accepted()


@pytest.mark.xfail(raises=AssertionError, reason="the claim of the crashed decoder counts until its idle timeout")
def test_a_crashed_decoder_returns_at_once_within_its_subscription_limit(network):
    enable_srt(network)
    network.start_nodes()
    url = grant_urls(network, "holder", "--max-subscriptions", "1")[0]
    wait_until(lambda: connect_caller(network, url), "the decoder is accepted")
    network.stop_process(f"decoder-{get_edge(url)}", signal.SIGKILL)
    assert connect_caller(network, url)


@pytest.mark.xfail(raises=AssertionError, reason="a stopping edge releases its callers' claims to the queue")
def test_the_capacity_of_a_stopped_edges_caller_does_not_go_to_the_queue(network, live_feed):
    enable_srt(network)
    network.edit_config('role = "edge"', 'role = "edge"\nuplink_mbps = 60')
    network.start_nodes()
    url, backup_url = grant_urls(network, "holder")
    wait_until(lambda: connect_caller(network, url), "the decoder is accepted")
    live_feed.start_subscriber()
    wait_until(lambda: read_events(live_feed.events_path, "queued"), "the region is full")
    network.stop_process(get_edge(url))
    time.sleep(2)
    assert connect_caller(network, backup_url)
    assert not read_events(live_feed.events_path, "accepted")


@pytest.mark.xfail(raises=AssertionError, reason="an edge without gateways takes a silent edge for a healthy one")
def test_a_caller_outlasts_an_outage_of_the_gateways_while_the_other_edge_is_silent(network):
    enable_srt(network)
    network.start_nodes()
    url, backup_url = grant_urls(network, "holder")
    wait_until(lambda: connect_caller(network, url), "the decoder is accepted")
    network.stop_process(get_edge(backup_url), signal.SIGKILL)
    for name in ("gateway-east", "gateway-west"):
        network.stop_process(name, signal.SIGKILL)
    time.sleep(8)
    assert "edge_isolated" not in network.read_log(get_edge(url))

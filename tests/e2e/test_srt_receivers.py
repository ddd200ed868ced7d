"""An edge serves SRT receivers with unusual paths and time bases."""

import os
import statistics
import subprocess
import sys

import pytest
from local_network import wait_until
from media_tools import DELAY_S, UdpPlayer, UdpRecorder
from srt_network import ImpairedLink, enable_srt, get_address, grant_urls, start_decoder, start_publisher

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

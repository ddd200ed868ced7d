"""Inputs and outputs whose peers misbehave or move."""

import signal
import socket
import struct
import subprocess
import time

import pytest
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until

INPUT_PORT = 7000
PEER_PORT = 7002
# Runs a command with the file $0 as /etc/hosts.
WITH_HOSTS_FILE = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"']


def test_publish_reports_lost_packets_and_a_second_encoder(network):
    network.start_nodes()
    events_path = network.directory / "publish.jsonl"
    options = ["--profile", network.grant_profile("venue", "--venue", "stadium"), "--events", events_path]
    options += ["--input", f"rtp://{network.host}:{INPUT_PORT}", "--spool-dir", network.directory / "spool"]
    network.start_process("publisher", "publish", "--feed", "feed-0", *options)
    wait_until(lambda: read_events(events_path, "ready"), "the publisher is ready")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for source_id, sequence in [(1, 10), (2, 500), (2, 501), (1, 14), (1, 15)]:
            sender.sendto(struct.pack("!BBHII", 0x80, 33, sequence, 0, source_id) + b"data", (network.host, INPUT_PORT))
    wait_until(lambda: read_events(events_path, "input_packets_lost"), "the loss is reported")
    assert network.stop_process("publisher") == 0
    assert read_events(events_path, "input_packets_lost")[-1]["lost_packets"] == 3
    discard = read_events(events_path, "input_packets_discarded")[-1]
    assert discard["discarded_packets"] == 2 and "SSRC 2" in discard["reason"]


@pytest.fixture
def old_host(network):
    """A loopback address whose ports accept datagrams and never answer."""
    host = network.host.rsplit(".", 1)[0] + ".0"
    with socket.socket(type=socket.SOCK_DGRAM) as decoder, socket.socket(type=socket.SOCK_DGRAM) as encoder:
        decoder.bind((host, PEER_PORT))
        encoder.bind((host, PEER_PORT + 2))
        yield host


@pytest.mark.parametrize("listener_url", ["srt://{}?mode=listener", "rist://@{}?buffer=200"], ids=["srt", "rist"])
def test_callers_follow_a_host_name_to_a_new_address(network, live_feed, old_host, listener_url):
    """Two subscribers pass feed-0 on to two publishers. In one pair the output calls, and in the other the input."""
    if subprocess.run([*WITH_HOSTS_FILE, "/dev/null", "true"]).returncode != 0:
        pytest.skip("the host does not allow mount namespaces")
    with network.config_path.open("a") as config:
        for name in ("moved-1", "moved-2"):
            config.write(f'\n[[feeds]]\nname = "{name}"\nvenue = "stadium"\nbitrate_mbps = 5\n')
    network.start_nodes()
    live_feed.start()
    hosts_path = network.directory / "hosts"
    hosts_path.write_text(f"{old_host} peer.test\n")
    scheme = listener_url.split(":")[0]
    profiles = {"publish": network.directory / "venue.toml", "subscribe": live_feed.profile_path}

    def start_client(name, command, feed, url):
        arguments = [*WITH_HOSTS_FILE, hosts_path, FEEDRELAY, command, "--profile", profiles[command], "--feed", feed]
        arguments += ["--events", network.directory / f"{name}.jsonl"]
        arguments += ["--output", url] if command == "subscribe" else ["--input", url]
        arguments += ["--spool-dir", network.directory / name] if command == "publish" else []
        with open(network.directory / f"{name}.log", "w") as log:
            network.processes[name] = subprocess.Popen(arguments, stderr=log)
        wait_until(lambda: read_events(network.directory / f"{name}.jsonl", "accepted"), f"{name} is accepted")

    start_client("calling-output", "subscribe", "feed-0", f"{scheme}://peer.test:{PEER_PORT}")
    start_client("calling-input", "publish", "moved-2", f"{scheme}://peer.test:{PEER_PORT + 2}")
    start_client("listening-input", "publish", "moved-1", listener_url.format(f"{network.host}:{PEER_PORT}"))
    start_client("listening-output", "subscribe", "feed-0", listener_url.format(f"{network.host}:{PEER_PORT + 2}"))
    hosts_path.write_text(f"{network.host} peer.test\n")
    for name in ("calling-input", "listening-input"):
        wait_until(lambda: read_events(network.directory / f"{name}.jsonl", "saved"), f"{name} has received packets")


@pytest.mark.xfail(raises=AssertionError, reason="libsrt and librist send what they hold when the process resumes")
def test_an_srt_output_sends_no_old_packet_after_a_suspension(network, live_feed):
    """`maxbw` is below the feed's rate, so that libsrt holds packets at any moment.

    The suspension is shorter than the 1 s after which libsrt itself may drop them all.
    """
    network.start_nodes()
    live_feed.start()
    url = f"srt://{network.host}:{PEER_PORT}"
    options = ["--profile", live_feed.profile_path, "--output", f"{url}?mode=listener&maxbw=100000"]
    network.start_process("srt-output", "subscribe", "--feed", "feed-0", *options)
    with socket.socket(type=socket.SOCK_DGRAM) as capture:
        capture.bind((network.host, PEER_PORT + 2))
        capture.settimeout(30)
        decoder_arguments = ["srt-live-transmit", "-q", url, f"udp://{network.host}:{PEER_PORT + 2}"]
        network.processes["decoder"] = subprocess.Popen(decoder_arguments)
        for _ in range(20):
            capture.recv(2048)
        network.processes["srt-output"].send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        released_number = live_feed.read_numbers()[-1]
        capture.settimeout(0.3)
        with pytest.raises(TimeoutError):
            while True:
                capture.recv(2048)
        network.processes["srt-output"].send_signal(signal.SIGCONT)
        capture.settimeout(30)
        assert int(capture.recv(2048)) > released_number


def test_publish_names_the_cause_if_no_subscription_can_start_in_a_short_file(network):
    network.start_nodes()
    input_path, events_path = network.directory / "input.ts", network.directory / "publish.jsonl"
    input_path.write_bytes(b"\x47\x41\x00\x10\x00\x00\x01\xe0".ljust(188, b"\0") * 70)
    options = ["--profile", network.grant_profile("venue", "--venue", "stadium"), "--events", events_path]
    options += ["--input", input_path, "--spool-dir", network.directory / "spool"]
    assert "no subscription could start" in run_feedrelay("publish", "--feed", "feed-0", *options).stderr
    assert "keyframe" in read_events(events_path, "no_start_point")[0]["reason"]

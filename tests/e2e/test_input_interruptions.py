"""Inputs across restarts of the encoder and stalls of the publisher."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import time

import pytest
from live_feed import Subscription
from local_network import read_events, wait_until
from test_archive import Recording
from test_rist_worker import list_workers


def start_publisher(network, *input_options):
    recording = Recording(network)
    network.start_nodes()
    options = ["--profile", recording.venue, "--feed", "feed-0", "--events", recording.events_path]
    network.start_process("publisher", "publish", *options, "--spool-dir", network.directory / "spool", *input_options)
    wait_until(lambda: read_events(recording.events_path, "ready"), "the feed is ready")
    return recording


def start_rist_encoder(recording, url):
    command = ["ristsender", "-v", "3", "-i", "udp://%s:%d" % recording.input_address, "-o", url]
    recording.network.processes["encoder"] = subprocess.Popen(command)


def send_stream(recording, duration_s):
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        recording.send_packets(1)
        time.sleep(0.004)


def test_a_merge_with_a_short_delay_repairs_a_restarted_stream(network):
    network.edit_config("delay_ms = 2500", "delay_ms = 1000")
    legs = ["--input", f"rtp://{network.host}:7000", "--input", f"rtp://{network.host}:7002"]
    recording = start_publisher(network, *legs, "--input-mode", "merge")
    times = [index / 200 + 0.2 * (index // 300) for index in range(600)]
    schedule = [(at, 7000, index) for index, at in enumerate(times) if index < 300 or index % 10 != 2]
    schedule += [(at + 0.44, 7002, index) for index, at in enumerate(times)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        start_time = time.monotonic()
        for at, port, index in sorted(schedule):
            time.sleep(max(0, start_time + at - time.monotonic()))
            header = struct.pack("!BBHII", 0x80, 33, index + 9000 * (index // 300), index, 7 + index // 300)
            sender.sendto(header + b"%1316d" % index, (network.host, port))
    assert network.stop_process("publisher") == 0
    assert list(map(int, recording.replay_bytes().split())) == list(range(600))


def test_sigkill_loses_no_input_that_waits_for_the_later_leg_of_a_merge(network):
    legs = ["--input", f"rtp://{network.host}:7000", "--input", f"rtp://{network.host}:7002", "--input-mode", "merge"]
    recording = start_publisher(network, *legs)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index in range(340):
            packet = struct.pack("!BBHII", 0x80, 33, index, index, 7) + b"%1316d" % index
            for port in (7000, 7002) if index < 300 else (7000,) if index > 300 else ():
                sender.sendto(packet, (network.host, port))
            time.sleep(0.004 if index < 300 else 0)
    spool_directory = network.directory / "spool"

    def is_wait_spooled():
        spooled = b""
        for path in spool_directory.rglob("*.log"):
            with contextlib.suppress(FileNotFoundError):
                spooled += path.read_bytes()
        return b"feed-0/undecided" in spooled and b"%1316d" % 339 in spooled

    wait_until(is_wait_spooled, "the packets after the hole are spooled while they wait")
    network.stop_process("publisher", signal.SIGKILL)
    options = ["--profile", recording.venue, "--feed", "feed-0", "--events", network.directory / "next.jsonl"]
    network.start_process("next", "publish", *options, "--spool-dir", spool_directory, *legs)
    wait_until(lambda: read_events(network.directory / "next.jsonl", "ready"), "the next publisher is accepted")
    assert network.stop_process("next") == 0
    assert list(map(int, recording.replay_bytes().split())) == [index for index in range(340) if index != 300]


def test_a_burst_of_rejected_packets_is_counted_in_full(network):
    recording = start_publisher(network, "--input", f"udp://{network.host}:7000")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for _ in range(10):
            sender.sendto(bytes(1473), (network.host, 7000))
    network.stop_process("publisher")
    assert read_events(recording.events_path, "input_rejected")[-1]["rejected_packets"] == 10


def test_a_signal_publishes_the_rtp_packets_that_wait_behind_a_hole(network):
    recording = start_publisher(network, "--input", f"rtp://{network.host}:7000?max_delay=500000")
    indexes = [index for index in range(50) if index != 40]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index in indexes:
            sender.sendto(struct.pack("!BBHII", 0x80, 33, index, index, 7) + b"%1316d" % index, (network.host, 7000))
    assert network.stop_process("publisher") == 0
    assert list(map(int, recording.replay_bytes().split())) == indexes


def test_a_stopping_publisher_does_not_wait_for_the_latency_of_an_encoder_that_has_left(network):
    start_publisher(network, "--input", f"srt://{network.host}:7000?mode=listener")
    command = ["srt-live-transmit", f"udp://{network.host}:7002", f"srt://{network.host}:7000?latency=60000"]
    network.processes["encoder"] = subprocess.Popen(command)
    log_path = network.directory / "publisher.log"
    wait_until(lambda: ":7000: connected to" in log_path.read_text(), "the encoder is connected")
    network.processes["publisher"].terminate()
    wait_until(lambda: "stopping once" in log_path.read_text(), "the publisher is stopping")
    network.stop_process("encoder", signal.SIGKILL)
    assert network.processes["publisher"].wait(timeout=30) == 0


def test_a_stalled_rist_publisher_is_not_reported_as_a_silent_source(network):
    recording = start_publisher(network, "--input", f"rist://@{network.host}:7000")
    start_rist_encoder(recording, f"rist://{network.host}:7000")
    subscription = Subscription(network, "subscriber").start_subscriber()
    send_stream(recording, 5)
    event_count = len(read_events(subscription.events_path, "source_silent"))
    process_ids = [network.processes["publisher"].pid, *list_workers(network.processes["publisher"])]
    for _ in range(2):
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        send_stream(recording, 3)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        send_stream(recording, 5)
    assert read_events(subscription.events_path, "source_silent")[event_count:] == []


def test_an_encrypted_rist_listener_ends_the_threads_of_past_encoders(network):
    address = f"{network.host}:7000?secret=abcdefghijk&aes-type=128"
    recording = start_publisher(network, "--input", f"rist://@{address}")
    [worker] = list_workers(network.processes["publisher"])
    task_directory = f"/proc/{worker}/task"
    initial_count = len(os.listdir(task_directory))
    for duration_s in [0.02, 0.1, 0.3, 0.8] * 5:
        start_rist_encoder(recording, f"rist://{address}")
        send_stream(recording, duration_s)
        network.stop_process("encoder", signal.SIGKILL)
    wait_until(lambda: len(os.listdir(task_directory)) <= initial_count, "the threads have ended", timeout_s=12)


def test_a_publisher_drains_after_a_signal_that_is_repeated_at_once(network):
    recording = start_publisher(network, "--input", f"udp://{network.host}:7990")
    start_time = time.monotonic()
    recording.send_packets(100)
    publisher = network.processes["publisher"]
    signal_time = time.monotonic()
    publisher.terminate()
    time.sleep(0.002)
    publisher.terminate()
    if time.monotonic() - signal_time > 0.02:
        pytest.skip("the host has stalled between the two signals")
    assert publisher.wait(timeout=30) == 0
    assert time.monotonic() - start_time > 2


def test_the_wait_for_a_lost_rtp_packet_is_no_failure_of_the_main_encoder(network):
    network.edit_config("delay_ms = 2500", "delay_ms = 2000")
    urls = [f"rtp://{network.host}:{port}?max_delay=500000" for port in (7000, 7002)]
    recording = start_publisher(network, "--input", urls[0], "--input", urls[1])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index in range(300):
            header = struct.pack("!BBHII", 0x80, 33, index, index, 7)
            if index != 100:
                sender.sendto(header + b"%1316d" % index, (network.host, 7000))
            sender.sendto(header + b"%1316d" % -1, (network.host, 7002))
            time.sleep(0.005)
    assert network.stop_process("publisher") == 0
    assert list(map(int, recording.replay_bytes().split()))[:249] == [*range(100), *range(101, 250)]


def test_the_wait_for_a_lost_rtp_packet_postpones_no_failover_beyond_the_delay(network):
    network.edit_config("delay_ms = 2500", "delay_ms = 300")
    urls = [f"rtp://{network.host}:{port}?max_delay=500000" for port in (7000, 7002)]
    recording = start_publisher(network, "--input", urls[0], "--input", urls[1])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index in range(400):
            header = struct.pack("!BBHII", 0x80, 33, index, index, 7)
            if index != 100 and index < 103:
                sender.sendto(header + b"%1316d" % -1, (network.host, 7000))
            sender.sendto(header + b"%1316d" % index, (network.host, 7002))
            time.sleep(0.005)
    assert network.stop_process("publisher") == 0
    # The backup has a start point every 200 ms, which is 40 packets at most.
    assert set(range(145, 300)) <= set(map(int, recording.replay_bytes().split()))

"""The output file and the last event of a replay that does not finish."""

import os
import signal
import socket
import subprocess
import time

import pytest
from local_network import read_events, wait_until
from test_archive import Recording


def test_an_interrupted_replay_without_packets_leaves_an_existing_file(network):
    recording = Recording(network)
    recording.output_path.write_bytes(b"an earlier clip")
    options = ["--profile", recording.holder, "--feed", "feed-0", "--timeout", 600]
    network.start_process("replay", "replay", *options, "--output", recording.output_path)
    wait_until(lambda: "replaying" in network.read_log("replay"), "the replay has started")
    assert network.stop_process("replay", signal.SIGINT) == 0
    assert recording.output_path.read_bytes() == b"an earlier clip"


def test_a_replay_whose_output_fails_ends_with_the_event_incomplete(network):
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    recording.send_packets(100)
    recording.wait_until_saved()
    events_path = recording.directory / "replay.jsonl"
    recording.run_replay("--output", "/dev/full", "--events", events_path, expected_status=1)
    last_event = read_events(events_path)[-1]
    assert last_event["event"] == "incomplete" and "No space left" in last_event["problems"][0]


def test_a_replay_whose_srt_decoder_stalls_is_incomplete(network):
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    for _ in range(4):
        recording.send_packets(100)
        time.sleep(0.8)
    recording.wait_until_saved()
    events_path = recording.directory / "replay.jsonl"
    url = f"srt://{network.host}:7992"
    options = ["--profile", recording.holder, "--feed", "feed-0", "--events", events_path]
    network.start_process("replay", "replay", *options, "--output", f"{url}?mode=listener")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind((network.host, 7994))
        receiver.settimeout(30)
        with subprocess.Popen(["srt-live-transmit", "-q", url, f"udp://{network.host}:7994"]) as decoder:
            try:
                receiver.recv(2000)
                decoder.send_signal(signal.SIGSTOP)
                assert network.processes["replay"].wait(60) == 4
            finally:
                decoder.kill()
    assert "the output has dropped" in read_events(events_path, "incomplete")[0]["problems"][0]


def test_a_replay_whose_decoder_restarts_is_incomplete(network):
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    recording.send_packets(3000)
    recording.wait_until_saved()
    events_path = recording.directory / "replay.jsonl"
    options = ["--profile", recording.holder, "--feed", "feed-0", "--events", events_path]
    replay = network.start_process("replay", "replay", *options, "--output", f"rist://@{network.host}:7992")
    command = ["ristreceiver", "-i", f"rist://{network.host}:7992?buffer=100", "-o", f"udp://{network.host}:7994"]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind((network.host, 7994))
        receiver.settimeout(30)
        for wait_for_step in (lambda: receiver.recv(2000), lambda: replay.wait(60)):
            with subprocess.Popen(command) as decoder:
                try:
                    wait_for_step()
                finally:
                    decoder.kill()
    assert replay.returncode == 4
    assert read_events(events_path)[-1]["event"] == "incomplete"


def test_a_replay_to_an_address_that_the_host_refuses_fails_after_its_timeout(network):
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    recording.send_packets(100)
    recording.wait_until_saved()
    events_path = recording.directory / "replay.jsonl"
    # Without the option broadcast, the kernel refuses each datagram, as it does without a route.
    options = ["--profile", recording.holder, "--feed", "feed-0", "--events", events_path, "--timeout", 3]
    replay = network.start_process("replay", "replay", *options, "--output", "udp://127.255.255.255:7994")
    assert replay.wait(60) == 1
    assert "--timeout" in read_events(events_path, "incomplete")[0]["problems"][0]


@pytest.mark.parametrize("packet_count", [0, 200])
def test_a_replay_waits_for_the_reader_of_a_named_pipe(network, packet_count):
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    recording.send_packets(packet_count)
    recording.wait_until_saved()
    os.mkfifo(recording.output_path)
    options = ["--profile", recording.holder, "--feed", "feed-0", "--output", recording.output_path]
    replay = network.start_process("replay", "replay", *options)
    wait_until(lambda: "replaying" in network.read_log("replay"), "the replay has started")
    time.sleep(0.5)
    assert subprocess.check_output(["cat", recording.output_path], timeout=60) == b"".join(recording.payloads)
    assert replay.wait(30) == (0 if packet_count else 4)


def test_a_signal_interrupts_a_replay_to_a_named_pipe_without_a_reader(network):
    recording = Recording(network)
    os.mkfifo(recording.output_path)
    events_path = recording.directory / "replay.jsonl"
    options = ["--profile", recording.holder, "--feed", "feed-0", "--events", events_path]
    network.start_process("replay", "replay", *options, "--output", recording.output_path)
    wait_until(events_path.exists, "the replay has opened its events file")
    assert network.stop_process("replay") == 0
    assert [event["event"] for event in read_events(events_path)] == ["incomplete"]

"""A publisher that starts while its predecessor stops gets the feed."""

import signal
import subprocess
import time
import urllib.request

import pytest
from local_network import FEEDRELAY, LocalNetwork, read_events, wait_until
from media_tools import encode_clip
from test_archive import Recording


@pytest.mark.parametrize("scheme, successor_port", [("rist", 7994), ("rist", 7992), ("srt", 7992)])
def test_a_successor_waits_until_the_stopped_input_is_read(
    network: LocalNetwork, scheme: str, successor_port: int
) -> None:
    recording = Recording(network)
    network.start_nodes()

    def start_publisher(name: str, port: int) -> None:
        address = f"{network.host}:{port}"
        url = f"srt://{address}?mode=listener&latency=2000" if scheme == "srt" else f"rist://@{address}?buffer=2000"
        events_path = network.directory / f"{name}.events"
        options = ["--profile", recording.venue, "--feed", "feed-0", "--events", events_path, "--input", url]
        process = network.start_process(name, "publish", *options, "--spool-dir", network.directory / "spool")
        wait_until(lambda: read_events(events_path, "ready") or process.poll() is not None, f"{name} is ready")
        assert process.poll() is None, network.read_log(name)

    start_publisher("publisher", 7992)
    if scheme == "srt":
        source_url = "udp://%s:%d" % recording.input_address
        network.processes["encoder"] = subprocess.Popen(["srt-live-transmit", source_url, f"srt://{network.host}:7992"])
        events_path = network.directory / "publisher.events"
        wait_until(lambda: recording.send_packets(10) or read_events(events_path, "saved"), "the encoder is connected")
    network.processes["publisher"].terminate()
    time.sleep(0.2)
    start_publisher("successor", successor_port)
    assert network.processes["publisher"].wait(30) == 0


@pytest.mark.parametrize("stall_s", [0, 0.5])
def test_a_successor_publishes_its_whole_pipe_after_a_stopping_publisher(network: LocalNetwork, stall_s: float) -> None:
    recording = Recording(network)
    clip = encode_clip(network.directory / "clip.ts", duration_s=3).read_bytes()
    network.start_nodes()
    arguments = [
        "publish",
        "--profile",
        recording.venue,
        "--feed",
        "feed-0",
        "--spool-dir",
        network.directory / "spool",
    ]
    url = f"rist://@{network.host}:7992?buffer=2000"
    network.start_process("publisher", *arguments, "--events", recording.events_path, "--input", url)
    wait_until(lambda: read_events(recording.events_path, "ready"), "the publisher is ready")
    sender = ["ristsender", "-i", "udp://@%s:%d" % recording.input_address, "-o", f"rist://{network.host}:7992"]
    network.processes["encoder"] = subprocess.Popen(sender)
    wait_until(lambda: recording.send_packets(10) or read_events(recording.events_path, "saved"), "packets are saved")
    network.processes["publisher"].terminate()
    with subprocess.Popen(["cat", network.directory / "clip.ts"], stdout=subprocess.PIPE) as writer:
        successor = subprocess.Popen([FEEDRELAY, *arguments, "--input", "-"], stdin=writer.stdout)
        network.processes["successor"] = successor
        if stall_s:
            ingests = [process for name, process in network.processes.items() if name.startswith("ingest")]
            for wait_s, signal_number in ((0.5, signal.SIGSTOP), (stall_s, signal.SIGCONT)):
                time.sleep(wait_s)
                for ingest in ingests:
                    ingest.send_signal(signal_number)
        wait_until(lambda: recording.send_packets(10) or successor.poll() is not None, "the successor has exited", 30)
    assert successor.returncode == 0
    assert recording.replay_bytes().endswith(clip)


def test_a_successor_waits_for_the_admin_port(network: LocalNetwork) -> None:
    recording = Recording(network)
    network.start_nodes()
    arguments = [
        "publish",
        "--profile",
        recording.venue,
        "--feed",
        "feed-0",
        "--spool-dir",
        network.directory / "spool",
    ]
    arguments += ["--events", recording.events_path, "--input", "udp://%s:%d" % recording.input_address]
    arguments += ["--admin", f"{network.host}:7996"]
    network.start_process("publisher", *arguments)
    wait_until(lambda: read_events(recording.events_path, "ready"), "the publisher is ready")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(f"http://{network.host}:7996/status").read()  # Leaves a connection in TIME_WAIT.
    recording.send_packets(10)
    network.processes["publisher"].terminate()
    successor = network.start_process("successor", *arguments)
    wait_until(
        lambda: len(read_events(recording.events_path, "ready")) == 2 or successor.poll() is not None,
        "the successor is ready",
    )
    assert successor.poll() is None, network.read_log("successor")

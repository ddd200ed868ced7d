"""A publisher that starts while its predecessor stops gets the feed."""

import subprocess
import time

import pytest
from local_network import LocalNetwork, read_events, wait_until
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

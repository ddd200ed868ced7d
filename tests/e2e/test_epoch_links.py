"""What subscribers and replays get when a feed's publisher changes in an outage or a partition."""

import random
import signal
import socket
import subprocess
import time

import pytest
from local_network import FEEDRELAY, read_events, wait_until

INGESTS = ["ingest-1", "ingest-2"]
PACKET_INTERVAL_S = 0.004
PORTS = {"first": 7990, "second": 7991}


class Venue:
    """The publishers "first" and "second", each with a UDP input and a spool of its own."""

    def __init__(self, network):
        self.network = network
        self.profile = network.grant_profile("venue", "--venue", "stadium")
        self.holder = network.grant_profile("holder", "--region", "west", "--feeds", "*")
        self.sent = {name: [] for name in PORTS}

    def read_events(self, name, event):
        return read_events(self.network.directory / f"{name}.jsonl", event)

    def list_arguments(self, name, profile):
        return ["--profile", profile, "--feed", "feed-0", "--events", self.network.directory / f"{name}.jsonl"]

    def start_publisher(self, name, *options, profile=None):
        options += ("--input", f"udp://{self.network.host}:{PORTS[name]}")
        options += ("--spool-dir", self.network.directory / f"{name}.spool")
        self.network.start_process(name, "publish", *self.list_arguments(name, profile or self.profile), *options)
        wait_until(lambda: self.read_events(name, "ready"), f"{name} is ready")

    def start_subscriber(self):
        arguments = self.list_arguments("subscriber", self.holder)
        self.network.start_process("subscriber", "subscribe", *arguments, "--output", self.network.directory / "live")
        wait_until(lambda: self.read_events("subscriber", "accepted"), "the subscriber is accepted")

    def send_input(self, duration_s, *names, is_same_stream=False):
        start_time = time.monotonic()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for index in range(round(duration_s / PACKET_INTERVAL_S)):
                time.sleep(max(0, start_time + index * PACKET_INTERVAL_S - time.monotonic()))
                shared_payload = random.randbytes(200)
                for name in names:
                    self.sent[name].append(shared_payload if is_same_stream else random.randbytes(200))
                    sender.sendto(self.sent[name][-1], (self.network.host, PORTS[name]))

    def run_replay(self):
        """Returns the exit status and the bytes."""
        path = self.network.directory / "replay.bin"
        arguments = [*self.list_arguments("replay", self.holder), "--output", path]
        return subprocess.run([FEEDRELAY, "replay", *arguments], timeout=60).returncode, path.read_bytes()


@pytest.fixture
def venue(network):
    return Venue(network)


def test_a_backup_encoder_fills_an_ingest_outage_in_which_the_active_publisher_dies(network, venue):
    network.start_nodes()
    venue.start_publisher("first")
    venue.start_publisher("second", "--standby")
    venue.send_input(1.5, "first", "second")
    for ingest in INGESTS:
        network.stop_process(ingest, signal.SIGKILL)
    venue.send_input(0.5, "first", "second")
    wait_until(lambda: venue.read_events("first", "saved")[-1]["last_sequence"] == 499, "all is saved")
    network.stop_process("first", signal.SIGKILL)
    venue.send_input(5, "second")
    network.start_nodes(*INGESTS)
    wait_until(lambda: venue.send_input(0.2, "second") or venue.read_events("second", "accepted"), "it takes over")
    venue.send_input(0.5, "second")
    assert network.stop_process("second") == 0

    _, replayed = venue.run_replay()
    main_stream = b"".join(venue.sent["first"])
    assert replayed.startswith(main_stream)
    fill = replayed.removeprefix(main_stream)
    assert b"".join(venue.sent["second"]).endswith(fill)
    assert fill.endswith(b"".join(venue.sent["second"][510:]))


def test_a_replay_fills_the_dropout_of_a_standby_that_took_over_from_a_frozen_publisher(network, venue):
    network.start_nodes()
    venue.start_publisher("first")
    venue.start_publisher("second", "--standby")
    venue.send_input(1.5, "first", "second", is_same_stream=True)
    network.processes["first"].send_signal(signal.SIGSTOP)
    venue.send_input(0.1, "first", "second", is_same_stream=True)
    venue.send_input(0.6, "first")
    wait_until(
        lambda: venue.send_input(0.1, "first", "second", is_same_stream=True)
        or venue.read_events("second", "accepted"),
        "the standby takes over",
    )
    network.processes["first"].send_signal(signal.SIGCONT)
    venue.send_input(1, "first", "second", is_same_stream=True)
    assert [network.stop_process(name) for name in ("first", "second")] == [0, 0]
    assert venue.run_replay() == (0, b"".join(venue.sent["first"]))


def test_epoch_changed_tells_whether_the_previous_publisher_named_its_last_packet(network, venue):
    network.start_nodes()
    venue.start_subscriber()
    for signal_number in (signal.SIGTERM, signal.SIGKILL, signal.SIGTERM):
        (network.directory / "first.jsonl").unlink(missing_ok=True)
        venue.start_publisher("first")
        venue.send_input(1.2, "first")
        network.stop_process("first", signal_number)
    wait_until(lambda: len(venue.read_events("subscriber", "epoch_changed")) == 2, "the epoch has changed twice")
    changes = [(event["join"], event["tail_unknown"]) for event in venue.read_events("subscriber", "epoch_changed")]
    assert changes == [("new_stream", False), ("new_stream", True)]

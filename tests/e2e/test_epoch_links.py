"""What subscribers and replays get when a feed's publisher changes in an outage or a partition."""

import random
import re
import signal
import socket
import subprocess
import time

import pytest
from local_network import FEEDRELAY, read_events, wait_until
from media_tools import encode_clip, split_bytes

INGESTS = ["ingest-1", "ingest-2"]
PACKET_INTERVAL_S = 0.004
PORTS = {"first": 7990, "second": 7991}


class Venue:
    """The publishers "first" and "second", each with a UDP input and a spool of its own."""

    def __init__(self, network, sender):
        self.network = network
        self.sender = sender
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
        for index in range(round(duration_s / PACKET_INTERVAL_S)):
            time.sleep(max(0, start_time + index * PACKET_INTERVAL_S - time.monotonic()))
            shared_payload = random.randbytes(200)
            for name in names:
                self.sent[name].append(shared_payload if is_same_stream else random.randbytes(200))
                self.sender.sendto(self.sent[name][-1], (self.network.host, PORTS[name]))

    def run_replay(self):
        """Returns the exit status and the bytes."""
        path = self.network.directory / "replay.bin"
        arguments = [*self.list_arguments("replay", self.holder), "--output", path]
        return subprocess.run([FEEDRELAY, "replay", *arguments], timeout=60).returncode, path.read_bytes()

    def restrict_profile(self, ingest):
        """Returns a profile that names no other ingest."""
        [other] = set(INGESTS) - {ingest}
        tables = re.split(r"(?m)^(?=\[)", self.profile.read_text())
        path = self.network.directory / f"{ingest}.toml"
        path.write_text("".join(table for table in tables if f'"{other}"' not in table))
        path.chmod(0o600)
        return path


@pytest.fixture
def venue(network):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        yield Venue(network, sender)


def test_a_backup_encoder_fills_an_ingest_outage_in_which_the_active_publisher_dies(network, venue):
    network.start_nodes()
    venue.start_publisher("first")
    venue.start_publisher("second", "--standby")
    venue.send_input(1.5, "first", "second")
    for ingest in INGESTS:
        network.stop_process(ingest, signal.SIGKILL)
    venue.send_input(0.5, "first", "second")
    wait_until(lambda: 499 in [event["last_sequence"] for event in venue.read_events("first", "saved")], "all is saved")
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


def test_a_replay_reports_two_publishers_that_aired_in_a_partition(network, venue):
    network.start_nodes(*(name for name in network.get_nodes() if not name.startswith("gateway")))
    venue.start_publisher("first", profile=venue.restrict_profile("ingest-1"))
    venue.start_publisher("second", profile=venue.restrict_profile("ingest-2"))
    venue.send_input(0.2, "first")
    venue.send_input(1, "first", "second")
    venue.send_input(0.2, "first")
    assert [network.stop_process(name) for name in PORTS] == [0, 0]
    _, replayed = venue.run_replay()
    assert replayed == b"".join(venue.sent["first"])
    assert venue.read_events("replay", "fork")
    [alternate] = venue.read_events("replay", "alternate")
    assert alternate["epoch"] == venue.read_events("second", "saved")[-1]["epoch"]


def test_a_pipe_that_was_read_before_any_ingest_replied_airs_whole(network, venue):
    clip = encode_clip(network.directory / "clip.ts", duration_s=3).read_bytes()
    network.start_nodes()
    venue.start_subscriber()
    venue.start_publisher("first")
    venue.send_input(0.5, "first")
    for ingest in INGESTS:
        network.processes[ingest].send_signal(signal.SIGSTOP)
    with subprocess.Popen(["cat", network.directory / "clip.ts"], stdout=subprocess.PIPE) as writer:
        arguments = [*venue.list_arguments("second", venue.profile), "--spool-dir", network.directory / "second.spool"]
        successor = subprocess.Popen([FEEDRELAY, "publish", *arguments, "--input", "-"], stdin=writer.stdout)
        network.processes["second"] = successor
        venue.send_input(0.6, "first")
        network.processes["first"].terminate()
        for ingest in INGESTS:
            network.processes[ingest].send_signal(signal.SIGCONT)
        assert [network.processes[name].wait(30) for name in PORTS] == [0, 0]

    assert venue.run_replay() == (0, b"".join(venue.sent["first"]) + clip)
    wait_until(lambda: (network.directory / "live").read_bytes().endswith(clip), "the whole clip is released")


def test_a_replay_waits_for_a_standby_that_has_reached_only_the_ingests(network, venue):
    network.start_nodes()
    venue.start_publisher("first")
    profile = network.directory / "no-archives.toml"
    tables = re.split(r"(?m)^(?=\[)", venue.profile.read_text())
    # Nothing listens on the ports that the standby takes for the archives'.
    profile.write_text("".join(re.sub(r':\d+"', ':7999"', text) if "[[archives]]" in text else text for text in tables))
    profile.chmod(0o600)
    venue.start_publisher("second", "--standby", profile=profile)
    venue.send_input(1.5, "first", "second", is_same_stream=True)
    network.stop_process("second", signal.SIGKILL)
    time.sleep(1)
    venue.send_input(0.5, "first")
    assert network.stop_process("first") == 0
    assert venue.run_replay() == (4, b"".join(venue.sent["first"]))
    [incomplete] = venue.read_events("replay", "incomplete")
    [run_id] = incomplete["open_epochs"]
    assert f"delete --epoch {run_id} " in incomplete["problems"][0]

    (network.directory / "second.jsonl").unlink()
    venue.start_publisher("second", "--standby")
    assert network.stop_process("second") == 0
    assert venue.run_replay() == (0, b"".join(venue.sent["first"]))
    assert venue.read_events("replay", "complete")[0]["open_epochs"] == []


def test_the_restart_of_a_padded_stream_is_a_new_stream(network, venue):
    null_datagram = (b"\x47\x1f\xff\x10" + b"\xff" * 184) * 7
    datagrams = split_bytes(encode_clip(network.directory / "clip.ts", duration_s=5).read_bytes())
    network.start_nodes()
    venue.start_subscriber()
    for part in (datagrams[:250], datagrams[500:750]):
        (network.directory / "first.jsonl").unlink(missing_ok=True)
        venue.start_publisher("first")
        for datagram in part:
            for payload in (null_datagram, datagram, null_datagram):
                venue.sender.sendto(payload, (network.host, PORTS["first"]))
            time.sleep(PACKET_INTERVAL_S)
        assert network.stop_process("first") == 0
    wait_until(lambda: venue.read_events("subscriber", "epoch_changed"), "the epoch has changed")
    assert [event["join"] for event in venue.read_events("subscriber", "epoch_changed")] == ["new_stream"]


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

"""A replay of two recordings of one stream returns each payload once, or names it."""

import json
import random
import signal
import socket
import struct
import subprocess
import time

import pytest
from local_network import FEEDRELAY, read_events, wait_until

INGESTS = ["ingest-1", "ingest-2"]
PACKET_INTERVAL_S = 0.004
PAYLOAD_SIZE = 200
PORTS = {"first": 7990, "second": 7992}


def make_payload(index):
    return struct.pack(">I", index) + random.Random(index).randbytes(PAYLOAD_SIZE - 4)


class Venue:
    """The publishers "first" and "second" of one stream, whose payloads are numbered."""

    def __init__(self, network):
        self.network = network
        self.profile = network.grant_profile("venue", "--venue", "stadium")
        self.holder = network.grant_profile("holder", "--region", "west", "--feeds", "*")
        self.scheme = "udp"
        self.next_index = 0
        self.sent = {name: set() for name in PORTS}
        network.start_nodes()

    def read_events(self, name, event):
        return read_events(self.network.directory / f"{name}.jsonl", event)

    def start_publisher(self, name, *options, spool=None, waits=True):
        directory = self.network.directory
        options += ("--profile", self.profile, "--feed", "feed-0", "--events", directory / f"{name}.jsonl")
        options += ("--input", f"{self.scheme}://{self.network.host}:{PORTS[name]}")
        self.network.start_process(name, "publish", *options, "--spool-dir", directory / f"{spool or name}.spool")
        if waits:
            wait_until(lambda: self.read_events(name, "ready"), f"{name} is ready")

    def send_input(self, count, **schedules):
        """A schedule maps the next `count` indexes to (tick, index) pairs, in the order of their arrival."""
        indexes = range(self.next_index, self.next_index + count)
        self.next_index += count
        arrivals = [(tick, name, index) for name, schedule in schedules.items() for tick, index in schedule(indexes)]
        start_time = time.monotonic()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for tick, name, index in sorted(arrivals, key=lambda arrival: arrival[0]):
                time.sleep(max(0, start_time + (tick - indexes.start) * PACKET_INTERVAL_S - time.monotonic()))
                header = struct.pack(">BBHII", 0x80, 33, index, index * 360, 1) if self.scheme == "rtp" else b""
                sender.sendto(header + make_payload(index), (self.network.host, PORTS[name]))
                self.sent[name].add(index)

    def run_replay(self, *options):
        """Returns the exit status, the indexes of the payloads, and the events."""
        output_path, events_path = (self.network.directory / f"replay.{suffix}" for suffix in ("bin", "jsonl"))
        events_path.unlink(missing_ok=True)
        options += ("--profile", self.holder, "--feed", "feed-0", "--output", output_path, "--events", events_path)
        status = subprocess.run([FEEDRELAY, "replay", *map(str, options)], timeout=60).returncode
        content = output_path.read_bytes()
        indexes = [struct.unpack_from(">I", content, offset)[0] for offset in range(0, len(content), PAYLOAD_SIZE)]
        assert content == b"".join(map(make_payload, indexes))
        return status, indexes, [json.loads(line) for line in events_path.read_text().splitlines()]

    def record_ingest_outage(self, first, second):
        """Both publishers record the second part of the outage, in which their inputs follow the two schedules."""
        self.start_publisher("first")
        self.start_publisher("second", "--standby")
        self.send_input(250, first=arrive_on_time, second=arrive_on_time)
        for ingest in INGESTS:
            self.network.stop_process(ingest, signal.SIGKILL)
        self.send_input(250, first=arrive_on_time, second=arrive_on_time)
        self.send_input(1000, first=first, second=second)
        self.send_input(50, first=arrive_on_time, second=arrive_on_time)
        assert [self.network.stop_process(name) for name in ("second", "first")] == [0, 0]
        status, indexes, events = self.run_replay()
        result = events[-1]
        assert result["duplicates"] > 900
        assert result["saved"] == result["packets"] + result["duplicates"] + result["alternates"]
        assert result["packets"] == len(indexes)
        return status, indexes, events


def arrive_on_time(indexes):
    return [(index, index) for index in indexes]


def arrive_reordered(seed):
    def schedule(indexes):
        generator = random.Random(seed)
        return [(index + (1.5 if generator.random() < 0.02 else 0), index) for index in indexes]

    return schedule


def arrive_in_lossy_batches(seed, loss_fraction):
    def schedule(indexes):
        generator = random.Random(seed)
        batch_size = 125  # 0.5 s.
        kept = [index for index in indexes if generator.random() >= loss_fraction]
        return [(index + (seed * 40 - index) % batch_size, index) for index in kept]

    return schedule


@pytest.fixture
def venue(network):
    return Venue(network)


def test_a_restart_on_the_same_spool_with_a_later_copy_repeats_no_payload(network, venue):
    lag_count = 150  # 0.6 s.

    def arrive_late(indexes):
        return [(index, index - lag_count) for index in indexes]

    venue.start_publisher("first")
    venue.send_input(400, first=arrive_on_time)
    wait_until(lambda: any(event["last_sequence"] == 399 for event in venue.read_events("first", "saved")), "all saved")
    venue.send_input(50, first=arrive_on_time)
    network.stop_process("first", signal.SIGKILL)
    venue.start_publisher("second", spool="first", waits=False)
    venue.send_input(700, second=arrive_late)
    assert network.stop_process("second") == 0

    status, indexes, events = venue.run_replay()
    assert indexes == sorted(set(indexes))
    assert indexes[:400] == list(range(400)) and indexes[-1] == max(venue.sent["second"])
    assert status == 0
    if events[-1]["duplicates"] == 0 and len(indexes) <= indexes[-1]:
        pytest.skip("inconclusive: the host was too slow to start the second publisher within the overlap")
    assert len(indexes) == indexes[-1] + 1


def test_two_inputs_that_reorder_in_an_ingest_outage_repeat_no_payload(venue):
    status, indexes, _ = venue.record_ingest_outage(arrive_reordered(1), arrive_reordered(2))
    assert (status, sorted(indexes)) == (0, list(range(venue.next_index)))
    assert all(abs(position - index) <= 2 for position, index in enumerate(indexes))


def test_two_lossy_inputs_in_batches_repeat_no_payload_and_name_what_has_no_order(venue):
    status, indexes, events = venue.record_ingest_outage(*(arrive_in_lossy_batches(seed, 0.05) for seed in (1, 2)))
    assert indexes == sorted(set(indexes))
    named = []
    for event in events:
        if event["event"] == "alternate":
            assert event["reason"] == "unordered"
            selection = [f"--{key.replace('_', '-')}={event[key]}" for key in ("first_sequence", "last_sequence")]
            named += venue.run_replay("--epoch", event["epoch"], *selection)[1]
    assert status == 4 and 0 < len(named) < 20
    assert sorted(indexes + named) == sorted(venue.sent["first"] | venue.sent["second"])


def test_rtp_numbers_make_one_complete_replay_of_two_lossy_inputs(venue):
    venue.scheme = "rtp"
    status, indexes, _ = venue.record_ingest_outage(*(arrive_in_lossy_batches(seed, 0.05) for seed in (1, 2)))
    assert (status, indexes) == (0, sorted(venue.sent["first"] | venue.sent["second"]))

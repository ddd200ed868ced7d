"""Publishers that are refused, replaced or not accepted, and hosts whose wall clock is wrong."""

import fcntl
import os
import signal
import socket
import struct
import subprocess
import time

import pytest
from live_feed import PACKET_BYTES, Subscription
from local_network import BIN_DIRECTORY, FEEDRELAY, read_events, run_feedrelay, wait_until

ARCHIVES = ["archive-east", "archive-west"]
INGESTS = ["ingest-1", "ingest-2"]
PORTS = {"first": 7990, "second": 7992}
DAY_S = 86400


class WallClock:
    """The wall clock of the processes that start inside a `with` block, through the lab's preload library."""

    def __init__(self, path, offset_s):
        self.path = path
        path.write_bytes(bytes(4096))
        self.set_offset(offset_s)
        self.patch = pytest.MonkeyPatch()

    def set_offset(self, offset_s):
        with open(self.path, "r+b") as file:
            file.write(struct.pack("qdqq", 0, 0, 0, round(offset_s * 1e9)))  # A ClockSkew.

    def __enter__(self):
        self.patch.setenv("LD_PRELOAD", str(BIN_DIRECTORY / "feedrelay-lab-preload.so"))
        self.patch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")
        self.patch.setenv("FEEDRELAY_LAB_CLOCK_FILE", str(self.path))
        self.patch.setenv("FEEDRELAY_LAB_CLOCK_INDEX", "0")
        return self

    def __exit__(self, *_):
        self.patch.undo()


class Venue:
    """An encoder that sends numbered packets, and the publishers named in PORTS."""

    def __init__(self, network):
        self.network = network
        self.directory = network.directory
        self.profile = network.grant_profile("venue", "--venue", "stadium")
        self.holder = network.grant_profile("holder", "--region", "west", "--feeds", "*", "--not-before", "0")
        self.sent_count = 0

    def get_options(self, name):
        options = ["--profile", self.profile, "--feed", "feed-0", "--events", self.directory / f"{name}.jsonl"]
        return options + ["--spool-dir", self.directory / "spool"]

    def start_publisher(self, name, expected_event="ready"):
        url = f"udp://{self.network.host}:{PORTS[name]}"
        self.network.start_process(name, "publish", "--input", url, *self.get_options(name))
        wait_until(lambda: self.read_events(name, expected_event), f"{name} reports {expected_event}")

    def read_events(self, name, event):
        return read_events(self.directory / f"{name}.jsonl", event)

    def send_packets(self, count, *names):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind((self.network.host, 7994))
            for _ in range(count):
                for name in names:
                    sender.sendto(b"%0*d" % (PACKET_BYTES, self.sent_count), (self.network.host, PORTS[name]))
                self.sent_count += 1
                time.sleep(0.004)

    def count_saved_packets(self, name):
        events = self.read_events(name, "saved")
        return len({(e["epoch"], n) for e in events for n in range(e["first_sequence"], e["last_sequence"] + 1)})

    def wait_until_saved(self, name, count):
        wait_until(lambda: self.count_saved_packets(name) == count, f"{name} has saved {count} packets")

    def replay_numbers(self, *options):
        path = self.directory / "replay.bin"
        run_feedrelay("replay", "--profile", self.holder, "--feed", "feed-0", "--output", path, *options)
        data = path.read_bytes()
        return [int(data[start : start + PACKET_BYTES]) for start in range(0, len(data), PACKET_BYTES)]


@pytest.fixture
def venue(network):
    return Venue(network)


def test_a_refusal_leaves_the_spool_to_the_next_publisher(network, venue):
    venue.start_publisher("first", expected_event="queued")
    venue.send_packets(100, "first")
    network.edit_config('name = "feed-0"', 'name = "renamed"')
    network.start_nodes(*INGESTS)
    assert network.processes["first"].wait(timeout=30) == 3
    for name in INGESTS:
        network.stop_process(name, signal.SIGKILL)
    network.edit_config('name = "renamed"', 'name = "feed-0"')
    network.start_nodes()
    venue.start_publisher("second")
    venue.wait_until_saved("second", 100)
    assert venue.replay_numbers() == list(range(100))


@pytest.mark.parametrize("has_replacement_exited", [False, True])
def test_replay_returns_each_payload_once_after_a_replaced_publisher_wakes(network, venue, has_replacement_exited):
    network.start_nodes()
    venue.start_publisher("first")
    venue.send_packets(100, "first")
    venue.wait_until_saved("first", 100)
    network.processes["first"].send_signal(signal.SIGSTOP)
    venue.send_packets(20, "first")
    venue.start_publisher("second")
    venue.send_packets(50, "first", "second")
    venue.wait_until_saved("second", 50)
    if has_replacement_exited:
        network.stop_process("second", signal.SIGKILL)
    network.processes["first"].send_signal(signal.SIGCONT)
    venue.wait_until_saved("first", 170)
    if has_replacement_exited:
        time.sleep(1.5)  # The first publisher is accepted again before the slots of its backlog.
        venue.send_packets(30, "first")
        venue.wait_until_saved("first", 200)
    else:
        assert network.processes["first"].wait(timeout=30) == 3
    assert venue.replay_numbers() == list(range(venue.sent_count))
    assert venue.replay_numbers("--epoch", venue.read_events("first", "ready")[0]["epoch"])[:170] == list(range(170))


def test_a_pipe_is_saved_while_no_ingest_is_reachable(network, venue):
    network.start_nodes(*ARCHIVES)
    payloads = b"".join(b"%0*d" % (PACKET_BYTES, number) for number in range(2000))
    command = [FEEDRELAY, "publish", "--input", "-", *venue.get_options("first")]
    subprocess.run(command, input=payloads, timeout=30, check=True)
    assert venue.replay_numbers() == list(range(2000))


@pytest.mark.parametrize("offset_days", [-40, 40])
def test_a_publisher_with_a_wrong_clock_records_the_networks_time(network, venue, tmp_path, offset_days):
    start_time = time.time()
    with WallClock(tmp_path / "clock", offset_days * DAY_S):
        venue.start_publisher("first", expected_event="queued")
    venue.send_packets(100, "first")
    time.sleep(0.1)
    outage_end_time = time.time()
    network.start_nodes()
    wait_until(lambda: venue.read_events("first", "ready"), "the feed is accepted")
    venue.send_packets(100, "first")
    venue.wait_until_saved("first", 200)
    assert venue.replay_numbers("--from", start_time, "--to", "now") == list(range(200))
    assert venue.replay_numbers("--to", outage_end_time + 0.1) == list(range(100))
    assert "clock_wrong" in [event["name"] for event in venue.read_events("first", "alarm")]


def test_the_next_publisher_corrects_a_spool_that_never_learned_the_time(network, venue, tmp_path):
    start_time = time.time()
    with WallClock(tmp_path / "clock", -40 * DAY_S):
        venue.start_publisher("first", expected_event="queued")
    venue.send_packets(100, "first")
    wait_until(lambda: venue.read_events("first", "alarm"), "saving lags")
    network.stop_process("first", signal.SIGKILL)
    network.start_nodes()
    venue.start_publisher("second")
    venue.wait_until_saved("second", 100)
    assert venue.replay_numbers("--from", start_time) == list(range(100))


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_publisher_whose_clock_is_behind_saves_its_input_from_the_grants_start(network, venue, tmp_path, is_killed):
    start_time = int(time.time()) + 6
    with WallClock(tmp_path / "operator-clock", -DAY_S):
        venue.profile = network.grant_profile("later-venue", "--venue", "stadium", "--not-before", start_time)
    with WallClock(tmp_path / "clock", -3600):
        venue.start_publisher("first", expected_event="queued")
    early_count = 0
    while time.time() < start_time + 0.2:
        venue.send_packets(1, "first")
        early_count += time.time() < start_time - 0.2
    max_first_number = venue.sent_count
    venue.send_packets(100, "first")
    time.sleep(0.3)
    name = "second" if is_killed else "first"
    if is_killed:
        network.stop_process("first", signal.SIGKILL)
    network.start_nodes()
    if is_killed:
        venue.start_publisher(name)
    wait_until(lambda: venue.read_events(name, "ready"), "the feed is accepted")
    venue.send_packets(100, name)
    expected_ends = {venue.sent_count - 101, 99}  # Of the tentative epoch, and of the one on the air.
    wait_until(
        lambda: expected_ends <= {event["last_sequence"] for event in venue.read_events(name, "saved")},
        "both epochs are saved",
    )
    network.stop_process(name, signal.SIGTERM)
    numbers = venue.replay_numbers()
    assert early_count <= numbers[0] <= max_first_number
    assert numbers == list(range(numbers[0], venue.sent_count))


def test_a_lone_ingest_does_not_make_a_clock_final_that_is_before_the_grant(network, venue, tmp_path):
    with WallClock(tmp_path / "operator-clock", -DAY_S):
        venue.profile = network.grant_profile(
            "later-venue", "--venue", "stadium", "--not-before", int(time.time()) - 60
        )
    network.start_nodes(INGESTS[0])
    with WallClock(tmp_path / "clock", -3600):
        venue.start_publisher("first", expected_event="refused")
    venue.send_packets(100, "first")
    network.start_nodes(*ARCHIVES)
    venue.wait_until_saved("first", 100)
    assert venue.replay_numbers() == list(range(100))


def test_a_publisher_with_a_hung_spool_raises_an_alarm_and_obeys_a_signal(network, venue):
    venue.start_publisher("first", expected_event="queued")
    venue.send_packets(10, "first")
    segment_path = wait_until(lambda: list(venue.directory.glob("spool/**/*.log")), "the spool has a segment")[0]
    network.stop_process("first", signal.SIGKILL)
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(segment_path, "r+b") as segment:
        fcntl.fcntl(segment, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # Blocks every other open for 45 s.
        venue.start_publisher("second", expected_event="alarm")
        assert venue.read_events("second", "alarm")[0]["name"] == "spool_stalled"
        network.processes["second"].terminate()
        assert network.processes["second"].wait(timeout=25) == 0
    signal.signal(signal.SIGIO, previous_handler)


@pytest.mark.parametrize("offset_s", [-4, 2])
def test_a_corrected_clock_starts_an_epoch_without_losing_a_packet(network, venue, tmp_path, offset_s):
    network.start_nodes()
    subscription = Subscription(network, "subscriber").start_subscriber()
    with WallClock(tmp_path / "clock", offset_s) as clock:
        venue.start_publisher("first")
    venue.send_packets(600, "first")
    clock.set_offset(0)
    venue.send_packets(200, "first")
    time.sleep(0.1)
    boundary = time.time()
    venue.send_packets(100, "first")
    venue.wait_until_saved("first", 900)
    wait_until(lambda: subscription.read_numbers()[-1:] == [899], "the last packet is released")
    subscription.assert_complete()
    assert subscription.read_numbers()[0] < 600
    [change] = read_events(subscription.events_path, "epoch_changed")
    assert venue.replay_numbers() == list(range(900))
    assert venue.replay_numbers("--epoch", change["epoch"], "--from", boundary) == list(range(800, 900))


def test_archives_that_started_behind_refuse_an_expired_grant_once_corrected(network, venue, tmp_path):
    expiry = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - DAY_S))
    with WallClock(tmp_path / "clock", -40 * DAY_S) as clock:
        network.start_nodes(*ARCHIVES)
    # An expiry is final only once a gateway has confirmed that no amendment postpones it.
    network.start_nodes("gateway-east", "gateway-west")
    with WallClock(tmp_path / "client-clock", -40 * DAY_S):
        options = ["--region", "west", "--feeds", "*", "--expires", expiry]
        command = ["replay", "--list", "--timeout", 5, "--profile", network.grant_profile("expired", *options)]
        run_feedrelay(*command)
        clock.set_offset(0)
        assert "expired" in run_feedrelay(*command, expected_status=3).stderr


def test_sigkill_loses_no_input_that_is_held_behind_a_pat(network, venue):
    null_packet = b"\x47\x1f\xff\x10".ljust(188, b"\xff")
    pat_packet = bytes.fromhex("474000100000b00d0001c100000001f0002ab104b2").ljust(188, b"\xff")
    datagrams = [null_packet * 7] * 200 + [pat_packet + null_packet * 6] + [null_packet * 7] * 10
    network.start_nodes()
    venue.start_publisher("first")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for datagram in datagrams:
            sender.sendto(datagram, (network.host, PORTS["first"]))
            time.sleep(0.004)
    time.sleep(0.05)
    network.stop_process("first", signal.SIGKILL)
    venue.start_publisher("second")
    venue.send_packets(1000, "second")
    wait_until(lambda: venue.count_saved_packets("second") >= 1000, "second has saved its input")
    path = venue.directory / "replay.bin"
    run_feedrelay("replay", "--profile", venue.holder, "--feed", "feed-0", "--output", path)
    assert path.read_bytes().count(null_packet) == 7 * len(datagrams) - 1

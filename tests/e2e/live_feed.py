"""A stream of numbered datagrams through `feedrelay publish` and `feedrelay subscribe`."""

import itertools
import socket
import threading
import time

from host_stalls import assert_no_gap
from local_network import read_events, wait_until

PACKET_BYTES = 1316
PACKET_INTERVAL_S = 0.004
INPUT_PORT = 7000


class Subscription:
    """The `subscribe` process `name`, which writes to a file. By default it gets a profile of its own."""

    def __init__(self, network, name, feed="feed-0", profile_path=None):
        self.network = network
        self.name = name
        self.feed = feed
        self.profile_path = profile_path
        self.output_path = network.directory / f"{name}.bin"
        self.events_path = network.directory / f"{name}.jsonl"

    def start_subscriber(self, holder=None):
        if self.profile_path is None:
            self.profile_path = self.network.grant_profile(holder or self.name, "--region", "west", "--feeds", "*")
        options = ["--profile", self.profile_path, "--output", self.output_path, "--events", self.events_path]
        self.network.start_process(self.name, "subscribe", "--feed", self.feed, *options)
        return self

    def read_numbers(self):
        data = self.output_path.read_bytes() if self.output_path.exists() else b""
        return [int(data[end - PACKET_BYTES : end]) for end in range(PACKET_BYTES, len(data) + 1, PACKET_BYTES)]

    def wait_for_packets(self, count):
        expected_count = len(self.read_numbers()) + count
        wait_until(lambda: len(self.read_numbers()) >= expected_count, f"{count} more packets are released")

    def assert_complete(self):
        numbers = self.read_numbers()
        assert_no_gap(self.events_path)
        assert numbers == list(range(numbers[0], numbers[0] + len(numbers)))

    def wait_for_refusal(self):
        """Returns the reason of the final refusal."""
        assert self.network.processes[self.name].wait(timeout=10) == 3
        return read_events(self.events_path, "refused")[-1]["reason"]


class LiveFeed(Subscription):
    """A subscription together with its publisher. `suffix` sets the names of a second one apart."""

    def __init__(self, network, feed="feed-0", suffix="", input_port=INPUT_PORT):
        super().__init__(network, f"subscriber{suffix}", feed)
        self.suffix = suffix
        self.input_port = input_port
        self.is_silent = False
        self.send_times = []  # By packet number.
        self.stop_event = threading.Event()

    def start(self):
        """Starts the processes "publisher" and "subscriber", and waits for the first released packet."""
        network = self.network
        options = ["--profile", network.grant_profile(f"venue{self.suffix}", "--venue", "stadium")]
        options += ["--input", f"udp://{network.host}:{self.input_port}"]
        options += ["--spool-dir", network.directory / f"spool{self.suffix}"]
        network.start_process(f"publisher{self.suffix}", "publish", "--feed", self.feed, *options)
        self.start_subscriber(f"holder{self.suffix}")
        threading.Thread(target=self.send_packets, daemon=True).start()
        self.wait_for_packets(1)

    def send_packets(self):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            numbers = itertools.count()
            while not self.stop_event.wait(PACKET_INTERVAL_S):
                if not self.is_silent:
                    self.send_times.append(time.time())
                    sender.sendto(b"%0*d" % (PACKET_BYTES, next(numbers)), (self.network.host, self.input_port))

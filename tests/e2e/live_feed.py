"""A stream of numbered datagrams through `feedrelay publish` and `feedrelay subscribe`."""

import itertools
import socket
import threading

from local_network import read_events, wait_until

PACKET_BYTES = 1316
PACKET_INTERVAL_S = 0.004
INPUT_PORT = 7000


class LiveFeed:
    def __init__(self, network):
        self.network = network
        self.output_path = network.directory / "output.bin"
        self.events_path = network.directory / "subscriber.jsonl"
        self.is_silent = False
        self.stop_event = threading.Event()

    def start(self):
        """Starts the processes "publisher" and "subscriber", and waits for the first released packet."""
        network = self.network
        venue = network.grant_profile("venue", "--venue", "stadium")
        holder = network.grant_profile("holder", "--region", "west", "--feeds", "*")
        input_options = ["--input", f"udp://{network.host}:{INPUT_PORT}", "--spool-dir", network.directory / "spool"]
        output_options = ["--output", self.output_path, "--events", self.events_path]
        network.start_process("publisher", "publish", "--profile", venue, "--feed", "feed-0", *input_options)
        network.start_process("subscriber", "subscribe", "--profile", holder, "--feed", "feed-0", *output_options)
        threading.Thread(target=self.send_packets, daemon=True).start()
        self.wait_for_packets(1)

    def send_packets(self):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            numbers = itertools.count()
            while not self.stop_event.wait(PACKET_INTERVAL_S):
                if not self.is_silent:
                    sender.sendto(b"%0*d" % (PACKET_BYTES, next(numbers)), (self.network.host, INPUT_PORT))

    def read_numbers(self):
        data = self.output_path.read_bytes() if self.output_path.exists() else b""
        return [int(data[end - PACKET_BYTES : end]) for end in range(PACKET_BYTES, len(data) + 1, PACKET_BYTES)]

    def wait_for_packets(self, count):
        expected_count = len(self.read_numbers()) + count
        wait_until(lambda: len(self.read_numbers()) >= expected_count, f"{count} more packets are released")

    def assert_complete(self):
        numbers = self.read_numbers()
        assert read_events(self.events_path, "gap") == []
        assert numbers == list(range(numbers[0], numbers[0] + len(numbers)))

"""An active publisher and its standby, whose copies of one stream of numbered datagrams arrive at different times."""

import random
import socket
import threading
import time

from emulated_cluster import NODES, Cluster

DATAGRAMS_PER_SECOND = 75
DATAGRAM_BYTES = 1316
MAIN, STANDBY = "publisher-a0", "publisher-a1"


class PublisherPair(Cluster):
    def __init__(self):
        super().__init__(1, 1, [*NODES, "archive-a", "archive-b"])
        self.start_nodes()
        self.grant_holder("site-b1")
        self.muted_hosts = set()
        self.start_publisher(MAIN).wait_for_event("ready")
        self.start_publisher(STANDBY).wait_for_event("queued")
        self.start_time = time.time()

    def start_publisher(self, name):
        options = ["--profile", self.get_profile_path("venue"), "--spool-dir", self.directory / f"spool-{name}"]
        options += ["--standby"] if name == STANDBY else []
        return self.start_process(name, "publish", *options, "--feed", "feed-0", "--input", "udp://0.0.0.0:5000")

    def sleep_until(self, offset_s):
        time.sleep(max(0, self.start_time + offset_s - time.time()))

    def format_time(self, offset_s):
        return f"{self.start_time + offset_s:.3f}"

    def send_datagrams(self, host, duration_s, lag_s):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for index in range(duration_s * DATAGRAMS_PER_SECOND):
                self.sleep_until(lag_s + index / DATAGRAMS_PER_SECOND)
                datagram = index.to_bytes(8, "big") + random.Random(index).randbytes(DATAGRAM_BYTES - 8)
                if host not in self.muted_hosts:
                    sender.sendto(datagram, (f"10.0.{self.host_indexes[host]}.1", 5000))

    def start_encoders(self, duration_s, standby_lag_s):
        for host, lag_s in ((MAIN, 0), (STANDBY, standby_lag_s)):
            threading.Thread(target=self.send_datagrams, args=(host, duration_s, lag_s), daemon=True).start()

    def replay_feed(self, *options):
        """Returns the exit status and the index of each replayed datagram."""
        path = self.directory / f"replay-{next(self.numbers)}.bin"
        options = ["--profile", self.get_profile_path("site-b1"), "--feed", "feed-0", "--output", path, *options]
        status = self.run_feedrelay("replay", *options, check=False)
        data = path.read_bytes() if path.exists() else b""
        return status, [int.from_bytes(data[start : start + 8], "big") for start in range(0, len(data), DATAGRAM_BYTES)]

"""A replay that has every payload of the main encoder, across an exact takeover, exits with 0.

Both publishers have both encoders. The active one loses the main encoder, and is killed before it switches.
With --control, it keeps the main encoder until it is killed.
"""

import random
import signal
import socket
import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result
from local_network import read_events

MAIN, STANDBY = "publisher-a0", "publisher-a1"
DATAGRAMS_PER_SECOND, DATAGRAM_BYTES, DATAGRAM_COUNT = 75, 1316, 600
LOSS_INDEX, KILL_INDEX, RESTART_INDEX = 300, 331, 480

cluster = Cluster(1, 1, ["ingest-a1", "gateway-a1", "edge-a1", "archive-a1", "archive-a2"])
cluster.start_nodes()
cluster.grant_holder("site-a1")


def start_publisher(name):
    options = ["--profile", cluster.get_profile_path("venue"), "--spool-dir", cluster.directory / f"spool-{name}"]
    options += ["--input", "udp://0.0.0.0:5000", "--input", "udp://0.0.0.0:5002"]
    return cluster.start_process(name, "publish", *options, "--feed", "feed-0", *["--standby"] * (name == STANDBY))


def send_datagram(sender, host, port, number):
    datagram = number.to_bytes(8, "big") + random.Random(number).randbytes(DATAGRAM_BYTES - 8)
    sender.sendto(datagram, (f"10.0.{cluster.host_indexes[host]}.1", port))


start_publisher(MAIN).wait_for_event("ready")
start_publisher(STANDBY).wait_for_event("queued")
start_time = time.monotonic()
with socket.socket(type=socket.SOCK_DGRAM) as sender:
    for index in range(DATAGRAM_COUNT):
        time.sleep(max(0, start_time + index / DATAGRAMS_PER_SECOND - time.monotonic()))
        for host in (MAIN, STANDBY):
            if host == STANDBY or index < LOSS_INDEX or IS_CONTROL:
                send_datagram(sender, host, 5000, index)
            send_datagram(sender, host, 5002, 10000 + index)
        if index == KILL_INDEX:
            cluster.processes[MAIN].stop(signal.SIGKILL)
        if index == RESTART_INDEX:
            start_publisher(MAIN)
time.sleep(3)
for name in (MAIN, STANDBY):
    cluster.processes[name].stop()
time.sleep(2)
output_path, event_path = cluster.directory / "replay.bin", cluster.directory / "replay.jsonl"
options = ["--profile", cluster.get_profile_path("site-a1"), "--feed", "feed-0", "--events", event_path]
status = cluster.run_feedrelay("replay", *options, "--output", output_path, check=False)
packet_count = sum(path.stat().st_size for path in cluster.directory.glob("replay.bin*")) // DATAGRAM_BYTES
reasons = [event["reason"] for event in read_events(event_path, "alternate")]
exit_with_result("status, packets and alternates", (status, packet_count, reasons), status == 0)

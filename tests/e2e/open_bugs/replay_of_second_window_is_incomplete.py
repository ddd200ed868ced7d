"""A complete replay of a holder's second window exits with 0.

Each match has its own publisher run, which starts inside the window.
With --control, the holder has one window for both.
"""

import socket
import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result
from local_network import read_events

PUBLISHER = "publisher-a0"
DATAGRAM_BYTES, DATAGRAM_COUNT = 1316, 40
WINDOWS = [(0, 60)] if IS_CONTROL else [(0, 6), (8, 60)]

cluster = Cluster(1, 1, ["ingest-a1", "gateway-a1", "edge-a1", "archive-a1", "archive-a2"])
cluster.start_nodes()
start_time = int(time.time())


def format_time(offset_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_time + offset_s))


def publish_match(offset_s):
    time.sleep(max(0, start_time + offset_s - time.time()))
    options = ["--profile", cluster.get_profile_path("venue"), "--spool-dir", cluster.directory / "spool"]
    publisher = cluster.start_process(
        PUBLISHER, "publish", *options, "--feed", "feed-0", "--input", "udp://0.0.0.0:5000"
    )
    publisher.wait_for_event("ready")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index in range(DATAGRAM_COUNT):
            sender.sendto(b"%1316d" % (offset_s * 1000 + index), (f"10.0.{cluster.host_indexes[PUBLISHER]}.1", 5000))
            time.sleep(0.05)
    assert publisher.stop() == 0, "the publisher has failed"


rights_path = cluster.directory / "rights.csv"
rows = "".join(f"tv,a,feed-0,{format_time(begin)},{format_time(end)}\n" for begin, end in WINDOWS)
rights_path.write_text(f"name,region,feeds,not-before,expires\n{rows}")
cluster.run_operator_command("grant", "--import", rights_path, "--output-dir", cluster.directory / "profiles")
publish_match(1)
publish_match(10)
time.sleep(4)
output_path, event_path = cluster.directory / "replay.bin", cluster.directory / "replay.jsonl"
options = ["--profile", cluster.directory / "profiles/tv.toml", "--feed", "feed-0", "--from", format_time(8)]
status = cluster.run_feedrelay("replay", *options, "--output", output_path, "--events", event_path, check=False)
packet_count = sum(path.stat().st_size for path in cluster.directory.glob("replay.bin*")) // DATAGRAM_BYTES
problems = [event["problems"] for event in read_events(event_path, "incomplete")]
exit_with_result("status, packets and problems", (status, packet_count, problems), status == 0)

"""An output gets its feed if the site receives that feed for another output.

The limit is one subscription. The first output switches, and the second waits. A second reload adds a third output with
the second one's feed, just after the switch has given up its subscription. With --control, it removes the first output.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result, read_records

SITE = "site-a0"
cluster = Cluster(3, 0.3, ["ingest-a1", "gateway-a1", "edge-a1"])
cluster.start_feeds()
cluster.add_host(SITE)
cluster.grant_holder(SITE, "--max-subscriptions", 1)
outputs_path = cluster.directory / "outputs.toml"
log_paths = [cluster.directory / f"decoder-{index}.bin" for index in range(3)]
for index, path in enumerate(log_paths):
    cluster.send_command("decoder", cluster.host_indexes[SITE], 20000 + index, path)


def write_outputs(feeds):
    """`feeds` maps the index of each output to that of its feed."""
    template = '[[outputs]]\nname = "output-{0}"\nfeed = "feed-{1}"\nurl = "udp://127.0.0.1:{2}"\n'
    outputs_path.write_text("".join(template.format(index, feed, 20000 + index) for index, feed in feeds.items()))


def reload_outputs(feeds):
    write_outputs(feeds)
    site.popen.send_signal(signal.SIGHUP)


write_outputs({0: 0})
site = cluster.start_process(SITE, "subscribe", "--profile", cluster.get_profile_path(SITE), "--outputs", outputs_path)
site.wait_for_event("started")
reload_outputs({0: 0, 1: 1})
site.wait_for_event("refused")
reload_outputs({0: 2, 1: 1})
deadline = time.monotonic() + 10
while not any(event["feed"] == "feed-0" for event in site.read_events("delivery_record")):
    assert time.monotonic() < deadline, "the switch has not given up feed-0"
    time.sleep(0.01)
time.sleep(0.15)
reload_outputs({1: 1, 2: 1} if IS_CONTROL else {0: 2, 1: 1, 2: 1})
time.sleep(12)
counts = [sum(arrival_time > time.time() - 2 for arrival_time, _ in read_records(path)) for path in log_paths]
exit_with_result("each output's packets in the last 2 s", counts, (counts[1] > 0) == (counts[2] > 0))

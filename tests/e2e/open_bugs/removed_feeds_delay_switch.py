"""A switch must not wait for the final reports of the feeds that the same reload removes.

The site's round trip is 150 ms. With --control, the reload removes no output.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result
from local_network import wait_until

SITE = "site-a0"
OUTPUT_COUNT = 20
NEW_FEED = OUTPUT_COUNT
# A switch by itself takes 3 s in this network.
MAX_SWITCH_TIME_S = 4.2

cluster = Cluster(OUTPUT_COUNT + 1, 0.3, ["ingest-a1", "gateway-a1", "edge-a1"])
outputs_path = cluster.directory / "outputs.toml"


def write_outputs(feeds):
    template = '[[outputs]]\nname = "output-{0}"\nfeed = "feed-{1}"\nurl = "udp://127.0.0.1:{2}"\n'
    outputs_path.write_text("".join(template.format(index, feed, 20000 + index) for index, feed in enumerate(feeds)))


cluster.start_nodes()
cluster.start_feeds()
cluster.add_host(SITE)
cluster.grant_holder(SITE)
links = cluster.list_links([SITE], cluster.node_names) + cluster.list_links(cluster.node_names, [SITE])
cluster.send_command("delay_ms", 75, *links)
write_outputs(range(OUTPUT_COUNT))
site = cluster.start_process(SITE, "subscribe", "--profile", cluster.get_profile_path(SITE), "--outputs", outputs_path)
wait_until(lambda: len(site.read_events("started")) == OUTPUT_COUNT, "all outputs have started")
write_outputs([NEW_FEED, *(range(1, OUTPUT_COUNT) if IS_CONTROL else [])])
reload_time = time.monotonic()
site.popen.send_signal(signal.SIGHUP)
site.wait_for_event("outputs_reloaded")
print(f"the reload took {time.monotonic() - reload_time:.2f} s")
site.wait_for_event("output_switched")
switch_time_s = time.monotonic() - reload_time
exit_with_result("seconds until output_switched", round(switch_time_s, 2), switch_time_s <= MAX_SWITCH_TIME_S)

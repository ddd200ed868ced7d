"""A switch must keep the old feed until the new keyframe, also while the feeds move to a lower `delay_ms`.

With --control, the delay stays.
"""

import time

import emulated_cluster
from emulated_cluster import IS_CONTROL, exit_with_result, read_records
from site_cluster import SiteCluster, send_request

emulated_cluster.DELAY_S = 6
cluster = SiteCluster(2, 1)
cluster.grant_holder("holder-b")
cluster.start_feeds()
decoder = cluster.start_decoder()
outputs = {f"monitor-{feed}": (f"feed-{feed}", cluster.start_decoder().url) for feed in range(2)}
site = cluster.start_site("holder-b", {"studio": ("feed-0", decoder.url), **outputs})
site.wait_for_event("started")
time.sleep(3)
if not IS_CONTROL:
    cluster.replace_config_text("delay_ms = 6000", "delay_ms = 2500")
time.sleep(2)
for feed in ("feed-1", "feed-0", "feed-1"):
    send_request(site, "PUT", "/outputs/studio", feed=feed)
    time.sleep(5)
times = [arrival_time for arrival_time, _ in read_records(decoder.log_path)]
pauses = [round(second - first, 2) for first, second in zip(times, times[1:]) if second - first > 1]
print("switches:", len(site.read_events("output_switched")), "gaps:", len(site.read_events("gap")))
exit_with_result("pauses in seconds", pauses, not pauses)

"""A subscription of a slow feed must not cause the refusal of a fast feed in an almost empty region.

Two edges of 10 Mbit/s have a budget of 8 Mbit/s. One holder receives a data feed of 0.01 Mbit/s. Another then requests
a feed of 2.75 Mbit/s. With --control, nobody receives the data feed.
"""

import time

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

BITRATES_MBPS = (0.01, 2.75)


class MixedCluster(Cluster):
    def write_config(self):
        super().write_config()
        text = self.config_path.read_text()
        for bitrate_mbps in BITRATES_MBPS:
            text = text.replace(f"bitrate_mbps = {self.bitrate_mbps}\n", f"bitrate_mbps = {bitrate_mbps}\n", 1)
        self.config_path.write_text(text)


cluster = MixedCluster(2, 1, node_options={"edge": "uplink_mbps = 10"})
cluster.start_feeds(bitrate_share=BITRATES_MBPS[0])
if not IS_CONTROL:
    cluster.start_subscriber("site-b0", [0])
time.sleep(6)
subscriber = cluster.start_subscriber("site-b1", [1], awaited_event=None)
time.sleep(8)
reasons = [event["reason"] for name in ("queued", "refused") for event in subscriber.read_events(name)]
exit_with_result("reasons given to the request of 2.75 Mbit/s", reasons, bool(subscriber.read_events("accepted")))

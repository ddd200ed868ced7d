"""A site that runs with a failed recording must serve its other outputs after a restart too.

With --control, the recording's directory stays.
"""

import shutil
import time

from emulated_cluster import IS_CONTROL, exit_with_result
from site_cluster import SiteCluster

cluster = SiteCluster(1, 1)
cluster.grant_holder("holder-b")
cluster.start_feeds()
decoder, recording_directory = cluster.start_decoder(), cluster.directory / "recordings"
recording_directory.mkdir()
outputs = {"studio": ("feed-0", decoder.url), "recorder": ("feed-0", recording_directory / "match.ts")}
site = cluster.start_site("holder-b", outputs)
site.wait_for_event("started")
site.stop()
if not IS_CONTROL:
    shutil.rmtree(recording_directory)
site = cluster.start_site("holder-b", outputs)
time.sleep(6)
print(site.read_log())
result = site.popen.poll(), len(decoder.list_indexes(time.time() - 2))
exit_with_result("exit status, and packets of the other output", result, result[1] > 0)

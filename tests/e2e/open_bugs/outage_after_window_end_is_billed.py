"""The time between two windows is no gap, also if the edges crash just before the first one ends.

With --control, no edge crashes.
"""

import signal
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(1, 2, [*NODES, "archive-a", "archive-b"])
cluster.start_feeds()
subscriber = cluster.start_subscriber("site-b0", [0])
subscriber.wait_for_event("started")
end_time = round(time.time() + 3)
cluster.run_operator_command("amend", "site-b0", "--expires", end_time)
next_window = ["--feeds", "*", "--not-before", "now+1h", "--expires", "now+2h"]
cluster.run_operator_command("amend", "site-b0", "--add-window", *next_window)
time.sleep(end_time - 0.5 - time.time())
for name in [] if IS_CONTROL else cluster.select_hosts("edge"):
    cluster.processes[name].stop(signal.SIGKILL)
time.sleep(6)
subscriber.stop()
time.sleep(2)
gap_seconds = cluster.fetch_report()["clients"][0]["gap_seconds"]
exit_with_result("seconds billed as a gap", gap_seconds, gap_seconds < 1)

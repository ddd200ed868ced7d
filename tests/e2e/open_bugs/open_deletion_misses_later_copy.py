"""No deleted payload may return from a standby whose copy is 15 s later.

The active input drops out for 1 s, and `delete` then selects that time with a --to in the future. With --control, the
--to is in the past.
"""

import time

from emulated_cluster import IS_CONTROL, exit_with_result
from publisher_pair import DATAGRAMS_PER_SECOND, MAIN, STANDBY, PublisherPair

pair = PublisherPair()
pair.start_encoders(duration_s=24, standby_lag_s=15)
pair.sleep_until(10)
pair.muted_hosts.add(MAIN)
pair.sleep_until(11)
pair.muted_hosts.clear()
pair.sleep_until(15)
options = ["--from", pair.format_time(7), "--to", pair.format_time(14 if IS_CONTROL else 99), "--timeout", 5]
status = pair.run_feedrelay("delete", "--config", pair.config_path, "--feed", "feed-0", "--yes", *options, check=False)
pair.sleep_until(41)
for name in (STANDBY, MAIN):
    pair.processes[name].stop()
time.sleep(1)
_, indexes = pair.replay_feed()
if not indexes:
    raise RuntimeError("the replay lacks the packets before the deleted range")
count = len(set(indexes) & set(range(8 * DATAGRAMS_PER_SECOND, 13 * DATAGRAMS_PER_SECOND)))
exit_with_result("status of `delete`, and replayed payloads of its range", (status, count), count == 0)

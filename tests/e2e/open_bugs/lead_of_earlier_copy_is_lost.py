"""The input that only a publisher with an earlier copy has received must be in the replay.

The main publisher restarts, and so becomes a standby whose copy is 6 s earlier. The other one gets SIGTERM just as the
earlier copy ends. With --control, it gets that signal 2 s later.
"""

import time

from emulated_cluster import IS_CONTROL, exit_with_result
from publisher_pair import DATAGRAMS_PER_SECOND, MAIN, STANDBY, PublisherPair

DURATION_S = 20
LAG_S = 6

pair = PublisherPair()
pair.start_encoders(DURATION_S, standby_lag_s=LAG_S)
pair.sleep_until(12)
pair.processes[MAIN].stop()
pair.sleep_until(13)
pair.start_publisher(MAIN).wait_for_event("queued")
restart_s = time.time() - pair.start_time
pair.sleep_until(22 if IS_CONTROL else 20)
stop_s = time.time() - pair.start_time
pair.processes[STANDBY].stop()
pair.sleep_until(31)
pair.processes[MAIN].stop()
status, indexes = pair.replay_feed()
# The later copy has not reached these payloads, and the earlier one had them while its publisher was restarting.
unreceived = range(int((stop_s - LAG_S - 0.2) * DATAGRAMS_PER_SECOND), int((restart_s + 0.2) * DATAGRAMS_PER_SECOND))
count = len(set(range(DURATION_S * DATAGRAMS_PER_SECOND)) - set(indexes) - set(unreceived))
exit_with_result("status of the replay, and payloads that it lacks", (status, count), count == 0)

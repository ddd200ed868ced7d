"""The input that only a publisher with an earlier copy has received must be in the replay.

The main publisher restarts, and so becomes a standby whose copy is 6 s earlier. The other one gets SIGTERM just as the
earlier copy ends. With --control, it gets that signal 2 s later.
"""

from emulated_cluster import IS_CONTROL, exit_with_result
from publisher_pair import DATAGRAMS_PER_SECOND, MAIN, STANDBY, PublisherPair

DURATION_S = 20

pair = PublisherPair()
pair.start_encoders(DURATION_S, standby_lag_s=6)
pair.sleep_until(12)
pair.processes[MAIN].stop()
pair.sleep_until(13)
pair.start_publisher(MAIN)
pair.sleep_until(22 if IS_CONTROL else 20)
pair.processes[STANDBY].stop()
pair.sleep_until(31)
pair.processes[MAIN].stop()
status, indexes = pair.replay_feed()
count = len(set(range(DURATION_S * DATAGRAMS_PER_SECOND)) - set(indexes))
exit_with_result("status of the replay, and payloads that it lacks", (status, count), count == 0)

"""A replay that exits with 0 must have every packet up to its --to.

It starts while no publisher runs, and one starts before its --to. With --control, the main publisher keeps running.
"""

import threading

from emulated_cluster import IS_CONTROL, exit_with_result
from publisher_pair import MAIN, STANDBY, PublisherPair

pair = PublisherPair()
pair.start_encoders(duration_s=16, standby_lag_s=0)
pair.sleep_until(4)
for name in [STANDBY] if IS_CONTROL else [STANDBY, MAIN]:
    pair.processes[name].stop()
pair.sleep_until(7)
if not IS_CONTROL:
    threading.Timer(2, pair.start_publisher, [MAIN]).start()
options = ["--from", pair.format_time(2), "--to", pair.format_time(12)]
status, indexes = pair.replay_feed(*options)
pair.sleep_until(16)
_, later_indexes = pair.replay_feed(*options)
exit_with_result(
    "status, packets, and packets of a later replay",
    (status, len(indexes), len(later_indexes)),
    status != 0 or indexes == later_indexes,
)

"""The crash of an encoder that writes to a pipe must be a `venue` gap in the report.

With --control, the encoder is paused instead, so its pipe stays open.
"""

import os
import signal
import subprocess
import time

from emulated_cluster import IS_CONTROL, NODES, Cluster, exit_with_result

cluster = Cluster(1, 2, [*NODES, "archive-a", "archive-b"])
cluster.start_nodes()
pipe_path = cluster.directory / "input.ts"
os.mkfifo(pipe_path)
options = ["--profile", cluster.get_profile_path("venue"), "--spool-dir", cluster.directory / "spool"]
cluster.start_process("publisher-a0", "publish", *options, "--feed", "feed-0", "--input", pipe_path)
encoder = subprocess.Popen(
    ["ffmpeg", "-nostdin", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc", "-g", "25", "-y", pipe_path]
)
cluster.start_subscriber("site-b0", [0]).wait_for_event("started")
time.sleep(2)
encoder.send_signal(signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
time.sleep(10)
causes = [gap["cause"] for gap in cluster.fetch_report()["gaps"]]
exit_with_result("causes of the gaps", causes, "venue" in causes)

"""The process that runs librist for an input, across an upgrade and the end of its parent."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from local_network import FEEDRELAY, wait_until
from test_archive import Recording


def list_workers(process):
    command = ["pgrep", "--parent", str(process.pid), "--exact", "rist-worker"]
    return [int(text) for text in subprocess.run(command, capture_output=True).stdout.split()]


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().split()[2] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_a_rist_worker_restarts_after_an_upgrade_and_ends_with_its_parent(network):
    venue = Recording(network).venue
    network.program = shutil.copy(FEEDRELAY, network.directory / "feedrelay")
    options = ["--profile", venue, "--feed", "feed-0", "--spool-dir", network.directory / "spool"]
    url = f"rist://@{network.host}:7000?secret=abcdefghijk"
    publisher = network.start_process("publisher", "publish", *options, "--input", url)
    log_path = network.directory / "publisher.log"
    wait_until(lambda: "publishing feed" in log_path.read_text(), "the input is open")
    [first_worker] = list_workers(publisher)
    assert Path(f"/proc/{first_worker}/cmdline").read_bytes() == b"feedrelay\0rist-worker\0"

    os.remove(network.program)
    os.kill(first_worker, signal.SIGKILL)
    [worker] = wait_until(lambda: set(list_workers(publisher)) - {first_worker}, "another worker runs")
    wait_until(lambda: "the librist process has ended with signal 9" in log_path.read_text(), "the fault is logged")

    os.kill(worker, signal.SIGSTOP)
    network.stop_process("publisher", signal.SIGKILL)
    wait_until(lambda: not is_running(worker), "the stopped worker has ended")

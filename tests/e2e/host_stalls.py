"""Evidence, independent of the product, that the host stalled a CPU. A subscriber that is stalled at a packet's slot
must report a gap, so a test that expects none is then inconclusive."""

import multiprocessing
import os
import tempfile
import time
from datetime import datetime
from pathlib import Path

import pytest
from local_network import read_events

LOG_VARIABLE = "FEEDRELAY_TEST_STALL_LOG"
SLEEP_INTERVAL_S = 0.004
# Half of the release tolerance.
MAX_HOST_STALL_S = 0.010
# From the end of a stall until it, or the gap that it causes, is recorded.
MAX_REPORT_DELAY_S = 0.05
# A shorter stall can delay a release, but cannot keep a packet from arriving before its slot.
MIN_LOSSY_STALL_S = 0.1


def record_stalls(cpu, log_path, parent_pid):
    os.sched_setaffinity(0, {cpu})
    with open(log_path, "a", buffering=1) as log:
        end_time = time.time()
        while os.getppid() == parent_pid:
            start_time = end_time + SLEEP_INTERVAL_S
            time.sleep(SLEEP_INTERVAL_S)
            end_time = time.time()
            if end_time - start_time > MAX_HOST_STALL_S:
                log.write(f"{start_time} {end_time}\n")


def start_stall_monitor(config):
    """Runs a process that only sleeps on each CPU. pytest's child processes share them through the environment."""
    if LOG_VARIABLE in os.environ:
        return
    log = tempfile.NamedTemporaryFile()
    config.add_cleanup(log.close)
    os.environ[LOG_VARIABLE] = log.name
    for cpu in os.sched_getaffinity(0):
        multiprocessing.Process(target=record_stalls, args=(cpu, log.name, os.getpid()), daemon=True).start()


def read_stalls():
    """Returns the start and end time of each stall so far."""
    time.sleep(MAX_REPORT_DELAY_S)  # The monitor of a stalled CPU may run after the subscriber.
    return [tuple(map(float, line.split())) for line in Path(os.environ[LOG_VARIABLE]).read_text().splitlines()]


def are_all_during_stalls(failure_times, stalls):
    """A stall begins up to SLEEP_INTERVAL_S before its recorded start, while the monitor still sleeps."""
    return all(
        any(start - SLEEP_INTERVAL_S <= failure_time <= end + MAX_REPORT_DELAY_S for start, end in stalls)
        for failure_time in failure_times
    )


def skip_if_host_stalled_at(failure_times):
    """Skips the test if there are `failure_times` (Unix seconds), and the host stalled at every one of them."""
    if failure_times and are_all_during_stalls(failure_times, read_stalls()):
        pytest.skip(f"the host stalled at each of {len(failure_times)} missed slots")


def is_gap_excused(gap, stalls):
    if gap.get("reason") != "host_late":
        stalls = [(start, end) for start, end in stalls if end - start >= MIN_LOSSY_STALL_S]
    return are_all_during_stalls([datetime.fromisoformat(gap["time"]).timestamp()], stalls)


def read_gaps_or_skip(events_path):
    """Returns the gap events, or skips the test if the host stalled at every one of them."""
    gaps = read_events(events_path, "gap")
    stalls = read_stalls() if gaps else []
    if stalls and all(is_gap_excused(gap, stalls) for gap in gaps):
        pytest.skip(f"the host stalled at each of {len(gaps)} gaps")
    return gaps


def assert_no_gap(events_path):
    assert read_gaps_or_skip(events_path) == []

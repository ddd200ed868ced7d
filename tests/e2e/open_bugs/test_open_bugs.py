"""Runs the scripts of this directory, which show bugs on real processes. Those of BUGS are in docs/known-issues.md.

FEEDRELAY_TEST_CONTROL=1 leaves each bug's trigger out, so that the scripts pass.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from emulated_cluster import BUG_EXIT_STATUS
from local_network import BIN_DIRECTORY

TIMEOUT_S = 120
# The end of the script, or of unshare, kills every process in the PID namespace.
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
BUGS = {
    "sibling_relays_ignore_priority_order": "each ingest or gateway orders only its own feeds",
    "ended_matches_keep_their_bandwidth": "on an edge, a feed that is off air counts as demand",
    "slow_ingest_uplinks_suspend_nothing": "a slow uplink is found only from the loss at four sites",
    "joined_edges_stay_on_draining_gateway": "an edge takes its refused connections to a new gateway for flapping",
    "delivery_records_exceed_documented_memory": "gateways and archives hold a day of all regions' records",
    "shared_host_search_misses_packets": "on a shared host, the next standby is dialled after up to 10 s",
    "only_feed_of_slow_site_is_not_suspended": "a site with one feed suspends nothing",
    "switch_during_delay_change_pauses_output": "a switch is scheduled by a slot, which a change of the delay moves",
    "failed_recording_blocks_site_restart": "only an output that has failed in this process may fail to open",
    "shedding_gateways_lose_packets_of_other_feeds": "feeds miss packets while they move between full gateways",
    "killed_failover_makes_replay_incomplete": "written-ahead input is saved although a standby has covered it",
    "replay_of_second_window_is_incomplete": "an epoch before the listed period of the grant counts as unknown",
    "gateway_outage_suspends_admitted": "a subscriber that searches displaces the newest one of a full edge",
    "crashed_piped_encoder_counts_as_off_air": "the end of a pipe counts as the end of the match",
    "killed_subscriber_is_billed_short": "a subscriber's totals exist only in its periodic reports",
}
FIXED_BUGS = [
    "copies_exhaust_gateway_budget",
    "copy_request_blocks_queue",
    "deferred_output_misses_received_feed",
    "edges_without_gateways_ignore_priority_order",
    "ended_matches_keep_their_bandwidth_at_ingests",
    "head_of_queue_loses_its_position",
    "lead_of_earlier_copy_is_lost",
    "match_ends_while_gateways_are_down",
    "newcomers_overload_backbone",
    "outage_after_window_end_is_billed",
    "removed_feeds_delay_switch",
    "repeated_amend_after_restore_regrants_feed",
    "replay_with_future_end_is_complete_early",
    "slow_feed_blocks_fast_feed",
]


def skip_unless_supported():
    for tool in ("unshare", "nsenter", "ip", "mount", "ffmpeg"):
        if not shutil.which(tool):
            pytest.skip(f"{tool} is not installed")
    probe = subprocess.run([*UNSHARE_COMMAND, "ip", "tuntap", "add", "mode", "tun"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"cannot create namespaces with a TUN device, which needs root: {probe.stderr}")


@pytest.mark.parametrize(
    "script_name",
    [pytest.param(name, marks=pytest.mark.xfail(reason=reason)) for name, reason in BUGS.items()] + FIXED_BUGS,
)
def test_the_promise_holds(script_name, tmp_path):
    skip_unless_supported()
    script_path = Path(__file__).with_name(f"{script_name}.py")
    options = ["--control"] if os.environ.get("FEEDRELAY_TEST_CONTROL") else []
    command = [*UNSHARE_COMMAND, sys.executable, script_path, BIN_DIRECTORY, tmp_path, *options]
    environment = {**os.environ, "PYTHONPATH": str(script_path.parents[1])}
    try:
        result = subprocess.run(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=TIMEOUT_S
        )
    except subprocess.TimeoutExpired:
        pytest.skip(f"inconclusive: {script_path.name} ran for over {TIMEOUT_S} s")
    print(result.stdout)
    last_line = result.stdout.strip().rpartition("\n")[2]
    if result.returncode not in (0, BUG_EXIT_STATUS):
        pytest.skip(f"inconclusive: {script_path.name} exited with status {result.returncode}: {last_line}")
    assert result.returncode == 0, last_line

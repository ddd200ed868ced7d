"""Recordings with a takeover, a handover and deletions, as commits 2641e3d, 13a1e45 and 7e57dec wrote them, open whole.

Never change the samples. record_history_sample.py describes them.
"""

import json
import subprocess

import pytest
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until
from test_stored_network import SAMPLES_DIRECTORY, start_stored_network


def replay_numbers(network):
    options = ["--profile", network.directory / "holder.toml", "--feed", "feed-0", "--output", "-"]
    result = subprocess.run([FEEDRELAY, "replay", *options], capture_output=True, timeout=60)
    assert result.returncode == 4, result.stderr  # The deletions are gaps.
    return [int(line.split()[1]) for line in result.stdout.splitlines()]


def expand_runs(runs):
    return [number for first, last in runs for number in range(first, last + 1)]


def get_billed_totals(report):
    keys = ["released_packets", "released_bytes", "gap_packets", "gap_seconds", "on_air_seconds", "availability"]
    causes = ["network", "venue", "last_mile", "host"]
    return [
        ({key: client[key] for key in keys}, {cause: client["gap_seconds_by_cause"][cause] for cause in causes})
        for client in report["clients"]
    ]


@pytest.mark.parametrize("sample_name", ["history-v1", "history-v2", "history-v3"])
def test_replay_and_report_equal_those_of_the_release_that_recorded_the_sample(network, sample_name):
    expected = json.loads((SAMPLES_DIRECTORY / sample_name / "expected.json").read_text())
    start_stored_network(network, sample_name)
    assert replay_numbers(network) == expand_runs(expected["saved_runs"])
    if "report" in expected:
        options = ["--config", network.config_path, "--to", expected["report_end"], "--format", "json"]
        report = json.loads(run_feedrelay("report", *options).stdout)
        assert get_billed_totals(report) == get_billed_totals(expected["report"])

    events_path = network.directory / "publisher.jsonl"
    options = ["--profile", network.directory / "venue.toml", "--feed", "feed-0", "--events", events_path]
    options += ["--input", f"udp://{network.host}:7990", "--spool-dir", network.directory / "spool"]
    network.start_process("publisher", "publish", *options)
    wait_until(lambda: any(e["last_sequence"] == 99 for e in read_events(events_path, "saved")), "the spool is saved")
    assert network.stop_process("publisher") == 0
    assert replay_numbers(network) == expand_runs(expected["all_runs"])

    # Only 7e57dec has extended a deletion to packets that no archive knew of.
    command = ["delete", "--config", network.config_path, "--feed", "feed-0"]
    result = run_feedrelay(*command, "--resume", "--yes")
    assert result.stdout.endswith("deleted\n" if sample_name == "history-v3" else "is withheld\n")
    run_feedrelay(*command, "--release", "--yes")
    assert replay_numbers(network) == expand_runs(expected["all_runs"])


def test_a_link_of_release_0_3_0_to_an_outdated_position_keeps_its_parent_in_the_chain(network):
    """record_stale_link_sample.py describes the sample."""
    start_stored_network(network, "stale-link-v4")
    options = ["--profile", network.directory / "holder.toml", "--feed", "feed-0", "--output", "-"]
    for index, mode in enumerate([[], ["--follow", "--to", "now-10s"]]):
        events_path = network.directory / f"replay-{index}.jsonl"
        result = run_feedrelay("replay", *options, *mode, "--events", events_path)
        assert [int(line.split()[1]) for line in result.stdout.splitlines()] == list(range(150))
        assert [event["aired"] for event in read_events(events_path, "started")] == [True, True]

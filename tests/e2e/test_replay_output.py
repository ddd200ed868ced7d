"""The output file and the last event of a replay that does not finish."""

import signal

from local_network import read_events, wait_until
from test_archive import Recording


def test_an_interrupted_replay_without_packets_leaves_an_existing_file(network):
    recording = Recording(network)
    recording.output_path.write_bytes(b"an earlier clip")
    options = ["--profile", recording.holder, "--feed", "feed-0", "--timeout", 600]
    network.start_process("replay", "replay", *options, "--output", recording.output_path)
    wait_until(lambda: "replaying" in network.read_log("replay"), "the replay has started")
    assert network.stop_process("replay", signal.SIGINT) == 0
    assert recording.output_path.read_bytes() == b"an earlier clip"


def test_a_replay_whose_output_fails_ends_with_the_event_incomplete(network):
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    recording.send_packets(100)
    recording.wait_until_saved()
    events_path = recording.directory / "replay.jsonl"
    recording.run_replay("--output", "/dev/full", "--events", events_path, expected_status=1)
    last_event = read_events(events_path)[-1]
    assert last_event["event"] == "incomplete" and "No space left" in last_event["problems"][0]

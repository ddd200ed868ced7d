"""Saving, repair, replay and deletion, with real processes and disks."""

import json
import random
import shutil
import signal
import socket
import subprocess
import time

import pytest
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until

ARCHIVES = ["archive-east", "archive-west"]
INGESTS = ["ingest-1", "ingest-2"]


class Recording:
    """A publisher of feed-0 with a UDP input, and the payloads that it was given."""

    def __init__(self, network):
        self.network = network
        self.directory = network.directory
        self.venue = network.grant_profile("venue", "--venue", "stadium")
        self.holder = network.grant_profile("holder", "--region", "west", "--feeds", "*")
        self.input_address = (network.host, 7990)
        self.events_path = self.directory / "publisher.jsonl"
        self.output_path = self.directory / "replay.bin"
        self.payloads = []

    def start_publisher(self, expected_event="ready"):
        event_count = len(read_events(self.events_path, expected_event))
        options = ["--profile", self.venue, "--feed", "feed-0", "--events", self.events_path]
        options += ["--input", "udp://%s:%d" % self.input_address, "--spool-dir", self.directory / "spool"]
        self.network.start_process("publisher", "publish", *options)
        wait_until(lambda: read_events(self.events_path, expected_event)[event_count:], f"the feed is {expected_event}")

    def send_packets(self, count):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for _ in range(count):
                self.payloads.append(random.randbytes(1316))
                sender.sendto(self.payloads[-1], self.input_address)
                time.sleep(0.001)

    def count_saved_packets(self):
        events = read_events(self.events_path, "saved")
        return len({(e["epoch"], n) for e in events for n in range(e["first_sequence"], e["last_sequence"] + 1)})

    def wait_until_saved(self):
        wait_until(lambda: self.count_saved_packets() == len(self.payloads), "every packet is saved")

    def get_status(self, name):
        return json.loads(self.network.fetch_admin_page(name, "/status"))["archive"]

    def run_replay(self, *options, expected_status=0):
        arguments = ["--profile", self.holder, "--feed", "feed-0", *options]
        return run_feedrelay("replay", *arguments, expected_status=expected_status)

    def replay_bytes(self, *options, expected_status=0):
        self.run_replay("--output", self.output_path, *options, expected_status=expected_status)
        return self.output_path.read_bytes()


@pytest.fixture
def recording(network):
    """Has 500 saved packets."""
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    recording.send_packets(500)
    recording.wait_until_saved()
    return recording


@pytest.fixture
def recording_without_ingests(network):
    """Has a publisher that no ingest has accepted, and no packets."""
    recording = Recording(network)
    network.start_nodes(*(name for name in network.get_nodes() if name not in INGESTS))
    recording.start_publisher(expected_event="queued")
    return recording


def test_saves_a_network_input_before_and_after_its_first_acceptance(network, recording_without_ingests):
    recording = recording_without_ingests
    recording.send_packets(300)
    recording.wait_until_saved()
    assert recording.replay_bytes() == b"".join(recording.payloads)
    assert not read_events(recording.events_path, "ready")
    recording.send_packets(300)
    network.start_nodes(*INGESTS)
    wait_until(lambda: read_events(recording.events_path, "ready"), "the feed is ready")
    recording.send_packets(300)
    recording.wait_until_saved()
    assert recording.replay_bytes() == b"".join(recording.payloads)


def test_an_unaccepted_publisher_finishes_saving_after_sigterm(network, recording_without_ingests):
    recording = recording_without_ingests
    recording.send_packets(300)
    assert network.stop_process("publisher") == 0
    assert recording.count_saved_packets() == 300
    assert recording.replay_bytes() == b"".join(recording.payloads)


def test_an_unaccepted_publishers_spool_is_saved_by_its_successor(network):
    recording = Recording(network)
    recording.start_publisher(expected_event="queued")
    recording.send_packets(300)
    assert network.stop_process("publisher") == 0
    network.start_nodes(*ARCHIVES)
    recording.start_publisher(expected_event="queued")
    recording.wait_until_saved()
    assert recording.replay_bytes() == b"".join(recording.payloads)


def test_replays_time_and_sequence_ranges(recording):
    time.sleep(0.5)
    boundary = time.time()
    time.sleep(0.1)
    recording.send_packets(300)
    recording.wait_until_saved()
    payloads = recording.payloads
    assert recording.replay_bytes() == b"".join(payloads)
    assert recording.replay_bytes("--from", boundary, "--to", "now") == b"".join(payloads[500:])
    assert recording.replay_bytes("--from", "2020-01-01T02:00:00+02:00", "--to", boundary) == b"".join(payloads[:500])
    assert recording.replay_bytes("--first-sequence", 7, "--last-sequence", 9) == b"".join(payloads[7:10])
    row = run_feedrelay("replay", "--profile", recording.holder, "--list").stdout.splitlines()[1].split()
    assert row[0] == "feed-0" and row[4:] == ["0", "799", "0", "recording"]


def test_a_killed_publishers_spool_is_saved_by_its_successor(network, recording):
    for name in ARCHIVES:
        network.stop_process(name, signal.SIGKILL)
    recording.send_packets(500)
    time.sleep(3)  # Their slots pass, so only the spool has them.
    network.stop_process("publisher", signal.SIGKILL)
    recording.start_publisher()
    recording.send_packets(100)
    assert recording.count_saved_packets() == 500
    network.start_nodes(*ARCHIVES)
    recording.wait_until_saved()
    assert recording.replay_bytes() == b"".join(recording.payloads)
    recording.run_replay("--output", recording.output_path, "--first-sequence", 0, expected_status=2)
    assert network.stop_process("publisher") == 0
    assert [path.name for path in (recording.directory / "spool").rglob("*") if path.is_file()] == ["links.v1"]


def test_a_running_publisher_saves_the_spool_of_the_one_that_it_replaced(network, recording):
    for name in ARCHIVES:
        network.stop_process(name, signal.SIGKILL)
    recording.send_packets(500)
    time.sleep(3)  # Their slots pass, so only the spool has them.
    network.processes["frozen"] = network.processes.pop("publisher")
    network.processes["frozen"].send_signal(signal.SIGSTOP)  # It keeps its spool locked.
    recording.input_address = (network.host, 7992)
    recording.start_publisher()
    network.stop_process("frozen", signal.SIGKILL)
    network.start_nodes(*ARCHIVES)
    recording.wait_until_saved()
    assert recording.replay_bytes() == b"".join(recording.payloads)


@pytest.mark.parametrize(
    "spool_gb, expected_status, expected_message", [(1, 0, "are not saved yet"), (0.001, 1, "of them are lost")]
)
def test_a_publisher_fails_unless_its_spool_holds_the_unsaved_packets(
    network, tmp_path, spool_gb, expected_status, expected_message
):
    network.start_nodes("ingest-1")
    (tmp_path / "input").write_bytes(bytes(3_000_000))
    options = ["--profile", network.grant_profile("venue", "--venue", "stadium"), "--feed", "feed-0"]
    options += ["--input", tmp_path / "input", "--spool-dir", tmp_path / "spool", "--spool-gb", spool_gb]
    assert expected_message in run_feedrelay("publish", *options, expected_status=expected_status).stderr


def test_an_interrupted_replay_exits_with_status_0_and_renames_its_file(network, recording):
    for name in ARCHIVES:
        network.stop_process(name, signal.SIGKILL)
    events_path = recording.directory / "replay.jsonl"
    options = ["--profile", recording.holder, "--feed", "feed-0", "--events", events_path, "--timeout", 600]
    network.start_process("replay", "replay", *options, "--output", recording.output_path)
    wait_until(lambda: "replaying" in network.read_log("replay"), "the replay has started")
    assert network.stop_process("replay", signal.SIGINT) == 0
    partial_path = recording.directory / "replay.bin.partial"
    assert partial_path.exists() and not recording.output_path.exists()
    assert [(e["event"], e["output"]) for e in read_events(events_path)] == [("incomplete", str(partial_path))]


def test_an_interrupted_replay_to_a_blocked_pipe_exits_with_status_0(recording):
    events_path = recording.directory / "replay.jsonl"
    command = [FEEDRELAY, "replay", "--profile", recording.holder, "--feed", "feed-0", "--events", events_path]
    with subprocess.Popen([*command, "--output", "-"], stdout=subprocess.PIPE) as replay:
        replay.stdout.read(1)
        replay.terminate()
        assert replay.wait(timeout=30) == 0
    assert read_events(events_path)[-1]["event"] == "incomplete"


def test_rebuilds_a_wiped_disk_and_repairs_a_damaged_one(network, recording):
    network.stop_process("publisher")
    for name in ARCHIVES:
        network.stop_process(name, signal.SIGKILL)
        data_directory = recording.directory / f"{name}.data"
        if name == "archive-east":
            shutil.rmtree(data_directory)
        else:
            with open(next(data_directory.glob("*.log")), "r+b") as segment:
                segment.seek(200_000)
                segment.write(bytes(10_000))
        network.start_nodes(name)
        wait_until(lambda: recording.get_status(name)["caught_up"], f"{name} has caught up")
        assert recording.get_status(name)["fetched_packets"] > 0
    network.stop_process("archive-east")
    assert recording.replay_bytes() == b"".join(recording.payloads)


def test_a_restarted_archive_alone_serves_but_does_not_vouch(network, recording):
    for name in ARCHIVES:
        network.stop_process(name, signal.SIGKILL)
    assert "no archive is reachable" in recording.run_replay("--list", "--timeout", 1, expected_status=4).stderr
    network.start_nodes("archive-west")
    assert recording.replay_bytes("--timeout", 4, expected_status=4) == b"".join(recording.payloads)


def test_deleted_packets_are_a_gap_and_stay_deleted(network, recording):
    command = ["delete", "--config", network.config_path, "--feed", "feed-0"]
    run_feedrelay(*command, "--yes", expected_status=2)
    command += ["--first-sequence", 100, "--last-sequence", 199]
    assert "nothing was deleted" in run_feedrelay(*command).stdout
    assert recording.replay_bytes() == b"".join(recording.payloads)
    run_feedrelay(*command, "--yes")
    for name in ARCHIVES:
        network.stop_process(name, signal.SIGKILL)
    network.start_nodes(*ARCHIVES)
    events_path = recording.directory / "replay.jsonl"
    replayed = recording.replay_bytes("--events", events_path, expected_status=4)
    assert replayed == b"".join(recording.payloads[:100] + recording.payloads[200:])
    assert [(gap["first_sequence"], gap["last_sequence"]) for gap in read_events(events_path, "gap")] == [(100, 199)]


def test_prune_deletes_only_what_is_older_than_the_retention_period(network, recording):
    command = ["prune", "--config", network.config_path, "--keep-days"]
    run_feedrelay(*command, 0, "--yes", expected_status=2)
    assert "nothing is older" in run_feedrelay(*command, 1, "--yes").stdout
    boundary_time = time.time() + 2
    time.sleep(6)
    recording.send_packets(100)
    recording.wait_until_saved()

    def prune(*options):
        return run_feedrelay(*command, (time.time() - boundary_time) / 86400, *options).stdout

    assert "nothing was deleted" in prune()
    assert "nothing is older" in prune("--feeds", "other-*", "--yes")
    assert recording.replay_bytes() == b"".join(recording.payloads)
    assert "feed-0" in prune("--yes")
    assert recording.replay_bytes() == b"".join(recording.payloads[500:])
    assert "nothing is older" in prune("--yes")


def test_a_spool_that_returns_after_a_deletion_is_withheld_until_the_deletion_is_resumed(network, recording):
    command = ["delete", "--config", network.config_path, "--feed", "feed-0"]
    for name in network.get_nodes():
        network.stop_process(name, signal.SIGKILL)
    times = []
    for _ in range(3):
        time.sleep(0.1)
        times.append(time.time())
        recording.send_packets(100)
    time.sleep(0.5)
    network.stop_process("publisher", signal.SIGKILL)
    network.start_nodes()
    result = run_feedrelay(*command, "--from", times[1], "--to", times[2], "--yes", expected_status=4)
    assert "no recorded end" in result.stderr

    recording.start_publisher()
    recording.wait_until_saved()
    kept_bytes = b"".join(recording.payloads[:600] + recording.payloads[700:])
    events_path = network.directory / "replay.jsonl"
    assert recording.replay_bytes("--events", events_path, expected_status=4) == kept_bytes
    assert [(e["first_sequence"], e["last_sequence"]) for e in read_events(events_path, "deletion_pending")] == [
        (600, 699)
    ]
    listing_path = network.directory / "listing.jsonl"
    recording.run_replay("--list", "--events", listing_path)
    assert len(read_events(listing_path, "deletion_pending")) == 1 and not read_events(listing_path, "gap")
    wait_until(lambda: "deletion_pending" in network.read_log(ARCHIVES[0]), "an archive raises its alarm")
    run_feedrelay(*command, "--resume", "--release", expected_status=2)
    assert run_feedrelay(*command, "--resume").stdout.splitlines()[1].split()[4:6] == ["600", "699"]
    assert run_feedrelay(*command, "--resume", "--yes").stdout.endswith("deleted\n")
    assert "no packet of feed feed-0 is withheld" in run_feedrelay(*command, "--release", "--yes").stdout
    assert recording.replay_bytes(expected_status=4) == kept_bytes


def test_deleting_needs_the_authority_and_no_archives_key(network, recording):
    command = ["delete", "--config", network.config_path, "--feed", "feed-0", "--last-sequence", 99, "--yes"]
    authority_path = (network.directory / "authority.toml").rename(network.directory / "moved.toml")
    assert "authority" in run_feedrelay(*command, expected_status=2).stderr
    authority_path.rename(network.directory / "authority.toml")
    # The running gateways write beside their keys, so the directory cannot be removed.
    for path in [*(network.directory / "keys").glob("*.toml")]:
        path.unlink()
    assert not any(path.is_file() for path in (network.directory / "keys").iterdir())
    run_feedrelay(*command)
    assert recording.replay_bytes() == b"".join(recording.payloads[100:])


def test_archives_on_one_disk_are_one_copy_unless_all_addresses_are_loopback(network):
    # The edge is never started, and neither archives nor publishers send to an edge.
    network.edit_config(f"{network.host}:7302", "192.0.2.1:7302")
    recording = Recording(network)
    network.start_nodes(*ARCHIVES)
    recording.start_publisher(expected_event="queued")
    recording.send_packets(100)
    wait_until(lambda: "same disk" in network.read_log("archive-east"), "the archive raises an alarm")
    wait_until(lambda: read_events(recording.events_path, "alarm"), "saving lags")
    assert all(recording.get_status(name)["fetched_packets"] == 100 for name in ARCHIVES)
    assert recording.count_saved_packets() == 0
    network.edit_config("192.0.2.1", network.host)
    for name in ARCHIVES:
        network.processes[name].send_signal(signal.SIGHUP)
    recording.wait_until_saved()


def test_paces_a_network_output_and_fills_a_pipe(network, recording):
    command = [FEEDRELAY, "replay", "--profile", recording.holder, "--feed", "feed-0", "--output"]
    assert subprocess.run([*command, "-"], capture_output=True, check=True).stdout == b"".join(recording.payloads)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        receiver.bind((network.host, 7991))
        receiver.settimeout(30)
        start_time = time.monotonic()
        replay = network.start_process("replay", *command[1:], f"udp://{network.host}:7991")
        assert [receiver.recv(2000) for _ in recording.payloads] == recording.payloads
        assert time.monotonic() - start_time > 0.45
    assert replay.wait(timeout=30) == 0


def test_reports_refusals_and_failed_outputs(network, recording):
    viewer = network.grant_profile("viewer", "--region", "west", "--feeds", "*", "--no-replay")
    options = ["--feed", "feed-0", "--output", recording.output_path]
    assert "does not allow" in run_feedrelay("replay", "--profile", viewer, *options, expected_status=3).stderr
    assert "No space left" in recording.run_replay("--output", "/dev/full", expected_status=1).stderr
    command = ["archive", "--config", network.config_path, "--node", "archive-east"]
    result = run_feedrelay(*command, "--data-dir", recording.directory / "archive-west.data", expected_status=2)
    assert "another process" in result.stderr


def test_does_not_overwrite_the_profile_or_the_events_file(network):
    recording = Recording(network)
    profile = recording.holder.read_text()
    assert "--profile" in recording.run_replay("--output", recording.holder, expected_status=2).stderr
    assert recording.holder.read_text() == profile
    options = ["--output", recording.output_path, "--events", f"{recording.directory}/./replay.bin"]
    assert "--events" in recording.run_replay(*options, expected_status=2).stderr


@pytest.mark.parametrize(
    "options",
    [
        ["--from", "2027-06-11T18:00:00"],
        ["--from", "1800000000000"],
        ["--from", "now", "--to", "now-1h"],
        ["--first-sequence", "-1"],
        ["--timeout", "nan"],
        ["--epoch", "18446744073709551616"],
    ],
)
def test_names_the_invalid_option(network, options):
    assert options[0] in Recording(network).run_replay("--list", *options, expected_status=2).stderr

"""A whole network's files, as commits 2641e3d (network-v1) and 13a1e45 (network-v2) wrote them, still work.

Never change the samples. Their certificates expire in 2126 or later. The archives saved packets 0 to 99 of one epoch,
of which 0 to 9 were then deleted, and packets 100 to 149 are only in the spool of a killed publisher. The grant of
revoked.toml is revoked in network.toml.
"""

import shutil
import socket

import pytest
from live_feed import Subscription
from local_network import REPOSITORY, read_events, run_feedrelay, wait_until

SAMPLES_DIRECTORY = REPOSITORY / "tests/archive/samples"
INPUT_PORT = 7990


def make_payloads(begin, end):
    return [b"packet %08d\n" % index for index in range(begin, end)]


def replay_feed(network, profile_name="holder.toml", expected_status=0):
    output_path = network.directory / "replay.bin"
    options = ["--profile", network.directory / profile_name, "--feed", "feed-0", "--output", output_path]
    run_feedrelay("replay", *options, expected_status=expected_status)
    return output_path.read_bytes().splitlines(keepends=True) if output_path.exists() else []


def start_stored_network(network, sample_name):
    shutil.rmtree(network.directory)
    shutil.copytree(SAMPLES_DIRECTORY / sample_name, network.directory)
    for path in network.directory.glob("*.toml"):
        path.write_text(path.read_text().replace("127.0.0.1", network.host))
    network.start_nodes()


@pytest.fixture(params=["network-v1", "network-v2"])
def stored_network(network, request):
    start_stored_network(network, request.param)
    return network


def test_the_stored_recording_spool_keys_and_profiles_work(stored_network):
    network, directory = stored_network, stored_network.directory
    assert replay_feed(network, "revoked.toml", expected_status=3) == []
    assert replay_feed(network) == make_payloads(10, 100)

    events_path = directory / "publisher.jsonl"
    options = ["--profile", directory / "venue.toml", "--feed", "feed-0", "--events", events_path]
    options += ["--input", f"udp://{network.host}:{INPUT_PORT}", "--spool-dir", directory / "spool"]
    network.start_process("publisher", "publish", *options)
    wait_until(lambda: read_events(events_path, "ready"), "the feed is ready")
    wait_until(lambda: any(e["last_sequence"] == 149 for e in read_events(events_path, "saved")), "the spool is saved")
    assert replay_feed(network) == make_payloads(10, 150)

    network.grant_profile("new", "--region", "west", "--feeds", "*", "--not-before", "0")
    run_feedrelay("delete", "--config", network.config_path, "--feed", "feed-0", "--last-sequence", 19, "--yes")
    for name in ("archive-east", "archive-west"):
        network.stop_process(name)
    network.start_nodes("archive-east", "archive-west")
    assert replay_feed(network, "new.toml") == make_payloads(20, 150)

    subscription = Subscription(network, "subscriber", profile_path=directory / "holder.toml").start_subscriber()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:

        def send_packet_and_check_output():
            sender.sendto(b"%01316d" % 7, (network.host, INPUT_PORT))
            return 7 in subscription.read_numbers()

        wait_until(send_packet_and_check_output, "a live packet is released")


def test_a_stored_profile_follows_an_amendment_and_an_import(stored_network):
    network = stored_network
    run_feedrelay("amend", "--config", network.config_path, "holder", "--feeds", "feed-1")
    assert replay_feed(network, expected_status=3) == []
    csv_path = network.directory / "rights.csv"
    csv_path.write_text("name,region,feeds,not-before\nholder,west,feed-0,0\n")
    options = ["--config", network.config_path, "--import", csv_path, "--output-dir", network.directory / "profiles"]
    assert "0 issued, 1 amended" in run_feedrelay("grant", *options).stdout
    assert replay_feed(network) == make_payloads(10, 100)


def test_grants_and_check_flag_a_grant_without_a_region_or_venue(network):
    network.grant_profile("new", "--region", "west", "--feeds", "*")
    result = run_feedrelay("grants", "--config", network.config_path)
    assert "region=*" not in result.stdout and result.stderr == ""
    directory = SAMPLES_DIRECTORY / "network-v1"
    result = run_feedrelay("grants", "--config", directory / "network.toml")
    assert "region=* venue=*" in next(line for line in result.stdout.splitlines() if line.startswith("holder "))
    assert "of holder is valid in every region and venue" in result.stderr and "of revoked" not in result.stderr
    assert "every region and venue" in run_feedrelay("check", "--profile", directory / "holder.toml").stderr

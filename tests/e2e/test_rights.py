"""What a grant covers, and the revocation and suspension of grants and node keys on a running network."""

import os
import re
import resource
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from datetime import datetime, timezone

import pytest
from live_feed import INPUT_PORT, PACKET_BYTES, Subscription
from local_network import FEEDRELAY, REPOSITORY, describe_profile, read_events, run_feedrelay, wait_until

HOLDER_OPTIONS = ("--region", "west", "--feeds", "*")


def change_state(network, command, target, expected_status=0):
    return run_feedrelay(command, "--config", network.config_path, target, expected_status=expected_status)


def list_states(network):
    """Returns the sorted (name, state) pairs of the clients."""
    rows = [line.split() for line in run_feedrelay("grants", "--config", network.config_path).stdout.splitlines()[1:]]
    return sorted((row[0], row[2]) for row in rows if row[4] != "node")


def copy_operator_directory(network, tmp_path):
    """Returns the network.toml of a copy, whose changes no node can read.

    The copy has only the operator's files. Running nodes create and rename their own at any time.
    """
    for pattern in ("*.toml", "keys/*.toml", "grants/*"):
        for path in network.directory.glob(pattern):
            destination = tmp_path / "operator" / path.relative_to(network.directory)
            destination.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, destination)
    return tmp_path / "operator/network.toml"


def start_publisher(network, profile_path, feed="feed-0"):
    """Returns the path of its events."""
    events_path = network.directory / "publisher.jsonl"
    options = ["--input", f"udp://{network.host}:{INPUT_PORT}", "--spool-dir", network.directory / "spool"]
    network.start_process(
        "publisher", "publish", "--profile", profile_path, "--feed", feed, "--events", events_path, *options
    )
    return events_path


def add_node(network, name, role, region, port, extra_lines=""):
    with open(network.config_path, "a") as config:
        config.write(f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nregion = "{region}"\n{extra_lines}')
        config.write(f'addresses = ["{network.host}:{port}"]\nadmin_address = "{network.host}:{port}"\n')
    run_feedrelay("init", network.directory)


def redirect_profile(profile_path, key, node):
    """Replaces the profile's tables `key` by one for `node`."""
    text = re.sub(rf"\[\[{key}\]\]\n.*\n.*\n", "", profile_path.read_text())
    profile_path.write_text(f'{text}[[{key}]]\nname = "{node["name"]}"\naddresses = ["{node["addresses"][0]}"]\n')


def test_holder_is_refused_in_another_region(network):
    add_node(network, "edge-east", "edge", "east", 7303)
    profile_path = network.grant_profile("holder", "--region", "east", "--feeds", "*")
    redirect_profile(profile_path, "gateways", network.get_nodes()["gateway-west"])
    network.start_nodes("gateway-west", "edge-1")
    subscription = Subscription(network, "foreign", profile_path=profile_path).start_subscriber()
    assert subscription.wait_for_refusal() == "wrong_region"


def test_pattern_does_not_cover_a_later_feed_of_another_venue(network):
    profile_path = network.grant_profile("venue", "--venue", "stadium", "--feeds", "feed-*")
    add_node(network, "ingest-arena", "ingest", "east", 7103, 'venue = "arena"\n')
    with open(network.config_path, "a") as config:
        config.write('[[feeds]]\nname = "feed-1"\nvenue = "arena"\nbitrate_mbps = 5\n')
    redirect_profile(profile_path, "ingests", network.get_nodes()["ingest-arena"])
    network.start_nodes("ingest-arena")
    events_path = start_publisher(network, profile_path, "feed-1")
    assert network.processes["publisher"].wait(timeout=30) == 3
    assert read_events(events_path, "refused")[-1]["reason"] == "wrong_venue"


def test_clients_wait_for_the_start_of_their_rights(network):
    network.start_nodes()
    start_time = time.time() + 3
    start_option = ("--not-before", datetime.fromtimestamp(start_time, timezone.utc).isoformat())
    holder_path = network.grant_profile("holder", *HOLDER_OPTIONS, *start_option)
    publisher_events_path = start_publisher(
        network, network.grant_profile("venue", "--venue", "stadium", *start_option)
    )
    subscription = Subscription(network, "early", profile_path=holder_path).start_subscriber()
    for events_path in (publisher_events_path, subscription.events_path):
        wait_until(lambda: read_events(events_path, "accepted"), f"{events_path.name} has an acceptance")
        assert time.time() >= start_time
        assert "grant_not_started" in {event["reason"] for event in read_events(events_path, "refused")}


def test_new_grant_is_live_at_once_and_replays_only_what_follows_it(network, live_feed):
    def replay_numbers(profile_path):
        output_path = network.directory / "replay.bin"
        run_feedrelay("replay", "--profile", profile_path, "--feed", "feed-0", "--output", output_path)
        data = output_path.read_bytes()
        return [int(data[start : start + PACKET_BYTES]) for start in range(0, len(data), PACKET_BYTES)]

    network.start_nodes()
    live_feed.start()
    live_feed.wait_for_packets(100)
    last_earlier_number = live_feed.read_numbers()[-1]
    subscription = Subscription(network, "new").start_subscriber()
    subscription.wait_for_packets(500)
    assert read_events(subscription.events_path, "refused") == []
    assert replay_numbers(subscription.profile_path)[0] > last_earlier_number
    assert replay_numbers(network.grant_profile("all", *HOLDER_OPTIONS, "--not-before", "0"))[0] < last_earlier_number


def test_suspension_reaches_every_node_without_a_file_and_outlasts_restarts(network, live_feed, tmp_path):
    profile_path = network.grant_profile("debtor", *HOLDER_OPTIONS)
    operator_config_path = copy_operator_directory(network, tmp_path)
    network.start_nodes()
    live_feed.start()
    debtor = Subscription(network, "debtor", profile_path=profile_path).start_subscriber()
    debtor.wait_for_packets(1)
    run_feedrelay("suspend", "--config", operator_config_path, "debtor")
    assert debtor.wait_for_refusal() == "certificate_revoked"
    live_feed.wait_for_packets(100)
    live_feed.assert_complete()

    for name in network.get_nodes():
        wait_until((network.directory / f"keys/{name}.toml.revocations").exists, f"{name} has stored the suspension")
    for name in network.get_nodes():
        network.stop_process(name, signal.SIGKILL)
    network.start_nodes()
    retry = Subscription(network, "retry", profile_path=profile_path).start_subscriber()
    assert retry.wait_for_refusal() == "certificate_revoked"
    run_feedrelay("resume", "--config", operator_config_path, "debtor")
    Subscription(network, "resumed", profile_path=profile_path).start_subscriber().wait_for_packets(1)


def test_node_that_was_down_learns_of_a_revocation_from_its_peers(network, tmp_path):
    profile_path = network.grant_profile("holder", *HOLDER_OPTIONS)
    network.start_nodes("ingest-1")
    result = run_feedrelay("revoke", "--config", copy_operator_directory(network, tmp_path), "holder")
    assert "gateway-west" in result.stderr
    network.start_nodes("gateway-east", "gateway-west")
    wait_until((network.directory / "keys/gateway-west.toml.revocations").exists, "gateway-west knows of it")
    assert Subscription(network, "late", profile_path=profile_path).start_subscriber().wait_for_refusal() == (
        "certificate_revoked"
    )


def test_feed_continues_without_revoked_nodes_and_the_archive_gets_nothing(network, live_feed, tmp_path):
    operator_config_path = copy_operator_directory(network, tmp_path)
    revoked_names = ["archive-west", "ingest-1", "edge-1"]
    network.start_nodes(*(network.get_nodes().keys() - revoked_names))
    for name in revoked_names:
        run_feedrelay("revoke", "--config", operator_config_path, name)
    network.start_nodes(*revoked_names)
    live_feed.start()
    live_feed.wait_for_packets(500)
    live_feed.assert_complete()

    def count_stored_packets(name):
        # A running archive renames temporary files between the listing and the read.
        network.stop_process(name, signal.SIGKILL)
        paths = [path for path in (network.directory / f"{name}.data").rglob("*") if path.is_file()]
        return sum(path.read_bytes().count(b"0" * (PACKET_BYTES - 8)) for path in paths)

    assert count_stored_packets("archive-east") >= 500
    assert count_stored_packets("archive-west") == 0
    entries = tomllib.loads((network.directory / "venue.toml.revocations").read_text())["revocations"]
    assert sum("serial" in entry for entry in entries) == len(revoked_names)
    assert sorted(entry["name"] for entry in entries if "name" in entry) == sorted(revoked_names)


def test_new_profile_refuses_a_revoked_node_without_hearing_from_another(network, tmp_path):
    operator_config_path = copy_operator_directory(network, tmp_path)
    run_feedrelay("revoke", "--config", operator_config_path, "ingest-1")
    profile_path = network.directory / "venue.toml"
    options = ["--name", "venue", "--venue", "stadium", "--output", profile_path]
    run_feedrelay("grant", "--config", operator_config_path, *options)
    network.start_nodes("ingest-1")
    events_path = start_publisher(network, profile_path)
    assert wait_until(lambda: read_events(events_path), "there is a verdict")[0]["reason"] == "ingest_unreachable"
    network.start_nodes("ingest-2")
    wait_until(lambda: read_events(events_path, "ready"), "the other ingest accepts the feed")


def format_time_in_days(day_count):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + day_count * 86400))


def test_grants_reports_those_that_expire_and_are_not_renewed(network):
    command = ["grants", "--config", network.config_path, "--expiring-days"]
    expiry = format_time_in_days(3)
    network.grant_profile("sports", *HOLDER_OPTIONS, "--expires", expiry).unlink()
    network.grant_profile("news", *HOLDER_OPTIONS)
    assert run_feedrelay(*command, 2).stdout == ""
    rows = run_feedrelay(*command, 14, expected_status=1).stdout.splitlines()[1:]
    assert [row.split()[0] for row in rows] == ["sports"]
    network.grant_profile("sports", *HOLDER_OPTIONS)
    assert run_feedrelay(*command, 14).stdout == ""


def test_a_grant_that_starts_after_a_break_is_no_renewal(network):
    command = ["grants", "--config", network.config_path, "--expiring-days", 14]
    break_start, break_end = format_time_in_days(3), format_time_in_days(9)
    network.grant_profile("sports", *HOLDER_OPTIONS, "--expires", break_start).unlink()
    network.grant_profile("sports", *HOLDER_OPTIONS, "--not-before", break_end).unlink()
    rows = run_feedrelay(*command, expected_status=1).stdout.splitlines()[1:]
    assert [row.split()[0:3:2] for row in rows] == [["sports", "active"]]
    network.grant_profile("sports", *HOLDER_OPTIONS, "--not-before", break_start, "--expires", break_end)
    assert run_feedrelay(*command).stdout == ""


def test_grants_reports_a_suspended_one_that_expires(network):
    expiry = format_time_in_days(3)
    network.grant_profile("sports", *HOLDER_OPTIONS, "--expires", expiry)
    change_state(network, "suspend", "sports")
    result = run_feedrelay("grants", "--config", network.config_path, "--expiring-days", 14, expected_status=1)
    assert [row.split()[0:3:2] for row in result.stdout.splitlines()[1:]] == [["sports", "suspended"]]


def test_grants_are_listed_and_changed_by_name(network):
    for name in ("first", "second"):
        arguments = ["--config", network.config_path, "--output", network.directory / f"{name}.toml"]
        run_feedrelay("grant", *arguments, "--name", "sports", *HOLDER_OPTIONS)
    network.grant_profile("later", *HOLDER_OPTIONS, "--not-before", str(round(time.time()) + 3600))
    assert list_states(network) == [("later", "pending"), ("sports", "active"), ("sports", "active")]
    change_state(network, "suspend", "sports")
    assert list_states(network)[1:] == [("sports", "suspended")] * 2
    change_state(network, "revoke", describe_profile(network.directory / "first.toml")["serial"])
    change_state(network, "resume", "sports")
    assert list_states(network)[1:] == [("sports", "active"), ("sports", "revoked")]


@pytest.mark.parametrize(
    "command, target, expected_message",
    [
        ("revoke", "Holder", "lists no name or serial"),
        ("suspend", "edge-2", "can only be revoked"),
        ("revoke", "edge-1", "both a node and a client"),
    ],
)
def test_unclear_target_changes_nothing(network, command, target, expected_message):
    for name in ("holder", "edge-1"):
        network.grant_profile(name, *HOLDER_OPTIONS)
    old_text = network.config_path.read_text()
    assert expected_message in change_state(network, command, target, expected_status=2).stderr
    assert network.config_path.read_text() == old_text


def test_unsigned_entry_is_signed_by_the_next_command_and_an_altered_one_is_rejected(network):
    serial = describe_profile(network.grant_profile("holder", *HOLDER_OPTIONS))["serial"]
    with open(network.config_path, "a") as config:
        config.write(f'[[revocations]]\nserial = "{serial}"\n')
    check_arguments = ["check", "--config", network.config_path, "--node", "edge-1"]
    assert "unsigned revocation" in run_feedrelay(*check_arguments).stderr
    assert "final" in change_state(network, "resume", "holder", expected_status=2).stderr
    change_state(network, "revoke", "edge-2")
    assert run_feedrelay(*check_arguments).stderr == ""
    network.edit_config('state = "revoked"', 'state = "resumed"')
    assert "not signed by this network's authority" in run_feedrelay(*check_arguments, expected_status=2).stderr


def test_files_of_the_first_grant_format_still_work(network, live_feed):
    shutil.rmtree(network.directory)
    shutil.copytree(REPOSITORY / "tests/e2e/samples/version-1", network.directory)
    for path in network.directory.glob("*.toml"):
        path.write_text(path.read_text().replace("127.0.0.1", network.host))
    assert list_states(network) == [("former", "revoked"), ("holder", "active"), ("venue", "active")]
    network.start_nodes()
    publisher_events_path = start_publisher(network, network.directory / "venue.toml")
    threading.Thread(target=live_feed.send_packets, daemon=True).start()
    holder, former = (
        Subscription(network, name, profile_path=network.directory / f"{name}.toml").start_subscriber()
        for name in ("holder", "former")
    )
    assert former.wait_for_refusal() == "certificate_revoked"
    holder.wait_for_packets(1)
    wait_until(lambda: read_events(publisher_events_path, "saved"), "a packet is saved")
    replay_path = network.directory / "replay.bin"
    options = ["--feed", "feed-0", "--output", replay_path, "--last-sequence", "0"]
    run_feedrelay("replay", "--profile", holder.profile_path, *options)
    assert replay_path.stat().st_size == PACKET_BYTES
    change_state(network, "revoke", "holder")
    assert holder.wait_for_refusal() == "certificate_revoked"


def test_crashed_node_dumps_no_core(network, tmp_path):
    def enable_core_dumps():
        limit = resource.getrlimit(resource.RLIMIT_CORE)[1]
        resource.setrlimit(resource.RLIMIT_CORE, (limit, limit))

    process = subprocess.Popen(
        [FEEDRELAY, "relay", "--config", network.config_path, "--node", "edge-1"],
        cwd=tmp_path,
        preexec_fn=enable_core_dumps,
    )
    network.processes["edge-1"] = process
    wait_until(lambda: network.fetch_admin_page("edge-1", "/metrics"), "edge-1 serves metrics")
    process.send_signal(signal.SIGABRT)
    assert os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT).si_code == os.CLD_KILLED

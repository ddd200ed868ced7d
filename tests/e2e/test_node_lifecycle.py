"""A node starts with what `check` accepts, refuses no client by stale entries, and stops in time in any state."""

import contextlib
import fcntl
import json
import os
import signal
import socket
import subprocess
import time

import pytest
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until


def set_node_key(network, name, key, value):
    network.edit_config(f'name = "{name}"\n', f'name = "{name}"\n{key} = {json.dumps(value)}\n')


def find_unused_udp_port():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("0.0.0.0", 0))
        return probe.getsockname()[1]


def test_a_node_starts_with_listen_addresses_that_a_wildcard_covers(network):
    port = find_unused_udp_port()
    addresses = [f"{network.host}:{port}", f"0.0.0.0:{port}"]
    with contextlib.suppress(OSError), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM):
        addresses.append(f"[::]:{port}")
    set_node_key(network, "gateway-east", "listen_addresses", addresses)
    run_feedrelay("check", "--config", network.config_path)
    network.start_nodes("gateway-east")


def test_check_refuses_an_archive_that_cannot_bind_both_of_its_ports(network):
    set_node_key(network, "archive-east", "listen_addresses", ["0.0.0.0:7999"])
    set_node_key(network, "archive-east", "bulk_listen_addresses", [f"{network.host}:7999"])
    assert "cannot bind both" in run_feedrelay("check", "--config", network.config_path, expected_status=2).stderr
    run_feedrelay("check", "--config", network.config_path, "--node", "archive-west")


def test_a_host_name_without_an_address_lets_the_unit_restart_a_node(network):
    """The resolver rejects a name with an empty label without sending a query."""
    network.edit_config(network.get_nodes()["edge-2"]["addresses"][0], "edge..invalid:7000")
    options = ["--config", network.config_path, "--node"]
    assert "cannot resolve" in run_feedrelay("relay", *options, "gateway-west", expected_status=1).stderr
    run_feedrelay("archive", *options, "archive-west", "--data-dir", network.directory / "data", expected_status=1)


@pytest.mark.parametrize("change", [["--expires", "now+1h"], ["--add-feeds", "feed-0"]], ids=["expiry", "feed"])
def test_a_publisher_waits_until_its_ingests_have_heard_a_gateway(network, change):
    expiry = int(time.time()) + (2 if change[0] == "--expires" else 3600)
    feeds = "feed-0" if change[0] == "--expires" else "other-*"
    profile_path = network.grant_profile("venue", "--venue", "stadium", "--feeds", feeds, "--expires", expiry)
    stale_text = network.config_path.read_text()
    network.start_nodes("gateway-west")
    run_feedrelay("amend", "--config", network.config_path, "venue", *change)
    network.config_path.write_text(stale_text)
    network.start_nodes("ingest-1", "ingest-2")
    wait_until(lambda: change[0] != "--expires" or time.time() > expiry, "the previous expiry has passed")
    events_path = network.directory / "publisher.jsonl"
    options = ["--profile", profile_path, "--feed", "feed-0", "--input", f"udp://{network.host}:7000"]
    options += ["--spool-dir", network.directory / "spool", "--events", events_path]
    publisher = network.start_process("publisher", "publish", *options)
    wait_until(lambda: read_events(events_path, "queued") or read_events(events_path, "refused"), "it has an answer")
    network.start_nodes("gateway-east")
    wait_until(lambda: publisher.poll() or read_events(events_path, "accepted"), "the publisher has a verdict")
    assert publisher.poll() is None


def test_a_publisher_exits_once_its_ingests_know_that_its_refusal_is_final(network):
    profile_path = network.grant_profile("venue", "--venue", "stadium", "--feeds", "other-*")
    network.start_nodes("ingest-1", "ingest-2")
    events_path = network.directory / "publisher.jsonl"
    options = ["--profile", profile_path, "--feed", "feed-0", "--input", f"udp://{network.host}:7000"]
    options += ["--spool-dir", network.directory / "spool", "--events", events_path]
    publisher = network.start_process("publisher", "publish", *options)
    wait_until(lambda: read_events(events_path, "refused"), "the publisher is refused")
    assert "retry_after_ms" in read_events(events_path, "refused")[0]
    network.start_nodes("gateway-east", "gateway-west")
    assert publisher.wait(30) == 3


def start_subscriber(network, profile_path):
    options = ["--profile", profile_path, "--feed", "feed-0", "--output", f"udp://{network.host}:7000"]
    return network.start_process("subscriber", "subscribe", *options)


def test_a_holder_without_the_feed_exits_after_the_other_region_has_failed(network):
    profile_path = network.grant_profile("tv", "--region", "west", "--feeds", "other-*")
    network.start_nodes("gateway-east", "gateway-west")
    assert start_subscriber(network, profile_path).wait(30) == 3
    network.stop_process("gateway-east", signal.SIGKILL)
    time.sleep(3)  # The lifetime of a confirmation.
    assert start_subscriber(network, profile_path).wait(30) == 3


@pytest.mark.xfail(raises=subprocess.TimeoutExpired, reason="the gateway cannot tell whether it has missed a `resume`")
def test_a_suspended_holder_exits_although_its_gateway_has_never_reached_another_region(network):
    profile_path = network.grant_profile("tv", "--region", "west", "--feeds", "*")
    run_feedrelay("suspend", "--config", network.config_path, "tv")
    network.start_nodes("gateway-west")
    assert start_subscriber(network, profile_path).wait(6) == 3


@pytest.mark.xfail(raises=AssertionError, reason="a gateway does not compare its configuration with those of others")
def test_a_gateway_that_has_missed_a_reload_refuses_no_added_feed_for_good(network):
    profile_path = network.grant_profile("tv", "--region", "west", "--feeds", "*")
    network.edit_config('name = "feed-0"', 'name = "earlier-feed"')
    network.start_nodes("gateway-west")
    network.edit_config('name = "earlier-feed"', 'name = "feed-0"')
    network.start_nodes("gateway-east")
    subscriber = start_subscriber(network, profile_path)
    with contextlib.suppress(subprocess.TimeoutExpired):
        subscriber.wait(10)
    assert subscriber.poll() is None


@pytest.mark.parametrize("signal_count", [1, 2])
def test_a_node_stops_although_nobody_reads_its_log(network, signal_count):
    reader, writer = os.pipe()
    try:
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        command = [FEEDRELAY, "relay", "--config", network.config_path, "--node", "edge-1"]
        process = network.processes["edge-1"] = subprocess.Popen(command, stderr=writer)
        wait_until(lambda: network.fetch_admin_page("edge-1", "/metrics"), "the edge serves metrics")
        for number in [signal.SIGTERM, signal.SIGINT][:signal_count]:
            process.send_signal(number)
            time.sleep(0.2)  # Otherwise two signals are one request.
        assert process.wait(timeout=20) == 0
    finally:
        os.close(reader)
        os.close(writer)

"""Edges that enroll with a join token."""

import json
import signal
import subprocess
import time

import pytest
from dashboard_page import open_dashboard, read_texts
from live_feed import INPUT_PORT, LiveFeed, Subscription
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until

# More than are published during the delay.
FOLLOW_UP_PACKET_COUNT = 700


def create_token(network, *options, count=2, expires="now+1h", file_name="token.toml"):
    """Returns the token's path and its description."""
    path = network.directory / file_name
    options = ["--region", "west", "--count", count, "--expires", expires, "--output", path, "--json", *options]
    return path, json.loads(run_feedrelay("token", "--config", network.config_path, *options).stdout)


def list_join_arguments(network, token_path, index):
    address = f"{network.host}:{7600 + index}"
    return ["relay", "--join", token_path, "--address", address, "--state-dir", network.directory / f"state-{index}"]


def start_edge(network, token_path, index):
    network.start_process(f"joined-{index}", *list_join_arguments(network, token_path, index))


def wait_for_success(*arguments):
    """Returns the output of the first run of feedrelay that exits with status 0."""

    def read_output():
        result = subprocess.run([FEEDRELAY, *map(str, arguments)], capture_output=True, text=True, timeout=60)
        return result.returncode == 0 and result.stdout

    return wait_until(read_output, f"feedrelay {arguments[0]} succeeds")


def fetch_edge_status(network, index):
    return json.loads(wait_for_success("status", f"http://{network.host}:{7600 + index}", "--json"))


def fetch_joined_nodes(network, gateway):
    view = json.loads(network.fetch_admin_page(gateway, "/network"))
    return {node["name"]: node for node in view["nodes"] if node["name"] not in network.get_nodes()}


def wait_for_joined_nodes(network, count):
    """Returns them by name, once the gateways of both regions show them as healthy."""

    def is_listed(gateway):
        nodes = fetch_joined_nodes(network, gateway).values()
        return [node["state"] for node in nodes] == ["healthy"] * count

    for gateway in ("gateway-east", "gateway-west"):
        wait_until(lambda: is_listed(gateway), f"{gateway} shows {count} joined edges")
    return fetch_joined_nodes(network, "gateway-east")


def add_second_gateway(network):
    with open(network.config_path, "a") as config:
        config.write('[[nodes]]\nname = "gateway-west-2"\nrole = "gateway"\nregion = "west"\n')
        config.write(f'addresses = ["{network.host}:7204"]\nadmin_address = "{network.host}:7204"\n')
    run_feedrelay("init", network.directory)


def assert_uninterrupted(*subscriptions):
    expected_counts = [len(subscription.read_numbers()) + FOLLOW_UP_PACKET_COUNT for subscription in subscriptions]
    for subscription, count in zip(subscriptions, expected_counts):
        wait_until(lambda: len(subscription.read_numbers()) >= count, f"{subscription.name} releases more packets")
        subscription.assert_complete()
        assert {event["event"] for event in read_events(subscription.events_path)} <= {"queued", "accepted", "started"}


def test_joined_edges_take_a_surge_and_leave_without_a_missed_packet(network, live_feed):
    # Two edges admit 3 subscriptions of 35 Mbit/s, and four admit 9.
    network.edit_config('role = "edge"', 'role = "edge"\nuplink_mbps = 135')
    add_second_gateway(network)
    network.start_nodes()
    live_feed.start()

    def start_subscriptions(indexes, event):
        started = [Subscription(network, f"surge-{i}").start_subscriber() for i in indexes]
        for subscription in started:
            wait_until(lambda: read_events(subscription.events_path, event), f"{subscription.name} is {event}")
        return started

    early = [live_feed, *start_subscriptions(range(2), "accepted")]
    queued = start_subscriptions(range(2, 8), "queued")
    assert not any(read_events(subscription.events_path, "accepted") for subscription in queued)

    token_path, _ = create_token(network)
    # Nothing that follows needs the authority's key.
    (network.directory / "authority.toml").rename(network.directory / "offline.toml")
    for index in range(2):
        start_edge(network, token_path, index)
    assert_uninterrupted(*early, *queued)
    names = wait_for_joined_nodes(network, 2)
    assert all(fetch_edge_status(network, index)["subscribers"] > 0 for index in range(2))
    versions = wait_for_success("status", "--config", network.config_path, "--versions")
    assert all(name in versions for name in names)

    # Two edges have room for three subscriptions. Those that stay have to move.
    report = json.loads(wait_for_success("report", "--config", network.config_path, "--format", "json"))
    edges = {client["client"]: set(client["edges"]) for client in report["clients"]}
    remaining = [subscription for subscription in queued if edges[subscription.name] & set(names)][:3]
    assert len(remaining) == 3
    for subscription in {*early, *queued} - set(remaining):
        assert network.stop_process(subscription.name) == 0
    assert sum(fetch_edge_status(network, index)["subscribers"] for index in range(2)) > 0
    for index in range(2):
        assert network.stop_process(f"joined-{index}") == 0
        assert "still pull" not in network.read_log(f"joined-{index}")
    assert_uninterrupted(*remaining)
    wait_for_joined_nodes(network, 0)
    wait_for_success("status", "--config", network.config_path)
    assert not any("reloaded" in network.read_log(name) for name in network.get_nodes())


def test_joined_edge_outlasts_restarts_and_expiry_and_follows_reloads_and_revocations(network, live_feed, request):
    network.start_nodes(*(name for name in network.get_nodes() if not name.startswith("edge-")))
    token_path, token = create_token(network, count=1, expires="now+10s")
    expiry_time = time.monotonic() + 11
    start_edge(network, token_path, 0)
    (name,) = wait_for_joined_nodes(network, 1)
    assert name.startswith("join-west-")
    time.sleep(max(0, expiry_time - time.monotonic()))
    assert "expired at" in run_feedrelay(*list_join_arguments(network, token_path, 1), expected_status=3).stderr

    assert network.stop_process("joined-0") == 0
    network.stop_process("gateway-west", signal.SIGKILL)
    network.start_nodes("gateway-west")
    start_edge(network, token_path, 0)
    assert list(wait_for_joined_nodes(network, 1)) == [name]

    with open(network.config_path, "a") as config:
        config.write('[[feeds]]\nname = "feed-1"\nvenue = "stadium"\nbitrate_mbps = 5\n')
    for node in network.get_nodes():
        if node in network.processes:
            network.processes[node].send_signal(signal.SIGHUP)
    network.processes["joined-0"].send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in network.read_log("joined-0"), "the edge has the new configuration")
    new_feed = LiveFeed(network, "feed-1", "-1", INPUT_PORT + 1)
    request.addfinalizer(new_feed.stop_event.set)
    new_feed.start()

    run_feedrelay("revoke", "--config", network.config_path, "holder-1")
    assert new_feed.wait_for_refusal() == "certificate_revoked"
    run_feedrelay("revoke", "--config", network.config_path, token["serial"])
    assert network.processes["joined-0"].wait(timeout=30) == 3
    assert "is revoked" in network.read_log("joined-0")
    wait_for_joined_nodes(network, 0)
    listing = run_feedrelay("grants", "--config", network.config_path).stdout
    assert any(line.split()[:3] == ["join-west", token["serial"], "revoked"] for line in listing.splitlines())


def test_exhausted_token_enrolls_an_edge_once_another_is_revoked(network, browser):
    network.start_nodes("gateway-east", "gateway-west")
    token_path, _ = create_token(network, "--name", "final", count=1)
    start_edge(network, token_path, 0)
    (name,) = wait_for_joined_nodes(network, 1)
    open_dashboard(browser, network)
    wait_until(lambda: any(name in text for text in read_texts(browser, "#nodes")), "the dashboard shows the edge")
    assert "is exhausted" in run_feedrelay(*list_join_arguments(network, token_path, 1), expected_status=3).stderr
    assert "in use by another" in run_feedrelay(*list_join_arguments(network, token_path, 0), expected_status=1).stderr
    run_feedrelay("revoke", "--config", network.config_path, name)
    assert network.processes["joined-0"].wait(timeout=30) == 3
    start_edge(network, token_path, 1)
    wait_until(lambda: set(fetch_joined_nodes(network, "gateway-east")) - {name}, "another edge has joined")


@pytest.mark.parametrize(
    "option, value, message",
    [
        ("--region", "West", 'no gateway has region "West"'),
        ("--count", "0", "--count"),
        ("--expires", "2020-01-01T00:00:00Z", "in the past"),
        ("--expires", "tomorrow", "expected a time such as"),
        ("--name", "gateway-west", "pass another --name"),
        ("--name", "x" * 48, "at most 47"),
    ],
)
def test_bad_token_option_is_an_error_and_writes_nothing(network, option, value, message):
    path = network.directory / "token.toml"
    options = {"--config": network.config_path, "--region": "west", "--count": 1, "--expires": "now+1h", option: value}
    arguments = [text for pair in options.items() for text in pair]
    assert message in run_feedrelay("token", *arguments, "--output", path, expected_status=2).stderr
    assert not path.exists() and "token" not in run_feedrelay("grants", "--config", network.config_path).stdout


def test_bad_token_file_or_address_is_an_error(network):
    token_path, _ = create_token(network)
    assert token_path.stat().st_mode & 0o777 == 0o600

    def read_error(path, address=f"{network.host}:7600"):
        options = ["--address", address, "--state-dir", network.directory / "state"]
        return run_feedrelay("relay", "--join", path, *options, expected_status=2).stderr

    assert "is not a join token" in read_error(network.grant_profile("holder", "--region", "west", "--feeds", "*"))
    assert "cannot open" in read_error(network.directory / "absent.toml")
    assert "wildcard" in read_error(token_path, "0.0.0.0:7600")
    assert "another IP version" in read_error(token_path, "[::1]:7600")
    head, tail = token_path.read_text().split('statement = "')
    token_path.write_text(f'{head}statement = "{tail[:8]}{tail[8:16].swapcase()}{tail[16:]}')
    assert "damaged" in read_error(token_path)

"""Only a publisher's orderly exit makes its feed off air, and only released packets count as delivered."""

import json
import signal
import socket
import time

import pytest
from live_feed import PACKET_BYTES
from local_network import read_events, run_feedrelay, wait_until


def wait_for_view(network, predicate, description, timeout_s=30):
    gateway = next(name for name, node in network.get_nodes().items() if node["role"] == "gateway")
    wait_until(lambda: predicate(json.loads(network.fetch_admin_page(gateway, "/network"))), description, timeout_s)


def wait_for_feed_state(network, state):
    wait_for_view(network, lambda view: view["feeds"][0]["state"] == state, f"feed-0 is {state}")


def list_released_bytes(network):
    result = run_feedrelay("report", "--config", network.config_path, "--format", "json", "--client", "site")
    return [client["released_bytes"] for client in json.loads(result.stdout)["clients"]]


def restart_all_nodes(network):
    for name in network.get_nodes():
        network.stop_process(name, signal.SIGKILL)
    network.start_nodes()
    wait_for_view(network, lambda view: view["state"] != "unknown", "the gateway has the records")


def wait_for_stored_text(network, text):
    def is_stored():
        return any(text in path.read_bytes() for path in network.directory.glob("*.data/delivery/*.records"))

    wait_until(is_stored, f"a record file has {text!r}")


def test_a_killed_publisher_stays_lost_through_a_restart_of_all_nodes(network, live_feed):
    network.start_nodes()
    live_feed.start()
    # Event 8 (on air), state 0, and the subject.
    wait_for_stored_text(network, b"\x08\x00\x06feed-0")
    network.stop_process("publisher", signal.SIGKILL)
    restart_all_nodes(network)
    wait_for_feed_state(network, "publisher_lost")


def test_an_orderly_end_outlasts_a_restart_of_all_nodes(network, live_feed):
    network.start_nodes()
    live_feed.start()
    assert network.stop_process("publisher") == 0
    # Event 9 (feed ended).
    wait_for_stored_text(network, b"\x09\x00\x06feed-0")
    restart_all_nodes(network)
    wait_for_feed_state(network, "off_air")


@pytest.mark.parametrize("missed_count", [0, 3])
def test_packets_that_are_missed_just_before_the_end_are_a_gap(network, live_feed, missed_count):
    """The edges die before the last packets, so the subscriber never hears of them."""
    network.start_nodes()
    live_feed.start()
    live_feed.wait_for_packets(250)
    edges = [name for name, node in network.get_nodes().items() if node["role"] == "edge"]
    live_feed.is_silent = True
    if missed_count > 0:
        # The subscriber may already have heard of packets that are in flight, and would report them as a gap.
        wait_until(
            lambda: live_feed.read_numbers()[-1] == len(live_feed.send_times) - 1, "every sent packet is released"
        )
        for name in edges:
            network.stop_process(name, signal.SIGKILL)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in range(missed_count):
                sender.sendto(b"0" * PACKET_BYTES, (network.host, live_feed.input_port))
                time.sleep(0.05)
    assert network.stop_process("publisher") == 0
    wait_until(
        lambda: read_events(live_feed.events_path, "signal_lost"), "the subscriber has released all that it held"
    )
    live_feed.assert_complete()
    assert network.stop_process("subscriber") == 0
    released_size = live_feed.output_path.stat().st_size
    if missed_count > 0:
        network.start_nodes(*edges)
        live_feed.start_subscriber()

    def read_totals():
        result = run_feedrelay("report", "--config", network.config_path, "--format", "json")
        return json.loads(result.stdout)["clients"][0]

    wait_until(lambda: read_totals()["released_bytes"] == released_size, "the report has every byte")
    wait_until(lambda: read_totals()["gaps"] == min(missed_count, 1), "only missed packets are a gap", timeout_s=5)


def test_a_failed_output_is_an_ongoing_gap(network, live_feed):
    network.start_nodes()
    live_feed.start()
    options = ["--profile", network.grant_profile("site", "--region", "west", "--feeds", "*")]
    options += ["--feed", "feed-0", "--output", "/dev/full"]
    options += ["--feed", "feed-0", "--output", network.directory / "site.bin"]
    network.start_process("site", "subscribe", *options)

    def has_output_gap(view):
        return any(problem.get("cause") == "output" for problem in view["problems"])

    wait_for_view(network, has_output_gap, "the output has a gap")
    live_feed.wait_for_packets(1000)
    wait_for_view(network, has_output_gap, "the gap goes on")


def test_the_totals_include_the_last_packets_before_a_grant_expires(network, live_feed):
    network.start_nodes()
    live_feed.start()
    expiry = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 9))
    profile = network.grant_profile("site", "--region", "west", "--feeds", "*", "--expires", expiry)
    output_path = network.directory / "site.bin"
    run_feedrelay("subscribe", "--profile", profile, "--feed", "feed-0", "--output", output_path, expected_status=3)

    wait_until(lambda: list_released_bytes(network) == [output_path.stat().st_size], "the report has every byte")


def test_the_totals_include_the_last_packets_before_a_revocation(network, live_feed):
    network.start_nodes()
    live_feed.start()
    profile = network.grant_profile("site", "--region", "west", "--feeds", "*")
    output_path = network.directory / "site.bin"
    network.start_process("site", "subscribe", "--profile", profile, "--feed", "feed-0", "--output", output_path)
    wait_until(lambda: any(list_released_bytes(network)), "the site has released packets")
    run_feedrelay("revoke", "--config", network.config_path, "site")
    network.processes.pop("site").wait(30)
    wait_for_view(network, lambda view: view["subscriptions"] == 1, "the subscription has ended")
    assert list_released_bytes(network) == [output_path.stat().st_size]


def test_the_totals_are_complete_after_a_revocation_while_a_gateway_is_down(network, live_feed):
    """The refusal then takes seconds, in which the subscriber dials its edges again."""
    running_names = list(network.get_nodes())
    with network.config_path.open("a") as config:
        config.write('\n[[nodes]]\nname = "gateway-west-2"\nrole = "gateway"\nregion = "west"\n')
        config.write(f'addresses = ["{network.host}:6998", "{network.host}:6999"]\n')
    network.start_nodes(*running_names)
    live_feed.start()
    profile = network.grant_profile("site", "--region", "west", "--feeds", "*")
    output_path = network.directory / "site.bin"
    network.start_process("site", "subscribe", "--profile", profile, "--feed", "feed-0", "--output", output_path)
    wait_until(lambda: any(list_released_bytes(network)), "the site has released packets")
    run_feedrelay("revoke", "--config", network.config_path, "site")
    network.processes.pop("site").wait(30)
    wait_until(lambda: list_released_bytes(network) == [output_path.stat().st_size], "the report has every byte")


@pytest.mark.parametrize("role", ["edge", "gateway"])
def test_a_revocation_ends_a_silent_subscription_after_a_restart(network, live_feed, role):
    network.start_nodes()
    live_feed.start()
    profile = network.grant_profile("site", "--region", "west", "--feeds", "*")
    network.start_process("site", "subscribe", "--profile", profile, "--feed", "feed-0", "--output", "/dev/null")
    wait_until(lambda: any(list_released_bytes(network)), "the site has released packets")
    if role == "gateway":
        # A restarted gateway knows a dead subscriber only from stored records.
        wait_for_stored_text(network, b"\x04site")
    names = [name for name, node in network.get_nodes().items() if node["role"] == role]
    for name in ["site", *names]:
        network.stop_process(name, signal.SIGKILL)
    network.start_nodes(*names)
    wait_for_view(network, lambda view: view["subscriptions"] == 2, "the gateway has both subscriptions")
    run_feedrelay("revoke", "--config", network.config_path, "site")
    wait_for_view(network, lambda view: view["subscriptions"] == 1, "the subscription has ended", timeout_s=8)


def test_the_next_run_sends_the_report_of_a_subscriber_that_exited_while_cut_off(network, live_feed):
    network.start_nodes()
    live_feed.start()
    profile = network.grant_profile("site", "--region", "west", "--feeds", "*")
    output_path = network.directory / "site.bin"
    events_path = network.directory / "site.events"
    command = ["subscribe", "--profile", profile, "--feed", "feed-0", "--output", output_path, "--append"]
    network.start_process("site", *command, "--events", events_path)
    wait_until(lambda: any(list_released_bytes(network)), "the site has released packets")
    edges = [name for name, node in network.get_nodes().items() if node["role"] == "edge"]
    for name in edges:
        network.stop_process(name, signal.SIGKILL)
    wait_until(lambda: read_events(events_path, "signal_lost"), "the site has released all that it held")
    assert network.stop_process("site") == 0
    assert len(list(network.directory.glob("site.toml.*.report"))) == 1
    first_size = output_path.stat().st_size
    ends = [read_events(events_path, "delivery_record")[-1]["last_packet"]["sequence"]]
    ends += [gap["last_sequence"] for gap in read_events(events_path, "gap")]
    assert [event["first_sequence"] for event in read_events(events_path, "tail_unknown")] == [max(ends) + 1]

    network.start_nodes(*edges)
    network.start_process("site", *command)
    wait_until(lambda: output_path.stat().st_size > first_size, "the second run has released packets")
    wait_until(lambda: list_released_bytes(network)[0] > first_size, "the report has bytes of the second run")
    assert network.stop_process("site") == 0
    wait_until(lambda: list_released_bytes(network) == [output_path.stat().st_size], "the report has every byte")

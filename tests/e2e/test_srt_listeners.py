"""Each listener of [[outputs]] has one calling edge, which has admitted it and can deliver."""

import contextlib
import json
import signal
import time
import tomllib
from datetime import datetime, timedelta, timezone

import pytest
from local_network import run_feedrelay, wait_until
from media_tools import UdpPlayer, UdpRecorder, find_free_port
from srt_network import (
    SRT_PORTS,
    ImpairedLink,
    enable_srt,
    get_edge,
    grant_urls,
    read_client_totals,
    read_srt_status,
    start_decoder,
    start_publisher,
)

THIRD_EDGE = """
[[nodes]]
name = "edge-3"
role = "edge"
region = "west"
draining = true
addresses = ["{host}:7303", "{host}:7313"]
admin_address = "{host}:7909"
srt_address = "{host}:7603"
"""
OVERRIDE = '\n[[route_overrides]]\nfrom = "{}"\nto = "gateway-west"\naddresses = {}\n'


class HandshakeCutLink(ImpairedLink):
    """Drops all datagrams for 2 s from the first conclusion on, which is within the call's timeout of 3 s."""

    cut_end_time = None

    def is_forwarded(self, datagram):
        if self.cut_end_time is None and datagram[:4] == b"\x80\0\0\0" and datagram[36:40] == b"\xff" * 4:
            self.cut_end_time = time.monotonic() + 2
        return self.cut_end_time is None or time.monotonic() > self.cut_end_time


def append_config(network, text):
    with open(network.config_path, "a") as config:
        config.write(text)


def add_output(network, address, client="holder"):
    append_config(network, f'\n[[outputs]]\nclient = "{client}"\nfeed = "feed-0"\nurls = ["srt://{address}"]\n')


def reload_edges(network):
    for name, process in network.processes.items():
        if name.startswith("edge-"):
            process.send_signal(signal.SIGHUP)


def read_state(network, edge):
    return next((output["state"] for output in read_srt_status(network, edge).get("outputs", [])), None)


def find_connected_edge(network):
    return next((edge for edge in SRT_PORTS if read_state(network, edge) == "connected"), None)


def start_listener(network, recorder, port, options=""):
    """It accepts one connection in its life."""
    url = f"srt://127.0.0.1:{port}?mode=listener{options}"
    return start_decoder(network, f"listener-{port}", "srt-live-transmit", url, recorder.port)


def play_feed(network):
    return UdpPlayer([index.to_bytes(4, "big") * 50 for index in range(1000)], 10, start_publisher(network))


@pytest.mark.parametrize("options", ["", "&latency=1500"])
def test_a_listener_is_connected_only_once_it_is_admitted(network, options):
    enable_srt(network)
    port = find_free_port()
    add_output(network, f"127.0.0.1:{port}")
    network.start_nodes()
    with play_feed(network), UdpRecorder() as received:
        listener = start_listener(network, received, port, options)
        start = datetime.now(timezone.utc) + timedelta(seconds=1)
        grant_urls(network, "holder", "--not-before", start.isoformat(), "--max-subscriptions", "1")
        wait_until(lambda: len(received.datagrams) > 100 or listener.poll() is not None, "the listener has packets")
        assert listener.poll() is None
        totals = wait_until(lambda: read_client_totals(network, "holder"), "the listener has a record")
    assert totals["subscriptions"] == 1


def test_a_listener_that_answers_late_loses_no_packet_of_its_subscription(network):
    enable_srt(network)
    port = find_free_port()
    with HandshakeCutLink(("127.0.0.1", port)) as link, UdpRecorder() as received:
        add_output(network, link.address)
        grant_urls(network, "holder", "--max-subscriptions", "1")
        network.start_nodes()
        with UdpPlayer([index.to_bytes(4, "big") * 50 for index in range(6000)], 60, start_publisher(network)):
            time.sleep(2)  # The feed then has packets for the subscription's first slots.
            start_listener(network, received, port)
            wait_until(lambda: len(received.datagrams) > 100, "the listener has packets")
            totals = wait_until(
                lambda: (totals := read_client_totals(network, "holder")) and totals["released_packets"] and totals,
                "the record has packets",
            )
    assert (totals["subscriptions"], totals["gap_packets"]) == (1, 0)


def test_a_listener_with_a_high_latency_needs_no_second_admission(network):
    enable_srt(network)
    port = find_free_port()
    with HandshakeCutLink(("127.0.0.1", port)) as link, UdpRecorder() as received:
        add_output(network, link.address)
        grant_urls(network, "holder")
        network.start_nodes()
        listener = start_listener(network, received, port, "&latency=1500")
        wait_until(lambda: link.cut_end_time, "the call is admitted")
        network.stop_process("gateway-west", signal.SIGKILL)
        time.sleep(5)  # The cut, and the 2.5 s after which a request for admission has failed.
        network.start_nodes("gateway-west")
        with play_feed(network):
            wait_until(lambda: received.datagrams or listener.poll() is not None, "the listener has packets")
        assert listener.poll() is None


def test_receivers_leave_an_edge_without_gateways_only_if_the_other_edge_has_one(network):
    enable_srt(network)
    port = find_free_port()
    add_output(network, f"127.0.0.1:{port}")
    with contextlib.ExitStack() as stack:
        links = {}
        for edge in SRT_PORTS:
            addresses = [item.split(":") for item in network.get_nodes()["gateway-west"]["addresses"]]
            links[edge] = [stack.enter_context(ImpairedLink((host, int(number)))) for host, number in addresses]
            append_config(network, OVERRIDE.format(edge, json.dumps([link.address for link in links[edge]])))
        network.start_nodes()
        urls = {get_edge(url): url for url in grant_urls(network, "holder")}
        received = stack.enter_context(UdpRecorder())
        listener = start_listener(network, received, port)
        edge = wait_until(lambda: find_connected_edge(network), "an edge is connected")
        (other_edge,) = set(SRT_PORTS) - {edge}
        caller = start_decoder(network, "caller", "srt-live-transmit", urls[edge], received.port)
        wait_until(lambda: read_srt_status(network, edge)["callers"] == 2, "the caller is accepted")

        for link in links[edge] + links[other_edge]:
            link.loss = 1
        time.sleep(6)
        assert (listener.poll(), caller.poll()) == (None, None)
        for link in links[other_edge]:
            link.loss = 0
        listener.wait(timeout=20)
        caller.wait(timeout=20)
        start_listener(network, received, port)
        wait_until(lambda: read_state(network, other_edge) == "connected", "the other edge is connected")


def test_a_suspended_listener_moves_only_if_the_other_edge_has_room(network):
    enable_srt(network)
    port = find_free_port()
    add_output(network, f"127.0.0.1:{port}")
    grant_urls(network, "holder")
    network.start_nodes()
    # 2 Mbit/s, because an edge's spare capacity serves a subscription that has lost its share.
    player = UdpPlayer([index.to_bytes(4, "big") * 325 for index in range(2000)], 10, start_publisher(network))
    with player, UdpRecorder() as received:
        listener = start_listener(network, received, port)
        edge = wait_until(lambda: find_connected_edge(network), "an edge is connected")
        (other_edge,) = set(SRT_PORTS) - {edge}
        wait_until(lambda: received.datagrams, "the listener has packets")
        for name in SRT_PORTS:
            network.edit_config(f'name = "{name}"\n', f'name = "{name}"\nuplink_mbps = 0.3\n')
        reload_edges(network)
        time.sleep(7)  # The delay, and the 3 s for which a suspension moves nobody.
        assert listener.poll() is None
        network.edit_config(f'name = "{other_edge}"\nuplink_mbps = 0.3\n', f'name = "{other_edge}"\n')
        reload_edges(network)
        listener.wait(timeout=20)
        received.datagrams.clear()
        start_listener(network, received, port)
        wait_until(lambda: received.datagrams, "the listener has packets again")
        assert read_state(network, other_edge) == "connected"


def test_a_listener_keeps_its_connection_when_a_renewed_grant_expires(network):
    enable_srt(network)
    port = find_free_port()
    add_output(network, f"127.0.0.1:{port}")
    network.start_nodes()
    with play_feed(network), UdpRecorder() as received:
        listener = start_listener(network, received, port)
        expiry = int(time.time()) + 13
        options = ["--not-before", "0", "--max-subscriptions", "1"]
        grant_urls(network, "holder", *options, "--expires", expiry)
        wait_until(lambda: received.datagrams, "the listener has packets")
        grant_urls(network, "holder", *options)
        wait_until(lambda: time.time() > expiry + 3, "the packets from before the expiry are released")
        count = len(received.datagrams)
        wait_until(lambda: len(received.datagrams) > count + 50 or listener.poll() is not None, "packets continue")
        assert listener.poll() is None
    assert read_client_totals(network, "holder")["subscriptions"] == 1


@pytest.mark.xfail(reason="the edge closes the subscription before the output has changed to the renewal")
def test_a_listener_keeps_its_connection_when_a_renewed_grant_is_revoked(network):
    enable_srt(network)
    port = find_free_port()
    add_output(network, f"127.0.0.1:{port}")
    grant_urls(network, "holder", "--not-before", "0")
    serial = tomllib.loads(network.config_path.read_text())["srt_grants"][0]["serial"]
    network.start_nodes()
    with UdpRecorder() as received:
        listener = start_listener(network, received, port)
        wait_until(lambda: find_connected_edge(network), "an edge is connected")
        grant_urls(network, "holder", "--not-before", "0")
        run_feedrelay("revoke", "--config", network.config_path, serial)
        time.sleep(3)
        assert listener.poll() is None


def test_no_second_edge_calls_after_a_renewal_for_other_edges_or_a_change_of_address(network):
    holder = "l4"  # Its hash selects edge-3.
    enable_srt(network)
    append_config(network, THIRD_EDGE.format(host=network.host))
    run_feedrelay("init", network.directory)
    port = find_free_port()
    add_output(network, f"127.0.0.1:{port}", holder)
    network.start_nodes()
    grant_urls(network, holder)
    with UdpRecorder() as received:
        listener = start_listener(network, received, port)
        edge = wait_until(lambda: find_connected_edge(network), "an edge is connected")
        (standby,) = set(SRT_PORTS) - {edge}

        def expect_standby(name):
            wait_until(lambda: read_state(network, name) == "standby", f"{name} is a standby")
            # A call takes 3 s to fail, and the next one follows within 1 s.
            for _ in range(10):
                time.sleep(0.2)
                assert read_state(network, name) == "standby"

        network.stop_process(standby, signal.SIGKILL)
        network.edit_config(f':{SRT_PORTS[standby]}"', ':7604"')
        reload_edges(network)
        network.start_nodes(standby)
        expect_standby(standby)
        network.edit_config("draining = true\n", "")
        reload_edges(network)
        assert any(":7603" in url for url in grant_urls(network, holder))
        expect_standby("edge-3")
        assert (listener.poll(), read_state(network, edge)) == (None, "connected")


def test_status_names_a_listener_whose_grant_no_edge_can_open(network):
    enable_srt(network)
    address = f"127.0.0.1:{find_free_port()}"
    add_output(network, address)
    grant_urls(network, "holder")
    for edge in SRT_PORTS:
        (network.directory / "keys" / f"{edge}.toml").unlink()
    run_feedrelay("init", network.directory)
    network.start_nodes()

    def list_reasons():
        view = json.loads(network.fetch_admin_page("gateway-west", "/network") or "{}")
        return [(output["address"], output["reason"]) for output in view.get("unconnected_outputs", [])]

    expected = [(address, "no edge can serve its SRT grant; start its edges, or issue it again")]
    wait_until(lambda: list_reasons() == expected, "the status names the listener")
    grant_urls(network, "holder")
    wait_until(lambda: list_reasons() == [(address, "no answer")], "an edge calls with the new grant")

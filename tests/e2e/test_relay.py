"""`feedrelay relay` as a daemon: start-up errors, reload, shutdown, NAT and send errors."""

import contextlib
import http.client
import json
import os
import re
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from local_network import run_feedrelay, wait_until
from media_tools import find_free_port

RELAYS = ["ingest-1", "gateway-east", "gateway-west", "edge-1"]


def fetch_status(network, name):
    return json.loads(network.fetch_admin_page(name, "/status"))


def run_relay(network, name, expected_status):
    return run_feedrelay("relay", "--config", network.config_path, "--node", name, expected_status=expected_status)


def test_configuration_errors_exit_with_status_2(network):
    assert 'no node named "edge-9"' in run_relay(network, "edge-9", 2).stderr
    assert "run it with `feedrelay archive`" in run_relay(network, "archive-east", 2).stderr
    (network.directory / "keys/edge-1.toml").unlink()
    assert "keys/edge-1.toml" in run_relay(network, "edge-1", 2).stderr


def test_a_second_process_cannot_share_the_port(network):
    network.edit_config("# workers = 0", "workers = 3")
    network.start_nodes("edge-1")
    assert f"{network.host}:7301: Address already in use" in run_relay(network, "edge-1", 1).stderr
    assert len(fetch_status(network, "edge-1")["workers"]) == 3


def test_a_configured_admin_address_must_be_free(network):
    with socket.create_server((network.host, 7905)):
        assert f"admin address {network.host}:7905: Address already in use" in run_relay(network, "edge-1", 1).stderr


def test_the_default_admin_address_has_the_udp_port_number(network):
    network.edit_config(f'admin_address = "{network.host}:7901"', "")
    network.start_process("ingest-1", "relay", "--config", network.config_path, "--node", "ingest-1")
    wait_until(lambda: f"serving status at http://{network.host}:7101" in network.read_log("ingest-1"), "it listens")
    result = run_feedrelay("status", "--config", network.config_path, "--node", "ingest-1")
    assert result.stdout == "ingest ingest-1 is healthy\n"


def test_a_loopback_admin_address_serves_records_only_under_local_names(network):
    network.start_nodes("gateway-west")

    def fetch_status_code(path, host):
        address = network.get_nodes()["gateway-west"]["admin_address"]
        with contextlib.closing(http.client.HTTPConnection(address, timeout=5)) as connection:
            connection.request("GET", path, headers={"Host": host})
            return connection.getresponse().status

    for path in ("/records", "/report", "/network"):
        for host in ("localhost:8000", "127.0.0.1", "[::1]:8000", socket.gethostname()):
            assert fetch_status_code(path, host) == 200
        for host in ("rebound.example:8000", "127.0.0.1.example"):
            assert fetch_status_code(path, host) == 403
    assert fetch_status_code("/metrics", "monitored.example") == 200


@pytest.mark.parametrize(
    "old_text, new_text, cause",
    [("delay_ms = 2500", "dealy_ms = 2500", "dealy_ms"), (":7301", ":7309", "requires a restart")],
)
def test_a_bad_reload_is_rejected_and_a_later_good_one_applies(network, old_text, new_text, cause):
    network.start_nodes("gateway-west", "edge-1")
    network.edit_config("# draining = false", "draining = true")
    network.edit_config(old_text, new_text)
    network.processes["edge-1"].send_signal(signal.SIGHUP)
    wait_until(lambda: cause in network.read_log("edge-1"), "the cause is logged")
    wait_until(lambda: network.fetch_admin_page("edge-1", "/health"), "the edge is healthy")
    status = fetch_status(network, "edge-1")
    assert (status["config_current"], status["draining"]) == (False, False)

    network.edit_config(new_text, old_text)
    network.processes["edge-1"].send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded" in network.read_log("edge-1"), "the reload is logged")
    status = fetch_status(network, "edge-1")
    assert (status["config_current"], status["problems"]) == (True, ["the node is draining"])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_an_idle_relay_drains_and_exits_with_status_0(network, signal_number):
    network.start_nodes("gateway-west", "edge-1")
    for name in ["edge-1", "gateway-west"]:
        assert network.stop_process(name, signal_number) == 0
        assert "draining" in network.read_log(name) and "still pull" not in network.read_log(name)


def test_sigterm_moves_the_subscriber_to_another_edge_without_a_gap(network, live_feed):
    network.start_nodes(*RELAYS)
    live_feed.start()
    network.start_nodes("edge-2")
    wait_until(lambda: network.fetch_admin_page("edge-2", "/health"), "the second edge is healthy")
    assert network.stop_process("edge-1") == 0
    assert "still pull" not in network.read_log("edge-1")
    live_feed.wait_for_packets(1000)
    live_feed.assert_complete()


@pytest.mark.parametrize("signal_count", [1, 2])
def test_draining_ends_after_a_timeout_or_at_a_second_signal(network, live_feed, signal_count):
    network.start_nodes(*RELAYS)
    live_feed.start()
    network.processes["edge-1"].send_signal(signal.SIGTERM)
    wait_until(lambda: "draining" in network.read_log("edge-1"), "the only edge drains")
    if signal_count == 2:
        network.processes["edge-1"].send_signal(signal.SIGTERM)
    assert network.processes["edge-1"].wait(timeout=30) == 0
    assert ("still pull" in network.read_log("edge-1")) == (signal_count == 1)


def forward_datagrams(public_address, server_address, port_change_event, stop_event):
    """A NAT for one client. Its connected socket drops replies that come from any address but `server_address`."""
    with socket.socket(type=socket.SOCK_DGRAM) as client_side:
        client_side.bind(public_address)
        while not stop_event.is_set():
            with socket.socket(type=socket.SOCK_DGRAM) as server_side:
                server_side.connect(server_address)
                port_change_event.clear()
                while not (port_change_event.is_set() or stop_event.is_set()):
                    readable = select.select([client_side, server_side], [], [], 0.1)[0]
                    with contextlib.suppress(ConnectionRefusedError):
                        if client_side in readable:
                            datagram, client_address = client_side.recvfrom(2048)
                            server_side.send(datagram)
                        if server_side in readable:
                            client_side.sendto(server_side.recv(2048), client_address)


def test_a_wildcard_edge_serves_a_client_whose_port_changes(network, live_feed):
    port = find_free_port()
    network.edit_config('# listen_addresses = ["0.0.0.0:7301"]', f'listen_addresses = ["0.0.0.0:{port}"]')
    network.edit_config("# workers = 0", "workers = 4")
    port_change_event = threading.Event()
    arguments = [(network.host, 7301), (network.host, port), port_change_event, live_feed.stop_event]
    threading.Thread(target=forward_datagrams, args=arguments, daemon=True).start()
    network.start_nodes(*RELAYS)
    live_feed.start()
    for _ in range(3):
        port_change_event.set()
        live_feed.wait_for_packets(300)
    live_feed.wait_for_packets(700)
    live_feed.assert_complete()


def run_ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def test_delivery_resumes_after_hundreds_of_send_errors(request, network, live_feed):
    if "FEEDRELAY_TEST_NAMESPACE" not in os.environ:
        unshare = ["unshare", "--map-root-user", "--net"]
        if subprocess.run([*unshare, "true"]).returncode != 0:
            pytest.skip("the host does not allow network namespaces")
        command = [
            *unshare,
            sys.executable,
            "-m",
            "pytest",
            f"--basetemp={network.directory}/inner",
            f"{__file__}::{request.node.name}",
        ]
        assert subprocess.run(command, env=os.environ | {"FEEDRELAY_TEST_NAMESPACE": "1"}).returncode == 0
        return

    # While this rule exists, every sendmsg to a relay fails with EACCES.
    rule = "pref 10 ipproto udp dport 7101-7502 prohibit"
    run_ip("link set lo up", "rule add pref 100 lookup local", "rule del pref 0")
    network.start_nodes(*RELAYS)
    live_feed.start()
    for _ in range(200):
        for action in ["add", "del"]:
            run_ip(f"rule {action} {rule}")
            time.sleep(0.01)
    live_feed.wait_for_packets(700)
    live_feed.assert_complete()

    run_ip(f"rule add {rule}")
    for name in RELAYS[1:]:
        wait_until(lambda: not fetch_status(network, name)["healthy"], f"{name} is unhealthy")
        assert fetch_status(network, name)["udp"]["failed_datagrams"] > 0
    wait_until(lambda: "signal_lost" in live_feed.events_path.read_text(), "the subscriber reports the blackout")
    run_ip(f"rule del {rule}")
    live_feed.wait_for_packets(700)
    wait_until(lambda: all(network.fetch_admin_page(name, "/health") for name in RELAYS), "all relays are healthy")
    assert network.read_log("gateway-east").count("Permission denied") <= 4


def test_a_gateway_starts_while_the_local_address_of_one_path_is_absent(network):
    name, gateway = next(item for item in network.get_nodes().items() if item[1]["role"] == "gateway")
    listen_addresses = json.dumps([gateway["addresses"][0], "192.0.2.1:6999"])
    network.edit_config(f'name = "{name}"\n', f'name = "{name}"\nlisten_addresses = {listen_addresses}\n')
    process = network.start_process(name, "relay", "--config", network.config_path, "--node", name)
    wait_until(lambda: process.poll() or network.fetch_admin_page(name, "/metrics"), f"{name} has started or failed")
    assert "Cannot assign requested address" not in network.read_log(name)


def measure_idle_megabytes(network, name):
    network.start_process(name, "relay", "--config", network.config_path, "--node", name, "--on-demand-memory")
    wait_until(lambda: network.fetch_admin_page(name, "/metrics"), f"{name} serves metrics")
    status = Path(f"/proc/{network.processes[name].pid}/status").read_text()
    network.stop_process(name, signal.SIGKILL)
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) / 1000


@pytest.mark.parametrize("name", ["ingest-1", "gateway-east", "edge-1"])
def test_an_idle_relay_with_on_demand_memory_has_none_for_the_declared_feeds(network, name):
    """One delay of them takes 350 MB. The delay is long, so that even a slow host supplies that in time."""
    initial_megabytes = measure_idle_megabytes(network, name)
    network.edit_config("delay_ms = 2500", "delay_ms = 30000")
    network.edit_config("bitrate_mbps = 35", "bitrate_mbps = 85")
    assert measure_idle_megabytes(network, name) < initial_megabytes + 100

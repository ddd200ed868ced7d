"""`feedrelay relay` as a daemon: start-up errors, reload and shutdown."""

import json
import signal
import socket

import pytest
from local_network import run_feedrelay, wait_until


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

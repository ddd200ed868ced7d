"""/metrics, /status, /health, the alert rules and `feedrelay status`."""

import http.client
import json
import re
import signal
import socket
import subprocess
from contextlib import closing

from local_network import FEEDRELAY, REPOSITORY, run_feedrelay, wait_until
from srt_network import enable_srt, grant_urls, read_srt_status

ALERTS_PATH = REPOSITORY / "packaging/alerts.yml"


def send_request(network, name, path, method="GET"):
    """Returns the HTTP status and the body from the admin server that the process `name` has logged."""
    address = re.findall(r"serving status at http://([\d.:]+)", network.read_log(name))[-1]
    with closing(http.client.HTTPConnection(address, timeout=10)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def wait_for_health(network, names, expected):
    for name in names:
        wait_until(lambda: send_request(network, name, "/health") == expected, f"{name} answers {expected}")


def run_status(*arguments):
    return subprocess.run([FEEDRELAY, "status", *arguments], capture_output=True, text=True, timeout=60)


def test_promtool_accepts_the_alert_rules_and_their_tests():
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", ALERTS_PATH], check=True)
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "tests/e2e/alerts_test.yml"], check=True)


def test_metrics_are_valid_and_include_all_that_the_alert_rules_use(network, live_feed):
    enable_srt(network)
    grant_urls(network, "radio")
    with open(network.config_path, "a") as config:
        config.write(f'\n[[outputs]]\nclient = "radio"\nfeed = "feed-0"\nurls = ["srt://{network.host}:7603"]\n')
    network.start_nodes()
    live_feed.start()
    wait_until(
        lambda: "calling" in json.dumps([read_srt_status(network, f"edge-{i}") for i in (1, 2)]), "an edge calls"
    )
    metric_names = set()
    for name in network.processes:
        status, metrics = send_request(network, name, "/metrics")
        check = subprocess.run(["promtool", "check", "metrics"], input=metrics, capture_output=True, text=True)
        assert (status, check.returncode) == (200, 0), f"{name}: {check.stderr}"
        series = [line.rsplit(" ", 1)[0] for line in metrics.splitlines() if not line.startswith("#")]
        assert len(series) == len(set(series)), name
        metric_names |= {line.split("{")[0] for line in series}
    assert set(re.findall(r"feedrelay_\w+", ALERTS_PATH.read_text())) - metric_names == set()


def test_nothing_is_healthy_while_the_feed_does_not_flow(network, live_feed):
    names = ["ingest-1", "gateway-east", "gateway-west", "edge-1"]
    network.start_nodes(*names)
    live_feed.start()
    names.append("subscriber")
    wait_for_health(network, names, (200, "healthy\n"))
    live_feed.is_silent = True
    wait_for_health(network, names, (503, "feed feed-0 has a signal but no packets\n"))
    live_feed.is_silent = False
    wait_for_health(network, names, (200, "healthy\n"))
    network.processes["publisher"].send_signal(signal.SIGSTOP)
    wait_for_health(network, ["gateway-west", "edge-1"], (503, "feed feed-0 has no signal\n"))


def test_status_shows_the_whole_network_from_any_gateway(network, live_feed):
    network.start_nodes()
    live_feed.start()
    patterns = ["8 of 8 nodes are healthy", "east +west +1 +healthy", r"feed-0 +stadium +flowing +[\d.]+( +\d+ ms){2}"]

    def is_status_complete():
        result = run_status("--config", network.config_path)
        return result.returncode == 0 and all(re.search(pattern, result.stdout) for pattern in patterns)

    wait_until(is_status_complete, "the network is shown as healthy, with the feed's margin and save lag")

    network.stop_process("gateway-east", signal.SIGKILL)
    view = json.loads(run_feedrelay("status", "--config", network.config_path, "--json", expected_status=1).stdout)
    assert view["gateway"] == "gateway-west"
    assert all((node["state"] == "unreachable") == (node["region"] == "east") for node in view["nodes"])
    assert {path["state"] for path in view["paths"] if path["to"] == "west"} == {"unknown"}
    assert {region["name"]: region["state"] for region in view["regions"]} == {"east": "unknown", "west": "reachable"}


def test_status_lists_the_versions_of_all_nodes_and_clients(network, live_feed):
    network.start_nodes()
    live_feed.start()
    release = run_feedrelay("--version").stdout.split()[1]
    text = run_feedrelay("status", "--config", network.config_path, "--versions").stdout
    assert set(re.findall(rf"^(\S+) .*{release} +4 +connected$", text, re.M)) == {
        *network.get_nodes(),
        "holder",
        "venue",
    }
    arguments = ["--config", network.config_path, "--versions", "--json"]
    options = ["--profile", network.grant_profile("clips", "--region", "west", "--feeds", "*"), "--feed", "feed-0"]
    network.start_process("follower", "replay", "--follow", "--output", network.directory / "follower.bin", *options)
    wait_until(lambda: '"clips"' in run_status(*arguments).stdout, "the replay client is listed")
    network.stop_process("edge-2")
    wait_until(lambda: run_status(*arguments).returncode == 1, "the edge is missed")
    nodes = json.loads(run_status(*arguments).stdout)["nodes"]
    assert [(node["name"], node["release"]) for node in nodes if node["state"] == "unreachable"] == [("edge-2", None)]


def test_the_status_of_the_network_fails_if_another_role_has_the_gateways_address(network):
    network.start_nodes("edge-1")
    path = network.directory / "other-host.toml"
    swapped_ports = {":7903": ":7905", ":7905": ":7903"}
    path.write_text(re.sub(":790[35]", lambda match: swapped_ports[match[0]], network.config_path.read_text()))
    assert 'belongs to "edge-1"' in run_feedrelay("status", "--config", path, expected_status=1).stderr


def test_status_names_what_is_wrong_with_its_arguments(network):
    for arguments in [[], ["ftp://localhost"], ["http://localhost:1/metrics"]]:
        assert "http://HOST:PORT" in run_feedrelay("status", *arguments, expected_status=2).stderr
    options = ["status", "--config", network.config_path, "--node"]
    assert 'no node named "x"' in run_feedrelay(*options, "x", expected_status=2).stderr
    assert f"no answer from http://{network.host}:7905" in run_feedrelay(*options, "edge-1", expected_status=1).stderr


def test_the_server_is_read_only_and_survives_bad_and_stalled_clients(network):
    network.start_nodes("gateway-east")
    address = (network.host, 7903)
    with socket.create_connection(address) as stalled, socket.create_connection(address) as malformed:
        stalled.sendall(b"GET /metrics HT")
        malformed.sendall(b"\x00\xff" * 100 + b"\r\n\r\n")
        assert send_request(network, "gateway-east", "/status", "POST")[0] == 405
        assert send_request(network, "gateway-east", "/../network.toml")[0] == 404
        assert json.loads(send_request(network, "gateway-east", "/status")[1])["role"] == "gateway"
        assert network.stop_process("gateway-east") == 0

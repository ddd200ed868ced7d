"""What a client needs in order to start, and what it keeps when it stops."""

import json
import os
import re
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from local_network import FEEDRELAY, REPOSITORY, read_events, wait_until
from test_archive import Recording


def start_subscriber(recording, *options):
    network = recording.network
    network.start_process("subscriber", "subscribe", "--profile", recording.holder, "--feed", "feed-0", *options)
    wait_until(lambda: "is accepted" in network.read_log("subscriber"), "the subscription is accepted")


def test_events_wait_for_the_first_reader_of_a_named_pipe(network):
    recording = Recording(network)
    network.start_nodes()
    pipe_path = network.directory / "events.fifo"
    os.mkfifo(pipe_path)
    start_subscriber(recording, "--output", "/dev/null", "--events", pipe_path)
    with open(pipe_path) as pipe:
        assert network.stop_process("subscriber") == 0
        assert "accepted" in [json.loads(line)["event"] for line in pipe]


@pytest.mark.parametrize("scheme", ["udp", "rtp"])
def test_an_unresolvable_output_does_not_end_the_other_outputs(network, scheme):
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    # The resolver rejects a label of this length without a query.
    start_subscriber(recording, "--output", f"{scheme}://{'a' * 70}.invalid:5000", "--output", recording.output_path)
    wait_until(lambda: recording.send_packets(20) or recording.output_path.stat().st_size, "the file has packets")
    wait_until(lambda: recording.send_packets(20) or "cannot resolve" in network.read_log("subscriber"), "it warns")
    assert network.stop_process("subscriber") == 0


def test_the_soft_descriptor_limit_is_raised_to_the_hard_limit(network):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    options = ["--profile", Recording(network).holder, "--feed", "feed-0", "--output", "/dev/null"]
    process = subprocess.Popen(["prlimit", "--nofile=256:", FEEDRELAY, "subscribe", *options], stderr=subprocess.PIPE)
    network.processes["subscriber"] = process
    assert any(b"subscribing" in line for line in process.stderr)
    assert re.search(rf"Max open files +{hard_limit} ", Path(f"/proc/{process.pid}/limits").read_text())


@pytest.mark.parametrize("scheme", ["srt", "rist"])
def test_a_signal_publishes_what_the_input_has_received(network, scheme):
    recording = Recording(network)
    network.start_nodes()
    address, source_url = f"{network.host}:7992", "udp://%s:%d" % recording.input_address
    input_url, encoder_command = {
        "srt": (f"srt://{address}?mode=listener&latency=2000", ["srt-live-transmit", source_url, f"srt://{address}"]),
        "rist": (f"rist://@{address}?buffer=2000", ["ristsender", "-i", source_url, "-o", f"rist://{address}"]),
    }[scheme]
    options = ["--profile", recording.venue, "--feed", "feed-0", "--events", recording.events_path]
    options += ["--input", input_url, "--spool-dir", network.directory / "spool"]
    network.start_process("publisher", "publish", *options)
    wait_until(lambda: read_events(recording.events_path, "ready"), "the feed is ready")
    network.processes["encoder"] = subprocess.Popen(encoder_command)
    wait_until(lambda: recording.send_packets(10) or recording.count_saved_packets(), "the encoder is connected")
    recording.send_packets(100)
    time.sleep(0.5)
    assert network.stop_process("publisher") == 0
    assert recording.replay_bytes().endswith(b"".join(recording.payloads[-100:]))


def test_a_restart_with_the_options_of_the_unit_keeps_the_recording(network):
    packaging_text = (REPOSITORY / "packaging/CMakeLists.txt").read_text()
    unit_options = re.search(r'install_unit\(client subscribe "(.*)"\)', packaging_text)[1].split()
    recording = Recording(network)
    network.start_nodes()
    recording.start_publisher()
    path = recording.output_path
    contents = b""
    for _ in range(2):
        start_subscriber(recording, *unit_options, "--output", path)
        wait_until(lambda: recording.send_packets(20) or path.read_bytes() != contents, "the file has new packets")
        network.stop_process("subscriber", signal.SIGKILL)
        assert path.read_bytes().startswith(contents)
        contents = path.read_bytes()


def run_isolated_client(network, command, *options):
    """Runs it in a network namespace whose only IPv4 address is 127.0.0.1."""
    grant = ["--venue", "stadium"] if command == "publish" else ["--region", "west", "--feeds", "*"]
    arguments = [command, "--profile", network.grant_profile("client", *grant), "--feed", "feed-0", *options]
    script = "ip link set lo up && ip address del 127.0.0.1/8 dev lo && ip address add 127.0.0.1/32 dev lo"
    in_namespace = ["unshare", "--map-root-user", "--net", "sh", "-c", script + ' && exec "$@"', "sh"]
    if subprocess.run([*in_namespace, "true"]).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    return subprocess.run([*in_namespace, FEEDRELAY, *arguments], capture_output=True, text=True, timeout=10)


@pytest.mark.parametrize("command,option", [("publish", "--input"), ("subscribe", "--output")])
@pytest.mark.parametrize("url", ["srt://127.0.0.9:7000?mode=listener", "rist://@127.0.0.9:7000"])
def test_an_address_that_is_not_assigned_yet_gives_a_status_that_the_units_restart(network, command, option, url):
    result = run_isolated_client(network, command, option, url)
    assert (result.returncode, "Cannot assign requested address" in result.stderr) == (1, True), result.stderr


@pytest.mark.parametrize(
    "arguments,expected_status,message",
    [
        ("publish --input udp://239.1.1.1:7000?localaddr=127.0.0.9", 1, "no network interface"),
        ("publish --input rist://@239.1.1.1:7000?miface=missing0", 1, "no network interface"),
        ("subscribe --output rist://239.1.1.1:7000?miface=missing0", 1, "no network interface"),
        ("publish --input - --interface missing0", 1, 'no network interface "missing0"'),
        ("replay --output srt://127.0.0.9:7000?mode=listener", 1, "Cannot assign requested address"),
        ("publish --input udp://239.1.1.1:7000?localaddr=239.1.1.1", 2, "no network interface"),
        ("publish --input - --interface longer-than-15-bytes", 2, "no network interface"),
    ],
)
def test_the_exit_status_tells_whether_a_restart_can_succeed(network, arguments, expected_status, message):
    result = run_isolated_client(network, *arguments.split())
    assert (result.returncode, message in result.stderr) == (expected_status, True), result.stderr

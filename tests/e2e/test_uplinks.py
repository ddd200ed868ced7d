"""A site with two providers, in network namespaces: its publisher, subscriber and replay bond both uplinks."""

import json
import os
import subprocess
import sys
import time
import urllib.request

import pytest
from host_stalls import assert_no_gap
from local_network import FEEDRELAY, read_events, wait_until
from media_tools import FRAME_RATE, decode_frames, encode_clip

NAMESPACE_VARIABLE = "FEEDRELAY_TEST_IN_NAMESPACES"
# The PID namespace ends every process together with the inner pytest, which ends with the outer one.
IN_NAMESPACES = "setpriv --pdeathsig KILL unshare --map-root-user --net --pid --mount-proc --kill-child".split()
# Without any capability, as an ordinary user would run a client.
AT_SITE = "ip netns exec site setpriv --bounding-set=-all --inh-caps=-all".split()
NODE_HOST = "192.0.2.1"
NODE_IPV6_HOST = "2001:db8::1"
UPLINK_SUBNETS = ["198.51.100", "203.0.113"]
INTERFACE_OPTIONS = ["--interface", "uplink0", "--interface", "uplink1"]
ADMIN_PORTS = {"publisher": 8001, "subscriber": 8002}


def run_commands(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def run_in_namespaces(request):
    """Returns False inside the namespaces. Otherwise runs the requesting test there, and returns True."""
    if NAMESPACE_VARIABLE in os.environ:
        return False
    probe = subprocess.run([*IN_NAMESPACES, "true"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"user namespaces are unavailable: {probe.stderr}")
    command = [sys.executable, "-m", "pytest", "-q", f"{request.path}::{request.node.name}"]
    command += ["--basetemp", request.getfixturevalue("tmp_path") / "inner"]
    result = subprocess.run(
        [*IN_NAMESPACES, *command], env={**os.environ, NAMESPACE_VARIABLE: "1"}, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    if " skipped" in result.stdout.splitlines()[-1]:
        pytest.skip(result.stdout)
    return True


def plug_uplink(index, host_number=2):
    """As DHCP would: an address, and a default route whose metric differs from the other uplink's."""
    subnet = UPLINK_SUBNETS[index]
    run_commands(
        f"ip link add provider{index} up type veth peer name uplink{index} netns site",
        f"ip address add {subnet}.1/24 dev provider{index}",
        f"ip -n site link set uplink{index} up",
        f"ip -n site address add {subnet}.{host_number}/24 dev uplink{index}",
        f"ip -n site route add default via {subnet}.1 dev uplink{index} metric {100 + index}",
    )


def add_ipv6_addresses(index):
    subnet = f"2001:db8:{index + 1}:"
    run_commands(
        f"ip address add {subnet}:1/64 dev provider{index} nodad",
        f"ip -n site address add {subnet}:2/64 dev uplink{index} nodad",
        f"ip -n site route add default via {subnet}:1 dev uplink{index} metric {100 + index}",
    )


def start_site(network, uses_ipv6=False):
    run_commands("mount -t tmpfs tmpfs /run", "ip link set lo up", f"ip address add {NODE_HOST}/32 dev lo")
    run_commands("ip netns add site", "ip -n site link set lo up")
    # A new namespace inherits the host's reverse path filter.
    run_commands("ip netns exec site sysctl -q net.ipv4.conf.all.rp_filter=2")
    for index in range(2):
        plug_uplink(index)
        if uses_ipv6:
            add_ipv6_addresses(index)
    if uses_ipv6:
        run_commands(f"ip address add {NODE_IPV6_HOST}/128 dev lo nodad")
    network.edit_config(network.host, f"[{NODE_IPV6_HOST}]" if uses_ipv6 else NODE_HOST)
    network.edit_config("bitrate_mbps = 35", "bitrate_mbps = 3")
    for name in ("archive-east", "archive-west"):
        # Archives on one disk count as one copy.
        (network.directory / f"{name}.data").mkdir()
        run_commands(f"mount -t tmpfs tmpfs {network.directory}/{name}.data")
    network.start_nodes()


def start_client(network, name, *arguments):
    options = ["--feed", "feed-0", "--events", network.directory / f"{name}.jsonl", *INTERFACE_OPTIONS]
    if name in ADMIN_PORTS:
        options += ["--admin", f"0.0.0.0:{ADMIN_PORTS[name]}"]
    with open(network.directory / f"{name}.log", "a") as log:
        network.processes[name] = subprocess.Popen([*AT_SITE, FEEDRELAY, *arguments, *options], stderr=log)
    return network.processes[name]


def start_feed(network, clip):
    """Returns the path of the subscriber's output."""
    output_path = network.directory / "live.ts"
    profile_path = network.grant_profile("holder", "--region", "west", "--feeds", "*")
    start_client(network, "subscriber", "subscribe", "--profile", profile_path, "--output", output_path)
    wait_until(lambda: read_events(network.directory / "subscriber.jsonl", "accepted"), "the subscriber is accepted")
    options = ["--profile", network.grant_profile("venue", "--venue", "stadium"), "--input", clip]
    start_client(network, "publisher", "publish", *options, "--spool-dir", network.directory / "spool")
    wait_until(lambda: read_events(network.directory / "publisher.jsonl", "ready"), "the publisher is ready")
    return output_path


def wait_for_uplink_health(expected_health):
    """Asks the clients through an uplink that is expected to work."""
    host = UPLINK_SUBNETS[expected_health.index(True)] + ".2"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def has_expected_health(port):
        with opener.open(f"http://{host}:{port}/status", timeout=5) as response:
            status = json.load(response)
        has_expected_uplinks = [uplink["healthy"] for uplink in status["uplinks"]] == expected_health
        assert not (has_expected_uplinks and status["healthy"] and False in expected_health)
        return has_expected_uplinks

    for name, port in ADMIN_PORTS.items():
        wait_until(lambda: has_expected_health(port), f"the {name}'s uplinks are {expected_health}", timeout_s=3)


def assert_identical_output(network, output_path, clip):
    assert network.processes["publisher"].wait(timeout=60) == 0
    assert network.stop_process("subscriber") == 0
    assert_no_gap(network.directory / "subscriber.jsonl")
    assert output_path.read_bytes() == clip.read_bytes()


def test_a_site_loses_either_uplink_and_no_byte(request, network, tmp_path):
    if run_in_namespaces(request):
        return
    duration_s = 14
    clip = encode_clip(tmp_path / "clip.ts", duration_s=duration_s)
    start_site(network)
    output_path = start_feed(network, clip)
    wait_for_uplink_health([True, True])
    # The first provider stops forwarding, without a sign at the site.
    run_commands(f"ip route add blackhole {UPLINK_SUBNETS[0]}.2/32", "ip rule add pref 1 iif provider0 blackhole")
    run_commands("ip rule add pref 2 lookup local", "ip rule delete pref 0")
    wait_for_uplink_health([False, True])
    time.sleep(3)
    run_commands(f"ip route delete blackhole {UPLINK_SUBNETS[0]}.2/32", "ip rule delete pref 1")
    wait_for_uplink_health([True, True])
    # The second modem is unplugged, and returns with a new interface index and a new address.
    run_commands("ip link delete provider1")
    wait_for_uplink_health([True, False])
    time.sleep(3)
    plug_uplink(1, host_number=3)
    wait_for_uplink_health([True, True])
    run_commands("ip -n site link set uplink0 down")
    assert_identical_output(network, output_path, clip)
    assert len(decode_frames(output_path.read_bytes())) == duration_s * FRAME_RATE

    options = ["--profile", network.directory / "holder.toml", "--output", tmp_path / "replay.ts"]
    assert start_client(network, "replay", "replay", *options).wait(timeout=60) == 0
    assert (tmp_path / "replay.ts").read_bytes() == clip.read_bytes()


def test_a_site_bonds_uplinks_over_ipv6(request, network, tmp_path):
    if not os.path.exists("/proc/net/if_inet6"):
        pytest.skip("the kernel has no IPv6")
    if run_in_namespaces(request):
        return
    clip = encode_clip(tmp_path / "clip.ts", duration_s=5)
    start_site(network, uses_ipv6=True)
    output_path = start_feed(network, clip)
    wait_for_uplink_health([True, True])
    # The preferred route stays, so only the choice of the interface can avoid it.
    run_commands("tc -n site qdisc add dev uplink0 root pfifo limit 0")
    wait_for_uplink_health([False, True])
    assert_identical_output(network, output_path, clip)

    options = ["--profile", network.directory / "holder.toml", "--output", tmp_path / "replay.ts"]
    assert start_client(network, "replay", "replay", *options).wait(timeout=60) == 0
    assert (tmp_path / "replay.ts").read_bytes() == clip.read_bytes()


def test_uplinks_that_are_each_too_slow_add_up(request, network, tmp_path):
    if run_in_namespaces(request):
        return
    duration_s = 12
    clip = encode_clip(tmp_path / "clip.ts", duration_s=duration_s)
    clip_kbps = clip.stat().st_size * 8 / duration_s / 1000
    start_site(network)
    for index, share in enumerate([0.6, 0.9]):
        limit = f"root tbf rate {share * clip_kbps:.0f}kbit burst 6kb latency 50ms"
        run_commands(f"tc qdisc add dev provider{index} {limit}", f"tc -n site qdisc add dev uplink{index} {limit}")
    assert_identical_output(network, start_feed(network, clip), clip)

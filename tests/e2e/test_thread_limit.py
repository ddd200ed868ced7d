"""A process that can create no further thread (TasksMax, RLIMIT_NPROC) keeps running."""

import os
import subprocess

import pytest
from local_network import FEEDRELAY, run_feedrelay, wait_until
from media_tools import find_free_port
from test_site_reloads import STUDIO, Site
from test_srt_listeners import append_config
from video_site import format_outputs

# RLIMIT_NPROC does not apply to root. The capability keeps the test's files accessible.
SETPRIV_COMMAND = ["setpriv", "--reuid=54321", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
USER_PREFIX = SETPRIV_COMMAND if os.geteuid() == 0 else []


@pytest.fixture
def unprivileged_network(network):
    probe = subprocess.run([*USER_PREFIX, "true"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"cannot run a process as another user: {probe.stderr}")
    # An archive checks its directory with access(2), which ignores the capability.
    network.start_nodes(*(name for name, node in network.get_nodes().items() if node["role"] == "archive"))
    network.program = network.directory / "unprivileged-feedrelay"
    network.program.write_text(f'#!/bin/sh\nexec {" ".join(USER_PREFIX)} "{FEEDRELAY}" "$@"\n')
    network.program.chmod(0o755)
    return network


def start_relays(network):
    names = [name for name in network.get_nodes() if name not in network.processes]
    network.start_nodes(*names)
    return {name: network.processes[name] for name in names}


def forbid_new_threads(process):
    subprocess.run([*USER_PREFIX, "prlimit", f"--pid={process.pid}", "--nproc=1"], check=True)


def test_a_relay_stores_a_revocation(unprivileged_network):
    network = unprivileged_network
    relays = start_relays(network)
    network.grant_profile("holder", "--region", "west", "--feeds", "*")
    for process in relays.values():
        forbid_new_threads(process)
    run_feedrelay("revoke", "--config", network.config_path, "holder")
    for name, process in relays.items():
        path = network.directory / "keys" / f"{name}.toml.revocations"
        wait_until(lambda: process.poll() or (path.exists() and "holder" in path.read_text()), f"{name} has stored it")
        assert process.poll() is None


def test_a_site_removes_outputs_ends_a_feed_and_stops(unprivileged_network):
    network = unprivileged_network
    append_config(network, '\n[[feeds]]\nname = "extra"\nvenue = "stadium"\nbitrate_mbps = 1\n')
    start_relays(network)
    site = Site(network)
    kept_outputs = [STUDIO, ("caller", "feed-0", f"srt://localhost:{find_free_port()}")]
    site.start(*kept_outputs, ("removed", "extra", "/dev/null"))
    wait_until(lambda: len(site.list_events("accepted")) == 2, "both feeds are accepted")
    forbid_new_threads(site.process)
    assert site.reload_outputs(format_outputs(*kept_outputs))["event"] == "outputs_reloaded"
    wait_until(lambda: "cannot create a thread to resolve" in network.read_log("site"), "a lookup has failed")
    assert network.stop_process("site") == 0
    assert sum(event["final"] for event in site.list_events("delivery_record")) == 3

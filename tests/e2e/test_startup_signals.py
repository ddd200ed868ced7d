"""Signals that arrive while a process still reads its configuration."""

import os
import signal

import pytest
from local_network import wait_until


def send_startup_signal(network, command, signal_number):
    """Starts `command`, and signals it while it reads its configuration or profile from a named pipe."""
    profile_path = network.grant_profile("client", "--venue", "stadium")
    path, option, *arguments = {
        "relay": [network.config_path, "--config", "--node", "edge-1"],
        "archive": [
            network.config_path,
            "--config",
            "--node",
            "archive-east",
            "--data-dir",
            network.directory / "data",
        ],
        "publish": [profile_path, "--profile", "--feed", "feed-0", "--input", "/dev/null"],
        "subscribe": [profile_path, "--profile", "--feed", "feed-0", "--output", "/dev/null"],
    }[command]
    text = path.read_text()
    original_path = path.rename(path.with_suffix(".original"))
    os.mkfifo(path)
    process = network.start_process(command, command, option, path, *arguments)
    with open(path, "w") as pipe:
        pipe.write(text)
        pipe.flush()
        original_path.replace(path)
        process.send_signal(signal_number)
    return process


@pytest.mark.parametrize("command", ["relay", "archive"])
def test_sighup_reloads_the_node_once_it_runs(network, command):
    process = send_startup_signal(network, command, signal.SIGHUP)
    wait_until(lambda: process.poll() is not None or "reloaded" in network.read_log(command), "the node has reloaded")
    assert process.poll() is None


@pytest.mark.parametrize("command", ["relay", "archive", "publish", "subscribe"])
def test_sigterm_gives_exit_status_0(network, command):
    assert send_startup_signal(network, command, signal.SIGTERM).wait(timeout=30) == 0

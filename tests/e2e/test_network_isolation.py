"""Tests that run side by side share no ports."""

import socket
import subprocess
import sys

import pytest
from local_network import REPOSITORY


def test_an_isolated_process_can_bind_a_port_that_is_in_use_outside():
    with socket.socket(type=socket.SOCK_DGRAM) as outer_socket:
        outer_socket.bind(("127.0.0.1", 0))
        program = f"import socket; socket.socket(type=socket.SOCK_DGRAM).bind({outer_socket.getsockname()})"
        command = [REPOSITORY / "tests/support/isolate_network.sh", sys.executable, "-c", program]
        result = subprocess.run(command, capture_output=True, text=True)
    if "cannot create a network namespace" in result.stderr:
        pytest.skip(result.stderr)
    assert result.returncode == 0, result.stderr

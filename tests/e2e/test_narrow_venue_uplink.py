"""A venue whose only uplink carries 1.5 times the feed, in the simulator."""

import subprocess
from pathlib import Path

import pytest
from local_network import BIN_DIRECTORY

SCENARIO_PATH = Path(__file__).parent / "samples/ingest-change-on-narrow-uplink.toml"


@pytest.mark.xfail(raises=AssertionError, reason="the feed does not catch up after the move to the other ingest")
def test_a_change_of_ingest_costs_no_packet():
    for seed in range(1, 11):
        command = [BIN_DIRECTORY / "feedrelay-lab", "simulate", SCENARIO_PATH, "--jobs", "1", "--seed", str(seed)]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout

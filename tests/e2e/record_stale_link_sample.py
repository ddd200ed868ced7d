"""Records tests/archive/samples/stale-link-v4 with the programs of release 0.3.0 in FEEDRELAY_BIN_DIRECTORY.

Usage: record_stale_link_sample.py OUTPUT_DIRECTORY

The first publisher airs packets 0 to 99. Its spool then returns to its state after packet 9, as after a power loss, and
the relays restart. The second publisher airs packets 100 to 149, and links them to the spool's position.
"""

import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from local_network import LocalNetwork
from record_history_sample import DRAIN_TIME_S, SampleRecorder, copy_sample


def record_sample(network: LocalNetwork, output_directory: Path) -> None:
    expiry = ["--expires", "2126-01-01T00:00:00Z"]
    network.grant_profile("venue", "--venue", "stadium", "--feeds", "feed-0", *expiry)
    network.grant_profile("holder", "--region", "west", "--feeds", "*", *expiry)
    network.start_nodes()
    recorder = SampleRecorder(network)
    recorder.start_ready_publisher(0, "spool")
    recorder.send_packets(10)
    time.sleep(DRAIN_TIME_S)
    shutil.copytree(network.directory / "spool", network.directory / "old-spool")
    recorder.send_packets(100)
    network.stop_process("publisher-0")
    for name in network.get_nodes():
        network.stop_process(name, signal.SIGKILL)
    network.start_nodes()
    recorder.start_ready_publisher(1, "old-spool")
    recorder.send_packets(150)
    network.stop_process("publisher-1")
    for name in network.get_nodes():
        network.stop_process(name)
    for spool_name in ("spool", "old-spool"):
        shutil.rmtree(network.directory / spool_name)
    copy_sample(network, output_directory)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        network = LocalNetwork(Path(directory) / "network")
        try:
            record_sample(network, Path(sys.argv[1]))
        finally:
            network.kill_processes()


if __name__ == "__main__":
    main()

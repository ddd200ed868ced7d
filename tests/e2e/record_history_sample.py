"""Records a sample of tests/archive/samples/ with the programs in FEEDRELAY_BIN_DIRECTORY.

Usage: record_history_sample.py OUTPUT_DIRECTORY

One stream of numbered packets, 50 a second, goes to all publishers:

| Packets    | Event                                                                                              |
|------------|----------------------------------------------------------------------------------------------------|
| 0 to 149   | The first publisher airs them, and is killed. Its standby takes over, if the release has standbys  |
| 150 to 299 | The second publisher airs them, and is stopped. A third one, with another spool, follows at once   |
| 300 to 449 | The third publisher airs them. 30 to 49 are deleted by their times                                 |
| 450 to 499 | Only its spool has them while the times of 470 to 479 are deleted. A fourth publisher saves them   |
| 500 to 549 | The fourth publisher airs them                                                                     |
| 550 to 599 | Only its spool has them while the times of 570 to 579 are deleted. The sample ends here            |

expected.json has what that release replayed from the sample, before and after the spool was saved, and its `report`.
"""

import json
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from local_network import FEEDRELAY, LocalNetwork, read_events, run_feedrelay, wait_until

INPUT_PORTS = [7990, 7991, 7992, 7993]
PACKET_INTERVAL_S = 0.02
DRAIN_TIME_S = 4


def has_option(command, option):
    return option in subprocess.run([FEEDRELAY, command, "--help"], capture_output=True, text=True).stdout


class SampleRecorder:
    def __init__(self, network):
        self.network = network
        self.send_times = []
        self.sender = socket.socket(type=socket.SOCK_DGRAM)

    def send_packets(self, end):
        while len(self.send_times) < end:
            self.send_times.append(time.time())
            for port in INPUT_PORTS:
                self.sender.sendto(b"packet %08d\n" % (len(self.send_times) - 1), (self.network.host, port))
            time.sleep(PACKET_INTERVAL_S)

    def start_publisher(self, index, spool_name, *options):
        directory = self.network.directory
        events_path = directory / f"publisher-{index}.jsonl"
        events_path.unlink(missing_ok=True)
        options += ("--profile", directory / "venue.toml", "--feed", "feed-0", "--events", events_path)
        options += ("--input", f"udp://{self.network.host}:{INPUT_PORTS[index]}", "--spool-dir", directory / spool_name)
        self.network.start_process(f"publisher-{index}", "publish", *options)
        return events_path

    def start_ready_publisher(self, index, spool_name, *options):
        events_path = self.start_publisher(index, spool_name, *options)
        wait_until(lambda: read_events(events_path, "ready"), "the publisher is ready")
        time.sleep(DRAIN_TIME_S)

    def delete_packets(self, begin, end):
        begin_time, end_time = (f"{self.send_times[index] - PACKET_INTERVAL_S / 4:.6f}" for index in (begin, end))
        options = ["--feed", "feed-0", "--from", begin_time, "--to", end_time, "--yes"]
        run_feedrelay("delete", "--config", self.network.config_path, *options)

    def delete_spooled_packets(self, publisher_index, end):
        """Leaves the packets up to `end` in the spool of a killed publisher, and deletes ten of them."""
        time.sleep(DRAIN_TIME_S)
        for name in self.network.get_nodes():
            self.network.stop_process(name)
        self.send_packets(end)
        time.sleep(DRAIN_TIME_S)
        self.network.stop_process(f"publisher-{publisher_index}", signal.SIGKILL)
        self.network.start_nodes()
        self.delete_packets(end - 30, end - 20)

    def replay_runs(self):
        """Returns the first and the last number of each run of consecutive packets."""
        options = ["--profile", self.network.directory / "holder.toml", "--feed", "feed-0", "--output", "-"]
        runs = []
        for line in subprocess.run([FEEDRELAY, "replay", *options], capture_output=True).stdout.splitlines():
            number = int(line.split()[1])
            if not runs or runs[-1][1] != number - 1:
                runs.append([number, number])
            runs[-1][1] = number
        return runs

    def record_epochs(self):
        network = self.network
        self.start_ready_publisher(0, "spool-first")
        has_standby = has_option("publish", "--standby")
        if has_standby:
            self.start_ready_publisher(1, "spool-second", "--standby")
        self.send_packets(150)
        network.stop_process("publisher-0", signal.SIGKILL)
        if not has_standby:
            self.start_ready_publisher(1, "spool-first")
        self.send_packets(300)
        network.processes["publisher-1"].terminate()
        self.start_publisher(2, "spool")
        self.send_packets(450)
        network.stop_process("publisher-1")
        self.delete_packets(30, 50)
        time.sleep(DRAIN_TIME_S)
        network.stop_process("subscriber")
        self.delete_spooled_packets(2, 500)
        self.start_ready_publisher(3, "spool")
        self.send_packets(550)
        self.delete_spooled_packets(3, 600)


def copy_sample(network, output_directory):
    shutil.copytree(
        network.directory,
        output_directory,
        ignore=lambda _, names: [n for n in names if n.endswith((".log", ".jsonl", ".bin")) and ".v1." not in n],
    )
    for path in output_directory.glob("*.toml"):
        path.write_text(path.read_text().replace(network.host, "127.0.0.1"))


def record_sample(network, output_directory):
    expiry = ["--expires", "2126-01-01T00:00:00Z"]
    network.grant_profile("venue", "--venue", "stadium", "--feeds", "feed-0", *expiry)
    holder_path = network.grant_profile("holder", "--region", "west", "--feeds", "*", *expiry)
    network.start_nodes()
    options = ["--profile", holder_path, "--feed", "feed-0", "--output", network.directory / "live.bin"]
    network.start_process("subscriber", "subscribe", *options)
    recorder = SampleRecorder(network)
    recorder.record_epochs()
    expected = {"saved_runs": recorder.replay_runs()}
    if has_option("report", "--format"):
        expected["report_end"] = f"{recorder.send_times[450]:.6f}"
        options = ["--config", network.config_path, "--to", expected["report_end"], "--format", "json"]
        expected["report"] = json.loads(run_feedrelay("report", *options).stdout)
    for name in network.get_nodes():
        network.stop_process(name)
    copy_sample(network, output_directory)
    network.start_nodes()
    recorder.start_ready_publisher(3, "spool")
    expected["all_runs"] = recorder.replay_runs()
    (output_directory / "expected.json").write_text(json.dumps(expected) + "\n")


def main():
    with tempfile.TemporaryDirectory() as directory:
        network = LocalNetwork(Path(directory) / "network")
        try:
            record_sample(network, Path(sys.argv[1]))
        finally:
            network.kill_processes()


if __name__ == "__main__":
    main()

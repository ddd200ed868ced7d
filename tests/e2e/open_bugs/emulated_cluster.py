"""Real processes on the hosts of network_emulator.cpp, for the scripts that test_open_bugs.py runs.

A script's arguments are the binary directory, an empty working directory, and optionally --control, which leaves the
bug's trigger out. The script has to be the first process of a PID namespace, whose end kills all other processes.
"""

import ctypes
import itertools
import json
import os
import signal
import struct
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from local_network import read_events, wait_until

BUG_EXIT_STATUS = 3
IS_CONTROL = "--control" in sys.argv
NODES = "ingest-a1 ingest-a2 gateway-a1 gateway-a2 gateway-b1 gateway-b2 edge-b1 edge-b2".split()
# A stall of the host costs a few packets, which no script counts as its bug.
MAX_STALL_PACKETS = 60
DELAY_S = 2.5
PATHS = (0, 1)
OPERATOR_HOST = "operator-x"
RECORD = struct.Struct("qQ")
CLONE_NEWNET = 0x40000000


def exit_with_result(description, value, is_correct):
    print(f"{description}: {value}")
    sys.exit(0 if is_correct else BUG_EXIT_STATUS)


def read_records(path):
    """Returns the Unix time and the index of each datagram in the log at `path`."""
    data = path.read_bytes()
    records = RECORD.iter_unpack(data[: len(data) - len(data) % RECORD.size])
    return [(nanoseconds / 1e9, index) for nanoseconds, index in records]


def get_region(host):
    return host.split("-")[1][0]


def get_link_properties(source, destination, path):
    """Returns the one-way delay in milliseconds, and the loss."""
    if OPERATOR_HOST in (source, destination):
        return 0.1, 0
    if get_region(source) != get_region(destination):
        return (72, 0.005) if path == 0 else (80, 0.03)
    return (5, 0.005) if any(host.startswith(("publisher", "site")) for host in (source, destination)) else (0.3, 0)


class Process:
    def __init__(self, name, command, event_path):
        self.name, self.event_path = name, event_path
        with event_path.with_suffix(".log").open("wb") as log:
            self.popen = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def read_events(self, name):
        return read_events(self.event_path, name)

    def read_log(self):
        return self.event_path.with_suffix(".log").read_text(errors="replace")

    def wait_for_event(self, name):
        wait_until(lambda: self.read_events(name), f"{self.name} has the event {name!r}")

    def stop(self, signal_number=signal.SIGTERM):
        self.popen.send_signal(signal_number)
        return self.popen.wait(20)


class Cluster:
    """Hosts are named ROLE-REGION[SUFFIX], and the venue is in region `a`. `node_options` maps a prefix of node names
    to a line of their tables in network.toml. The calling thread moves to a host that no fault affects."""

    def __init__(self, feed_count, bitrate_mbps, node_names=NODES, node_options=None, network_options=""):
        if os.getpid() != 1:
            sys.exit("the script needs namespaces of its own: run it through test_open_bugs.py")
        self.feed_count, self.bitrate_mbps, self.node_names = feed_count, bitrate_mbps, node_names
        self.node_options, self.network_options = dict(node_options or {}), network_options
        binary_directory, self.directory = map(Path, sys.argv[1:3])
        self.binary, self.config_path = binary_directory / "feedrelay", self.directory / "network.toml"
        self.host_indexes, self.namespace_paths, self.processes, self.subscribers = {}, {}, {}, []
        self.numbers = itertools.count(1)
        self.emulator = subprocess.Popen(
            [binary_directory / "network_emulator"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        for name in [OPERATOR_HOST, *node_names]:
            self.add_host(name)
        with open(self.namespace_paths[OPERATOR_HOST]) as namespace:
            if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) != 0:
                raise RuntimeError(f"setns to the namespace of {OPERATOR_HOST} failed")
        self.write_config()
        self.run_feedrelay("init", self.directory)
        self.grant_profile("venue", "--venue", "venue-a", "--feeds", "*")
        for name in self.select_hosts("archive"):  # Archives on one file system would count as one copy.
            (self.directory / name).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.directory / name], check=True)

    def send_command(self, *words):
        print(*words, file=self.emulator.stdin, flush=True)
        return int(self.emulator.stdout.readline())

    def add_host(self, name):
        if name in self.host_indexes:
            return
        self.host_indexes[name] = len(self.host_indexes) + 1
        namespace_fd = self.send_command("host", self.host_indexes[name])
        self.namespace_paths[name] = f"/proc/{self.emulator.pid}/fd/{namespace_fd}"
        for other, path in itertools.product(self.host_indexes, PATHS):
            links = self.list_links([name], [other], [path]) + self.list_links([other], [name], [path])
            for command, value in zip(("delay_ms", "loss"), get_link_properties(name, other, path)):
                self.send_command(command, value, *links)

    def select_hosts(self, *prefixes):
        return [name for name in self.host_indexes if name.startswith(prefixes)]

    def list_links(self, sources, destinations, paths=PATHS):
        """Returns the emulator's words for the links from `sources` to `destinations`."""
        return [
            f"{self.host_indexes[source]} {self.host_indexes[destination]} {path}"
            for source, destination, path in itertools.product(sources, destinations, paths)
        ]

    def set_loss(self, hosts, other_hosts, loss):
        self.send_command("loss", loss, *self.list_links(hosts, other_hosts), *self.list_links(other_hosts, hosts))

    def limit_uplink(self, host, rate_mbps):
        self.send_command("uplink", self.host_indexes[host], rate_mbps)

    def limit_downlink(self, host, rate_mbps):
        self.send_command("downlink", self.host_indexes[host], rate_mbps)

    def count_bytes(self, sources, destinations):
        return self.send_command("bytes", *self.list_links(sources, destinations))

    def write_config(self):
        lines = [f"delay_ms = {round(DELAY_S * 1000)}", self.network_options]
        for feed in range(self.feed_count):
            lines += ["[[feeds]]", f'name = "feed-{feed}"', 'venue = "venue-a"', f"bitrate_mbps = {self.bitrate_mbps}"]
        for name in self.node_names:
            role = name.split("-")[0]
            paths = PATHS if role in ("gateway", "archive") else PATHS[:1]
            ips = [f"10.0.{self.host_indexes[name]}.{path + 1}" for path in paths]
            lines += ["[[nodes]]", f'name = "{name}"', f'role = "{role}"', f'region = "{get_region(name)}"']
            lines += [f"addresses = {json.dumps([f'{ip}:7000' for ip in ips])}", f'admin_address = "{ips[0]}:7000"']
            lines += ["workers = 1", *(line for prefix, line in self.node_options.items() if name.startswith(prefix))]
            if role == "ingest":
                lines.append('venue = "venue-a"')
            if role == "archive":
                lines.append(f"bulk_addresses = {json.dumps([f'{ip}:7001' for ip in ips])}")
        self.config_path.write_text("\n".join(lines) + "\n")

    def reload_nodes(self, node_options):
        self.node_options.update(node_options)
        self.write_config()
        for name in self.node_names:
            self.processes[name].popen.send_signal(signal.SIGHUP)

    def run_feedrelay(self, *arguments, check=True):
        return subprocess.run([self.binary, *map(str, arguments)], timeout=60, check=check).returncode

    def run_operator_command(self, command, *arguments):
        self.run_feedrelay(command, "--config", self.config_path, *arguments)

    def get_profile_path(self, name):
        return self.directory / f"{name}.toml"

    def grant_profile(self, name, *options):
        output_options = ["--output", self.get_profile_path(name)]
        self.run_operator_command("grant", "--name", name, "--not-before", 0, *options, *output_options)

    def grant_holder(self, name, *options):
        self.grant_profile(name, "--region", get_region(name), "--feeds", "*", *options)

    def start_process(self, name, *arguments):
        self.add_host(name)
        event_path = self.directory / f"{name}-{next(self.numbers)}.jsonl"
        event_options = ["--events", event_path] if arguments[0] in ("publish", "subscribe") else []
        command = ["nsenter", f"--net={self.namespace_paths[name]}", self.binary, *arguments, *event_options]
        self.processes[name] = Process(name, command, event_path)
        return self.processes[name]

    def start_node(self, name, *options):
        role = ["archive", "--data-dir", self.directory / name / "data"] if name.startswith("archive") else ["relay"]
        self.start_process(name, *role, "--config", self.config_path, "--node", name, *options)

    def start_nodes(self):
        for name in self.node_names:
            self.start_node(name)
        time.sleep(2.5)

    def start_joined_edges(self, names):
        token_path = self.directory / "token.toml"
        token_options = ["--region", get_region(names[0]), "--count", len(names), "--expires", "now+1h"]
        self.run_operator_command("token", *token_options, "--output", token_path)
        for name in names:
            self.add_host(name)
            options = ["--address", f"10.0.{self.host_indexes[name]}.1:7000", "--state-dir", self.directory / name]
            edge = self.start_process(name, "relay", "--join", token_path, "--workers", 1, *options)
            wait_until(lambda: "is running" in edge.read_log(), f"{name} runs")

    def start_feeds(self, bitrate_share=1.0):
        """Starts the publishers and encoders, and the nodes unless they run. Returns the publishers."""
        if not self.processes:
            self.start_nodes()
        publishers = []
        for feed in range(self.feed_count):
            options = ["--profile", self.get_profile_path("venue"), "--feed", f"feed-{feed}"]
            options += ["--input", "udp://127.0.0.1:5000", "--spool-dir", self.directory / f"spool-{feed}"]
            publishers.append(self.start_process(f"publisher-a{feed}", "publish", *options))
        for publisher in publishers:
            publisher.wait_for_event("ready")
        datagrams_per_frame = self.bitrate_mbps * 1e6 / 8 / 1316 / 25 * bitrate_share
        for feed, publisher in enumerate(publishers):
            host_index, log_path = self.host_indexes[publisher.name], self.directory / f"encoder-{feed}.bin"
            self.send_command("encoder", host_index, 25 + 25 * (feed % 2), datagrams_per_frame, feed + 1, log_path)
        return publishers

    def start_subscriber(self, name, feeds, priority=0, awaited_event="accepted"):
        """Starts the holder `name` on a host of that name."""
        self.add_host(name)
        if not self.get_profile_path(name).exists():
            self.grant_holder(name, "--priority", priority)
        options = ["--profile", self.get_profile_path(name)]
        for feed in feeds:
            port = 20000 + feed
            self.send_command("decoder", self.host_indexes[name], port, self.directory / f"{name}-{feed}.bin")
            options += ["--feed", f"feed-{feed}", "--output", f"udp://127.0.0.1:{port}"]
        subscriber = self.start_process(name, "subscribe", *options)
        subscriber.feeds, subscriber.priority = feeds, priority
        self.subscribers.append(subscriber)
        if awaited_event:
            subscriber.wait_for_event(awaited_event)
        return subscriber

    def read_sent_packets(self, feed):
        return read_records(self.directory / f"encoder-{feed}.bin")

    def read_released_indexes(self, subscriber):
        return {index for _, index in read_records(self.directory / f"{subscriber.name}-{subscriber.feeds[0]}.bin")}

    def list_owed_indexes(self, subscriber, start_time, end_time):
        """Returns the packets of the subscriber's first feed whose slots are between `start_time` and `end_time`."""
        packets = self.read_sent_packets(subscriber.feeds[0])
        return {index for send_time, index in packets if start_time <= send_time + DELAY_S < end_time}

    def count_missed_packets(self, subscriber, start_time, end_time):
        return len(self.list_owed_indexes(subscriber, start_time, end_time) - self.read_released_indexes(subscriber))

    def count_unannounced_misses(self, start_time, end_time):
        """Returns the missed packets of each subscriber that has no `suspended` event."""
        return {
            subscriber.name: self.count_missed_packets(subscriber, start_time, end_time)
            for subscriber in self.subscribers
            if not subscriber.read_events("suspended")
        }

    def fetch_report(self):
        command = [self.binary, "report", "--config", self.config_path, "--format", "json", "--to", "now"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=60).stdout)

    def fetch_json(self, name, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://10.0.{self.host_indexes[name]}.1:7000{path}", timeout=5) as response:
            return json.load(response)

"""A network whose edges serve SRT, its publisher, and the links and decoders of SRT callers."""

import heapq
import itertools
import json
import random
import select
import socket
import subprocess
import time

from local_network import read_events, run_feedrelay, wait_until
from media_tools import FFMPEG, BackgroundTask, find_free_port

SRT_PORTS = {"edge-1": 7601, "edge-2": 7602}


def enable_srt(network):
    for name, port in SRT_PORTS.items():
        network.edit_config(f'name = "{name}"\n', f'name = "{name}"\nsrt_address = "{network.host}:{port}"\n')


def grant_urls(network, name, *options, feeds="*", feed="feed-0"):
    path = network.grant_profile(name, "--srt", "--region", "west", "--feeds", feeds, *options)
    urls = path.read_text().replace("FEED", feed).splitlines()
    path.unlink()
    return urls


def get_address(url):
    host, port = url.removeprefix("srt://").split("?")[0].split(":")
    return host, int(port)


def get_edge(url):
    return next(name for name, port in SRT_PORTS.items() if port == get_address(url)[1])


def read_srt_status(network, edge):
    return json.loads(network.fetch_admin_page(edge, "/status"))["srt"]


def read_report(network, client="holder"):
    report = run_feedrelay("report", "--config", network.config_path, "--client", client, "--format", "json")
    return json.loads(report.stdout)


def read_gaps(network, client="holder"):
    return read_report(network, client)["gaps"]


def read_client_totals(network, client):
    return next(iter(read_report(network, client)["clients"]), None)


def start_publisher(network, name="publisher"):
    """Returns the UDP port of its input."""
    port = find_free_port()
    events = network.directory / f"{name}.jsonl"
    options = ["--profile", network.grant_profile(name, "--venue", "stadium"), "--events", events]
    options += ["--input", f"udp://127.0.0.1:{port}", "--spool-dir", network.directory / f"{name}.spool"]
    network.start_process(name, "publish", "--feed", "feed-0", *options)
    wait_until(lambda: read_events(events, "ready"), "the publisher is ready")
    return port


def start_decoder(network, name, program, url, port):
    """Runs `program`, which forwards each SRT payload to the UDP `port` unchanged."""
    output = f"udp://127.0.0.1:{port}"
    raw_input = ["-f", "data", "-raw_packet_size", "1316", "-probesize", "32", "-fflags", "nobuffer", "-i", url]
    raw_output = ["-map", "0", "-c", "copy", "-f", "data", "-flush_packets", "1", output]
    # GStreamer takes # for the start of a URL's fragment.
    source = ["srtsrc", "uri=" + url.replace("#", "%23")]
    command = {
        "ffmpeg": [*FFMPEG, *raw_input, *raw_output],
        "gstreamer": ["gst-launch-1.0", "-q", *source, "!", "udpsink", "host=127.0.0.1", f"port={port}", "sync=false"],
        "srt-live-transmit": ["srt-live-transmit", "-autoreconnect", "no", url, output],
    }[program]
    with open(network.directory / f"{name}.log", "a") as log:
        network.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
    return network.processes[name]


class ImpairedLink(BackgroundTask):
    """A NAT for one client of `target`, which delays and drops datagrams in both directions."""

    def __init__(self, target, delay_s=0.0, loss=0.0):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self.socket.bind(("127.0.0.1", 0))
        self.address = "%s:%d" % self.socket.getsockname()
        self.target = target
        self.client = None
        self.delay_s = delay_s
        self.loss = loss
        self.random = random.Random(1)
        self.queue = []
        self.numbers = itertools.count()

    def redirect_url(self, url):
        return url.replace("%s:%d" % self.target, self.address)

    def is_forwarded(self, datagram):
        return self.random.random() >= self.loss

    def run_step(self):
        timeout_s = max(self.queue[0][0] - time.monotonic(), 0) if self.queue else 0.1
        if select.select([self.socket], [], [], timeout_s)[0]:
            datagram, source = self.socket.recvfrom(65536)
            if source != self.target:
                self.client = source
            if self.is_forwarded(datagram):
                destination = self.client if source == self.target else self.target
                heapq.heappush(self.queue, (time.monotonic() + self.delay_s, next(self.numbers), datagram, destination))
        while self.queue and self.queue[0][0] <= time.monotonic():
            self.socket.sendto(*heapq.heappop(self.queue)[2:])

"""Two feeds of real video, a subscriber that nothing may disturb, and a site with an --outputs file."""

import contextlib
import json
import signal

from host_stalls import assert_no_gap
from local_network import read_events, wait_until
from media_tools import (
    H264,
    TS_PACKET_BYTES,
    UdpPlayer,
    UdpRecorder,
    encode_clip,
    find_free_port,
    find_run,
    split_bytes,
)

CLIP_DURATION_S = 4
FEEDS = ["feed-0", "feed-1"]


def split_at_pictures(stream):
    """Returns datagrams as ffmpeg sends them: each picture, or the tables before it, begins a new one."""
    pictures = [b""]
    has_video = False
    for packet in split_bytes(stream, TS_PACKET_BYTES):
        starts_video = packet[1:3] == b"\x41\x00"
        if has_video and (starts_video or packet[1:3] in (b"\x40\x00", b"\x40\x11")):
            pictures.append(b"")
            has_video = False
        has_video |= starts_video
        pictures[-1] += packet
    return [datagram for picture in pictures for datagram in split_bytes(picture)]


def encode_clips(directory):
    """Returns the stream of each feed. They have no picture in common."""
    filters = dict(zip(FEEDS, ["null", "negate"]))
    return {
        feed: encode_clip(directory / f"{feed}.ts", [*H264, "-vf", filters[feed]], CLIP_DURATION_S).read_bytes()
        for feed in FEEDS
    }


def format_outputs(*outputs):
    return "".join(
        f"[[outputs]]\nname = {json.dumps(name)}\nfeed = {json.dumps(feed)}\nurl = {json.dumps(str(url))}\n"
        for name, feed, url in outputs
    )


class VideoSite(contextlib.ExitStack):
    """At the end of its `with` block, it checks that the subscriber "bystander" has missed nothing."""

    def __init__(self, network, clips):
        super().__init__()
        self.network = network
        self.clips = clips
        self.outputs_path = network.directory / "outputs.toml"
        self.events_path = network.directory / "site.jsonl"
        self.players = {}

    def start_feeds(self):
        network = self.network
        second_feed = '[[feeds]]\nname = "feed-1"\nvenue = "stadium"\nbitrate_mbps = 5\n\n[[feeds]]\nname = "feed-0"'
        network.edit_config('[[feeds]]\nname = "feed-0"', second_feed)
        network.start_nodes()
        venue_path = network.grant_profile("venue", "--venue", "stadium")
        for feed in FEEDS:
            port = find_free_port()
            events_path = network.directory / f"{feed}.jsonl"
            options = ["--profile", venue_path, "--feed", feed, "--input", f"udp://127.0.0.1:{port}"]
            options += ["--spool-dir", network.directory / "spool", "--events", events_path]
            network.start_process(feed, "publish", *options)
            wait_until(lambda: read_events(events_path, "ready"), f"the publisher of {feed} is ready")
            self.players[feed] = self.enter_context(
                UdpPlayer(split_at_pictures(self.clips[feed]), CLIP_DURATION_S, port)
            )
        self.bystander = self.enter_context(UdpRecorder())
        options = ["--profile", self.grant_profile("bystander"), "--events", network.directory / "bystander.jsonl"]
        options += ["--feed", "feed-0", "--output", f"udp://127.0.0.1:{self.bystander.port}"]
        network.start_process("bystander", "subscribe", *options)
        self.push(self.check_bystander)

    def check_bystander(self, exception_type, *_):
        if exception_type is None:
            self.wait_for_datagrams(self.bystander)
            assert_no_gap(self.network.directory / "bystander.jsonl")
            self.assert_contiguous(self.bystander.datagrams, "feed-0")

    def grant_profile(self, name, *options):
        return self.network.grant_profile(name, "--region", "west", "--feeds", "*", *options)

    def start_site(self, outputs, *options, grant_options=()):
        self.outputs_path.write_text(format_outputs(*outputs))
        options += ("--profile", self.grant_profile("site", *grant_options), "--events", self.events_path)
        self.network.start_process("site", "subscribe", "--outputs", self.outputs_path, *options)
        wait_until(lambda: self.list_events("outputs_reloaded", "output_added"), "the site has read its outputs")

    def reload_text(self, text):
        """Returns the event with the result."""
        count = len(self.list_events("outputs_reloaded", "outputs_rejected"))
        self.outputs_path.write_text(text)
        self.network.processes["site"].send_signal(signal.SIGHUP)
        return wait_until(lambda: self.list_events("outputs_reloaded", "outputs_rejected")[count:], "the reload ends")[
            0
        ]

    def reload_outputs(self, *outputs):
        assert self.reload_text(format_outputs(*outputs))["event"] == "outputs_reloaded"

    def list_events(self, *names):
        return [event for event in read_events(self.events_path) if event["event"] in names]

    def list_changes(self, name):
        return [(event["output"], event["feed"]) for event in self.list_events(name)]

    def wait_for_change(self, name, output, feed, count=1):
        wait_until(lambda: self.list_changes(name).count((output, feed)) >= count, f"{name}: {output}, {feed}")

    def wait_for_datagrams(self, recorder, count=100):
        expected_count = len(recorder.datagrams) + count
        wait_until(lambda: len(recorder.datagrams) >= expected_count, f"{count} more datagrams are released")

    def assert_contiguous(self, datagrams, feed):
        find_run(list(datagrams), list(self.players[feed].datagrams))

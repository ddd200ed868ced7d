"""Real video through two publishers of one feed, of which the active one fails."""

import contextlib
import json
import signal
import subprocess
import time
import urllib.request

import pytest
from host_stalls import assert_no_gap
from local_network import read_events, run_feedrelay, wait_until
from media_tools import (
    FFMPEG,
    FRAME_RATE,
    H264,
    UdpRecorder,
    assert_on_time,
    decode_frames,
    encode_clip,
    find_free_port,
    has_pat,
)

CLIP_DURATION_S = 4


class Venue:
    """The publishers "main" and "standby", and a subscriber that sends to `received`."""

    def __init__(self, network, received):
        self.network = network
        self.received = received
        self.ports = {"main": find_free_port(), "standby": find_free_port()}
        self.admin_ports = {name: find_free_port() for name in self.ports}
        network.start_nodes()
        self.profile = network.grant_profile("venue", "--venue", "stadium")
        self.holder = network.grant_profile("holder", "--region", "west", "--feeds", "*", "--not-before", "0")
        self.start_client("subscriber", "subscribe", self.holder, "--output", f"udp://127.0.0.1:{received.port}")
        self.wait_for_event("subscriber", "accepted")
        self.start_publisher("main")
        self.start_publisher("standby", "--standby")

    def get_events_path(self, name):
        return self.network.directory / f"{name}.jsonl"

    def start_client(self, name, command, profile, *options):
        self.get_events_path(name).unlink(missing_ok=True)
        common = ["--profile", profile, "--feed", "feed-0", "--events", self.get_events_path(name)]
        self.network.start_process(name, command, *common, *options)

    def start_publisher(self, name, *options):
        spool = ["--spool-dir", self.network.directory / f"{name}.spool"]
        options += ("--admin", f"127.0.0.1:{self.admin_ports[name]}")
        self.start_client(
            name, "publish", self.profile, "--input", f"udp://127.0.0.1:{self.ports[name]}", *spool, *options
        )
        self.wait_for_event(name, "ready")

    def fetch_status(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.admin_ports[name]}/status", timeout=5) as response:
            return json.load(response)

    def wait_for_event(self, name, event):
        wait_until(lambda: read_events(self.get_events_path(name), event), f"{name} reports {event}")

    def stop_and_replay(self, *names):
        assert [self.network.stop_process(name) for name in names] == [0] * len(names)
        path = self.network.directory / "replay.ts"
        run_feedrelay("replay", "--profile", self.holder, "--feed", "feed-0", "--output", path)
        return path.read_bytes()


@pytest.fixture
def venue(network):
    with UdpRecorder() as received:
        yield Venue(network, received)


@contextlib.contextmanager
def run_encoder(clip, port, loop_count):
    command = [*FFMPEG, "-re", "-stream_loop", str(loop_count - 1), "-i", clip, "-c", "copy", "-f", "mpegts"]
    with subprocess.Popen([*command, f"udp://127.0.0.1:{port}?pkt_size=1316"]) as process:
        try:
            yield process
        finally:
            process.kill()


def test_video_is_identical_through_the_sigkill_of_each_publisher(network, venue, tmp_path):
    clip = encode_clip(tmp_path / "clip.ts", duration_s=CLIP_DURATION_S)
    with UdpRecorder(*venue.ports.values()) as sent, run_encoder(clip, sent.port, 2) as encoder:
        time.sleep(2)
        status = venue.fetch_status("standby")
        assert (status["standby"], status["problems"]) == (True, [])
        network.stop_process("main", signal.SIGKILL)
        venue.wait_for_event("standby", "accepted")
        venue.start_publisher("main")
        assert [event["reason"] for event in read_events(venue.get_events_path("main"), "queued")] == ["standby"]
        time.sleep(2)
        network.stop_process("standby", signal.SIGKILL)
        assert encoder.wait() == 0
        time.sleep(0.5)

    replayed = venue.stop_and_replay("main")
    wait_until(lambda: venue.received.datagrams[-5:] == sent.datagrams[-5:], "the last datagrams are released")
    assert_no_gap(venue.get_events_path("subscriber"))
    assert venue.received.datagrams == sent.datagrams
    assert_on_time(sent.times, venue.received.times)
    assert replayed == b"".join(sent.datagrams)
    assert decode_frames(replayed) == 2 * decode_frames(clip.read_bytes())
    assert len(read_events(venue.get_events_path("subscriber"), "epoch_changed")) == 2


def test_a_standby_with_another_encoder_takes_over_at_a_keyframe(venue, tmp_path):
    main_clip = encode_clip(tmp_path / "main.ts", duration_s=CLIP_DURATION_S)
    backup_clip = encode_clip(tmp_path / "backup.ts", [*H264, "-vf", "hflip"], CLIP_DURATION_S + 1)
    with UdpRecorder(venue.ports["standby"]) as backup, run_encoder(backup_clip, backup.port, 1) as encoder:
        with run_encoder(main_clip, venue.ports["main"], 1):
            time.sleep(2.3)
        failure_time = time.time()
        assert encoder.wait() == 0
        time.sleep(0.5)

    replayed = venue.stop_and_replay("standby", "main")
    received = venue.received.datagrams
    wait_until(lambda: received[-5:] == backup.datagrams[-5:], "the last datagrams are released")
    assert_no_gap(venue.get_events_path("subscriber"))
    count = next(count for count in range(1, len(received)) if received[-count] != backup.datagrams[-count]) - 1
    assert has_pat(received[-count])
    assert backup.times[-count][0] - failure_time < 1.1  # One keyframe interval.
    frames = decode_frames(b"".join(received[-count:]))
    assert len(frames) >= FRAME_RATE and frames == decode_frames(backup_clip.read_bytes())[-len(frames) :]
    assert replayed == b"".join(received)

"""`replay --follow`: real video at a constant distance behind the live feed."""

import signal
import statistics
import subprocess
import time

from host_stalls import skip_if_host_stalled_at
from local_network import read_events, run_feedrelay, wait_until
from media_tools import (
    DELAY_S,
    FFMPEG,
    FRAME_RATE,
    UdpRecorder,
    decode_frames,
    encode_clip,
    find_free_port,
    find_run,
    get_hash_options,
    has_keyframe,
    parse_frame_hashes,
)
from test_real_video import run_process
from test_standby import Venue
from video_site import VideoSite, encode_clips

DISTANCE_S = 6


def start_follower(network, name, output, *options):
    events_path = network.directory / f"{name}.jsonl"
    options += ("--profile", network.directory / "bystander.toml", "--feed", "feed-0", "--events", events_path)
    network.start_process(name, "replay", "--follow", "--output", output, *options)
    return events_path


def test_a_follower_keeps_its_distance_through_an_archive_crash(network, tmp_path):
    clips = encode_clips(tmp_path)
    with VideoSite(network, clips) as site:
        site.start_feeds()
        live, shifted = site.bystander, site.enter_context(UdpRecorder())
        site.wait_for_datagrams(live, 1)
        time.sleep(DISTANCE_S - DELAY_S + 1.5)  # Until --from is a keyframe interval after the grant.
        url = f"udp://127.0.0.1:{shifted.port}"
        events_path = start_follower(network, "shifted", url, "--from", f"now-{DISTANCE_S}s", "--keyframe")
        recording_path = tmp_path / "recording.ts"
        recording_events_path = start_follower(network, "recording", recording_path)
        site.wait_for_datagrams(shifted)
        network.stop_process("archive-west", signal.SIGKILL)
        site.wait_for_datagrams(shifted, 1200)
        wait_until(lambda: recording_path.stat().st_size > 0, "the recording has started")
        assert [network.stop_process(name) for name in ("shifted", "recording")] == [0, 0]

    # It starts within the first round of the clip.
    live_times = live.times[find_run(shifted.datagrams, live.datagrams) :]
    distances = [late - early + DELAY_S for (early, _), (late, _) in zip(live_times, shifted.times)]
    distance = statistics.median(distances)
    assert distance >= DISTANCE_S - 0.05
    assert abs(read_events(events_path, "following")[0]["distance_ms"] / 1000 - distance) < 0.5
    stray_times = [time_s for (time_s, _), other in zip(shifted.times, distances) if abs(other - distance) > 0.2]
    skip_if_host_stalled_at(stray_times)
    assert stray_times == []
    picture_end = max(index for index, datagram in enumerate(shifted.datagrams) if has_keyframe(datagram))
    frames = decode_frames(b"".join(shifted.datagrams[:picture_end]))
    assert find_run(frames, decode_frames(clips["feed-0"]) * 10) % FRAME_RATE == 0
    assert recording_path.read_bytes() in b"".join(site.players["feed-0"].datagrams)
    for path in (events_path, recording_events_path):
        assert [event["event"] for event in read_events(path)] == ["following", "started", "complete"]


def test_an_srt_decoder_of_a_follower_plays_through_a_takeover_by_the_standby(network, tmp_path):
    clip_path = encode_clip(tmp_path / "clip.ts", duration_s=6)
    with UdpRecorder() as received:
        venue = Venue(network, received)
        url = f"srt://127.0.0.1:{find_free_port()}"
        venue.start_client(
            "follower", "replay", venue.holder, "--follow", "--from", "now", "--output", f"{url}?mode=listener"
        )
        command = [*FFMPEG, "-threads", "1", "-i", url, *get_hash_options(5 * FRAME_RATE), "-"]
        with run_process(*command, stdout=subprocess.PIPE, text=True) as decoder, UdpRecorder(
            *venue.ports.values()
        ) as sent:
            encoder = [*FFMPEG, "-re", "-i", clip_path, "-c", "copy", "-f", "mpegts"]
            with run_process(*encoder, f"udp://127.0.0.1:{sent.port}?pkt_size=1316"):
                wait_until(lambda: received.datagrams, "the feed is on air")
                network.stop_process("main", signal.SIGKILL)
                frames = parse_frame_hashes(decoder.communicate(timeout=60)[0])
    assert frames == decode_frames(clip_path.read_bytes())[: 5 * FRAME_RATE]
    events = read_events(venue.get_events_path("follower"))
    assert [event["event"] for event in events] == ["following", "started", "started"]
    assert events[2]["join"] == "exact"


def test_a_follower_without_a_decoder_is_incomplete(network, live_feed):
    network.start_nodes()
    live_feed.start()
    options = ["--profile", live_feed.profile_path, "--feed", "feed-0", "--from", "now", "--to", "now+1s"]
    options += ["--output", f"srt://127.0.0.1:{find_free_port()}?mode=listener"]
    assert "the output has dropped" in run_feedrelay("replay", "--follow", *options, expected_status=4).stderr


def test_a_follower_takes_no_sequence_range(network):
    options = ["--profile", network.grant_profile("holder", "--region", "west", "--feeds", "*"), "--feed", "feed-0"]
    result = run_feedrelay("replay", "--follow", "--epoch", "1", "--output", "/dev/null", *options, expected_status=2)
    assert "excludes" in result.stderr

"""A main and a backup encoder, and the two legs of SMPTE ST 2022-7, with real video."""

import contextlib
import signal
import socket
import struct
import subprocess
import time

import pytest
from host_stalls import assert_no_gap, skip_if_host_stalled_at
from local_network import read_events, run_feedrelay, wait_until
from media_tools import (
    FFMPEG,
    FRAME_RATE,
    H264,
    UdpRecorder,
    encode_clip,
    find_free_port,
    find_run,
    get_hash_options,
    parse_frame_hashes,
    split_bytes,
)

DELAY_S = 2.5
RTP_HEADER_BYTES = 12


def start_publisher(network, *input_options):
    """Returns the path of its events."""
    events_path = network.directory / "publisher.jsonl"
    options = ["--profile", network.grant_profile("venue", "--venue", "stadium"), "--events", events_path]
    options += ["--spool-dir", network.directory / "spool"]
    network.start_process("publisher", "publish", "--feed", "feed-0", *options, *input_options)
    wait_until(lambda: read_events(events_path, "ready"), "the publisher is ready")
    return events_path


def start_subscriber(network, name, url):
    """Returns the path of its events."""
    events_path = network.directory / f"{name}.jsonl"
    options = ["--profile", network.grant_profile(name, "--region", "west", "--feeds", "*"), "--events", events_path]
    network.start_process(name, "subscribe", "--feed", "feed-0", "--output", url, *options)
    wait_until(lambda: read_events(events_path, "accepted"), f"{name} is accepted")
    return events_path


def start_encoder(network, name, clip, url):
    network.processes[name] = subprocess.Popen([*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "mpegts", url])


def read_frame_hashes(path):
    """Unlike decode_frames, it tolerates the frame that a killed encoder has cut short."""
    result = subprocess.run([*FFMPEG, "-i", path, *get_hash_options(), "-"], capture_output=True, check=True)
    return parse_frame_hashes(result.stdout.decode())


def list_video_packets(stream):
    return [packet for packet in split_bytes(stream, 188) if (packet[1] & 0x1F, packet[2]) == (1, 0)]


def split_by_encoder(datagrams, backup_clip):
    """Returns the runs of `datagrams` that come from one encoder. One without video belongs to the next run."""
    command = [*FFMPEG, "-i", backup_clip, "-c", "copy", "-f", "mpegts", "-"]
    backup_packets = set(list_video_packets(subprocess.run(command, capture_output=True, check=True).stdout))
    runs, was_backup = [], None
    for datagram in reversed(datagrams):
        packets = list_video_packets(datagram)
        is_backup = backup_packets.issuperset(packets) if packets else was_backup
        if is_backup is not None and is_backup != was_backup:
            runs.insert(0, [])
        if runs:
            runs[0].insert(0, datagram)
        was_backup = is_backup
    return runs


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


def list_input_events(events_path):
    """Omits `ts_error`, which describes an input's content rather than its state."""
    events = [event for event in read_events(events_path) if "input" in event and event["event"] != "ts_error"]
    return [(event["event"], event["input"]) for event in events]


def test_a_decoder_plays_on_through_a_switch_to_the_backup_encoder_and_back(network, tmp_path, exit_stack):
    clips = [
        encode_clip(tmp_path / "main.ts", duration_s=30),
        encode_clip(tmp_path / "backup.ts", [*H264, "-vf", "negate"], duration_s=30),
    ]
    main_frames, backup_frames = map(read_frame_hashes, clips)
    main_url, backup_url = f"udp://{network.host}:7000", f"srt://{network.host}:7002"
    network.start_nodes()
    inputs = ["--input", main_url, "--input", f"{backup_url}?mode=listener", "--input-return", "manual"]
    events_path = start_publisher(network, *inputs)
    hash_path = tmp_path / "frames.txt"
    decoder_port = find_free_port()
    received = exit_stack.enter_context(UdpRecorder(decoder_port))
    decoder = [*FFMPEG, "-analyzeduration", "500000", "-i", f"udp://127.0.0.1:{decoder_port}", *get_hash_options()]
    network.processes["decoder"] = subprocess.Popen([*decoder, "-flush_packets", "1", hash_path])
    subscriber_events_path = start_subscriber(network, "subscriber", f"udp://127.0.0.1:{received.port}")

    def read_decoded_frames():
        return parse_frame_hashes(hash_path.read_text())[:-1] if hash_path.exists() else []

    start_encoder(network, "main", clips[0], f"{main_url}?pkt_size=1316")
    start_encoder(network, "backup", clips[1], backup_url)
    wait_until(read_decoded_frames, "the decoder plays")
    network.stop_process("main", signal.SIGKILL)
    wait_until(lambda: read_events(events_path, "input_switched"), "the backup is on the air")
    start_encoder(network, "main", clips[0], f"{main_url}?pkt_size=1316")
    wait_until(lambda: read_events(events_path, "input_restored"), "the main encoder is back")
    wait_until(lambda: set(read_decoded_frames()) & set(backup_frames), "the decoder shows the backup")
    network.processes["publisher"].send_signal(signal.SIGUSR1)
    wait_until(lambda: len(read_events(events_path, "input_switched")) == 2, "the main encoder is on the air")
    time.sleep(DELAY_S)
    wait_until(lambda: set(read_decoded_frames()[-FRAME_RATE:]) <= set(main_frames), "the decoder shows it")

    assert_no_gap(subscriber_events_path)
    assert not read_events(subscriber_events_path, "signal_lost")
    expected_events = [("input_lost", 0), ("input_switched", 1), ("input_restored", 0), ("input_switched", 0)]
    assert sorted(list_input_events(events_path)) == sorted(expected_events)
    played_frames = read_decoded_frames()
    runs = split_by_encoder(list(received.datagrams), clips[1])
    assert len(runs) == 3
    expected_frames, excused_indices = [], set()
    for index, (run, source_frames) in enumerate(zip(runs, (main_frames, backup_frames, main_frames))):
        run_path = tmp_path / f"run-{index}.ts"
        run_path.write_bytes(b"".join(run))
        frames = read_frame_hashes(run_path)
        first_index = find_run(frames[:-1], source_frames)
        assert first_index % FRAME_RATE == 0
        expected_frames += frames
        # Only an encoder that was killed within a picture truncates it. ffmpeg's H.264 decoder can then corrupt the
        # next keyframe interval, which the separate decoding of that run shows to be intact.
        if frames[-1] != source_frames[first_index + len(frames) - 1]:
            assert index != 1, "the commanded switch has truncated a picture"
            excused_indices.update(range(len(expected_frames) - 1, len(expected_frames) + FRAME_RATE))
    # The playing decoder lags behind the recording, but has reached the last run.
    assert len(expected_frames) - len(frames) < len(played_frames) <= len(expected_frames)
    assert {index for index, frame in enumerate(played_frames) if frame != expected_frames[index]} <= excused_indices


def test_merged_legs_leave_two_subscribers_on_time_as_identical_rtp(network, tmp_path):
    duration_s, skew_s = 8, 0.45
    payloads = split_bytes(encode_clip(tmp_path / "clip.ts", duration_s=duration_s).read_bytes())
    times = [index * duration_s / len(payloads) for index in range(len(payloads))]
    # The early leg loses every tenth packet and then fails for 3 s. The late one loses others.
    schedule = [(at, 7000, index) for index, at in enumerate(times) if index % 10 != 5 and not 3 < at < 6]
    schedule += [(at + skew_s, 7002, index) for index, at in enumerate(times) if index % 10 != 7 or 3 < at < 6]
    network.start_nodes()
    legs = ["--input", f"rtp://{network.host}:7002", "--input", f"rtp://{network.host}:7000"]
    events_path = start_publisher(network, *legs, "--input-mode", "merge")
    with UdpRecorder() as first, UdpRecorder() as second, socket.socket(type=socket.SOCK_DGRAM) as sender:
        subscriber_events_path = start_subscriber(network, "first", f"rtp://127.0.0.1:{first.port}")
        options = ["--profile", network.directory / "first.toml", "--output", f"rtp://127.0.0.1:{second.port}"]
        start_time = time.time()
        send_times = {}
        for at, port, index in sorted(schedule):
            time.sleep(max(0, start_time + at - time.time()))
            send_times.setdefault(index, time.time() - (skew_s if port == 7002 else 0))
            header = struct.pack("!BBHII", 0x80, 33, (65000 + index) % 65536, index, 1)
            sender.sendto(header + payloads[index], (network.host, port))
            if at > DELAY_S + 1 and "second" not in network.processes:
                network.start_process("second", "subscribe", "--feed", "feed-0", *options)
        wait_until(lambda: first.datagrams and first.datagrams[-1].endswith(payloads[-1]), "the last packet leaves")
        wait_until(lambda: second.datagrams[-1:] == first.datagrams[-1:], "it leaves the second subscriber")

    assert_no_gap(subscriber_events_path)
    assert [datagram[RTP_HEADER_BYTES:] for datagram in first.datagrams] == payloads
    assert len(payloads) / 4 < len(second.datagrams) < len(payloads)
    assert second.datagrams == first.datagrams[-len(second.datagrams) :]
    assert list_input_events(events_path)[:2] == [("input_lost", 1), ("input_restored", 1)]
    assert not read_events(events_path, "input_packets_lost")
    ts_errors = {(event["input"], event["indicator"]) for event in read_events(events_path, "ts_error")}
    assert ts_errors >= {(0, "continuity_count_error"), (1, "continuity_count_error")}
    releases = [(at, at - send_times[index] - DELAY_S) for index, (at, _) in enumerate(first.times)]
    untimely_releases = [(at, error) for at, error in releases if abs(error) > 0.02]
    skip_if_host_stalled_at([at for at, _ in untimely_releases])
    assert untimely_releases == []


def test_a_subscriber_names_a_silent_encoder_as_the_cause(live_feed):
    live_feed.network.start_nodes()
    live_feed.start()
    live_feed.is_silent = True
    wait_until(lambda: read_events(live_feed.events_path, "source_silent"), "the silence is reported")
    live_feed.is_silent = False
    wait_until(lambda: read_events(live_feed.events_path, "source_restored"), "its end is reported")
    live_feed.assert_complete()
    names = [event["event"] for event in read_events(live_feed.events_path)]
    assert names[names.index("started") + 1 :] == ["source_silent", "source_restored"]


@pytest.mark.parametrize(
    "options, message",
    [
        (["--input", "-", "--input", "-"], "only one input can be the standard input"),
        (["--input", "a", "--input", "b", "--input", "c"], "--input is given 3 times"),
        (["--input", "rtp://127.0.0.1:1", "--input", "-", "--input-mode", "merge"], "needs two rtp:// inputs"),
        (["--input", "-", "--interface", "127.0.0.1"], 'no network interface "127.0.0.1"'),
        (["--input", "-", "--interface", "lo", "--interface", "lo"], "is given twice"),
    ],
)
def test_publish_names_the_cause_of_bad_redundancy_options(network, options, message):
    profile_path = network.grant_profile("venue", "--venue", "stadium")
    result = run_feedrelay("publish", "--profile", profile_path, "--feed", "feed-0", *options, expected_status=2)
    assert message in result.stderr

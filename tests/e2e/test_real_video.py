"""Real encoders, decoders and gateways on both ends of a lab network whose backbone paths are cut in turn."""

import contextlib
import subprocess
import time

import pytest
from host_stalls import assert_no_gap
from local_network import BIN_DIRECTORY, FEEDRELAY, read_events, wait_until
from media_tools import (
    DELAY_S,
    FFMPEG,
    FRAME_RATE,
    NULL_PACKET,
    TS_PACKET_BYTES,
    UdpPlayer,
    UdpRecorder,
    assert_on_time,
    decode_frames,
    encode_clip,
    find_free_port,
    find_run,
    get_hash_options,
    has_keyframe,
    has_pat,
    parse_frame_hashes,
    split_bytes,
)

CLIP_DURATION_S = 4
# Each path is cut once in every period, so a stream that lasts this long meets a cut of each.
CUT_PERIOD_S = 6
LAB_DURATION_S = 900
FEED_NAMES = [f"camera-{index}" for index in range(16)]
SECRET = "not-for-the-logs"

SCENARIO = f"""
name = "real-video"
seed = 1
duration_s = {LAB_DURATION_S}
topology = {{venues=1, ingests_per_venue=2, regions=2, gateways_per_region=1, edges_per_region=2, archives=0}}
feeds = {{count = 1, bitrate_mbps = 0.1, gop_ms = 1000, keyframe_ratio = 2}}
external_feeds = [{", ".join(f'{{name = "{name}", venue = 0, bitrate_mbps = 5}}' for name in FEED_NAMES)}]
paths = [{{rtt_ms = 150, jitter_ms = 2, loss_percent = 2}}, {{rtt_ms = 160, jitter_ms = 2, loss_percent = 2}}]
venue_links = {{rtt_ms = 10, loss_percent = 0.5}}
access_links = {{rtt_ms = 20, loss_percent = 0.5}}
subscribers = {{rights_holders = 1, subscriptions = 1, zipf_exponent = 1}}
""" + "".join(
    f'[[events]]\nat_s = {time_s}\naction = "cut"\ntarget = "path:{index % 2}"\nduration_s = 1.5\n'
    for index, time_s in enumerate(range(1, LAB_DURATION_S, CUT_PERIOD_S // 2))
)


@contextlib.contextmanager
def run_process(*command, **options):
    with subprocess.Popen([str(argument) for argument in command], **options) as process:
        try:
            yield process
        finally:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout=15)
            process.kill()


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    return encode_clip(tmp_path_factory.mktemp("clip") / "clip.ts", duration_s=CLIP_DURATION_S)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    """The directory of the profiles, and an iterator over the unused feeds."""
    directory = tmp_path_factory.mktemp("lab")
    (directory / "scenario.toml").write_text(SCENARIO)
    command = [BIN_DIRECTORY / "feedrelay-lab", "run", directory / "scenario.toml", "--work-dir", directory / "work"]
    with run_process(*command) as process:
        wait_until(lambda: (directory / "work/nodes.json").exists() or process.poll() is not None, "the lab runs")
        assert process.poll() is None
        yield directory / "work/profiles", iter(FEED_NAMES)


@pytest.fixture
def run_clients(lab, tmp_path):
    """Runs a publisher in region 0 and a subscriber in region 1 for a `with` block, which must see no gap."""
    profiles, feed_names = lab

    @contextlib.contextmanager
    def run(input_url, output_url):
        feed = next(feed_names)
        with contextlib.ExitStack() as stack, open(tmp_path / "clients.log", "w") as log:
            processes = []
            for command, profile, option, url in [
                ("subscribe", "region-1", "--output", output_url),
                ("publish", "venue-0", "--input", input_url),
            ]:
                events = tmp_path / f"{command}.jsonl"
                arguments = ["--profile", profiles / f"{profile}.toml", "--feed", feed, option, url, "--events", events]
                arguments += ["--log-level", "debug"]
                processes.append(stack.enter_context(run_process(FEEDRELAY, command, *arguments, stderr=log)))
                wait_until(lambda: read_events(events, "accepted"), f"{command} is accepted")
            yield
        assert [process.returncode for process in processes] == [0, 0]
        assert SECRET not in (tmp_path / "clients.log").read_text()
        assert_no_gap(tmp_path / "subscribe.jsonl")

    yield run
    print((tmp_path / "clients.log").read_text()[-5000:])


@pytest.mark.parametrize("datagram_bytes", [1316, 1472], ids=["aligned", "ffmpeg_default"])
def test_video_from_ffmpeg_leaves_byte_for_byte_and_on_time(run_clients, clip, datagram_bytes):
    input_port = find_free_port()
    with UdpRecorder(input_port) as sent, UdpRecorder() as received:
        with run_clients(f"udp://127.0.0.1:{input_port}", f"udp://127.0.0.1:{received.port}"):
            encoder = [*FFMPEG, "-re", "-stream_loop", "1", "-i", clip, "-c", "copy", "-f", "mpegts"]
            subprocess.run([*encoder, f"udp://127.0.0.1:{sent.port}?pkt_size={datagram_bytes}"], check=True)
            time.sleep(DELAY_S)
            wait_until(lambda: received.datagrams[-5:] == sent.datagrams[-5:], "the last datagrams are released")

    assert received.datagrams == sent.datagrams
    assert_on_time(sent.times, received.times)
    assert decode_frames(b"".join(received.datagrams)) == 2 * decode_frames(clip.read_bytes())


def remove_most_pats(datagrams, pat_count):
    """Keeps `pat_count` PATs, and none directly before a keyframe, as a hardware multiplexer would."""
    indexes = [index for index, datagram in enumerate(datagrams) if has_pat(datagram) and not has_keyframe(datagram)]
    kept_indexes = indexes[2 :: len(indexes) // pat_count]
    for index, datagram in enumerate(datagrams):
        packets = split_bytes(datagram, TS_PACKET_BYTES)
        yield b"".join(NULL_PACKET if has_pat(packet) and index not in kept_indexes else packet for packet in packets)


def test_video_with_rare_pats_starts_at_the_last_one_before_a_keyframe_and_stays_on_time(run_clients, clip):
    datagrams = list(remove_most_pats(split_bytes(clip.read_bytes()), 3 * CLIP_DURATION_S))
    first_pat_index = next(index for index, datagram in enumerate(datagrams) if has_pat(datagram))
    datagrams = datagrams[first_pat_index:] + datagrams[:first_pat_index]
    datagram_count = len(datagrams) * CUT_PERIOD_S // CLIP_DURATION_S
    input_port = find_free_port()
    with UdpRecorder(input_port) as sent, UdpRecorder() as received:
        with run_clients(f"udp://127.0.0.1:{input_port}", f"udp://127.0.0.1:{received.port}"):
            with UdpPlayer(datagrams, CLIP_DURATION_S, sent.port):
                wait_until(lambda: len(received.datagrams) >= datagram_count, "the video has passed")

    keyframe_index = next(index for index, datagram in enumerate(datagrams) if has_keyframe(datagram))
    start_index = max(index for index in range(keyframe_index) if has_pat(datagrams[index]))
    assert received.datagrams == sent.datagrams[start_index : start_index + len(received.datagrams)]
    assert_on_time(sent.times[start_index:], received.times)


# The URLs of ffmpeg as encoder, publish, subscribe, and ffmpeg as decoder.
FFMPEG_URLS = {
    "rtp": ["rtp://127.0.0.1:{input}"] * 2 + ["rtp://127.0.0.1:{output}"] * 2,
    "multicast": ["udp://239.255.9.1:{input}?localaddr=127.0.0.1&ttl=0&pkt_size=1316"] * 2
    + ["udp://239.255.9.2:{output}?localaddr=127.0.0.1&ttl=0"] * 2,
    "srt": [
        "srt://127.0.0.1:{input}?passphrase={secret}&latency=200000&streamid=camera",
        "srt://127.0.0.1:{input}?passphrase={secret}&latency=200000&streamid=camera&mode=listener",
        "srt://127.0.0.1:{output}?passphrase={secret}&pbkeylen=32",
        "srt://127.0.0.1:{output}?passphrase={secret}&mode=listener",
    ],
    "rist": [
        "rist://127.0.0.1:{input}",
        "rist://@127.0.0.1:{input}",
        "rist://127.0.0.1:{output}",
        "rist://@127.0.0.1:{output}",
    ],
}


def fill_urls(templates):
    ports = {"input": find_free_port(), "output": find_free_port()}
    return [template.format(secret=SECRET, **ports) for template in templates]


@pytest.mark.parametrize("protocol", FFMPEG_URLS)
def test_ffmpeg_decodes_every_frame_that_ffmpeg_sends(run_clients, clip, protocol):
    encoder_url, input_url, output_url, decoder_url = fill_urls(FFMPEG_URLS[protocol])
    encoder = [*FFMPEG, "-re", "-stream_loop", "-1", "-i", clip, "-c", "copy"]
    encoder += ["-f", "rtp_mpegts" if protocol == "rtp" else "mpegts", encoder_url]
    frame_count = CUT_PERIOD_S * FRAME_RATE
    decoder = [*FFMPEG, "-analyzeduration", "500000", "-i", decoder_url, *get_hash_options(frame_count), "-"]
    with run_process(*decoder, stdout=subprocess.PIPE, text=True) as decoder_process:
        with run_clients(input_url, output_url), run_process(*encoder):
            frames = parse_frame_hashes(decoder_process.communicate(timeout=60)[0])

    assert len(frames) == frame_count
    assert find_run(frames, 4 * decode_frames(clip.read_bytes())) % FRAME_RATE == 0


# The URLs of the sending tool, publish, subscribe, and the receiving tool.
GATEWAY_URLS = {
    "srt_tools_listen": [
        "srt://:{input}?adapter=127.0.0.1&passphrase={secret}&latency=200",
        "srt://127.0.0.1:{input}?passphrase={secret}&latency=200",
        "srt://127.0.0.1:{output}?passphrase={secret}",
        "srt://:{output}?adapter=127.0.0.1&passphrase={secret}",
    ],
    "srt_tools_call": [
        "srt://127.0.0.1:{input}?streamid=#!::r=camera,m=publish",
        "srt://:{input}?adapter=127.0.0.1&streamid=#!::r=camera,m=publish",
        "srt://[::1]:{output}?mode=listener&passphrase={secret}",
        "srt://[::1]:{output}?passphrase={secret}",
    ],
    "rist_sender_calls": [
        "rist://127.0.0.1:{input}?secret={secret}&aes-type=128&buffer=300",
        "rist://@127.0.0.1:{input}?secret={secret}&aes-type=128&buffer=300",
        "rist://127.0.0.1:{output}?secret={secret}&aes-type=256&buffer=300",
        "rist://@127.0.0.1:{output}?secret={secret}&aes-type=256&buffer=300",
    ],
    "rist_sender_listens": [
        "rist://@127.0.0.1:{input}?buffer=300",
        "rist://127.0.0.1:{input}?buffer=300",
        "rist://@127.0.0.1:{output}?buffer=300",
        "rist://127.0.0.1:{output}?buffer=300",
    ],
}


@pytest.mark.parametrize("case", GATEWAY_URLS)
def test_gateway_tools_pass_video_byte_for_byte(run_clients, clip, case):
    sender_url, input_url, output_url, receiver_url = fill_urls(GATEWAY_URLS[case])
    datagrams = split_bytes(clip.read_bytes())
    datagram_count = len(datagrams) * CUT_PERIOD_S // CLIP_DURATION_S
    player = UdpPlayer(datagrams, CLIP_DURATION_S, find_free_port())
    with UdpRecorder() as recorder:
        recorder_url = f"udp://127.0.0.1:{recorder.port}"
        if case.startswith("srt"):
            sender = ["srt-live-transmit", "-q", f"udp://:{player.port}?adapter=127.0.0.1", sender_url]
            receiver = ["srt-live-transmit", "-q", receiver_url, recorder_url]
        else:
            sender = ["ristsender", "-v", "3", "-i", f"udp://@127.0.0.1:{player.port}", "-o", sender_url]
            receiver = ["ristreceiver", "-v", "3", "-i", receiver_url, "-o", recorder_url]
        with run_process(*sender), run_process(*receiver), run_clients(input_url, output_url), player:
            wait_until(lambda: len(recorder.datagrams) >= datagram_count, "the video has passed", timeout_s=60)

    received = recorder.datagrams[:datagram_count]
    find_run(received, player.datagrams)
    assert has_pat(received[0])

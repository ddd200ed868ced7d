"""`subscribe --outputs`: a site adds, drops and switches outputs while it runs."""

import contextlib
import http.client
import itertools
import json
import re
import subprocess
import tomllib

import pytest
from host_stalls import assert_no_gap
from local_network import read_events, run_feedrelay, wait_until
from media_tools import (
    FFMPEG,
    FRAME_RATE,
    UdpRecorder,
    decode_frames,
    find_free_port,
    find_run,
    get_hash_options,
    parse_frame_hashes,
)
from video_site import FEEDS, VideoSite, encode_clips, format_outputs

RTP_HEADER_BYTES = 12
TOKEN = "0123456789abcdef-token"


@pytest.fixture(scope="module")
def clips(tmp_path_factory):
    return encode_clips(tmp_path_factory.mktemp("clips"))


@pytest.fixture
def site(network, clips):
    with VideoSite(network, clips) as video_site:
        video_site.start_feeds()
        yield video_site


def get_url(recorder, scheme="udp"):
    return f"{scheme}://127.0.0.1:{recorder.port}"


def split_frames(frames, clips):
    """Returns the feed of each run of `frames`. A run must start at a keyframe, and be intact and consecutive."""
    sources = {feed: decode_frames(clips[feed]) for feed in FEEDS}
    feeds = {frame: feed for feed in FEEDS for frame in sources[feed]}
    runs = [(feed, list(run)) for feed, run in itertools.groupby(frames, feeds.get)]
    for feed, run in runs:
        assert feed is not None, f"{len(run)} frames are damaged"
        assert find_run(run, sources[feed] * 20) % FRAME_RATE == 0
    return [feed for feed, _ in runs]


def test_a_decoder_plays_through_switches_and_no_other_output_misses_a_packet(site, clips, tmp_path):
    steady, studio, rtp, extra = (site.enter_context(UdpRecorder()) for _ in range(4))
    srt_port = find_free_port()

    def list_outputs(feed):
        urls = {
            "Studio Ü": get_url(studio),
            "rtp": get_url(rtp, "rtp"),
            "srt": f"srt://127.0.0.1:{srt_port}?mode=listener",
        }
        return [("steady", "feed-0", get_url(steady)), *((name, feed, url) for name, url in urls.items())]

    site.start_site(list_outputs("feed-0"))
    frames_path = tmp_path / "frames.txt"
    options = ["-threads", "1", "-analyzeduration", "500000", "-i", f"srt://127.0.0.1:{srt_port}", *get_hash_options()]
    site.wait_for_datagrams(studio, 1)
    decoder = subprocess.Popen([*FFMPEG, *options, "-flush_packets", "1", frames_path])
    site.callback(lambda: (decoder.kill(), decoder.wait()))
    wait_until(lambda: frames_path.exists() and parse_frame_hashes(frames_path.read_text()), "ffmpeg decodes")

    # First to a feed that the site does not receive yet, and then to one that it does.
    site.reload_outputs(*list_outputs("feed-1"), ("extra", "feed-0", get_url(extra)))
    for name, _, _ in list_outputs("feed-1")[1:]:
        site.wait_for_change("output_switched", name, "feed-1")
    site.wait_for_datagrams(extra)
    site.reload_outputs(*list_outputs("feed-0"))
    site.wait_for_change("output_removed", "extra", "feed-0")
    for name, _, _ in list_outputs("feed-0")[1:]:
        site.wait_for_change("output_switched", name, "feed-0")
    site.wait_for_datagrams(studio, 300)
    assert decoder.poll() is None
    decoded_frames = parse_frame_hashes(frames_path.read_text())[:-1]
    assert site.list_changes("output_disconnected").count(("srt", "feed-1")) == 0
    assert site.network.stop_process("site") == 0

    assert_no_gap(site.events_path)
    assert split_frames(decoded_frames, clips) == ["feed-0", "feed-1", "feed-0"]
    # The last picture is cut by the stop.
    command = [*FFMPEG, "-i", "-", *get_hash_options(), "-"]
    result = subprocess.run(command, input=b"".join(studio.datagrams), capture_output=True, check=True)
    assert split_frames(parse_frame_hashes(result.stdout.decode())[:-1], clips) == ["feed-0", "feed-1", "feed-0"]
    site.assert_contiguous(steady.datagrams, "feed-0")
    site.assert_contiguous(extra.datagrams, "feed-0")
    numbers = [int.from_bytes(datagram[2:4], "big") for datagram in rtp.datagrams]
    assert numbers == [(numbers[0] + index) % 65536 for index in range(len(numbers))]
    assert len({datagram[8:RTP_HEADER_BYTES] for datagram in rtp.datagrams}) == 1
    records = [record for record in site.list_events("delivery_record") if record["output"] == "Studio Ü"]
    assert [record["feed"] for record in records] == ["feed-0", "feed-1", "feed-0"]
    assert sum(record["released_packets"] for record in records) == len(studio.datagrams)
    assert [name for name, _ in site.list_changes("output_added")] == ["steady", "Studio Ü", "rtp", "srt", "extra"]


def test_a_bad_file_is_rejected_with_its_line_and_changes_nothing(site, tmp_path):
    steady = site.enter_context(UdpRecorder())
    output = ("steady", "feed-0", get_url(steady))
    site.start_site([output])
    new_path = tmp_path / "new.ts"
    valid_text = format_outputs(("steady", "feed-1", get_url(steady)), ("new", "feed-0", new_path))
    for text, line_number, cause in [
        ("[[outputs]]\nname = oops\n", 10, "invalid TOML"),
        (format_outputs(("new", "feed-0", "/dev/null")), 10, "another output is named"),
        (format_outputs(("third", "feed 0", "/dev/null")), 11, "is invalid"),
        (format_outputs(("third", "feed-0", "http://127.0.0.1:9")), 12, "unknown URL scheme"),
        (format_outputs(("third", "feed-0", get_url(steady))), 12, "another output has the URL"),
        (format_outputs(("third", "feed-0", "udp://127.0.0.1:9?colour=red")), 12, "colour"),
        (format_outputs(("third", "feed-0", tmp_path / "missing/x.ts")), 12, "No such file"),
        (format_outputs(("third", "feed-0", f"{tmp_path}/./new.ts")), 12, "the same file"),
        (format_outputs(("third", "feed-0", site.outputs_path)), 12, "the file of --outputs"),
        (format_outputs(("third", "feed-0", "/dev/null")) + "rank = 1\n", 13, "unknown key"),
    ]:
        event = site.reload_text(valid_text + text)
        assert event["event"] == "outputs_rejected"
        assert event["reason"].startswith(f"{site.outputs_path}:{line_number}: ") and cause in event["reason"]
        assert not new_path.exists()
    site.wait_for_datagrams(steady)
    assert_no_gap(site.events_path)
    site.assert_contiguous(steady.datagrams, "feed-0")
    assert site.list_changes("output_added") == [("steady", "feed-0")]
    assert [event["feed"] for event in site.list_events("accepted")] == ["feed-0"]
    options = ["--profile", site.network.directory / "site.toml", "--outputs", site.outputs_path]
    assert f"{site.outputs_path}:13: " in run_feedrelay("subscribe", *options, expected_status=2).stderr


def test_an_output_stays_on_its_feed_until_the_next_one_is_admitted_and_keeps_its_recording(site, tmp_path):
    path = tmp_path / "recording.ts"
    site.start_site([("first", "feed-0", path)], grant_options=["--max-subscriptions", "1"])
    wait_until(lambda: path.stat().st_size > 0, "the recording starts")
    site.reload_outputs(("renamed", "unknown", path))
    wait_until(lambda: site.list_events("refused"), "the unknown feed is refused")
    size = path.stat().st_size
    wait_until(lambda: path.stat().st_size > size + 100_000, "the previous feed goes on")
    assert path.read_bytes() in b"".join(site.players["feed-0"].datagrams)
    assert site.list_changes("output_removed") == [("first", "feed-0")]

    # The limit has no room for both feeds.
    site.reload_outputs(("renamed", "feed-1", path))
    site.wait_for_change("output_switched", "renamed", "feed-1")
    assert "the file is empty" in site.reload_text("")["reason"]
    site.reload_text("outputs = []\n")
    site.wait_for_change("output_removed", "renamed", "feed-1")
    recording = path.read_bytes()
    site.reload_outputs(("again", "feed-1", path))
    wait_until(lambda: path.stat().st_size > len(recording), "the recording continues")
    assert path.read_bytes().startswith(recording)
    assert site.network.stop_process("site") == 0
    assert_no_gap(site.events_path)


def test_a_switch_at_the_subscription_limit_precedes_waiting_and_failed_outputs(network, clips, tmp_path):
    waiting_feeds = [f"idle-{index}" for index in range(8)]
    tables = "".join(f'[[feeds]]\nname = "{feed}"\nvenue = "stadium"\nbitrate_mbps = 1\n' for feed in waiting_feeds)
    network.config_path.write_text(network.config_path.read_text() + tables)
    failed_output = ("failed", "feed-0", "/dev/full")
    other_outputs = [failed_output, *((feed, feed, tmp_path / f"{feed}.ts") for feed in waiting_feeds)]
    path = tmp_path / "first.ts"
    with VideoSite(network, clips) as site:
        site.start_feeds()
        site.start_site([("first", "feed-0", path), failed_output], grant_options=["--max-subscriptions", "1"])
        wait_until(lambda: site.list_events("output_failed"), "the recording on a full disk fails")
        site.reload_outputs(("first", "feed-0", path), *other_outputs)
        wait_until(lambda: len(site.list_events("refused")) >= len(waiting_feeds), "the further feeds are refused")
        site.reload_outputs(("first", "feed-1", path), *other_outputs)
        site.wait_for_change("output_switched", "first", "feed-1")
        assert [event["feed"] for event in site.list_events("accepted")] == ["feed-0", "feed-1"]
        site.reload_outputs(*other_outputs)
        wait_until(lambda: len(site.list_events("accepted")) == 3, "a waiting feed gets the subscription")


def send_request(network, method, path, body=None, token=TOKEN):
    """Returns the status code and the body."""
    address = re.findall(r"serving status at http://(\S+)", network.read_log("site"))[-1]
    with contextlib.closing(http.client.HTTPConnection(address, timeout=20)) as connection:
        body = json.dumps(body) if isinstance(body, dict) else body
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token else {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_http_requests_with_the_token_change_the_outputs_and_their_file(site, tmp_path):
    network = site.network
    steady, studio = site.enter_context(UdpRecorder()), site.enter_context(UdpRecorder())
    (tmp_path / "token").write_bytes(TOKEN.encode() + b"\r\n")
    site.start_site([("steady", "feed-0", get_url(steady))], "--admin-token-file", tmp_path / "token")
    addition = {"feed": "feed-0", "url": get_url(studio) + "?ttl=5", "rank": 0}
    for token in (None, TOKEN[:-1], TOKEN[:-1] + "x"):
        assert send_request(network, "GET", "/outputs", token=token)[0] == 401
        assert send_request(network, "DELETE", "/outputs/steady", token=token)[0] == 401
    assert send_request(network, "PUT", "/outputs/Studio%201", addition)[0] == 200
    site.wait_for_datagrams(studio)
    assert send_request(network, "PUT", "/outputs/Studio%201", {"feed": "feed-1"})[0] == 200
    site.wait_for_change("output_switched", "Studio 1", "feed-1")
    expected = {
        "name": "Studio 1",
        "feed": "feed-1",
        "url": get_url(studio),
        "current_feed": "feed-1",
        "state": "active",
    }
    wait_until(
        lambda: json.loads(send_request(network, "GET", "/outputs")[1])["outputs"][0] == expected, "it is listed"
    )
    assert 'feedrelay_output_feed{feed="feed-1",output="Studio 1"} 1' in send_request(network, "GET", "/metrics")[1]

    text = site.outputs_path.read_text()
    assert tomllib.loads(text)["outputs"][0] == {"name": "Studio 1", "feed": "feed-1", "url": addition["url"]}
    for method, path, body, expected_status in [
        ("PUT", "/outputs/new", {"feed": "feed-0"}, 400),
        ("PUT", "/outputs/new", {"feed": "feed-0", "url": str(network.config_path)}, 400),
        ("PUT", "/outputs/steady", {"feeds": "feed-1"}, 400),
        ("PUT", "/outputs/steady", "{", 400),
        ("PUT", "/outputs", "[[outputs]]\n", 400),
        ("PUT", "/outputs", "", 400),
        ("PUT", "/outputs", "#\n" * 600_000, 413),
        ("DELETE", "/outputs/new", None, 404),
        ("DELETE", "/outputs", None, 405),
    ]:
        status, response = send_request(network, method, path, body)
        assert (status, list(json.loads(response))) == (expected_status, ["error"])
        assert site.outputs_path.read_text() == text
    site.outputs_path.write_text(text + "# An edit without a reload.\n")
    assert send_request(network, "DELETE", "/outputs/Studio%201")[0] == 409
    site.reload_text(text)
    assert send_request(network, "DELETE", "/outputs/Studio%201")[0] == 200
    site.wait_for_change("output_removed", "Studio 1", "feed-1")
    assert send_request(network, "PUT", "/outputs", text)[0] == 200
    site.wait_for_datagrams(studio)
    assert network.stop_process("site") == 0
    assert_no_gap(site.events_path)
    site.assert_contiguous(steady.datagrams, "feed-0")
    assert TOKEN not in network.read_log("site")


def test_without_a_token_file_the_admin_address_changes_nothing(network, tmp_path):
    (tmp_path / "outputs.toml").write_text(format_outputs(("steady", "feed-0", "/dev/null")))
    options = ["--profile", network.grant_profile("site", "--region", "west", "--feeds", "*")]
    options += ["--outputs", tmp_path / "outputs.toml", "--events", tmp_path / "events.jsonl"]
    network.start_process("site", "subscribe", *options)
    wait_until(lambda: read_events(tmp_path / "events.jsonl", "output_added"), "the site runs")
    assert send_request(network, "DELETE", "/outputs/steady")[0] == 405
    assert send_request(network, "GET", "/outputs")[0] == 404
    (tmp_path / "token").write_text("short\n")
    result = run_feedrelay("subscribe", *options, "--admin-token-file", tmp_path / "token", expected_status=2)
    assert "at least 16" in result.stderr

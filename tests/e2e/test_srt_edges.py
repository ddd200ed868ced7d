"""Unmodified SRT decoders call the edges, and are ordinary subscriptions."""

import contextlib
import json
import re
import signal
import subprocess
import time
from datetime import datetime, timedelta, timezone

import pytest
from local_network import run_feedrelay, wait_until
from media_tools import (
    FFMPEG,
    FRAME_RATE,
    UdpPlayer,
    UdpRecorder,
    assert_on_time,
    decode_frames,
    encode_clip,
    find_free_port,
    find_run,
    get_hash_options,
    has_pat,
    parse_frame_hashes,
    split_bytes,
)
from srt_network import (
    SRT_PORTS,
    ImpairedLink,
    enable_srt,
    get_address,
    get_edge,
    grant_urls,
    read_client_totals,
    read_gaps,
    read_report,
    read_srt_status,
    start_decoder,
    start_publisher,
)

CLIP_DURATION_S = 20
SECOND_GATEWAY = """
[[nodes]]
name = "gateway-west-2"
role = "gateway"
region = "west"
addresses = ["{host}:7203", "{host}:7213"]
admin_address = "{host}:7909"
"""
OVERRIDE = '\n[[route_overrides]]\nfrom = "{}"\nto = "gateway-east"\naddresses = ["{}", "{}:7211"]\n'


@pytest.fixture(scope="module")
def clip(tmp_path_factory):
    """The stream, and its whole datagrams."""
    stream = encode_clip(tmp_path_factory.mktemp("clip") / "clip.ts", duration_s=CLIP_DURATION_S).read_bytes()
    return stream, split_bytes(stream)[:-1]


@contextlib.contextmanager
def play_clip(network, clip):
    """Yields a recorder of what the publisher gets."""
    with UdpRecorder(start_publisher(network)) as sent, UdpPlayer(clip[1], CLIP_DURATION_S, sent.port):
        yield sent


def wait_for_datagrams(recorders, count):
    expected_counts = [len(recorder.datagrams) + count for recorder in recorders]
    wait_until(
        lambda: all(len(recorder.datagrams) >= expected for recorder, expected in zip(recorders, expected_counts)),
        f"each decoder has output {count} more datagrams",
    )


def call_for_rejection(url):
    """Returns the rejection code on the wire."""
    codes = []

    class RecordingLink(ImpairedLink):
        def is_forwarded(self, datagram):
            code = int.from_bytes(datagram[36:40], "big")
            if datagram[:2] == b"\x80\x00" and 1000 <= code < 3000:
                codes.append(code)
            return True

    with RecordingLink(get_address(url)) as link:
        command = [*FFMPEG, "-i", link.redirect_url(url), "-f", "null", "-"]
        assert subprocess.run(command, capture_output=True, timeout=20).returncode != 0
    return codes[0]


def test_decoders_get_video_byte_for_byte_and_on_time_through_loss_a_cut_and_a_crash(network, clip):
    enable_srt(network)
    gateways = ["gateway-west", "gateway-west-2"]
    with contextlib.ExitStack() as stack:
        paths = [stack.enter_context(ImpairedLink((network.host, 7201))) for _ in gateways]
        with open(network.config_path, "a") as config:
            config.write(SECOND_GATEWAY.format(host=network.host))
            config.writelines(OVERRIDE.format(name, path.address, network.host) for name, path in zip(gateways, paths))
        run_feedrelay("init", network.directory)
        network.start_nodes()
        sent = stack.enter_context(play_clip(network, clip))
        urls = grant_urls(network, "holder")
        assert {get_edge(url) for url in urls} == {"edge-1", "edge-2"}
        recorders = []
        cases = [("ffmpeg", ""), ("gstreamer", "&pbkeylen=24"), ("srt-live-transmit", "&pbkeylen=32")]
        for index, (program, options) in enumerate(cases):
            url = urls[index % 2]
            link = stack.enter_context(ImpairedLink(get_address(url), delay_s=0.03, loss=0.03))
            recorders.append(stack.enter_context(UdpRecorder()))
            start_decoder(network, program, program, link.redirect_url(url) + options, recorders[-1].port)
        wait_for_datagrams(recorders, 200)
        for path in paths:
            path.loss = 1
        wait_for_datagrams(recorders, 200)
        # One of the two has the feed at its crash.
        for gateway in gateways:
            network.stop_process(gateway, signal.SIGKILL)
            wait_for_datagrams(recorders, 300)
            network.start_nodes(gateway)
            wait_for_datagrams(recorders, 450)
        assert sum(read_srt_status(network, get_edge(url))["retransmitted_packets"] for url in urls) > 50

    for recorder in recorders:
        start = find_run(recorder.datagrams, sent.datagrams)
        assert has_pat(recorder.datagrams[0])
        assert_on_time(sent.times[start:], recorder.times)


def test_ffmpeg_decodes_a_url_that_was_granted_before_the_nodes_started_at_a_small_mss(network, clip):
    enable_srt(network)
    url = grant_urls(network, "holder")[0]
    network.start_nodes()
    with play_clip(network, clip):
        command = [*FFMPEG, "-analyzeduration", "500000", "-i", url + "&mss=700&pkt_size=564"]
        decoder = subprocess.run([*command, *get_hash_options(FRAME_RATE), "-"], capture_output=True, timeout=30)
        assert (decoder.returncode, decoder.stderr) == (0, b"")
        assert find_run(parse_frame_hashes(decoder.stdout.decode()), decode_frames(clip[0])) % FRAME_RATE == 0
        totals = wait_until(
            lambda: (totals := read_client_totals(network, "holder")) and totals["released_bytes"] and totals,
            "the caller has a delivery record",
        )
    assert totals["gap_packets"] == 0
    assert re.search("passphrase=([0-9a-f]{32})", url)[1] not in network.config_path.read_text()


def test_each_refusal_has_its_rejection_code_and_reason(network):
    enable_srt(network)
    network.start_nodes()
    expiry = datetime.now(timezone.utc) + timedelta(seconds=2)
    expired_url = grant_urls(network, "expired", "--expires", expiry.isoformat())[0]
    revoked_url = grant_urls(network, "revoked")[0]
    run_feedrelay("revoke", "--config", network.config_path, "revoked")
    future_url = grant_urls(network, "future", "--not-before", (expiry + timedelta(days=1)).isoformat())[0]
    url, backup_url = grant_urls(network, "holder", "--max-subscriptions", "1", feeds="feed-*")
    start_decoder(network, "decoder", "srt-live-transmit", url, find_free_port())
    wait_until(lambda: read_srt_status(network, get_edge(url))["callers"] == 1, "the first caller is accepted")
    wait_until(lambda: datetime.now(timezone.utc) > expiry, "the grant has expired")

    for call_url, expected_code, expected_reason in [
        (url.replace("passphrase=", "passphrase=x"), 1010, "wrong_passphrase"),
        (url.replace("u=holder", "u=revoked"), 1010, "wrong_passphrase"),
        (re.sub("passphrase=[0-9a-f]+&", "", url), 1011, "no_passphrase"),
        (url.replace("#!::", ""), 2400, "invalid_stream_id"),
        (url.replace("u=holder", "u=nobody"), 2401, "unknown_holder"),
        (backup_url, 2402, "subscription_limit"),
        (url.replace("feed-0", "other"), 2403, "forbidden"),
        (expired_url, 2403, "certificate_expired"),
        (revoked_url, 2403, "certificate_revoked"),
        (future_url, 2403, "grant_not_started"),
        (url.replace("feed-0", "feed-9"), 2404, "unknown_feed"),
        (url + ",m=publish", 2405, "unsupported_mode"),
        (url + "&latency=2500000", 2406, "latency_too_high"),
    ]:
        assert call_for_rejection(call_url) == expected_code, expected_reason
        wait_until(
            lambda: any(
                item["name"] == expected_reason
                for item in read_srt_status(network, get_edge(call_url)).get("refusals", [])
            ),
            f"the status has {expected_reason}",
        )
    assert "latency of 2500 ms is not below the network's delay of 2500 ms" in network.read_log(get_edge(url))


def test_a_revocation_and_a_draining_edge_disconnect_only_their_callers(network, clip):
    enable_srt(network)
    network.start_nodes()
    urls = {name: sorted(grant_urls(network, name))[0] for name in ["kept", "revoked", "stalled"]}
    with play_clip(network, clip) as sent, UdpRecorder() as kept, UdpRecorder() as others:
        decoders = {
            name: start_decoder(network, name, "ffmpeg", url, (kept if name == "kept" else others).port)
            for name, url in urls.items()
        }
        wait_for_datagrams([kept, others], 50)
        decoders["stalled"].send_signal(signal.SIGSTOP)
        run_feedrelay("revoke", "--config", network.config_path, "revoked")
        decoders["revoked"].wait(timeout=4)
        wait_until(lambda: read_srt_status(network, "edge-1")["callers"] == 1, "the stalled caller has timed out")
        stop_time = time.monotonic()
        assert network.stop_process("edge-1") == 0
        decoders["kept"].wait(timeout=3)
        assert time.monotonic() - stop_time > 3
    find_run(kept.datagrams, sent.datagrams)
    totals = read_client_totals(network, "kept")
    assert totals["gap_packets"] == 0
    assert abs(totals["released_packets"] - len(kept.datagrams)) <= 30
    assert [gap["reason"] for gap in read_gaps(network, "kept")] in ([], ["edge_draining"])
    assert read_client_totals(network, "stalled")["gap_seconds_by_cause"]["unknown"] > 4


def test_records_blame_the_venue_for_a_short_restart_and_never_the_holder_for_a_stalled_edge(network, clip):
    enable_srt(network)
    network.start_nodes()
    url = grant_urls(network, "holder")[0]
    edge = get_edge(url)

    with play_clip(network, clip), UdpRecorder() as received:
        start_decoder(network, "decoder", "ffmpeg", url, received.port)
        wait_for_datagrams([received], 100)
        command = network.processes["publisher"].args[1:]
        network.stop_process("publisher", signal.SIGKILL)
        time.sleep(0.8)
        network.start_process("publisher", *command)
        wait_until(lambda: "venue" in [gap["cause"] for gap in read_gaps(network)], "the restart is recorded")
        wait_for_datagrams([received], 300)
        network.processes[edge].send_signal(signal.SIGSTOP)
        time.sleep(2)
        network.processes[edge].send_signal(signal.SIGCONT)
        wait_until(lambda: any(gap["packets"] > 50 for gap in read_gaps(network)), "the stall is recorded")
        wait_for_datagrams([received], 300)
    assert not {gap["cause"] for gap in read_gaps(network)} & {"host", "output", "last_mile"}


def list_pauses(recorder):
    """The start and duration of each interruption of the decoder's output."""
    times = [earliest for earliest, _ in recorder.times]
    return [(start, end - start) for start, end in zip(times, times[1:]) if end - start > 0.5]


def test_records_have_the_decoders_gaps_through_cuts_and_a_change_of_edge(network, clip):
    enable_srt(network)
    network.start_nodes()
    url, backup_url = grant_urls(network, "holder")

    class OneWayLink(ImpairedLink):
        drops_data = drops_feedback = False

        def is_forwarded(self, datagram):
            is_feedback = datagram[:2] in (b"\x80\x02", b"\x80\x03")
            return not (self.drops_feedback if is_feedback else self.drops_data)

    with play_clip(network, clip), UdpRecorder() as received, OneWayLink(get_address(url)) as link:
        decoder = start_decoder(network, "decoder", "ffmpeg", link.redirect_url(url), received.port)
        wait_for_datagrams([received], 100)
        for direction in ["drops_feedback", "drops_data"]:
            setattr(link, direction, True)
            time.sleep(2)
            setattr(link, direction, False)
            wait_for_datagrams([received], 300)
        network.stop_process(get_edge(url))
        decoder.wait(timeout=3)
        start_decoder(network, "decoder", "ffmpeg", backup_url, received.port)
        wait_until(lambda: len(list_pauses(received)) == 2, "the decoder has resumed")
        wait_until(lambda: not any(gap["ongoing"] for gap in read_gaps(network)), "the gaps have ended")
        report = read_report(network)
        status = json.loads(network.fetch_admin_page(get_edge(backup_url), "/status"))

    # The second connection has kept the first one's admission, and so its rank.
    assert (status["admission"]["accepted_requests"], status["admission"]["failover_requests"]) == (0, 1)
    assert status["endpoint"]["resumed_handshakes"] >= 1
    assert [(gap["cause"], gap["reason"]) for gap in report["gaps"]] == [
        ("unknown", None),
        ("network", "edge_draining"),
    ]
    for gap, (start, duration) in zip(report["gaps"], list_pauses(received)):
        assert datetime.fromisoformat(gap["start"]).timestamp() == pytest.approx(start, abs=0.3)
        assert gap["seconds"] == pytest.approx(duration, abs=0.3)
    assert [period["seconds"] for period in report["unknown_periods"]] == [pytest.approx(1.25, abs=0.3)]


def read_listener_problems(network):
    view = json.loads(network.fetch_admin_page("gateway-west", "/network"))
    return view["state"], [problem["detail"] for problem in view["problems"] if "listener" in problem["detail"]]


def read_output_states(network, edge):
    return [output["state"] for output in read_srt_status(network, edge).get("outputs", [])]


def test_the_network_calls_listeners_and_the_other_edge_takes_over(network, clip):
    enable_srt(network)
    network.start_nodes()
    grant_urls(network, "holder")
    ports = [find_free_port(), find_free_port()]
    secrets = ["&passphrase=listener-secret&pbkeylen=32", ""]
    with play_clip(network, clip) as sent, UdpRecorder() as first, UdpRecorder() as second, UdpRecorder() as resumed:
        urls = [f"srt://127.0.0.1:{port}?mode=listener{secret}" for port, secret in zip(ports, secrets)]
        start_decoder(network, "first", "ffmpeg", urls[0], first.port)
        start_decoder(network, "second", "srt-live-transmit", urls[1], second.port)
        with open(network.config_path, "a") as config:
            called_urls = json.dumps([url.replace("listener", "caller", 1) for url in urls])
            config.write(f'\n[[outputs]]\nclient = "holder"\nfeed = "feed-0"\nurls = {called_urls}\n')
        for edge in SRT_PORTS:
            network.processes[edge].send_signal(signal.SIGHUP)
        wait_for_datagrams([first, second], 200)
        states = {edge: read_output_states(network, edge) for edge in SRT_PORTS}
        assert [sorted(pair) for pair in zip(*states.values())] == [["connected", "standby"]] * 2

        # Like these two, a listener may take only one connection in its life.
        for name in ["first", "second"]:
            network.processes[name].send_signal(signal.SIGSTOP)
        failed_edge, other_edge = sorted(states, key=lambda edge: states[edge].count("standby"))
        network.stop_process(failed_edge, signal.SIGKILL)
        network.stop_process("first", signal.SIGKILL)
        decoder = start_decoder(network, "first", "ffmpeg", urls[0], resumed.port)
        wait_for_datagrams([resumed], 100)
        network.stop_process("second", signal.SIGKILL)
        expected = ("affected", ["this listener of feed-0 is not connected: no answer"])
        wait_until(lambda: read_listener_problems(network) == expected, "the status names the second listener")
        run_feedrelay("revoke", "--config", network.config_path, "holder")
        decoder.wait(timeout=4)
        wait_until(lambda: not read_output_states(network, other_edge), "the edge has stopped calling")
        expected = ["this listener of feed-0 is not connected: no valid SRT grant covers the feed"] * 2
        wait_until(lambda: read_listener_problems(network)[1] == expected, "the status names the lack of a grant")

    assert "listener-secret" not in network.read_log(other_edge)
    for recorder in [first, second, resumed]:
        start = find_run(recorder.datagrams, sent.datagrams)
        assert_on_time(sent.times[start:], recorder.times)


@pytest.mark.parametrize(
    "url, expected_error",
    [
        ("srt://decoder.invalid:9000", "expected srt://IP:PORT"),
        ("udp://127.0.0.1:9000", "expected srt://IP:PORT"),
        ("srt://127.0.0.1:9000?mode=listener", "must be caller"),
        ("srt://127.0.0.1:9000?passphrase=short", "10 to 79 characters"),
        ("srt://127.0.0.1:9000?latency=2500", "not below delay_ms"),
    ],
)
def test_check_names_the_fault_of_an_output(network, url, expected_error):
    enable_srt(network)
    with open(network.config_path, "a") as config:
        config.write(f'\n[[outputs]]\nclient = "holder"\nfeed = "feed-0"\nurls = ["{url}"]\n')
    assert expected_error in run_feedrelay("check", "--config", network.config_path, expected_status=2).stderr


def test_check_warns_of_an_output_without_an_srt_grant(network):
    enable_srt(network)
    with open(network.config_path, "a") as config:
        config.write('\n[[outputs]]\nclient = "holder"\nfeed = "feed-0"\nurls = ["srt://127.0.0.1:9000"]\n')
    assert "grant --srt --name holder" in run_feedrelay("check", "--config", network.config_path).stderr
    grant_urls(network, "holder")
    assert "grant --srt" not in run_feedrelay("check", "--config", network.config_path).stderr


def test_grant_needs_an_edge_with_an_srt_address(network):
    options = ["--name", "holder", "--srt", "--region", "west", "--feeds", "*", "--output", network.directory / "urls"]
    result = run_feedrelay("grant", "--config", network.config_path, *options, expected_status=2)
    assert "srt_address" in result.stderr
    assert not (network.directory / "urls").exists()

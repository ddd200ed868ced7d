"""`feedrelay publish` and `subscribe` on the example network: files, pipes, start points, events and exit statuses."""

import os
import random
import signal
import socket
import subprocess
import time

import pytest
from host_stalls import assert_no_gap
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until
from media_tools import (
    DATAGRAM_BYTES,
    FRAME_RATE,
    H264,
    UdpPlayer,
    UdpRecorder,
    decode_frames,
    encode_clip,
    find_free_port,
    find_run,
    has_pat,
    split_bytes,
)


class Clients:
    """The example network without its archives, and a profile for each kind of client."""

    def __init__(self, network):
        self.network = network
        tables = network.config_path.read_text().split("\n[[nodes]]")
        network.config_path.write_text("\n[[nodes]]".join(text for text in tables if '\nrole = "archive"' not in text))
        self.profiles = {
            "publish": network.grant_profile("venue", "--venue", "stadium"),
            "subscribe": network.grant_profile("holder", "--region", "west", "--feeds", "feed-0"),
        }

    def get_arguments(self, command, url, feed="feed-0"):
        url_option = "--input" if command == "publish" else "--output"
        events = ["--events", self.network.directory / f"{command}.jsonl"]
        return [command, "--profile", self.profiles[command], "--feed", feed, url_option, url, *events]

    def start_client(self, command, url):
        process = self.network.start_process(command, *self.get_arguments(command, url))
        self.wait_for_events(command, "ready" if command == "publish" else "accepted")
        return process

    def read_events(self, command, name):
        return read_events(self.network.directory / f"{command}.jsonl", name)

    def wait_for_events(self, command, name):
        return wait_until(lambda: self.read_events(command, name), f"{command} reports {name}")

    def assert_no_gap(self):
        assert_no_gap(self.network.directory / "subscribe.jsonl")

    def wait_for_datagrams(self, recorder, count):
        def has_ended():
            return len(recorder.datagrams) >= count or self.read_events("subscribe", "gap")

        wait_until(has_ended, f"{count} datagrams are released")
        self.assert_no_gap()

    def stop_subscriber(self):
        """Returns the delivery record."""
        assert self.network.stop_process("subscribe") == 0
        return self.read_events("subscribe", "delivery_record")[-1]


@pytest.fixture
def clients(network):
    result = Clients(network)
    network.start_nodes()
    return result


def send_datagrams(datagrams, port):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for datagram in datagrams:
            sender.sendto(datagram, ("127.0.0.1", port))


def test_a_pipe_is_paced_by_its_pcr_and_drained_before_the_publisher_exits(clients, tmp_path):
    stream = encode_clip(tmp_path / "clip.ts", duration_s=3).read_bytes()
    with UdpRecorder() as recorder:
        clients.start_client("subscribe", f"udp://127.0.0.1:{recorder.port}")
        subprocess.run([FEEDRELAY, *clients.get_arguments("publish", "-")], input=stream, check=True, timeout=60)
        clients.wait_for_datagrams(recorder, len(split_bytes(stream)))
    assert recorder.datagrams == split_bytes(stream)
    assert recorder.times[-1][0] - recorder.times[0][0] > 2.8
    record = clients.stop_subscriber()
    assert (record["released_bytes"], record["gap_packets"], record["final"]) == (len(stream), 0, True)
    assert record["first_packet"]["epoch"] == clients.read_events("publish", "ready")[0]["epoch"]


@pytest.mark.parametrize(
    "codec_options",
    [
        H264,
        ["-c:v", "libx265", "-preset", "ultrafast", "-x265-params", "open-gop=0"],
        ["-c:v", "mpeg2video"],
    ],
    ids=["h264", "hevc", "mpeg2"],
)
def test_a_late_subscriber_starts_at_a_pat_and_decodes_cleanly(clients, tmp_path, codec_options):
    clip = encode_clip(tmp_path / "clip.ts", codec_options, duration_s=5)
    publisher = clients.start_client("publish", clip)
    time.sleep(2.4)
    clients.start_client("subscribe", tmp_path / "output.ts")
    assert publisher.wait(timeout=60) == 0
    clients.wait_for_events("subscribe", "signal_lost")
    clients.stop_subscriber()
    clients.assert_no_gap()

    stream = (tmp_path / "output.ts").read_bytes()
    assert clip.read_bytes().endswith(stream) and has_pat(stream[:DATAGRAM_BYTES])
    first_frame_index = find_run(decode_frames(stream), decode_frames(clip.read_bytes()))
    assert first_frame_index > 0 and first_frame_index % FRAME_RATE == 0


def test_a_burst_of_any_data_is_delivered_after_sigterm(clients, tmp_path):
    generator = random.Random(1)
    datagrams = [generator.randbytes(generator.choice([0, 1, 1316, 1316, 1472])) for _ in range(2500)]
    port = find_free_port()
    clients.start_client("subscribe", tmp_path / "output")
    clients.start_client("publish", f"udp://127.0.0.1:{port}?buffer_size=212992")
    send_datagrams([*datagrams[:100], bytes(1473), *datagrams[100:]], port)
    assert clients.network.stop_process("publish") == 0
    assert "limit is 1472" in clients.wait_for_events("publish", "input_rejected")[0]["reason"]
    assert "pkt_size=1316" in clients.read_events("publish", "input_exceeds_mtu")[0]["reason"]
    clients.wait_for_events("subscribe", "signal_lost")
    clients.assert_no_gap()
    assert clients.stop_subscriber()["released_packets"] == len(datagrams)
    assert (tmp_path / "output").read_bytes() == b"".join(datagrams)


def test_a_blocked_pipe_gets_gaps_instead_of_late_packets(clients, tmp_path):
    datagrams = [index.to_bytes(DATAGRAM_BYTES, "little") for index in range(8000)]
    (tmp_path / "input").write_bytes(b"".join(datagrams))
    os.mkfifo(tmp_path / "output")
    with open(os.open(tmp_path / "output", os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        clients.start_client("subscribe", tmp_path / "output")
        clients.start_client("publish", tmp_path / "input")
        assert clients.wait_for_events("subscribe", "gap")[0]["reason"] == "output_blocked"
        stream = reader.read()
        clients.wait_for_events("subscribe", "signal_lost")
        record = clients.stop_subscriber()
        stream += reader.read()

    gaps = clients.read_events("subscribe", "gap")
    skipped = {sequence for gap in gaps for sequence in range(gap["first_sequence"], gap["last_sequence"] + 1)}
    assert split_bytes(stream) == [datagram for index, datagram in enumerate(datagrams) if index not in skipped]
    assert record["gap_packets"] == len(skipped) and record["last_packet"]["sequence"] > min(skipped)


def test_a_suspended_subscriber_names_its_host_as_the_reason_for_gaps(clients):
    port = find_free_port()
    datagrams = [index.to_bytes(DATAGRAM_BYTES, "big") for index in range(4000)]
    with UdpRecorder() as recorder:
        subscriber = clients.start_client("subscribe", f"udp://127.0.0.1:{recorder.port}")
        clients.start_client("publish", f"udp://127.0.0.1:{port}")
        with UdpPlayer(datagrams, 4, port):
            clients.wait_for_events("subscribe", "started")
            for _ in range(20):
                subscriber.send_signal(signal.SIGSTOP)
                time.sleep(0.06)
                subscriber.send_signal(signal.SIGCONT)
                time.sleep(0.02)
            record = clients.stop_subscriber()
        wait_until(lambda: len(recorder.datagrams) >= record["released_packets"], "the released packets arrive")
    assert set(recorder.datagrams) - set(datagrams) == set(), "datagrams of another sender have arrived"
    assert len(recorder.datagrams) == record["released_packets"]
    assert {gap.get("reason") for gap in clients.read_events("subscribe", "gap")} == {"host_late"}


def test_a_publisher_that_returns_starts_a_new_epoch_and_a_rival_is_refused(clients):
    port = find_free_port()
    with UdpRecorder() as recorder:
        clients.start_client("subscribe", f"udp://127.0.0.1:{recorder.port}")
        clients.start_client("publish", f"udp://127.0.0.1:{port}")
        send_datagrams([b"first"], port)
        run_feedrelay(*clients.get_arguments("publish", f"udp://127.0.0.1:{find_free_port()}"), expected_status=3)
        assert clients.read_events("publish", "refused")[0]["reason"] == "feed_in_use"
        clients.wait_for_datagrams(recorder, 1)
        clients.network.stop_process("publish", signal.SIGKILL)
        clients.start_client("publish", f"udp://127.0.0.1:{port}")
        wait_until(lambda: len(clients.read_events("publish", "ready")) == 2, "the second publisher is ready")
        send_datagrams([b"second"], port)
        clients.wait_for_datagrams(recorder, 2)
    assert recorder.datagrams == [b"first", b"second"]
    new_epoch = clients.read_events("publish", "ready")[1]["epoch"]
    assert [event["epoch"] for event in clients.wait_for_events("subscribe", "epoch_changed")] == [new_epoch]


@pytest.mark.parametrize("command", ["publish", "subscribe"])
def test_a_final_refusal_exits_with_status_3(clients, command):
    result = run_feedrelay(*clients.get_arguments(command, "/dev/null", feed="other"), expected_status=3)
    *retried_refusals, refusal = clients.read_events(command, "refused")
    # A node that has just started gives a retry time until another one has confirmed its list of amendments.
    assert [(event["reason"], event["retry_after_ms"]) for event in retried_refusals] in ([], [("forbidden", 1000)])
    assert refusal["reason"] in result.stderr and "retry_after_ms" not in refusal


@pytest.mark.parametrize(
    "command, url, cause",
    [
        ("publish", "missing.ts", "No such file"),
        ("publish", "udp://127.0.0.1:5000?pktsize=1316", 'unknown URL option "pktsize"'),
        ("subscribe", "srt://127.0.0.1:5000?passphrase=hidden", "10 to 79 characters"),
        ("subscribe", "rtmp://127.0.0.1:5000", "unknown URL scheme"),
    ],
)
def test_a_bad_url_exits_with_status_2(network, command, url, cause):
    result = run_feedrelay(*Clients(network).get_arguments(command, url), expected_status=2)
    assert cause in result.stderr and "hidden" not in result.stderr

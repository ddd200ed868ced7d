"""An output of `subscribe` keeps delivering when its decoder's feedback ceases or is damaged."""

import contextlib
import socket
import struct
import time

from local_network import wait_until
from media_tools import BackgroundTask, UdpPlayer, UdpRecorder, find_free_port
from srt_network import ImpairedLink, start_decoder, start_publisher

RECEIVER_REPORT = struct.pack("!BBHI", 0x80, 201, 1, 2) + struct.pack("!BBHIBB6s", 0x81, 202, 3, 2, 1, 4, b"test")
SRT_ACK_TYPE = b"\x80\x02"
SRT_WINDOW_OFFSET = 28


class RtcpResponder(BackgroundTask):
    """Answers each RTCP packet on `port` with a receiver report, while `is_answering`."""

    def __init__(self, port):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.settimeout(0.1)
        self.socket.bind(("127.0.0.1", port))
        self.is_answering = True

    def run_step(self):
        with contextlib.suppress(TimeoutError):
            _, source = self.socket.recvfrom(2048)
            if self.is_answering:
                self.socket.sendto(RECEIVER_REPORT, source)


class ZeroWindowLink(ImpairedLink):
    """While `is_damaging`, gives each full ACK of the first connection a flow window of 0."""

    is_damaging = False
    first_socket_id = None

    def is_forwarded(self, datagram):
        if datagram[:2] != SRT_ACK_TYPE or len(datagram) <= SRT_WINDOW_OFFSET:
            return True
        self.first_socket_id = self.first_socket_id or datagram[12:16]
        if not self.is_damaging or datagram[12:16] != self.first_socket_id:
            return True
        self.socket.sendto(datagram[:SRT_WINDOW_OFFSET] + bytes(4) + datagram[SRT_WINDOW_OFFSET + 4 :], self.target)
        return False


def start_site(network, url):
    """Returns the player of the feed that `subscribe` writes to `url`."""
    network.start_nodes()
    profile = network.grant_profile("holder", "--region", "west", "--feeds", "*")
    network.start_process("site", "subscribe", "--profile", profile, "--feed", "feed-0", "--output", url)
    return UdpPlayer([index.to_bytes(4, "big") * 50 for index in range(1000)], 10, start_publisher(network))


def wait_for_datagrams(recorder, count):
    expected_count = len(recorder.datagrams) + count
    wait_until(lambda: len(recorder.datagrams) >= expected_count, f"the decoder has {count} more datagrams")


def open_rist_receiver():
    """Returns a recorder on an even port, and a responder on the next one."""
    while True:
        recorder = UdpRecorder()
        with contextlib.suppress(OSError):
            if recorder.port % 2 == 0:
                return recorder, RtcpResponder(recorder.port + 1)
        recorder.socket.close()


def test_a_simple_rist_output_keeps_sending_after_the_last_receiver_report(network):
    received, responder = open_rist_receiver()
    with received, responder, start_site(network, f"rist://127.0.0.1:{received.port}?profile=simple"):
        wait_for_datagrams(received, 20)
        responder.is_answering = False
        time.sleep(3.5)  # librist's default session timeout is 2 s.
        wait_for_datagrams(received, 100)


def test_an_srt_output_closes_a_connection_whose_flow_window_stays_zero(network):
    port = find_free_port()
    with ZeroWindowLink(("127.0.0.1", port)) as link, UdpRecorder() as received:
        with start_site(network, f"srt://127.0.0.1:{port}?mode=listener"):
            wait_until(lambda: "subscri" in network.read_log("site"), "the output is open")
            decoder = start_decoder(network, "decoder", "srt-live-transmit", f"srt://{link.address}", received.port)
            wait_for_datagrams(received, 20)
            link.is_damaging = True
            decoder.wait(timeout=20)
            start_decoder(network, "decoder", "srt-live-transmit", f"srt://{link.address}", received.port)
            wait_for_datagrams(received, 20)

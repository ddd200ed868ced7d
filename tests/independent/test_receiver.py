"""The native receiver merges only consecutive intact packets of its feed, and passes on every other datagram."""

import socket
import time

import pytest
from model_run import BODY
from test_one_machine import PROGRAM
from verifier.clock import Clock
from verifier.payload import Identity, seal_payload
from verifier.timestamped_socket import TimestampedSocket

FEED_INDEX = 258
UDP_SEGMENT = 103


@pytest.fixture
def receiver():
    return TimestampedSocket(Clock(), PROGRAM.with_name("libverifier_receiver.so"), FEED_INDEX)


def make_packet(sequence, stream=1, send_time=0.0, feed_index=FEED_INDEX):
    return seal_payload(BODY, Identity(feed_index, stream, sequence, send_time))


def transfer_datagrams(receiver, datagrams):
    with receiver.open_sender() as sender:
        for datagram in datagrams:
            sender.send(datagram)
    return [content for _, content in receiver.receive_all()]


def test_ranges_preserve_every_packet_and_its_order(receiver):
    expected = [(1, 70000), (1, 70001), (1, 70001), (1, 70003), (1, 70002), (2, 70003), (2, 70004)]
    ranges = transfer_datagrams(receiver, [make_packet(sequence, stream) for stream, sequence in expected])
    assert [(item.stream, sequence) for item in ranges for sequence in range(item.first, item.last + 1)] == expected


def test_transit_outlier_has_its_own_range(receiver):
    start = time.monotonic()
    ranges = transfer_datagrams(receiver, [make_packet(0), make_packet(1, send_time=-100), make_packet(2)])
    end = time.monotonic()
    for item, send_time in zip(ranges, [0, -100, 0], strict=True):
        assert start - 0.001 < item.min_transit + send_time <= item.max_transit + send_time < end + 0.001


def test_other_datagrams_are_returned_unchanged(receiver):
    packet = make_packet(0)
    datagrams = [b"\x46" + packet[1:], packet[:-1], packet + b"\x00", make_packet(0, feed_index=2), b'{"event":"gap"}']
    assert transfer_datagrams(receiver, datagrams) == datagrams


def test_socket_overflow_is_detected(receiver):
    receiver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    transfer_datagrams(receiver, map(make_packet, range(100)))
    transfer_datagrams(receiver, [make_packet(100)])
    assert receiver.has_overflowed


def test_every_datagram_of_a_gro_batch_is_verified():
    receiver = TimestampedSocket(Clock(), PROGRAM.with_name("libverifier_receiver.so"), FEED_INDEX, has_gro=True)
    corrupt_packet, short_packet = b"\x46" + make_packet(2)[1:], make_packet(5)[:100]
    batch = [make_packet(0), make_packet(1), corrupt_packet, make_packet(3), make_packet(4), short_packet]
    with receiver.open_sender() as sender:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, len(corrupt_packet))
        sender.send(b"".join(batch))
    contents = [item if isinstance(item, bytes) else (item.first, item.last) for _, item in receiver.receive_all()]
    assert contents == [(0, 1), corrupt_packet, (3, 4), short_packet]

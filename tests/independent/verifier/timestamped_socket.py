"""A loopback UDP socket that returns each datagram with its kernel receive time on the reference's scale."""

import ctypes
import errno
import socket
import time
from pathlib import Path
from typing import Iterator

from .clock import Clock
from .output_log import PacketRange

SO_TIMESTAMPNS = 35
SO_RXQ_OVFL = 40
UDP_GRO = 104
CLOCK_STEP_THRESHOLD = 5.0
known_wall_clock_offsets: list[float] = []


def read_wall_clock_offset() -> float:
    """Returns the monotonic time less the wall time. A reading that was preempted is repeated.

    Between clock steps every call returns the same value, so that the times of different sockets keep their order.
    """
    while True:
        before, wall_time, after = time.monotonic(), time.time(), time.monotonic()
        if after - before < 50e-6:
            break
    offset = before - wall_time
    if not known_wall_clock_offsets or abs(offset - known_wall_clock_offsets[-1]) > 0.001:
        known_wall_clock_offsets.append(offset)
    return known_wall_clock_offsets[-1]


class ReceivedItem(ctypes.Structure):
    """The struct of that name in receiver.cpp."""

    _fields_ = [
        *((name, ctypes.c_double) for name in ("wall_time", "min_transit", "max_transit")),
        ("data", ctypes.c_void_p),
        *((name, ctypes.c_uint32) for name in ("data_size", "stream", "first_sequence", "packet_count", "drop_count")),
    ]

    def get_content(self, offset: float) -> bytes | PacketRange:
        """`offset` is the reference time less the wall time."""
        if self.packet_count == 0:
            return ctypes.string_at(self.data, self.data_size)
        last = self.first_sequence + self.packet_count - 1
        return PacketRange(self.stream, self.first_sequence, last, self.min_transit + offset, self.max_transit + offset)


class TimestampedSocket:
    def __init__(self, clock: Clock, receiver_library: Path, feed_index: int, has_gro: bool = False) -> None:
        self.library = ctypes.CDLL(str(receiver_library), use_errno=True)
        self.feed_index = feed_index
        self.clock = clock
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RXQ_OVFL, 1)
        self.socket.setsockopt(socket.IPPROTO_UDP, UDP_GRO, has_gro)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.setblocking(False)
        self.port: int = self.socket.getsockname()[1]
        self.wall_clock_offset = read_wall_clock_offset()
        self.has_overflowed = False

    def open_sender(self) -> socket.socket:
        """Returns a socket for a child's standard output, so that its events are timed and ordered like packets."""
        sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sender.connect(("127.0.0.1", self.port))
        return sender

    def receive_all(self) -> Iterator[tuple[float, bytes | PacketRange]]:
        """Yields consecutive intact packets of the feed as one range, and any other datagram as it is."""
        now = time.monotonic()
        clock_offset = float(self.clock.offset.value)
        items = ctypes.POINTER(ReceivedItem)()
        while (
            item_count := self.library.receive_items(self.socket.fileno(), self.feed_index, ctypes.byref(items))
        ) > 0:
            for item in items[:item_count]:
                self.has_overflowed |= item.drop_count > 0
                # Timestamps are wall times. The offset changes with the first datagram stamped after a clock step.
                if abs(item.wall_time + self.wall_clock_offset - now) > CLOCK_STEP_THRESHOLD:
                    self.wall_clock_offset = read_wall_clock_offset()
                offset = self.wall_clock_offset + clock_offset
                yield item.wall_time + offset, item.get_content(offset)
        if (error := ctypes.get_errno()) != errno.EAGAIN:
            raise OSError(error, f"recvmmsg failed on port {self.port}")

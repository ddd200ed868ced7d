"""A loopback UDP socket that returns each datagram with its kernel receive time on the reference's scale."""

import socket
import struct
import time
from typing import Iterator

from .clock import Clock

SO_TIMESTAMPNS = 35
SO_RXQ_OVFL = 40
TIMESPEC_FORMAT = struct.Struct("@ll")
CLOCK_STEP_THRESHOLD = 5.0


def read_wall_clock_offset() -> float:
    """Returns the monotonic time less the wall time. A reading that was preempted is repeated."""
    while True:
        before, wall_time, after = time.monotonic(), time.time(), time.monotonic()
        if after - before < 50e-6:
            return before - wall_time


class TimestampedSocket:
    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RXQ_OVFL, 1)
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

    def receive_all(self) -> Iterator[tuple[float, bytes]]:
        now = time.monotonic()
        clock_offset = float(self.clock.offset.value)
        while True:
            try:
                data, ancillary, _, _ = self.socket.recvmsg(65536, 64)
            except BlockingIOError:
                return
            # The kernel adds the drop counter only when it is not zero.
            self.has_overflowed |= len(ancillary) > 1
            seconds, nanoseconds = TIMESPEC_FORMAT.unpack(ancillary[0][2])
            # Timestamps are wall times. The offset changes with the first datagram stamped after a clock step.
            if abs(seconds + self.wall_clock_offset - now) > CLOCK_STEP_THRESHOLD:
                self.wall_clock_offset = read_wall_clock_offset()
            yield seconds + self.wall_clock_offset + nanoseconds * 1e-9 + clock_offset, data

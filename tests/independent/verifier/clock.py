"""One time scale for all machines: the reference's monotonic clock, measured with request and reply probes.

A probe with round trip R fixes the offset to within R / 2, however asymmetric the route is.
"""

import json
import multiprocessing
import socket
import struct
import threading
import time
from collections import deque

from .record import WriteEntry

PROBE_INTERVAL = 0.1
PROBE_TIMEOUT = 0.5
SAMPLE_COUNT = 50
MAXIMUM_DRIFT = 300e-6
REPLY_FORMAT = struct.Struct(">dd")


def serve_reference_time(address: tuple[str, int], start_delay: float, write_entry: WriteEntry) -> None:
    """Answers probes until the process ends. A host that comes back as a new process is recorded as an outage."""
    zero = time.monotonic() + start_delay
    write_entry({"type": "reference", "subject": "reference", "time": 0, "unix_time": time.time() + start_delay})
    last_probes: dict[str, tuple[int, float]] = {}
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(address)
    while True:
        data, peer = server.recvfrom(256)
        now = time.monotonic() - zero
        machine, incarnation, send_time = json.loads(data)
        server.sendto(REPLY_FORMAT.pack(send_time, now), peer)
        last_incarnation, last_time = last_probes.get(machine, (incarnation, now))
        if incarnation != last_incarnation:
            write_entry({"type": "outage", "subject": machine, "time": last_time, "end": now})
        last_probes[machine] = (incarnation, now)


class Clock:
    """Reads the reference time. Forked processes share the offset."""

    def __init__(self) -> None:
        self.offset = multiprocessing.RawValue("d", 0.0)

    def get_time(self) -> float:
        return time.monotonic() + float(self.offset.value)

    def sleep_until(self, deadline: float) -> None:
        while (remaining := deadline - self.get_time()) > 0:
            time.sleep(min(remaining, 1))


class ClockSynchronizer:
    """Keeps a Clock's offset at that of the recent probe with the smallest error bound."""

    def __init__(self, clock: Clock, reference: tuple[str, int], machine: str, write_entry: WriteEntry) -> None:
        self.clock = clock
        self.machine = machine
        self.write_entry = write_entry
        self.incarnation = time.time_ns()
        self.samples: deque[tuple[float, float, float]] = deque(maxlen=SAMPLE_COUNT)
        self.reference = reference
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.settimeout(PROBE_TIMEOUT)

    def send_probe(self) -> None:
        self.socket.sendto(json.dumps([self.machine, self.incarnation, time.monotonic()]).encode(), self.reference)
        deadline = time.monotonic() + PROBE_TIMEOUT
        try:
            # Skips datagrams that were sent to a previous user of this ephemeral port.
            while len(reply := self.socket.recv(256)) != REPLY_FORMAT.size:
                if time.monotonic() > deadline:
                    return
        except TimeoutError:
            return
        send_time, reference_time = REPLY_FORMAT.unpack(reply)
        now = time.monotonic()
        self.samples.append((now, (now - send_time) / 2, reference_time - (send_time + now) / 2))
        self.clock.offset.value = self.get_best_sample()[1]

    def get_best_sample(self) -> tuple[float, float]:
        """Returns the error bound and the offset."""
        now = time.monotonic()
        return min((error + (now - sample_time) * MAXIMUM_DRIFT, offset) for sample_time, error, offset in self.samples)

    def synchronize(self) -> None:
        for _ in range(120):
            self.send_probe()
            if len(self.samples) == 5:
                return
        raise TimeoutError(f"the reference at {self.reference} answered {len(self.samples)} of 120 probes")

    def start_tracking(self) -> None:
        threading.Thread(target=self.track_reference, daemon=True).start()

    def track_reference(self) -> None:
        while True:
            error = 0.0
            for _ in range(SAMPLE_COUNT):
                time.sleep(PROBE_INTERVAL)
                self.send_probe()
                error = max(error, self.get_best_sample()[0])
            self.write_entry({"type": "clock", "subject": self.machine, "time": self.clock.get_time(), "error": error})

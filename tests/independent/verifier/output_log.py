"""Checks every datagram of one subscription or replay, and records them as runs of consecutive packets."""

import json
from typing import NamedTuple

from .payload import parse_payload
from .record import Entry, WriteEntry

MAXIMUM_RUN_DURATION = 5.0
MAXIMUM_TRANSIT_SPREAD = 0.008


class PacketRange(NamedTuple):
    """Consecutive intact packets, with the extremes of their transit times."""

    stream: int
    first: int
    last: int
    min_transit: float
    max_transit: float


class OutputLog:
    """A run keeps the extremes of its packets' transit times (receipt less sending), so no outlier is averaged away."""

    def __init__(self, subject: str, feed_index: int, write_entry: WriteEntry, is_timed: bool = True) -> None:
        self.subject = subject
        self.feed_index = feed_index
        self.write_entry = write_entry
        self.maximum_spread = MAXIMUM_TRANSIT_SPREAD if is_timed else float("inf")
        self.run: Entry | None = None

    def add_entry(self, entry_type: str, entry_time: float, **values: object) -> None:
        self.end_run()
        self.write_entry({"type": entry_type, "subject": self.subject, "time": entry_time, **values})

    def end_run(self) -> None:
        if self.run:
            self.write_entry(
                {key: round(value, 5) if type(value) is float else value for key, value in self.run.items()}
            )
        self.run = None

    def add_datagram(self, receive_time: float, data: bytes) -> None:
        identity = parse_payload(data, self.feed_index)
        if identity is None:
            if data.startswith(b"{"):
                for line in data.splitlines():
                    self.add_entry("event", receive_time, event=json.loads(line))
            else:
                self.add_entry("corrupt", receive_time)
            return
        _, stream, sequence, send_time = identity
        transit = receive_time - send_time
        self.add_packets(receive_time, PacketRange(stream, sequence, sequence, transit, transit))

    def add_packets(self, receive_time: float, packets: PacketRange) -> None:
        stream, first, last, min_transit, max_transit = packets
        run = self.run
        if (
            run
            and first == run["last"] + 1
            and stream == run["stream"]
            and run["max_transit"] - self.maximum_spread < min_transit
            and max_transit < run["min_transit"] + self.maximum_spread
            and receive_time < run["time"] + MAXIMUM_RUN_DURATION
        ):
            run["last"] = last
            if min_transit < run["min_transit"]:
                run["min_transit"] = min_transit
            if max_transit > run["max_transit"]:
                run["max_transit"] = max_transit
            return
        self.end_run()
        self.run = {"type": "run", "subject": self.subject, "time": receive_time, **packets._asdict()}

"""What the sources sent, and what their publishers acknowledged."""

import bisect
from dataclasses import dataclass, field
from typing import Iterator, NamedTuple

from .record import Entry


class Frame(NamedTuple):
    first: int
    last: int
    time: float
    is_keyframe: bool


class SavedRange(NamedTuple):
    first: int
    last: int
    time: float


@dataclass
class PublishedStream:
    """The datagrams sent to one publisher process, which are one epoch, and to its standby."""

    start: float
    stop: float = float("inf")
    takeover_time: float | None = None
    ready_time: float | None = None
    epoch: object = None
    frames: list[Frame] = field(default_factory=list)
    saved_ranges: list[SavedRange] = field(default_factory=list)
    send_durations: dict[int, float] = field(default_factory=dict)

    def get_packet_count(self) -> int:
        return self.frames[-1].last + 1 if self.frames else 0

    def count_packets_before(self, time: float) -> int:
        index = bisect.bisect_left(self.frames, time, key=lambda frame: frame.time)
        return self.frames[index - 1].last + 1 if index else 0

    def iterate_frames(self, first: int, last: int) -> Iterator[Frame]:
        """Yields the parts of frames within that range of sequence numbers."""
        for index in range(bisect.bisect_left(self.frames, first, key=lambda frame: frame.last), len(self.frames)):
            frame = self.frames[index]
            if frame.first > last or first > last:
                return
            is_keyframe = frame.is_keyframe and frame.first >= first
            yield Frame(max(first, frame.first), min(last, frame.last), frame.time, is_keyframe)


def read_streams(entries: list[Entry]) -> list[PublishedStream]:
    streams = [PublishedStream(entry["time"]) for entry in entries if entry["type"] == "start"]
    for entry in entries:
        stream, event = streams[entry["stream"]], entry.get("event", {})
        if entry["type"] == "frame":
            last = entry["first"] + entry["count"] - 1
            stream.frames.append(Frame(entry["first"], last, entry["time"], entry["is_keyframe"]))
        elif entry["type"] == "slow_send":
            stream.send_durations[entry["sequence"]] = entry["duration"]
        elif entry["type"] == "stop":
            stream.stop = entry["time"]
        elif entry["type"] == "takeover":
            stream.takeover_time = entry["time"]
        elif event.get("event") == "ready" and not entry.get("is_standby"):
            stream.epoch, stream.ready_time = event["epoch"], entry["time"]
    for entry in entries:
        event = entry.get("event", {})
        # A publisher also acknowledges what its predecessors left in the spool.
        if event.get("event") == "saved" and (index := find_stream_index(streams, event["epoch"])) is not None:
            streams[index].saved_ranges.append(
                SavedRange(event["first_sequence"], event["last_sequence"], entry["time"])
            )
    return streams


def find_stream_index(streams: list[PublishedStream], epoch: object) -> int | None:
    return next((index for index, stream in enumerate(streams) if stream.epoch == epoch), None)

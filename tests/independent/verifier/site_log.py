"""Distributes the events of one site to its outputs, and merges them with each output's packets by time."""

import json
from dataclasses import dataclass, field

from .output_log import OutputLog, PacketRange
from .plan import Subscription
from .record import Entry

VERDICTS = ("accepted", "queued", "refused")
# The checker reads none of these, and they would make up most of the record.
OMITTED_EVENTS = ("delivery_record", "outputs_reloaded", "profile_reloaded")


@dataclass
class SiteOutput:
    subscription: Subscription
    log: OutputLog
    has_verdict: bool = False
    has_left: bool = False
    # Datagrams, packets and events with their receive times, which have not been written yet.
    pending: list[tuple[float, bytes | PacketRange | Entry]] = field(default_factory=list)


class SiteLog:
    """Events and packets arrive on different sockets, so only their kernel receive times order them."""

    def __init__(self) -> None:
        self.outputs: dict[str, SiteOutput] = {}
        self.feed_verdicts: dict[str, Entry] = {}

    def add_output(self, subscription: Subscription, log: OutputLog) -> None:
        if not self.find_outputs(subscription.feed):
            self.feed_verdicts.pop(subscription.feed, None)
        self.outputs[subscription.name] = SiteOutput(subscription, log)

    def find_outputs(self, feed: str | None) -> list[SiteOutput]:
        """Returns the outputs that have not left, of all feeds if `feed` is None."""
        return [item for item in self.outputs.values() if not item.has_left and feed in (None, item.subscription.feed)]

    def add_events(self, receive_time: float, data: bytes) -> None:
        """A verdict is written once for a feed. For a later output, `output_added` repeats the one in force."""
        for event in map(json.loads, data.splitlines()):
            name, feed = event["event"], event.get("feed")
            if name in OMITTED_EVENTS:
                continue
            outputs = [self.outputs[event["output"]]] if "output" in event else self.find_outputs(feed)
            if name == "output_added" and not outputs[0].has_verdict and feed in self.feed_verdicts:
                event = self.feed_verdicts[feed]
            elif name in VERDICTS:
                self.feed_verdicts[feed] = event
            fields = {key: value for key, value in event.items() if key not in ("time", "feed", "output")}
            for output in outputs:
                output.has_verdict |= event["event"] in VERDICTS
                output.pending.append((receive_time, fields))

    def write_pending(self, end_time: float, clock_offset: float) -> None:
        """Writes what was received before `end_time`, with `clock_offset` added to its times.

        All sockets must have been read since `end_time`, so that nothing earlier can follow.
        """
        for output in self.outputs.values():
            items = sorted(output.pending, key=lambda item: item[0])
            output.pending = [item for item in items if item[0] >= end_time]
            for receive_time, content in items[: len(items) - len(output.pending)]:
                time = receive_time + clock_offset
                if isinstance(content, PacketRange):
                    stream, first, last, min_transit, max_transit = content
                    packets = PacketRange(stream, first, last, min_transit + clock_offset, max_transit + clock_offset)
                    output.log.add_packets(time, packets)
                elif isinstance(content, bytes):
                    output.log.add_entry("corrupt", time)
                else:
                    output.log.add_entry("event", round(time, 5), event=content)

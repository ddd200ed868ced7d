"""Maps the sequence numbers of a standby's epochs to those of the source.

A takeover starts an epoch whose numbers begin at 0, at a packet that only the product knows. The events that name a
position in the epoch, and the packets released beside them, show which one that is. A wrong offset cannot hide a missed
packet, which is found by the payloads: it shows as an inexact gap or an unsaved packet.
"""

from collections import Counter, defaultdict
from typing import Iterator

from .plan import Feed, Plan
from .record import Entry, Record


def iterate_positions(entries: list[Entry]) -> Iterator[tuple[int, int, Entry]]:
    """Yields an epoch and a sequence number in it, with the run of one output that begins at that packet."""
    first_run = next((entry for entry in entries if entry["type"] == "run"), None)
    next_position: tuple[int, int] | None = None
    for entry in entries:
        event = entry.get("event", {})
        if event.get("event") == "started" and first_run:
            yield event["epoch"], event["sequence"], first_run
        elif event.get("event") == "epoch_changed":
            next_position = (event["epoch"], 0)
        elif event.get("event") == "gap":
            next_position = (event["epoch"], event["last_sequence"] + 1)
        elif entry["type"] == "run" and next_position:
            yield *next_position, entry
            next_position = None


def find_epoch_starts(outputs: list[list[Entry]]) -> dict[int, tuple[int, int]]:
    """Maps each epoch to the stream and the sequence number of its first packet, as most of the events imply them."""
    starts: dict[int, Counter[tuple[int, int]]] = defaultdict(Counter)
    for entries in outputs:
        for epoch, sequence, run in iterate_positions(entries):
            starts[epoch][run["stream"], run["first"] - sequence] += 1
    return {epoch: counts.most_common(1)[0][0] for epoch, counts in starts.items()}


def translate_feed(plan: Plan, record: Record, feed: Feed) -> None:
    ready_entries = [e for e in record.find_entries(feed.name, "event") if e["event"]["event"] == "ready"]
    stream_epochs = {entry["stream"]: entry["event"]["epoch"] for entry in ready_entries if not entry.get("is_standby")}
    subscriptions = [item.name for item in plan.subscriptions if item.feed == feed.name]
    starts = find_epoch_starts([record.entries[name] for name in subscriptions])
    for subject in [feed.name, *subscriptions, *(item.name for item in plan.replays if item.feed == feed.name)]:
        for event in (entry["event"] for entry in record.find_entries(subject, "event")):
            if "last_sequence" in event and event["epoch"] in starts and event["epoch"] not in stream_epochs.values():
                stream, offset = starts[event["epoch"]]
                event["epoch"] = stream_epochs[stream]
                event["first_sequence"] += offset
                event["last_sequence"] += offset


def translate_standby_epochs(plan: Plan, record: Record) -> None:
    """Rewrites the ranges in `record` as if the first publisher of each stream had published all of it."""
    for feed in plan.feeds:
        if feed.has_standby:
            translate_feed(plan, record, feed)

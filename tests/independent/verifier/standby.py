"""Maps the sequence numbers of a standby's epochs to those of the source.

A takeover starts an epoch whose numbers begin at 0, at a packet that only the product knows. The first packet that a
subscriber releases after `epoch_changed` shows which one that is. A wrong offset cannot hide a violation of delivery,
which is judged by the payloads: it shows as an inexact gap or an unsaved packet.
"""

from .plan import Feed, Plan
from .record import Entry, Record


def find_epoch_starts(outputs: list[list[Entry]]) -> dict[int, tuple[int, int]]:
    """Maps each epoch that began on one of `outputs` to the stream and the sequence number of its first packet."""
    starts: dict[int, tuple[int, int]] = {}
    for entries in outputs:
        epoch, gap_end = None, 0
        for entry in entries:
            event = entry.get("event", {})
            if event.get("event") == "epoch_changed":
                epoch, gap_end = event.get("epoch"), 0
            elif event.get("event") == "gap" and event["epoch"] == epoch:
                gap_end = event["last_sequence"] + 1
            elif entry["type"] == "run" and epoch is not None:
                start = (entry["stream"], entry["first"] - gap_end)
                starts[epoch], epoch = min(start, starts.get(epoch, start)), None
    return starts


def translate_feed(plan: Plan, record: Record, feed: Feed) -> None:
    ready_entries = [e for e in record.find_entries(feed.name, "event") if e["event"]["event"] == "ready"]
    stream_epochs = {entry["stream"]: entry["event"]["epoch"] for entry in ready_entries if not entry.get("is_standby")}
    subscriptions = [item.name for item in plan.subscriptions if item.feed == feed.name]
    starts = find_epoch_starts([record.entries[name] for name in subscriptions])
    for subject in [feed.name, *subscriptions, *(item.name for item in plan.replays if item.feed == feed.name)]:
        for event in (entry["event"] for entry in record.find_entries(subject, "event")):
            if "first_sequence" in event and event["epoch"] in starts and event["epoch"] not in stream_epochs.values():
                stream, offset = starts[event["epoch"]]
                event["epoch"] = stream_epochs[stream]
                event["first_sequence"] += offset
                event["last_sequence"] += offset


def translate_standby_epochs(plan: Plan, record: Record) -> None:
    """Rewrites the ranges in `record` as if the first publisher of each stream had published all of it."""
    for feed in plan.feeds:
        if feed.has_standby:
            translate_feed(plan, record, feed)

"""Checks one subscription's packets: order, integrity, timing, gap reports and loss."""

import itertools

from .evidence import Evidence
from .plan import Subscription
from .publication import Frame, find_stream_index
from .record import Entry

TOLERANCE = 0.020
SIGNAL_LOSS_TIMEOUT = 1.0


class DeliveryCheck:
    """Walks the subscription's output in order. `stream_index` and `sequence` name the next packet owed."""

    def __init__(self, evidence: Evidence, subscription: Subscription) -> None:
        self.evidence = evidence
        self.subscription = subscription
        self.streams = evidence.streams[subscription.feed]
        self.delay = evidence.plan.delay
        self.counts = evidence.report.counts
        self.stream_index: int | None = None
        self.sequence = 0
        self.has_released = False
        # SRT has no events, so a caller is told of no gap, loss of signal or epoch.
        self.has_events = not subscription.is_srt_caller
        self.is_epoch_change_signalled = False
        self.signal_loss_time: float | None = None
        # The frames that were not released since the last release.
        self.missing_frames: list[Frame] = []

    def add_violation(self, rule: str, time: float, detail: str, packet_count: int = 0) -> None:
        label = f"{self.subscription.feed} on {self.subscription.machine}"
        self.evidence.report.add_violation(rule, self.subscription.name, time, f"{label}: {detail}", packet_count)

    def is_healthy(self, frame: Frame) -> bool:
        item = self.subscription
        return self.evidence.health.has_healthy_path(item.feed, item.machine, item.name, frame.time)

    def skip_packets(self, end_sequence: int) -> None:
        assert self.stream_index is not None
        self.missing_frames += self.streams[self.stream_index].iterate_frames(self.sequence, end_sequence - 1)
        self.sequence = max(self.sequence, end_sequence)

    def advance(self, time: float, stream_index: int, first: int, last: int, rule: str) -> bool:
        """Moves to the start of a released or reported range. Returns False if it holds no packet still owed."""
        packet_count = last - first + 1
        if last >= self.streams[stream_index].get_packet_count():
            self.add_violation("unpublished", time, f"{first}..{last} of stream {stream_index}", packet_count)
            return False
        if self.stream_index is None:
            self.stream_index, self.sequence = stream_index, first
        if (stream_index, first) < (self.stream_index, self.sequence):
            detail = f"{stream_index}:{first}..{last} when {self.stream_index}:{self.sequence} was next"
            self.add_violation(rule, time, detail)
            return stream_index == self.stream_index and last >= self.sequence
        if stream_index > self.stream_index and self.has_events and not self.is_epoch_change_signalled:
            self.add_violation("epoch_not_signalled", time, f"stream {stream_index} began without epoch_changed")
        while stream_index > self.stream_index:
            self.skip_packets(self.streams[self.stream_index].get_packet_count())
            self.stream_index, self.sequence = self.stream_index + 1, 0
        self.is_epoch_change_signalled = False
        if first > self.sequence and self.has_events:
            detail = f"{self.sequence}..{first - 1} of stream {stream_index} neither released nor reported"
            self.add_violation("unreported", time, detail, first - self.sequence)
        self.skip_packets(first)
        return True

    def check_signal_loss(self) -> None:
        first, last = self.missing_frames[0], self.missing_frames[-1]
        deadline = first.time + self.delay + SIGNAL_LOSS_TIMEOUT
        find_faults = self.evidence.health.find_faults
        stalls = find_faults(("stall",), self.subscription.name, first.time, deadline)
        stalls += find_faults(("cpu_limit",), self.subscription.machine, first.time + self.delay, deadline)
        if last.time - first.time > SIGNAL_LOSS_TIMEOUT and not stalls:
            if self.signal_loss_time is None or self.signal_loss_time > deadline:
                self.add_violation("signal_loss_late", deadline, f"signal_lost came at {self.signal_loss_time}")

    def settle_missing_frames(self) -> None:
        if not self.missing_frames:
            return
        if self.has_events:
            self.check_signal_loss()
        for is_healthy, group in itertools.groupby(self.missing_frames, self.is_healthy):
            frames = list(group)
            packet_count = sum(frame.last - frame.first + 1 for frame in frames)
            self.counts["packets_missed" if is_healthy else "packets_without_healthy_path"] += packet_count
            if is_healthy:
                first, last = frames[0], frames[-1]
                detail = (
                    f"{packet_count} packets, {first.first}..{last.last}, stamped {first.time:.2f}..{last.time:.2f}"
                )
                self.add_violation("missed", first.time + self.delay, detail, packet_count)
        self.missing_frames = []

    def check_timing(self, run: Entry) -> None:
        packet_count = run["last"] - run["first"] + 1
        earliest, latest = run["min_transit"] - self.delay, run["max_transit"] - self.delay
        # If the source was preempted after reading its clock, the true timestamp is later by at most that long.
        send_durations = self.streams[run["stream"]].send_durations
        sequences = range(run["first"], run["last"] + 1)
        if all(sequence in send_durations for sequence in sequences):
            latest = min(latest, max(0, latest - min(send_durations[sequence] for sequence in sequences)))
            earliest = min(earliest, latest)
        self.evidence.report.add_duration("release_error", max(-earliest, latest), packet_count)
        if earliest < -TOLERANCE or latest > TOLERANCE:
            detail = (
                f"{run['first']}..{run['last']} released {earliest * 1000:+.1f} to {latest * 1000:+.1f} ms off slot"
            )
            self.add_violation("late" if latest > TOLERANCE else "early", run["time"], detail, packet_count)
        else:
            self.counts["packets_on_time"] += packet_count

    def add_run(self, run: Entry) -> None:
        if not self.advance(run["time"], run["stream"], run["first"], run["last"], "out_of_order"):
            return
        first_frame = next(self.streams[run["stream"]].iterate_frames(run["first"], run["first"]))
        if not self.has_released and not first_frame.is_keyframe:
            self.add_violation("start_not_keyframe", run["time"], f"the first packet is {run['first']}")
        self.has_released = True
        self.settle_missing_frames()
        self.signal_loss_time = None
        self.check_timing(run)
        self.sequence = run["last"] + 1

    def add_event(self, time: float, event: Entry) -> None:
        if event["event"] == "epoch_changed":
            self.is_epoch_change_signalled = True
        elif event["event"] == "signal_lost" and self.signal_loss_time is None:
            self.signal_loss_time = time
        elif event["event"] == "gap":
            stream_index = find_stream_index(self.streams, event["epoch"])
            if stream_index is None:
                self.add_violation("unpublished", time, f"a gap in the unknown epoch {event['epoch']}")
            elif self.advance(time, stream_index, event["first_sequence"], event["last_sequence"], "gap_repeated"):
                self.skip_packets(event["last_sequence"] + 1)

    def run(self) -> None:
        for entry in self.evidence.record.entries[self.subscription.name]:
            if entry["type"] == "run":
                self.add_run(entry)
            elif entry["type"] == "event":
                self.add_event(entry["time"], entry["event"])
            elif entry["type"] == "corrupt":
                self.add_violation("corrupt", entry["time"], "a datagram differs from the source's", 1)
        if self.stream_index is None:
            return
        # A subscriber that exits by itself is still owed everything until its planned end.
        leave_time = self.evidence.get_first_time(self.subscription.name, "leave") or self.subscription.end
        for self.stream_index in range(self.stream_index, len(self.streams)):
            self.skip_packets(self.streams[self.stream_index].count_packets_before(leave_time - self.delay - TOLERANCE))
            self.sequence = 0
        self.settle_missing_frames()

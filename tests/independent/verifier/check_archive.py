"""Checks the publishers' acknowledgements of saving, and what replays return."""

import itertools
from collections import defaultdict

from .evidence import Evidence
from .health import RESTART_TIME
from .plan import DISK_LOSS_FAULTS, Fault, Machine, Replay
from .publication import Frame, PublishedStream, find_stream_index
from .ranges import Range, count_packets, subtract_ranges

SAVE_TIMEOUT = 5.0
INJECTION_MARGIN = 0.25


class SavingCheck:
    def __init__(self, evidence: Evidence, feed: str) -> None:
        self.evidence = evidence
        self.health = evidence.health
        self.report = evidence.report
        self.feed = feed
        self.venue = evidence.plan.get_venue_machine(feed)
        self.archives = evidence.plan.find_machines("archive")

    def can_save(self, stream: PublishedStream, timestamp: float) -> bool:
        """Returns whether the publisher ran and reached two archives with free space for the whole timeout."""
        end = timestamp + SAVE_TIMEOUT
        archives = self.health.find_reachable_machines(self.venue, "archive", timestamp, end)
        usable = [a for a in archives if not self.health.find_faults(("full_disk",), a.name, timestamp, end)]
        return len(usable) >= 2 and end <= stream.stop

    def is_blocked(self, archive: Machine, start: float, end: float) -> bool:
        """Returns whether one fault kept the archive from syncing and acknowledging for all of that time."""
        for fault in self.evidence.plan.faults:
            if fault.start + INJECTION_MARGIN <= start and end <= fault.end:
                if fault.kind == "partition" and fault.separates(archive.name, self.venue.name):
                    return True
                if fault.kind in ("kill", "pause", *DISK_LOSS_FAULTS) and archive.name in fault.targets:
                    return True
        return False

    def get_save_times(self, index: int, stream: PublishedStream) -> list[float]:
        """Returns each packet's earliest acknowledgement. A restarted publisher repeats some of its predecessor's."""
        save_times = [float("inf")] * stream.get_packet_count()
        for first, last, time in sorted(stream.saved_ranges, key=lambda saved: -saved.time):
            detail = f"saved {first}..{last} of stream {index}"
            if last >= len(save_times):
                self.report.add_violation("unpublished", self.feed, time, detail)
                continue
            save_times[first : last + 1] = [time] * (last - first + 1)
            timestamp = next(stream.iterate_frames(last, last)).time
            if sum(not self.is_blocked(archive, timestamp, time) for archive in self.archives) < 2:
                self.report.add_violation("saved_without_quorum", self.feed, time, detail)
        return save_times

    def check_stream(self, index: int, stream: PublishedStream) -> None:
        """A frame counts as saved when all its packets are."""
        packet_times = self.get_save_times(index, stream)
        save_times = [(frame, max(packet_times[frame.first : frame.last + 1])) for frame in stream.frames]
        for rule, group in itertools.groupby(save_times, lambda item: self.classify_frame(stream, *item)):
            items = list(group)
            frames, save_time = [frame for frame, _ in items], items[0][1]
            if rule:
                packet_count = count_packets((frame.first, frame.last) for frame in frames)
                detail = (
                    f"stream {index}, stamped {frames[0].time:.2f}..{frames[-1].time:.2f}, saved at {save_time:.2f}"
                )
                self.report.add_violation(rule, self.feed, frames[0].time, detail, packet_count)

    def classify_frame(self, stream: PublishedStream, frame: Frame, save_time: float) -> str:
        """Returns the rule that the frame breaks, if any. A killed publisher may lose the last second of its input."""
        packet_count = frame.last - frame.first + 1
        if save_time == float("inf"):
            self.report.counts["packets_unsaved"] += packet_count
            is_before_takeover = stream.takeover_time is not None and 0 <= stream.takeover_time - frame.time <= 1
            return "never_saved" if frame.time < stream.stop - 1 and not is_before_takeover else ""
        self.report.counts["packets_saved"] += packet_count
        self.report.add_duration("save_lag", save_time - frame.time, packet_count)
        return "saved_late" if save_time > frame.time + SAVE_TIMEOUT and self.can_save(stream, frame.time) else ""

    def run(self) -> None:
        if len(self.archives) >= 2:
            for index, stream in enumerate(self.evidence.streams[self.feed]):
                self.check_stream(index, stream)


class ReplayCheck:
    def __init__(self, evidence: Evidence, replay: Replay) -> None:
        self.evidence = evidence
        self.report = evidence.report
        self.replay = replay
        self.streams = evidence.streams[replay.feed]
        self.returned: dict[int, list[Range]] = defaultdict(list)
        self.gaps: dict[int | None, list[Range]] = defaultdict(list)

    def add_violation(self, rule: str, time: float, detail: str, packet_count: int = 0) -> None:
        label = f"{self.replay.feed} on {self.replay.machine}"
        self.report.add_violation(rule, self.replay.name, time, f"{label}: {detail}", packet_count)

    def read_output(self) -> None:
        position = (0, -1)
        for entry in self.evidence.record.entries[self.replay.name]:
            event = entry.get("event", {})
            if entry["type"] == "corrupt":
                self.add_violation("replay_corrupt", entry["time"], "a packet differs from the source's", 1)
            elif entry["type"] == "run":
                if (entry["stream"], entry["first"]) <= position:
                    detail = f"{(entry['stream'], entry['first'])} came after {position}"
                    self.add_violation("replay_out_of_order", entry["time"], detail)
                position = (entry["stream"], entry["last"])
                self.returned[entry["stream"]].append((entry["first"], entry["last"]))
            elif event.get("event") == "gap":
                stream_index = find_stream_index(self.streams, event["epoch"])
                self.gaps[stream_index].append((event["first_sequence"], event["last_sequence"]))

    def is_rebuilding(self, fault: Fault, time: float) -> bool:
        """A copy is rebuilt at least as fast as it was recorded. An outage may have been a replacement."""
        return (
            fault.kind in (*DISK_LOSS_FAULTS, "outage") and fault.start < time < fault.end + fault.start + RESTART_TIME
        )

    def must_be_complete(self, start: float, end: float) -> bool:
        """Saved packets have two copies, so all archives but one suffice unless a lost copy is still being rebuilt."""
        plan, health = self.evidence.plan, self.evidence.health
        archives = {machine.name for machine in plan.find_machines("archive")}
        reachable = health.find_reachable_machines(plan.get_machine(self.replay.machine), "archive", start, end)
        is_rebuilding = any(self.is_rebuilding(f, start) for f in health.faults if archives.intersection(f.targets))
        return len(reachable) >= len(archives) - (0 if is_rebuilding else 1)

    def check_completeness(self, start: float, end: float, exit_status: int) -> None:
        for index, stream in enumerate(self.streams):
            saved = [(first, last) for first, last, time in stream.saved_ranges if time < start]
            returned = self.returned[index]
            missing = subtract_ranges(saved, returned)
            if missing and self.must_be_complete(start, end):
                detail = f"stream {index} lacks {missing[:5]}; exit status {exit_status}"
                self.add_violation("saved_packet_lost", start, detail, count_packets(missing))
            # A gap event states a hole. Exit status 4 states that the end is missing or cannot be vouched for.
            returned_span = [(min(returned)[0], max(returned)[1])] if returned else []
            unstated = subtract_ranges(
                returned_span + (missing if exit_status == 0 else []), returned + self.gaps[index]
            )
            if unstated or (missing and exit_status == 0):
                detail = f"stream {index} lacks {(unstated or missing)[:5]}; exit status {exit_status}"
                self.add_violation("replay_loss_unstated", start, detail, count_packets(unstated or missing))

    def check_speed(self, start: float, end: float) -> None:
        packet_count = sum(map(count_packets, self.returned.values()))
        self.report.counts["packets_replayed"] += packet_count
        published_count = sum(stream.get_packet_count() for stream in self.streams)
        recorded_duration = self.evidence.plan.duration * packet_count / max(1, published_count)
        if self.must_be_complete(start, end):
            self.report.counts["replays_required_complete"] += 1
            self.report.histograms["replay_time_percent"][
                round(100 * (end - start) / max(recorded_duration, 0.001))
            ] += 1
            if end - start >= recorded_duration:
                self.add_violation(
                    "replay_slow", start, f"{recorded_duration:.1f} s of the feed took {end - start:.1f} s"
                )

    def run(self) -> None:
        start = self.evidence.get_first_time(self.replay.name, "request")
        exits = self.evidence.record.find_entries(self.replay.name, "exit")
        if start is not None and exits:
            self.report.counts[f"replays_with_status_{exits[0]['status']}"] += 1
            self.read_output()
            self.check_completeness(start, exits[0]["time"], exits[0]["status"])
            self.check_speed(start, exits[0]["time"])

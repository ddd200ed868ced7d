"""When each machine finished its tasks, beside the earliest time that the plan and the delay permit."""

import bisect
import math
from dataclasses import dataclass

from .evidence import Evidence
from .plan import Phase, Subscription


@dataclass
class Task:
    """`finish` is infinite for a task that never finished. `limit` is the earliest possible `finish`."""

    machine: str
    start: float
    limit: float
    finish: float


def find_join_tasks(evidence: Evidence, phase: Phase) -> list[Task]:
    """A join ends with its first release. No release can precede the slot of the first keyframe after the request."""
    keyframe_slots = {
        feed: [frame.time + evidence.plan.delay for stream in streams for frame in stream.frames if frame.is_keyframe]
        for feed, streams in evidence.streams.items()
    }
    tasks = []
    for item in evidence.plan.subscriptions:
        if phase.start <= item.start < phase.end:
            start = evidence.get_first_time(item.name, "request") or item.start
            slots = keyframe_slots[item.feed] + [math.inf]
            finish = evidence.get_first_time(item.name, "run") or math.inf
            tasks.append(Task(item.machine, start, min(finish, slots[bisect.bisect_left(slots, start)]), finish))
    return tasks


def find_recovery_time(evidence: Evidence, item: Subscription, phase: Phase) -> float | None:
    """Returns when delivery resumed after the last gap that began in `phase`, or None if there was none."""
    streams, delay = evidence.streams[item.feed], evidence.plan.delay
    runs = evidence.record.find_entries(item.name, "run")
    recovery_time = None
    for run, next_run in zip(runs, [*runs[1:], None]):
        if next_run and (next_run["stream"], next_run["first"]) == (run["stream"], run["last"] + 1):
            continue
        frame = next(streams[run["stream"]].iterate_frames(run["last"] + 1, run["last"] + 1), None)
        if frame and phase.start <= frame.time + delay < min(phase.end, item.end):
            recovery_time = next_run["time"] if next_run else math.inf
    return recovery_time


def find_recovery_tasks(evidence: Evidence, phase: Phase) -> list[Task]:
    """Returns a task for each subscription with a gap. Its limit is the slot from which a healthy path existed."""
    tasks, delay = [], evidence.plan.delay
    limits: dict[tuple[str, str, str], float] = {}
    for item in evidence.plan.subscriptions:
        if (finish := find_recovery_time(evidence, item, phase)) is None:
            continue
        key = (item.feed, item.machine, item.site or item.name)
        if key not in limits:
            frames = [frame for stream in evidence.streams[item.feed] for frame in stream.frames]
            unhealthy_slots = (
                frame.time + delay
                for frame in reversed(frames)
                if phase.start <= frame.time + delay < min(finish, item.end)
                and not evidence.health.has_healthy_path(item.feed, item.machine, item.name, frame.time)
            )
            limits[key] = next(unhealthy_slots, phase.start)
        if not (item.is_srt_caller and finish == math.inf and limits[key] > phase.start):
            tasks.append(Task(item.machine, phase.start, limits[key], finish))
    return tasks


def find_publisher_tasks(evidence: Evidence) -> list[Task]:
    """A publisher's start ends with `ready`, and takes at least a handshake and a request."""
    plan, tasks = evidence.plan, []
    for feed, streams in evidence.streams.items():
        for stream in streams[:1]:
            limit, finish = stream.start + 2 * plan.local_round_trip, stream.ready_time or math.inf
            tasks.append(Task(plan.get_venue_machine(feed).name, stream.start, min(limit, finish), finish))
    return tasks


def find_saving_tasks(evidence: Evidence) -> list[Task]:
    """Saving ends with the acknowledgement of the last packet. The second archive is a round trip away."""
    plan, tasks = evidence.plan, []
    for feed, streams in evidence.streams.items():
        for stream in (stream for stream in streams[-1:] if stream.frames):
            frame = stream.frames[-1]
            is_complete = any(saved.last == frame.last for saved in stream.saved_ranges)
            finish = max(saved.time for saved in stream.saved_ranges) if is_complete else math.inf
            limit = min(finish, frame.time + plan.remote_round_trip)
            tasks.append(Task(plan.get_venue_machine(feed).name, frame.time, limit, finish))
    return tasks


def find_replay_tasks(evidence: Evidence) -> list[Task]:
    """A replay takes at least as long as its feed's bytes need on the client's link."""
    plan, tasks = evidence.plan, []
    for replay in plan.replays:
        start = evidence.get_first_time(replay.name, "request") or replay.start
        finish = evidence.get_first_time(replay.name, "exit") or math.inf
        megabits = plan.get_feed(replay.feed).bitrate_mbps * min(start, plan.duration)
        limit = start + megabits / plan.get_machine(replay.machine).link_mbps
        tasks.append(Task(replay.machine, start, min(limit, finish), finish))
    return tasks

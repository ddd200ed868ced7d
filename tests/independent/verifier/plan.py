"""The plan of a run: machines, workload and fault schedule. All times are seconds since the run's time zero."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

NODE_ROLES = ("ingest", "gateway", "edge", "archive")
LINK_FAULTS = ("partition", "one_way_partition", "heavy_loss", "small_mtu", "rate_limit")
DISK_LOSS_FAULTS = ("wipe_disk", "restore_disk")
STOP_FAULTS = ("kill", "drain", "snapshot_disk", *DISK_LOSS_FAULTS)
PATH_COUNT = 2


@dataclass
class Machine:
    """A host with one role: a node role, "venue" (sources and publishers) or "client" (subscribers and replays)."""

    name: str
    role: str
    region: str
    ip: str
    venue: str = ""
    port: int = 7000
    uplink_mbps: float = 0
    # Only for runs in network namespaces: the link in each direction, the cores in the syntax of taskset, and the CPU
    # time of all of the machine's feedrelay processes together, in cores (0 for no limit).
    link_mbps: float = 1000
    queue_ms: float = 50
    cores: str = ""
    cpu_limit: float = 0

    def get_path_port(self, path: int) -> int:
        return self.port + 2 * path

    def get_bulk_port(self, path: int) -> int:
        return self.port + 2 * path + 1

    def get_srt_port(self) -> int:
        return self.port + 2 * PATH_COUNT


@dataclass
class Feed:
    name: str
    venue: str
    bitrate_mbps: float
    keyframe_interval: float = 1.0
    start: float = 0
    # Whether a second publisher gets the same datagrams.
    has_standby: bool = False


@dataclass
class Subscription:
    """The subscriptions of one `site` are outputs of one process. Any other has a process of its own."""

    name: str
    machine: str
    feed: str
    start: float
    end: float
    site: str = ""
    # Whether the process is srt-live-transmit, with one connection to an edge.
    is_srt_caller: bool = False


@dataclass
class Phase:
    """A part of the run that the time table reports separately."""

    name: str
    start: float
    end: float


@dataclass
class Replay:
    name: str
    machine: str
    feed: str
    start: float


@dataclass
class Fault:
    """A fault on `targets`: machines, except for "stall" (subscriptions), "kill_publisher" and "takeover" (feeds).

    "takeover" kills the active publisher of a feed that has a standby, for good. It excuses no packet.

    A link fault lies between `targets` and `peers`, on one path or on all. Under "one_way_partition" the targets do
    not hear the peers. `value` is the percentage of "heavy_loss", the seconds of "clock_step" or the parts per million
    of "clock_drift". Under "rate_limit" the targets receive at most `value` Mbit/s from the peers, which must be less
    than they need. Under "cpu_limit" they have `value` cores, which must be too few as well. The checker adds
    "outage" faults for hosts that it saw go down.
    """

    kind: str
    start: float
    end: float
    targets: list[str]
    peers: list[str] = field(default_factory=list)
    path: int | None = None
    value: float = 0

    def get_overlap(self, start: float, end: float) -> float:
        return max(0.0, min(end, self.end) - max(start, self.start))

    def separates(self, first: str, second: str) -> bool:
        return (first in self.targets and second in self.peers) or (second in self.targets and first in self.peers)

    def describe(self) -> str:
        sides = " | ".join(
            ",".join(side[:4]) + ("..." if side[4:] else "") for side in (self.targets, self.peers) if side
        )
        path = "" if self.path is None else f" path {self.path}"
        return f"{self.kind}({sides}{path}) {self.start:.2f}..{self.end:.2f}"


@dataclass
class Plan:
    """Sources run from their `start` to `duration`. The round trips are the longest that the network's links have.

    In network namespaces, a link between regions adds the difference of the two round trips, and `loss_percent` maps
    "REGION-REGION" to the random loss in each direction.
    """

    duration: float
    delay: float
    local_round_trip: float
    remote_round_trip: float
    machines: list[Machine]
    feeds: list[Feed]
    subscriptions: list[Subscription] = field(default_factory=list)
    replays: list[Replay] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    loss_percent: dict[str, float] = field(default_factory=dict)
    phases: list[Phase] = field(default_factory=list)

    def get_machine(self, name: str) -> Machine:
        return next(machine for machine in self.machines if machine.name == name)

    def get_feed(self, name: str) -> Feed:
        return next(feed for feed in self.feeds if feed.name == name)

    def get_feed_index(self, name: str) -> int:
        return self.feeds.index(self.get_feed(name))

    def get_venue_machine(self, feed: str) -> Machine:
        venue = self.get_feed(feed).venue
        return next(machine for machine in self.find_machines("venue") if machine.venue == venue)

    def find_machines(self, role: str, region: str | None = None) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == role and region in (None, machine.region)]


def load_plan(path: Path) -> Plan:
    values: dict[str, Any] = json.loads(path.read_text())
    item_types = dict(
        machines=Machine, feeds=Feed, subscriptions=Subscription, replays=Replay, faults=Fault, phases=Phase
    )
    for key, item_type in item_types.items():
        values[key] = [item_type(**item) for item in values.get(key, [])]
    return Plan(**values)


def save_plan(plan: Plan, path: Path) -> None:
    path.write_text(json.dumps(asdict(plan)))

"""Works out from the fault schedule where a healthy path existed. It never consults the product."""

import dataclasses
import functools
import itertools
from collections import defaultdict

from .plan import LINK_FAULTS, PATH_COUNT, STOP_FAULTS, Fault, Machine, Plan, Subscription
from .record import Record

RESTART_TIME = 2.0
ROUND_TRIP_COUNT = 6
# A slot is known to within the clock errors of two machines, so one this close before a freeze may lie inside it.
SLOT_UNCERTAINTY = 0.005
PATH_HEALTH_CACHE_SIZE = 1 << 16
DOWN_FAULTS = (*STOP_FAULTS, "outage", "kill_publisher")
FREEZE_FAULTS = ("pause", "stall")
BLOCKING_FAULTS = (*LINK_FAULTS, *DOWN_FAULTS, *FREEZE_FAULTS, "cpu_limit")


def find_disconnection(caller: Subscription, record: Record, faults: list[Fault]) -> list[Fault]:
    """A single SRT connection has no failover, so it is owed nothing once its edge has stopped."""
    stop_times = [
        fault.start
        for request in record.find_entries(caller.name, "request")
        for fault in faults
        if fault.kind in DOWN_FAULTS and request["edge"] in fault.targets and fault.end + RESTART_TIME > request["time"]
    ]
    return [Fault("outage", min(stop_times), caller.end, [caller.name])] if stop_times else []


def get_observed_faults(plan: Plan, record: Record) -> list[Fault]:
    """Returns the plan's faults, each lasting until it was really undone, and the outages that the reference saw."""
    planned_faults = [dataclasses.replace(fault) for fault in plan.faults]
    faults = [fault for fault in planned_faults if fault.kind not in ("stall", "kill_publisher")]
    for machine in plan.machines:
        for entry in record.find_entries(machine.name, "faults"):
            for index in entry["ended"]:
                planned_faults[index].end = max(planned_faults[index].end, entry["time"])
        for entry in record.find_entries(machine.name, "outage"):
            faults.append(Fault("outage", entry["time"], entry["end"], [machine.name]))
    for subscription in plan.subscriptions:
        stalls, resumes = (record.find_entries(subscription.name, kind) for kind in ("stall", "resume"))
        faults += [
            Fault("stall", a["time"] - SLOT_UNCERTAINTY, b["time"], [subscription.name])
            for a, b in zip(stalls, resumes)
        ]
        if subscription.is_srt_caller:
            faults += find_disconnection(subscription, record, faults)
    for feed in plan.feeds:
        starts, stops = (record.find_entries(feed.name, kind) for kind in ("start", "stop"))
        crashed_streams = {entry["stream"] for entry in record.find_entries(feed.name, "crash")}
        for stop, start in zip(stops, starts[1:]):
            if stop["stream"] not in crashed_streams:
                faults.append(Fault("kill_publisher", stop["time"], start["time"], [feed.name]))
    return faults


def compute_union_duration(faults: list[Fault], start: float, end: float) -> float:
    """Returns for how long between `start` and `end` at least one of `faults` was active."""
    duration = 0.0
    for fault in sorted(faults, key=lambda fault: fault.start):
        duration += fault.get_overlap(start, end)
        start = max(start, fault.end)
    return duration


class Health:
    def __init__(self, plan: Plan, faults: list[Fault]) -> None:
        self.plan = plan
        self.faults = faults
        self.maximum_interruption = plan.delay / 5
        # The faults that can break a path, each extended by the time that a restarted process gets to recover.
        self.blocks = [self.extend_fault(fault) for fault in faults if fault.kind in BLOCKING_FAULTS]
        self.blocks_by_second: dict[int, list[int]] = defaultdict(list)
        for index, block in enumerate(self.blocks):
            for second in range(int(block.start // 1), int(block.end // 1) + 1):
                self.blocks_by_second[second].append(index)
        self.clients = {machine.name for machine in plan.find_machines("client")}
        self.get_venue_machine = functools.cache(plan.get_venue_machine)
        self.get_gateway_chains = functools.cache(self.compute_gateway_chains)
        self.get_edge_chains = functools.cache(self.compute_edge_chains)
        self.get_round_trip = functools.cache(self.compute_round_trip)
        self.get_path_health = functools.lru_cache(PATH_HEALTH_CACHE_SIZE)(self.compute_path_health)
        self.blocked_names = {name for block in self.blocks for name in block.targets}

    def extend_fault(self, fault: Fault) -> Fault:
        is_short_freeze = fault.kind in FREEZE_FAULTS and fault.end - fault.start <= self.maximum_interruption
        if fault.kind in (*LINK_FAULTS, "cpu_limit") or is_short_freeze:
            return fault
        recovery_time = 0 if fault.kind in FREEZE_FAULTS else RESTART_TIME
        return dataclasses.replace(fault, kind="down", end=fault.end + recovery_time)

    def find_blocks(self, start: float, end: float) -> list[int]:
        seconds = range(int(start // 1), int(end // 1) + 1)
        indexes = {index for second in seconds for index in self.blocks_by_second.get(second, [])}
        return [index for index in sorted(indexes) if self.blocks[index].get_overlap(start, end) > 0]

    def is_down(self, name: str, blocks: frozenset[int]) -> bool:
        return any(not self.blocks[index].peers and name in self.blocks[index].targets for index in blocks)

    def is_linked(self, first: Machine, second: Machine, blocks: frozenset[int]) -> bool:
        """Returns whether both machines run, and some path between them is free of `blocks` in both directions."""
        cut_paths = {self.blocks[i].path for i in blocks if self.blocks[i].separates(first.name, second.name)}
        is_cut = None in cut_paths or len(cut_paths) == PATH_COUNT
        return not (is_cut or self.is_down(first.name, blocks) or self.is_down(second.name, blocks))

    def extend_chains(
        self, chains: dict[str, float], machines: list[Machine], blocks: frozenset[int], crosses_regions: bool = False
    ) -> dict[str, float]:
        """Maps each of `machines` that is one link from the end of a chain to the shortest round trip to it."""
        extended: dict[str, float] = {}
        for name, round_trip in chains.items():
            source = self.plan.get_machine(name)
            for machine in machines:
                is_local = machine.region == source.region
                total = round_trip + (self.plan.local_round_trip if is_local else self.plan.remote_round_trip)
                if (is_local or crosses_regions) and total < extended.get(machine.name, float("inf")):
                    if self.is_linked(source, machine, blocks):
                        extended[machine.name] = total
        return extended

    def compute_gateway_chains(self, venue_name: str, blocks: frozenset[int]) -> dict[str, float]:
        """Maps each gateway that the venue reaches to the shortest round trip to it."""
        plan = self.plan
        venue = plan.get_machine(venue_name)
        ingests = [machine for machine in plan.find_machines("ingest") if machine.venue == venue.venue]
        gateways = plan.find_machines("gateway")
        chains = self.extend_chains(self.extend_chains({venue.name: 0}, ingests, blocks), gateways, blocks)
        improved = chains
        while improved:
            extended = self.extend_chains(improved, gateways, blocks, crosses_regions=True)
            improved = {name: total for name, total in extended.items() if total < chains.get(name, float("inf"))}
            chains |= improved
        return chains

    def compute_edge_chains(self, venue_name: str, region: str, blocks: frozenset[int]) -> dict[str, float]:
        edges = self.plan.find_machines("edge", region)
        return self.extend_chains(self.get_gateway_chains(venue_name, blocks), edges, blocks)

    def compute_round_trip(self, venue_name: str, client_name: str, blocks: frozenset[int]) -> float:
        """Returns the round trip of the shortest chain that avoids `blocks`, or infinity."""
        client = self.plan.get_machine(client_name)
        chains = self.get_edge_chains(venue_name, client.region, blocks)
        return self.extend_chains(chains, [client], blocks).get(client.name, float("inf"))

    def has_healthy_path(self, feed: str, client: str, subscription: str, timestamp: float) -> bool:
        """Applies the definition of a healthy path to a packet with that source timestamp."""
        # A machine's subscriptions of one feed share the result, unless a fault names one of them.
        return self.get_path_health(feed, client, subscription if subscription in self.blocked_names else "", timestamp)

    def compute_path_health(self, feed: str, client: str, subscription: str, timestamp: float) -> bool:
        slot = timestamp + self.plan.delay
        endpoints = {feed, subscription}
        machine_blocks, endpoint_blocks, interruptions = set(), set(), []
        for index in self.find_blocks(timestamp, slot):
            block = self.blocks[index]
            if client not in block.targets and self.clients.issuperset(block.targets):
                continue
            if endpoints.intersection(block.targets):
                endpoint_blocks.add(index)
            elif block.kind != "stall":
                machine_blocks.add(index)
            else:
                continue
            # A subscriber that is frozen or starved at the slot cannot release the packet, however short the freeze is.
            is_subscriber = block.kind == "stall" or (block.kind == "cpu_limit" and client in block.targets)
            if is_subscriber and block.start <= slot <= block.end:
                return False
            if block.kind != "down" and block.get_overlap(timestamp, slot) <= self.maximum_interruption:
                interruptions.append(index)
        venue = self.get_venue_machine(feed).name
        for count in range(len(interruptions) + 1):
            for endured in itertools.combinations(interruptions, count):
                interruption = compute_union_duration([self.blocks[index] for index in endured], timestamp, slot)
                if interruption <= self.maximum_interruption and endpoint_blocks.issubset(endured):
                    round_trip = self.get_round_trip(venue, client, frozenset(machine_blocks.difference(endured)))
                    if ROUND_TRIP_COUNT * round_trip + interruption <= self.plan.delay:
                        return True
        return False

    def find_reachable_machines(self, source: Machine, role: str, start: float, end: float) -> list[Machine]:
        """Returns the machines of that role that ran, with a direct healthy link to `source`, all that time."""
        blocks = frozenset(self.find_blocks(start, end))
        return [machine for machine in self.plan.find_machines(role) if self.is_linked(source, machine, blocks)]

    def find_faults(self, kinds: tuple[str, ...], target: str, start: float, end: float) -> list[Fault]:
        return [f for f in self.faults if f.kind in kinds and target in f.targets and f.get_overlap(start, end) > 0]

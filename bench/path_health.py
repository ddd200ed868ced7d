#!/usr/bin/python3
"""Prints the healthy chains of a scenario. The exit status is 1 if a packet has none.

The health computation follows the definition in docs/concepts.md, shares no code with the lab, and is conservative:
- One chain must be healthy from a packet's timestamp to its slot.
- A killed, drained or paused node is unusable until 2 s after the event ends. An impaired host is unusable.
- A link has at most 5% loss and an MTU of 1500 in both directions.
- Interruptions are summed over the chain, even if they overlap, and total at most delay / 5.
- Six round trips, with the maximum jitter in both directions, fit in the delay less the interruptions.
- Each single link carries 1.25 times the IP rate of all feeds. The capacities of parallel paths are not added.
Only timestamps that the lab excuses for an event with `gaps_allowed` are exempt.
"""
import argparse
import math
import sys
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

Table = dict[str, Any]
# ("ingest" | "venue_link", venue, index), ("gateway" | "edge", region, index),
# ("path", low_region, high_region, index), ("publisher", feed) or ("access",).
Element = tuple[Any, ...]
# The round trip in ms, the interruptions in ms, and the members.
Chain = tuple[float, float, tuple[Element, ...]]

RESTART_GRACE_S = 2.0
MAX_LOSS_PERCENT = 5.0
IP_BYTES_PER_PAYLOAD_BYTE = 1387 / 1316
HOST_HOP_RTT_MS = 0.5
PROCESS_ACTIONS = ("kill", "wipe_disk", "drain", "pause", "stall")
LINK_ACTIONS = ("cut", "flap", "impair")


def matches_element(event: Table, element: Element) -> bool:
    kind, *positions = event.get("target", "none").split(":")
    if kind in ("access", "subscribers"):
        return bool(element[0] == "access")
    if kind != element[0]:
        return False
    if kind == "path":
        regions = sorted(event.get("regions", element[1:3]))
        return regions == list(element[1:3]) and positions[0] in ("*", str(element[3]))
    return all(text in ("*", str(value)) or text.endswith("%") for text, value in zip(positions, element[1:]))


def get_end_time(event: Table) -> float:
    end_time: float = event["at_s"] + event.get("duration_s", math.inf)
    return end_time


def get_maximum(value: float | list[float]) -> float:
    return max(value) if isinstance(value, list) else value


class HealthModel:
    def __init__(self, scenario: Table) -> None:
        self.scenario = scenario
        self.topology = scenario["topology"]
        self.delay_s = scenario.get("delay_ms", 2500) / 1000
        feeds = scenario["feeds"]
        self.feed_mbps = 1.25 * IP_BYTES_PER_PAYLOAD_BYTE * get_maximum(feeds["bitrate_mbps"])
        self.events = [
            event for event in scenario.get("events", []) if event["action"] in PROCESS_ACTIONS + LINK_ACTIONS
        ]
        self.events_by_element: dict[Element, list[Table]] = {}

    def get_base_settings(self, element: Element) -> Table | None:
        if element[0] == "path":
            return dict(self.scenario["paths"][element[3]])
        table_name = {"venue_link": "venue_links", "access": "access_links"}.get(element[0])
        return self.scenario.get(table_name, {}) if table_name else None

    def compute_link_rtt_ms(self, element: Element, settings: Table) -> float:
        feed_count = 1 if element[0] == "access" else self.scenario["feeds"]["count"]
        if (
            get_maximum(settings.get("loss_percent", 0)) > MAX_LOSS_PERCENT
            or settings.get("mtu_bytes", 1500) < 1500
            or settings.get("rate_mbps", math.inf) < self.feed_mbps * feed_count
        ):
            return math.inf
        reorder_ms = 10 if settings.get("reorder_percent") else 0
        return get_maximum(settings.get("rtt_ms", 0)) + 2 * (get_maximum(settings.get("jitter_ms", 0)) + reorder_ms)

    def compute_cost(self, element: Element, timestamp: float) -> tuple[float, float] | None:
        """Returns (rtt_ms, interruption_ms) of `element` from `timestamp` to its slot, or None if it is unusable."""
        slot = timestamp + self.delay_s
        if element not in self.events_by_element:
            self.events_by_element[element] = [event for event in self.events if matches_element(event, element)]
        base = self.get_base_settings(element)
        rtt_ms = HOST_HOP_RTT_MS if base is None else self.compute_link_rtt_ms(element, base)
        interruption_s = 0.0
        merged_settings = dict(base or {})
        for event in self.events_by_element[element]:
            begin, end = event["at_s"], get_end_time(event)
            if event["action"] in PROCESS_ACTIONS:
                if begin <= slot and timestamp < end + RESTART_GRACE_S:
                    return None
            elif begin > slot or end <= timestamp:
                continue
            elif event["action"] == "impair":
                if base is None:
                    return None
                merged_settings.update(event)
                rtt_ms = max(
                    rtt_ms,
                    self.compute_link_rtt_ms(element, {**base, **event}),
                    self.compute_link_rtt_ms(element, merged_settings),
                )
            elif event["action"] == "cut":
                interruption_s += min(end, slot) - max(begin, timestamp)
            else:
                period_s = event["period_ms"] / 1000
                start = begin + max(0, math.floor((timestamp - begin) / period_s)) * period_s
                while start < min(end, slot):
                    interruption_s += max(0, min(start + period_s / 2, end, slot) - max(start, timestamp))
                    start += period_s
        if rtt_ms == math.inf or interruption_s > self.delay_s / 5:
            return None
        return rtt_ms, interruption_s * 1000

    def extend_chains(self, chains: list[Chain], elements: Sequence[Element], timestamp: float) -> list[Chain]:
        """Appends each usable one of `elements` to each chain. Returns the Pareto front of the healthy results."""
        delay_ms = self.delay_s * 1000
        candidates = []
        for element in elements if chains else ():
            cost = self.compute_cost(element, timestamp)
            if cost is None:
                continue
            for rtt_ms, interruption_ms, members in chains:
                rtt_ms, interruption_ms = rtt_ms + cost[0], interruption_ms + cost[1]
                if interruption_ms <= delay_ms / 5 and 6 * rtt_ms + interruption_ms <= delay_ms:
                    candidates.append((rtt_ms, interruption_ms, members + (element,)))
        return select_pareto_front(candidates)

    def find_chains(self, feed: int, timestamp: float, regions: list[int]) -> dict[int, Chain | None]:
        """Returns, for each of `regions`, the healthy chain with the shortest round trip, or None."""
        topology = self.topology
        venue = feed % topology["venues"]
        source_region = venue % topology["regions"]
        start = self.extend_chains([(0, 0, ())], [("publisher", feed)], timestamp)
        chains = []
        for index in range(topology["ingests_per_venue"]):
            ingest_chains = self.extend_chains(start, [("ingest", venue, index)], timestamp)
            chains += self.extend_chains(ingest_chains, [("venue_link", venue, index)], timestamp)

        def list_nodes(role: str, region: int) -> list[Element]:
            return [(role, region, index) for index in range(topology[f"{role}s_per_region"])]

        fronts = {source_region: self.extend_chains(chains, list_nodes("gateway", source_region), timestamp)}
        pending_regions = [source_region]
        while pending_regions:
            origin = pending_regions.pop(0)
            for region in range(topology["regions"]):
                if region in (origin, source_region):
                    continue
                paths = [
                    ("path", min(origin, region), max(origin, region), index)
                    for index in range(len(self.scenario["paths"]))
                ]
                chains = self.extend_chains(fronts[origin], paths, timestamp)
                chains = self.extend_chains(chains, list_nodes("gateway", region), timestamp)
                previous = fronts.get(region, [])
                front = select_pareto_front(previous + chains)
                if [chain[:2] for chain in front] != [chain[:2] for chain in previous]:
                    fronts[region] = front
                    pending_regions.append(region)
        result = {}
        for region in regions:
            chains = self.extend_chains(fronts.get(region, []), list_nodes("edge", region), timestamp)
            chains = self.extend_chains(chains, [("access",)], timestamp)
            result[region] = chains[0] if chains else None
        return result

    def list_subscribed_regions(self) -> list[int]:
        region_count = self.topology["regions"]
        regions = set(range(min(region_count, self.scenario.get("subscribers", {}).get("subscriptions", 0))))
        for event in self.scenario.get("events", []):
            if event["action"] == "join":
                regions |= set(event.get("regions", range(region_count)))
        return sorted(regions)

    def list_timestamps(self) -> list[float]:
        """Returns every boundary of a fault's effect, and a grid of delay / 20 while an interruption begins or ends."""
        times = {0.0}
        for event in self.events:
            begin, end = event["at_s"], min(get_end_time(event), self.scenario["duration_s"] + self.delay_s)
            for time in (begin, end, end + RESTART_GRACE_S):
                times |= {time + offset + epsilon for offset in (0, -self.delay_s) for epsilon in (-1e-4, 1e-4)}
            step_s = self.delay_s / 20
            ranges = {
                "cut": [(begin - self.delay_s, begin), (end - self.delay_s, end)],
                "flap": [(begin - self.delay_s, end)],
            }.get(event["action"], [])
            for low, high in ranges:
                times |= {index * step_s for index in range(math.floor(low / step_s), math.ceil(high / step_s))}
        return sorted(time for time in times if time <= self.scenario["duration_s"] and not self.is_excused(time))

    def is_excused(self, timestamp: float) -> bool:
        return any(
            event.get("gaps_allowed")
            and event["at_s"] - self.delay_s
            <= timestamp
            < get_end_time(event) + (RESTART_GRACE_S if event["action"] in PROCESS_ACTIONS else 0)
            for event in self.events
        )

    def iterate_chains(self) -> Iterator[tuple[float, int, int, Chain | None]]:
        regions = self.list_subscribed_regions()
        has_publisher_fault = any(event["target"].startswith("publisher") for event in self.events)
        feed_count = self.scenario["feeds"]["count"]
        for timestamp in self.list_timestamps():
            for feed in range(feed_count if has_publisher_fault else min(feed_count, self.topology["venues"])):
                for region, chain in self.find_chains(feed, timestamp, regions).items():
                    yield timestamp, feed, region, chain


def select_pareto_front(chains: list[Chain]) -> list[Chain]:
    front: list[Chain] = []
    for chain in sorted(chains, key=lambda chain: chain[:2]):
        if not front or chain[1] < front[-1][1] - 1e-9:
            front.append(chain)
    return front


def has_healthy_paths(scenario: Table) -> bool:
    return all(chain is not None for *_, chain in HealthModel(scenario).iterate_chains())


def print_chains(scenario: Table) -> bool:
    """Prints the healthy chain of each feed and region whenever it changes. Returns False if a packet has none."""
    previous_members: dict[tuple[int, int], str] = {}
    is_healthy = True
    for timestamp, feed, region, chain in HealthModel(scenario).iterate_chains():
        is_healthy &= chain is not None
        members = " ".join(":".join(map(str, element)) for element in chain[2]) if chain else "NO HEALTHY PATH"
        if previous_members.get((feed, region)) != members:
            costs = f" (round trip {chain[0]:.0f} ms, interruptions {chain[1]:.0f} ms)" if chain else ""
            print(f"feed {feed}, region {region}, from timestamp {timestamp:.2f} s: {members}{costs}")
        previous_members[feed, region] = members
    return is_healthy


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    return 0 if print_chains(tomllib.loads(parser.parse_args().scenario.read_text())) else 1


if __name__ == "__main__":
    sys.exit(main())

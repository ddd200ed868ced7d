"""The whole tournament: sites whose outputs grow tenfold, and faults in every tier at the peak."""

import itertools
import random
from dataclasses import dataclass

from .generate import get_names
from .plan import Fault, Feed, Machine, Phase, Plan, Replay, Subscription
from .scenarios import DELAY, LOCAL_ROUND_TRIP, LOSS_PERCENT, REMOTE_ROUND_TRIP, make_isolation
from .source import SAVE_TIME

REGIONS = ("eu", "us", "ap")
SURGE_FACTOR = 10
BURST_DURATION = 2.0
# A fifteenth of all outputs join one feed at once: 1,000 of 15,000.
BURST_FRACTION = 1 / 15
STANDBY_INTERVAL = 4
PHASES = {
    "start": (0, 8),
    "joins": (8, 25),
    "surge": (25, 58),
    "peak": (58, 68),
    "faults": (68, 90),
    "cut": (90, 105),
}
JOIN_DURATION = 10.0
SURGE_DURATION = 30.0


@dataclass
class SurgeShape:
    """The counts of gateways, edges, archives and client machines are per region. Each venue has two ingests.

    A site takes at most `feeds_per_site` different feeds; its further outputs take those again. Replays start
    `replay_pause` seconds after the publishers have stopped, which leaves time to cut the archives' power.
    """

    venue_count: int = 16
    feed_count: int = 64
    gateway_count: int = 2
    edge_count: int = 3
    archive_count: int = 1
    client_count: int = 1
    site_count: int = 250
    subscription_count: int = 1500
    feeds_per_site: int = 64
    srt_caller_count: int = 0
    edge_uplink_mbps: float = 0
    replay_pause: float = 1


class SurgeGenerator:
    def __init__(self, shape: SurgeShape, scale: float, seed: int) -> None:
        self.shape = shape
        self.random = random.Random(seed)
        self.plan = Plan(
            PHASES["cut"][1], DELAY, LOCAL_ROUND_TRIP, REMOTE_ROUND_TRIP, [], [], loss_percent=LOSS_PERCENT
        )
        self.end = self.plan.duration + DELAY + 1
        self.add_machines()
        self.add_feeds(scale)
        # Popularity follows Zipf's law in the order of the feeds.
        self.weights = {feed.name: 1 / (index + 1) for index, feed in enumerate(self.plan.feeds)}
        self.clients = get_names(self.plan.find_machines("client"))
        self.site_feeds: list[list[str]] = [[] for _ in range(shape.site_count)]

    def add_machine(self, role: str, region: str, venue: str = "") -> None:
        name = f"{role}-{region}-{len(self.plan.find_machines(role, region)) + 1}"
        high, low = divmod(len(self.plan.machines), 250)
        uplink_mbps = self.shape.edge_uplink_mbps if role == "edge" else 0
        machine = Machine(name, role, region, f"10.0.{high}.{2 + low}", venue, uplink_mbps=uplink_mbps, link_mbps=10000)
        self.plan.machines.append(machine)

    def add_machines(self) -> None:
        shape = self.shape
        for index, role in itertools.product(range(shape.venue_count), ("venue", "ingest", "ingest")):
            self.add_machine(role, REGIONS[index % len(REGIONS)], f"stadium-{index + 1}")
        counts = dict(
            gateway=shape.gateway_count, edge=shape.edge_count, archive=shape.archive_count, client=shape.client_count
        )
        for role, count in counts.items():
            for region in count * REGIONS:
                self.add_machine(role, region)

    def add_feeds(self, scale: float) -> None:
        """One feed of each venue in turn. Every venue has a standby for every fourth of its feeds."""
        for index in range(self.shape.feed_count):
            camera, venue = divmod(index, self.shape.venue_count)
            name, bitrate_mbps = f"match-{venue + 1}-camera-{camera + 1}", scale * self.random.uniform(20, 35)
            feed = Feed(name, f"stadium-{venue + 1}", round(bitrate_mbps, 2), start=self.random.random())
            feed.has_standby = camera % STANDBY_INTERVAL == 0
            self.plan.feeds.append(feed)

    def draw_feed(self, feeds: list[str]) -> str:
        return self.random.choices(feeds, [self.weights[feed] for feed in feeds])[0]

    def add_output(self, site: int, start: float, feed: str = "") -> None:
        own_feeds = self.site_feeds[site]
        feed = feed or self.draw_feed(list(self.weights))
        if feed not in own_feeds:
            if len(own_feeds) < self.shape.feeds_per_site:
                own_feeds.append(feed)
            else:
                feed = self.draw_feed(own_feeds)
        name, machine = f"output-{len(self.plan.subscriptions)}", self.clients[site % len(self.clients)]
        self.plan.subscriptions.append(Subscription(name, machine, feed, round(start, 3), self.end, f"site-{site + 1}"))

    def add_outputs(self) -> None:
        """Every feed has an output from the start."""
        shape, feeds = self.shape, list(self.weights)
        sites = itertools.cycle(range(shape.site_count))
        for index in range(shape.subscription_count):
            start = PHASES["joins"][0] + self.random.uniform(0, JOIN_DURATION)
            self.add_output(next(sites), start, feeds[index] if index < len(feeds) else "")
        burst_count = round(BURST_FRACTION * SURGE_FACTOR * shape.subscription_count)
        for index in range((SURGE_FACTOR - 1) * shape.subscription_count):
            is_in_burst = index < burst_count
            offset = self.random.uniform(*((0, BURST_DURATION) if is_in_burst else (BURST_DURATION, SURGE_DURATION)))
            self.add_output(next(sites), PHASES["surge"][0] + offset, feeds[0] if is_in_burst else "")

    def add_srt_callers(self) -> None:
        """They go to the last client machines, which have the fewest sites, and call during the surge."""
        for index, machine in zip(range(self.shape.srt_caller_count), itertools.cycle(reversed(self.clients))):
            start, feed = PHASES["surge"][0] + self.random.uniform(0, SURGE_DURATION), self.draw_feed(
                list(self.weights)
            )
            caller = Subscription(f"caller-{index + 1}", machine, feed, start, self.end, is_srt_caller=True)
            self.plan.subscriptions.append(caller)

    def draw_tenth(self, role: str) -> list[str]:
        """Returns a tenth of each region's machines of that role, and at least one."""
        groups = [get_names(self.plan.find_machines(role, region)) for region in REGIONS]
        return [name for names in groups for name in self.random.sample(names, max(1, round(len(names) / 10)))]

    def add_faults(self) -> None:
        """Only the frozen site and the region's cut leave any output without a healthy path."""
        plan = self.plan

        def add_fault(kind: str, offset: float, duration: float, targets: list[str]) -> None:
            start = PHASES["faults"][0] + offset + self.random.random()
            plan.faults.append(Fault(kind, start, start + duration, targets))

        for pair in itertools.combinations(REGIONS, 2):
            targets, peers = (get_names(plan.find_machines("gateway", region)) for region in pair)
            plan.faults.append(Fault("partition", PHASES["faults"][0], PHASES["faults"][0] + 10, targets, peers, 0))
        add_fault("kill", 2, 10, self.draw_tenth("edge"))
        add_fault("kill", 4, 10, self.random.sample(get_names(plan.find_machines("archive")), 1))
        add_fault("kill", 5, 7, self.draw_tenth("gateway"))
        add_fault("kill", 8, 7, get_names(plan.find_machines("ingest"))[::4])
        add_fault("takeover", 11, 1, [feed.name for feed in plan.feeds if feed.has_standby])
        frozen_site = self.random.choice([item.site for item in plan.subscriptions if item.site])
        add_fault("stall", 13, 1.5, [item.name for item in plan.subscriptions if item.site == frozen_site])
        add_fault("pause", 16, 3, self.draw_tenth("gateway"))
        cut_machines = [machine.name for machine in plan.machines if machine.region == REGIONS[-1]]
        plan.faults.append(make_isolation(plan, PHASES["cut"][0] + self.random.random(), 1.7, cut_machines))

    def add_replays(self) -> None:
        start = self.plan.duration + SAVE_TIME + self.shape.replay_pause
        for feed, client in zip(self.plan.feeds, itertools.cycle(self.clients)):
            self.plan.replays.append(Replay(f"replay-{feed.name}", client, feed.name, start))


def make_surge_plan(shape: SurgeShape, scale: float, seed: int) -> Plan:
    generator = SurgeGenerator(shape, scale, seed)
    generator.add_outputs()
    generator.add_srt_callers()
    generator.add_faults()
    generator.add_replays()
    generator.plan.phases = [Phase(name, start, end) for name, (start, end) in PHASES.items()]
    return generator.plan

"""Plans that provoke what loopback hides: hosts that stay behind after a fault, and false alarms under policers.

`scale` multiplies the feeds' bitrates of 20 to 35 Mbit/s, and with them every rate limit.
"""

import random
from typing import Callable

from .generate import get_names
from .plan import Fault, Feed, Machine, Plan, Replay, Subscription
from .source import SAVE_TIME

DELAY = 2.5
LOCAL_ROUND_TRIP = 0.01
REMOTE_ROUND_TRIP = 0.16
LOSS_PERCENT = {"eu-us": 1.0, "eu-ap": 3.0, "us-ap": 2.0, "us-us": 1.0}
# IP bytes per payload byte, without repairs.
HEADER_FACTOR = 1.08
VENUE = "venue-eu-1"


def make_plan(duration: float, machine_counts: dict[str, int], feed_count: int, scale: float, seed: int) -> Plan:
    """`machine_counts` maps "ROLE-REGION" to a count. Every client subscribes to every feed throughout."""
    generator = random.Random(seed)
    names = [f"{kind}-{index + 1}" for kind, count in machine_counts.items() for index in range(count)]
    machines = []
    for index, name in enumerate(names):
        role, region, _ = name.split("-")
        machines.append(Machine(name, role, region, f"10.0.0.{2 + index}", "stadium", link_mbps=10000 * scale))
    feeds = [
        Feed(f"camera-{index + 1}", "stadium", round(scale * generator.uniform(20, 35), 2), start=generator.random())
        for index in range(feed_count)
    ]
    plan = Plan(duration, DELAY, LOCAL_ROUND_TRIP, REMOTE_ROUND_TRIP, machines, feeds, loss_percent=LOSS_PERCENT)
    plan.subscriptions = [
        Subscription(f"{client}-{feed.name}", client, feed.name, generator.uniform(0, 4), duration + DELAY + 1)
        for client in get_names(plan.find_machines("client"))
        for feed in feeds
    ]
    return plan


def get_copy_mbps(plan: Plan) -> float:
    """Returns the IP rate of one copy of all feeds."""
    return HEADER_FACTOR * sum(feed.bitrate_mbps for feed in plan.feeds)


def make_isolation(plan: Plan, start: float, duration: float, targets: list[str]) -> Fault:
    peers = [name for name in get_names(plan.machines) if name not in targets]
    return Fault("partition", start, start + duration, targets, peers)


def make_policer(plan: Plan, start: float, duration: float, targets: list[str], fraction: float) -> Fault:
    edges = get_names(plan.find_machines("edge"))
    return Fault("rate_limit", start, start + duration, targets, edges, value=fraction * get_copy_mbps(plan))


def make_policed_clients_plan(scale: float, seed: int) -> Plan:
    """Six of seven clients are policed. Their edges must blame neither their own uplinks nor the MTU."""
    counts = {"venue-eu": 1, "ingest-eu": 1, "gateway-eu": 1, "edge-eu": 2, "client-eu": 7}
    plan = make_plan(24, counts, 4, scale, seed)
    plan.faults = [make_policer(plan, 8, 10, get_names(plan.find_machines("client"))[1:], 0.4)]
    return plan


def make_narrow_clients_plan(scale: float, seed: int) -> Plan:
    """Clients have 1.3 times their feeds' rate, behind queues of up to 3 s. They must catch up after each fault."""
    counts = {"venue-eu": 1, "ingest-eu": 1, "gateway-eu": 1, "gateway-us": 2, "edge-us": 2, "client-us": 3}
    plan = make_plan(40, counts, 8, scale, seed)
    for client, queue_ms in zip(plan.find_machines("client"), (50, 500, 3000)):
        client.link_mbps, client.queue_ms = 1.3 * get_copy_mbps(plan), queue_ms
    plan.faults = [
        make_isolation(plan, 10, 1.7, [machine.name for machine in plan.machines if machine.region == "us"]),
        make_policer(plan, 20, 12, get_names(plan.find_machines("client")), 0.7),
    ]
    return plan


def make_narrow_venue_plan(scale: float, seed: int) -> Plan:
    """The venue has 1.4 times its feeds' rate. It must catch up after it has lacked CPU time, and after a cut."""
    counts = {"venue-eu": 1, "ingest-eu": 2, "gateway-eu": 2, "edge-eu": 1, "client-eu": 1}
    plan = make_plan(40, counts | {"gateway-us": 1, "archive-eu": 1, "archive-us": 1}, 8, scale, seed)
    venue = plan.get_machine(VENUE)
    venue.link_mbps, venue.queue_ms = 1.4 * get_copy_mbps(plan), 500
    plan.faults = [Fault("cpu_limit", 10, 14, [VENUE], value=0.1 * scale), make_isolation(plan, 24, 1.7, [VENUE])]
    return plan


def make_slow_clients_plan(scale: float, seed: int) -> Plan:
    """Clients have one core each, and a twentieth of that for 4 s. They must catch up then, and after a cut."""
    counts = {"venue-eu": 1, "ingest-eu": 1, "gateway-eu": 1, "edge-eu": 2, "client-eu": 3}
    plan = make_plan(36, counts, 8, scale, seed)
    clients = plan.find_machines("client")
    for client in clients:
        client.cpu_limit = 1
    plan.faults = [
        Fault("cpu_limit", 10, 14, get_names(clients[1:]), value=0.05),
        make_isolation(plan, 24, 1.7, get_names(clients[1:])),
    ]
    return plan


def make_tournament_plan(scale: float, seed: int) -> Plan:
    """29 machines in three regions, with the faults of the other plans that need no control group, and crashes."""
    counts = {"venue-eu": 1, "ingest-eu": 2, "gateway-eu": 2, "archive-eu": 1, "client-us": 6, "client-ap": 5}
    for region in ("us", "ap"):
        counts |= {f"gateway-{region}": 2, f"archive-{region}": 1, f"edge-{region}": 3}
    plan = make_plan(100, counts, 8, scale, seed)
    generator = random.Random(seed)

    def draw_names(role: str, region: str, count: int = 1) -> list[str]:
        return generator.sample(get_names(plan.find_machines(role, region)), count)

    def draw_start(earliest: float) -> float:
        return earliest + generator.random()

    home_gateways = get_names(plan.find_machines("gateway", "eu"))
    remote_gateways = [name for name in get_names(plan.find_machines("gateway")) if name not in home_gateways]
    frozen_client = draw_names("client", "ap")[0]
    frozen_subscriptions = [item.name for item in plan.subscriptions if item.machine == frozen_client]
    freeze_start, crash_start = draw_start(62), draw_start(72)
    plan.faults = [
        make_policer(plan, draw_start(12), 20, draw_names("client", "us", 5) + draw_names("client", "ap"), 0.7),
        make_isolation(plan, draw_start(42), 1.7, [m.name for m in plan.machines if m.region == "ap"]),
        make_isolation(plan, draw_start(52), 3, [VENUE]),
        Fault("stall", freeze_start, freeze_start + 1.5, frozen_subscriptions),
        Fault("partition", crash_start, crash_start + 10, home_gateways, remote_gateways, path=0),
        Fault("kill", crash_start + 2, crash_start + 12, draw_names("edge", "us") + draw_names("edge", "ap")),
        Fault("kill", crash_start + 5, crash_start + 15, draw_names("gateway", "eu") + draw_names("gateway", "ap")),
        Fault("kill", crash_start + 19, crash_start + 24, draw_names("ingest", "eu") + draw_names("archive", "us")),
    ]
    for feed, client in zip(plan.feeds, plan.find_machines("client")):
        plan.replays.append(Replay(f"replay-{feed.name}", client.name, feed.name, plan.duration + SAVE_TIME + 1))
    return plan


SCENARIOS: dict[str, Callable[[float, int], Plan]] = {
    "policed-clients": make_policed_clients_plan,
    "narrow-clients": make_narrow_clients_plan,
    "narrow-venue": make_narrow_venue_plan,
    "slow-clients": make_slow_clients_plan,
    "tournament": make_tournament_plan,
}

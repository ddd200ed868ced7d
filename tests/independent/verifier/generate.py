"""Draws a workload and a schedule of overlapping faults for a set of machines."""

import itertools
import random
from dataclasses import dataclass

from .plan import NODE_ROLES, PATH_COUNT, Fault, Machine, Plan, Replay, Subscription
from .source import SAVE_TIME

QUIET_START = 10.0
QUIET_END = 30.0
SURGE_HOLD_TIME = 25.0


@dataclass
class Workload:
    """Each surge adds nine times `subscription_count` in 30 s, `burst_count` of them to one feed in the first 2 s."""

    subscription_count: int
    surge_times: list[float]
    burst_count: int
    mean_fault_gap: float


def get_names(machines: list[Machine]) -> list[str]:
    return [machine.name for machine in machines]


class PlanGenerator:
    def __init__(self, plan: Plan, seed: int) -> None:
        self.plan = plan
        self.random = random.Random(seed)
        self.regions = sorted({machine.region for machine in plan.machines})
        self.nodes = [machine for machine in plan.machines if machine.role in NODE_ROLES]
        clients = plan.find_machines("client")
        self.random.shuffle(clients)
        self.clients = itertools.cycle(get_names(clients))

    def add_subscription(self, start: float, end: float, feed: str = "") -> None:
        """Popularity follows Zipf's law in the order of the plan's feeds."""
        weights = [1 / rank for rank in range(1, len(self.plan.feeds) + 1)]
        feed = feed or self.random.choices(self.plan.feeds, weights)[0].name
        name = f"subscription-{len(self.plan.subscriptions)}"
        end = min(end, self.plan.duration + self.plan.delay + 1)
        self.plan.subscriptions.append(Subscription(name, next(self.clients), feed, start, end))

    def add_surge(self, start: float, workload: Workload) -> None:
        """One path, and a tenth of the edges and one gateway of every region, fail at the peak."""
        for index in range(9 * workload.subscription_count):
            is_in_burst = index < workload.burst_count
            join_time = start + (self.random.uniform(0, 2) if is_in_burst else self.random.uniform(2, 30))
            leave_time = start + 30 + SURGE_HOLD_TIME + self.random.uniform(0, 5)
            self.add_subscription(join_time, leave_time, self.plan.feeds[0].name if is_in_burst else "")
        for region in self.regions:
            edges, gateways = (get_names(self.plan.find_machines(role, region)) for role in ("edge", "gateway"))
            self.plan.faults.append(Fault("kill", start + 28, start + 38, edges[::10]))
            self.plan.faults.append(Fault("kill", start + 31, start + 41, gateways[:1]))
        for pair in itertools.combinations(self.regions, 2):
            targets, peers = (get_names(self.plan.find_machines("gateway", region)) for region in pair)
            self.plan.faults.append(Fault("partition", start + 26, start + 36, targets, peers, path=0))

    def add_workload(self, workload: Workload) -> None:
        plan = self.plan
        for index in range(workload.subscription_count):
            feed = plan.feeds[index].name if index < len(plan.feeds) else ""
            self.add_subscription(self.random.uniform(0, 4), float("inf"), feed)
        for start in workload.surge_times:
            self.add_surge(start, workload)
        # Short subscriptions throughout the run meet every kind of fault while they join.
        for start in range(int(QUIET_START), int(plan.duration - QUIET_END), 3):
            self.add_subscription(start + self.random.random(), start + 15)
        if plan.find_machines("archive"):
            for start in range(60, int(plan.duration) - 60, 100):
                self.add_replay(self.random.choice(plan.feeds).name, start)
            for item in plan.feeds:
                self.add_replay(item.name, plan.duration + SAVE_TIME + 1)

    def add_replay(self, feed: str, start: float) -> None:
        self.plan.replays.append(Replay(f"replay-{len(self.plan.replays)}", next(self.clients), feed, start))

    def draw_link(self) -> tuple[list[str], list[str], int | None]:
        """Returns the two sides of a link fault, and its path if it has only one."""
        plan = self.plan
        region, other_region = self.random.sample(self.regions, 2)
        scope = self.random.choice(["path", "path", "gateways", "region", "machine", "machine", "pair", "pair"])
        if scope in ("path", "gateways"):
            targets, peers = (get_names(plan.find_machines("gateway", name)) for name in (region, other_region))
            return targets, peers, self.random.randrange(PATH_COUNT) if scope == "path" else None
        if scope == "pair":
            roles = self.random.choice(
                [("venue", "ingest"), ("ingest", "gateway"), ("gateway", "edge"), ("edge", "client")]
            )
            first = self.random.choice(plan.find_machines(roles[0]))
            return [first.name], [self.random.choice(plan.find_machines(roles[1], first.region)).name], None
        if scope == "region":
            targets = [machine.name for machine in plan.machines if machine.region == region]
        else:
            targets = [self.random.choice(plan.machines).name]
        return targets, [name for name in get_names(plan.machines) if name not in targets], None

    def draw_link_faults(self, start: float, end: float) -> list[Fault]:
        targets, peers, path = self.draw_link()
        if self.random.random() < 0.5:
            targets, peers = peers, targets
        kind = self.random.choice(2 * ["partition", "one_way_partition"] + ["heavy_loss", "small_mtu", "flap"])
        if kind != "flap":
            return [Fault(kind, start, end, targets, peers, path, value=40 if kind == "heavy_loss" else 0)]
        period = self.random.uniform(0.6, 4)
        starts = [start + index * period for index in range(1 + int((end - start) / period))]
        return [Fault("partition", time, time + period / 2, targets, peers, path) for time in starts]

    def draw_faults(self, start: float) -> list[Fault]:
        plan = self.plan
        duration = self.random.choice(
            [self.random.uniform(0.15, 0.45), *(self.random.uniform(1, n) for n in (6, 25, 25))]
        )
        end = min(start + duration, plan.duration - QUIET_END + 10)
        weights = {"link": 20, "kill": 8, "pause": 8, "drain": 2, "clock_step": 3, "stall": 2, "kill_publisher": 1}
        kind = self.random.choices(list(weights), list(weights.values()))[0]
        if kind == "link":
            return self.draw_link_faults(start, end)
        if kind == "stall":
            names = [item.name for item in plan.subscriptions if item.start + 5 < start and end + 5 < item.end]
            return [Fault(kind, start, end, self.random.sample(names, len(names) // 10))]
        if kind == "kill_publisher":
            return [Fault(kind, start, start + min(duration, 3), [self.random.choice(plan.feeds).name])]
        if kind == "clock_step":
            step = self.random.choice([-1, 1]) * self.random.choice([47, 1000, 7200])
            return [Fault(kind, start, end + 10, [self.random.choice(plan.machines).name], value=step)]
        return [Fault(kind, start, end, [self.random.choice(self.nodes).name])]

    def add_disk_faults(self) -> None:
        """Each loss leaves time to rebuild before the next. The second archive is left for the operator to replace."""
        archives = get_names(self.plan.find_machines("archive"))
        for kind, fraction, duration, archive_index in [
            ("wipe_disk", 0.07, 5, 0),
            ("full_disk", 0.42, 30, 2),
            ("wipe_disk", 0.56, 5, 2),
            ("snapshot_disk", 0.6, 5, 0),
            ("full_disk", 0.72, 20, 0),
            ("full_disk", 0.725, 20, 1),
            ("restore_disk", 0.85, 5, 0),
        ]:
            start = fraction * self.plan.duration
            # In a short run, a disk must not be full while it is wiped: the archive could not start.
            end = start + min(duration, self.plan.duration / 10)
            self.plan.faults.append(Fault(kind, start, end, [archives[archive_index]]))

    def add_random_faults(self, mean_gap: float) -> None:
        plan = self.plan
        time = QUIET_START
        while (time := time + self.random.expovariate(1 / mean_gap)) < plan.duration - QUIET_END:
            plan.faults += self.draw_faults(time)
        for machine in plan.machines:
            if machine.role != "venue":
                drift = self.random.uniform(-100, 100)
                plan.faults.append(Fault("clock_drift", 0, plan.duration, [machine.name], value=drift))
        if len(plan.find_machines("archive")) >= 3:
            self.add_disk_faults()


def fill_plan(plan: Plan, workload: Workload, seed: int) -> None:
    generator = PlanGenerator(plan, seed)
    generator.add_workload(workload)
    if workload.mean_fault_gap:
        generator.add_random_faults(workload.mean_fault_gap)

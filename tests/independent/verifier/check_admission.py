"""Checks the answer to one subscription's request, and the time to its first keyframe."""

from .evidence import Evidence
from .plan import Subscription
from .record import Entry
from .source import FRAME_INTERVAL

ANSWER_TIMEOUT = 2.0
QUEUE_TIMEOUT = 30.0
ADMISSION_TIMEOUT = 10.0
START_MARGIN = 1.5
CAPACITY_HEADROOM = 1.25
SATURATED_CPU = 0.9
EXHAUSTION_REASONS = ("region_full", "edge_full", "cpu_saturated")
CAPACITY_REASONS = (*EXHAUSTION_REASONS, "capacity_unconfirmed", "higher_priority_waiting")
REACHABILITY_REASONS = ("gateway_unreachable", "edge_unreachable", "no_edge_available")


class AdmissionCheck:
    def __init__(self, evidence: Evidence, subscription: Subscription) -> None:
        self.evidence = evidence
        self.plan = evidence.plan
        self.report = evidence.report
        self.subscription = subscription
        self.client = self.plan.get_machine(subscription.machine)

    def add_violation(self, rule: str, time: float, detail: str) -> None:
        label = f"{self.subscription.feed} on {self.subscription.machine}"
        self.report.add_violation(rule, self.subscription.name, time, f"{label}: {detail}")

    def find_usable_machines(self, role: str, time: float) -> list[str]:
        machines = self.evidence.health.find_reachable_machines(self.client, role, time - ANSWER_TIMEOUT, time)
        return [machine.name for machine in machines if machine.region == self.client.region]

    def is_region_full(self, time: float) -> bool:
        edges = self.find_usable_machines("edge", time)
        uplinks = sorted(self.plan.get_machine(edge).uplink_mbps or float("inf") for edge in edges)
        clients = {machine.name for machine in self.plan.find_machines("client", self.client.region)}
        active = [s for s in self.plan.subscriptions if s.machine in clients and s.start <= time < s.end]
        bitrates = {feed.name: feed.bitrate_mbps for feed in self.plan.feeds}
        # A site receives a feed once, however many of its outputs take it.
        load = sum(bitrates[feed] for _, feed in {(s.site or s.name, s.feed) for s in active})
        samples = [self.evidence.record.find_entries(edge, "cpu") for edge in edges]
        is_saturated = all(any(abs(s["time"] - time) < 3 and s["busy"] >= SATURATED_CPU for s in e) for e in samples)
        return CAPACITY_HEADROOM * load > sum(uplinks[:-1]) or is_saturated

    def is_region_reachable(self, time: float) -> bool:
        """Returns whether the client reached a gateway and an edge that also reached each other."""
        edges = self.find_usable_machines("edge", time)
        return any(
            edge.name in edges
            for gateway in map(self.plan.get_machine, self.find_usable_machines("gateway", time))
            for edge in self.evidence.health.find_reachable_machines(gateway, "edge", time - ANSWER_TIMEOUT, time)
        )

    def check_reason(self, time: float, event: Entry) -> None:
        """Every profile is valid and has no limit, so only capacity and reachability can be true reasons."""
        reason = event.get("reason")
        self.report.counts[f"requests_{event['event']}_{reason}"] += 1
        if reason in CAPACITY_REASONS:
            if event["event"] == "refused" and not self.is_region_full(time):
                self.add_violation("refused_with_capacity", time, f"refused with {reason}")
            elif reason in EXHAUSTION_REASONS and not self.is_region_full(time):
                self.add_violation("false_reason", time, f"queued with {reason}")
        elif reason not in REACHABILITY_REASONS or self.is_region_reachable(time):
            self.add_violation("false_reason", time, f"{event['event']} with {reason}")

    def check_verdicts(self, request_time: float) -> None:
        name = self.subscription.name
        events = self.evidence.record.find_entries(name, "event")
        verdicts = [entry for entry in events if entry["event"]["event"] in ("accepted", "queued", "refused")]
        answer_time = verdicts[0]["time"] if verdicts else self.subscription.end
        self.report.add_duration("answer", answer_time - request_time)
        if answer_time > request_time + ANSWER_TIMEOUT:
            self.add_violation("answer_late", request_time, f"no verdict for {answer_time - request_time:.2f} s")
        is_accepted = False
        for entry in verdicts:
            verdict, time = entry["event"]["event"], entry["time"]
            if verdict == "accepted":
                is_accepted = True
            elif is_accepted:
                self.add_violation("evicted", time, f"{verdict} with {entry['event'].get('reason')} after acceptance")
            else:
                self.check_reason(time, entry["event"])
            if verdict == "queued":
                later_times = [t for t in self.evidence.get_event_times(name, "accepted", "refused") if t >= time]
                if min([*later_times, self.subscription.end]) > time + QUEUE_TIMEOUT:
                    self.add_violation("queue_unresolved", time, f"still queued after {QUEUE_TIMEOUT} s")

    def check_start(self, request_time: float, accept_time: float) -> None:
        """After a blackout, the deadline counts from the first slot that has a healthy path again."""
        item, delay = self.subscription, self.plan.delay
        first_release = self.evidence.get_first_time(item.name, "run") or float("inf")
        if first_release <= request_time + ADMISSION_TIMEOUT:
            self.report.counts["subscriptions_admitted"] += 1
        if first_release < float("inf"):
            self.report.add_duration("first_keyframe", first_release - request_time)
        first_slots = [stream.frames[0].time + delay for stream in self.evidence.streams[item.feed] if stream.frames]
        start = max([accept_time, *first_slots[:1]])
        deadline = start + self.plan.get_feed(item.feed).keyframe_interval + START_MARGIN
        if min(first_release, item.end) <= deadline:
            return
        allowance, slot, healthy_since = deadline - start, start, start
        while slot < min(first_release, item.end, self.plan.duration + delay):
            if not self.evidence.health.has_healthy_path(item.feed, item.machine, item.name, slot - delay):
                healthy_since = slot + FRAME_INTERVAL
            elif slot > healthy_since + allowance:
                detail = f"accepted at {accept_time:.2f}, first release at {first_release:.2f}"
                return self.add_violation("start_late", slot, detail)
            slot += FRAME_INTERVAL

    def run(self) -> None:
        self.report.counts["subscriptions_requested"] += 1
        request_time = self.evidence.get_first_time(self.subscription.name, "request")
        if request_time is not None:
            self.report.add_duration("request_lag", request_time - self.subscription.start)
            if self.subscription.is_srt_caller:
                # Its verdict is not recorded, so it counts as accepted at the latest time allowed.
                return self.check_start(request_time, request_time + ANSWER_TIMEOUT)
            self.check_verdicts(request_time)
            if accept_times := self.evidence.get_event_times(self.subscription.name, "accepted"):
                self.check_start(request_time, accept_times[0])

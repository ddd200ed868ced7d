"""Draws the networks, fault targets and faults of which generate_faults.py composes its scenarios."""
from random import Random

from path_health import Element, Table

TARGET_KINDS = ("ingest", "venue_link", "gateway", "gateway", "edge", "path", "region_pair")


def draw_number(rng: Random, low: float, high: float, digit_count: int = 3) -> float:
    return round(rng.uniform(low, high), digit_count)


def draw_link(rng: Random, rtt_ms: float, max_loss_percent: float) -> Table:
    return {
        "rtt_ms": round(rtt_ms, 1),
        "jitter_ms": draw_number(rng, 0, min(3, rtt_ms / 20), 1),
        "loss_percent": draw_number(rng, max_loss_percent / 6, max_loss_percent, 2),
        "loss_burst_packets": rng.choice([1, 1, 3, 10]),
    }


def draw_network(rng: Random, delay_ms: int, max_ocean_hops: int | None = None) -> Table:
    """Returns a scenario without events whose first path allows `max_ocean_hops` hops within six round trips."""
    budget_ms = delay_ms / 6
    hop_count = max_ocean_hops or rng.choice([1, 2, 2])
    venue_rtt_ms = rng.uniform(2, min(20, budget_ms / 10))
    access_rtt_ms = rng.uniform(3, min(80, budget_ms / 6))
    ocean_rtt_ms = min(rng.uniform(130, 170), (budget_ms - venue_rtt_ms - access_rtt_ms) / hop_count * 0.8)
    has_unequal_paths = rng.random() < 0.4
    path_rtts_ms = [ocean_rtt_ms] + [
        rng.uniform(ocean_rtt_ms, 400 if has_unequal_paths else ocean_rtt_ms * 1.12)
        for _ in range(rng.choice([1, 1, 2, 3]))
    ]
    rng.shuffle(path_rtts_ms)
    is_full_rate = rng.random() < 0.2
    region_count = rng.choice([3, 3, 3, 3, 3, 4, 5, 6])
    feed_count = rng.choice([1, 2] if is_full_rate else [2, 3])
    return {
        "duration_s": 0,
        "delay_ms": delay_ms,
        "topology": {
            "venues": rng.randint(1, feed_count),
            "ingests_per_venue": 2,
            "regions": region_count,
            "gateways_per_region": rng.choice([2, 2, 3, 4]),
            "edges_per_region": rng.choice([2, 2, 3, 4]),
        },
        "feeds": {
            "count": feed_count,
            "bitrate_mbps": rng.randint(20, 35) if is_full_rate else rng.randint(2, 6),
            "gop_ms": rng.choice([1000, 2000]),
            "keyframe_ratio": rng.choice([1, 4, 8]),
        },
        "clocks": {"offset_ms": [-2000, 2000], "drift_ppm": [-50, 50]},
        "paths": [draw_link(rng, rtt_ms, 3) for rtt_ms in path_rtts_ms],
        "venue_links": draw_link(rng, venue_rtt_ms, 0.5),
        "access_links": draw_link(rng, access_rtt_ms, rng.choice([0.3, 0.3, 3])),
        "subscribers": {"subscriptions": 2 * region_count},
        "events": [],
    }


def make_target(element: Element) -> Table:
    if element[0] == "path":
        return {"target": f"path:{element[3]}", "regions": list(element[1:3])}
    return {"target": ":".join(map(str, element))}


def draw_target(
    rng: Random, scenario: Table, region: int | None = None, kinds: tuple[str, ...] = TARGET_KINDS
) -> Table:
    topology = scenario["topology"]
    kind = rng.choice(kinds)
    venue = rng.randrange(topology["venues"])
    source_region = venue % topology["regions"]
    region = rng.randrange(topology["regions"]) if region is None else region
    if kind in ("ingest", "venue_link"):
        return make_target((kind, venue, rng.randrange(2)))
    if kind in ("gateway", "edge"):
        region = rng.choice([region, source_region]) if kind == "gateway" else region
        return make_target((kind, region, rng.randrange(topology[f"{kind}s_per_region"])))
    if kind == "path":
        return {"target": f"path:{rng.randrange(len(scenario['paths']))}"}
    if region == source_region:
        region = (region + 1) % topology["regions"]
    return {"target": "path:*", "regions": sorted([source_region, region])}


def draw_fault(
    rng: Random, scenario: Table, target: Table, fault_class: str, start_s: float, duration_s: float
) -> Table:
    """`fault_class` is "hard", "one-way", "grey" or "any"."""
    if fault_class == "any":
        fault_class = rng.choice(["hard", "hard", "one-way", "grey", "grey"])
    is_host = not target["target"].startswith(("path", "venue_link"))
    event = {"at_s": round(start_s, 3), "action": "cut", **target, "duration_s": round(duration_s, 3)}
    if fault_class == "hard":
        event["action"] = rng.choice(["kill", "kill", "pause", "cut"]) if is_host else "cut"
        return event
    if fault_class == "one-way":
        return {**event, "direction": rng.choice(["forward", "reverse"])}
    feeds = scenario["feeds"]
    kind = rng.choice(["loss", "loss", "bufferbloat", "bufferbloat", "mtu", "slow", "flap"])
    event["action"] = "flap" if kind == "flap" else "impair"
    event["direction"] = rng.choice(["both", "both", "forward", "reverse"])
    if kind == "loss":
        event.update(loss_percent=rng.randint(6, 30), loss_burst_packets=rng.choice([1, 5, 20]))
    elif kind == "bufferbloat":
        event.update(
            rate_mbps=draw_number(rng, 0.3 * feeds["bitrate_mbps"], 1.1 * feeds["bitrate_mbps"], 2),
            queue_ms=rng.choice([200, 500, 1000, 2000]),
        )
    elif kind == "mtu":
        event["mtu_bytes"] = rng.choice([576, 1280, 1380])
    elif kind == "slow":
        event.update(rtt_ms=rng.randint(400, 1500), jitter_ms=rng.choice([0, 50, 200]), direction="both")
    else:
        event["period_ms"] = rng.choice([100, 300, 700, 1500, 3000])
    return event


def get_delay_s(scenario: Table) -> float:
    return float(scenario["delay_ms"]) / 1000


def draw_start_time(rng: Random, scenario: Table) -> float:
    return 4 + max(0, get_delay_s(scenario) - 2.5) + rng.uniform(0, 2)


def draw_duration(rng: Random, scenario: Table) -> float:
    return get_delay_s(scenario) * rng.uniform(0.3, 1.5) + rng.uniform(0, 3)

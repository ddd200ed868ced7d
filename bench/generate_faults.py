"""Families of fault scenarios in which every owed packet has a healthy path. scenario_families.py simulates them."""
import itertools
import math
from collections.abc import Callable
from random import Random

from path_health import (
    IP_BYTES_PER_PAYLOAD_BYTE,
    PROCESS_ACTIONS,
    RESTART_GRACE_S,
    Table,
    get_end_time,
    has_healthy_paths,
)
from random_network import (
    draw_duration,
    draw_fault,
    draw_network,
    draw_number,
    draw_start_time,
    draw_target,
    get_delay_s,
    make_target,
)


def add_faults(rng: Random, scenario: Table, fault_classes: list[str]) -> None:
    """Adds one fault per element of `fault_classes`, all within one delay and on the routes to one region."""
    start_s = draw_start_time(rng, scenario)
    region = rng.randrange(scenario["topology"]["regions"])
    for index, fault_class in enumerate(fault_classes):
        offset_s = rng.uniform(0, get_delay_s(scenario)) if index else 0
        scenario["events"].append(
            draw_fault(
                rng,
                scenario,
                draw_target(rng, scenario, region),
                fault_class,
                start_s + offset_s,
                draw_duration(rng, scenario),
            )
        )


def add_single_fault(rng: Random, scenario: Table, fault_class: str) -> None:
    """The fault precedes, overlaps or follows the joins, and the first keyframes."""
    start_s = rng.uniform(0, draw_start_time(rng, scenario) + 1)
    scenario["events"].append(
        draw_fault(rng, scenario, draw_target(rng, scenario), fault_class, start_s, draw_duration(rng, scenario))
    )
    scenario["events"].append(
        {
            "at_s": round(max(0, start_s + rng.uniform(-1.5, 1)), 3),
            "action": "join",
            "count": scenario["topology"]["regions"],
            "over_s": 1,
        }
    )


def restrict_to_one_region(rng: Random, scenario: Table) -> int:
    """Leaves one venue, and subscribers in one remote region, which it returns."""
    scenario["topology"]["venues"] = 1
    scenario["subscribers"]["subscriptions"] = 0
    region = rng.randrange(1, scenario["topology"]["regions"])
    scenario["events"].append({"at_s": 0, "action": "join", "count": 4, "regions": [region]})
    return region


def list_targets_outside_chain(rng: Random, scenario: Table, region: int) -> list[Table]:
    """Draws a chain from venue 0 to `region`, and returns targets whose failure removes every other chain."""
    topology = scenario["topology"]
    other_regions = [other for other in range(1, topology["regions"]) if other != region]
    route = [0, rng.choice(other_regions), region] if rng.random() < 0.4 else [0, region]
    route_pairs = [tuple(sorted(pair)) for pair in zip(route, route[1:])]
    targets = [make_target((rng.choice(["ingest", "venue_link"]), 0, rng.randrange(2)))]
    for role, role_region in [("gateway", member) for member in route] + [("edge", region)]:
        count = topology[f"{role}s_per_region"]
        targets += [make_target((role, role_region, index)) for index in rng.sample(range(count), count - 1)]
    path_count = len(scenario["paths"])
    for pair in itertools.combinations(range(topology["regions"]), 2):
        if pair in route_pairs:
            targets += [make_target(("path", *pair, index)) for index in rng.sample(range(path_count), path_count - 1)]
        elif pair[0] in route[:-1] or pair[1] in route[:-1]:
            targets.append({"target": "path:*", "regions": list(pair)})
    return targets


def add_one_chain_faults(rng: Random, scenario: Table, fault_class: str) -> None:
    region = restrict_to_one_region(rng, scenario)
    start_s = draw_start_time(rng, scenario)
    spread_s = rng.choice([0, 1, 1, 3]) * get_delay_s(scenario)
    end_s = start_s + spread_s + get_delay_s(scenario) + 3
    for target in list_targets_outside_chain(rng, scenario, region):
        time_s = start_s + rng.uniform(0, spread_s)
        scenario["events"].append(draw_fault(rng, scenario, target, fault_class, time_s, end_s - time_s))


def add_alternating_faults(rng: Random, scenario: Table) -> None:
    """Two relays of one tier fail in turn, the second 2 s plus one delay after the first has returned."""
    topology = scenario["topology"]
    topology["gateways_per_region"] = topology["edges_per_region"] = 2
    role = rng.choice(["ingest", "gateway", "gateway", "edge"])
    group = rng.randrange(topology["venues" if role == "ingest" else "regions"])
    time_s = draw_start_time(rng, scenario)
    for index in range(3):
        event = draw_fault(
            rng, scenario, make_target((role, group, index % 2)), "any", time_s, rng.choice([0.3, 1, 3, 12])
        )
        scenario["events"].append(event)
        grace_s = RESTART_GRACE_S if event["action"] in PROCESS_ACTIONS else 0
        time_s = get_end_time(event) + grace_s + get_delay_s(scenario) + rng.uniform(0.01, 0.3)


def add_route_changes(rng: Random, scenario: Table) -> None:
    """One direction of a link gets another delay. In half of the scenarios a relay fails afterwards."""
    start_s = draw_start_time(rng, scenario)
    target = rng.choice(
        [
            draw_target(rng, scenario, kinds=("path", "region_pair", "venue_link")),
            {"target": "path:*"},
            {"target": "access:*"},
        ]
    )
    base = {
        "path": min(scenario["paths"], key=lambda path: float(path["rtt_ms"])),
        "venue_link": scenario["venue_links"],
        "access": scenario["access_links"],
    }[target["target"].split(":")[0]]
    scenario["events"].append(
        {
            "at_s": round(start_s, 3),
            "action": "impair",
            **target,
            "duration_s": 20,
            "direction": rng.choice(["forward", "reverse"]),
            "rtt_ms": round(max(base["rtt_ms"] / 3, base["rtt_ms"] + rng.uniform(-100, 200)), 1),
        }
    )
    if rng.random() < 0.5:
        target = draw_target(rng, scenario, kinds=("ingest", "gateway", "edge"))
        scenario["events"].append(draw_fault(rng, scenario, target, "hard", start_s + rng.uniform(0.5, 4), 2))


def add_bursty_loss(rng: Random, scenario: Table) -> None:
    """Every link has 3 to 5% loss in bursts. In half of the scenarios a whole tier is interrupted."""
    for link in scenario["paths"] + [scenario["venue_links"], scenario["access_links"]]:
        link.update(loss_percent=draw_number(rng, 3, 5, 1), loss_burst_packets=rng.choice([1, 5, 20, 50]))
    scenario["duration_s"] = 15
    if rng.random() < 0.5:
        add_interruption(rng, scenario)


def add_interruption(rng: Random, scenario: Table) -> None:
    """All links of one tier are cut for up to delay / 5."""
    target = rng.choice(["path:*", "venue_link:*:*", "access:*", "gateway:0:*", "gateway:1:*", "edge:*:*"])
    scenario["events"].append(
        {
            "at_s": round(draw_start_time(rng, scenario), 3),
            "action": "cut",
            "target": target,
            "duration_s": round(get_delay_s(scenario) * rng.uniform(0.1, 0.199), 3),
            "direction": rng.choice(["both", "both", "forward", "reverse"]),
        }
    )


def add_interruption_and_fault(rng: Random, scenario: Table) -> None:
    add_interruption(rng, scenario)
    start_s = scenario["events"][0]["at_s"] + rng.uniform(-0.5, 0.7) * get_delay_s(scenario)
    scenario["events"].append(
        draw_fault(rng, scenario, draw_target(rng, scenario), "any", start_s, draw_duration(rng, scenario))
    )


def add_silence(rng: Random, scenario: Table) -> None:
    """The encoders go silent, and a fault begins during the silence or as it ends."""
    start_s = draw_start_time(rng, scenario)
    silence_s = rng.choice([0.5, 3, 10, 30])
    scenario["events"].append(
        {"at_s": round(start_s, 3), "action": "mute", "target": "publisher:*", "duration_s": silence_s}
    )
    fault_s = start_s + rng.choice([rng.uniform(0, silence_s), silence_s + rng.uniform(-0.3, 0.3)])
    scenario["events"].append(
        draw_fault(
            rng,
            scenario,
            draw_target(rng, scenario),
            "any",
            fault_s,
            start_s + silence_s - fault_s + get_delay_s(scenario) + 2,
        )
    )


def add_blackout(rng: Random, scenario: Table) -> None:
    """A whole tier fails for 60 s. In half of the scenarios one more fault lasts beyond the end of the blackout."""
    scenario["feeds"]["bitrate_mbps"] = min(scenario["feeds"]["bitrate_mbps"], 4)
    start_s = draw_start_time(rng, scenario)
    target = rng.choice(
        ["path:*", "venue_link:*:*", "access:*", "ingest:*:*", "gateway:0:*", "gateway:1:*", "edge:*:*"]
    )
    event = draw_fault(
        rng, scenario, {"target": target}, rng.choice(["hard", "hard", "one-way"]), start_s, 60 + rng.uniform(0, 3)
    )
    if target == "access:*":
        event["action"] = "cut"
    scenario["events"].append({**event, "gaps_allowed": True})
    if rng.random() < 0.5:
        fault_s = get_end_time(event) - rng.uniform(0, 20)
        scenario["events"].append(
            draw_fault(
                rng,
                scenario,
                draw_target(rng, scenario),
                "hard",
                fault_s,
                get_end_time(event) - fault_s + get_delay_s(scenario) + 4,
            )
        )


def add_capacity_limit(rng: Random, scenario: Table) -> None:
    """Each path carries 1.25 to 2 times the IP rate of all feeds, and one fault occurs."""
    feeds = scenario["feeds"]
    feeds["count"] += 2
    feeds["bitrate_mbps"] = min(feeds["bitrate_mbps"], 8)
    scenario["topology"]["venues"] = 1
    rate_mbps = feeds["count"] * feeds["bitrate_mbps"] * IP_BYTES_PER_PAYLOAD_BYTE * rng.uniform(1.26, 2)
    for path in scenario["paths"]:
        path.update(rate_mbps=round(rate_mbps, 1), queue_ms=rng.choice([20, 50, 100]))
    add_faults(rng, scenario, ["any"])


def add_archive_faults(rng: Random, scenario: Table) -> None:
    """Power loss on some or all archives, the loss of one disk, and one network fault."""
    archive_count = scenario["topology"]["archives"] = rng.choice([2, 3, 3, 4])
    scenario["feeds"]["bitrate_mbps"] = min(scenario["feeds"]["bitrate_mbps"], 6)
    add_faults(rng, scenario, ["any"])
    start_s = scenario["events"][0]["at_s"]
    for _ in range(rng.randint(1, 3)):
        scenario["events"].append(
            {
                "at_s": round(start_s + rng.uniform(-1, 4), 3),
                "action": "kill",
                "target": f"archive:{rng.choice(['*', rng.randrange(archive_count)])}",
                "duration_s": draw_number(rng, 0.1, 4),
                "power_loss": True,
            }
        )
    scenario["events"].append(
        {
            "at_s": round(start_s + rng.uniform(-1, 5), 3),
            "action": rng.choice(["wipe_disk", "wipe_disk", "damage_disk"]),
            "target": f"archive:{rng.randrange(archive_count)}",
            "duration_s": draw_number(rng, 0.1, 3),
        }
    )
    scenario["duration_s"] = round(start_s + 16, 1)


def set_links_to_limits(rng: Random, scenario: Table, ocean_hop_count: int) -> None:
    """Gives every link 3 to 5% loss, and scales the paths so that a chain uses 85 to 99% of the allowed round trip."""
    for link in scenario["paths"] + [scenario["venue_links"], scenario["access_links"]]:
        link.update(loss_percent=draw_number(rng, 3, 5, 1), loss_burst_packets=rng.choice([1, 5, 20]))
    local_rtt_ms = sum(
        scenario[key]["rtt_ms"] + 2 * scenario[key]["jitter_ms"] for key in ("venue_links", "access_links")
    )
    budget_ms = scenario["delay_ms"] / 6 - local_rtt_ms - 3
    for path in scenario["paths"]:
        rtt_ms = budget_ms / ocean_hop_count * rng.uniform(0.85, 0.99) - 2 * path["jitter_ms"]
        path["rtt_ms"] = round(min(400, rtt_ms), 1)


def add_faults_at_limits(rng: Random, scenario: Table, fault_count: int) -> None:
    set_links_to_limits(rng, scenario, rng.choice([1, 1, 2]))
    add_faults(rng, scenario, ["any"] * fault_count)


def add_one_chain_at_limits(rng: Random, scenario: Table) -> None:
    set_links_to_limits(rng, scenario, rng.choice([1, 2]))
    add_one_chain_faults(rng, scenario, "any")


def add_one_chain_lasting_faults(rng: Random, scenario: Table) -> None:
    """Grey failures in the direction of the media, which last 15 s longer than those of one-chain-grey."""
    add_one_chain_faults(rng, scenario, "grey")
    for event in scenario["events"][1:]:
        is_toward_lower_region = event.get("regions", [0])[0] != 0
        event["direction"] = "both" if is_toward_lower_region else rng.choice(["both", "forward"])
        event["duration_s"] = round(event["duration_s"] + 15, 3)
    scenario["feeds"]["bitrate_mbps"] = min(scenario["feeds"]["bitrate_mbps"], 25)


def add_periodic_interruptions(rng: Random, scenario: Table) -> None:
    """All links of one tier are cut 1 to 5 times per delay, for up to delay / 5 in total. A fault may follow."""
    target = rng.choice(["path:*", "venue_link:*:*", "access:*", "publisher:*"])
    start_s = draw_start_time(rng, scenario)
    cuts_per_delay = rng.choice([1, 1, 2, 5])
    period_s = get_delay_s(scenario) / cuts_per_delay
    duration_s = math.floor(period_s * rng.uniform(0.12, 0.198) * 1000) / 1000
    direction = rng.choice(["both", "both", "forward", "reverse"])
    for index in range(cuts_per_delay * (3 if get_delay_s(scenario) > 3 else 6)):
        scenario["events"].append(
            {
                "at_s": round(start_s + index * period_s, 3),
                "action": "cut",
                "target": target,
                "duration_s": duration_s,
                "direction": direction,
            }
        )
    if rng.random() < 0.5:
        scenario["events"].append(
            draw_fault(
                rng,
                scenario,
                draw_target(rng, scenario),
                "any",
                start_s + rng.uniform(1, 3) * get_delay_s(scenario),
                draw_duration(rng, scenario),
            )
        )


def add_narrow_local_link(rng: Random, scenario: Table) -> None:
    """The access links or the venue links carry 1.25 to 1.6 times the IP rate of their feeds, and one fault occurs."""
    feeds = scenario["feeds"]
    scenario["topology"]["venues"] = 1
    table_name, feed_count, kinds = rng.choice(
        [
            ("access_links", 1, ("edge", "edge", "gateway", "ingest")),
            ("venue_links", feeds["count"], ("ingest", "venue_link", "gateway")),
        ]
    )
    rate_mbps = feed_count * feeds["bitrate_mbps"] * IP_BYTES_PER_PAYLOAD_BYTE * rng.uniform(1.26, 1.6)
    scenario[table_name].update(rate_mbps=round(rate_mbps, 2), queue_ms=rng.choice([20, 50, 200]))
    scenario["events"].append(
        draw_fault(
            rng,
            scenario,
            draw_target(rng, scenario, 0, kinds),
            "any",
            draw_start_time(rng, scenario),
            draw_duration(rng, scenario),
        )
    )


def add_one_chain_narrow(rng: Random, scenario: Table) -> None:
    """As one-chain-hard, on paths that each carry 1.25 to 2 times the IP rate of all feeds."""
    feeds = scenario["feeds"]
    rate_mbps = feeds["count"] * feeds["bitrate_mbps"] * IP_BYTES_PER_PAYLOAD_BYTE * rng.uniform(1.26, 2)
    for path in scenario["paths"]:
        path.update(rate_mbps=round(rate_mbps, 1), queue_ms=rng.choice([20, 50, 100]))
    add_one_chain_faults(rng, scenario, "hard")


def add_same_tier_faults(rng: Random, scenario: Table) -> None:
    """Two of the three gateways or edges of a region fail within one delay."""
    topology = scenario["topology"]
    topology.update(gateways_per_region=3, edges_per_region=3, venues=1)
    role, region = rng.choice([("gateway", 0), ("gateway", 1), ("edge", 1)])
    start_s = draw_start_time(rng, scenario)
    for index in rng.sample(range(3), 2):
        scenario["events"].append(
            draw_fault(
                rng,
                scenario,
                make_target((role, region, index)),
                "any",
                start_s,
                draw_duration(rng, scenario) + get_delay_s(scenario),
            )
        )
        start_s += rng.uniform(0, 0.6) * get_delay_s(scenario)


def add_faults_on_last_narrow_path(rng: Random, scenario: Table) -> None:
    """As capacity-limit, with two paths of which one is already cut, and one or two more faults."""
    del scenario["paths"][2:]
    add_capacity_limit(rng, scenario)
    scenario["events"] = [{"at_s": 1, "action": "cut", "target": f"path:{rng.randrange(2)}", "duration_s": 14}]
    add_faults(rng, scenario, ["any"] * rng.choice([1, 2]))


def add_low_rate_faults(rng: Random, scenario: Table) -> None:
    """Feeds of 64 to 256 kbit/s, or encoders at 2 to 30% of the declared bitrate, and one or two faults."""
    if rng.random() < 0.5:
        scenario["feeds"].update(bitrate_mbps=rng.choice([0.064, 0.128, 0.256]), keyframe_ratio=1)
    else:
        scenario["events"].append(
            {
                "at_s": draw_number(rng, 0, 6),
                "action": "bitrate",
                "target": "publisher:*",
                "percent": rng.randint(2, 30),
                "duration_s": draw_number(rng, 1, 8),
            }
        )
    add_faults(rng, scenario, ["any"] * rng.choice([1, 2]))


def add_slight_choke(rng: Random, scenario: Table) -> None:
    """One relay or link passes 80 to 105% of one feed's IP rate for 25 s, so that the margin falls slowly."""
    feeds = scenario["feeds"]
    feeds["count"] = scenario["topology"]["venues"] = 1
    feeds["bitrate_mbps"] = min(feeds["bitrate_mbps"], 20)
    region = restrict_to_one_region(rng, scenario)
    target = draw_target(rng, scenario, region, ("edge", "edge", "gateway", "ingest", "path", "region_pair"))
    rate_mbps = feeds["bitrate_mbps"] * IP_BYTES_PER_PAYLOAD_BYTE * rng.uniform(0.8, 1.05)
    scenario["events"].append(
        {
            "at_s": round(draw_start_time(rng, scenario), 3),
            "action": "impair",
            **target,
            "duration_s": 25,
            "direction": rng.choice(["both", "forward"]),
            "rate_mbps": round(rate_mbps, 2),
            "queue_ms": rng.choice([20, 50, 200, 1000, 3000]),
        }
    )


def add_blackout_end(rng: Random, scenario: Table) -> None:
    """All links of one tier are cut for 3 to 60 s. The packets of the last 19% of a delay are not excused."""
    scenario["feeds"]["bitrate_mbps"] = min(scenario["feeds"]["bitrate_mbps"], 4)
    event: Table = {
        "at_s": round(draw_start_time(rng, scenario), 3),
        "action": "cut",
        "target": rng.choice(["path:*", "venue_link:*:*", "access:*"]),
        "duration_s": round(rng.choice([3, 10, 60]) + rng.uniform(0, 2), 3),
    }
    scenario["events"] += [
        {**event, "gaps_allowed": True},
        {**event, "at_s": round(get_end_time(event), 3), "duration_s": round(0.19 * get_delay_s(scenario), 3)},
    ]


def add_slow_edge(rng: Random, scenario: Table) -> None:
    """The edge on which the directory places feed-0 sends each subscriber 85 to 100% of the feed's IP rate for 20 s."""
    feeds = scenario["feeds"]
    feeds.update(count=1, bitrate_mbps=rng.randint(20, 35))
    scenario["topology"].update(venues=1, regions=3, edges_per_region=2)
    scenario["subscribers"]["subscriptions"] = 0
    rate_mbps = feeds["bitrate_mbps"] * IP_BYTES_PER_PAYLOAD_BYTE * rng.uniform(0.85, 1)
    scenario["events"] += [
        {"at_s": 0, "action": "join", "count": 2, "regions": [1]},
        {
            "at_s": round(draw_start_time(rng, scenario), 3),
            "action": "impair",
            "target": "edge:1:1",
            "duration_s": 20,
            "direction": "forward",
            "rate_mbps": round(rate_mbps, 2),
            "queue_ms": rng.choice([50, 200, 500]),
        },
    ]


FAMILIES: dict[str, Callable[[Random, Table], None]] = {
    "no-fault": lambda rng, scenario: scenario.update(duration_s=12),
    "single-hard": lambda rng, scenario: add_single_fault(rng, scenario, rng.choice(["hard", "one-way"])),
    "single-grey": lambda rng, scenario: add_single_fault(rng, scenario, "grey"),
    "double-hard": lambda rng, scenario: add_faults(rng, scenario, rng.choices(["hard", "one-way"], k=2)),
    "double-grey": lambda rng, scenario: add_faults(rng, scenario, rng.sample(["grey", "any"], 2)),
    "one-chain-hard": lambda rng, scenario: add_one_chain_faults(rng, scenario, "hard"),
    "one-chain-one-way": lambda rng, scenario: add_one_chain_faults(rng, scenario, "one-way"),
    "one-chain-grey": lambda rng, scenario: add_one_chain_faults(rng, scenario, "grey"),
    "alternating": add_alternating_faults,
    "interruption": add_interruption,
    "interruption-and-fault": add_interruption_and_fault,
    "route-change": add_route_changes,
    "bursty-loss": add_bursty_loss,
    "silence": add_silence,
    "blackout": add_blackout,
    "blackout-end": add_blackout_end,
    "capacity-limit": add_capacity_limit,
    "archive": add_archive_faults,
    "single-at-limits": lambda rng, scenario: add_faults_at_limits(rng, scenario, 1),
    "double-at-limits": lambda rng, scenario: add_faults_at_limits(rng, scenario, 2),
    "one-chain-at-limits": add_one_chain_at_limits,
    "one-chain-lasting-grey": add_one_chain_lasting_faults,
    "one-chain-narrow": add_one_chain_narrow,
    "periodic-interruptions": add_periodic_interruptions,
    "narrow-local-link": add_narrow_local_link,
    "double-same-tier": add_same_tier_faults,
    "last-narrow-path": add_faults_on_last_narrow_path,
    "low-rate": add_low_rate_faults,
    "single-slight-choke": add_slight_choke,
    "single-slow-edge": add_slow_edge,
}


def generate_scenario(family: str, seed: int) -> Table:
    """Draws scenarios until one leaves every packet a healthy path. `seed` modulo 5 selects the delay."""
    rng = Random(f"{family}/{seed}")
    while True:
        scenario: Table = {
            "name": f"{family}-{seed}",
            "seed": seed,
            **draw_network(rng, [500, 1000, 2500, 2500, 8000][seed % 5]),
        }
        FAMILIES[family](rng, scenario)
        scenario["events"].sort(key=lambda event: float(event["at_s"]))
        last_end_s = max((event["at_s"] + event.get("duration_s", 4) for event in scenario["events"]), default=0)
        scenario["duration_s"] = round(max(scenario["duration_s"], last_end_s + get_delay_s(scenario) + 2.5), 1)
        if has_healthy_paths(scenario):
            return scenario

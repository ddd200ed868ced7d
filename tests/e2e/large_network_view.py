"""A /network document for 1,000 nodes and 64 feeds, so that the layout can be tested without 1,000 processes."""

import random

REGIONS = ["americas", "asia", "europe"]
MBPS = 125_000


def create_node(name, role, region, generator):
    return {
        "name": name,
        "role": role,
        "region": region,
        "state": "healthy",
        "problem": "",
        "problem_count": 0,
        "busy_ratio": generator.uniform(0.05, 0.7),
        "sent_bytes_per_second": generator.uniform(50, 600) * MBPS,
        "uplink_bytes_per_second": 1000 * MBPS,
        "subscriptions": generator.randint(2, 20),
        "feeds": 5,
        "queue_length": 0,
        "refusals": {},
    }


def create_path(source, destination, index, generator):
    return {
        "from": source,
        "to": destination,
        "index": index,
        "state": "healthy",
        "round_trip_seconds": generator.uniform(0.145, 0.155),
        "loss_ratio": generator.uniform(0.005, 0.02),
        "bytes_per_second": generator.uniform(400, 500) * MBPS,
        "capacity_bytes_per_second": 1000 * MBPS,
    }


def create_counts(count):
    return {"subscriptions": count, "on_air_subscriptions": count, "affected_subscriptions": 0}


def create_feed(index, generator):
    return {
        "name": f"feed-{index}",
        "venue": f"venue-{index % 16}",
        "state": "flowing",
        "stalled_nodes": [],
        **create_counts(170),
        "regions": REGIONS,
        "bytes_per_second": generator.uniform(25, 30) * MBPS,
        "declared_bytes_per_second": 30 * MBPS,
        "margin_seconds": generator.uniform(1.9, 2.3),
        "save_lag_seconds": generator.uniform(0.2, 0.5),
    }


def create_region(name, nodes):
    members = [node for node in nodes if node["region"] == name]
    rate = sum(node["sent_bytes_per_second"] for node in members)
    return {
        "name": name,
        "nodes": len(members),
        "healthy_nodes": len(members),
        **create_counts(sum(node["subscriptions"] for node in members)),
        "queue_length": 0,
        "sent_bytes_per_second": rate,
        "admitted_bytes_per_second": rate,
        "budget_bytes_per_second": 250_000 * MBPS,
        "headroom_bytes_per_second": 250_000 * MBPS - rate,
        "state": "reachable",
        "refused_requests": 0,
        "waiting_requests": {},
        "refusals": {},
    }


def create_large_view():
    generator = random.Random(1)
    roles = ["gateway"] * 6 + ["ingest"] * 32 + ["archive"] * 3 + ["edge"] * 959
    nodes = [create_node(f"{role}-{index}", role, REGIONS[index % 3], generator) for index, role in enumerate(roles)]
    pairs = [(source, destination) for source in REGIONS for destination in REGIONS if source != destination]
    return {
        "gateway": "gateway-0",
        "settled": True,
        "unix_time": 1_800_000_000,
        "state": "on_air",
        "affected_clients": 0,
        "problems": [],
        "requests": [],
        **create_counts(10_880),
        "delay_seconds": 2.5,
        "regions": [create_region(name, nodes) for name in REGIONS],
        "paths": [create_path(*pair, index, generator) for pair in pairs for index in range(4)],
        "venue_links": [create_path("ingest-6", REGIONS[0], 0, generator)],
        "feeds": [create_feed(index, generator) for index in range(64)],
        "nodes": nodes,
    }

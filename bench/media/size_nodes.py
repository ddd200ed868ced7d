"""Measures the cost of idle nodes in networks of 10, 100 and 1,000 nodes, and of edges with subscriptions."""

import json
import statistics
import time
import urllib.request
from pathlib import Path

from harness import Record, Run, load_scenario, run_experiments

WARM_UP_S = 8
WINDOW_S = 10
SAMPLED_NODE_COUNT = 12
TOPOLOGIES = {
    10: {"venues": 1, "regions": 2, "gateways_per_region": 2, "edges_per_region": 2},
    100: {"venues": 5, "regions": 3, "gateways_per_region": 2, "edges_per_region": 28},
    1000: {"venues": 17, "regions": 3, "gateways_per_region": 4, "edges_per_region": 318},
}


def read_counters(node: Record) -> Record:
    with urllib.request.urlopen(node["admin_url"].rstrip("/") + "/status", timeout=10) as response:
        udp = json.load(response)["udp"]
    process = Path(f"/proc/{node['pid']}")
    memory = dict(line.split()[:2] for line in (process / "smaps_rollup").read_text().splitlines()[1:])
    return {
        "time_s": time.monotonic(),
        "cpu_s": sum(int(path.read_text().split()[0]) for path in process.glob("task/*/schedstat")) / 1e9,
        "bytes": udp["sent_bytes"],
        "datagrams": udp["sent_datagrams"],
        "private_mb": int(memory["Anonymous:"]) / 1000,
    }


def summarize_nodes(case: str, samples: list[tuple[Record, Record]]) -> Record:
    def get_mean_rate(key: str) -> float:
        rates = [(end[key] - start[key]) / (end["time_s"] - start["time_s"]) for start, end in samples]
        return float(statistics.mean(rates))

    return {
        "case": case,
        "sent_kbit_per_s": get_mean_rate("bytes") / 125,
        "sent_datagrams_per_s": get_mean_rate("datagrams"),
        "cpu_percent": get_mean_rate("cpu_s") * 100,
        "private_mb": statistics.mean(end["private_mb"] for _, end in samples),
    }


def measure_roles(label: str, scenario: Record, roles: list[str]) -> list[Record]:
    """Runs `scenario` without its events, and returns the mean cost of a node of each of `roles`."""
    scenario = {**scenario, "events": [], "duration_s": 10 * (WARM_UP_S + WINDOW_S)}
    with Run() as run:
        lab = run.start_process("feedrelay-lab", "run", run.write_scenario(scenario), "--work-dir", run.directory)
        while not (run.directory / "nodes.json").exists():
            assert lab.poll() is None, "feedrelay-lab has failed"
            time.sleep(0.1)
        nodes = json.loads((run.directory / "nodes.json").read_text())
        groups = {
            role: [node for node in nodes if node["name"].startswith(role)][:SAMPLED_NODE_COUNT] for role in roles
        }
        time.sleep(WARM_UP_S)
        starts = {role: [read_counters(node) for node in group] for role, group in groups.items()}
        time.sleep(WINDOW_S)
        ends = {role: [read_counters(node) for node in group] for role, group in groups.items()}
    return [summarize_nodes(f"{role}, {label}", list(zip(starts[role], ends[role]))) for role in roles]


def measure_idle_network(node_count: int) -> list[Record]:
    scenario = load_scenario(
        "thousand-nodes",
        topology={**TOPOLOGIES[node_count], "archives": 0},
        feeds={"count": 1},
        subscribers={"rights_holders": 1, "subscriptions": 0},
    )
    return measure_roles(f"{node_count} nodes", scenario, ["edge", "gateway", "ingest"])


def measure_loaded_edge() -> list[Record]:
    """Two edges of one region share the subscriptions, so each is the standby of the other's."""
    records = []
    for mbps, feed_count, subscription_count in [(27.5, 2, 40), (27.5, 2, 300), (27.5, 16, 300), (2.75, 2, 1000)]:
        scenario = load_scenario(
            "edge-density",
            topology={"venues": 2},
            feeds={"count": feed_count, "bitrate_mbps": mbps},
            access_links={"loss_percent": 1},
            subscribers={"subscriptions": subscription_count, "zipf_exponent": 0},
        )
        label = f"{subscription_count} subscriptions of {feed_count} feeds at {mbps} Mbit/s"
        records += measure_roles(label, scenario, ["edge", "gateway"])
    return records


if __name__ == "__main__":
    run_experiments(
        __doc__,
        {
            "idle-10": lambda: measure_idle_network(10),
            "idle-100": lambda: measure_idle_network(100),
            "idle-1000": lambda: measure_idle_network(1000),
            "loaded-edge": measure_loaded_edge,
        },
    )

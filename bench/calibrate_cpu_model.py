#!/usr/bin/env python3
"""Compares the simulator's CPU time per role with that of real processes, and fits the costs of its CPU model."""

import argparse
import itertools
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy

ROLES = ["ingest", "gateway", "edge", "archive"]
# Feeds, Mbit/s of each, subscriptions and seconds. Each workload emphasizes another operation.
WORKLOADS = [(2, 0.5, 8, 12), (8, 27, 8, 12), (2, 27, 160, 12), (8, 1, 400, 12), (2, 0.5, 600, 3), (8, 10, 200, 12)]
SCENARIO = """name = "calibration"
duration_s = {duration_s}
feeds = {{count = {feed_count}, bitrate_mbps = {bitrate_mbps}, keyframe_ratio = 8}}
paths = [{{rtt_ms = 148, jitter_ms = 3, loss_percent = 0.5}}, {{rtt_ms = 155, jitter_ms = 5, loss_percent = 1.5}}]
venue_links = {{rtt_ms = 10, jitter_ms = 1, loss_percent = 0.3}}
access_links = {{rtt_ms = [5, 40], jitter_ms = 2, loss_percent = 1}}
subscribers = {{subscriptions = {subscription_count}}}
[topology]
venues = 2
ingests_per_venue = 2
regions = 2
gateways_per_region = 2
edges_per_region = 2
archives = 2
"""


def execute_scenario(lab: Path, mode: str, scenario: Path) -> Any:
    report = scenario.with_suffix(".json")
    subprocess.run([lab, mode, scenario, "--report", report], capture_output=True, check=False)
    return json.loads(report.read_text())


def fit_costs(counts: Any, cpu_seconds: Any) -> Any:
    """Least squares of the relative errors, without negative costs."""
    rows = counts / cpu_seconds[:, None]
    candidates = []
    for mask in itertools.product([0, 1], repeat=counts.shape[1]):
        costs = numpy.linalg.lstsq(rows * mask, numpy.ones(len(rows)), rcond=None)[0] * mask
        if costs.min() >= 0:
            candidates.append(costs)
    return min(candidates, key=lambda costs: float(numpy.linalg.norm(rows @ costs - 1)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", type=Path, default=Path("build/release/bin/feedrelay-lab"))
    lab = parser.parse_args().lab
    pairs = []
    with tempfile.TemporaryDirectory() as directory:
        for index, workload in enumerate(WORKLOADS):
            scenario = Path(directory) / f"{index}.toml"
            keys = ["feed_count", "bitrate_mbps", "subscription_count", "duration_s"]
            scenario.write_text(SCENARIO.format(**dict(zip(keys, workload))))
            pairs.append((execute_scenario(lab, "run", scenario), execute_scenario(lab, "simulate", scenario)))
    for role in ROLES:
        operations = [simulated["simulation"]["cpu_operations"][role] for _, simulated in pairs]
        for workload, (real, simulated), counts in zip(WORKLOADS, pairs, operations):
            seconds = real["cpu_seconds"][role], simulated["cpu_seconds"][role]
            print(f"{role} {workload}: run {seconds[0]:.3f} s, simulate {seconds[1]:.3f} s, {counts}")
        costs = fit_costs(
            numpy.array([list(counts.values()) for counts in operations], dtype=float),
            numpy.array([real["cpu_seconds"][role] for real, _ in pairs]),
        )
        print(f"{role}, fitted ns:", {name: round(cost * 1e9) for name, cost in zip(operations[0], costs)})


if __name__ == "__main__":
    main()

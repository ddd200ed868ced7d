#!/usr/bin/env python3
"""Plots the packets on time against the offered load of a region's edges, in the simulator, for several lab binaries.

The capacity is the same at every load, and the edges are not told about it. It is imposed either before most
subscriptions are requested (surge) or after all have been admitted (capacity loss).
"""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib.figure  # type: ignore[import]

LOAD_PERCENTS = [50, 75, 100, 125, 150, 200, 250, 300]
RESOURCES = ["CPU", "uplink"]
LIMIT_TIMES_S = {"surge": 4, "capacity loss": 16}
EDGE_COUNT = 2
CAPACITY_COUNT = 60  # Subscriptions.
OLDEST_COUNT = 24  # These are requested at time zero, and the others from 6 s to 10 s.
BITRATE_MBPS = 1.5
PACKETS_PER_SECOND = BITRATE_MBPS * 1e6 / 8 / 1316
DURATION_S = 36
MEASURED_SECONDS = slice(26, 36)
SCENARIO = f"""name = "overload-curve"
duration_s = {DURATION_S}
feeds = {{count = 1, bitrate_mbps = {BITRATE_MBPS}, keyframe_ratio = 8}}
venue_links = {{rtt_ms = 10, loss_percent = 0.3}}
access_links = {{rtt_ms = [5, 40], jitter_ms = 2, loss_percent = 1}}
subscribers = {{subscriptions = {OLDEST_COUNT}}}
[topology]
venues = 1
ingests_per_venue = 2
regions = 1
gateways_per_region = 2
edges_per_region = {EDGE_COUNT}
media_cost_factor = 100
"""


@dataclass(frozen=True)
class Point:
    on_time_percent: float  # Of the capacity.
    oldest_owed_count: int
    oldest_lost_count: int  # Missed or suspended.


def simulate_scenario(lab: Path, text: str, seed: int) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        scenario, report = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario.write_text(text)
        command = [str(lab), "simulate", str(scenario), "--jobs", "1", "--seed", str(seed), "--report", str(report)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode not in (0, 1) or not report.read_text():
            raise RuntimeError(f"{lab} exited with status {result.returncode}: {result.stderr}")
        return json.loads(report.read_text())


class Contender:
    """A lab binary, with the CPU time and the bytes that it needs without any limit."""

    def __init__(self, lab: Path) -> None:
        self.lab = lab
        texts = {
            count: SCENARIO.replace(f"subscriptions = {OLDEST_COUNT}", f"subscriptions = {count}")
            for count in {OLDEST_COUNT, *(CAPACITY_COUNT * percent // 100 for percent in LOAD_PERCENTS)}
        }
        reports = {count: simulate_scenario(lab, text, 0) for count, text in texts.items()}
        self.cpu_seconds = {count: report["cpu_seconds"]["edge"] for count, report in reports.items()}
        self.access_overhead = reports[CAPACITY_COUNT]["access_overhead"]

    def measure_point(self, reference: "Contender", resource: str, case: str, load_percent: int, seed: int) -> Point:
        """The capacity is what `reference` needs for CAPACITY_COUNT subscriptions."""
        count = CAPACITY_COUNT * load_percent // 100
        if resource == "CPU":
            used_seconds = self.cpu_seconds[OLDEST_COUNT if case == "surge" else count]
            limit = f'action = "throttle_cpu"\npercent = {100 * reference.cpu_seconds[CAPACITY_COUNT] / used_seconds}'
        else:
            rate_mbps = CAPACITY_COUNT * BITRATE_MBPS * reference.access_overhead / EDGE_COUNT
            limit = f'action = "impair"\ndirection = "forward"\nhost_rate_mbps = {rate_mbps}'
        text = SCENARIO + f'[[events]]\nat_s = 6\naction = "join"\ncount = {count - OLDEST_COUNT}\nover_s = 4\n'
        text += f'[[events]]\nat_s = {LIMIT_TIMES_S[case]}\ntarget = "edge:*:*"\n{limit}\n'
        report = simulate_scenario(self.lab, text, seed)
        counts = (report["on_time_by_second"] + [0] * DURATION_S)[MEASURED_SECONDS]
        oldest = report["initial_subscriptions"]
        on_time_percent = 100 * statistics.mean(counts) / (CAPACITY_COUNT * PACKETS_PER_SECOND)
        return Point(on_time_percent, oldest["owed"], oldest["owed"] - oldest["on_time"])


def write_plot(curves: dict[tuple[str, str, str], list[list[Point]]], path: Path) -> None:
    """Each line joins the means over the seeds, within a band from the worst to the best."""
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "feedrelay"})
    figure = matplotlib.figure.Figure(figsize=(9, 6.5), layout="constrained")
    panels = list(itertools.product(RESOURCES, LIMIT_TIMES_S))
    axes_by_panel = dict(zip(panels, figure.subplots(2, 2, sharex=True, sharey=True).flat))
    for (name, resource, case), points in curves.items():
        axes = axes_by_panel[resource, case]
        percents = [[point.on_time_percent for point in seeds] for seeds in points]
        axes.plot(LOAD_PERCENTS, [statistics.mean(values) for values in percents], marker="o", label=name)
        axes.fill_between(LOAD_PERCENTS, [min(row) for row in percents], [max(row) for row in percents], alpha=0.2)
        axes.set(title=f"{resource}, {case}", ylim=(0, 120))
        axes.grid(True, alpha=0.3)
    axes_by_panel[panels[0]].legend()
    figure.supxlabel("Offered load (% of capacity)")
    figure.supylabel("Packets on time (% of capacity)")
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("labs", nargs="+", metavar="NAME=LAB", help="the first one defines the capacity")
    parser.add_argument("--output", type=Path, default=Path("build/on-time-against-load.svg"))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    if not all("=" in text for text in arguments.labs):
        parser.error("each lab must have the form NAME=PATH")
    paths = {name: Path(path) for name, path in (text.split("=", 1) for text in arguments.labs)}
    curves = {}
    with ThreadPoolExecutor(arguments.jobs) as pool:
        contenders = dict(zip(paths, pool.map(Contender, paths.values())))
        reference = next(iter(contenders.values()))
        for resource, case, (name, contender) in itertools.product(RESOURCES, LIMIT_TIMES_S, contenders.items()):
            futures = [
                [
                    pool.submit(contender.measure_point, reference, resource, case, load, seed)
                    for seed in range(arguments.seeds)
                ]
                for load in LOAD_PERCENTS
            ]
            curves[name, resource, case] = [[future.result() for future in seeds] for seeds in futures]
            for load, points in zip(LOAD_PERCENTS, curves[name, resource, case]):
                percents = [point.on_time_percent for point in points]
                lost_count = sum(point.oldest_lost_count for point in points)
                owed_count = sum(point.oldest_owed_count for point in points)
                print(
                    f"{name}, {resource}, {case}, load {load}%: {min(percents):.0f} to {max(percents):.0f}% on time;"
                    f" the oldest subscriptions lost {lost_count} of {owed_count} packets",
                    flush=True,
                )
    write_plot(curves, arguments.output)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Simulates generated scenarios of a family, and prints those that fail. journal/lab-rules.md lists the families."""
import argparse
import json
import math
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

import generate_faults
import venue_families
from path_health import IP_BYTES_PER_PAYLOAD_BYTE, Table

PATHS: list[Table] = [
    dict(rtt_ms=148, jitter_ms=3, loss_percent=0.5, loss_burst_packets=2),
    dict(rtt_ms=155, jitter_ms=5, loss_percent=1.5, loss_burst_packets=5, reorder_percent=0.5),
    dict(rtt_ms=170, jitter_ms=8, loss_percent=3, loss_burst_packets=10, reorder_percent=1, duplicate_percent=0.5),
    dict(rtt_ms=190, jitter_ms=3, loss_percent=3, loss_burst_packets=8),
]
IMPAIRMENTS: list[Table] = [
    dict(loss_percent=10),
    dict(loss_percent=25),
    dict(loss_percent=50),
    dict(loss_percent=30, loss_burst_packets=40),
    dict(loss_percent=90),
    dict(mtu_bytes=1000),
    dict(mtu_bytes=1280),
    dict(jitter_ms=200),
    dict(rtt_ms=600),
    dict(rtt_ms=3000),
    dict(reorder_percent=30, duplicate_percent=20),
]


def select_link_fault(seed: int, choked_rates_mbps: list[float]) -> Table:
    """Consecutive seeds take the faults in turn."""
    faults: list[Table] = [dict(action="impair", **keys) for keys in IMPAIRMENTS]
    faults += [dict(action="flap", period_ms=period) for period in (100, 300, 700, 1500)]
    faults += [dict(action="cut", direction=direction) for direction in ("forward", "reverse")]
    faults += [
        dict(action="impair", rate_mbps=rate, queue_ms=queue) for rate in choked_rates_mbps for queue in (50, 800)
    ]
    return faults[seed % len(faults)]


def make_single_region(edge_count: int) -> Table:
    return dict(venues=1, ingests_per_venue=1, regions=1, gateways_per_region=2, edges_per_region=edge_count)


def generate_failed_edges(seed: int) -> Table:
    rng = random.Random(seed)

    def draw_time(minimum: float, maximum: float) -> float:
        return round(rng.uniform(minimum, maximum), 3)

    delay_s = rng.choice([1, 1.5, 2.5, 2.5, 2.5, 4])
    edge_count = rng.choice([2, 3, 3, 4, 6, 12, 20])
    time_s = 6.0
    events: list[Table] = []
    if rng.random() < 0.75:
        action, target = rng.choice(
            [("cut", "access:*"), ("cut", "access:*"), ("cut", "edge:0:*"), ("pause", "edge:0:*")]
        )
        duration_s = rng.choice([draw_time(0.3, 2), draw_time(2, 8), draw_time(8, 24)])
        events.append(dict(at_s=time_s, action=action, target=target, duration_s=duration_s, gaps_allowed=True))
        time_s += duration_s + (2 if action == "pause" else 0)
    time_s += draw_time(0, 1)
    for index in rng.sample(range(edge_count), rng.choice([edge_count - 1, rng.randint(1, edge_count - 1)])):
        failure_time_s = draw_time(time_s, time_s + delay_s * rng.choice([0.1, 1]))
        events.append(dict(at_s=failure_time_s, action=rng.choice(["kill", "pause", "cut"]), target=f"edge:0:{index}"))
    return dict(
        duration_s=math.ceil(time_s + delay_s + 3),
        delay_ms=int(delay_s * 1000),
        topology=make_single_region(edge_count),
        feeds=dict(count=1, bitrate_mbps=rng.choice([0.5, 0.5, 3, 3, 8]), gop_ms=1000, keyframe_ratio=8),
        venue_links=dict(rtt_ms=4),
        access_links=dict(rtt_ms=rng.choice([5, 20, 40, 80, 120]), jitter_ms=2, loss_percent=rng.choice([0, 1, 3, 5])),
        subscribers=dict(rights_holders=6, subscriptions=8),
        events=sorted(events, key=lambda event: float(event["at_s"])),
    )


def generate_impaired_edges(seed: int) -> Table:
    rng = random.Random(seed)
    bitrate = rng.choice([0.5, 3, 3, 12])
    edge_count = rng.choice([4, 6, 8, 12])
    fault = select_link_fault(seed, [0.5 * bitrate, 1.5 * bitrate])
    event = dict(at_s=round(rng.uniform(5, 6), 3), duration_s=5, target="edge:0:50%", **fault)
    return dict(
        duration_s=12,
        topology=make_single_region(edge_count),
        feeds=dict(count=rng.choice([1, 3]), bitrate_mbps=bitrate, gop_ms=1000, keyframe_ratio=8),
        venue_links=dict(rtt_ms=rng.choice([10, 170]), loss_percent=1),
        access_links=dict(rtt_ms=[5, 60], jitter_ms=2, loss_percent=rng.choice([0.2, 3])),
        subscribers=dict(rights_holders=6, subscriptions=24),
        events=[event],
    )


def generate_impaired_backbone(seed: int) -> Table:
    rng = random.Random(seed)
    bitrate = rng.choice([0.5, 1.5, 1.5, 4])
    gateway_count = rng.choice([2, 2, 3, 4])
    target_sets: list[list[Table]] = [
        [dict(target="path:*", regions=[0, 1])],
        [dict(target="gateway:*:0")],
        [dict(target=f"gateway:1:{index}") for index in range(gateway_count - 1)],
        [dict(target="path:0"), dict(target="path:1")],
        [dict(target="ingest:*:0"), dict(target="edge:*:0")],
    ]
    time_s = round(rng.uniform(4, 5), 3)
    fault = select_link_fault(seed, [0.25 * bitrate, bitrate])
    events: list[Table] = [dict(at_s=time_s, duration_s=6, **target, **fault) for target in target_sets[seed % 5]]
    events.append(dict(at_s=3, action="join", count=24, over_s=5))
    return dict(
        duration_s=12,
        topology=dict(venues=3, ingests_per_venue=2, regions=3, gateways_per_region=gateway_count, edges_per_region=3),
        feeds=dict(count=6, bitrate_mbps=bitrate, gop_ms=[1000, 2000], keyframe_ratio=8),
        paths=PATHS[:3],
        venue_links=dict(rtt_ms=[4, 20], loss_percent=0.3),
        access_links=dict(rtt_ms=[5, 40], jitter_ms=2, loss_percent=rng.choice([0.2, 3])),
        subscribers=dict(rights_holders=6, subscriptions=18),
        events=events,
        expect=dict(min_admitted_percent=100),
    )


def generate_narrow_paths(seed: int) -> Table:
    rng = random.Random(seed)
    scenario = generate_impaired_backbone(seed * 5 + rng.choice([1, 1, 2, 4]))  # The target sets of relays.
    scenario["duration_s"] = 10
    scenario["feeds"].update(count=12, bitrate_mbps=5)
    scenario["subscribers"].update(subscriptions=45, zipf_exponent=0.3)
    # Any three paths carry at least 1.3 times the four feeds of a region.
    rate_mbps = round(4 * 5 * IP_BYTES_PER_PAYLOAD_BYTE * rng.choice([1.3, 1.3, 1.6]) / 3 + 0.5, 1)
    scenario["paths"] = [dict(path, rate_mbps=rate_mbps) for path in PATHS]
    events: list[Table] = [event for event in scenario["events"] if event["action"] != "join"]
    time_s = events[0]["at_s"]
    if rng.random() < 0.5:
        action = rng.choice(["kill", "pause"])
        events = [dict(at_s=time_s, duration_s=3, target=event["target"], action=action) for event in events]
    if rng.random() < 0.5:
        events.append(dict(at_s=2, action="cut", target="path:0"))
    if rng.random() < 0.4:
        events.append(dict(at_s=round(time_s + rng.uniform(-1.5, 2), 3), duration_s=0.4, action="cut", target="path:*"))
    return dict(scenario, events=events)


def generate_cpu_shortages(seed: int) -> Table:
    rng = random.Random(seed)
    delay_s = rng.choice([1.5, 2.5, 2.5, 2.5, 4])
    edge_count = rng.choice([1, 2, 2, 3])
    target = rng.choice(["edge:*:*", "edge:*:*", "edge:*:*", "gateway:*:*"])
    percent = rng.choice([40, 50, 60, 70, 80, 80, 90])
    # From a shortage that the delay absorbs to one that outlasts it several times.
    duration_s = round(min(delay_s / (1 - percent / 100) * rng.uniform(0.5, 2.5), 16), 3)
    events: list[Table] = [dict(at_s=9, action="throttle_cpu", target=target, percent=percent, duration_s=duration_s)]
    if edge_count > 1 and rng.random() < 0.2:
        events.append(dict(at_s=round(9 + rng.uniform(0, duration_s), 3), action="kill", target="edge:0:0"))
    return dict(
        duration_s=math.ceil(9 + duration_s + 3 * delay_s),
        delay_ms=int(delay_s * 1000),
        topology=make_single_region(edge_count) | dict(ingests_per_venue=2, media_cost_factor=rng.choice([30, 90])),
        feeds=dict(count=rng.choice([2, 3, 6]), bitrate_mbps=[1.2, 2.1], gop_ms=[1000, 2000], keyframe_ratio=8),
        venue_links=dict(rtt_ms=4),
        access_links=dict(rtt_ms=[5, 40], jitter_ms=2, loss_percent=rng.choice([0.3, 1, 1, 3])),
        subscribers=dict(rights_holders=30, subscriptions=20 * edge_count, zipf_exponent=1.0),
        events=[dict(at_s=2, action="join", count=20 * edge_count, over_s=3), *events],
        expect=dict(max_missed_packets=0, max_suspended_percent=100),
    )


FAMILIES: dict[str, Callable[[int], Table]] = {
    "failed-edges": generate_failed_edges,
    "impaired-edges": generate_impaired_edges,
    "impaired-backbone": generate_impaired_backbone,
    "narrow-paths": generate_narrow_paths,
    "takeovers": venue_families.generate_takeovers,
    "slow-uplinks": venue_families.generate_slow_uplinks,
    **{family: partial(generate_faults.generate_scenario, family) for family in generate_faults.FAMILIES},
}
# Many of their seeds fail, so they serve to compare two versions, and are not part of "all".
STRESS_FAMILIES: dict[str, Callable[[int], Table]] = {"cpu-shortages": generate_cpu_shortages}


def format_keys(table: Table) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def format_scenario(family: str, seed: int) -> str:
    scenario: Table = {"name": f"{family}-{seed}", "seed": seed, **(FAMILIES | STRESS_FAMILIES)[family](seed)}
    text = format_keys({key: value for key, value in scenario.items() if not isinstance(value, (dict, list))})
    for name, value in scenario.items():
        if isinstance(value, dict) and value:
            text += f"\n[{name}]\n{format_keys(value)}"
        elif isinstance(value, list):
            text += "".join(f"\n[[{name}]]\n{format_keys(table)}" for table in value)
    return text


def simulate_scenario(lab_path: Path, scenario_text: str) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(scenario_text)
        command = [str(lab_path), "simulate", str(scenario_path), "--jobs", "1", "--report", str(report_path)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode not in (0, 1):
            raise RuntimeError(f"{lab_path} exited with status {result.returncode}: {result.stderr}\n{scenario_text}")
        return json.loads(report_path.read_text())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", choices=["all", *FAMILIES, *STRESS_FAMILIES])
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=210, help="the number of seeds")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--lab", type=Path, default=Path(__file__).resolve().parent.parent / "build/release/bin/feedrelay-lab"
    )
    parser.add_argument("--print", action="store_true", help="only print the scenario of the first seed")
    parser.add_argument("--known-failures", type=Path, help="a file of FAMILY/SEED lines that are expected to fail")
    arguments = parser.parse_args()
    known_failures = arguments.known_failures.read_text().split() if arguments.known_failures else []
    families = FAMILIES if arguments.family == "all" else [arguments.family]
    cases = list(product(families, range(arguments.first, arguments.first + arguments.count)))
    if arguments.print:
        print(format_scenario(*cases[0]), end="")
        return 0

    failure_count = unexpected_count = missed_count = owed_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        reports = executor.map(partial(simulate_scenario, arguments.lab), (format_scenario(*case) for case in cases))
        for (family, seed), report in zip(cases, reports):
            missed_count += report["packets"]["missed"]
            owed_count += report["packets"]["owed"]
            if not report["passed"]:
                failure_count += 1
                print(f"{family} {seed}: {report['failures'][0]}", flush=True)
            if report["passed"] == (f"{family}/{seed}" in known_failures):
                unexpected_count += 1
                if report["passed"]:
                    print(f"{family} {seed}: passes; remove it from {arguments.known_failures}", flush=True)
    print(f"{failure_count} of {len(cases)} scenarios failed; {missed_count} of {owed_count} packets were missed")
    return 1 if unexpected_count else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Runs a lab scenario, and prints where the time of its threads goes in each phase, by role and by machine."""

import argparse
import json
import re
import subprocess
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cpu_profile import ACTIVITIES, CpuProfile, CpuSample
from thread_sampler import Machine, ThreadSampler, Usage

REPOSITORY = Path(__file__).resolve().parents[2]
SAMPLE_INTERVAL_S = 0.5
NODE_ROLES = ("ingest", "gateway", "edge", "archive")
ROLES = ("publisher", *NODE_ROLES, "subscribe", "load", "emulator", "lab")


@dataclass
class Phase:
    """From `begin_s` to `end_s` of the monotonic clock."""

    name: str
    begin_s: float
    end_s: float

    @property
    def duration_s(self) -> float:
        return self.end_s - self.begin_s


def list_phases(scenario: Any, launch_s: float, zero_s: float) -> list[Phase]:
    """The surge is the scenario's first join event, and the faults begin with the first other event after it."""
    starts = {"start-up": launch_s - zero_s, "steady": 0.0}
    events = scenario.get("events", [])
    if join := next((event for event in events if event["action"] == "join"), None):
        starts |= {"surge": join["at_s"], "peak": join["at_s"] + join.get("over_s", 0)}
    fault_times_s = [event["at_s"] for event in events if event["action"] != "join"]
    if later_times_s := [time_s for time_s in fault_times_s if time_s >= max(starts.values())]:
        starts["faults"] = min(later_times_s)
    ends = [*list(starts.values())[1:], scenario["duration_s"]]
    return [
        Phase(name, zero_s + begin, zero_s + end) for (name, begin), end in zip(starts.items(), ends) if end > begin
    ]


def sum_thread_usages(sampler: ThreadSampler, phase: Phase) -> dict[int, Usage]:
    usages: dict[int, Usage] = defaultdict(Usage)
    for sample in sampler.samples:
        overlap_s = min(sample.end_s, phase.end_s) - max(sample.begin_s, phase.begin_s)
        for thread_id, usage in sample.usages.items() if overlap_s > 0 else []:
            usages[thread_id].add_usage(usage, overlap_s / (sample.end_s - sample.begin_s))
    return usages


def format_quantiles(values: Iterable[float], precision: int) -> str:
    """The median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    return "/".join(f"{ordered[round(share * (len(ordered) - 1))]:.{precision}f}" for share in (0.5, 0.9, 1))


def print_result(report: Any) -> None:
    subscriptions, packets, lab = report["subscriptions"], report["packets"], report["lab"]
    print(f"## Result\n{'passed' if report['passed'] else 'FAILED'}: missed {packets['missed']} of {packets['owed']};")
    print(f"admitted {subscriptions['admitted']} of {subscriptions['requested']}, refused {subscriptions['refused']}")
    for name in ("answer_ms", "first_keyframe_ms", "release_error_ms"):
        print(name, "p50/p99/max", "/".join(f"{report[name][key]:.1f}" for key in ("p50", "p99", "max")))
    print("cpu_s", *(f"{role} {seconds:.0f}" for role, seconds in report["cpu_seconds"].items()))
    print(f"backbone {report['backbone_overhead']:.3f}, access {report['access_overhead']:.3f}", end=", ")
    print(f"stall {report['host_stall_max_ms']:.0f} ms, load lag {lab['load_thread_lag_max_ms']:.0f} ms")
    print(
        "load generator: datagrams in", lab["load_received_datagrams"], "batches", lab["load_received_batches"], end=" "
    )
    print("out", lab["load_sent_datagrams"])


def print_roles(sampler: ThreadSampler, phases: Sequence[Phase]) -> None:
    print("## Roles: cores in user space/in the kernel/waiting for a core/waiting for a disk")
    print("role", *(f"{phase.name}({phase.duration_s:.1f}s)" for phase in phases))
    rows: dict[str, list[Usage]] = {role: [Usage() for _ in phases] for role in (*ROLES, "all")}
    for index, phase in enumerate(phases):
        for thread_id, usage in sum_thread_usages(sampler, phase).items():
            for role in (sampler.machines[thread_id].role, "all"):
                rows[role][index].add_usage(usage, 1 / phase.duration_s)
    for role, usages in rows.items():
        cells = [f"{row.user_s:.1f}/{row.kernel_s:.1f}/{row.run_queue_s:.1f}/{row.disk_s:.1f}" for row in usages]
        if any(usage.cpu_s > 0 for usage in usages):
            print(role, *cells, f"{usages[-1].wake_up_count:.0f} wake-ups/s")


def print_machines(sampler: ThreadSampler, phases: Sequence[Phase]) -> None:
    print("## Machines: seconds until a node's busiest thread had done the phase's work, median/90%/last")
    for phase in phases[1:]:
        busiest: dict[Machine, Usage] = defaultdict(Usage)
        machine_cpu_s: dict[Machine, float] = defaultdict(float)
        for thread_id, usage in sum_thread_usages(sampler, phase).items():
            machine = sampler.machines[thread_id]
            busiest[machine] = max(busiest[machine], usage, key=get_runnable_time)
            machine_cpu_s[machine] += usage.cpu_s
        for label, roles in (("nodes", NODE_ROLES), ("edges", ("edge",)), ("load", ("load",))):
            machines = [machine for machine in busiest if machine.role in roles]
            last = max(machines, key=lambda machine: get_runnable_time(busiest[machine]))
            print(
                phase.name, label, format_quantiles((get_runnable_time(busiest[item]) for item in machines), 2), end=" "
            )
            print("CPU", format_quantiles((machine_cpu_s[item] for item in machines), 1), end=" ")
            print(f"last {last.name}: ran {busiest[last].cpu_s:.2f}, queued {busiest[last].run_queue_s:.2f}")
    ready_times_s = find_ready_times(sampler, phases[0])
    last = max(ready_times_s, key=ready_times_s.__getitem__)
    print(
        "start-up: 95% of a node's memory touched after", format_quantiles(ready_times_s.values(), 1), "last", last.name
    )


def get_runnable_time(usage: Usage) -> float:
    return usage.cpu_s + usage.run_queue_s


def find_ready_times(sampler: ThreadSampler, start_up: Phase) -> dict[Machine, float]:
    samples = [sample for sample in sampler.samples if sample.end_s <= start_up.end_s]
    return {
        machine: next(item.end_s for item in samples if item.rss_bytes.get(machine, 0) >= 0.95 * size)
        - start_up.begin_s
        for machine, size in samples[-1].rss_bytes.items()
        if machine.role in NODE_ROLES
    }


def print_profile(
    sampler: ThreadSampler, samples: Sequence[CpuSample], phases: Sequence[Phase], symbol_count: int
) -> None:
    """The symbols are those of the last phase."""
    groups: dict[tuple[str, str], list[CpuSample]] = defaultdict(list)
    for sample in samples:
        for phase in phases if sample.thread_id in sampler.machines else []:
            if phase.begin_s <= sample.time_s < phase.end_s:
                groups[sampler.machines[sample.thread_id].role, phase.name].append(sample)
    roles = [role for role in ROLES if groups[role, phases[-1].name]]
    print("## Activities: % of CPU time in", "/".join(ACTIVITIES))
    print("role", *(phase.name for phase in phases))
    for role in roles:
        counts = [Counter(sample.activity for sample in groups[role, phase.name]) for phase in phases]
        print(
            role, *("/".join(f"{100 * row[name] / max(1, row.total()):.0f}" for name in ACTIVITIES) for row in counts)
        )
    for role in roles if symbol_count > 0 else []:
        symbols = Counter(shorten_symbol(sample.symbol) for sample in groups[role, phases[-1].name])
        print(f"## Symbols of {role}: %")
        print(
            *(f"{name} {100 * count / symbols.total():.1f}" for name, count in symbols.most_common(symbol_count)),
            sep=", ",
        )


def shorten_symbol(symbol: str) -> str:
    return re.sub(r"feedrelay::|lab::|\(anonymous namespace\)::|std::", "", symbol)[:40]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to feedrelay-lab run.")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--perf", action="store_true", help="also divide the CPU time by activity; needs perf and root")
    parser.add_argument("--symbols", type=int, default=0, help="with --perf, list this many symbols per role")
    return parser.parse_known_args()


def main() -> None:
    arguments, lab_options = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        profile = CpuProfile(Path(directory, "perf.data")) if arguments.perf else None
        launch_s = time.monotonic()
        command = [arguments.bin_directory / "feedrelay-lab", "run", arguments.scenario, "--report", report_path]
        lab = subprocess.Popen([*command, *lab_options], stdout=subprocess.DEVNULL)
        sampler = ThreadSampler(lab.pid)
        while lab.poll() is None:
            time.sleep(SAMPLE_INTERVAL_S)
            sampler.take_sample()
        if profile:
            profile.stop_recording()
        if not report_path.exists():
            raise SystemExit(f"feedrelay-lab exited with status {lab.returncode} and wrote no report")
        report = json.loads(report_path.read_text())
        zero_s = report["lab"]["start_unix_time_s"] - time.time() + time.monotonic()
        phases = list_phases(tomllib.loads(arguments.scenario.read_text()), launch_s, zero_s)
        print_result(report)
        print("## Failures", *report["failures"], sep="\n")
        print_roles(sampler, phases)
        print_machines(sampler, phases)
        if profile:
            print_profile(sampler, list(profile.read_samples()), phases, arguments.symbols)


if __name__ == "__main__":
    main()

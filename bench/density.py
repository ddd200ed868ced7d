#!/usr/bin/env python3
"""Runs lab scenarios, each after the roofline, and prints one line of CPU figures per run."""

import argparse
import json
import re
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent


@dataclass
class Case:
    scenario: str
    # Maps a line of the scenario to its replacement.
    replacements: dict[str, str] = field(default_factory=dict)
    # Understood by both feedrelay-lab and udp_roofline.
    options: list[str] = field(default_factory=list)
    lab_options: list[str] = field(default_factory=list)


def create_payload_case(payload_bytes: str) -> Case:
    return Case(
        "edge-density",
        {
            "subscriptions = 3000": "subscriptions = 300",
            "keyframe_ratio = 8": f"keyframe_ratio = 8\npayload_bytes = {payload_bytes}",
        },
    )


CASES = {
    "no-gro": Case(
        "edge-density",
        {"subscriptions = 3000": "subscriptions = 1000"},
        ["--no-gro"],
        ["--edge-workers=6", "--load-threads=14"],
    ),
    "lossy": Case("edge-density", {"loss_percent = 0.1": "loss_percent = 3.0"}),
    "hot-feed": Case(
        "edge-density", {"count = 16": "count = 1", "bitrate_mbps = [20, 35]": "bitrate_mbps = [27.5, 27.5]"}
    ),
    "small-payloads": create_payload_case("188"),
    "mixed-payloads": create_payload_case("[188, 1316]"),
    "surge-9000": Case("peak-load", {"count = 6000": "count = 7500"}),
    **{path.stem: Case(path.stem) for path in sorted((REPOSITORY / "scenarios").glob("*.toml"))},
}


def create_scenario_text(case: Case, duration_s: float | None) -> str:
    """With `duration_s`, scales the times of the scenario's events too."""
    text = (REPOSITORY / "scenarios" / f"{case.scenario}.toml").read_text()
    for line, replacement in case.replacements.items():
        if f"\n{line}\n" not in text:
            raise ValueError(f"{case.scenario}.toml has no line {line!r}")
        text = text.replace(f"\n{line}\n", f"\n{replacement}\n")
    if duration_s is None:
        return text
    time_pattern = re.compile(r"^(\w+_s) = ([\d.]+)$", re.MULTILINE)
    factor = duration_s / float(time_pattern.findall(text)[0][1])
    return time_pattern.sub(lambda match: f"{match[1]} = {float(match[2]) * factor:.3f}", text)


def measure_roofline(bin_directory: Path, case: Case) -> float:
    output = subprocess.check_output([bin_directory / "udp_roofline", "--seconds", "1", *case.options])
    return float(json.loads(output)["subscriptions_per_core"])


def run_lab(bin_directory: Path, scenario_text: str, options: list[str]) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(scenario_text)
        command = [str(bin_directory / "feedrelay-lab"), "run", str(scenario_path), "--report", str(report_path)]
        process = subprocess.run(command + options, capture_output=True, text=True)
        if not report_path.exists():
            raise RuntimeError(f"feedrelay-lab wrote no report: {process.stderr}")
        return json.loads(report_path.read_text())


def format_report(report: Any, roofline: float) -> str:
    cpu_seconds = " ".join(f"{role}={seconds:.1f}" for role, seconds in report["cpu_seconds"].items())
    release_error = report["release_error_ms"]
    return (
        f"{'passed' if report['passed'] else 'FAILED'} roofline={roofline:.0f} "
        f"per_edge_core={report['subscriptions_per_edge_core']:.0f} "
        f"per_relay_core={report['subscriptions_per_relay_core']:.0f} "
        f"admitted={report['subscriptions']['admitted']} "
        f"owed={report['packets']['owed']} missed={report['packets']['missed']} "
        f"error_ms={release_error['p9999']:.1f}/{release_error['max']:.1f} "
        f"stall_ms={report['host_stall_max_ms']:.0f} lab_busy={report['lab']['load_thread_busy_max']:.2f} "
        f"cpu_s: {cpu_seconds}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seconds", type=float, help="shorten each scenario to this duration")
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    arguments = parser.parse_args()
    for name in arguments.cases:
        case = CASES[name]
        roofline = measure_roofline(arguments.bin_directory, case)
        report = run_lab(
            arguments.bin_directory, create_scenario_text(case, arguments.seconds), case.options + case.lab_options
        )
        print(f"{name}: {format_report(report, roofline)}", *report["failures"][:3], sep="\n  ", flush=True)


if __name__ == "__main__":
    main()

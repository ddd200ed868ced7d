#!/usr/bin/env python3
"""Runs a scenario on real processes, takes a third of the cores away for a while, and prints when it recovered.

Delivery has recovered after the last slot that any subscription missed. The exit status is 0 if that is
within two delays of the cores' return.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

# A node that is being restarted inherits its cores from the lab, and is found by a second pass.
SECOND_PASS_DELAY_S = 0.2


def list_threads(process_id: int) -> list[int]:
    """Includes the threads of all descendants."""
    thread_ids = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for task in Path(f"/proc/{process_id}/task").iterdir():
            thread_ids.append(int(task.name))
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for child_id in (task / "children").read_text().split():
                    thread_ids += list_threads(int(child_id))
    return thread_ids


def set_cores(process_id: int, cores: list[int]) -> None:
    for thread_id in list_threads(process_id):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread_id, cores)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--at-s", type=float, required=True, help="the scenario time at which the cores are taken")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--lab", default="build/release/bin/feedrelay-lab")
    arguments = parser.parse_args()
    delay_s = tomllib.loads(arguments.scenario.read_text()).get("delay_ms", 2500) / 1000
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory:
        report_path, work_directory = Path(directory, "report.json"), Path(directory, "work")
        command = [arguments.lab, "run", arguments.scenario, "--report", report_path, "--work-dir", work_directory]
        with subprocess.Popen(command, stdout=sys.stderr) as lab:
            while not (work_directory / "nodes.json").exists():
                if lab.poll() is not None:
                    parser.error(f"{arguments.lab} exited with status {lab.returncode} before the scenario started")
                time.sleep(0.01)
            time.sleep(arguments.at_s)
            set_cores(lab.pid, cores[: len(cores) * 2 // 3])
            time.sleep(arguments.duration_s)
            set_cores(lab.pid, cores)
            time.sleep(SECOND_PASS_DELAY_S)
            set_cores(lab.pid, cores)
        report = json.loads(report_path.read_text())
    packets, subscriptions = report["packets"], report["subscriptions"]
    last_missed_s = max((last_ms for _, last_ms in report["missed_slots_ms"]), default=0) / 1000
    recovery_s = max(0, last_missed_s - arguments.at_s - arguments.duration_s)
    print(
        f"{arguments.scenario.stem}: missed {packets['missed']} and suspended {packets['suspended']} of"
        f" {packets['owed']}; admitted {subscriptions['admitted']} of {subscriptions['requested']};"
        f" last missed slot {last_missed_s:.1f} s; recovered after {recovery_s:.1f} s"
    )
    return 0 if recovery_s <= 2 * delay_s else 1


if __name__ == "__main__":
    sys.exit(main())

"""Processes, scenarios and result files for the benchmarks in this directory. All traffic stays on loopback."""

import argparse
import contextlib
import itertools
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("FEEDRELAY_BIN_DIRECTORY", REPOSITORY / "build/release/bin"))
FEED_MBPS = 27.5

Record = dict[str, Any]
Process = subprocess.Popen[str]
AnyRun = TypeVar("AnyRun", bound="Run")
# Runs one round of every contender, and returns a record for each.
Experiment = Callable[[], list[Record]]

HOST = f"127.200.{os.getpid() % 250 + 1}.{os.getpid() // 250 % 250 + 1}"
ports = itertools.count(20000, 2)


def allocate_address() -> str:
    """Returns IP:PORT, with an even port, on a loopback address that belongs to this process."""
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
            probe.bind((HOST, next(ports)))
            return f"{HOST}:{probe.getsockname()[1]}"


def load_scenario(name: str, **changes: Any) -> Record:
    """Returns scenarios/NAME.toml without its expectations. A table in `changes` updates the scenario's table."""
    scenario = tomllib.loads((REPOSITORY / "scenarios" / f"{name}.toml").read_text())
    del scenario["expect"]
    for key, value in changes.items():
        scenario[key] = {**scenario.get(key, {}), **value} if isinstance(value, dict) else value
    return scenario


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"
    return "[" + ", ".join(map(format_toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def sleep_until(monotonic_s: float) -> None:
    time.sleep(max(0.0, monotonic_s - time.monotonic()))


def read_cpu_seconds(process: Process) -> float:
    """User plus system time of all threads, including those of a RIST worker."""
    workers = subprocess.run(["pgrep", "--parent", str(process.pid)], capture_output=True, text=True).stdout.split()
    paths = [path for pid in [process.pid, *workers] for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def stop_and_read_report(process: Process) -> Record:
    process.terminate()
    return dict(json.loads(process.communicate(timeout=30)[0].splitlines()[-1]))


@dataclass
class Stream:
    """The schedule of test_stream.h."""

    start_s: float
    duration_s: float
    mbps: float = FEED_MBPS
    warm_up_s: float = 3

    def get_arguments(self) -> list[object]:
        return [
            "--start",
            self.start_s,
            "--duration",
            self.duration_s,
            "--mbps",
            self.mbps,
            "--warm-up",
            self.warm_up_s,
        ]

    def measure_cores(self, processes: Sequence[Process], delay_s: float) -> list[float]:
        """Returns the cores that each process uses while the stream both enters the network and leaves it."""
        sleep_until(self.start_s + self.warm_up_s + delay_s)
        start_s, start_cpu_seconds = time.monotonic(), [read_cpu_seconds(process) for process in processes]
        sleep_until(self.start_s + self.duration_s)
        elapsed_s = time.monotonic() - start_s
        return [(read_cpu_seconds(process) - cpu) / elapsed_s for process, cpu in zip(processes, start_cpu_seconds)]

    def wait_for_end(self, delay_s: float) -> None:
        sleep_until(self.start_s + self.duration_s + delay_s + 1.5)


class Run:
    """A temporary directory, and processes that are ended with the `with` block."""

    def __init__(self) -> None:
        self.stack = contextlib.ExitStack()
        self.directory = Path(self.stack.enter_context(tempfile.TemporaryDirectory(prefix="feedrelay-bench-")))

    def __enter__(self: AnyRun) -> AnyRun:
        return self

    def __exit__(self, *_: object) -> None:
        self.stack.close()

    def start_process(self, program: str, *arguments: object, stdin: Any = None) -> Process:
        command = [str(BIN_DIRECTORY / program), *map(str, arguments)]
        process = self.stack.enter_context(subprocess.Popen(command, stdin=stdin, stdout=subprocess.PIPE, text=True))
        self.stack.callback(process.terminate)
        return process

    def write_scenario(self, scenario: Record) -> Path:
        path = self.directory / "scenario.toml"
        path.write_text("".join(f"{key} = {format_toml(value)}\n" for key, value in scenario.items()))
        return path

    def start_emulator(self, scenario: Record, forwardings: Sequence[str]) -> Process:
        options = [f"--forward={forwarding}" for forwarding in forwardings]
        emulator = self.start_process("feedrelay-lab", "emulate", self.write_scenario(scenario), *options)
        assert emulator.stdout and json.loads(emulator.stdout.readline())["event"] == "ready"
        return emulator

    def start_network(self, feed_mbps: float) -> None:
        """Starts a lab network with clean links and one external feed, which start_client uses."""
        feed = {"name": "probe", "venue": 0, "bitrate_mbps": feed_mbps}
        scenario = load_scenario(
            "edge-density",
            duration_s=600,
            topology={"venues": 1},
            feeds={"count": 1, "bitrate_mbps": 0.1},
            external_feeds=[feed],
            venue_links={"loss_percent": 0},
            subscribers={"rights_holders": 1, "subscriptions": 1},
        )
        self.start_lab(scenario)

    def start_lab(self, scenario: Record, *options: object) -> Process:
        """Returns at the scenario's time zero."""
        lab = self.start_process(
            "feedrelay-lab", "run", self.write_scenario(scenario), "--work-dir", self.directory / "lab", *options
        )
        while not (self.directory / "lab/nodes.json").exists():
            assert lab.poll() is None, "feedrelay-lab has failed"
            time.sleep(0.1)
        return lab

    def start_client(self, command: str, url: object, *options: object, stdin: Any = None, region: int = 0) -> Process:
        profile, url_option = ("venue-0", "--input") if command == "publish" else (f"region-{region}", "--output")
        arguments = ["--profile", self.directory / f"lab/profiles/{profile}.toml", "--feed", "probe", url_option, url]
        return self.start_process("feedrelay", command, *arguments, "--log-level", "warning", *options, stdin=stdin)


def run_lab(scenario: Record) -> Record:
    """Returns the report, whether or not the run passed."""
    with Run() as run:
        path = run.directory / "report.json"
        run.start_process("feedrelay-lab", "run", run.write_scenario(scenario), "--report", path).communicate()
        return dict(json.loads(path.read_text()))


def format_values(values: Sequence[Any]) -> str:
    """The median and the range of measurements, or each round's count."""
    if all(isinstance(value, int) for value in values):
        return ", ".join(f"{value:,}" for value in values)
    low, median, high = (f"{value:.4g}" for value in (min(values), statistics.median(values), max(values)))
    return median if low == high else f"{median} ({low} to {high})"


def format_table(records: Sequence[Record]) -> Iterator[str]:
    """Yields the lines of a Markdown table with one row for each case."""
    columns = list(dict.fromkeys(key for record in records for key in record if key not in ("experiment", "case")))
    yield "| case | " + " | ".join(columns) + " |"
    yield "|---" * (len(columns) + 1) + "|"
    for case in dict.fromkeys(record["case"] for record in records):
        rounds = [record for record in records if record["case"] == case]
        cells = [format_values([record[key] for record in rounds if key in record]) for key in columns]
        yield f"| {case} | " + " | ".join(cells) + " |"


def run_experiments(description: str, experiments: Mapping[str, Experiment]) -> tuple[Path, list[Record]]:
    """Runs the rounds that the command line asks for and prints tables. Returns the result file and its records."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--rounds", type=int, default=3, help="default: 3; 0 only reports")
    parser.add_argument("--only", choices=experiments, action="append", help="default: all experiments")
    parser.add_argument("--results", type=Path, help="add to this JSON Lines file; default: a new one in build/")
    arguments = parser.parse_args()
    path: Path = arguments.results or REPOSITORY / "build" / time.strftime("benchmark-%Y%m%d-%H%M%S.jsonl")
    for name, _ in itertools.product(arguments.only or experiments, range(arguments.rounds)):
        load = os.getloadavg()[0]
        lines = [json.dumps({"experiment": name, **record, "host_load": load}) + "\n" for record in experiments[name]()]
        with path.open("a") as file:
            file.writelines(lines)
    records = [json.loads(line) for line in path.read_text().splitlines()]
    for name in dict.fromkeys(record["experiment"] for record in records):
        print(f"\n## {name}\n", *format_table([record for record in records if record["experiment"] == name]), sep="\n")
    print(f"\nThe records are in {path}")
    return path, records

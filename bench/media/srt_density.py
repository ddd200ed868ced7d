#!/usr/bin/python3
"""SRT streams per core with AES-128 and 3% loss: an edge, and libsrt in `feedrelay subscribe`.

The sender has the first core of this process to itself. LD_LIBRARY_PATH selects another libsrt.
"""

import json
import os
import re
import subprocess
import time
from pathlib import Path

from harness import BIN_DIRECTORY, FEED_MBPS, HOST, Process, Record, Run, Stream, allocate_address, run_experiments

DELAY_S = 2.5
SENDER_CORE, *OTHER_CORES = sorted(os.sched_getaffinity(0))
CALLER_COUNT = int(os.environ.get("SRT_CALLER_COUNT", 100))
LIBSRT_CALLER_COUNT = 8  # The limit of one output.
SURGE_CALLER_COUNT = 1000


def run_feedrelay(*arguments: object) -> None:
    subprocess.run([BIN_DIRECTORY / "feedrelay", *map(str, arguments)], check=True, capture_output=True)


def pin_to_sender_core(process: Process) -> None:
    for task in Path(f"/proc/{process.pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), {SENDER_CORE})


class SrtRun(Run):
    """The example network without its archives and its second edge, and a publisher."""

    def start_nodes(self, mbps: float) -> None:
        self.config = self.directory / "network.toml"
        run_feedrelay("init", self.directory)
        text = self.config.read_text().replace("127.0.0.1", HOST).replace("bitrate_mbps = 35", f"bitrate_mbps = {mbps}")
        text = re.sub(r'\[\[nodes\]\]\nname = "(edge-2|archive-\w+)"\n(.+\n)+', "", text)
        self.srt_address = allocate_address()
        self.config.write_text(
            text.replace('"edge-1"\n', f'"edge-1"\nworkers = 1\nsrt_address = "{self.srt_address}"\n')
        )
        for name in ["ingest-1", "gateway-east", "gateway-west", "edge-1"]:
            self.edge = self.start_feedrelay("relay", "--config", self.config, "--node", name)
        self.input_url = f"udp://{allocate_address()}"
        options = ["--profile", self.grant("venue", "--venue", "stadium"), "--input", self.input_url]
        self.start_feedrelay("publish", "--feed", "feed-0", "--spool-dir", self.directory / "spool", *options)
        time.sleep(1)

    def start_feedrelay(self, *arguments: object) -> Process:
        process = self.start_process("feedrelay", *arguments, "--log-level", "error")
        self.stack.callback(process.kill)
        return process

    def grant(self, name: str, *options: str) -> Path:
        run_feedrelay("grant", "--config", self.config, "--name", name, "--output", self.directory / name, *options)
        return self.directory / name

    def grant_caller_options(self) -> list[str]:
        url = self.grant("holder", "--srt", "--region", "west", "--feeds", "*").read_text().strip()
        passphrase, stream_id = re.findall("passphrase=(.*)&streamid=(.*)", url.replace("FEED", "feed-0"))[0]
        return [self.srt_address, "--passphrase", passphrase, "--stream-id", stream_id]

    def start_callers(self, stream: Stream, count: int, *options: object) -> Process:
        return self.start_process("srt_callers", *options, "--count", count, *stream.get_arguments())


def read_totals(callers: Process) -> Record:
    callers.terminate()
    reports = [json.loads(line) for line in callers.communicate(timeout=30)[0].splitlines()]
    totals = {key: sum(report[key] for report in reports) for key in ["owed", "missed", "corrupt"]}
    return {**totals, "max_delay_ms": max(report["delay_ms"] for report in reports)}


def measure_sender(case: str, count: int, *options: str) -> Record:
    with SrtRun() as run:
        run.start_nodes(FEED_MBPS)
        if case == "libsrt":
            address, passphrase = allocate_address(), "benchmark-passphrase"
            output = f"srt://{address}?mode=listener&latency=750&passphrase={passphrase}"
            profile = run.grant("holder", "--region", "west", "--feeds", "*")
            sender = run.start_feedrelay("subscribe", "--profile", profile, "--feed", "feed-0", "--output", output)
            caller_options = [address, "--passphrase", passphrase]
        else:
            sender, caller_options = run.edge, run.grant_caller_options()
        time.sleep(1)
        stream = Stream(time.monotonic(), 18, warm_up_s=8)
        run.start_process("stream_probe", "send", run.input_url, *stream.get_arguments())
        callers = run.start_callers(stream, count, *caller_options, *options, "--join", 4)
        time.sleep(5)
        pin_to_sender_core(sender)
        [cores] = stream.measure_cores([sender], DELAY_S)
        stream.wait_for_end(DELAY_S)
        return {"case": case, "callers": count, "streams_per_core": count / cores, **read_totals(callers)}


def measure_density() -> list[Record]:
    return [
        measure_sender("edge", CALLER_COUNT),
        measure_sender("edge, callers with GRO", CALLER_COUNT, "--gro"),
        measure_sender("libsrt", LIBSRT_CALLER_COUNT),
    ]


def measure_surge() -> list[Record]:
    """Slow streams, so that one core can serve them all."""
    with SrtRun() as run:
        run.start_nodes(0.5)
        options = run.grant_caller_options()
        pin_to_sender_core(run.edge)
        stream = Stream(time.monotonic(), 18, mbps=0.5)
        run.start_process("stream_probe", "send", run.input_url, *stream.get_arguments())
        existing = run.start_callers(stream, 20, *options, "--join", 0.5)
        time.sleep(6)
        new = run.start_callers(Stream(stream.start_s, 18, mbps=0.5, warm_up_s=14), SURGE_CALLER_COUNT, *options)
        stream.wait_for_end(DELAY_S)
        return [{"case": "existing", **read_totals(existing)}, {"case": "new, from 8 s on", **read_totals(new)}]


if __name__ == "__main__":
    os.sched_setaffinity(0, OTHER_CORES)
    run_experiments(__doc__, {"density": measure_density, "surge": measure_surge})

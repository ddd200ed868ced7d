"""Records all cores with perf, and classifies each sample by what its thread was doing."""

import re
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ACTIVITIES = ("own code", "cryptography", "send", "receive", "other kernel")
# A kernel that enters a system call by a tail call leaves only the inner function in the call chain.
SEND_CALLS = re.compile(r"_sys_(send|splice|vmsplice)")
RECEIVE_CALLS = re.compile(r"_sys_recv")
CRYPTOGRAPHY_LIBRARIES = re.compile(r"libcrypto|libssl|libIPSec", re.IGNORECASE)
FRAME = re.compile(r"\s*[0-9a-f]+ (.*) \((.*)\)$")


@dataclass
class CpuSample:
    thread_id: int
    time_s: float  # Of the monotonic clock.
    activity: str
    symbol: str


class CpuProfile:
    def __init__(self, data_path: Path) -> None:
        self._data_path = data_path
        options = "--all-cpus --event cpu-clock --freq 97 --clockid monotonic -g --kernel-callchains --mmap-pages 1024"
        self._process = subprocess.Popen(["perf", "record", "--quiet", "--output", str(data_path), *options.split()])

    def stop_recording(self) -> None:
        self._process.send_signal(signal.SIGINT)
        self._process.wait()

    def read_samples(self) -> Iterator[CpuSample]:
        # Without its call chain, a sample shows its own symbol, which a chain of kernel frames lacks in user space.
        leaves = self._run_script("--hide-call-graph", "--fields", "tid,time,ip,sym,dso").splitlines()
        chains = self._run_script("--fields", "tid,ip,sym").split("\n\n")
        for leaf, chain in zip(leaves, chains):
            head, _, frame = leaf.partition(":")
            if match := FRAME.match(frame):
                thread_id, time_s = head.split()
                library = Path(match[2]).name
                symbol = library if match[1] == "[unknown]" else match[1]
                yield CpuSample(int(thread_id), float(time_s), classify_sample(library, chain), symbol)

    def _run_script(self, *options: str) -> str:
        return subprocess.check_output(["perf", "script", "--input", str(self._data_path), *options], text=True)


def classify_sample(library: str, call_chain: str) -> str:
    if "kernel" not in library:
        return "cryptography" if CRYPTOGRAPHY_LIBRARIES.search(library) else "own code"
    if SEND_CALLS.search(call_chain):
        return "send"
    return "receive" if RECEIVE_CALLS.search(call_chain) else "other kernel"

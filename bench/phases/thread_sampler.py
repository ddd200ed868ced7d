"""Samples the kernel's accounting of every thread of a lab run."""

import os
import time
from dataclasses import dataclass, field
from pathlib import Path

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


@dataclass(frozen=True)
class Machine:
    """A process, or a group of the lab's threads, that would have a host of its own in a real network."""

    role: str
    name: str


@dataclass
class Usage:
    """Thread seconds. `disk_s` is estimated from the samples that found a thread in uninterruptible sleep."""

    user_s: float = 0
    kernel_s: float = 0
    run_queue_s: float = 0
    disk_s: float = 0
    wake_up_count: float = 0

    @property
    def cpu_s(self) -> float:
        return self.user_s + self.kernel_s

    def add_usage(self, other: "Usage", factor: float = 1) -> None:
        for name, value in vars(other).items():
            setattr(self, name, getattr(self, name) + factor * value)


@dataclass
class Sample:
    """The usage from `begin_s` to `end_s` of the monotonic clock, by thread ID."""

    begin_s: float
    end_s: float
    usages: dict[int, Usage] = field(default_factory=dict)
    rss_bytes: dict[Machine, int] = field(default_factory=dict)


def identify_machine(arguments: list[str], pid: int, thread_id: int, thread_name: str) -> Machine:
    if "--node" in arguments:
        name = arguments[arguments.index("--node") + 1]
        return Machine(name.split("-")[0], name)
    if "publish-synthetic" in arguments:
        return Machine("publisher", f"publisher-{pid}")
    if "subscribe" in arguments:
        return Machine("subscribe", f"subscribe-{pid}")
    if thread_name in ("load", "emulator"):
        return Machine(thread_name, f"{thread_name}-{thread_id}")
    return Machine("lab", "lab")


class ThreadSampler:
    def __init__(self, lab_pid: int) -> None:
        self.machines: dict[int, Machine] = {}  # By thread ID.
        self.samples: list[Sample] = []
        self._lab_pid = lab_pid
        self._totals: dict[int, Usage] = {}
        self._time_s = time.monotonic()

    def take_sample(self) -> None:
        sample = Sample(self._time_s, time.monotonic())
        self._time_s = sample.end_s
        for pid in self._list_processes():
            try:
                arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                for thread_id in os.listdir(f"/proc/{pid}/task") if len(arguments) > 1 else []:
                    self._sample_thread(sample, arguments, pid, int(thread_id))
            except (FileNotFoundError, ProcessLookupError):
                continue  # The process or thread has exited.
        self.samples.append(sample)

    def _list_processes(self) -> list[int]:
        pids = [self._lab_pid]
        for name in filter(str.isdigit, os.listdir("/proc")):
            try:
                if int(read_stat(f"/proc/{name}/stat")[1][1]) == self._lab_pid:
                    pids.append(int(name))
            except (FileNotFoundError, ProcessLookupError):
                continue
        return pids

    def _sample_thread(self, sample: Sample, arguments: list[str], pid: int, thread_id: int) -> None:
        thread_name, fields = read_stat(f"/proc/{pid}/task/{thread_id}/stat")
        with open(f"/proc/{pid}/task/{thread_id}/schedstat") as file:
            cpu_ns, run_queue_ns, run_count = map(int, file.read().split())
        # The ticks are too coarse for a thread that runs rarely, so they only divide the exact CPU time.
        user_ticks, kernel_ticks = int(fields[11]), int(fields[12])
        kernel_s = cpu_ns * 1e-9 * kernel_ticks / max(1, user_ticks + kernel_ticks)
        total = Usage(cpu_ns * 1e-9 - kernel_s, kernel_s, run_queue_ns * 1e-9, wake_up_count=run_count)
        usage = Usage(disk_s=sample.end_s - sample.begin_s if fields[0] == "D" else 0)
        usage.add_usage(total)
        usage.add_usage(self._totals.get(thread_id, Usage()), -1)
        self._totals[thread_id] = total
        machine = self.machines[thread_id] = identify_machine(arguments, pid, thread_id, thread_name)
        sample.usages[thread_id] = usage
        sample.rss_bytes[machine] = int(fields[21]) * PAGE_BYTES


def read_stat(path: str) -> tuple[str, list[str]]:
    """Returns the thread's name, and the fields that follow it."""
    with open(path) as file:
        head, _, tail = file.read().rpartition(")")
    return head.partition("(")[2], tail.split()

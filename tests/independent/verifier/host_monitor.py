"""Measures a machine's scheduling stalls, CPU use and traffic. Stalls explain violations, and never excuse them."""

import os
import time
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from .context import HostContext

SLEEP_INTERVAL = 0.003
STALL_THRESHOLD = 0.005
REAL_TIME_PRIORITY = 2  # Above subscribers that run under `chrt -r 1`.
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The columns of /proc/stat.
CPU_STATES = {"user": (1, 2), "kernel": (3,), "softirq": (6, 7), "steal": (8,), "disk_wait": (5,), "idle": (4,)}

Key = TypeVar("Key")


def monitor_stalls(context: HostContext, cpu: int, is_real_time: bool, machines: list[str]) -> None:
    """At real-time priority, a late wake-up means that the CPU itself was taken away, as by a hypervisor.

    The stalls are recorded for all `machines`, which share the CPU.
    """
    write_entry = context.open_record(f"cpu{cpu}")
    os.sched_setaffinity(0, {cpu})
    if is_real_time:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(REAL_TIME_PRIORITY))
    previous = time.monotonic()
    while True:
        time.sleep(SLEEP_INTERVAL)
        now = time.monotonic()
        if (stall := now - previous - SLEEP_INTERVAL) > STALL_THRESHOLD:
            start = context.clock.get_time() - stall
            for machine in machines:
                write_entry({"type": "host_stall", "subject": machine, "time": start, "duration": stall})
        previous = now


def read_cpu_seconds() -> dict[str, float]:
    """Returns the time in each of CPU_STATES, summed over the CPUs that this process may use."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = [row for line in Path("/proc/stat").read_text().splitlines() if (row := line.split())[0] in names]
    return {
        state: sum(int(row[column]) for row in rows for column in columns) / TICKS_PER_SECOND
        for state, columns in CPU_STATES.items()
    }


def read_process_seconds() -> dict[tuple[str, str], float]:
    """Maps the ID and the command name of each process to its CPU time."""
    seconds = {}
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        with suppress(FileNotFoundError, ProcessLookupError), open(f"/proc/{process_id}/stat", "rb") as file:
            head, _, tail = file.read().decode(errors="replace").rpartition(")")
            user_ticks, system_ticks = map(int, tail.split()[11:13])
            name = head.partition("(")[2].partition("/")[0]
            seconds[process_id, name] = (user_ticks + system_ticks) / TICKS_PER_SECOND
    return seconds


def read_wait_seconds() -> dict[str, float]:
    """Returns for how long some task has waited in a run queue ("cpu") or for a disk ("io"), if the kernel tells."""
    seconds = {}
    for resource in ("cpu", "io"):
        with suppress(OSError):
            some_line = Path("/proc/pressure", resource).read_text().splitlines()[0]
            seconds[resource] = int(some_line.rpartition("=")[2]) / 1e6
    return seconds


def read_network_bytes() -> dict[str, tuple[int, int]]:
    """Maps each interface to the bytes that it has received and sent."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {row[0]: (int(row[1]), int(row[9])) for row in rows if int(row[1])}


def subtract_counters(current: dict[Key, float], previous: dict[Key, float]) -> dict[Key, float]:
    return {key: round(value - previous.get(key, 0), 3) for key, value in current.items()}


def monitor_cpu_use(context: HostContext) -> None:
    """Records each second's times. `network_bytes` counts from the machine's start."""
    write_entry = context.open_record("cpu")
    previous = read_cpu_seconds(), read_process_seconds(), read_wait_seconds()
    while True:
        time.sleep(1)
        current = read_cpu_seconds(), read_process_seconds(), read_wait_seconds()
        states = subtract_counters(current[0], previous[0])
        processes: dict[str, float] = {}
        for (_, name), seconds in subtract_counters(current[1], previous[1]).items():
            if seconds > 0:
                processes[name] = round(processes.get(name, 0) + seconds, 2)
        values = {
            "time": round(context.clock.get_time(), 3),
            "busy": round(1 - (states["idle"] + states["disk_wait"]) / max(0.01, sum(states.values())), 2),
            "core_count": len(os.sched_getaffinity(0)),
            "cpu_seconds": states,
            "process_seconds": processes,
            "wait_seconds": subtract_counters(current[2], previous[2]),
            "network_bytes": read_network_bytes(),
        }
        write_entry({"type": "cpu", "subject": context.machine.name, **values})
        previous = current

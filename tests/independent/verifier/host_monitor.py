"""Measures a machine's scheduling stalls, CPU use and traffic. Stalls explain violations, and never excuse them."""

import os
import time
from pathlib import Path

from .context import HostContext

SLEEP_INTERVAL = 0.003
STALL_THRESHOLD = 0.005
REAL_TIME_PRIORITY = 2  # Above subscribers that run under `chrt -r 1`.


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


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and the total ticks of the CPUs that this process may use."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = [row for line in Path("/proc/stat").read_text().splitlines() if (row := line.split())[0] in names]
    ticks = [sum(int(row[column]) for row in rows) for column in range(1, 9)]
    return ticks[3] + ticks[4], sum(ticks)


def read_network_bytes() -> dict[str, tuple[int, int]]:
    """Maps each interface to the bytes that it has received and sent."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {row[0]: (int(row[1]), int(row[9])) for row in rows if int(row[1])}


def monitor_cpu_use(context: HostContext) -> None:
    write_entry = context.open_record("cpu")
    idle, total = read_cpu_ticks()
    while True:
        time.sleep(1)
        previous_idle, previous_total = idle, total
        idle, total = read_cpu_ticks()
        busy = round(1 - (idle - previous_idle) / max(1, total - previous_total), 2)
        values = {"time": context.clock.get_time(), "busy": busy, "network_bytes": read_network_bytes()}
        write_entry({"type": "cpu", "subject": context.machine.name, **values})

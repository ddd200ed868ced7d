"""Averages the monitor's samples of one machine over a period."""

from collections import Counter
from dataclasses import dataclass

from .host_monitor import CPU_STATES
from .record import Record

LOOPBACK = "lo"


@dataclass
class MachineUse:
    """CPU times are in cores. `waits` are the fractions of the period in which some task waited for that resource."""

    core_count: int
    states: dict[str, float]
    processes: dict[str, float]
    waits: dict[str, float]
    received_mbps: float
    sent_mbps: float
    stall_count: int

    def get_busy_fraction(self) -> float:
        return 1 - (self.states["idle"] + self.states["disk_wait"]) / sum(self.states.values())


def compute_machine_use(record: Record, machine: str, start: float, end: float) -> MachineUse | None:
    """Returns None without two samples. The rates are those of the busiest interface other than loopback."""
    samples = [entry for entry in record.find_entries(machine, "cpu") if start <= entry["time"] <= end]
    if len(samples) < 2:
        return None
    duration = samples[-1]["time"] - samples[0]["time"]

    def compute_means(key: str) -> dict[str, float]:
        totals: Counter[str] = Counter()
        for sample in samples[1:]:
            totals.update(sample[key])
        return {name: seconds / duration for name, seconds in totals.items()}

    first_bytes, last_bytes = samples[0]["network_bytes"], samples[-1]["network_bytes"]
    rates = [
        [8e-6 * (last - first) / duration for first, last in zip(first_bytes[name], last_bytes[name])]
        for name in first_bytes.keys() & last_bytes.keys() - {LOOPBACK}
    ]
    received_mbps, sent_mbps = max(rates, key=sum, default=(0, 0))
    stall_count = sum(start <= entry["time"] <= end for entry in record.find_entries(machine, "host_stall"))
    states = dict.fromkeys(CPU_STATES, 0.0) | compute_means("cpu_seconds")
    processes, waits = compute_means("process_seconds"), compute_means("wait_seconds")
    return MachineUse(samples[0]["core_count"], states, processes, waits, received_mbps, sent_mbps, stall_count)

"""Link, CPU and clock faults. They need root and act on the whole machine, so they suit test hosts only."""

import ctypes
import subprocess
import time
from pathlib import Path

from .cpu_group import set_cpu_limit
from .plan import LINK_FAULTS, Fault, Machine, Plan

TABLE = "ip feedrelay_verify"
ADJ_FREQUENCY = 2


def format_drop_rules(plan: Plan, machine: Machine, fault: Fault) -> list[str]:
    """Packets are dropped on receipt, so the sender gets no error."""
    senders = fault.peers if machine.name in fault.targets else []
    if machine.name in fault.peers and fault.kind not in ("one_way_partition", "rate_limit"):
        senders = senders + fault.targets
    if fault.kind not in LINK_FAULTS or not senders:
        return []
    rule = "ip protocol udp ip saddr { " + ", ".join(plan.get_machine(name).ip for name in senders) + " }"
    if fault.path is not None:
        rule += f" udp dport {machine.get_path_port(fault.path)}"
    if fault.kind == "heavy_loss":
        rule += f" numgen random mod 100 < {fault.value:.0f}"
    if fault.kind == "small_mtu":
        rule += " meta length > 1000"
    if fault.kind == "rate_limit":
        rule += f" limit rate over {fault.value * 1e6 / 8:.0f} bytes/second"
    return [rule + " drop"]


def set_drop_rules(rules: list[str]) -> None:
    chain = "\n".join(["type filter hook input priority 0", *rules])
    script = f"add table {TABLE}\nflush table {TABLE}\ntable {TABLE} {{\nchain input {{\n{chain}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)


def step_wall_clock(seconds: float) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)


def set_clock_drift(parts_per_million: float) -> None:
    """Changes the rate of the wall clock and the monotonic clock."""
    timex = (ctypes.c_long * 32)(ADJ_FREQUENCY, 0, round(parts_per_million * 65536))
    if ctypes.CDLL(None, use_errno=True).adjtimex(timex) < 0:
        raise OSError(ctypes.get_errno(), f"adjtimex failed for {parts_per_million} ppm")


class MachineFaults:
    """Makes the machine's state follow the set of active faults."""

    def __init__(self, plan: Plan, machine: Machine, cpu_group: Path | None) -> None:
        self.plan = plan
        self.machine = machine
        self.cpu_group = cpu_group
        self.faults = {
            index: fault
            for index, fault in enumerate(plan.faults)
            if format_drop_rules(plan, machine, fault)
            or (fault.kind in ("clock_step", "clock_drift", "cpu_limit") and machine.name in fault.targets)
        }
        if not cpu_group and any(fault.kind == "cpu_limit" for fault in self.faults.values()):
            raise ValueError(f"the fault cpu_limit on {machine.name} needs --cpu-group")
        self.clock_step = 0.0
        self.clock_drift = 0.0

    def apply_faults(self, faults: list[Fault]) -> None:
        if self.cpu_group:
            limits = [fault.value for fault in faults if fault.kind == "cpu_limit"]
            set_cpu_limit(self.cpu_group, min(limits, default=self.machine.cpu_limit))
        if any(fault.kind in LINK_FAULTS for fault in self.faults.values()):
            set_drop_rules([rule for fault in faults for rule in format_drop_rules(self.plan, self.machine, fault)])
        clock_step = sum(fault.value for fault in faults if fault.kind == "clock_step")
        if clock_step != self.clock_step:
            step_wall_clock(clock_step - self.clock_step)
        clock_drift = sum(fault.value for fault in faults if fault.kind == "clock_drift")
        if clock_drift != self.clock_drift:
            set_clock_drift(clock_drift)
        self.clock_step, self.clock_drift = clock_step, clock_drift

    def poll(self) -> None:
        """Nothing changes between fault transitions."""

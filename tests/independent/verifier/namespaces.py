"""Gives each machine of a plan a network namespace, with a link that has a finite queue and no offloads.

Loopback hides full send queues, and passes GSO batches whole. Nothing here changes the host's own interfaces.
"""

import ipaddress
import subprocess
from contextlib import ExitStack

from .plan import Machine, Plan

# The clocks are synchronized over links of their own, which have no queue.
CONTROL_NETWORK = ipaddress.ip_network("192.168.0.0/16")
REFERENCE_ADDRESS = f"{CONTROL_NETWORK[1]}:6999"
# The size of the largest GSO batch.
BURST_BYTES = 1 << 16
HOST_WIDE_FAULTS = ("clock_step", "clock_drift", "full_disk")


class Namespace:
    """Exists until `resources` is closed, or this process ends."""

    def __init__(self, resources: ExitStack) -> None:
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && read -r line"]
        holder = resources.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not (holder.stdout and holder.stdout.readline()):
            raise PermissionError("cannot create a network namespace; this needs root")
        self.process_id = holder.pid
        self.prefix = ["nsenter", f"--target={holder.pid}", "--net"]

    def run_commands(self, *commands: str) -> None:
        subprocess.run([*self.prefix, "sh", "-c", " && ".join(commands)], check=True)

    def limit_rate(self, interface: str, machine: Machine) -> None:
        rate = f"rate {machine.link_mbps}mbit burst {BURST_BYTES} latency {machine.queue_ms}ms"
        self.run_commands(f"tc qdisc add dev {interface} root tbf {rate}")


class NamespaceNetwork:
    """The machines' addresses must be in 10.0.0.0/8. All of them are on one bridge, without delay."""

    def __init__(self, plan: Plan, resources: ExitStack) -> None:
        for fault in plan.faults:
            if fault.kind in HOST_WIDE_FAULTS:
                raise ValueError(f"the fault {fault.kind} would act on the whole host, and not on one namespace")
        self.switch = Namespace(resources)
        self.switch.run_commands(
            *(f"ip link add name {bridge} up type bridge" for bridge in ("data", "control")),
            f"ip address add {CONTROL_NETWORK[1]}/{CONTROL_NETWORK.prefixlen} dev control",
        )
        self.hosts = {machine.name: Namespace(resources) for machine in plan.machines}
        for index, machine in enumerate(plan.machines):
            host = self.hosts[machine.name]
            self.connect_host(host, "control", index, f"{CONTROL_NETWORK[2 + index]}/{CONTROL_NETWORK.prefixlen}")
            self.connect_host(host, "data", index, f"{machine.ip}/8")
            self.switch.limit_rate(f"data{index}", machine)
            host.limit_rate("data", machine)

    def connect_host(self, host: Namespace, bridge: str, index: int, address: str) -> None:
        self.switch.run_commands(
            f"ip link add name {bridge}{index} up master {bridge} type veth peer name {bridge} netns {host.process_id}"
        )
        host.run_commands(f"ip address add {address} dev {bridge}", f"ip link set dev {bridge} up gso_max_segs 1")

    def get_prefix(self, machine: Machine | None) -> list[str]:
        if machine is None:
            return self.switch.prefix
        return self.hosts[machine.name].prefix + (["taskset", "--cpu-list", machine.cores] if machine.cores else [])

"""Gives each machine of a plan a network namespace, with a link that has a finite queue and no offloads.

Loopback hides full send queues, and passes GSO batches whole. Nothing here changes the host's own interfaces.
"""

import functools
import ipaddress
import subprocess
from contextlib import ExitStack
from pathlib import Path

from .local_run import get_data_directory, record_run
from .plan import Machine, Plan

# The clocks are synchronized over links of their own, which have no queue.
CONTROL_NETWORK = ipaddress.ip_network("192.168.0.0/16")
REFERENCE_ADDRESS = f"{CONTROL_NETWORK[1]}:6999"
# The size of the largest GSO batch.
BURST_BYTES = 1 << 16
HOST_WIDE_FAULTS = ("clock_step", "clock_drift", "full_disk")
# The switch routes between regions.
ROUTER_IP = "10.255.255.254"
DELAY_LINE_NAME = "verifier_delay_line"


def start_helper(command: list[str], resources: ExitStack, failure: str) -> int:
    """Returns the process ID once the process has printed a line. It must exit at the end of its standard input."""
    process = resources.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    if not (process.stdout and process.stdout.readline()):
        raise PermissionError(failure)
    return process.pid


class Namespace:
    """Exists until `resources` is closed, or this process ends."""

    def __init__(self, resources: ExitStack) -> None:
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && read -r line"]
        self.process_id = start_helper(command, resources, "cannot create a network namespace; this needs root")
        self.prefix = ["nsenter", f"--target={self.process_id}", "--net"]

    def run_commands(self, *commands: str) -> None:
        subprocess.run([*self.prefix, "sh", "-c", " && ".join(commands)], check=True)

    def limit_rate(self, interface: str, machine: Machine) -> None:
        rate = f"rate {machine.link_mbps}mbit burst {BURST_BYTES} latency {machine.queue_ms}ms"
        self.run_commands(f"tc qdisc add dev {interface} root tbf {rate}")

    def add_random_loss(self, plan: Plan, machine: Machine) -> None:
        """Drops on receipt, so that the sender gets no error."""
        rules = []
        for pair, percent in plan.loss_percent.items():
            regions = sorted(pair.split("-"))
            senders = [other.ip for other in plan.machines if sorted([other.region, machine.region]) == regions]
            if senders:
                rules.append(f"ip saddr {{ {', '.join(senders)} }} numgen random mod 10000 < {percent * 100:.0f} drop")
        if rules:
            chain = "\n".join(["type filter hook prerouting priority 0", *rules])
            script = f"table ip random_loss {{\nchain input {{\n{chain}\n}}\n}}\n"
            subprocess.run([*self.prefix, "nft", "-f", "-"], input=script.encode(), check=True)


class NamespaceNetwork:
    """The machines' addresses must be in 10.0.0.0/8. All of them are on one bridge."""

    def __init__(self, plan: Plan, delay_line: Path, resources: ExitStack) -> None:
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
            host.add_random_loss(plan, machine)
        if plan.remote_round_trip > plan.local_round_trip:
            self.add_delay_between_regions(plan, delay_line, resources)

    def add_delay_between_regions(self, plan: Plan, delay_line: Path, resources: ExitStack) -> None:
        """Hosts send to other regions through the switch, which routes all that it forwards through the delay line."""
        delay_microseconds = round((plan.remote_round_trip - plan.local_round_trip) / 2 * 1e6)
        command = [*self.switch.prefix, str(delay_line), "delay", str(delay_microseconds)]
        start_helper(command, resources, f"cannot run {delay_line}; it needs /dev/net/tun")
        self.switch.run_commands(
            f"ip address add {ROUTER_IP}/8 dev data",
            "ip link set dev delay up txqueuelen 30000",
            "ip route add default dev delay table 100",
            "ip rule add iif data table 100",
            "sysctl -q net.ipv4.ip_forward=1",
            *(f"sysctl -q net.ipv4.conf.{interface}.rp_filter=0" for interface in ("all", "data", "delay")),
        )
        for machine in plan.machines:
            routes = [f"ip route add {m.ip} via {ROUTER_IP}" for m in plan.machines if m.region != machine.region]
            self.hosts[machine.name].run_commands(*routes)

    def connect_host(self, host: Namespace, bridge: str, index: int, address: str) -> None:
        self.switch.run_commands(
            f"ip link add name {bridge}{index} up master {bridge} type veth peer name {bridge} netns {host.process_id}"
        )
        host.run_commands(f"ip address add {address} dev {bridge}", f"ip link set dev {bridge} up gso_max_segs 1")

    def get_prefix(self, directory: Path, machine: Machine | None) -> list[str]:
        if machine is None:
            return self.switch.prefix
        prefix = self.hosts[machine.name].prefix + (["taskset", "--cpu-list", machine.cores] if machine.cores else [])
        if machine.role == "archive":
            # Archives that share a disk count as one copy.
            script = 'mount -t tmpfs tmpfs "$0" && exec "$@"'
            prefix += ["unshare", "--mount", "sh", "-c", script, str(get_data_directory(directory, machine))]
        return prefix


def record_run_in_namespaces(plan: Plan, program: Path, receiver_library: Path, directory: Path) -> None:
    """Raises PermissionError if this host does not permit namespaces, TUN devices or control groups that it needs."""
    with ExitStack() as resources:
        network = NamespaceNetwork(plan, receiver_library.with_name(DELAY_LINE_NAME), resources)
        get_prefix = functools.partial(network.get_prefix, directory)
        record_run(plan, program, receiver_library, directory, REFERENCE_ADDRESS, get_prefix)

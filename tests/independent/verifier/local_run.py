"""Runs all hosts of a plan on this machine."""

import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from .cpu_group import create_cpu_group, set_cpu_limit
from .network_files import write_network_files
from .plan import NODE_ROLES, Machine, Plan, save_plan

VERIFY = Path(__file__).parents[1] / "verify.py"
START_DELAY = 6
EXIT_TIMEOUT = 90

# Returns the command that runs a program as that machine, or as the reference for None.
GetPrefix = Callable[[Machine | None], list[str]]


def get_data_directory(directory: Path, machine: Machine) -> Path:
    return directory / "data" / machine.name


def record_run(
    plan: Plan, program: Path, receiver_library: Path, directory: Path, reference: str, get_prefix: GetPrefix
) -> None:
    """Writes the network's files, the logs and the record to `directory`. `reference` is IP:PORT."""
    directory.mkdir(parents=True, exist_ok=True)
    save_plan(plan, directory / "plan.json")
    write_network_files(plan, program, directory / "network", get_prefix(None))

    def start_command(machine: Machine | None, *arguments: str | Path) -> subprocess.Popen[bytes]:
        command: list[str | Path] = [*get_prefix(machine), sys.executable, VERIFY, *arguments]
        return subprocess.Popen([*command, "--record-dir", directory], start_new_session=True)

    resources = ExitStack()
    processes = {"reference": start_command(None, "reference", "--address", reference, "--start-in", str(START_DELAY))}
    try:
        for machine in plan.machines:
            arguments: list[str | Path] = ["--machine", machine.name, "--reference", reference]
            arguments += ["--plan", directory / "plan.json", "--network-dir", directory / "network"]
            arguments += ["--program", program, "--receiver-library", receiver_library]
            get_data_directory(directory, machine).mkdir(parents=True)
            arguments += ["--data-dir", get_data_directory(directory, machine), "--log-dir", directory]
            clients = [client.name for client in plan.find_machines("client") if client.cores == machine.cores]
            if [machine.name] == clients[:1]:
                arguments += ["--monitor", "normal", "--monitor-for", *clients]
            if machine.cpu_limit or any(f.kind == "cpu_limit" and machine.name in f.targets for f in plan.faults):
                cpu_group = create_cpu_group(machine.name, resources)
                set_cpu_limit(cpu_group, machine.cpu_limit)
                arguments += ["--cpu-group", cpu_group]
            processes[machine.name] = start_command(machine, "host", *arguments)
        for machine in sorted(plan.machines, key=lambda machine: machine.role in NODE_ROLES):
            process = processes[machine.name]
            has_failed = (
                process.poll() is not None
                if machine.role in NODE_ROLES
                else process.wait(timeout=plan.duration + EXIT_TIMEOUT) != 0
            )
            if has_failed:
                raise RuntimeError(f"the verifier's process for {machine.name} has exited with {process.returncode}")
    finally:
        for process in processes.values():
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        resources.close()

"""What every part of one machine's host process needs."""

import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .clock import Clock
from .cpu_group import get_join_prefix
from .network_files import get_profile_path
from .plan import Machine, Plan
from .record import WriteEntry, open_record_file


@dataclass
class HostContext:
    plan: Plan
    machine: Machine
    clock: Clock
    program: Path
    receiver_library: Path
    network_directory: Path
    data_directory: Path
    record_directory: Path
    log_directory: Path
    log_level: str
    cpu_group: Path | None

    def open_record(self, part: str) -> WriteEntry:
        return open_record_file(self.record_directory, f"{self.machine.name}.{part}")

    def start_program(self, log_name: str, arguments: list[str], **options: Any) -> "subprocess.Popen[bytes]":
        return self.start_command(log_name, [str(self.program), *arguments, "--log-level", self.log_level], **options)

    def start_command(self, log_name: str, command: list[str], **options: Any) -> "subprocess.Popen[bytes]":
        with (self.log_directory / f"{log_name}.log").open("ab") as log:
            log.write(f"--- started at run time {self.clock.get_time():.3f}\n".encode())
            log.flush()
            prefix = get_join_prefix(self.cpu_group) if self.cpu_group else []
            return subprocess.Popen(prefix + command, stdin=subprocess.DEVNULL, stderr=log, **options)

    def get_client_arguments(self, subcommand: str, feed: str) -> list[str]:
        profile = get_profile_path(self.network_directory, self.machine.name)
        return [subcommand, "--profile", str(profile), "--feed", feed]

    def is_fault_active(self, kind: str, target: str) -> bool:
        now = self.clock.get_time()
        return any(f.start <= now < f.end and f.kind == kind and target in f.targets for f in self.plan.faults)

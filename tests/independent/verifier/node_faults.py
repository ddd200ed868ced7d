"""Runs one relay or archive, and applies the faults on its process and its disk."""

import errno
import os
import shutil
import signal
import subprocess
from pathlib import Path

from .context import HostContext
from .plan import STOP_FAULTS, Fault

DRAIN_TIMEOUT = 30


def fill_disk(path: Path) -> None:
    with path.open("ab") as file:
        size, chunk_bytes = file.tell(), 1 << 30
        while chunk_bytes >= 4096:
            try:
                os.posix_fallocate(file.fileno(), size, chunk_bytes)
                size += chunk_bytes
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                chunk_bytes //= 2


class NodeFaults:
    """Makes the node's state follow the set of active faults."""

    def __init__(self, context: HostContext, user: str | None, snapshot_directory: Path) -> None:
        self.context = context
        self.name = context.machine.name
        self.user = user
        self.archive_directory = context.data_directory / self.name
        self.snapshot_directory = snapshot_directory / f"{self.name}.snapshot"
        self.write_entry = context.open_record("node")
        self.faults = {
            index: fault
            for index, fault in enumerate(context.plan.faults)
            if fault.kind in (*STOP_FAULTS, "pause", "full_disk") and self.name in fault.targets
        }
        self.kinds: set[str] = set()
        self.process: subprocess.Popen[bytes] | None = None

    def start_node(self) -> None:
        arguments = ["relay", "--config", str(self.context.network_directory / "network.toml"), "--node", self.name]
        if self.context.machine.role == "archive":
            arguments = ["archive", *arguments[1:], "--data-dir", str(self.archive_directory)]
        self.process = self.context.start_program(self.name, arguments, user=self.user)
        self.write_entry({"type": "node_start", "subject": self.name, "time": self.context.clock.get_time()})

    def stop_node(self, is_draining: bool = False) -> None:
        if self.process:
            if is_draining:
                self.process.terminate()
                self.process.send_signal(signal.SIGCONT)
                try:
                    self.process.wait(DRAIN_TIMEOUT)
                except subprocess.TimeoutExpired:
                    self.record_crash(f"still running {DRAIN_TIMEOUT} s after SIGTERM")
            self.process.kill()
            self.process.wait()
        self.process = None

    def change_disk(self, new_kinds: set[str]) -> None:
        if "snapshot_disk" in new_kinds:
            subprocess.run(["cp", "-aT", self.archive_directory, self.snapshot_directory], check=True)
        if new_kinds & {"wipe_disk", "restore_disk"}:
            shutil.rmtree(self.archive_directory)
        if "restore_disk" in new_kinds:
            subprocess.run(["cp", "-aT", self.snapshot_directory, self.archive_directory], check=True)
        filler = self.context.data_directory / "filler"
        if "full_disk" in self.kinds:
            fill_disk(filler)
        else:
            filler.unlink(missing_ok=True)

    def apply_faults(self, faults: list[Fault]) -> None:
        previous_kinds, self.kinds = self.kinds, {fault.kind for fault in faults}
        is_stopped = bool(self.kinds.intersection(STOP_FAULTS))
        if is_stopped:
            self.stop_node(is_draining="drain" in self.kinds)
        self.change_disk(self.kinds - previous_kinds)
        if not is_stopped and not self.process:
            self.start_node()
        if self.process:
            self.process.send_signal(signal.SIGSTOP if "pause" in self.kinds else signal.SIGCONT)

    def record_crash(self, status: object) -> None:
        now = self.context.clock.get_time()
        self.write_entry({"type": "crash", "subject": self.name, "time": now, "status": status})

    def poll(self) -> None:
        """Restarts a node that exited by itself after a second, as the systemd unit does."""
        if self.process and self.process.poll() is not None:
            self.record_crash(self.process.returncode)
            self.context.clock.sleep_until(self.context.clock.get_time() + 1)
            self.start_node()

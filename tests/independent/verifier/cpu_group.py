"""Limits the CPU time of one machine's feedrelay processes with a control group, of version 1 or 2."""

import os
import time
from contextlib import ExitStack
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
# A throttled process waits for the next period, which must fit into the 20 ms that a release may be late.
PERIOD_MICROSECONDS = 8000
MINIMUM_QUOTA_MICROSECONDS = 1000
REMOVAL_TIMEOUT = 10


def create_cpu_group(name: str, resources: ExitStack) -> Path:
    """Returns the directory of a group without a limit, which exists until `resources` is closed."""
    parent = CGROUP_ROOT / "cpu" if (CGROUP_ROOT / "cpu/cpu.cfs_quota_us").exists() else CGROUP_ROOT
    directory = parent / f"feedrelay-verify-{os.getpid()}-{name}"
    try:
        directory.mkdir()
    except OSError as error:
        raise PermissionError(f"cannot create the control group {directory}: {error.strerror}") from error
    resources.callback(remove_cpu_group, directory)
    if not any((directory / file).exists() for file in ("cpu.max", "cpu.cfs_quota_us")):
        raise PermissionError(f"the control group {directory} has no CPU controller")
    return directory


def remove_cpu_group(directory: Path) -> None:
    set_cpu_limit(directory, 0)
    deadline = time.monotonic() + REMOVAL_TIMEOUT
    while (directory / "cgroup.procs").read_text() and time.monotonic() < deadline:
        time.sleep(0.05)
    directory.rmdir()


def set_cpu_limit(directory: Path, core_count: float) -> None:
    """A `core_count` of 0 removes the limit."""
    period = max(PERIOD_MICROSECONDS, round(MINIMUM_QUOTA_MICROSECONDS / core_count) if core_count else 0)
    quota = max(MINIMUM_QUOTA_MICROSECONDS, round(core_count * period))
    if (directory / "cpu.max").exists():
        (directory / "cpu.max").write_text(f"{quota if core_count else 'max'} {period}")
    else:
        (directory / "cpu.cfs_period_us").write_text(str(period))
        (directory / "cpu.cfs_quota_us").write_text(str(quota if core_count else -1))


def get_join_prefix(directory: Path) -> list[str]:
    """Returns the command that runs a program in the group, without real-time priority, which escapes the limit."""
    join = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(directory / "cgroup.procs")]
    return [*join, "prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"]

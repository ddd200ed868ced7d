"""Formats where a run's time went: when the machines finished each phase, and what their cores did meanwhile."""

import math
from collections import defaultdict
from statistics import mean
from typing import Iterable

from .evidence import Evidence
from .host_monitor import CPU_STATES
from .machine_use import MachineUse, compute_machine_use
from .milestones import (
    Task,
    find_join_tasks,
    find_publisher_tasks,
    find_recovery_tasks,
    find_replay_tasks,
    find_saving_tasks,
)
from .plan import Phase, Plan
from .record import Record

ROLES = ("venue", "ingest", "gateway", "edge", "archive", "client")
PRODUCT_PROCESS = "feedrelay"
VERIFIER_PROCESSES = ("python3", "verify.py")
LAST_MACHINE_COUNT = 3


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def format_quantiles(values: list[float], fractions: tuple[float, ...], digit_count: int) -> str:
    quantiles = (get_quantile(values, fraction) for fraction in fractions)
    return " / ".join(f"{value:.{digit_count}f}" if value < math.inf else "never" for value in quantiles)


def format_markdown(header: list[str], rows: list[list[str]]) -> str:
    return "\n".join("| " + " | ".join(row) + " |" for row in [header, ["---"] * len(header), *rows])


def collect_tasks(evidence: Evidence) -> dict[str, list[Task]]:
    tasks = {"Publishers are ready": find_publisher_tasks(evidence)}
    for phase in evidence.plan.phases:
        tasks[f"{phase.name}: first keyframes"] = find_join_tasks(evidence, phase)
        tasks[f"{phase.name}: last gaps end"] = find_recovery_tasks(evidence, phase)
    tasks |= {"Last packets are saved": find_saving_tasks(evidence), "Replays end": find_replay_tasks(evidence)}
    return {name: items for name, items in tasks.items() if items}


def group_by_machine(tasks: list[Task]) -> dict[str, list[Task]]:
    groups = defaultdict(list)
    for task in tasks:
        groups[task.machine].append(task)
    return groups


def format_finish_row(name: str, tasks: list[Task]) -> list[str]:
    groups = group_by_machine(tasks).values()
    return [
        name,
        f"{len(groups)}; {len(tasks)}",
        f"{min(task.start for task in tasks):.2f}",
        format_quantiles([max(task.finish for task in group) for group in groups], (0.5, 0.9, 1), 2),
        format_quantiles([max(task.limit for task in group) for group in groups], (0.5, 0.9, 1), 2),
        format_quantiles([task.finish - task.start for task in tasks], (0.5, 0.99, 1), 2),
        format_quantiles([task.limit - task.start for task in tasks], (0.5, 0.99, 1), 2),
    ]


def format_last_machine_rows(record: Record, name: str, tasks: list[Task]) -> list[list[str]]:
    """Compares the machines that finished last with the median, in work, load and stalls."""
    groups = group_by_machine(tasks)
    start = min(task.start for task in tasks)
    end = max([start + 3, *(task.finish for task in tasks if task.finish < math.inf)])
    uses = {machine: use for machine in groups if (use := compute_machine_use(record, machine, start, end))}
    values = {
        machine: [
            max(task.finish for task in groups[machine]),
            max(task.limit for task in groups[machine]),
            len(groups[machine]),
            100 * use.get_busy_fraction(),
            use.received_mbps + use.sent_mbps,
            use.stall_count,
        ]
        for machine, use in uses.items()
    }
    rows = sorted(values.items(), key=lambda item: -item[1][0])[:LAST_MACHINE_COUNT]
    rows += [("The median", [get_quantile(column, 0.5) for column in zip(*values.values())])] if values else []
    return [
        [name, machine, *(f"{value:.2f}" for value in row[:2]), *(f"{value:.0f}" for value in row[2:])]
        for machine, row in rows
    ]


def format_use_row(phase: Phase, role: str, uses: list[MachineUse], tunnel_process: str) -> list[str]:
    core_count = sum(use.core_count for use in uses)

    def format_share(cores: Iterable[float]) -> str:
        return f"{100 * sum(cores) / core_count:.0f}"

    process_groups = ((PRODUCT_PROCESS,), (tunnel_process,), VERIFIER_PROCESSES)
    return [
        phase.name,
        f"{len(uses)} × {core_count / len(uses):.3g} {role}",
        format_quantiles([100 * use.get_busy_fraction() for use in uses], (0.5, 0.9, 1), 0),
        " / ".join(format_share(use.states[state] for use in uses) for state in CPU_STATES),
        " / ".join(format_share(u.processes.get(n, 0) for u in uses for n in names) for names in process_groups),
        " / ".join(f"{100 * mean(use.waits.get(resource, 0) for use in uses):.0f}" for resource in ("cpu", "io")),
        format_quantiles([use.received_mbps for use in uses], (0.5, 1), 0),
        format_quantiles([use.sent_mbps for use in uses], (0.5, 1), 0),
    ]


def format_use_rows(plan: Plan, record: Record, tunnel_process: str) -> list[list[str]]:
    rows = []
    for phase in plan.phases:
        for role in ROLES:
            names = [machine.name for machine in plan.find_machines(role)]
            if uses := [use for name in names if (use := compute_machine_use(record, name, phase.start, phase.end))]:
                rows.append(format_use_row(phase, role, uses, tunnel_process))
    return rows


def format_time_table(plan: Plan, record: Record, tunnel_process: str) -> str:
    """A plan without phases counts as one."""
    plan.phases = plan.phases or [Phase("run", 0, plan.duration + plan.delay)]
    tasks = collect_tasks(Evidence(plan, record))
    finish_header = ["Milestone", "Machines; tasks", "First start, s", "Machines finish, s: half / 90% / last"]
    finish_header += ["Their limit", "A task takes, s: median / 99% / longest", "Its limit"]
    last_header = ["Milestone", "Machine", "Finish, s", "Limit, s", "Tasks", "Busy, %", "Mbit/s", "Stalls"]
    use_header = ["Phase", "Machines × cores", "Busy, %: half / 90% / busiest", "% of cores: " + " / ".join(CPU_STATES)]
    use_header += ["Product / tunnel / verifier", "% of the time a task waits: run queue / disk"]
    use_header += ["Mbit/s in: median / most", "Out"]
    last_rows = [row for name, items in tasks.items() for row in format_last_machine_rows(record, name, items)]
    tables = [
        format_markdown(finish_header, [format_finish_row(name, items) for name, items in tasks.items()]),
        format_markdown(last_header, last_rows),
        format_markdown(use_header, format_use_rows(plan, record, tunnel_process)),
    ]
    return "\n\n".join(tables)

"""Carries out one machine's share of a plan: its node or clients, and its faults."""

import multiprocessing
import os
import signal
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Callable

from .clock import ClockSynchronizer
from .context import HostContext
from .host_monitor import monitor_cpu_use, monitor_stalls
from .machine_faults import MachineFaults
from .node_faults import NodeFaults
from .plan import NODE_ROLES, Subscription
from .recorder import run_replay, run_subscriptions
from .site_recorder import run_site
from .source import run_source

SUBSCRIPTIONS_PER_RECORDER = 40
SCHEDULE_INTERVAL = 0.01


def start_process(function: Callable[..., None], *arguments: Any) -> multiprocessing.Process:
    process = multiprocessing.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def start_workload(context: HostContext) -> list[multiprocessing.Process]:
    plan, machine = context.plan, context.machine
    feeds = [feed for feed in plan.feeds if plan.get_venue_machine(feed.name) == machine]
    sites: dict[str, list[Subscription]] = defaultdict(list)
    for subscription in plan.subscriptions:
        if subscription.machine == machine.name:
            sites[subscription.site].append(subscription)
    subscriptions = sites.pop("", [])
    recorder_count = min(-(-len(subscriptions) // SUBSCRIPTIONS_PER_RECORDER), len(os.sched_getaffinity(0)))
    return [
        *(start_process(run_source, context, feed) for feed in feeds),
        *(start_process(run_subscriptions, context, subscriptions[i::recorder_count]) for i in range(recorder_count)),
        *(start_process(run_site, context, outputs) for outputs in sites.values()),
        *(start_process(run_replay, context, replay) for replay in plan.replays if replay.machine == machine.name),
    ]


def follow_schedule(context: HostContext, injector: MachineFaults | NodeFaults, stop: threading.Event) -> None:
    """Records the time by which each fault really began and ended."""
    write_entry = context.open_record("faults")
    applied: set[int] = set()
    is_first_step = True
    while not stop.wait(SCHEDULE_INTERVAL):
        now = context.clock.get_time()
        active = {index for index, fault in injector.faults.items() if fault.start <= now < fault.end}
        if active != applied or is_first_step:
            injector.apply_faults([injector.faults[index] for index in active])
            changes = {"started": sorted(active - applied), "ended": sorted(applied - active)}
            write_entry(
                {"type": "faults", "subject": context.machine.name, "time": context.clock.get_time(), **changes}
            )
            applied, is_first_step = active, False
        injector.poll()
    injector.apply_faults([])


def run_host(
    context: HostContext,
    reference: tuple[str, int],
    user: str | None,
    snapshot_directory: Path,
    monitor: str,
    monitored_machines: list[str],
) -> None:
    """Returns when the machine's clients have finished. A machine with a node runs until SIGTERM."""
    synchronizer = ClockSynchronizer(context.clock, reference, context.machine.name, context.open_record("clock"))
    synchronizer.synchronize()
    processes = start_workload(context)
    if monitor != "off":
        start_process(monitor_cpu_use, context)
        for cpu in os.sched_getaffinity(0):
            start_process(monitor_stalls, context, cpu, monitor == "real-time", monitored_machines)
    synchronizer.start_tracking()

    injectors: list[MachineFaults | NodeFaults] = [MachineFaults(context.plan, context.machine, context.cpu_group)]
    node = NodeFaults(context, user, snapshot_directory) if context.machine.role in NODE_ROLES else None
    injectors += [node] if node else []
    stop = threading.Event()
    threads = [threading.Thread(target=follow_schedule, args=(context, injector, stop)) for injector in injectors]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    for thread in threads:
        thread.start()
    try:
        while node or any(process.is_alive() for process in processes):
            time.sleep(0.2)
    finally:
        stop.set()
        for thread in threads:
            thread.join()
        if node:
            node.stop_node()

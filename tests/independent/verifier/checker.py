"""Checks the record of a run against every promise that a client can observe."""

import math
from collections import defaultdict

from .check_admission import AdmissionCheck
from .check_alarms import check_mtu_warnings, check_suspensions
from .check_archive import ReplayCheck, SavingCheck
from .check_delivery import DeliveryCheck
from .evidence import Evidence
from .plan import LINK_FAULTS, Plan
from .record import Entry, Record
from .report import Report

ACCEPTED_EXIT_STATUSES = {"subscription": (0,), "replay": (0, 4)}
CONTEXT_DURATION = 6.0
STALL_MARGIN = 0.05


def check_processes(evidence: Evidence) -> None:
    """A record with a part missing must not pass."""
    plan, record, report = evidence.plan, evidence.record, evidence.report
    for name in [item.name for item in plan.machines] + [item.name for item in plan.feeds]:
        for entry in record.find_entries(name, "crash"):
            report.add_violation("crash", name, entry["time"], f"exit status {entry['status']}")
    for feed, streams in evidence.streams.items():
        report.counts["packets_published"] += sum(stream.get_packet_count() for stream in streams)
        if not streams or not streams[-1].frames or streams[-1].stop == float("inf"):
            report.add_violation("record_incomplete", feed, plan.duration, "the last publisher did not run to the end")
    clients = [(item.name, "subscription") for item in plan.subscriptions]
    for name, kind in clients + [(item.name, "replay") for item in plan.replays]:
        exits = record.find_entries(name, "exit")
        if not exits or exits[0]["has_overflowed"]:
            report.add_violation(
                "record_incomplete", name, plan.duration, "no exit, or the recorder's socket overflowed"
            )
        elif exits[0]["status"] not in ACCEPTED_EXIT_STATUSES[kind]:
            report.add_violation("crash", name, exits[0]["time"], f"exit status {exits[0]['status']}")


def check_injection(evidence: Evidence) -> None:
    """A planned link fault excuses packets, so it must have been injected. An outage may destroy earlier entries."""
    plan, record = evidence.plan, evidence.record
    for name in (machine.name for machine in plan.machines):
        injected = {index for entry in record.find_entries(name, "faults") for index in entry["started"]}
        record_start = max((entry["end"] for entry in record.find_entries(name, "outage")), default=0)
        for index, fault in enumerate(plan.faults):
            is_expected = fault.kind in LINK_FAULTS and name in fault.targets and fault.start >= record_start
            if is_expected and fault.start < fault.end and index not in injected:
                detail = f"{fault.describe()} was not injected"
                evidence.report.add_violation("record_incomplete", name, fault.start, detail)
    for fault in (fault for fault in plan.faults if fault.kind == "takeover"):
        for feed in (feed for feed in fault.targets if not record.find_entries(feed, "takeover")):
            detail = f"{fault.describe()} was not injected"
            evidence.report.add_violation("record_incomplete", feed, fault.start, detail)


def describe_conditions(evidence: Evidence) -> None:
    plan, record, report = evidence.plan, evidence.record, evidence.report
    report.counts.update(f"faults_{fault.kind}" for fault in evidence.health.faults)
    for machine in plan.machines:
        for entry in record.entries[machine.name]:
            if entry["type"] == "clock" and machine.role in ("venue", "client"):
                report.add_duration("clock_error_bound", entry["error"])
            elif entry["type"] == "host_stall" and 0 < entry["time"] < plan.duration + plan.delay:
                report.add_duration(f"host_stall_{machine.role}", entry["duration"])
            elif entry["type"] == "cpu":
                report.histograms[f"cpu_busy_{machine.role}"][entry["busy"]] += 1


def annotate_violations(evidence: Evidence) -> None:
    """Adds the recent faults, and any stall of the subscriber's machine, as leads for debugging."""
    machines = {item.name: item.machine for item in evidence.plan.subscriptions}
    stalls: dict[tuple[str, int], list[Entry]] = defaultdict(list)
    for name in set(machines.values()):
        for stall in evidence.record.find_entries(name, "host_stall"):
            start, end = stall["time"] - STALL_MARGIN, stall["time"] + stall["duration"] + STALL_MARGIN
            for second in range(math.floor(start), math.floor(end) + 1):
                stalls[name, second].append(stall)
    faults = [(fault, fault.describe()) for fault in evidence.health.faults if fault.kind != "clock_drift"]
    for violation in evidence.report.violations:
        time = violation.time
        violation.faults = [
            description
            for fault, description in faults
            if (fault.kind != "stall" or violation.subject in fault.targets)
            and fault.get_overlap(time - CONTEXT_DURATION, time)
        ]
        for stall in stalls.get((machines.get(violation.subject, ""), math.floor(time)), []):
            if stall["time"] - STALL_MARGIN < time < stall["time"] + stall["duration"] + STALL_MARGIN:
                violation.host_stall = max(violation.host_stall, stall["duration"])


def check_run(plan: Plan, record: Record) -> Report:
    evidence = Evidence(plan, record)
    check_processes(evidence)
    check_injection(evidence)
    # In this order, the cache of Health serves all of a machine's subscriptions of one feed.
    for subscription in sorted(plan.subscriptions, key=lambda item: (item.machine, item.feed)):
        AdmissionCheck(evidence, subscription).run()
        DeliveryCheck(evidence, subscription).run()
    for feed in plan.feeds:
        SavingCheck(evidence, feed.name).run()
    for replay in plan.replays:
        ReplayCheck(evidence, replay).run()
    check_suspensions(evidence)
    check_mtu_warnings(evidence)
    describe_conditions(evidence)
    annotate_violations(evidence)
    return evidence.report

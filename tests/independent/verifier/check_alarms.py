"""Checks that suspensions and warnings blame only what the plan has made short."""

from .evidence import Evidence
from .plan import NODE_ROLES

# A suspension may be reported for this many delays after its cause has ended.
REPORT_DELAY_COUNT = 2


def check_suspensions(evidence: Evidence) -> None:
    """A policer in front of a client is no shortage of a relay's uplink, however many clients have one."""
    plan, report = evidence.plan, evidence.report
    nodes = {machine.name for machine in plan.machines if machine.role in NODE_ROLES}
    shortages = [fault for fault in plan.faults if fault.kind == "rate_limit" and nodes.intersection(fault.targets)]
    for subscription in plan.subscriptions:
        for entry in evidence.record.find_entries(subscription.name, "event"):
            event, time = entry["event"], entry["time"]
            if event["event"] != "suspended":
                continue
            report.counts[f"suspensions_{event.get('reason')}"] += 1
            has_shortage = any(fault.get_overlap(time - REPORT_DELAY_COUNT * plan.delay, time) for fault in shortages)
            if event.get("reason") == "uplink_saturated" and not has_shortage:
                detail = f"{subscription.feed} on {subscription.machine}: suspended with uplink_saturated"
                report.add_violation("false_suspension", subscription.name, time, detail)


def check_mtu_warnings(evidence: Evidence) -> None:
    """Judges only runs without any small MTU."""
    if any(fault.kind == "small_mtu" for fault in evidence.plan.faults):
        return
    for subject in list(evidence.record.entries):
        for entry in evidence.record.find_entries(subject, "mtu_warning"):
            evidence.report.add_violation("false_mtu_warning", subject, entry["time"], entry["line"])

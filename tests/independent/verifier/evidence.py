"""Everything that the checks read."""

from .health import Health, get_observed_faults
from .plan import Plan
from .publication import read_streams
from .record import Record
from .report import Report
from .standby import translate_standby_epochs


class Evidence:
    def __init__(self, plan: Plan, record: Record) -> None:
        self.plan = plan
        self.record = record
        self.health = Health(plan, get_observed_faults(plan, record))
        translate_standby_epochs(plan, record)
        self.streams = {feed.name: read_streams(record.entries[feed.name]) for feed in plan.feeds}
        self.report = Report()

    def get_first_time(self, subject: str, entry_type: str) -> float | None:
        entries = self.record.find_entries(subject, entry_type)
        return float(entries[0]["time"]) if entries else None

    def get_event_times(self, subject: str, *names: str) -> list[float]:
        return [e["time"] for e in self.record.find_entries(subject, "event") if e["event"]["event"] in names]

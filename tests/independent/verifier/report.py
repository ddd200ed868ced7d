"""The checker's findings."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field


@dataclass
class Violation:
    """`rule` names the broken rule; journal/independent-checker-rules.md maps rules to promises."""

    rule: str
    subject: str
    time: float
    detail: str
    packet_count: int = 0
    host_stall: float = 0
    faults: list[str] = field(default_factory=list)

    def describe(self) -> str:
        stall = f" [host stall {self.host_stall * 1000:.0f} ms]" if self.host_stall else ""
        return f"{self.time:.3f} {self.rule} {self.subject}: {self.detail}{stall} during {self.faults}"


def get_percentiles(histogram: Counter[float]) -> dict[str, float]:
    percentiles: dict[str, float] = {}
    total, cumulative_count = sum(histogram.values()), 0
    for value, count in sorted(histogram.items()):
        cumulative_count += count
        for name, fraction in (("p50", 0.5), ("p99", 0.99), ("p9999", 0.9999), ("max", 1)):
            if cumulative_count >= fraction * total:
                percentiles.setdefault(name, value)
    return percentiles


class Report:
    def __init__(self) -> None:
        self.violations: list[Violation] = []
        self.counts: Counter[str] = Counter()
        self.histograms: dict[str, Counter[float]] = defaultdict(Counter)

    def add_violation(self, rule: str, subject: str, time: float, detail: str, packet_count: int = 0) -> None:
        self.violations.append(Violation(rule, subject, time, detail, packet_count))

    def add_duration(self, name: str, seconds: float, count: int = 1) -> None:
        self.histograms[f"{name}_ms"][round(seconds * 1000, 1)] += count

    def summarize(self) -> dict[str, object]:
        violations: dict[str, Counter[str]] = defaultdict(Counter)
        for violation in self.violations:
            violations[violation.rule].update(count=1, packets=violation.packet_count)
        percentiles = {name: get_percentiles(histogram) for name, histogram in sorted(self.histograms.items())}
        return {"counts": dict(sorted(self.counts.items())), **percentiles, "violations": violations}

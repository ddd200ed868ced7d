"""Plots missed packets against delay."""

import statistics
from collections.abc import Sequence
from pathlib import Path

import matplotlib.figure  # type: ignore[import]
from harness import Record


def write_delay_plot(records: Sequence[Record], path: Path) -> None:
    """A record's case is "CONTENDER: SETTING". Each point sums the rounds of one case."""
    curves: dict[str, list[tuple[float, float]]] = {}
    for case in dict.fromkeys(record["case"] for record in records):
        rounds = [record for record in records if record["case"] == case]
        owed_count = sum(record["owed"] for record in rounds)
        missed_per_million = 1e6 * sum(record["missed"] for record in rounds) / owed_count if owed_count else 1e6
        delay_ms = statistics.median(record["delay_ms"] for record in rounds)
        curves.setdefault(case.split(":")[0], []).append((delay_ms, missed_per_million))

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "feedrelay"})
    figure = matplotlib.figure.Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.add_subplot(xlabel="Delay from venue to subscriber (ms)", ylabel="Missed packets per million")
    for (contender, points), marker in zip(curves.items(), "os^x"):
        axes.plot(*zip(*points), marker=marker, label=contender, clip_on=False)
    axes.set_yscale("symlog", linthresh=1)
    axes.set_xlim(left=100)
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path, metadata={"Date": None, "Creator": None})

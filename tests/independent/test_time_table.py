"""The time table reports a model run's known times."""

import pytest
from model_run import ModelRun
from verifier.plan import Fault
from verifier.time_table import format_time_table, get_quantile


def find_row(run, *first_cells):
    lines = format_time_table(run.plan, run.make_record(), "tunnel").splitlines()
    rows = [line.strip("| ").split(" | ") for line in lines]
    return next(row[len(first_cells) :] for row in rows if tuple(row[: len(first_cells)]) == first_cells)


@pytest.mark.parametrize("fraction, expected", [(0.5, 50), (0.9, 90), (0.99, 99), (1, 100)])
def test_quantile(fraction, expected):
    assert get_quantile(range(100, 0, -1), fraction) == expected


def test_limit_of_a_join_is_the_next_keyframe():
    run = ModelRun()
    run.drop_packets(50, 99)
    assert find_row(run, "run: first keyframes")[2:4] == ["4.50 / 4.50 / 4.50", "3.50 / 3.50 / 3.50"]


def test_limit_of_a_recovery_is_the_last_slot_without_a_healthy_path():
    run = ModelRun()
    run.plan.faults.append(Fault("kill", 10, 12, ["gateway-us"]))
    run.lose_packets(500, 749)
    assert find_row(run, "run: last gaps end")[2:4] == ["17.50 / 17.50 / 17.50", "16.48 / 16.48 / 16.48"]


def test_cpu_time_and_traffic_are_averaged_per_role():
    run = ModelRun()
    for time in range(1, 5):
        sample = {
            "core_count": 4,
            "busy": 0.5,
            "cpu_seconds": {"user": 1, "kernel": 0.6, "softirq": 0.2, "steal": 0.2, "disk_wait": 0.4, "idle": 1.6},
            "process_seconds": {"feedrelay": 1, "tunnel": 0.6, "python3": 0.2},
            "wait_seconds": {"cpu": 0.07, "io": 0.1},
            "network_bytes": {"lo": [time * 10**9] * 2, "eth0": [time * 10**6, time * 10**7]},
        }
        run.extra_entries.append({"type": "cpu", "subject": "edge-us-1", "time": time, **sample})
    expected = ["50 / 50 / 50", "25 / 15 / 5 / 5 / 10 / 40", "25 / 15 / 5", "7 / 10", "8 / 8", "80 / 80"]
    assert find_row(run, "run", "1 × 4 edge") == expected

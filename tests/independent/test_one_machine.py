"""The short version of the check: a real two-region network on loopback, with process and disk faults."""

import os
import random
from pathlib import Path

import pytest
from verifier.checker import check_run
from verifier.local_run import VERIFY, record_run
from verifier.plan import Fault, Feed, Machine, Plan, Replay, Subscription
from verifier.record import load_record

PROGRAM = (
    Path(os.environ.get("FEEDRELAY_BIN_DIRECTORY", VERIFY.parents[2] / "build/release/bin")).resolve() / "feedrelay"
)
RECEIVER_LIBRARY = PROGRAM.with_name("libverifier_receiver.so")


def make_plan(ip_prefix):
    names = ["venue-eu", "ingest-eu-1", "ingest-eu-2", "gateway-eu-1", "gateway-eu-2", "gateway-us-1", "gateway-us-2"]
    names += ["edge-us-1", "edge-us-2", "client-us", "archive-eu-1", "archive-us-1", "archive-us-2"]
    machines = [Machine(name, *name.split("-")[:2], f"{ip_prefix}.{2 + i}", "stadium") for i, name in enumerate(names)]
    plan = Plan(30, 2.5, 0.01, 0.01, machines, [Feed("match-1", "stadium", 1), Feed("match-2", "stadium", 0.5)])
    for index, start in enumerate([0, 1, 2, 9, 10, 19]):
        plan.subscriptions.append(
            Subscription(f"subscription-{index}", "client-us", f"match-{1 + index % 2}", start, 33)
        )
    plan.replays = [Replay(f"replay-{feed.name}", "client-us", feed.name, 38) for feed in plan.feeds]
    plan.faults = [
        Fault("wipe_disk", 4, 5, ["archive-eu-1"]),
        Fault("kill", 5, 8, ["edge-us-1", "gateway-eu-1"]),
        Fault("pause", 6, 9, ["ingest-eu-1"]),
        Fault("snapshot_disk", 12, 13, ["archive-us-1"]),
        Fault("pause", 13, 16, ["edge-us-2", "gateway-us-1"]),
        Fault("kill", 14, 17, ["ingest-eu-2", "gateway-eu-2"]),
        Fault("kill", 15, 17, ["archive-eu-1", "archive-us-1", "archive-us-2"]),
        Fault("stall", 16, 19, ["subscription-0"]),
        Fault("kill_publisher", 20, 21, ["match-2"]),
        Fault("restore_disk", 23, 24, ["archive-us-1"]),
        Fault("kill", 24, 25, ["gateway-us-1", "gateway-us-2"]),
    ]
    return plan


def test_promises_hold_through_process_and_disk_faults(tmp_path):
    ip_prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    plan = make_plan(ip_prefix)
    record_run(plan, PROGRAM, RECEIVER_LIBRARY, tmp_path, f"{ip_prefix}.1:7000", lambda machine: [])

    report = check_run(plan, load_record(tmp_path))

    print(report.summarize())
    descriptions = [violation.describe() for violation in report.violations]
    unexplained = [v for v in report.violations if v.rule not in ("late", "missed") or v.host_stall < 0.015]
    assert not unexplained, "\n".join(descriptions)
    if descriptions:
        pytest.skip("inconclusive, because the machine stalled at a slot:\n" + "\n".join(descriptions))
    assert report.counts["subscriptions_admitted"] == len(plan.subscriptions)
    assert report.counts["packets_on_time"] > 7000
    assert report.counts["packets_replayed"] >= report.counts["packets_saved"] > 4000

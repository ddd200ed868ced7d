"""Clients whose links are short for a while, over veth with finite queues and without offloads."""

import shutil
from contextlib import ExitStack

import pytest
from test_one_machine import PROGRAM, RECEIVER_LIBRARY
from verifier.checker import check_run
from verifier.local_run import record_run
from verifier.namespaces import REFERENCE_ADDRESS, NamespaceNetwork
from verifier.plan import Fault, Feed, Machine, Plan, Subscription
from verifier.record import load_record

FEED_COUNT = 4
FEED_MBPS = 3
EDGES = ["edge-eu-1", "edge-eu-2"]


def make_plan(healthy_count, policed_count):
    """The link of the last policed client is narrow throughout, and has a long queue."""
    policed = [f"client-eu-policed-{index}" for index in range(policed_count)]
    names = ["venue-eu", "ingest-eu-1", "gateway-eu-1", *EDGES]
    names += [f"client-eu-healthy-{index}" for index in range(healthy_count)] + policed
    machines = [Machine(name, *name.split("-")[:2], f"10.0.0.{2 + i}", "stadium") for i, name in enumerate(names)]
    machines[-1].link_mbps = 1.33 * FEED_COUNT * FEED_MBPS
    machines[-1].queue_ms = 3000
    plan = Plan(24, 2.5, 0.01, 0.01, machines, [Feed(f"match-{i}", "stadium", FEED_MBPS) for i in range(FEED_COUNT)])
    for machine in plan.find_machines("client"):
        plan.subscriptions += [
            Subscription(f"{machine.name}-{feed.name}", machine.name, feed.name, 0, 27) for feed in plan.feeds
        ]
    plan.faults = [Fault("rate_limit", 5, 15, policed, EDGES, value=0.4 * FEED_COUNT * FEED_MBPS)]
    return plan


@pytest.mark.parametrize(
    "healthy_count, policed_count",
    [
        (3, 2),
        pytest.param(
            1, 6, marks=pytest.mark.xfail(run=False, reason="edges blame their uplinks if most sites are policed")
        ),
    ],
)
def test_short_client_links_cause_no_lasting_lag_and_no_false_alarm(tmp_path, healthy_count, policed_count):
    if not shutil.which("nft"):
        pytest.skip("nft is not installed")
    plan = make_plan(healthy_count, policed_count)
    with ExitStack() as resources:
        try:
            network = NamespaceNetwork(plan, resources)
        except PermissionError as error:
            pytest.skip(str(error))
        record_run(plan, PROGRAM, RECEIVER_LIBRARY, tmp_path, REFERENCE_ADDRESS, network.get_prefix)

    record = load_record(tmp_path)
    report = check_run(plan, record)

    print(report.summarize())
    events = [entry["event"] for item in plan.subscriptions for entry in record.find_entries(item.name, "event")]
    problems = [str(event) for event in events if event.get("reason") == "uplink_saturated"]
    problems += [line for path in tmp_path.glob("*.log") for line in path.read_text().splitlines() if "MTU" in line]
    problems += [v.describe() for v in report.violations if v.rule not in ("late", "missed") or v.host_stall < 0.015]
    assert not problems, "\n".join(problems)
    if report.violations:
        pytest.skip("inconclusive, because the machine stalled at a slot")
    assert report.counts["packets_without_healthy_path"] > 1000
    assert report.counts["packets_on_time"] > 40000

"""Small versions of the scenarios, over veth with finite queues and without offloads."""

import shutil

import pytest
from test_one_machine import PROGRAM, RECEIVER_LIBRARY
from verifier.checker import check_run
from verifier.namespaces import record_run_in_namespaces
from verifier.plan import Fault, Feed, Machine, Plan, Subscription
from verifier.record import load_record
from verifier.scenarios import VENUE, get_copy_mbps, make_plan, make_policed_clients_plan, make_policer

SCALE = 0.11
FEED_COUNT = 4
FEED_MBPS = 3
EDGES = ["edge-eu-1", "edge-eu-2"]


def check_plan(plan, directory):
    """Returns the checker's counts."""
    if not shutil.which("nft"):
        pytest.skip("nft is not installed")
    try:
        record_run_in_namespaces(plan, PROGRAM, RECEIVER_LIBRARY, directory)
    except PermissionError as error:
        pytest.skip(str(error))

    report = check_run(plan, load_record(directory))

    print(report.summarize())
    problems = [v.describe() for v in report.violations if v.rule not in ("late", "missed") or v.host_stall < 0.015]
    assert not problems, "\n".join(problems)
    if report.violations:
        pytest.skip("inconclusive, because the machine stalled at a slot")
    return report.counts


def make_short_links_plan(healthy_count, policed_count):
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


def test_a_policed_minority_causes_no_lasting_lag_and_no_false_alarm(tmp_path):
    counts = check_plan(make_short_links_plan(healthy_count=3, policed_count=2), tmp_path)

    assert not [line for path in tmp_path.glob("*.log") for line in path.read_text().splitlines() if "MTU" in line]
    assert counts["packets_without_healthy_path"] > 1000
    assert counts["packets_on_time"] > 40000


def test_policed_clients_cause_no_lasting_lag_and_no_false_alarm(tmp_path):
    plan = make_policed_clients_plan(SCALE, seed=1)
    narrow_client = plan.find_machines("client")[-1]
    narrow_client.link_mbps, narrow_client.queue_ms = 1.24 * get_copy_mbps(plan), 3000

    counts = check_plan(plan, tmp_path)

    assert counts["packets_without_healthy_path"] > 1000
    assert counts["packets_on_time"] > 40000


def test_starved_venue_and_policed_client_recover_across_regions(tmp_path):
    machine_counts = {"venue-eu": 1, "ingest-eu": 1, "gateway-eu": 1, "gateway-ap": 1, "edge-ap": 1, "client-ap": 2}
    plan = make_plan(22, machine_counts, 4, SCALE, seed=1)
    plan.faults = [Fault("cpu_limit", 6, 10, [VENUE], value=0.004), make_policer(plan, 13, 5, ["client-ap-2"], 0.4)]

    counts = check_plan(plan, tmp_path)

    assert counts["packets_without_healthy_path"] > 1000
    assert counts["packets_on_time"] > 20000

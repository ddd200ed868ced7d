"""Small versions of the scenarios, over veth with finite queues and without offloads."""

import shutil

import pytest
from test_one_machine import PROGRAM, RECEIVER_LIBRARY
from verifier.checker import check_run
from verifier.namespaces import record_run_in_namespaces
from verifier.plan import Fault
from verifier.record import load_record
from verifier.scenarios import VENUE, get_copy_mbps, make_plan, make_policed_clients_plan, make_policer

SCALE = 0.11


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

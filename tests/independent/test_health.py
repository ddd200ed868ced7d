"""The checker's reading of "healthy path", for a packet stamped at 10 s with a slot at 12.5 s."""

import pytest
from model_run import make_plan
from verifier.health import Health
from verifier.plan import Fault

DIRECT_LINK = (["gateway-eu"], ["gateway-us"])
ALL_LINKS = (["gateway-eu", "gateway-ap"], ["gateway-us"])
EDGES = ["edge-us-1", "edge-us-2"]

CASES = {
    "no fault": ([], True),
    "one ingest and one edge down": ([Fault("kill", 0, 20, ["ingest-eu-1", "edge-us-2"])], True),
    "both ingests down": ([Fault("kill", 0, 20, ["ingest-eu-1"]), Fault("pause", 12, 20, ["ingest-eu-2"])], False),
    "through the third region": ([Fault("partition", 0, 20, *DIRECT_LINK)], True),
    "one direction cut": ([Fault("one_way_partition", 0, 20, *ALL_LINKS)], False),
    "one path cut": ([Fault("partition", 0, 20, *ALL_LINKS, path=0)], True),
    "both paths bad": ([Fault("small_mtu", 0, 20, *ALL_LINKS, 0), Fault("heavy_loss", 0, 20, *ALL_LINKS, 1)], False),
    "a short interruption": ([Fault("partition", 11, 11.5, *ALL_LINKS)], True),
    "the end of a long cut": ([Fault("partition", 0, 10.4, *ALL_LINKS)], True),
    "interruptions add up": ([Fault("partition", time, time + 0.3, *ALL_LINKS) for time in (10.5, 11.5)], False),
    "simultaneous interruptions": ([Fault("partition", time, time + 0.3, *ALL_LINKS) for time in (11, 11.1)], True),
    "resumed just before": ([Fault("pause", 0, 9.9, ["gateway-us"])], True),
    "resumed just after": ([Fault("pause", 0, 10.1, ["gateway-us"])], False),
    "subscriber resumed just before": ([Fault("stall", 0, 9.9, ["viewer"])], True),
    "restarted less than 2 s before": ([Fault("kill", 0, 8.1, ["gateway-us"])], False),
    "restarted 2 s before": ([Fault("kill", 0, 8, ["gateway-us"])], True),
    "killed just before the slot": ([Fault("kill", 12.4, 20, ["gateway-us"])], False),
    "rate limit below the demand": ([Fault("rate_limit", 0, 20, ["client-us"], EDGES, value=3)], False),
    "rate limit on the link to one edge": ([Fault("rate_limit", 0, 20, ["client-us"], EDGES[:1], value=3)], True),
    "wrong clock": ([Fault("clock_step", 0, 20, ["gateway-us"], value=1000)], True),
    "subscriber frozen briefly before the slot": ([Fault("stall", 12, 12.4, ["viewer"])], True),
    "subscriber frozen briefly at the slot": ([Fault("stall", 12.4, 12.6, ["viewer"])], False),
    "publisher killed": ([Fault("kill_publisher", 12, 13, ["feed"])], False),
    "another publisher killed": ([Fault("kill_publisher", 12, 13, ["other-feed"])], True),
}


@pytest.mark.parametrize("faults, expected", CASES.values(), ids=CASES)
def test_healthy_path(faults, expected):
    assert Health(make_plan(), faults).has_healthy_path("feed", "client-us", "viewer", 10) == expected


def test_delay_must_cover_six_round_trips():
    plan = make_plan()
    plan.delay = 2.0
    assert Health(plan, []).has_healthy_path("feed", "client-us", "viewer", 10)
    assert not Health(plan, [Fault("partition", 0, 20, *DIRECT_LINK)]).has_healthy_path(
        "feed", "client-us", "viewer", 10
    )

"""The plan of the whole tournament has the promised shape."""

from collections import Counter

from verifier.health import Health
from verifier.plan import NODE_ROLES
from verifier.surge_scenario import PHASES, SurgeShape, make_surge_plan


def test_outputs_grow_tenfold_on_250_sites():
    outputs = make_surge_plan(SurgeShape(), 1, seed=1).subscriptions
    surge_start = PHASES["surge"][0]
    assert Counter(Counter(item.site for item in outputs).values()) == {60: 250}
    assert len({item.feed for item in outputs if item.start < surge_start}) == 64
    counts = [sum(item.start <= surge_start + offset for item in outputs) for offset in (-1, 2, 30)]
    assert counts == [1500, 2500, 15000]


def test_feeds_of_a_site_are_limited():
    outputs = make_surge_plan(SurgeShape(feeds_per_site=7), 1, seed=1).subscriptions
    assert max(Counter(site for site, _ in {(item.site, item.feed) for item in outputs}).values()) == 7


def test_faults_hit_every_tier_and_leave_a_healthy_path():
    plan = make_surge_plan(SurgeShape(), 1, seed=1)
    killed_names = [name for fault in plan.faults if fault.kind == "kill" for name in fault.targets]
    assert {plan.get_machine(name).role for name in killed_names} == set(NODE_ROLES)
    health = Health(plan, plan.faults)
    for feed in plan.feeds[:16]:
        for client in plan.find_machines("client"):
            times = range(PHASES["cut"][0] - 3)
            assert all(health.has_healthy_path(feed.name, client.name, "output", time) for time in times)

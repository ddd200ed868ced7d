"""Scenario families of a venue's redundancy: standby publishers and bonded uplinks."""
import math
import random

from path_health import IP_BYTES_PER_PAYLOAD_BYTE, Table

RESTART_GRACE_S = 2
NODE_FAULTS: list[Table] = [
    dict(action="kill"),
    dict(action="kill", power_loss=True),
    dict(action="pause"),
    dict(action="cut"),
    dict(action="cut", direction="forward"),
    dict(action="cut", direction="reverse"),
    dict(action="flap", period_ms=60),
    dict(action="flap", period_ms=700),
    dict(action="impair", loss_percent=40),
    dict(action="impair", rate_mbps=0.4),
]


def generate_takeovers(seed: int) -> Table:
    """The two publishers fail in turn, some of them together with an ingest, while subscribers join."""
    rng = random.Random(seed)

    def draw_time(minimum: float, maximum: float) -> float:
        return round(rng.uniform(minimum, maximum), 3)

    delay_s = rng.choice([1, 1.5, 2.5, 2.5, 2.5, 4])
    events: list[Table] = []
    time_s = draw_time(2.5, 4)
    position = rng.choice([0, 0, 0, 1])
    ingest_index = rng.randrange(2)
    for _ in range(rng.choice([1, 2, 2, 3])):
        duration_s = rng.choice([draw_time(0.05, 0.6), draw_time(0.6, 3)])
        fault = rng.choice([*NODE_FAULTS, dict(action="mute")])
        events.append(dict(at_s=time_s, duration_s=duration_s, target=f"publisher:*:{position}", **fault))
        if rng.random() < 0.4:
            fault = rng.choice([*NODE_FAULTS, dict(action="drain")])
            start_s = draw_time(time_s - 0.6, time_s + 0.6)
            events.append(dict(at_s=start_s, duration_s=draw_time(0.3, 2), target=f"ingest:*:{ingest_index}", **fault))
        if rng.random() < 0.6:
            events.append(dict(at_s=draw_time(time_s - 1, time_s + 1), action="join", count=3, over_s=draw_time(0, 1)))
        end_s = time_s + duration_s
        time_s = draw_time(end_s + RESTART_GRACE_S, end_s + RESTART_GRACE_S + delay_s)
        position = rng.choice([position, 1 - position, 1 - position, 1 - position])
    path_round_trip_ms = rng.choice([20, 60 * delay_s / 2])
    return dict(
        duration_s=math.ceil(end_s + 2),
        delay_ms=int(delay_s * 1000),
        topology=dict(
            venues=1,
            ingests_per_venue=2,
            regions=2,
            gateways_per_region=2,
            edges_per_region=2,
            archives=rng.choice([0, 2]),
        ),
        feeds=dict(count=2, publishers_per_feed=2, bitrate_mbps=[0.5, 3], gop_ms=[500, 2000], keyframe_ratio=8),
        paths=[dict(rtt_ms=path_round_trip_ms, jitter_ms=3, loss_percent=loss) for loss in (0.5, 3)],
        venue_links=dict(rtt_ms=[2, 20], loss_percent=rng.choice([0, 0.3, 3])),
        access_links=dict(rtt_ms=[5, 30], jitter_ms=2, loss_percent=rng.choice([0.2, 3])),
        clocks=dict(offset_ms=[-5000, 5000], drift_ppm=[-100, 100]),
        subscribers=dict(rights_holders=2, subscriptions=rng.choice([1, 4])),
        events=sorted(events, key=lambda event: float(event["at_s"])),
    )


def generate_slow_uplinks(seed: int) -> Table:
    """Each uplink of the clients is slower than the feed. Together they have at least 1.3 times its rate."""
    rng = random.Random(seed)
    bitrate = rng.choice([3, 3, 8])
    total_factor = rng.choice([1.3, 1.3, 1.5, 1.8])
    shares = [1.0]
    while max(shares) * total_factor > 0.97 * sum(shares):
        shares = [rng.uniform(1, 3) for _ in range(rng.randint(2, 4))]
    total_mbps = bitrate * IP_BYTES_PER_PAYLOAD_BYTE * total_factor
    return dict(
        duration_s=12,
        topology=dict(
            venues=1,
            ingests_per_venue=2,
            regions=1,
            gateways_per_region=2,
            edges_per_region=2,
            archives=rng.choice([0, 0, 2]),
        ),
        feeds=dict(count=1, bitrate_mbps=bitrate, gop_ms=1000, keyframe_ratio=rng.choice([4, 8])),
        uplinks=[
            dict(
                rtt_ms=rng.randint(5, 100),
                rate_mbps=round(total_mbps * share / sum(shares), 3),
                queue_ms=rng.choice([30, 50, 200, 600]),
                loss_percent=rng.choice([0, 0.2, 1]),
            )
            for share in shares
        ],
        venue_links=dict(rtt_ms=4),
        access_links=dict(rtt_ms=5),
        subscribers=dict(rights_holders=2, subscriptions=2),
    )

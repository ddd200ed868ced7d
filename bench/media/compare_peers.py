"""Compares feedrelay with the installed libsrt and librist through the lab's link emulator: docs/performance.md."""

import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from delay_plot import write_delay_plot
from harness import (
    FEED_MBPS,
    Experiment,
    Record,
    Run,
    Stream,
    allocate_address,
    load_scenario,
    run_experiments,
    run_lab,
    stop_and_read_report,
)

DELAY_MS = 2500
PEER_NAMES = {"srt": "libsrt", "rist": "librist"}
# Each library's cheapest write interval. librist stops repairing while ten or more packets are queued.
FAN_OUT_BATCH_MS = {"srt": 10, "rist": 3}
FAN_OUT_RECEIVER_COUNT = 30
# Each library sends from one thread per port.
FAN_OUT_SENDER_COUNT = 3
CHAIN_DURATION_S = 26
CHAIN_CUTS = [{"at_s": 7 + 10 * path, "action": "cut", "target": f"path:{path}", "duration_s": 5} for path in (0, 1)]
OWN_DELAYS_MS = [110, 120, 135, 160, 200, 260, 320, 650]
# The latency of the venue, backbone and access hop. The chain's propagation adds 100 ms.
PEER_LATENCIES_MS = [
    (30, 150, 40),
    (40, 220, 50),
    (40, 300, 60),
    (60, 350, 80),
    (60, 400, 80),
    (80, 450, 100),
    (120, 800, 160),
]
# The downstream host, which dials, the upstream host, and the path.
VENUE_LINKS = ["gateway:0:0,ingest:0:0", "gateway:0:0,ingest:0:1"]
BACKBONE_LINKS = ["gateway:1:0,gateway:0:0,0", "gateway:1:0,gateway:0:0,1"]
ACCESS_LINKS = ["subscriber:0,edge:1:0"]


@dataclass
class Hop:
    links: Sequence[str]
    latency_ms: int


def create_chain_scenario(delay_ms: int, cuts: Sequence[Record]) -> Record:
    """low-delay.toml's links, with one feed and one subscription in another region."""
    return load_scenario(
        "low-delay",
        seed=random.randrange(1 << 30),
        duration_s=CHAIN_DURATION_S,
        delay_ms=delay_ms,
        topology={"venues": 1, "regions": 2},
        feeds={"count": 1, "bitrate_mbps": FEED_MBPS},
        subscribers={"subscriptions": 0},
        events=[{"at_s": 0, "action": "join", "count": 1, "over_s": 0, "regions": [1]}, *cuts],
    )


def run_peer_chain(protocol: str, hops: Sequence[Hop], cuts: Sequence[Record], *options: str) -> Record:
    listen_addresses = [allocate_address() for _ in hops]
    dial_addresses = [[allocate_address() for _ in hop.links] for hop in hops]
    forwardings = [
        f"{dial_address},{listen_addresses[index]},{link}"
        for index, hop in enumerate(hops)
        for dial_address, link in zip(dial_addresses[index], hop.links)
    ]
    with Run() as run:
        emulator = run.start_emulator(create_chain_scenario(DELAY_MS, cuts), forwardings)
        stream = Stream(time.monotonic() + 2, CHAIN_DURATION_S - 2)
        for index in range(len(hops) + 1):
            arguments = [protocol, *stream.get_arguments(), *options]
            if index > 0:
                arguments += ["--dial", *dial_addresses[index - 1], "--dial-latency-ms", hops[index - 1].latency_ms]
            if index < len(hops):
                arguments += ["--listen", listen_addresses[index], "--listen-latency-ms", hops[index].latency_ms]
            node = run.start_process("peer_node", *arguments)
        stream.wait_for_end(sum(hop.latency_ms for hop in hops) / 1000)
        report = stop_and_read_report(node)
        payload_bytes = FEED_MBPS * 125_000 * (stream.duration_s + 1)
        overhead = stop_and_read_report(emulator)["backbone_ip_bytes"] / payload_bytes
        return {key: report[key] for key in ("delay_ms", "owed", "missed")} | {"backbone_overhead": overhead}


def run_own_chain(delay_ms: int, cuts: Sequence[Record]) -> Record:
    report = run_lab(create_chain_scenario(delay_ms, cuts))
    packets = {key: report["packets"][key] for key in ("owed", "missed")}
    return {"delay_ms": float(delay_ms), **packets, "backbone_overhead": report["backbone_overhead"]}


def run_peer_delay(protocol: str, path_count: int, latencies_ms: Sequence[int]) -> Record:
    links = [VENUE_LINKS[:path_count], BACKBONE_LINKS[:path_count], ACCESS_LINKS]
    cuts, label = (CHAIN_CUTS, "two paths") if path_count == 2 else ([], "one path, no cut")
    record = run_peer_chain(protocol, [Hop(*pair) for pair in zip(links, latencies_ms)], cuts, "--aggressive")
    return {"case": f"{PEER_NAMES[protocol]}, {label}: {'/'.join(map(str, latencies_ms))}", **record}


def compare_delay() -> list[Record]:
    """The contenders take turns; the delays of one contender run at the same time."""
    with ThreadPoolExecutor(len(OWN_DELAYS_MS)) as pool:
        own_records = pool.map(lambda delay_ms: run_own_chain(delay_ms, CHAIN_CUTS), OWN_DELAYS_MS)
        records = [{"case": f"feedrelay: {record['delay_ms']:.0f}", **record} for record in own_records]
        for protocol, path_count in [("srt", 2), ("rist", 2), ("srt", 1)]:
            records += pool.map(
                lambda latencies_ms: run_peer_delay(protocol, path_count, latencies_ms), PEER_LATENCIES_MS
            )
    return records


def compare_backbone() -> list[Record]:
    """The peers keep their default repair, which sends the fewest bytes."""
    cuts = CHAIN_CUTS[:1]
    with ThreadPoolExecutor() as pool:
        futures = {"feedrelay": pool.submit(run_own_chain, DELAY_MS, cuts)}
        for protocol, path_count, label in [("srt", 2, "two paths"), ("rist", 2, "two paths"), ("srt", 1, "one path")]:
            hops = [Hop(BACKBONE_LINKS[:path_count], DELAY_MS)]
            futures[f"{PEER_NAMES[protocol]}, {label}"] = pool.submit(run_peer_chain, protocol, hops, cuts)
        return [{"case": case, **future.result()} for case, future in futures.items()]


def run_peer_fan_out(protocol: str) -> Record:
    """The senders generate the stream themselves, so unlike an edge they pay nothing for receiving it."""
    listen_addresses = [allocate_address() for _ in range(FAN_OUT_SENDER_COUNT)]
    dial_addresses = [allocate_address() for _ in range(FAN_OUT_RECEIVER_COUNT)]
    forwardings = [
        f"{address},{listen_addresses[index % FAN_OUT_SENDER_COUNT]},subscriber:{index},edge:0:0"
        for index, address in enumerate(dial_addresses)
    ]
    with Run() as run:
        run.start_emulator(load_scenario("edge-density"), forwardings)
        stream = Stream(time.monotonic() + 2, 12, warm_up_s=1)
        node = [protocol, *stream.get_arguments()]
        batch_ms = FAN_OUT_BATCH_MS[protocol]
        senders = [
            run.start_process("peer_node", *node, "--listen", address, "--batch-ms", batch_ms)
            for address in listen_addresses
        ]
        receivers = [
            run.start_process("peer_node", *node, "--dial", address, "--batch-ms", 2) for address in dial_addresses
        ]
        cores = sum(stream.measure_cores(senders, DELAY_MS / 1000))
        stream.wait_for_end(DELAY_MS / 1000)
        reports = [stop_and_read_report(receiver) for receiver in receivers]
    packets = {key: sum(report[key] for report in reports) for key in ("owed", "missed")}
    return {"case": PEER_NAMES[protocol], "subscriptions_per_core": len(receivers) / cores, **packets}


def run_roofline(case: str, *options: str) -> Record:
    with Run() as run:
        roofline = run.start_process("udp_roofline", *options)
        roofline.wait()
        return {"case": case, "subscriptions_per_core": float(stop_and_read_report(roofline)["subscriptions_per_core"])}


def compare_fan_out(**scenario_changes: Record) -> list[Record]:
    report = run_lab(load_scenario("edge-density", duration_s=15, **scenario_changes))
    packets = {key: report["packets"][key] for key in ("owed", "missed")}
    return [
        {"case": "feedrelay", "subscriptions_per_core": report["subscriptions_per_edge_core"], **packets},
        *map(run_peer_fan_out, PEER_NAMES),
        run_roofline("kernel roofline"),
        run_roofline("kernel roofline, no GRO", "--no-gro"),
    ]


def run_receiver(case: str, protocol: str, *options: object) -> Record:
    """Every receiver does the same job: it passes a smooth stream from a clean link on to a decoder, over UDP."""
    input_address, dial_address, output_url = allocate_address(), allocate_address(), f"udp://{allocate_address()}"
    with Run() as run:
        if protocol == "feedrelay":
            run.start_network(FEED_MBPS)
        else:
            scenario = load_scenario("edge-density", access_links={"loss_percent": 0})
            run.start_emulator(scenario, [f"{dial_address},{input_address},subscriber:0,edge:0:0"])
        stream = Stream(time.monotonic() + 1, 12, warm_up_s=1)
        decoder = run.start_process("stream_probe", "check", output_url, *stream.get_arguments())
        if protocol == "feedrelay":
            run.start_client("publish", f"udp://{input_address}")
            receiver = run.start_client("subscribe", output_url, *options)
            run.start_process("stream_probe", "send", f"udp://{input_address}", *stream.get_arguments())
        else:
            arguments = [protocol, *stream.get_arguments()]
            run.start_process(
                "peer_node", *arguments, "--listen", input_address, "--batch-ms", FAN_OUT_BATCH_MS[protocol]
            )
            receiver = run.start_process("peer_node", *arguments, "--dial", dial_address, "--udp", output_url)
        [cores] = stream.measure_cores([receiver], DELAY_MS / 1000)
        stream.wait_for_end(DELAY_MS / 1000)
        report = stop_and_read_report(decoder)
    return {"case": case, "cpu_percent": 100 * cores} | {
        key: report[key] for key in ("spread_p99_ms", "owed", "missed")
    }


def compare_receivers() -> list[Record]:
    """The contenders run at the same time, because the cost of a wake-up varies with the host's other load."""
    names = {"feedrelay": "feedrelay", **PEER_NAMES}
    with ThreadPoolExecutor() as pool:
        return list(pool.map(run_receiver, names.values(), names.keys()))


def compare_granularities() -> list[Record]:
    with ThreadPoolExecutor() as pool:
        return list(pool.map(lambda ms: run_receiver(f"{ms} ms", "feedrelay", "--granularity-ms", ms), (0, 1, 2, 4, 8)))


def main() -> None:
    experiments: dict[str, Experiment] = {
        "fan-out": compare_fan_out,
        "small-fan-out": lambda: compare_fan_out(feeds={"count": 4}, subscribers={"subscriptions": 500}),
        "receiver": compare_receivers,
        "granularity": compare_granularities,
        "delay": compare_delay,
        "backbone": compare_backbone,
    }
    path, records = run_experiments(__doc__, experiments)
    if delay_records := [record for record in records if record["experiment"] == "delay"]:
        write_delay_plot(delay_records, path.with_suffix(".svg"))
        print(f"The plot is in {path.with_suffix('.svg')}")


if __name__ == "__main__":
    main()

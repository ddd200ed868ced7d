"""Measures one `feedrelay subscribe` that releases 48 feeds of 27.5 Mbit/s to UDP decoders. It needs about 16 cores.

Every packet is checked at its decoder. The encoders send evenly, or 50 frames a second with one burst for each.
"""

import functools
import os
import time
from pathlib import Path

from harness import FEED_MBPS, Record, Run, Stream, allocate_address, load_scenario, run_experiments
from harness import stop_and_read_report

DELAY_S = 2.5
DURATION_S = 11
FEED_COUNT = int(os.environ.get("FEED_COUNT", 48))
VENUE_COUNT = 4
FRAME_INTERVAL_US = 20_000


def measure_site(
    burst_interval_us: int, core_count: int | None = None, feed_count: int = FEED_COUNT, outputs_per_feed: int = 1
) -> list[Record]:
    """With `core_count`, the subscriber has that many cores to itself."""
    cores = sorted(os.sched_getaffinity(0))
    feeds = [{"name": f"probe-{n}", "venue": n % VENUE_COUNT, "bitrate_mbps": FEED_MBPS} for n in range(feed_count)]
    scenario = load_scenario(
        "edge-density",
        duration_s=600,
        topology={"venues": VENUE_COUNT, "edges_per_region": 2},
        feeds={"count": 1, "bitrate_mbps": 0.1},
        external_feeds=feeds,
        subscribers={"rights_holders": 1, "subscriptions": 1},
    )
    with Run() as run:
        run.stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores[core_count or 0 :])
        run.start_lab(scenario)
        profiles = run.directory / "lab/profiles"
        start_s = time.monotonic() + 2
        streams = [Stream(start_s + n * FRAME_INTERVAL_US / 1e6 / feed_count, DURATION_S) for n in range(feed_count)]
        decoders = []
        outputs = []
        for feed, stream in zip(feeds, streams):
            input_url = f"udp://{allocate_address()}"
            options = ["--profile", profiles / f"venue-{feed['venue']}.toml", "--log-level", "warning"]
            run.start_process("feedrelay", "publish", *options, "--feed", feed["name"], "--input", input_url)
            schedule = stream.get_arguments()
            run.start_process("stream_probe", "send", input_url, "--burst-us", burst_interval_us, *schedule)
            for _ in range(outputs_per_feed):
                output_url = f"udp://{allocate_address()}"
                decoders.append(run.start_process("stream_probe", "check", output_url, *schedule))
                outputs += ["--feed", feed["name"], "--output", output_url]
        os.sched_setaffinity(0, cores[:core_count])
        options = ["--profile", profiles / "region-0.toml", "--log-level", "warning"]
        subscriber = run.start_process("feedrelay", "subscribe", *options, *outputs)
        (used_cores,) = streams[0].measure_cores([subscriber], DELAY_S)
        thread_count = len(list(Path(f"/proc/{subscriber.pid}/task").iterdir()))
        streams[-1].wait_for_end(DELAY_S)
        reports = [stop_and_read_report(decoder) for decoder in decoders]
    record = {"case": f"{feed_count} feeds", "cores": used_cores, "threads": thread_count}
    record |= {key: sum(report[key] for report in reports) for key in ("owed", "missed", "corrupt")}
    return [record | {key: max(report[key] for report in reports) for key in ("spread_p99_ms", "spread_max_ms")}]


if __name__ == "__main__":
    run_experiments(
        __doc__,
        {
            "even": functools.partial(measure_site, 250),
            "frames": functools.partial(measure_site, FRAME_INTERVAL_US),
            "even-on-two-cores": functools.partial(measure_site, 250, 2),
            # Each burst is as large as a keyframe: 340 packets.
            "many-outputs": functools.partial(measure_site, 130_000, feed_count=1, outputs_per_feed=40),
        },
    )

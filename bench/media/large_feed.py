"""Sends one feed of 1.5 Gbit/s through `feedrelay publish` and `subscribe`, beside 100 ordinary ones, and replays it.

The encoder sends 50 frames a second, each as one burst. Every packet is checked at the decoder and in the replay.
Beside the 100 feeds, the archives and spools write 1.6 GB/s. Set TMPDIR=/dev/shm unless the disk is that fast.
"""

import functools
import json
import time

from harness import Record, Run, Stream, allocate_address, load_scenario, run_experiments, stop_and_read_report

DELAY_S = 2.5
DURATION_S = 14
# Lets the lab outlast the stream and its replay.
LAB_DURATION_S = 30
FRAME_INTERVAL_US = 20_000


def measure_large_feed(mbps: float, feed_count: int, archive_count: int) -> list[Record]:
    scenario = load_scenario(
        "many-feeds",
        duration_s=LAB_DURATION_S,
        topology={"venues": 10, "edges_per_region": 2, "archives": archive_count},
        feeds={"count": feed_count},
        external_feeds=[{"name": "probe", "venue": 0, "bitrate_mbps": mbps}],
        subscribers={"subscriptions": 2 * feed_count},
        events=[],
    )
    input_url, output_url = f"udp://{allocate_address()}", f"udp://{allocate_address()}"
    with Run() as run:
        report_path = run.directory / "report.json"
        lab = run.start_lab(scenario, "--report", report_path)
        stream = Stream(time.monotonic() + 2, DURATION_S, mbps, warm_up_s=0)
        decoder = run.start_process("stream_probe", "check", output_url, *stream.get_arguments())
        # The subscriber is beyond the backbone.
        subscriber = run.start_client("subscribe", output_url, region=1)
        publisher = run.start_client("publish", input_url, "--spool-dir", run.directory / "spool")
        run.start_process("stream_probe", "send", input_url, "--burst-us", FRAME_INTERVAL_US, *stream.get_arguments())
        publish_cores, subscribe_cores = stream.measure_cores([publisher, subscriber], DELAY_S)
        stream.wait_for_end(DELAY_S)
        record = {"case": f"{mbps} Mbit/s", "publish_cores": publish_cores, "subscribe_cores": subscribe_cores}
        record |= stop_and_read_report(decoder)
        stop_s = time.monotonic()
        publisher.terminate()
        record |= {"publish_status": publisher.wait(), "publish_exit_s": time.monotonic() - stop_s}
        if archive_count > 0:
            replay = run.start_client("replay", "-")
            arguments = ["check-recording", "-", *stream.get_arguments()]
            checker = run.start_process("stream_probe", *arguments, stdin=replay.stdout)
            record["replay_lost"] = json.loads(checker.communicate()[0])["lost"]
            record["replay_status"] = replay.wait()
        lab.communicate()
        report = json.loads(report_path.read_text())
        others = {"others_owed": report["packets"]["owed"], "others_missed": report["packets"]["missed"]}
        return [{**record, **others, "lab_passed": int(report["passed"])}]


if __name__ == "__main__":
    run_experiments(
        __doc__,
        {
            "alone": functools.partial(measure_large_feed, 1500, 1, 0),
            "alone-saved": functools.partial(measure_large_feed, 1500, 1, 2),
            "beside-100": functools.partial(measure_large_feed, 1500, 100, 2),
        },
    )

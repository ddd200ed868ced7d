"""One `feedrelay subscribe` process with several feeds and outputs."""

import os
import subprocess
from pathlib import Path

import pytest
from live_feed import LiveFeed, Subscription
from local_network import read_events, run_feedrelay, wait_until


def list_options(*pairs):
    return [option for feed, url in pairs for option in ("--feed", feed, "--output", url)]


def grant_site_profile(network):
    return network.grant_profile("site", "--region", "west", "--feeds", "*")


def count_subscribers(network):
    edges = [name for name, node in network.get_nodes().items() if node["role"] == "edge"]
    lines = [line for name in edges for line in network.fetch_admin_page(name, "/metrics").splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith("feedrelay_subscribers"))


def list_policies(process):
    return {os.sched_getscheduler(int(task.name)) for task in Path(f"/proc/{process.pid}/task").iterdir()}


def test_outputs_survive_a_stalled_output_a_failed_output_and_a_refused_feed(network, live_feed):
    second_feed = '[[feeds]]\nname = "feed-1"\nvenue = "stadium"\nbitrate_mbps = 5\n\n[[feeds]]\nname = "feed-0"'
    network.edit_config('[[feeds]]\nname = "feed-0"', second_feed)
    network.start_nodes()
    other_feed = LiveFeed(network, "feed-1", suffix="-1", input_port=7001)
    other_feed.stop_event = live_feed.stop_event
    for feed in (live_feed, other_feed):
        feed.start()
        assert network.stop_process(feed.name) == 0

    pipe_path = network.directory / "pipe"
    os.mkfifo(pipe_path)
    events_path = network.directory / "site.jsonl"
    outputs = [Subscription(network, f"output-{index}", feed) for index, feed in enumerate(["feed-0"] * 2 + ["feed-1"])]
    pairs = [("feed-0", pipe_path), ("feed-0", "/dev/full"), ("unknown", "/dev/null")]
    pairs += [(output.feed, output.output_path) for output in outputs]
    with open(os.open(pipe_path, os.O_RDONLY | os.O_NONBLOCK)):
        options = ["--profile", grant_site_profile(network), "--events", events_path, *list_options(*pairs)]
        network.start_process("site", "subscribe", *options)
        wait_until(lambda: any(gap["output"] == 0 for gap in read_events(events_path, "gap")), "the pipe is full")
        for output in outputs:
            output.wait_for_packets(100)
        wait_until(lambda: count_subscribers(network) == 2, "the edges serve each feed once")
        thread_names = [path.read_text() for path in Path(f"/proc/{network.processes['site'].pid}/task").glob("*/comm")]
        assert thread_names.count("watchdog\n") == 1, "the feeds share one releasing thread"
        assert network.stop_process("site") == 1

    events = read_events(events_path)
    assert {(event["feed"], event["output"]) for event in events if "output" in event} == {
        (feed, index) for index, (feed, _) in enumerate(pairs)
    }
    assert sorted(event["feed"] for event in read_events(events_path, "accepted")) == ["feed-0", "feed-1"]
    assert read_events(events_path, "refused")[-1]["feed"] == "unknown"
    assert [event["output"] for event in read_events(events_path, "output_failed")] == [1]
    for index, output in enumerate(outputs, start=3):
        lines = events_path.read_text().splitlines(keepends=True)
        output.events_path.write_text(
            "".join(line for line, event in zip(lines, events) if event.get("output") == index)
        )
        output.assert_complete()
    assert outputs[0].read_numbers() == outputs[1].read_numbers()


def test_the_exit_status_is_3_once_every_feed_is_refused(network):
    network.start_nodes()
    options = list_options(("unknown-1", "/dev/null"), ("unknown-2", "/dev/null"))
    run_feedrelay("subscribe", "--profile", grant_site_profile(network), *options, expected_status=3)


@pytest.mark.parametrize(
    "options, expected_text",
    [
        ("--feed a --feed b --output /dev/null", "--feed is given 2 times and --output 1 times"),
        ("--feed a --output DIR/x --feed b --output DIR/./x", "are the same file"),
        ("--feed a --output - --feed b --output -", "are the same file"),
        ("--feed a --output udp://127.0.0.1:9 --feed b --output udp://127.0.0.1:9", "is given twice"),
    ],
)
def test_ambiguous_outputs_are_usage_errors(network, options, expected_text):
    arguments = [option.replace("DIR", str(network.directory)) for option in options.split()]
    process = network.start_process("site", "subscribe", "--profile", grant_site_profile(network), *arguments)
    assert process.wait(timeout=10) == 2
    assert expected_text in network.read_log("site")


@pytest.mark.parametrize("name", ["publisher", "subscriber"])
def test_a_client_takes_real_time_priority_only_where_it_is_permitted(network, live_feed, name):
    is_permitted = os.nice(0) <= 0 and subprocess.run(["chrt", "-r", "1", "true"]).returncode == 0
    network.start_nodes()
    live_feed.start()
    assert list_policies(network.processes[name]) == {os.SCHED_OTHER, os.SCHED_RR if is_permitted else os.SCHED_OTHER}

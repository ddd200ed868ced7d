"""Changes of rights on a running network: `amend`, `grant --import` and `grants`."""

import contextlib
import json
import resource
import signal
import subprocess
import time
import tomllib
from datetime import datetime, timezone

import pytest
from host_stalls import assert_no_gap
from live_feed import PACKET_BYTES, Subscription
from local_network import FEEDRELAY, describe_profile, read_events, run_feedrelay, wait_until
from media_tools import (
    FRAME_RATE,
    UdpPlayer,
    UdpRecorder,
    decode_frames,
    encode_clip,
    find_free_port,
    find_run,
    split_bytes,
)
from srt_network import enable_srt, grant_urls, read_client_totals, start_decoder, start_publisher
from test_rights import HOLDER_OPTIONS, copy_operator_directory

CLIP_DURATION_S = 40
HEADER = "name,region,feeds,not-before,expires\n"


def format_time(seconds):
    return datetime.fromtimestamp(int(seconds), timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def amend(config_path, name, *options, expected_status=0):
    return run_feedrelay("amend", "--config", config_path, name, *options, expected_status=expected_status)


def import_rows(config_path, text, *options, expected_status=0):
    path = config_path.with_name("rights.csv")
    path.write_text(text)
    options = ["--import", path, "--output-dir", config_path.with_name("profiles"), *options]
    return run_feedrelay("grant", "--config", config_path, *options, expected_status=expected_status)


def list_grants(config_path, *options):
    return json.loads(run_feedrelay("grants", "--config", config_path, "--json", *options).stdout)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file() and path.suffix != ".csv"}


def list_verdicts(subscription):
    events = [event for event in read_events(subscription.events_path) if event["event"] in ("accepted", "refused")]
    return [event.get("reason", "accepted") for event in events]


def wait_for_bytes(subscription, count):
    def get_size():
        return subscription.output_path.stat().st_size if subscription.output_path.exists() else 0

    expected_size = get_size() + count
    wait_until(lambda: get_size() >= expected_size, f"{subscription.name} has released {count} more bytes")


def test_rights_change_on_air_and_an_unrelated_subscriber_misses_nothing(network, tmp_path):
    datagrams = split_bytes(encode_clip(tmp_path / "clip.ts", duration_s=CLIP_DURATION_S).read_bytes())[:-1]
    enable_srt(network)
    network.start_nodes()
    with contextlib.ExitStack() as stack:
        sent = stack.enter_context(UdpRecorder(start_publisher(network)))
        stack.enter_context(UdpPlayer(datagrams, CLIP_DURATION_S, sent.port))
        bystander = Subscription(network, "bystander").start_subscriber()
        wait_for_bytes(bystander, 1)
        full_time = int(time.time()) + 12
        expiry = ["--expires", format_time(full_time)]
        extended_path = network.grant_profile("extended", *HOLDER_OPTIONS, *expiry)
        extended = Subscription(network, "extended", profile_path=extended_path).start_subscriber()
        withdrawn = Subscription(network, "withdrawn").start_subscriber()
        limited_path = network.grant_profile("limited", *HOLDER_OPTIONS)
        limited = [Subscription(network, f"limited-{index}", profile_path=limited_path) for index in range(2)]
        callers = {name: stack.enter_context(UdpRecorder()) for name in ("srt-extended", "srt-withdrawn")}
        urls = {name: grant_urls(network, name, *(expiry if name == "srt-extended" else []))[0] for name in callers}
        decoders = {name: start_decoder(network, name, "ffmpeg", urls[name], callers[name].port) for name in callers}
        for subscription in limited:
            subscription.start_subscriber()
            wait_until(lambda: "accepted" in list_verdicts(subscription), "it is accepted")
        # No node can read this copy, so each change reaches them over the network.
        config_path = copy_operator_directory(network, tmp_path)
        for name in ("extended", "srt-extended"):
            assert "every node has confirmed" in amend(config_path, name, "--expires", "2100-01-01T00:00:00Z").stdout
        assert time.time() < full_time
        for subscription in (withdrawn, *limited):
            wait_for_bytes(subscription, 1)
        wait_until(lambda: all(recorder.datagrams for recorder in callers.values()), "the SRT callers are on air")

        amend(config_path, "limited", "--max-subscriptions", "1", "--priority", "7")
        for name in ("withdrawn", "srt-withdrawn"):
            amend(config_path, name, "--feeds", "feed-1")
        assert withdrawn.wait_for_refusal() == "forbidden"
        decoders["srt-withdrawn"].wait(timeout=5)
        [suspension] = wait_until(lambda: read_events(limited[1].events_path, "suspended"), "the newer one stops")
        assert suspension["reason"] == "subscription_limit"
        amend(config_path, "limited", "--max-subscriptions", "unlimited")
        wait_until(lambda: read_events(limited[1].events_path, "resumed"), "the newer one resumes")
        rows = "".join(f"tv-{row // 10},west,feed-{row % 10},,\n" for row in range(3000))
        assert "every node has confirmed" in import_rows(config_path, HEADER + rows).stdout

        time.sleep(max(0, full_time + 3 - time.time()))
        for subscription in (bystander, extended):
            wait_for_bytes(subscription, 200_000)
        assert decoders["srt-extended"].poll() is None
        for subscription in (bystander, extended, limited[0]):
            assert network.stop_process(subscription.name) == 0
    for subscription in (bystander, extended, limited[0]):
        assert_no_gap(subscription.events_path)
        assert list_verdicts(subscription) == ["accepted"]
        find_run(split_bytes(subscription.output_path.read_bytes()), sent.datagrams)
    find_run(callers["srt-extended"].datagrams, sent.datagrams)
    stream = extended.output_path.read_bytes()
    assert len(decode_frames(stream[: stream.rindex(b"\x47\x41\x00")])) > 8 * FRAME_RATE
    assert describe_profile(extended_path)["expires"] == "2100-01-01T00:00:00Z"
    totals = read_client_totals(network, "withdrawn")
    assert (totals["gap_packets"], totals["gap_seconds"]) == (0, 0)


def test_a_subscription_and_a_replay_get_only_their_windows(network, live_feed):
    def replay_times(*options, expected_status):
        path = network.directory / "replay.bin"
        options = ["--profile", holder.profile_path, "--feed", "feed-0", "--output", path, *options]
        result = run_feedrelay("replay", *options, expected_status=expected_status)
        data = b"".join(output.read_bytes() for output in network.directory.glob("replay.bin*"))
        for output in network.directory.glob("replay.bin*"):
            output.unlink()
        numbers = [int(packet) for packet in split_bytes(data, PACKET_BYTES)]
        assert numbers == list(range(numbers[0], numbers[-1] + 1))
        return live_feed.send_times[numbers[0]], live_feed.send_times[numbers[-1]], result.stderr

    network.start_nodes()
    live_feed.start()
    start = int(time.time()) - 1
    windows = [(start, start + 8), (start + 10, start + 19)]
    rows = "".join(f"tv,west,feed-0,{format_time(begin)},{format_time(end)}\n" for begin, end in windows)
    import_rows(network.config_path, f"{HEADER}{rows}tv,west,feed-1,,\n")
    holder = Subscription(network, "tv", profile_path=network.directory / "profiles/tv.toml").start_subscriber()
    follower = Subscription(network, "follower")
    options = ["--profile", holder.profile_path, "--feed", "feed-0", "--output", follower.output_path]
    network.start_process("follower", "replay", "--follow", *options, "--events", follower.events_path)
    assert network.processes["tv"].wait(timeout=30) == 3
    assert network.processes["follower"].wait(timeout=30) == 3
    assert read_events(follower.events_path, "gap") == []
    [followed_path] = network.directory.glob("follower.bin*")
    followed_numbers = [int(packet) for packet in split_bytes(followed_path.read_bytes(), PACKET_BYTES)]
    assert len(read_events(follower.events_path, "discontinuity")) == 1
    assert list_verdicts(holder)[-4:] == ["accepted", "grant_not_started", "accepted", "forbidden"]
    times = [live_feed.send_times[number] for number in holder.read_numbers()]
    counts = [sum(begin - 0.1 <= sent_time < end for sent_time in times) for begin, end in windows]
    assert min(counts) > 0 and sum(counts) == len(times)
    assert_no_gap(holder.events_path)
    live_feed.assert_complete()
    totals = read_client_totals(network, "tv")
    assert (totals["gap_packets"], totals["gap_seconds"]) == (0, 0)

    options = ["--profile", holder.profile_path, "--feed", "feed-0"]
    whole = Subscription(network, "whole")
    run_feedrelay("replay", *options, "--output", whole.output_path, "--events", whole.events_path)
    replayed_times = [live_feed.send_times[number] for number in whole.read_numbers()]
    counts = [sum(begin - 0.1 <= sent_time < end for sent_time in replayed_times) for begin, end in windows]
    assert min(counts) > 0 and sum(counts) == len(replayed_times)
    assert len(read_events(whole.events_path, "discontinuity")) == 1
    assert followed_numbers == whole.read_numbers()
    for _, end in windows:
        assert end - 0.5 < max(sent_time for sent_time in replayed_times if sent_time < end)
    listing_path = network.directory / "listing.jsonl"
    run_feedrelay("replay", *options, "--list", "--events", listing_path)
    rows = read_events(listing_path, "recording")
    assert [row["last_sequence"] - row["first_sequence"] + 1 for row in rows] == counts
    run_feedrelay("replay", "--profile", holder.profile_path, "--list", "--events", listing_path)
    [row_of_all_feeds] = read_events(listing_path, "recording")[2:]
    assert all(row_of_all_feeds[key] == rows[1][key] for key in ("last_sequence", "last_timestamp"))
    first_time, last_time, log = replay_times("--to", windows[1][0], expected_status=4)
    assert "ends after the rights" in log
    assert (first_time, last_time) == pytest.approx(windows[0], abs=0.5) and last_time < windows[0][1]
    first_time, last_time, _ = replay_times("--from", windows[1][0], expected_status=0)
    assert (first_time, last_time) == pytest.approx(windows[1], abs=0.5) and last_time < windows[1][1]
    amend(network.config_path, "tv", "--all-windows", "--no-replay")
    options = ["--profile", holder.profile_path, "--feed", "feed-0", "--output", "-"]
    assert run_feedrelay("replay", *options, expected_status=3).stdout == ""


def test_amendments_outlast_restarts_reach_a_stopped_node_and_bind_a_publisher(network, live_feed, tmp_path):
    expiry = int(time.time()) + 3
    profile_path = network.grant_profile("late", *HOLDER_OPTIONS, "--expires", format_time(expiry))
    config_path = copy_operator_directory(network, tmp_path)
    older_config_path = copy_operator_directory(network, tmp_path / "older")
    network.start_nodes("gateway-west", "edge-1")
    time.sleep(max(0, expiry - time.time()))
    assert "edge-2" in amend(config_path, "late", "--expires", "2100-01-01T00:00:00Z").stderr
    [grant] = json.loads(amend(older_config_path, "late", "--priority", "3", "--json").stdout)["grants"]
    assert (grant["expires"], grant["priority"]) == ("2100-01-01T00:00:00Z", 3)
    network.kill_processes()
    network.start_nodes(*(network.get_nodes().keys() - {"edge-1"}))
    live_feed.start()
    late = Subscription(network, "late", profile_path=profile_path).start_subscriber()
    late.wait_for_packets(100)
    assert list_verdicts(late)[-1] == "accepted"

    amend(network.config_path, "venue", "--feeds", "feed-1")
    assert network.processes["publisher"].wait(timeout=20) == 3
    assert "forbidden" in network.read_log("publisher")
    run_feedrelay("revoke", "--config", config_path, "late")
    assert late.wait_for_refusal() == "certificate_revoked"
    assert "is revoked" in amend(older_config_path, "late", "--priority", "4", expected_status=2).stderr


def test_a_waiting_publisher_and_a_called_listener_follow_their_amendments(network):
    enable_srt(network)
    port, input_port = find_free_port(), find_free_port()
    with open(network.config_path, "a") as config:
        config.write(f'\n[[outputs]]\nclient = "radio"\nfeed = "feed-0"\nurls = ["srt://127.0.0.1:{port}"]\n')
    network.start_nodes()
    grant_urls(network, "radio", feeds="feed-1")
    venue_path = network.grant_profile("venue", "--venue", "stadium", "--not-before", format_time(time.time() + 3600))
    events_path = network.directory / "publisher.jsonl"
    options = ["--profile", venue_path, "--input", f"udp://127.0.0.1:{input_port}", "--events", events_path]
    network.start_process(
        "publisher", "publish", "--feed", "feed-0", "--spool-dir", network.directory / "spool", *options
    )
    with UdpPlayer([b"0" * PACKET_BYTES], 0.005, input_port), UdpRecorder() as received:
        decoder = start_decoder(network, "listener", "ffmpeg", f"srt://127.0.0.1:{port}?mode=listener", received.port)
        wait_until(lambda: read_events(events_path, "refused"), "the publisher waits for its start")
        amend(network.config_path, "venue", "--not-before", "now")
        wait_until(lambda: read_events(events_path, "saved"), "its packets are saved")
        assert received.datagrams == []
        amend(network.config_path, "radio", "--add-feeds", "feed-0")
        wait_until(lambda: len(received.datagrams) > 50, "the listener is on air")
        amend(network.config_path, "radio", "--remove-feeds", "feed-0")
        decoder.wait(timeout=5)


def test_an_import_is_all_or_nothing_and_keeps_each_profile(network):
    def list_actions(text, *options):
        grants = json.loads(import_rows(network.config_path, text, "--json", *options).stdout)["grants"]
        return {grant["name"]: grant["action"] for grant in grants}

    enable_srt(network)
    year = datetime.now().year + 2
    text = (
        "Name;Region;Venue;Feeds;Not before;Expires;SRT\n"
        f"tv;west;;feed-0;11.06.{year} 18:00Z;11.06.{year} 21:00Z;\n"
        f"tv;west;;feed-*;12.06.{year} 18:00Z;12.06.{year} 21:00Z;\n"
        "radio;West;;feed-0;;;x\n"
        "cameras;;stadium;;;;\n"
    )
    old_files = read_files(network.directory)
    result = import_rows(network.config_path, text + "other;nowhere;;Feed-0;;;\n", expected_status=2)
    assert 'line 6: no edge has region "nowhere"' in result.stderr
    assert 'line 6: feeds "Feed-0" differs in case' in result.stderr
    assert list_actions(text, "--dry-run") == dict.fromkeys(["tv", "radio", "cameras"], "issued")
    # The profiles fit, and network.toml does not.
    options = ["--import", network.directory / "rights.csv", "--output-dir", network.directory / "profiles"]
    result = subprocess.run(
        ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", FEEDRELAY, "grant", "--config", network.config_path, *options],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (3000, 3000)),
        capture_output=True,
    )
    assert result.returncode == 1 and b"cannot write" in result.stderr
    assert read_files(network.directory) == old_files

    network.start_nodes()
    assert set(list_actions(text).values()) == {"issued"}
    profiles = read_files(network.directory / "profiles")
    assert sorted(path.name for path in profiles) == ["cameras.toml", "radio.txt", "tv.toml"]
    assert set(list_actions(text).values()) == {"unchanged"}
    assert list_actions(text.replace("21:00", "22:00")) == {
        "tv": "amended",
        "radio": "unchanged",
        "cameras": "unchanged",
    }
    assert read_files(network.directory / "profiles") == profiles
    assert len(tomllib.loads(network.config_path.read_text())["amendments"]) == 1

    def list_names(*options):
        return [grant["name"] for grant in list_grants(network.config_path, *options)]

    [grant] = list_grants(network.config_path, "T*")
    assert [window["expires"] for window in grant["windows"]] == [f"{year}-06-11T22:00:00Z", f"{year}-06-12T22:00:00Z"]
    assert list_names("--state", "pending") == ["tv"]
    assert list_names("--region", "west") == ["radio", "tv"]
    assert list_names("--feed", "feed-7", "--at", f"{year}-06-12T19:00:00Z") == ["tv"]
    assert list_names("--feed", "feed-7", "--at", f"{year}-06-11T19:00:00Z") == []
    start, end = "2099-06-11T18:00:00Z", "2099-06-11T20:45:00Z"
    amend(network.config_path, "radio", "--not-before", start, "--expires", end)
    import_rows(network.config_path, f"{HEADER}future,west,feed-0,{start},{end}\n")
    for name in ("radio", "future"):
        assert list_grants(network.config_path, name)[0]["windows"][0]["not_before"] == start
    assert list_names("--at", "2099-06-11T19:00:00Z") == ["future", "radio"]
    run_feedrelay("revoke", "--config", network.config_path, "tv")
    assert "line 2: tv is revoked" in import_rows(network.config_path, text, expected_status=2).stderr


def test_grant_and_amend_accept_times_after_now(network):
    def assert_window(start_time, start_offset_s, end_offset_s):
        [window] = list_grants(network.config_path, "tv")[0]["windows"]
        for key, offset_s in [("not_before", start_offset_s), ("expires", end_offset_s)]:
            assert start_time - 1 <= datetime.fromisoformat(window[key]).timestamp() - offset_s <= time.time() + 1

    network.start_nodes()
    start_time = time.time()
    network.grant_profile("tv", *HOLDER_OPTIONS, "--not-before", "now+30m", "--expires", "now+2h")
    assert_window(start_time, 1800, 7200)
    amend(network.config_path, "tv", "--not-before", "now+10m", "--expires", "now+1h")
    assert_window(start_time, 600, 3600)


def test_each_command_of_the_operator_prints_json(network, live_feed, tmp_path):
    def run_command(command, *options, expected_status=0):
        options = ["--config", network.config_path, *options, "--json"]
        return json.loads(run_feedrelay(command, *options, expected_status=expected_status).stdout)

    created_paths = json.loads(run_feedrelay("init", tmp_path / "other", "--json").stdout)["created"]
    assert str(tmp_path / "other/authority.toml") in created_paths
    network.start_nodes()
    live_feed.start()
    assert [node["name"] for node in run_command("check")["nodes"]] == list(network.get_nodes())
    assert run_command("check", "--node", "edge-1")["kind"] == "node"
    grant = run_command("grant", "--name", "tv", "--output", tmp_path / "tv.toml", *HOLDER_OPTIONS, "--no-replay")
    assert (grant["windows"][0]["feeds"], grant["windows"][0]["replay"]) == (["*"], False)
    assert json.loads(run_feedrelay("check", "--profile", tmp_path / "tv.toml", "--json").stdout) == grant
    for command, state in [("suspend", "suspended"), ("resume", "resumed"), ("revoke", "revoked")]:
        result = run_command(command, "tv")
        assert (result["state"], result["serials"]) == (state, [grant["serial"]])
        assert result["nodes"]["confirmed"] == list(network.get_nodes())
    options = ["--region", "west", "--count", 2, "--expires", "now+1h", "--output", tmp_path / "token.toml"]
    [token] = run_command("grants", run_command("token", *options)["serial"])
    assert (token["kind"], token["count"]) == ("token", 2)
    assert run_command("status", "--node", "edge-1")["name"] == "edge-1"
    assert [client["client"] for client in run_command("report")["clients"]] == ["holder"]
    assert run_command("prune", "--keep-days", 1) == {"dry_run": True, "epochs": []}
    deletion = run_command("delete", "--feed", "feed-0", "--all")
    assert (deletion["dry_run"], deletion["epochs"][0]["first_sequence"]) == (True, 0)


def test_the_next_import_removes_the_files_of_one_that_was_killed(network):
    text = HEADER + "".join(f"tv-{index},west,feed-0,,\n" for index in range(1000))
    (network.directory / "rights.csv").write_text(text)
    options = ["--import", network.directory / "rights.csv", "--output-dir", network.directory / "profiles"]
    process = network.start_process("import", "grant", "--config", network.config_path, *options)
    while not (network.directory / "profiles/tv-0.toml.part").exists():
        assert process.poll() is None
    process.kill()
    process.wait()
    import_rows(network.config_path, text)
    serials = {grant["name"]: grant["serial"] for grant in list_grants(network.config_path, "tv-*")}
    assert (
        len(list_grants(network.config_path, "tv-*")) == len(list((network.directory / "profiles").iterdir())) == 1000
    )
    assert describe_profile(network.directory / "profiles/tv-0.toml")["serial"] == serials["tv-0"]


def test_the_next_window_ends_a_suspension_and_reports_the_new_epoch(network, live_feed):
    network.start_nodes()
    live_feed.start()
    import_rows(network.config_path, f"{HEADER}tv,west,feed-0,,\n")
    profile_path = network.directory / "profiles/tv.toml"
    older, newer = (Subscription(network, name, profile_path=profile_path) for name in ("older", "newer"))
    older.start_subscriber()
    wait_until(lambda: list_verdicts(older), "the older subscription is accepted")
    newer.start_subscriber().wait_for_packets(1)
    amend(network.config_path, "tv", "--max-subscriptions", "1")
    wait_until(lambda: read_events(newer.events_path, "signal_lost"), "the newer subscription is suspended")

    import_rows(network.config_path, f"{HEADER}tv,west,feed-0,{format_time(time.time() + 6)},\n")
    wait_until(lambda: "grant_not_started" in list_verdicts(newer), "the window has ended")
    network.stop_process("older")
    arguments = network.processes["publisher"].args[1:]
    network.stop_process("publisher", signal.SIGKILL)
    network.start_process("publisher", *arguments)
    newer.wait_for_packets(10)
    assert network.stop_process("newer") == 0
    names = [event["event"] for event in read_events(newer.events_path)]
    expected = ["suspended", "signal_lost", "resumed", "epoch_changed", "signal_restored"]
    names = [name for name in names[names.index("suspended") :] if name in expected]
    # The last two belong to the same packet.
    assert names[:3] + sorted(names[3:]) == expected
    [change] = read_events(newer.events_path, "epoch_changed")
    assert (change["join"], change["tail_unknown"]) == ("estimated", True)

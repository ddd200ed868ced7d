"""Signals to running clients, and the reload of a subscriber's profile."""

import shutil
import signal
import time
from datetime import datetime, timezone

from live_feed import Subscription
from local_network import describe_profile, read_events, run_feedrelay, wait_until

UNUSED_SIGNALS = [signal.SIGVTALRM, signal.SIGPROF, signal.SIGIO, signal.SIGPWR, signal.SIGXCPU, signal.SIGRTMIN + 1]


def grant_profile(network, file_name, *options, holder="holder", feeds="*"):
    path = network.directory / file_name
    scope = ["--name", holder, "--region", "west", "--feeds", feeds, *options]
    run_feedrelay("grant", "--config", network.config_path, "--output", path, *scope)
    return path


def reload_profile(subscription, event_name):
    """Sends SIGHUP, and returns the next event `event_name`."""
    event_count = len(read_events(subscription.events_path, event_name))
    subscription.network.processes[subscription.name].send_signal(signal.SIGHUP)
    return wait_until(lambda: read_events(subscription.events_path, event_name)[event_count:], event_name)[0]


def test_no_signal_costs_a_client_its_final_record(network, live_feed):
    network.start_nodes()
    live_feed.start()
    other = Subscription(network, "other").start_subscriber()
    for name in ("publisher", "subscriber"):
        for number in [signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, *UNUSED_SIGNALS]:
            network.processes[name].send_signal(number)
    other.wait_for_packets(1)
    live_feed.wait_for_packets(100)
    for subscription, number in ((live_feed, signal.SIGQUIT), (other, signal.SIGALRM)):
        assert network.stop_process(subscription.name, number) == 0
        assert read_events(subscription.events_path, "delivery_record")[-1]["final"]
    assert network.stop_process("publisher", signal.SIGQUIT) == 0
    assert "published" in network.read_log("publisher")
    assert len(read_events(live_feed.events_path, "profile_reloaded")) == 1
    live_feed.assert_complete()


def test_a_reloaded_certificate_outlives_the_old_one_without_a_gap(network, live_feed):
    network.start_nodes()
    expiry = int(time.time()) + 10
    limit = ["--max-subscriptions", 1]
    expiry_text = datetime.fromtimestamp(expiry, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    live_feed.profile_path = grant_profile(network, "profile.toml", "--expires", expiry_text, *limit)
    live_feed.start()

    later_period = ["--not-before", "2040-01-01T00:00:00Z", "--expires", "2041-01-01T00:00:00Z"]
    rejected_profiles = {
        "belongs to": grant_profile(network, "other-holder.toml", holder="other"),
        "does not cover": grant_profile(network, "other-feeds.toml", feeds="other-*"),
        "starts only at": grant_profile(network, "later.toml", *later_period),
        "profile.toml": network.config_path,
    }
    for expected_text, path in rejected_profiles.items():
        shutil.copy(path, live_feed.profile_path)
        assert expected_text in reload_profile(live_feed, "profile_rejected")["reason"]

    shutil.copy(grant_profile(network, "renewed.toml", *limit), live_feed.profile_path)
    assert reload_profile(live_feed, "profile_reloaded")["serial"] == describe_profile(live_feed.profile_path)["serial"]
    wait_until(lambda: time.time() > expiry, "the old certificate has expired")
    live_feed.wait_for_packets(750)
    assert network.stop_process("subscriber") == 0
    live_feed.assert_complete()
    assert len(read_events(live_feed.events_path, "started")) == 1


def test_a_reload_replaces_the_gateways(network):
    network.start_nodes()
    subscription = Subscription(network, "subscriber", profile_path=grant_profile(network, "profile.toml"))
    text = subscription.profile_path.read_text()
    subscription.profile_path.write_text(text.replace(f"{network.host}:7", f"{network.host}:6"))
    subscription.start_subscriber()
    wait_until(lambda: read_events(subscription.events_path, "queued"), "no gateway has answered")
    subscription.profile_path.write_text(text)
    reload_profile(subscription, "profile_reloaded")
    wait_until(lambda: read_events(subscription.events_path, "accepted"), "the subscription is accepted")


def test_sighup_ends_a_replay_with_its_final_event(network):
    events_path = network.directory / "replay.jsonl"
    options = ["--profile", grant_profile(network, "profile.toml"), "--events", events_path, "--timeout", 600]
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The tests may run under nohup.
    network.start_process("replay", "replay", "--feed", "feed-0", *options, "--output", network.directory / "replay.ts")
    signal.signal(signal.SIGHUP, previous_handler)
    wait_until(lambda: "replaying" in network.read_log("replay"), "the replay has started")
    assert network.stop_process("replay", signal.SIGHUP) == 0
    assert read_events(events_path)[-1]["event"] == "incomplete"

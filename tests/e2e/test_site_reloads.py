"""A reload of `subscribe --outputs` changes nothing until the new state works, and reports what is true."""

import json
import os
import re
import resource
import shutil
import signal
import time
import urllib.request
from datetime import datetime, timedelta

import pytest
from local_network import describe_profile, read_events, run_feedrelay, wait_until
from media_tools import UdpRecorder, find_free_port
from test_srt_listeners import start_listener
from video_site import format_outputs

TOKEN = "0123456789abcdef-token"


class Site:
    """The process "site" with its outputs file. No feed needs to be on air."""

    def __init__(self, network):
        self.network = network
        self.outputs_path = network.directory / "outputs.toml"
        self.events_path = network.directory / "site.jsonl"
        self.profile_path = self.grant_profile("site.toml")

    def grant_profile(self, file_name, *options, feeds="*"):
        path = self.network.directory / file_name
        scope = ["--name", "site", "--region", "west", "--feeds", feeds, *options]
        run_feedrelay("grant", "--config", self.network.config_path, "--output", path, *scope)
        return path

    def start(self, *outputs):
        token_path = self.network.directory / "token"
        token_path.write_text(TOKEN)
        self.outputs_path.write_text(format_outputs(*outputs))
        options = ["--profile", self.profile_path, "--events", self.events_path, "--admin-token-file", token_path]
        self.process = self.network.start_process("site", "subscribe", "--outputs", self.outputs_path, *options)
        wait_until(lambda: self.list_events("accepted"), "the subscription is accepted")

    def list_events(self, *names):
        return [event for event in read_events(self.events_path) if event["event"] in names]

    def reload(self, *names):
        """Sends SIGHUP, and returns the next event with one of `names`."""
        count = len(self.list_events(*names))
        self.process.send_signal(signal.SIGHUP)
        return wait_until(lambda: self.list_events(*names)[count:], f"one of {names} is written")[0]

    def reload_outputs(self, text):
        self.outputs_path.write_text(text)
        return self.reload("outputs_reloaded", "outputs_rejected")

    def reload_profile(self, path):
        shutil.copy(path, self.profile_path)
        return self.reload("profile_reloaded", "profile_rejected")

    def get_output(self, name):
        address = re.findall(r"serving status at http://(\S+)", self.network.read_log("site"))[-1]
        request = urllib.request.Request(f"http://{address}/outputs/{name}", None, {"Authorization": f"Bearer {TOKEN}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20) as response:
            return json.load(response)

    def run_command(self, command, *arguments):
        run_feedrelay(command, "--config", self.network.config_path, *arguments)


STUDIO = ("studio", "feed-0", "/dev/null")


@pytest.fixture
def site(network):
    network.start_nodes()
    return Site(network)


def test_the_network_judges_a_new_certificate_before_the_site_uses_it(site):
    revoked_path = site.grant_profile("revoked.toml")
    amended_path = site.grant_profile("amended.toml", feeds="other-*")
    site.start(STUDIO)
    site.run_command("revoke", describe_profile(revoked_path)["serial"])
    site.run_command("amend", describe_profile(amended_path)["serial"], "--add-feeds", "feed-0")
    event = site.reload_profile(revoked_path)
    assert event["event"] == "profile_rejected" and "revoked" in event["reason"]
    assert site.reload_profile(amended_path)["event"] == "profile_reloaded"

    start_time = int(time.time())
    assert (
        site.reload_profile(site.grant_profile("new.toml", "--not-before", start_time))["event"] == "profile_reloaded"
    )
    assert time.time() >= start_time + 2.5, "the edges refuse a grant for one delay after its start"
    assert site.get_output("studio")["state"] == "active"
    assert site.list_events("refused") == []


def test_a_new_certificate_waits_for_a_gateway_and_holds_up_no_output(site):
    site.start(STUDIO)
    site.network.stop_process("gateway-west", signal.SIGKILL)
    shutil.copy(site.grant_profile("renewal.toml"), site.profile_path)
    assert site.reload_outputs(format_outputs(STUDIO, ("spare", "feed-0", "/dev/null")))["event"] == "outputs_reloaded"
    assert site.list_events("profile_reloaded", "profile_rejected") == []
    site.network.start_nodes("gateway-west")
    wait_until(lambda: site.list_events("profile_reloaded"), "the gateway has accepted the certificate")


def test_a_refused_output_is_shown_as_such_and_a_revocation_still_ends_the_site(site):
    site.start(STUDIO, ("mistyped", "feed-9", "/dev/null"))
    wait_until(lambda: site.list_events("refused"), "the unknown feed is refused")
    output = site.get_output("mistyped")
    assert (output["state"], output["reason"]) == ("refused", "unknown_feed")
    site.run_command("revoke", "site")
    assert site.process.wait(timeout=30) == 3


def test_a_site_without_a_subscription_ends_after_its_revocation(site):
    site.start(STUDIO)
    site.reload_outputs("outputs = []\n")
    site.run_command("revoke", "site")
    assert site.process.wait(timeout=40) == 3


@pytest.mark.parametrize("has_outputs_file", [False, True])
def test_a_pending_renewal_decides_whether_a_revocation_ends_the_site(network, has_outputs_file):
    # A renewal stays pending until one delay after its start.
    network.edit_config("delay_ms = 2500", "delay_ms = 30000")
    network.start_nodes()
    site = Site(network)
    serial = describe_profile(site.profile_path)["serial"]
    if has_outputs_file:
        site.start(STUDIO)
    else:
        options = ["--profile", site.profile_path, "--events", site.events_path]
        site.process = network.start_process("site", "subscribe", "--feed", "feed-0", "--output", "/dev/null", *options)
        wait_until(lambda: site.list_events("accepted"), "the subscription is accepted")
    shutil.copy(site.grant_profile("renewal.toml", "--not-before", int(time.time())), site.profile_path)
    site.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "previous certificate stays in use" in network.read_log("site"), "the renewal is pending")
    site.run_command("revoke", serial)
    wait_until(lambda: site.process.poll() or len(site.list_events("refused")) > 1, "the feed is requested again")
    reasons = [event["reason"] for event in site.list_events("refused")]
    assert reasons[:2] == ["certificate_revoked", "grant_not_started"]
    assert site.process.poll() is None
    site.run_command("revoke", "site")
    assert site.process.wait(timeout=60) == 3


def test_a_new_url_beside_a_failed_output_gets_packets(site, live_feed, tmp_path):
    recorder = ("recorder", "feed-0", "/dev/full")
    live_feed.start()
    site.start(("studio", "feed-0", tmp_path / "first.ts"), recorder)
    wait_until(lambda: site.list_events("output_failed"), "the recording has failed")
    site.reload_outputs(format_outputs(("studio", "feed-0", tmp_path / "second.ts"), recorder))
    wait_until(lambda: (tmp_path / "second.ts").stat().st_size > 0, "the new output has packets")


def test_a_file_without_outputs_is_rejected_and_a_removal_is_reported_first(site, tmp_path):
    site.start(("studio", "feed-0", tmp_path / "0.ts"))
    assert "outputs = []" in site.reload_outputs("# Exported by the scheduler.\n")["reason"]
    for index in range(1, 6):
        site.reload_outputs(format_outputs(("studio", "feed-0", tmp_path / f"{index}.ts")))
    names = [event["event"] for event in site.list_events("output_added", "output_removed", "outputs_reloaded")]
    assert names == ["output_added"] + ["output_removed", "output_added", "outputs_reloaded"] * 5


def test_a_failed_output_that_cannot_be_reopened_blocks_no_other_change(site, live_feed, tmp_path):
    directory = tmp_path / "disk"
    directory.mkdir()
    (directory / "match.ts").symlink_to("/dev/full")
    recorder = ("recorder", "feed-0", directory / "match.ts")
    live_feed.start()
    site.start(recorder)
    wait_until(lambda: site.list_events("output_failed"), "the recording has failed")
    shutil.rmtree(directory)
    assert site.reload_outputs(format_outputs(recorder, STUDIO))["event"] == "outputs_reloaded"
    assert site.get_output("recorder")["state"] == "failed"
    directory.mkdir()
    site.reload_outputs(format_outputs(recorder, STUDIO))
    wait_until(lambda: recorder[2].stat().st_size > 0, "the recording continues")


def test_a_reload_beyond_the_descriptor_limit_is_rejected(site):
    site.start(STUDIO)
    text = format_outputs(STUDIO, *((f"extra-{index}", f"extra-{index}", "/dev/null") for index in range(80)))
    # A feed takes several descriptors, and each limit fails at another one.
    for limit in range(104, 100, -1):
        resource.prlimit(site.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
        event = site.reload_outputs(text)
        assert event["event"] == "outputs_rejected" and "Too many open files" in event["reason"]
    assert site.reload_outputs(format_outputs(STUDIO))["event"] == "outputs_reloaded"
    assert len(site.list_events("output_added")) == 1


def test_a_site_outlasts_its_own_copy_of_an_expiry_that_was_postponed_while_it_was_paused(site):
    site.start(STUDIO)
    expiry = int(time.time()) + 8
    site.run_command("amend", "site", "--expires", expiry)
    wait_until(lambda: any(site.network.directory.glob("site.toml.revocations")), "the site has the amendment")
    # Nothing may wait in its socket when it continues.
    for name in ("edge-1", "edge-2"):
        site.network.stop_process(name, signal.SIGKILL)
    os.kill(site.process.pid, signal.SIGSTOP)
    site.run_command("amend", "site", "--expires", "now+1h")
    wait_until(lambda: time.time() > expiry, "the previous expiry has passed")
    os.kill(site.process.pid, signal.SIGCONT)
    site.network.start_nodes("edge-1", "edge-2")
    wait_until(lambda: site.process.poll() or len(site.list_events("accepted")) == 2, "the site has a verdict")
    assert site.process.poll() is None


def test_a_site_finishes_the_srt_outputs_of_a_feed_concurrently(site):
    ports = [find_free_port() for _ in range(4)]
    with UdpRecorder() as received:
        for port in ports:
            start_listener(site.network, received, port)
        site.start(*((f"decoder-{port}", "feed-0", f"srt://127.0.0.1:{port}?latency=3000") for port in ports))
        wait_until(lambda: site.network.read_log("site").count("connected to 127.0.0.1") == 4, "all are connected")
        assert site.network.stop_process("site") == 0
    times = [datetime.fromisoformat(event["time"]) for event in site.list_events("delivery_record") if event["final"]]
    # Each output waits for its latency, so one after another they would take 9 s from the first to the last.
    assert len(times) == 4 and max(times) - min(times) < timedelta(seconds=6)

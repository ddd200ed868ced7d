"""`feedrelay feeds`: what a rights-holder may take, and what is on air."""

import json

from local_network import run_feedrelay, wait_until
from video_site import VideoSite, encode_clips

# Their entries need several messages.
IDLE_FEEDS = [f"idle-{index:03}" for index in range(100)]


def list_feeds(profile_path):
    return json.loads(run_feedrelay("feeds", "--profile", profile_path, "--json").stdout)


def list_states(profile_path):
    return {feed["name"]: feed["state"] for feed in list_feeds(profile_path)["feeds"]}


def test_the_list_follows_the_feeds_and_the_amendments_of_the_grant(network, tmp_path):
    with network.config_path.open("a") as config:
        config.writelines(f'\n[[feeds]]\nname = "{name}"\nvenue = "stadium"\nbitrate_mbps = 1\n' for name in IDLE_FEEDS)
    with VideoSite(network, encode_clips(tmp_path)) as site:
        site.start_feeds()
        path = network.grant_profile("tv", "--region", "west", "--feeds", "feed-1,idle-*", "--max-subscriptions", "2")
        expected_states = {"feed-1": "on_air", **dict.fromkeys(IDLE_FEEDS, "off_air")}
        wait_until(lambda: list_states(path) == expected_states, "the gateway knows the feeds' states")
        assert list_feeds(path)["max_subscriptions"] == 2
        assert ["feed-1", "on_air"] in [
            line.split()[:2] for line in run_feedrelay("feeds", "--profile", path).stdout.splitlines()
        ]
        assert network.stop_process("feed-1") == 0
        wait_until(lambda: list_states(path)["feed-1"] == "off_air", "the feed is off air")

        window = {"start": "2040-06-11T18:00:00", "end": "2099-06-11T20:45:00"}
        options = ["--feeds", "feed-0", "--not-before", f"{window['start']}Z", "--expires", f"{window['end']}Z"]
        run_feedrelay("amend", "--config", network.config_path, "tv", *options)
        [feed] = list_feeds(path)["feeds"]
        assert (feed["name"], feed["state"], feed["may_subscribe"]) == ("feed-0", "on_air", False)
        assert [{key: time[:19] for key, time in item.items()} for item in feed["windows"]] == [window]

        run_feedrelay("revoke", "--config", network.config_path, "tv")
        assert "certificate_revoked" in run_feedrelay("feeds", "--profile", path, expected_status=3).stderr


def test_without_a_gateway_the_command_fails(network):
    path = network.grant_profile("tv", "--region", "west", "--feeds", "*")
    result = run_feedrelay("feeds", "--profile", path, "--json", expected_status=1)
    assert result.stdout == "" and "none of the gateways" in result.stderr
    run_feedrelay("feeds", "--profile", network.grant_profile("venue", "--venue", "stadium"), expected_status=2)

"""Random commands of the operator, checked against a model of each holder's rights.

The holders' commands run concurrently. Each may be killed, repeated, or run while nodes are down. The seed selects the
commands, and the checks hold for any timing. FEEDRELAY_MODEL_SEED selects another seed.
"""

import json
import os
import random
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

from live_feed import Subscription
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until
from test_amendments import HEADER, list_grants
from test_rights import copy_operator_directory

SEED = int(os.environ.get("FEEDRELAY_MODEL_SEED", 1))
HOLDER_COUNT = 8
FEEDS = ["feed-0", "feed-1"]
FIRST_END = "2090-01-01T00:00:00Z"


def format_window_time(day, hour):
    return f"{2091 + day // 12}-{day % 12 + 1:02}-01T{hour:02}:00:00Z"


class Holder:
    """The model: one window in progress, with `feeds`, and a later window on each of `days`."""

    def __init__(self, index, config_path):
        self.name = f"tv-{index}"
        self.random = random.Random(f"{SEED}-{index}")
        self.config_path = config_path
        self.profile_path = config_path.with_name("profiles") / f"{self.name}.toml"
        self.state = None
        self.feeds, self.days, self.priority = [], [], 0
        self.command_count = 0
        self.unconfirmed_command = None

    def choose_feeds(self):
        return sorted(self.random.sample(FEEDS, self.random.randint(1, len(FEEDS))))

    def choose_import(self):
        self.feeds, self.priority = self.choose_feeds(), 0
        self.days = list(range(self.random.choice([0, 3, 3, 100])))
        # With 100 later windows, the rights have over 14,000 bytes.
        cameras = " ".join(f"later-match-camera-{index}" for index in range(6))
        rows = [f"{self.name},west,{' '.join(self.feeds)},0,{FIRST_END}\n"]
        rows += [
            f"{self.name},west,{cameras},{format_window_time(day, 1)},{format_window_time(day, 4)}\n"
            for day in self.days
        ]
        path = self.config_path.with_name(f"{self.name}.csv")
        path.write_text(HEADER + "".join(rows))
        return ["grant", "--import", path, "--output-dir", self.profile_path.parent]

    def choose_amendment(self):
        # The priority makes each command differ from the previous one.
        self.priority = self.command_count
        command = ["amend", self.name, "--priority", self.priority]
        if self.days and self.random.random() < 0.6:
            index = self.random.randrange(len(self.days))
            del self.days[index]
            return [*command, "--remove-window", index + 2]
        if len(self.feeds) > 1:
            return [*command, "--remove-feeds", self.feeds.pop()]
        self.feeds = self.choose_feeds()
        return [*command, "--feeds", ",".join(self.feeds)]

    def choose_command(self):
        """Applies a random command to the model, and returns its arguments."""
        self.command_count += 1
        draw = self.random.random()
        if self.state is None:
            self.state = "active"
            if draw < 0.7:
                return self.choose_import()
            self.feeds = self.choose_feeds()
            options = ["--region", "west", "--feeds", ",".join(self.feeds), "--not-before", 0, "--expires", FIRST_END]
            return ["grant", "--name", self.name, *options, "--output", self.profile_path]
        if self.state == "revoked" or draw < 0.03:
            self.state = "revoked"
            return ["revoke", self.name]
        if draw < 0.2:
            self.state = "suspended" if self.state == "active" else "active"
            return ["resume" if self.state == "active" else "suspend", self.name]
        return self.choose_import() if draw < 0.5 else self.choose_amendment()

    def run_until_result(self, command, kill_delay_s=None):
        """Like an operator, repeats a command that was killed before it printed its result."""
        arguments = [FEEDRELAY, *map(str, command), "--config", self.config_path]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            try:
                output, errors = process.communicate(timeout=kill_delay_s or 120)
            except subprocess.TimeoutExpired:
                assert kill_delay_s, command
                process.kill()
                output, errors = process.communicate()
        if process.returncode == -signal.SIGKILL and not output:
            return self.run_until_result(command)
        assert process.returncode in (0, -signal.SIGKILL), (command, errors)
        self.unconfirmed_command = command if "repeat this command" in errors else None

    def run_commands(self, count):
        if self.unconfirmed_command:
            self.run_until_result(self.unconfirmed_command)
        for _ in range(count):
            command = self.choose_command()
            kill_delay_s = self.random.choice([None, self.random.uniform(0.005, 0.15)])
            is_repeated = self.random.random() < 0.3
            # A second `grant --name` issues a second certificate, and a confirmed `amend` applies again.
            self.run_until_result(command, None if "--name" in command else kill_delay_s)
            if is_repeated and command[0] != "amend" and "--name" not in command:
                self.run_until_result(command)

    def check_listing(self):
        [grant] = list_grants(self.config_path, self.name)
        assert (grant["state"], grant["priority"], grant["windows"][0]["feeds"]) == (
            self.state,
            self.priority,
            self.feeds,
        )
        assert [window["not_before"] for window in grant["windows"][1:]] == [
            format_window_time(day, 1) for day in self.days
        ]
        assert (
            json.loads(run_feedrelay("check", "--profile", self.profile_path, "--json").stdout)["serial"]
            == grant["serial"]
        )

    def get_expected_verdict(self, feed):
        if self.state != "active":
            return "certificate_revoked"
        return "accepted" if feed in self.feeds else "forbidden"


def read_current_entries(path):
    """Returns the signature of each subject's newest entry."""
    entries = {}
    document = tomllib.loads(path.read_text()) if path.exists() else {}
    for kind in ("revocations", "amendments"):
        for table in sorted(document.get(kind, []), key=lambda table: table["version"]):
            entries[kind, table.get("serial"), table.get("name"), table.get("state") == "revoked"] = table["signature"]
    # The revocation of a serial replaces its suspension. A name keeps both.
    return {key: value for key, value in entries.items() if key[3] or not key[1] or (*key[:3], True) not in entries}


def read_verdict(subscription):
    if subscription.network.processes[subscription.name].poll() is not None:
        return subscription.wait_for_refusal()
    return "accepted" if read_events(subscription.events_path, "accepted") else None


def test_every_node_enforces_what_grants_prints(network, tmp_path):
    with open(network.config_path, "a") as config:
        config.write('\n[[feeds]]\nname = "feed-1"\nvenue = "stadium"\nbitrate_mbps = 1')
    config_path = copy_operator_directory(network, tmp_path)
    config_path.with_name("profiles").mkdir()
    holders = [Holder(index, config_path) for index in range(HOLDER_COUNT)]
    node_names = list(network.get_nodes())

    def run_phase(command_count):
        with ThreadPoolExecutor(len(holders)) as executor:
            list(executor.map(lambda holder: holder.run_commands(command_count), holders))
        run_feedrelay("check", "--config", config_path)
        for holder in holders:
            holder.check_listing()

    def wait_for_stored_entries():
        expected_entries = read_current_entries(config_path)
        for name in node_names:
            path = network.directory / f"keys/{name}.toml.revocations"
            wait_until(lambda: read_current_entries(path) == expected_entries, f"{name} has stored all entries")

    network.start_nodes()
    run_phase(5)
    for name in random.Random(SEED).sample(node_names, 3):
        network.stop_process(name, signal.SIGKILL)
    run_phase(1)
    network.kill_processes()
    run_phase(1)
    network.start_nodes()
    run_phase(0)
    wait_for_stored_entries()

    # The nodes' own network.toml has no entry, so they enforce what they have stored.
    network.kill_processes()
    network.start_nodes()
    cases = [(holder, feed) for holder in holders for feed in FEEDS]
    subscriptions = [
        Subscription(network, f"{holder.name}-{feed}", feed, holder.profile_path) for holder, feed in cases
    ]
    for subscription in subscriptions:
        subscription.start_subscriber()
    for (holder, feed), subscription in zip(cases, subscriptions):
        verdict = wait_until(lambda: read_verdict(subscription), f"{subscription.name} has a verdict")
        assert verdict == holder.get_expected_verdict(feed), subscription.name
    assert not any("ignoring the table" in network.read_log(name) for name in node_names)

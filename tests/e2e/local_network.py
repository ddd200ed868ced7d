"""The example network of `feedrelay init`, run as real processes on a loopback address of its own."""

import json
import os
import random
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("FEEDRELAY_BIN_DIRECTORY", REPOSITORY / "build/release/bin")).resolve()
FEEDRELAY = BIN_DIRECTORY / "feedrelay"


def run_feedrelay(*arguments, expected_status=0):
    result = subprocess.run([FEEDRELAY, *map(str, arguments)], capture_output=True, text=True, timeout=60)
    assert result.returncode == expected_status, result.stderr
    return result


def describe_profile(path):
    return dict(line.split(": ") for line in run_feedrelay("check", "--profile", path).stdout.splitlines())


def wait_until(predicate, description, timeout_s=30):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s waiting until {description}"
        time.sleep(0.05)
    return result


def read_events(path, name=None):
    """Returns the complete lines of an --events file, or those of the event `name`."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [event for event in map(json.loads, lines) if name in (None, event["event"])]


class LocalNetwork:
    """Each process has a name; its standard error goes to NAME.log in `directory`."""

    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "network.toml"
        self.host = "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
        self.processes = {}
        self.program = FEEDRELAY  # Of the processes that start from now on.
        run_feedrelay("init", directory)
        self.edit_config("127.0.0.1", self.host)

    def edit_config(self, old_text, new_text):
        text = self.config_path.read_text()
        assert old_text in text
        self.config_path.write_text(text.replace(old_text, new_text))

    def get_nodes(self):
        return {node["name"]: node for node in tomllib.loads(self.config_path.read_text())["nodes"]}

    def grant_profile(self, name, *options):
        path = self.directory / f"{name}.toml"
        run_feedrelay("grant", "--config", self.config_path, "--name", name, "--output", path, *options)
        return path

    def start_process(self, name, *arguments):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.program, *map(str, arguments)], stderr=log)
        return self.processes[name]

    def start_nodes(self, *names):
        """Starts the named nodes, or all, and waits until their admin servers answer."""
        nodes = self.get_nodes()
        for name in names or nodes:
            is_archive = nodes[name]["role"] == "archive"
            command = ["archive", "--data-dir", self.directory / f"{name}.data"] if is_archive else ["relay"]
            self.start_process(name, *command, "--config", self.config_path, "--node", name)
        for name in names or nodes:
            wait_until(lambda: self.fetch_admin_page(name, "/metrics"), f"{name} serves metrics")

    def fetch_admin_page(self, name, path):
        """Returns the body, or None unless the node answers with status 200."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.get_nodes()[name]['admin_address']}{path}", timeout=5) as response:
                return response.read().decode()
        except (urllib.error.URLError, ConnectionError):
            return None

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def stop_process(self, name, signal_number=signal.SIGTERM):
        """Returns the exit status."""
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait(timeout=60)
        return self.processes.pop(name).returncode

    def kill_processes(self):
        for name in list(self.processes):
            self.stop_process(name, signal.SIGKILL)

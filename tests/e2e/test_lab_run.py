"""`feedrelay-lab run` and `emulate`, with scenarios that fit two cores."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import pytest
from host_stalls import are_all_during_stalls, skip_if_host_stalled_at
from local_network import BIN_DIRECTORY, wait_until

NETWORK = """
[topology]
venues = 2
ingests_per_venue = 2
regions = 2
gateways_per_region = 2
edges_per_region = 2
archives = {archives}

[feeds]
count = 2
bitrate_mbps = 1
gop_ms = 500
keyframe_ratio = 4

[[paths]]
rtt_ms = 40
loss_percent = 1.0

[[paths]]
rtt_ms = 60
loss_percent = 2.0

[venue_links]
rtt_ms = 4

[access_links]
rtt_ms = [5, 20]
loss_percent = 1.0

[subscribers]
rights_holders = 4
subscriptions = 8
"""
UNPRIVILEGED_ID = 65534


def format_scenario(duration_s, events=(), archives=0, tables=""):
    header = f'name = "test"\nduration_s = {duration_s}\ndelay_ms = 1500\nevents = [{", ".join(events)}]\n'
    return header + NETWORK.format(archives=archives) + tables


def format_event(at_s, action, target=None, **keys):
    keys = {"at_s": at_s, "action": action, **({"target": target} if target else {}), **keys}
    return "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in keys.items()) + "}"


def list_missed_slot_times(report):
    """Returns the end, in Unix seconds, of each millisecond that holds the slot of a missed packet."""
    return [
        report["lab"]["start_unix_time_s"] + (slot_ms + 1) / 1000
        for first_ms, last_ms in report["missed_slots_ms"]
        for slot_ms in range(first_ms, last_ms + 1)
    ]


class LabRun:
    """A run whose files, temporary ones included, are all in `directory`."""

    def __init__(self, directory, scenario, *options, bin_directory=BIN_DIRECTORY, **popen_options):
        directory.mkdir(exist_ok=True)
        self.directory = directory
        (directory / "scenario.toml").write_text(scenario)
        command = [bin_directory / "feedrelay-lab", "run", "scenario.toml", "--report", "report.json", *options]
        self.process = subprocess.Popen(
            command,
            cwd=directory,
            env={**os.environ, "TMPDIR": str(directory)},
            stderr=subprocess.PIPE,
            **popen_options,
        )

    def read_nodes(self):
        path = self.directory / "work/nodes.json"
        wait_until(path.exists, "nodes.json exists", 120)
        return {node["name"]: node for node in json.loads(path.read_text())}

    def finish(self):
        """Returns the exit status and the standard error."""
        errors = self.process.communicate(timeout=180)[1].decode()
        return self.process.returncode, errors

    def read_report(self):
        status, errors = self.finish()
        report = json.loads((self.directory / "report.json").read_text() or pytest.fail(errors))
        assert status == (0 if report["passed"] else 1)
        return report

    def read_passed_report(self):
        report = self.read_report()
        # A stalled subscriber releases a packet late, or reports it as a gap. Any other failure still fails the test.
        if all(re.match(r"late|missed|\d+ packets were missed", text) for text in report["failures"]):
            skip_if_host_stalled_at(list_missed_slot_times(report))
        assert report["failures"] == []
        return report

    def list_processes(self):
        """The processes that the run has started, which all inherit its working directory."""
        pids = []
        for entry in Path("/proc").glob("[0-9]*"):
            try:
                if Path(os.readlink(entry / "cwd")) == self.directory:
                    pids.append(int(entry.name))
            except OSError:
                pass
        return pids


@pytest.fixture
def start_run(tmp_path):
    runs = []

    def start(scenario, *options, directory=None, **keywords):
        runs.append(LabRun(directory or tmp_path / f"run {len(runs)}", scenario, *options, **keywords))
        return runs[-1]

    yield start
    for run in runs:
        run.process.kill()
        run.process.wait()


def test_passes_through_faults_of_every_kind_with_wrong_clocks(start_run):
    events = [
        format_event(1, "cut", "path:0", duration_s=2),
        format_event(2, "join", count=4, over_s=1),
        format_event(2, "kill", "gateway:*:0", duration_s=1),
        format_event(3, "clock_step", "subscribers:100%", offset_ms=5000),
        format_event(3, "clock_step", "publisher:*", offset_ms=-5000),
        format_event(3, "bitrate", "publisher:1", percent=50, duration_s=2),
        format_event(4, "pause", "ingest:*:0", duration_s=1),
        format_event(4, "change_port", "subscribers:50%"),
        format_event(6, "flap", "edge:0:0", period_ms=600, duration_s=2),
        format_event(6, "impair", "access:100%", loss_percent=4.0, duration_s=2),
        format_event(7, "drain", "edge:1:0", duration_s=2),
        format_event(8, "leave", count=4, over_s=1),
    ]
    clocks = "[clocks]\noffset_ms = [-2000, 2000]\ndrift_ppm = [-80, 80]\n"
    report = start_run(format_scenario(10, events, tables=clocks)).read_passed_report()
    assert report["subscriptions"]["admitted"] == 12
    assert report["packets"]["on_time"] == report["packets"]["owed"] > 5000
    assert 1 < report["backbone_overhead"] < 3
    assert all(report["cpu_seconds"][role] > 0 for role in ("ingest", "gateway", "edge", "subscriber", "emulator"))
    assert report["peak_rss_mb"]["edge"] > 1


def test_srt_groups_miss_nothing_through_an_edge_crash_and_single_sockets_reconnect(start_run):
    events = [
        format_event(2, "join", count=8, over_s=1),
        format_event(5, "kill", "edge:*:0", duration_s=1),
        format_event(11, "leave", count=2, over_s=1),
    ]
    report = start_run(format_scenario(13, events, tables="srt_sockets = 6\nsrt_groups = 6\n")).read_passed_report()
    assert report["subscriptions"]["admitted"] == 16
    assert 0 < report["packets"]["excused"] < report["packets"]["on_time"] / 3


@pytest.mark.parametrize("process_count", ["4", "24"])
def test_shared_sites_receive_each_feed_once_for_all_their_outputs(start_run, process_count):
    events = [
        format_event(1, "join", count=2),
        format_event(2, "impair", "access:50%", loss_percent=4.0, duration_s=1),
        format_event(3, "leave", count=4, over_s=1),
    ]
    scenario = format_scenario(5, events).replace("subscriptions = 8", "subscriptions = 24\nshared_sites = true")
    run = start_run(scenario, "--subscriber-processes", process_count, "--work-dir", "work")
    report = run.read_passed_report()
    if process_count == "24":  # Every site is a process, so each join and leave is a reload.
        logs = "".join(path.read_text() for path in (run.directory / "work/cluster/logs").iterdir())
        assert (logs.count("subscribing to feed"), logs.count("the output is removed")) == (26, 4)
    assert report["subscriptions"]["admitted"] == 26
    assert report["packets"]["on_time"] == report["packets"]["owed"] > 8000
    assert 1 < report["access_overhead"] < 1.5
    assert report["cpu_seconds"]["subscriber"] > 0


@pytest.mark.parametrize("process_count", ["0", "8"])
@pytest.mark.parametrize("gaps_allowed", [False, True])
def test_a_blackout_fails_the_run_unless_gaps_are_allowed(start_run, process_count, gaps_allowed):
    events = [format_event(2, "cut", "access:100%", duration_s=2.5, gaps_allowed=gaps_allowed)]
    run = start_run(format_scenario(6, events), "--subscriber-processes", process_count)
    packets = (run.read_passed_report() if gaps_allowed else run.read_report())["packets"]
    assert packets["excused" if gaps_allowed else "missed"] > 8 * 50
    assert packets["unreported"] == 0
    assert run.process.returncode == (0 if gaps_allowed else 1)


def test_only_a_stall_at_every_missed_slot_excuses_a_run(start_run):
    run = start_run(format_scenario(6, [format_event(2, "cut", "access:100%", duration_s=2.5)]), "--work-dir", "work")
    report = run.read_report()
    start_time = report["lab"]["start_unix_time_s"]
    # The lab renames nodes.json at scenario time zero.
    assert start_time == pytest.approx((run.directory / "work/nodes.json").stat().st_ctime, abs=0.5)
    slot_times = list_missed_slot_times(report)
    # Packets stamped from 2 s to 3 s have their slots, 1.5 s later, within the cut.
    assert any(3.6 < slot_time - start_time < 4.4 for slot_time in slot_times)
    assert are_all_during_stalls(slot_times, [(start_time, start_time + 8)])
    assert not are_all_during_stalls(slot_times, [(start_time, start_time + 3), (start_time + 4, start_time + 4.1)])


def test_stalled_subscribers_and_a_restarted_publisher_are_excused(start_run):
    events = [
        format_event(3.5, "stall", "subscribers:100%", duration_s=1, gaps_allowed=True),
        format_event(7, "kill", "publisher:0", duration_s=1, gaps_allowed=True),
    ]
    report = start_run(format_scenario(12, events), "--subscriber-processes", "4").read_passed_report()
    assert report["packets"]["excused"] > 8 * 50


def read_cpu_seconds(pid):
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def test_throttles_and_limits_nodes_from_outside(start_run):
    events = [
        format_event(3, "throttle_cpu", "gateway:0:0", percent=5),
        format_event(3, "impair", "edge:1:*", host_rate_mbps=0.2, duration_s=4),
    ]
    run = start_run(format_scenario(7, events), "--work-dir", "work")
    pid = run.read_nodes()["gateway:0:0"]["pid"]
    start_time = (run.directory / "work/nodes.json").stat().st_ctime
    cpu_seconds = []
    for time_s in (1, 3, 4, 8):
        time.sleep(max(0, start_time + time_s - time.time()))
        cpu_seconds.append(read_cpu_seconds(pid))
    assert (cpu_seconds[3] - cpu_seconds[2]) / 4 < 0.25 * (cpu_seconds[1] - cpu_seconds[0]) / 2
    report = run.read_report()
    # Four subscriptions of 95 packets/s share 0.4 Mbit/s for 2.5 s longer than the delay.
    assert report["packets"]["owed"] - report["packets"]["on_time"] > 500
    assert report["access_overhead"] > 0 and report["relay_amplification"] >= 1


def test_a_node_that_dies_by_itself_fails_the_run(start_run):
    run = start_run(format_scenario(3), "--work-dir", "work")
    os.kill(run.read_nodes()["ingest:1:0"]["pid"], signal.SIGKILL)
    assert any("ingest-1-0 exited with status 137" in failure for failure in run.read_report()["failures"])


POWER_LOSS = format_event(4, "kill", "archive:*", duration_s=1, power_loss=True)


def test_saved_packets_survive_power_loss_and_a_wiped_disk(start_run):
    events = [POWER_LOSS, format_event(8, "wipe_disk", "archive:1", duration_s=0.5), format_event(7, "replay", count=2)]
    archive = start_run(format_scenario(10, events, archives=3)).read_passed_report()["archive"]
    assert archive["saved_packets"] > 1800
    assert archive["unsaved_packets"] == archive["lost_packets"] == archive["replay_errors"] == 0


def test_power_loss_loses_saved_packets_without_the_sync(start_run):
    report = start_run(format_scenario(6, [POWER_LOSS], archives=2), "--ignore-sync").read_report()
    assert not report["passed"]
    assert report["archive"]["lost_packets"] > 0


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_run_leaves_no_process_and_no_bulk_data(start_run, signal_number):
    run = start_run(format_scenario(60, [format_event(0, "pause", "edge:0:0")], archives=2), "--work-dir", "work")
    nodes = run.read_nodes()
    data_directory = run.directory / "work/cluster/data"
    wait_until(lambda: any(file_names for _, _, file_names in os.walk(data_directory)), "bulk data exists")
    assert {node["pid"] for node in nodes.values()} < set(run.list_processes())

    run.process.send_signal(signal_number)
    status, errors = run.finish()
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not run.list_processes(), "all processes have ended")
    else:
        assert status == 1 and "interrupted" in errors
    assert run.list_processes() == []
    assert not data_directory.exists()


def test_two_runs_coexist_and_remove_their_temporary_directories(start_run):
    runs = [start_run(format_scenario(3)), start_run(format_scenario(3), "--no-gro")]
    for run in runs:
        assert run.read_passed_report()["subscriptions"]["admitted"] == 8
        assert sorted(path.name for path in run.directory.iterdir()) == ["report.json", "scenario.toml"]


def test_the_work_directory_describes_the_cluster_and_is_locked(start_run):
    run = start_run(format_scenario(60), "--work-dir", "work")
    nodes = run.read_nodes()
    assert len(nodes) == 12
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert json.load(opener.open(nodes["edge:1:0"]["admin_url"] + "/status", timeout=10))["name"] == "edge-1-0"
    profiles = sorted(path.name for path in (run.directory / "work/profiles").iterdir())
    assert profiles == ["region-0.toml", "region-1.toml", "venue-0.toml", "venue-1.toml"]

    status, errors = start_run(format_scenario(1), "--work-dir", run.directory / "work").finish()
    assert status == 2 and "is another run using it" in errors
    assert (run.directory / "work/nodes.json").exists()


def test_refuses_a_work_directory_with_a_foreign_cluster_directory(start_run, tmp_path):
    foreign_path = tmp_path / "work/cluster/data/recording"
    foreign_path.parent.mkdir(parents=True)
    foreign_path.write_text("keep")
    status, errors = start_run(format_scenario(1), "--work-dir", tmp_path / "work").finish()
    assert status == 2 and "was not created by feedrelay-lab" in errors
    assert foreign_path.read_text() == "keep"


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test already runs unprivileged")
def test_runs_unprivileged(start_run):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for program in ("feedrelay", "feedrelay-lab", "feedrelay-lab-preload.so"):
            shutil.copy(BIN_DIRECTORY / program, directory)
        os.chown(directory, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
        scenario = format_scenario(3, archives=2, tables="[clocks]\noffset_ms = 700\n")
        run = start_run(
            scenario, directory=directory, bin_directory=directory, user=UNPRIVILEGED_ID, group=UNPRIVILEGED_ID
        )
        assert run.read_passed_report()["archive"]["saved_packets"] > 0


@pytest.mark.parametrize("seed, expected_text", [("010", "(seed 10)"), (str(2**63), "expected a decimal integer")])
def test_the_seed_option_is_a_decimal_integer(tmp_path, seed, expected_text):
    (tmp_path / "scenario.toml").write_text(format_scenario(1))
    command = [BIN_DIRECTORY / "feedrelay-lab", "simulate", tmp_path / "scenario.toml", "--seed", seed]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert expected_text in result.stdout + result.stderr


@pytest.mark.parametrize(
    "arguments",
    [
        "run scenario.toml --work-dir scenario.toml/work",
        "run simulate-only.toml",
        "emulate missing.toml --forward 127.0.0.1:0,127.0.0.1:0,gateway:0:0,gateway:1:0",
        "emulate scenario.toml --forward incomplete",
    ],
)
def test_a_bad_argument_gives_exit_status_2(tmp_path, arguments):
    (tmp_path / "scenario.toml").write_text(format_scenario(1))
    events = [format_event(0, "damage_disk", "archive:0")]
    (tmp_path / "simulate-only.toml").write_text(format_scenario(1, events, archives=2))
    command = [BIN_DIRECTORY / "feedrelay-lab", *arguments.split()]
    assert subprocess.run(command, cwd=tmp_path, timeout=60).returncode == 2


def test_emulate_delays_any_udp_traffic_and_counts_its_bytes(tmp_path):
    (tmp_path / "scenario.toml").write_text(format_scenario(10).replace("loss_percent = 2.0", ""))
    with socket.socket(type=socket.SOCK_DGRAM) as client, socket.socket(type=socket.SOCK_DGRAM) as target:
        target.bind(("127.0.0.1", 0))
        target.settimeout(10)
        forwarding = f"127.0.0.1:0,127.0.0.1:{target.getsockname()[1]},gateway:0:0,gateway:1:0,1"
        command = [BIN_DIRECTORY / "feedrelay-lab", "emulate", tmp_path / "scenario.toml", "--forward", forwarding]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as emulator:
            try:
                host, port = json.loads(emulator.stdout.readline())["listen_addresses"][0].split(":")
                start_time = time.monotonic()
                client.sendto(b"text", (host, int(port)))
                assert target.recv(100) == b"text"
                assert time.monotonic() - start_time >= 0.030
            finally:
                emulator.terminate()
            assert json.loads(emulator.stdout.readline())["backbone_ip_bytes"] == 4 + 28

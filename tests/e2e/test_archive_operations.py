"""What an operator does to archives and spools must lose no recording."""

import shutil
import signal
import subprocess
import time

import pytest
from local_network import FEEDRELAY, read_events, run_feedrelay, wait_until
from test_archive import ARCHIVES, Recording, recording  # noqa: F401

NEW_ARCHIVE = """
[[nodes]]
name = "{name}"
role = "archive"
region = "{region}"
addresses = ["{host}:{port}"]
bulk_addresses = ["{host}:{bulk_port}"]
admin_address = "{host}:{admin_port}"
"""


def reload_nodes(network):
    for name in network.get_nodes():
        network.processes[name].send_signal(signal.SIGHUP)


def is_healthy(network, name):
    command = [FEEDRELAY, "status", "--config", network.config_path, "--node", name]
    return subprocess.run(command, capture_output=True).returncode == 0


def test_replacing_all_archives_by_the_guide_keeps_the_recording(network, recording):  # noqa: F811
    network.stop_process("publisher")
    new_archives = [f"archive-new-{index}" for index in range(3)]
    with network.config_path.open("a") as config:
        for index, name in enumerate(new_archives):
            ports = {"port": 7411 + index, "bulk_port": 7511 + index, "admin_port": 7921 + index}
            config.write(NEW_ARCHIVE.format(name=name, region="west", host=network.host, **ports))
    run_feedrelay("init", network.directory)
    network.start_nodes(*new_archives)
    recording.holder = network.grant_profile("new", "--region", "west", "--feeds", "*", "--not-before", 0)
    for name in ARCHIVES:
        network.edit_config(f'name = "{name}"\n', f'name = "{name}"\ndraining = true\n')
    reload_nodes(network)
    time.sleep(5)
    wait_until(lambda: all(is_healthy(network, name) for name in new_archives), "the remaining archives are healthy")

    for name in ARCHIVES:
        network.stop_process(name)
        shutil.rmtree(network.directory / f"{name}.data")
    tables = network.config_path.read_text().split("[[nodes]]")
    network.config_path.write_text("[[nodes]]".join(table for table in tables if "\ndraining = true" not in table))
    reload_nodes(network)
    for name in new_archives:
        assert 'feedrelay_archive_feed_stored_packets{feed="feed-0"} 500' in network.fetch_admin_page(name, "/metrics")
    assert recording.replay_bytes() == b"".join(recording.payloads)


def test_a_time_with_two_readings_is_refused(network, recording):  # noqa: F811
    command = ["delete", "--config", network.config_path, "--feed", "feed-0", "--yes"]
    next_year = time.gmtime().tm_year + 1
    numbers = [
        f"{next_year}0110",
        f"{next_year}",
        "1800",
        "01102027",
        f"{next_year}011018",
        f"{next_year % 100}01101800",
    ]
    for text in [*numbers, "now-1M"]:
        assert "is ambiguous" in run_feedrelay(*command, "--from", text, expected_status=2).stderr
    assert "is not a time" in run_feedrelay(*command, "--from", "27-01-10T00:00:00Z", expected_status=2).stderr
    grant = ["grant", "--config", network.config_path, "--name", "x", "--region", "west", "--feeds", "*"]
    run_feedrelay(*grant, "--output", network.directory / "x.toml", "--not-before", numbers[0], expected_status=2)
    for text in ("0", "1701101800", f"{time.time() - 600:.3f}", "now-10m", "2024-01-10T00:00:00Z"):
        recording.holder = network.grant_profile(
            f"h{len(text)}", "--region", "west", "--feeds", "*", "--not-before", text
        )
        assert recording.replay_bytes() == b"".join(recording.payloads)


@pytest.mark.parametrize("mount_options", ["nr_inodes=1", "ro"])
def test_a_feed_starts_and_is_saved_on_a_full_or_read_only_spool_disk(network, mount_options):
    in_namespace = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*in_namespace, "true"]).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    live = Recording(network)
    network.start_nodes()
    spool_directory = network.directory / "spool"
    spool_directory.mkdir()
    mount_and_run = ["sh", "-c", f'mount -t tmpfs -o {mount_options} tmpfs "$0" && exec "$@"', spool_directory]
    options = ["--profile", live.venue, "--feed", "feed-0", "--events", live.events_path]
    options += ["--input", "udp://%s:%d" % live.input_address, "--spool-dir", spool_directory]
    network.processes["publisher"] = subprocess.Popen([*in_namespace, *mount_and_run, FEEDRELAY, "publish", *options])
    wait_until(lambda: read_events(live.events_path, "ready"), "the feed is ready")
    wait_until(lambda: all(is_healthy(network, name) for name in ARCHIVES), "the archives receive the feed")
    live.send_packets(100)
    live.wait_until_saved()
    assert "spool_full" in [event["name"] for event in read_events(live.events_path, "alarm")]


@pytest.mark.parametrize("mount_options", ["nr_inodes=1", "ro"])
def test_an_archive_on_a_full_or_read_only_disk_exits_with_a_status_that_its_unit_restarts(network, mount_options):
    in_namespace = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*in_namespace, "true"]).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    mount_point = network.directory / "disk"
    mount_point.mkdir()
    mount_and_run = ["sh", "-c", f'mount -t tmpfs -o {mount_options} tmpfs "$0" && exec "$@"', mount_point]
    options = ["--config", network.config_path, "--node", ARCHIVES[0], "--data-dir", mount_point / "data"]
    command = [*in_namespace, *mount_and_run, FEEDRELAY, "archive", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert (result.returncode, "--data-dir" in result.stderr) == (1, True)

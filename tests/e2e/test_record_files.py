"""Archives serve stored delivery records, whatever else happens to their files."""

import csv
import json
import os
import shutil
import signal
import socket
import time
from datetime import datetime
from pathlib import Path

import pytest
from live_feed import PACKET_BYTES, LiveFeed, Subscription
from local_network import LocalNetwork, run_feedrelay, wait_until
from test_billing import select_known_keys

SAMPLE_DIRECTORY = Path(__file__).parent / "samples" / "records-0.2.0"


def start_archive_with_sample(network):
    """Returns the archive's name and its directory of record files."""
    name = next(name for name, node in network.get_nodes().items() if node["role"] == "archive")
    directory = network.directory / f"{name}.data" / "delivery"
    directory.mkdir(parents=True)
    for path in SAMPLE_DIRECTORY.glob("*.records"):
        shutil.copy(path, directory)
    network.start_nodes(name)
    return name, directory


def wait_for_file_copy(network, archive):
    directory = network.directory / f"{archive}.data" / "delivery"
    wait_until(
        lambda: {path.suffix for path in directory.glob("*") if path.name != "full-copy-started"} == {".records"},
        "the archive has copied all files",
    )


def read_report(network, *options, expected_status=0):
    arguments = ["report", "--config", network.config_path, "--format", "json", *options]
    return json.loads(run_feedrelay(*arguments, expected_status=expected_status).stdout)


def test_record_files_of_the_previous_release_give_the_same_report(network):
    start_archive_with_sample(network)
    expected = json.loads((SAMPLE_DIRECTORY / "report.json").read_text())
    report = read_report(network, expected_status=1)  # The records end before now.
    for key in ("gaps", "events", "clients"):
        assert select_known_keys(report[key], expected[key]) == expected[key]
    read_report(network, "--to", report["complete_until"])


def test_an_archive_with_a_new_disk_gets_the_records_of_past_days(network):
    source, directory = start_archive_with_sample(network)
    # The name of a day that is past whatever the clock says.
    next(directory.glob("2027-01-08.records")).rename(directory / "2020-01-01.records")
    others = [name for name in network.get_nodes() if name != source]
    network.start_nodes(*others)
    target = next(name for name in others if network.get_nodes()[name]["role"] == "archive")
    expected = json.loads((SAMPLE_DIRECTORY / "report.json").read_text())

    def has_gaps():
        gaps = json.loads(network.fetch_admin_page(target, "/report") or "{}").get("gaps")
        return select_known_keys(gaps, expected["gaps"]) == expected["gaps"]

    wait_until(has_gaps, f"{target} has the sample's gaps")


def test_an_archive_with_a_new_disk_fails_the_report_while_the_other_is_down(network):
    archives = [name for name, node in network.get_nodes().items() if node["role"] == "archive"]
    network.start_nodes(*(name for name in network.get_nodes() if name != archives[0]))
    wait_until(lambda: list(network.directory.glob("*.data/delivery/*.records")), "the archive has today's records")
    assert archives[1] not in read_report(network, expected_status=1)["sources"]
    run_feedrelay("report", "--config", network.config_path, "--from", "now-60s", expected_status=1)
    run_feedrelay("report", "--config", network.config_path, "--from", "now")


def test_an_archive_that_reaches_no_gateway_fails_the_report_of_that_time(network):
    network.start_nodes()
    archive = next(name for name, node in network.get_nodes().items() if node["role"] == "archive")
    wait_for_file_copy(network, archive)
    for name in network.get_nodes().keys() - {archive}:
        network.stop_process(name, signal.SIGKILL)
    read_report(network, expected_status=1)
    run_feedrelay("report", "--config", network.config_path, "--to", "now-10m")
    network.stop_process(archive)
    network.start_nodes(archive)
    read_report(network, expected_status=1)


def test_an_archive_that_restarts_while_its_gateway_is_down_is_complete_only_until_then(network):
    network.start_nodes()
    wait_for_file_copy(network, "archive-west")
    report = read_report(network)
    assert report["complete_until"] == report["to"]
    network.stop_process("archive-west")
    stop_time = time.time()
    for name in ["gateway-west", "archive-east"]:
        network.stop_process(name, signal.SIGKILL)
    arguments = ["report", "--config", network.config_path]
    for _ in range(2):
        network.start_nodes("archive-west")
        complete_time = read_report(network, expected_status=1)["complete_until"]
        assert datetime.fromisoformat(complete_time).timestamp() <= stop_time
        assert json.loads(network.fetch_admin_page("archive-west", "/report"))["complete_until"] == complete_time
        assert f"only until {complete_time}" in run_feedrelay(*arguments, expected_status=1).stdout
        assert f"only until {complete_time}" in run_feedrelay(*arguments, "--format", "csv", expected_status=1).stderr
        assert "only until" not in run_feedrelay(*arguments, "--to", complete_time).stdout
        for option in ["--from", "--to"]:
            run_feedrelay(*arguments, option, "now", expected_status=1)
        network.stop_process("archive-west")


def test_an_archive_that_restarts_while_its_gateway_is_down_fails_the_report(network: LocalNetwork) -> None:
    network.start_nodes()
    wait_for_file_copy(network, "archive-west")
    network.stop_process("gateway-west", signal.SIGKILL)
    network.stop_process("archive-west")
    network.start_nodes("archive-west")
    result = run_feedrelay("report", "--config", network.config_path, expected_status=1)
    assert "records of region west may be missing after" in result.stderr


def wait_for_complete_time(network: LocalNetwork) -> str:
    """Returns a `--to` value up to which archive-west has stored the records of all running regions."""
    wait_for_file_copy(network, "archive-west")
    end_time: str = read_report(network)["to"]
    time.sleep(2)  # Exceeds the archive's write interval.
    return end_time


def test_an_archive_that_stopped_after_its_gateways_reports_the_time_before(network: LocalNetwork) -> None:
    network.start_nodes()
    end_time = wait_for_complete_time(network)
    for name in network.get_nodes().keys() - {"archive-west"}:
        network.stop_process(name, signal.SIGKILL)
    for _ in range(2):
        network.stop_process("archive-west")
        network.start_nodes("archive-west")
        run_feedrelay("report", "--config", network.config_path, "--to", end_time)
        read_report(network, expected_status=1)


def test_a_report_fails_at_once_after_one_region_has_died(network: LocalNetwork, live_feed) -> None:
    network.start_nodes()
    live_feed.start()
    end_time = wait_for_complete_time(network)
    for name, node in network.get_nodes().items():
        if node["region"] == "west":
            network.stop_process(name, signal.SIGKILL)
    kill_time = time.time()
    result = run_feedrelay("report", "--config", network.config_path, "--format", "csv", expected_status=1)
    assert "region west" in result.stderr and "region east" not in result.stderr
    [row] = csv.DictReader(result.stdout.splitlines())
    assert end_time <= row["complete_until"] and datetime.fromisoformat(row["complete_until"]).timestamp() <= kill_time
    read_report(network, "--to", end_time)
    for name in ["archive-east", "gateway-east"]:
        network.stop_process(name, signal.SIGKILL)
    network.start_nodes("archive-east")
    read_report(network, "--to", end_time)
    read_report(network, "--to", f"{kill_time + 1:.0f}", expected_status=1)


def test_a_report_from_one_archive_has_the_running_totals_of_another_region(network: LocalNetwork, live_feed) -> None:
    network.start_nodes()
    live_feed.start()
    wait_for_file_copy(network, "archive-east")
    # As on an archive's host, where the other admin addresses do not answer.
    text = network.config_path.read_text()
    for name, node in network.get_nodes().items():
        if name != "archive-east":
            text = text.replace(f'admin_address = "{node["admin_address"]}"', "")
    config_path = network.directory / "archive-host.toml"
    config_path.write_text(text)
    released_bytes = live_feed.output_path.stat().st_size
    report = json.loads(run_feedrelay("report", "--config", config_path, "--format", "json").stdout)
    assert report["sources"] == ["archive-east"] and report["complete_until"] == report["to"]
    # A period that cuts a record gets its share by time.
    assert report["clients"][0]["released_bytes"] >= released_bytes - 25 * PACKET_BYTES


def test_a_report_fetches_copies_of_another_region_when_no_archive_has_them(network: LocalNetwork, live_feed) -> None:
    names = [name for name, node in network.get_nodes().items() if node["role"] != "archive"]
    network.start_nodes(*names)
    live_feed.start()
    wait_until(lambda: json.loads(network.fetch_admin_page("gateway-east", "/report"))["clients"], "east has a copy")
    [client] = json.loads(network.fetch_admin_page("gateway-east", "/report"))["clients"]
    for region, has_client in [("west", True), ("east", False)]:
        with socket.create_connection(network.get_nodes()["gateway-east"]["admin_address"].split(":")) as connection:
            connection.sendall(f"GET /records?region={region} HTTP/1.0\r\n\r\n".encode())
            response = connection.makefile("rb").read()
        assert b" 200 " in response[:16] and (client["client"].encode() in response) == has_client
    network.stop_process("gateway-west", signal.SIGKILL)
    report = read_report(network, expected_status=1)
    assert report["sources"] == ["gateway-east"] and report["clients"][0]["client"] == client["client"]


# With one packet, the region crashes before it has noticed the loss of the archives.
@pytest.mark.parametrize(
    "packet_count, has_spools, has_witnesses",
    [(1500, True, False), (1500, False, True), (1, True, False), (1, False, False)],
)
def test_gateways_that_restart_while_no_archive_runs_lose_no_record_silently(
    network, live_feed, packet_count, has_spools, has_witnesses
):
    network.start_nodes()
    live_feed.start()
    wait_for_complete_time(network)
    archives = [name for name, node in network.get_nodes().items() if node["role"] == "archive"]
    for name in archives:
        network.stop_process(name, signal.SIGKILL)
    archive_loss_time = time.monotonic()
    brief = Subscription(network, "brief").start_subscriber()
    brief.wait_for_packets(packet_count)
    network.stop_process("brief")
    # The edges are witnesses 7 s after the loss of the archives, and a gateway spools twice a second.
    time.sleep(max(archive_loss_time + 9 - time.monotonic(), 1) if has_witnesses else 1)
    names = [name for name in network.get_nodes() if name not in archives and (not has_witnesses or "gateway" in name)]
    for name in names:
        network.stop_process(name, signal.SIGKILL)
    for directory in [] if has_spools else network.directory.glob("keys/*.delivery"):
        shutil.rmtree(directory)
    network.start_nodes(*names, *archives)
    for name in archives:
        wait_for_file_copy(network, name)
    report = read_report(network, "--client", "brief", expected_status=0 if has_spools else 1)
    assert ("records_lost" in {event["event"] for event in report["events"]}) != has_spools
    if has_spools:
        assert report["clients"][0]["released_bytes"] == brief.output_path.stat().st_size


def test_gateways_whose_spools_are_restored_from_a_snapshot_fail_the_report(network, live_feed, tmp_path):
    network.start_nodes()
    live_feed.start()
    wait_for_complete_time(network)
    directories = list(network.directory.glob("keys/gateway-*.delivery"))
    assert len(directories) == 2
    for directory in directories:
        shutil.copytree(directory, tmp_path / directory.name)
    time.sleep(10)  # Exceeds the time by which a running gateway's spool may lag.
    wait_for_complete_time(network)
    archives = [name for name, node in network.get_nodes().items() if node["role"] == "archive"]
    for name in archives:
        network.stop_process(name, signal.SIGKILL)
    Subscription(network, "brief").start_subscriber().wait_for_packets(1)
    network.stop_process("brief")
    names = [name for name in network.get_nodes() if name not in archives]
    for name in names:
        network.stop_process(name, signal.SIGKILL)
    for directory in directories:
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / directory.name, directory)
    network.start_nodes(*names, *archives)
    for name in archives:
        wait_for_file_copy(network, name)
    report = read_report(network, "--client", "brief", expected_status=1)
    assert "records_lost" in {event["event"] for event in report["events"]}


def test_the_report_has_every_byte_of_a_feed_that_is_removed_on_air(network, live_feed):
    network.start_nodes()
    live_feed.start()
    live_feed.wait_for_packets(250)
    network.edit_config('name = "feed-0"', 'name = "feed-9"')
    for name in network.get_nodes():
        network.processes[name].send_signal(signal.SIGHUP)
    assert live_feed.wait_for_refusal() == "unknown_feed"
    [totals] = read_report(network)["clients"]
    assert totals["released_bytes"] == live_feed.output_path.stat().st_size


def test_the_totals_of_a_past_period_are_final_while_its_subscription_runs(network, live_feed):
    network.start_nodes()
    live_feed.start()
    live_feed.wait_for_packets(250)
    running = read_report(network)
    assert running["clients"][0]["provisional"]
    unfinished = read_report(network, "--to", "2100-01-01T00:00:00Z", expected_status=1)
    assert unfinished["clients"][0]["provisional"] and unfinished["complete_until"] < unfinished["to"]
    billed = read_report(network, "--to", running["to"])["clients"]
    assert not billed[0]["provisional"] and billed[0]["released_bytes"] > 0
    live_feed.wait_for_packets(500)
    network.stop_process("subscriber")
    assert read_report(network, "--to", running["to"])["clients"] == billed


def test_the_wait_of_an_ended_subscription_becomes_final_on_request(network: LocalNetwork, live_feed: LiveFeed) -> None:
    network.start_nodes()
    live_feed.start_subscriber("holder")

    def has_waited() -> bool:
        clients = json.loads(network.fetch_admin_page("gateway-west", "/report"))["clients"]
        return any(totals["off_air_seconds"] > 0 for totals in clients)

    wait_until(has_waited, "the subscriber has waited for the feed")
    network.stop_process("subscriber")
    report = read_report(network)
    assert report["clients"][0]["provisional"]
    options = ["--config", network.config_path, "--json", "--to", report["to"]]
    wait_until(
        lambda: not json.loads(run_feedrelay("report", *options).stdout)["clients"][0]["provisional"],
        "the totals are final",
    )


def test_a_backup_whose_end_is_zeroed_fails_the_report(network: LocalNetwork) -> None:
    _, directory = start_archive_with_sample(network)
    newest_path = max(directory.glob("*.records"))
    contents = newest_path.read_bytes()
    newest_path.write_bytes(contents[: len(contents) // 2].ljust(len(contents), b"\0"))
    assert read_report(network, expected_status=1)["complete_until"] is None


def test_a_backup_whose_older_file_ends_with_zeros_fails_the_report(network: LocalNetwork) -> None:
    _, directory = start_archive_with_sample(network)
    complete_time = read_report(network, expected_status=1)["complete_until"]
    assert read_report(network, "--to", complete_time)["gap_count"] > 0
    contents = max(directory.glob("*.records")).read_bytes()
    (directory / "2020-01-01.records").write_bytes(contents + bytes(200))
    read_report(network, "--to", complete_time, expected_status=1)


def test_a_damaged_file_without_an_intact_copy_fails_reports_until_the_loss_is_accepted(network: LocalNetwork) -> None:
    source, directory = start_archive_with_sample(network)
    path = max(directory.glob("*.records"))
    path.write_bytes(bytes(512) + path.read_bytes()[512:])
    read_report(network, expected_status=1)  # Only a read detects the damage.
    network.start_nodes(*(name for name in network.get_nodes() if name != source))
    archives = [name for name, node in network.get_nodes().items() if node["role"] == "archive"]
    marker_paths = [network.directory / f"{name}.data" / "delivery" / f"{path.name}.lost" for name in archives]
    wait_until(lambda: all(marker.exists() for marker in marker_paths), "each archive has a loss marker")
    wait_until(lambda: not path.read_bytes().startswith(bytes(512)), "the source has rewritten its file")
    wait_until(lambda: not any(network.directory.glob("*.data/delivery/pending-copies")), "all copies have ended")
    read_report(network, expected_status=1)
    for marker_path in marker_paths:
        marker_path.unlink()
    read_report(network)


def test_archives_that_have_yet_to_copy_from_each_other_are_complete_together(network):
    archives = [name for name, node in network.get_nodes().items() if node["role"] == "archive"]
    # Each has records, and an unfinished copy from the other. No gateway runs, so no copy makes progress.
    for name in archives:
        directory = network.directory / f"{name}.data" / "delivery"
        network.start_nodes(name)
        wait_until(lambda: (directory / "pending-copies").exists(), "the copy has started")
        network.stop_process(name)
        for path in SAMPLE_DIRECTORY.glob("*.records"):
            shutil.copy(path, directory)
    network.start_nodes(*archives)
    wait_until(lambda: not any(network.fetch_admin_page(name, "/report") for name in archives), "both wait for a copy")
    end_time = read_report(network, expected_status=1)["complete_until"]  # The records end before now.
    assert sorted(read_report(network, "--to", end_time)["sources"]) == sorted(archives)
    network.stop_process(archives[1])
    read_report(network, "--to", end_time, expected_status=1)


def test_an_unreadable_record_file_fails_the_report_and_not_the_archive(network):
    name, directory = start_archive_with_sample(network)
    (directory / "2020-01-01.records").mkdir()
    report = read_report(network, expected_status=1)
    assert report["gap_count"] > 0 and report["complete_until"] is None
    assert "2020-01-01.records" in network.read_log(name)
    assert network.fetch_admin_page(name, "/metrics")


def test_a_long_read_of_records_does_not_delay_metrics(network):
    name, directory = start_archive_with_sample(network)
    # A sparse file, which takes several seconds to scan.
    with open(directory / "2020-01-01.records", "wb") as file:
        os.truncate(file.fileno(), 2 << 30)
    host, port = network.get_nodes()[name]["admin_address"].split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"GET /records HTTP/1.0\r\n\r\n")
        assert network.fetch_admin_page(name, "/metrics")
        connection.settimeout(5)
        assert connection.recv(12).endswith(b" 200")

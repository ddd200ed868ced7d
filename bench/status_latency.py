#!/usr/bin/python3
"""Times `status`, `report` and the dashboard's requests on a large network of real processes, on loopback.

The subscriptions exist only as delivery records, and no feed is on air, so the network view counts none of them.
The default size needs about 30 GB of memory.
"""

import argparse
import json
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
VENUE_COUNT = 36
ADMIN_PORT = 7900


def list_nodes(region_count: int, edge_count: int) -> list[tuple[str, str, int]]:
    """Returns each node's name, role and region."""
    nodes = [(f"archive-{index}", "archive", index % region_count) for index in range(2)]
    for role, count in [("gateway", 4), ("edge", edge_count)]:
        nodes += [
            (f"{role}-{region}-{index}", role, region) for region in range(region_count) for index in range(count)
        ]
    return nodes + [
        (f"ingest-{index}", "ingest", index % VENUE_COUNT % region_count) for index in range(2 * VENUE_COUNT)
    ]


def get_host(index: int) -> str:
    return f"127.77.{index // 250}.{index % 250 + 1}"


def format_config(nodes: list[tuple[str, str, int]], feed_count: int) -> str:
    """The bitrate is low, because each relay allocates memory for all declared feeds at its start."""
    text = ""
    for index in range(feed_count):
        text += f'[[feeds]]\nname = "feed-{index}"\nvenue = "venue-{index % VENUE_COUNT}"\nbitrate_mbps = 0.1\n'
    for index, (name, role, region) in enumerate(nodes):
        host = get_host(index)
        text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nregion = "region-{region}"\nworkers = 1\n'
        text += f'addresses = ["{host}:7100"]\nadmin_address = "{host}:{ADMIN_PORT}"\n'
        if role == "ingest":
            text += f'venue = "venue-{int(name.split("-")[1]) % VENUE_COUNT}"\n'
        if role == "archive":
            text += f'bulk_addresses = ["{host}:7500"]\n'
    return text


def fetch_page(host: str, path: str) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{host}:{ADMIN_PORT}{path}", timeout=60) as response:
        return bytes(response.read())


def wait_for_subscriptions(host: str, count: int) -> None:
    deadline = time.monotonic() + 300
    while True:
        try:
            report = json.loads(fetch_page(host, "/report"))
            if sum(client["subscriptions"] for client in report["clients"]) >= count:
                return
        except OSError:
            pass
        if time.monotonic() > deadline:
            raise TimeoutError(f"the gateway at {host} has not copied {count} subscriptions in 300 s")
        time.sleep(3)


def print_times(label: str, action: Callable[[], bytes], pause_s: float = 0) -> None:
    times = []
    for _ in range(3):
        time.sleep(pause_s)
        start_time = time.monotonic()
        size = len(action())
        times.append(time.monotonic() - start_time)
    print(f"{label:42} {' '.join(f'{seconds:6.2f}' for seconds in times)} s  {size:>10,} bytes", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=REPOSITORY / "build/release/bin")
    defaults = {"regions": 6, "edges-per-region": 150, "feeds": 400, "holders": 2000, "subscriptions": 50_000}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    # Ends the nodes too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    program = options.bin / "feedrelay"
    nodes = list_nodes(options.regions, options.edges_per_region)
    processes = {}
    with tempfile.TemporaryDirectory() as directory:
        config_path = Path(directory) / "network.toml"
        config_path.write_text(format_config(nodes, options.feeds))
        subprocess.run([program, "init", directory], check=True, stdout=subprocess.DEVNULL)
        sizes = [options.subscriptions, options.holders, options.feeds, options.regions, options.edges_per_region]
        history_program = REPOSITORY / "build/release/bin/record_history"
        subprocess.run([history_program, f"{directory}/archive-0/delivery", *map(str, sizes)], check=True)
        shutil.copytree(f"{directory}/archive-0", f"{directory}/archive-1")

        def run_command(*arguments: str) -> bytes:
            return subprocess.run([program, *arguments, "--config", config_path], capture_output=True).stdout

        try:
            for name, role, _ in nodes:
                command = ["archive", "--data-dir", f"{directory}/{name}"] if role == "archive" else ["relay"]
                processes[name] = subprocess.Popen(
                    [program, *command, "--config", config_path, "--node", name], stderr=subprocess.DEVNULL
                )
            hosts = [get_host(index) for index, node in enumerate(nodes) if node[1] == "gateway"]
            for host in hosts:
                wait_for_subscriptions(host, options.subscriptions)
            time.sleep(5)
            start = int(time.time()) - 3600
            # After 5 s without a request, a gateway has to collect its view again.
            print_times("status", lambda: run_command("status"), 5)
            print_times("dashboard: /network", lambda: fetch_page(hosts[0], "/network"))
            print_times("dashboard: /report", lambda: fetch_page(hosts[0], f"/report?from={start}"))
            print_times("dashboard: /report of a holder", lambda: fetch_page(hosts[0], "/report?client=holder-7"))
            print_times("report --client", lambda: run_command("report", "--client", "holder-7"))
            print_times("report --format csv", lambda: run_command("report", "--format", "csv"))
            for name in ["gateway-2-0", *(f"edge-2-{index}" for index in range(options.edges_per_region // 4))]:
                if name in processes:
                    processes[name].kill()
            print_times("status, with a gateway and 25% of its edges down", lambda: run_command("status"), 5)
        finally:
            for process in processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()

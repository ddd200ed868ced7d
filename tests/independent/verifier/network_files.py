"""Writes network.toml, keys and profiles with the commands of the operator's guide."""

import json
import subprocess
from pathlib import Path
from typing import Sequence

from .plan import NODE_ROLES, PATH_COUNT, Machine, Plan


def format_node(machine: Machine, serves_srt: bool) -> str:
    path_count = PATH_COUNT if machine.role == "gateway" else 1
    values: dict[str, object] = {
        "name": machine.name,
        "role": machine.role,
        "region": machine.region,
        "addresses": [f"{machine.ip}:{machine.get_path_port(path)}" for path in range(path_count)],
        "admin_address": f"{machine.ip}:{machine.port}",
    }
    if machine.role == "ingest":
        values["venue"] = machine.venue
    if machine.role == "archive":
        values["bulk_addresses"] = [f"{machine.ip}:{machine.get_bulk_port(path)}" for path in range(PATH_COUNT)]
    if machine.role == "edge" and serves_srt:
        values["srt_address"] = f"{machine.ip}:{machine.get_srt_port()}"
    if machine.uplink_mbps:
        values["uplink_mbps"] = machine.uplink_mbps
    return format_table("nodes", values)


def format_table(name: str, values: dict[str, object]) -> str:
    return f"\n[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


def get_profile_path(network_directory: Path, holder: str) -> Path:
    """`holder` names a machine or a site."""
    return network_directory / "profiles" / f"{holder}.toml"


def get_srt_urls_path(network_directory: Path, caller: str) -> Path:
    return network_directory / "profiles" / f"{caller}.urls"


def write_network_files(plan: Plan, program: Path, network_directory: Path, prefix: Sequence[str] = ()) -> None:
    """`grant --srt` dials the nodes, so it runs under `prefix`, which must put it on the plan's network."""
    (network_directory / "profiles").mkdir(parents=True)
    config = network_directory / "network.toml"
    callers = [item for item in plan.subscriptions if item.is_srt_caller]
    text = f"delay_ms = {round(plan.delay * 1000)}\n"
    text += "".join(format_node(machine, bool(callers)) for machine in plan.machines if machine.role in NODE_ROLES)
    for feed in plan.feeds:
        text += format_table("feeds", {"name": feed.name, "venue": feed.venue, "bitrate_mbps": feed.bitrate_mbps})
    config.write_text(text)

    def write_grant(holder: str, machine: Machine, output: Path, *options: str) -> None:
        scope = ["--venue", machine.venue] if machine.role == "venue" else ["--region", machine.region, "--feeds", "*"]
        command = [str(program), "grant", "--config", str(config), "--name", holder, "--output", str(output)]
        subprocess.run([*prefix, *command, *scope, *options], check=True, stdout=subprocess.DEVNULL)

    subprocess.run([program, "init", network_directory], check=True, stdout=subprocess.DEVNULL)
    holders = {machine.name: machine.name for machine in plan.find_machines("venue") + plan.find_machines("client")}
    holders |= {item.site: item.machine for item in plan.subscriptions if item.site}
    for holder, machine_name in holders.items():
        write_grant(holder, plan.get_machine(machine_name), get_profile_path(network_directory, holder))
    for caller in callers:
        urls_path = get_srt_urls_path(network_directory, caller.name)
        write_grant(caller.name, plan.get_machine(caller.machine), urls_path, "--srt")

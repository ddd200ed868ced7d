"""Writes network.toml, keys and profiles with the commands of the operator's guide."""

import json
import subprocess
from pathlib import Path

from .plan import NODE_ROLES, PATH_COUNT, Machine, Plan


def format_node(machine: Machine) -> str:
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
    if machine.uplink_mbps:
        values["uplink_mbps"] = machine.uplink_mbps
    return format_table("nodes", values)


def format_table(name: str, values: dict[str, object]) -> str:
    return f"\n[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


def get_profile_path(network_directory: Path, machine: Machine) -> Path:
    return network_directory / "profiles" / f"{machine.name}.toml"


def write_network_files(plan: Plan, program: Path, network_directory: Path) -> None:
    (network_directory / "profiles").mkdir(parents=True)
    config = network_directory / "network.toml"
    text = f"delay_ms = {round(plan.delay * 1000)}\n"
    text += "".join(format_node(machine) for machine in plan.machines if machine.role in NODE_ROLES)
    for feed in plan.feeds:
        text += format_table("feeds", {"name": feed.name, "venue": feed.venue, "bitrate_mbps": feed.bitrate_mbps})
    config.write_text(text)

    subprocess.run([program, "init", network_directory], check=True, stdout=subprocess.DEVNULL)
    for machine in plan.find_machines("venue") + plan.find_machines("client"):
        scope = ["--venue", machine.venue] if machine.role == "venue" else ["--region", machine.region, "--feeds", "*"]
        profile = get_profile_path(network_directory, machine)
        command = [str(program), "grant", "--config", str(config), "--name", machine.name, "--output", str(profile)]
        subprocess.run(command + scope, check=True, stdout=subprocess.DEVNULL)

#!/usr/bin/python3
"""Plans, records and checks a run of feedrelay on one or many machines. See docs/verification.md."""

import argparse
import dataclasses
import json
import sys
from pathlib import Path

from verifier.checker import check_run
from verifier.clock import Clock, serve_reference_time
from verifier.context import HostContext
from verifier.generate import Workload, fill_plan
from verifier.host import run_host
from verifier.namespaces import record_run_in_namespaces
from verifier.network_files import write_network_files
from verifier.plan import load_plan, save_plan
from verifier.record import load_record, open_record_file
from verifier.scenarios import SCENARIOS
from verifier.surge_scenario import SurgeShape, make_surge_plan
from verifier.time_table import format_time_table


def parse_address(text: str) -> tuple[str, int]:
    ip, port = text.rsplit(":", 1)
    return ip, int(port)


def run_plan_command(options: argparse.Namespace) -> int:
    plan = load_plan(options.inventory)
    fill_plan(plan, Workload(options.subscriptions, options.surge_at, options.burst, options.fault_gap), options.seed)
    write_network_files(plan, options.program, options.network_dir)
    save_plan(plan, options.output)
    return 0


def run_scenario_command(options: argparse.Namespace) -> int:
    save_plan(SCENARIOS[options.name](options.scale, options.seed), options.output)
    return 0


def run_surge_command(options: argparse.Namespace) -> int:
    shape = SurgeShape(**{field.name: getattr(options, field.name) for field in dataclasses.fields(SurgeShape)})
    save_plan(make_surge_plan(shape, options.scale, options.seed), options.output)
    return 0


def run_reference_command(options: argparse.Namespace) -> int:
    serve_reference_time(options.address, options.start_in, open_record_file(options.record_dir, "reference"))
    return 0


def run_host_command(options: argparse.Namespace) -> int:
    plan = load_plan(options.plan)
    directories = (options.network_dir, options.data_dir, options.record_dir, options.log_dir)
    programs = (options.program, options.receiver_library.resolve())
    machine = plan.get_machine(options.machine)
    context = HostContext(plan, machine, Clock(), *programs, *directories, options.log_level, options.cpu_group)
    snapshot_directory = options.snapshot_dir or options.data_dir
    monitored_machines = options.monitor_for or [machine.name]
    run_host(context, options.reference, options.user, snapshot_directory, options.monitor, monitored_machines)
    return 0


def run_namespaces_command(options: argparse.Namespace) -> int:
    plan = load_plan(options.plan)
    programs = (options.program.resolve(), options.receiver_library.resolve())
    record_run_in_namespaces(plan, *programs, options.record_dir.resolve())
    return 0


def run_check_command(options: argparse.Namespace) -> int:
    report = check_run(load_plan(options.plan), load_record(options.record_dir))
    print(json.dumps(report.summarize(), indent=1))
    for violation in sorted(report.violations, key=lambda violation: violation.time):
        print(violation.describe())
    return 1 if report.violations else 0


def run_table_command(options: argparse.Namespace) -> int:
    print(format_time_table(load_plan(options.plan), load_record(options.record_dir), options.tunnel_process))
    return 0


def run_network_command(options: argparse.Namespace) -> int:
    write_network_files(load_plan(options.plan), options.program, options.network_dir)
    return 0


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    plan = commands.add_parser("plan", help="draw a workload and faults; write network.toml, keys and profiles")
    plan.set_defaults(run_command=run_plan_command)
    plan.add_argument("--inventory", type=Path, required=True, help="a plan that has only machines and feeds")
    plan.add_argument("--subscriptions", type=int, default=24, help="how many stay for the whole run")
    plan.add_argument("--surge-at", type=float, nargs="*", default=[], metavar="SECONDS")
    plan.add_argument("--burst", type=int, default=0, help="how many of a surge join one feed in its first 2 s")
    plan.add_argument("--fault-gap", type=float, default=0, help="mean seconds between random faults; 0 for none")

    scenario = commands.add_parser("scenario", help="write the plan of a predefined scenario")
    scenario.set_defaults(run_command=run_scenario_command)
    scenario.add_argument("name", choices=SCENARIOS)

    surge = commands.add_parser("surge", help="write the plan of the whole tournament", description=SurgeShape.__doc__)
    surge.set_defaults(run_command=run_surge_command)
    for field in dataclasses.fields(SurgeShape):
        option = "--" + field.name.replace("_", "-")
        surge.add_argument(option, type=field.type, default=field.default, help=f"default: {field.default}")

    reference = commands.add_parser("reference", help="serve the run's time")
    reference.set_defaults(run_command=run_reference_command)
    reference.add_argument("--address", type=parse_address, required=True, metavar="IP:PORT")
    reference.add_argument("--start-in", type=float, default=10, metavar="SECONDS")

    host = commands.add_parser("host", help="run one machine's node or clients, and its faults")
    host.set_defaults(run_command=run_host_command)
    host.add_argument("--machine", required=True)
    host.add_argument("--reference", type=parse_address, required=True, metavar="IP:PORT")
    host.add_argument("--data-dir", type=Path, required=True, help="a full_disk fault fills its file system")
    host.add_argument("--snapshot-dir", type=Path, help="holds the copy of an old disk (default: --data-dir)")
    host.add_argument("--log-dir", type=Path, required=True)
    host.add_argument("--log-level", default="info")
    host.add_argument("--cpu-group", type=Path, help="the control group for the machine's CPU limits")
    host.add_argument("--user", help="the user that runs the node")
    host.add_argument("--monitor", choices=["off", "normal", "real-time"], default="off", help="the monitor's priority")
    host.add_argument("--monitor-for", nargs="+", metavar="MACHINE", help="all machines that share these CPUs")

    namespaces = commands.add_parser("namespaces", help="run all machines here, each in a network namespace")
    namespaces.set_defaults(run_command=run_namespaces_command)

    check = commands.add_parser("check", help="check the record; exit with 1 on any violation")
    check.set_defaults(run_command=run_check_command)

    network = commands.add_parser("network", help="write network.toml, keys and profiles for a plan")
    network.set_defaults(run_command=run_network_command)

    table = commands.add_parser("table", help="show where a run's time went, as Markdown")
    table.set_defaults(run_command=run_table_command)
    table.add_argument("--tunnel-process", default="", metavar="NAME", help="a process that carries the traffic")

    for command in (scenario, surge):
        command.add_argument("--scale", type=float, default=1, help="multiplies the bitrates of 20 to 35 Mbit/s")
    for command in (plan, scenario, surge):
        command.add_argument("--output", type=Path, required=True)
        command.add_argument("--seed", type=int, default=0)
    for command in (plan, network, host, namespaces):
        command.add_argument("--program", type=Path, required=True, help="the feedrelay executable")
    for command in (host, namespaces):
        command.add_argument("--receiver-library", type=Path, required=True, help="the build's libverifier_receiver.so")
    for command in (plan, network, host):
        command.add_argument("--network-dir", type=Path, required=True)
    for command in (network, host, namespaces, check, table):
        command.add_argument("--plan", type=Path, required=True)
    for command in (reference, host, namespaces, check, table):
        command.add_argument("--record-dir", type=Path, required=True)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    sys.exit(parsed_options.run_command(parsed_options))

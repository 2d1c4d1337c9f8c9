"""Records what clients send and receive while nodes fail, and checks the history against each promise.

`run` does everything on this machine. The other commands are its phases, for a cluster whose faults come from outside.
"""

import argparse
import sys
import time
from pathlib import Path

from soak.checker import check_history
from soak.faults import DISK_IMAGE_FAULTS, FAULT_WEIGHTS, generate_schedule
from soak.history import FINAL_MACHINE, HistoryWriter, Window
from soak.local_run import RunOptions, run_locally
from soak.machine import (ALL_VOLUMES_MOUNTS, FILE_MOUNTS, NBD_SERVERS, RELEASE_MOUNTS, SOURCE_MOUNTS, WRITE_BACK_MOUNT,
                          Machine)
from soak.recording import prepare_volumes, read_final_state, record_workloads

OPTIONS = {
    "--output": (Path, "the directory of the history"),
    "--duration": (float, "seconds"),
    "--seed": (int, "selects the calls and the faults"),
    "--config": (Path, "the cluster's admin.toml"),
    "--mount-directory": (Path, "where to create the mount points, sockets and state directories"),
    "--machine": (int, "this client machine's index, from 0"),
    "--machine-count": (int, "the number of client machines"),
}
COMMANDS = {
    "run": ("start a cluster in network namespaces, and do all phases", ["--output", "--duration", "--seed"]),
    "prepare": ("create the volumes, once", ["--config", "--mount-directory", "--machine-count"]),
    "record": ("run the workloads, on each client machine",
               ["--config", "--mount-directory", "--machine", "--output", "--duration", "--seed"]),
    "mark-isolated": ("record that this machine cannot reach a majority until this command returns",
                      ["--machine", "--output", "--duration"]),
    "read-final": ("read everything, once, after every `record` has ended",
                   ["--config", "--mount-directory", "--machine-count", "--output"]),
    "check": ("check the histories of all machines, copied below one directory", ["--output"]),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m soak", description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    for command, (description, options) in COMMANDS.items():
        subparser = subparsers.add_parser(command, help=description)
        for option in options:
            subparser.add_argument(option, type=OPTIONS[option][0], help=OPTIONS[option][1], required=True)
    subparsers.choices["run"].add_argument("--faults", nargs="+", choices=FAULT_WEIGHTS, default=list(FAULT_WEIGHTS),
                                           metavar="FAULT", help=f"any of {', '.join(FAULT_WEIGHTS)} (default: all)")
    subparsers.choices["run"].add_argument("--load-rate", type=int, default=3000,
                                           help="operations per second of `rowan bench load` (default: 3000)")
    return parser.parse_args()


def create_machine(arguments: argparse.Namespace, index: int) -> Machine:
    machine = Machine(index, arguments.config.resolve(), arguments.mount_directory.resolve() / str(index), [], [])
    nodes = machine.run_json("status")["nodes"]
    machine.gateways = [node["name"] for node in nodes if node["role"] == "gateway"]
    machine.sites = [node["name"] for node in nodes if node["role"] == "site"]
    return machine


def main() -> bool:
    arguments = parse_arguments()
    if arguments.command == "run":
        schedule = generate_schedule(arguments.faults, arguments.seed)
        has_disk_image = not DISK_IMAGE_FAULTS.isdisjoint(arguments.faults)
        return run_locally(arguments.output, RunOptions(schedule, arguments.duration, arguments.seed,
                                                        has_disk_image, arguments.load_rate))
    if arguments.command == "check":
        return check_history(arguments.output)
    if arguments.command == "prepare":
        prepare_volumes(create_machine(arguments, 0), arguments.machine_count)
    elif arguments.command == "record":
        with record_workloads(create_machine(arguments, arguments.machine), arguments.output, arguments.seed):
            time.sleep(arguments.duration)
    elif arguments.command == "mark-isolated":
        clients = [*FILE_MOUNTS, *ALL_VOLUMES_MOUNTS, *NBD_SERVERS, *RELEASE_MOUNTS, *SOURCE_MOUNTS, WRITE_BACK_MOUNT]
        start = time.monotonic()
        time.sleep(arguments.duration)
        window = Window(arguments.machine, "isolation", clients, start, time.monotonic())
        HistoryWriter(arguments.output, "windows", arguments.machine).append(window)
    else:
        read_final_state(create_machine(arguments, FINAL_MACHINE), arguments.output, arguments.machine_count)
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)

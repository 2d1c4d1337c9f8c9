#!/usr/bin/python3
"""Runs the render wave on many machines, on Rowan or MooseFS. Each step acts on this machine alone.

  init     once: writes DIRECTORY from the machines' addresses; copy it to every machine
  serve    on every machine: starts its servers in the background
  prepare  on the first host, before each wave: writes the asset version that the wave will publish
  run      on every machine, with one --start-at: prints its report, for tools/merge_wave_reports.py
  programs on one host, after `prepare`: prints the seconds of the workloads of tools/benchmark_programs.py
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from benchmark_programs import WORKLOADS, Programs, create_user_directory
from harness import ROWAN_BINARY, CommandError
from harness.farm import CachedMooseFsMachine, Layout, Machine, MooseFsMachine, RowanMachine

Report = dict[str, Any]

SYSTEMS: dict[str, type[Machine]] = {"rowan": RowanMachine, "moosefs": MooseFsMachine,
                                     "moosefs-cached": CachedMooseFsMachine}
SAMPLE_INTERVAL_SECONDS = 0.1
# Tasks that are running at the end of the duration still finish, so the machines are measured for a little longer.
MAX_OVERRUN_SECONDS = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(dest="step", required=True)
    init, serve, prepare, run, programs = map(steps.add_parser, ("init", "serve", "prepare", "run", "programs"))
    for step in (init, serve, prepare, run, programs):
        step.add_argument("directory", type=Path, metavar="DIRECTORY")
    for role in ("meta", "stores", "gateways", "hosts"):
        init.add_argument(f"--{role}", nargs="+", required=True, metavar="ADDRESS")
    init.add_argument("--port", type=int, default=7100, help="the first of Rowan's four ports (default: 7100)")
    init.add_argument("--program", default=str(ROWAN_BINARY), help="the build under test (default: $ROWAN_BINARY)")
    init.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of Rowan's nodes")
    for step in (serve, prepare, run, programs):
        step.add_argument("address", metavar="ADDRESS", help="of this machine, as given to init")
        step.add_argument("--system", choices=SYSTEMS, default="rowan",
                          help="moosefs-cached uses the servers of moosefs, with hour-long asset caches")
        step.add_argument("--state-directory", type=Path, required=True, metavar="DIRECTORY",
                          help="for this machine's data; one for Rowan and another for MooseFS")
    run.add_argument("--start-at", type=int, required=True, metavar="UNIX_SECONDS")
    run.add_argument("--duration", type=int, default=20, metavar="SECONDS")
    run.add_argument("--hosts-per-machine", type=int, default=1, metavar="COUNT", help="each has its own mounts")
    run.add_argument("--tasks-per-host", type=int, default=8, metavar="COUNT")
    programs.add_argument("--only", nargs="+", default=list(WORKLOADS), choices=WORKLOADS)
    programs.add_argument("--files", type=int, default=800, metavar="COUNT", help="as in benchmark_programs.py")
    for step, name, target in [(prepare, "assets", "`rowan bench assets`"), (run, "render", "`rowan bench render`"),
                               (run, "mount", "the shot mounts"), (run, "release", "the asset mounts"),
                               (programs, "mount", "both mounts")]:
        step.add_argument(f"--{name}-options", type=str.split, default=[], metavar="OPTIONS",
                          help=f"more options for {target}, as in --{name}-options='--NAME VALUE'")
    return parser.parse_args()


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def read_counters() -> dict[str, float]:
    """Returns the totals of the whole machine. Loopback traffic is left out."""
    user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel or a bond repeats the bytes of the interfaces below it, so the busiest interface counts.
    received_bytes, sent_bytes = (max((int(fields[index]) for fields in interfaces if fields[0] != "lo"), default=0)
                                  for index in (1, 9))
    return {"seconds": time.monotonic(), "received_bytes": received_bytes, "sent_bytes": sent_bytes,
            "cpu_seconds": (user + nice + system + irq + soft_irq) / os.sysconf("SC_CLK_TCK")}


def start_wave(machine: Machine, arguments: argparse.Namespace) -> "subprocess.Popen[bytes]":
    part_index, host_count = machine.layout.hosts.index(machine.address), arguments.hosts_per_machine
    command = [ROWAN_BINARY, "bench", "render", "--json", "--through-current", "--duration", arguments.duration,
               "--tasks", host_count * arguments.tasks_per_host, "--wave", arguments.start_at, "--part", part_index,
               "--start-at", arguments.start_at, *arguments.render_options]
    for _ in range(host_count):
        mounts = machine.mount_host(arguments.mount_options, arguments.release_options)
        command += ["--assets", mounts.assets, "--shots", mounts.shots, "--compositor", mounts.compositor]
    wave = machine.cleanup.enter_context(subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE))
    machine.cleanup.callback(wave.kill)
    return wave


def run_wave(machine: Machine, arguments: argparse.Namespace) -> Report:
    """A machine that is not a host only measures itself. The first host publishes a release during the wave."""
    report: Report = {"roles": machine.layout.list_roles(machine.address), "start_time": arguments.start_at}
    wave = start_wave(machine, arguments) if "hosts" in report["roles"] else None
    sleep_until(arguments.start_at)
    start_counters = read_counters()
    if machine.address == machine.layout.hosts[0]:
        publish_time = arguments.start_at + arguments.duration / 10
        sleep_until(publish_time)
        machine.publish_assets()
        report["publish_seconds"] = time.time() - publish_time
    sleep_until(arguments.start_at + arguments.duration)
    report["samples"] = []
    end_time = time.time() + min(arguments.duration / 2, MAX_OVERRUN_SECONDS)
    while not report["samples"] or time.time() < end_time:
        report["samples"].append({name: value - start_counters[name] for name, value in read_counters().items()})
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    if wave:
        output = wave.communicate()[0]
        if not output:
            raise CommandError(f"`rowan bench render` exited with {wave.returncode}")
        report["wave"] = json.loads(output)
    return report


def time_programs(machine: Machine, arguments: argparse.Namespace) -> Report:
    mounts = machine.mount_host(arguments.mount_options, [])
    input_directory = Path(machine.cleanup.enter_context(tempfile.TemporaryDirectory()))
    input_directory.chmod(0o755)
    programs = Programs(input_directory / "inputs", arguments.files)
    report = {}
    for name in arguments.only:
        directory_name = f"{name}-{time.time_ns()}"
        create_user_directory(mounts.shots / directory_name)
        report[name] = round(WORKLOADS[name](programs, mounts.shots / directory_name,
                                             mounts.compositor / directory_name), 3)
    return report


def run_step(arguments: argparse.Namespace) -> None:
    if arguments.step == "init":
        layout = Layout(arguments.meta, arguments.stores, arguments.gateways, arguments.hosts, arguments.program)
        layout.save(arguments.directory, arguments.port, arguments.set)
        return
    with ExitStack() as cleanup:
        machine = SYSTEMS[arguments.system](arguments.directory.resolve(), arguments.address,
                                            arguments.state_directory.resolve(), cleanup)
        if arguments.step == "serve":
            machine.start_servers()
        elif arguments.step == "prepare":
            if machine.get_asset_version() == 0:
                machine.write_next_assets(arguments.assets_options)
                machine.publish_assets()
            machine.write_next_assets(arguments.assets_options)
        elif arguments.step == "programs":
            print(json.dumps(time_programs(machine, arguments)))
        else:
            print(json.dumps(run_wave(machine, arguments)))


if __name__ == "__main__":
    try:
        run_step(parse_arguments())
    except (CommandError, OSError, ValueError, subprocess.SubprocessError) as error:
        sys.exit(f"farm_wave: {error}")

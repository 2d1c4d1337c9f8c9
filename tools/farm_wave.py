#!/usr/bin/python3
"""Runs the render wave, on Rowan or MooseFS, and the peak load on many machines. Each step acts on this machine alone.

  init     once: writes DIRECTORY from the machines' addresses; copy it to every machine
  serve    on every machine: starts its servers in the background, also again after a power loss
  prepare  on the first host, before each wave: writes the asset version that the wave will publish
  mount    optional, on every host: starts the mounts of the next `run` all at once, which otherwise starts its own
  run      on every machine, with one --start-at: prints its report, for tools/merge_wave_reports.py
  prefill  on the first host, after `prepare`: writes the volume of the peak load
  load     on every machine, with one --start-at: runs the peak load, and prints a report as `run` does
  verify   on every host, with the --start-at of the last `load`: checks that no acknowledged write is lost
  programs on one host, after `prepare`: prints the seconds of the workloads of tools/benchmark.py programs
  local    as root: all steps on this machine, with a tenth of a farm slice's hosts and of its servers' bandwidth
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import asdict
from pathlib import Path
from typing import Any

from benchmarks.programs import WORKLOADS, Programs, create_user_directory
from harness import ROWAN_BINARY, CommandError
from harness.farm import CachedMooseFsMachine, Layout, Machine, MooseFsMachine, RowanMachine
from harness.farm_load import WARMUP_SECONDS, get_load_command, prefill_volume, verify_volume
from harness.farm_release import observe_releases, publish_during_transactions
from harness.local_farm import LocalFarm, RoleSize, Variant
from harness.machine_counters import MachineCounters
from harness.node_metrics import fetch_metrics, subtract_metrics
from harness.processes import find_rowan_processes
from harness.wave_shapes import SHAPES, merge_options
from merge_wave_reports import format_report, merge_reports

Report = dict[str, Any]

SYSTEMS: dict[str, type[Machine]] = {"rowan": RowanMachine, "moosefs": MooseFsMachine,
                                     "moosefs-cached": CachedMooseFsMachine}
SAMPLE_INTERVAL_SECONDS = 0.5
FAULTS = ("kill", "pause")
MOUNTS_FILE_NAME = "mounts.json"


def declare_local_arguments(local: argparse.ArgumentParser) -> None:
    local.add_argument("variants", nargs="*", default=["rowan", "moosefs-cached"], metavar="VARIANT",
                       help="SYSTEM[,program=PATH][,mount=OPTIONS][,release=OPTIONS][,set=KEY=VALUE], as in "
                            "rowan,mount=--write-back,release=--no-prefetch (default: rowan moosefs-cached)")
    for name, count in [("runs", 1), ("hosts", 32), ("sites", 2), ("stores", 12), ("gateways", 6)]:
        local.add_argument(f"--{name}", type=int, default=count, metavar="COUNT", help="(default: %(default)s)")
    local.add_argument("--server-rate", type=float, default=70, metavar="MB_PER_SECOND",
                       help="what each server may send (default: 70, as for 160 hosts on a site with 700)")
    local.add_argument("--site-rate", type=float, metavar="MB_PER_SECOND", help="(default: --server-rate)")
    local.add_argument("--host-rate", type=float, default=100, metavar="MB_PER_SECOND", help="(default: 100)")
    local.add_argument("--fault", action="append", default=[],
                       choices=[f"{fault}-{target}" for fault in FAULTS for target in ("site", "rack", "hosts")],
                       help="after a third of the wave, of one site, one server of each role, or a fifth of the hosts; "
                            "may be repeated")
    local.add_argument("--data-directory", type=Path, default=Path("/dev/shm"), metavar="DIRECTORY",
                       help="needs about 12 GiB (default: /dev/shm)")
    local.add_argument("--log-directory", type=Path, metavar="DIRECTORY", help="keep all logs and reports here")
    local.add_argument("--calls", action="store_true", help="also print the time per phase and system call")
    local.add_argument("--json", action="store_true", help="print a line of JSON for each wave")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(dest="step", required=True)
    init, serve, prepare, mount, run, programs = map(steps.add_parser,
                                                     ("init", "serve", "prepare", "mount", "run", "programs"))
    prefill, load, verify = map(steps.add_parser, ("prefill", "load", "verify"))
    declare_local_arguments(local := steps.add_parser("local"))
    machine_steps = (serve, prepare, mount, run, programs, prefill, load, verify)
    for step in (init, *machine_steps):
        step.add_argument("directory", type=Path, metavar="DIRECTORY")
    for role in ("meta", "stores", "gateways", "hosts"):
        init.add_argument(f"--{role}", nargs="+", required=True, metavar="ADDRESS",
                          help="" if role == "hosts" else "a repeated address runs several")
    init.add_argument("--sites", nargs="+", metavar="ADDRESS", help="(default: --gateways)")
    init.add_argument("--racks", type=int, default=0, metavar="COUNT",
                      help="failure domains, among which the servers' machines take turns (default: one per machine)")
    init.add_argument("--port", type=int, default=7100, help="the first of each machine's ports (default: 7100)")
    init.add_argument("--program", default=str(ROWAN_BINARY), help="the build under test (default: $ROWAN_BINARY)")
    init.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of Rowan's nodes")
    for step in machine_steps:
        step.add_argument("address", metavar="ADDRESS", help="of this machine, as given to init")
        step.add_argument("--system", choices=SYSTEMS, default="rowan",
                          help="moosefs-cached uses the servers of moosefs, with hour-long asset caches")
        step.add_argument("--state-directory", type=Path, required=True, metavar="DIRECTORY",
                          help="for this machine's data; one for Rowan and another for MooseFS")
    for step in (prepare, mount, run, local):
        step.add_argument("--shape", choices=SHAPES, default="one-shot", help="(default: one-shot) " + "; ".join(
            f"{name}: {shape.description}" for name, shape in SHAPES.items()))
    for step in (run, load, local):
        step.add_argument("--duration", type=int, default=30, metavar="SECONDS", help="(default: 30)")
        step.add_argument("--overrun", type=int, default=5, metavar="SECONDS",
                          help="how much longer machines are measured, while the last tasks finish (default: 5)")
    for step in (run, local):
        step.add_argument("--tasks-per-host", type=int, default=1, metavar="COUNT", help="(default: 1)")
    for step in (run, load, verify):
        step.add_argument("--start-at", type=int, required=True, metavar="UNIX_SECONDS")
    run.add_argument("--check-release", action="store_true",
                     help="publish beside transactions, and record when each host resolves the release")
    load.add_argument("--rate", type=int, required=True, metavar="COUNT",
                      help=f"operations per second of all hosts together, from {WARMUP_SECONDS} s before --start-at")
    for step in (mount, run, load, local):
        step.add_argument("--hosts-per-machine", type=int, default=1, metavar="COUNT",
                          help="each has its own mounts or session; --release-options may contain its {address} and "
                               "{index}")
    for step in (mount, run, local):
        step.add_argument("--no-compositor-mounts", action="store_true",
                          help="read a host's frames through the shot mount of the machine's next host")
    for step in (run, load):
        step.add_argument("--fault", choices=FAULTS,
                          help="of Rowan's processes in --state-directory, after a third of --duration")
        step.add_argument("--in-namespace", action="store_true",
                          help="count the CPU time of this network namespace only")
    programs.add_argument("--only", nargs="+", default=list(WORKLOADS), choices=WORKLOADS)
    programs.add_argument("--files", type=int, default=800, metavar="COUNT", help="as in tools/benchmark.py programs")
    for name, target, parsers in [("assets", "`rowan bench assets`", [prepare, local]),
                                  ("render", "`rowan bench render`", [run, local]),
                                  ("load", "`rowan bench load`", [prefill, load]),
                                  ("mount", "the shot mounts", [mount, run, programs, local]),
                                  ("release", "the asset mounts", [mount, run, local])]:
        for step in parsers:
            step.add_argument(f"--{name}-options", type=str.split, default=[], metavar="OPTIONS",
                              help=f"more options for {target}, as in --{name}-options='--NAME VALUE'")
    return parser.parse_args()


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def mount_hosts(machine: Machine, arguments: argparse.Namespace) -> Report:
    """Returns the mounts as "options" of `rowan bench render`, and the time until each host was ready."""
    shape = SHAPES[arguments.shape]
    release_options = merge_options(shape.release if arguments.system == "rowan" else {}, arguments.release_options)
    start_time = time.monotonic()

    def mount_host(index: int) -> tuple[list[str], float]:
        mounts = machine.mount_host(arguments.mount_options,
                                    [word.format(address=machine.address, index=index) for word in release_options],
                                    not arguments.no_compositor_mounts)
        return [f"--{name}={path}" for name, path in asdict(mounts).items() if path], time.monotonic() - start_time

    with ThreadPoolExecutor(arguments.hosts_per_machine) as executor:
        options, seconds = zip(*executor.map(mount_host, range(arguments.hosts_per_machine)))
    return {"options": sum(options, []), "seconds": seconds, "mount_points": list(map(str, machine.mount_points))}


def acquire_mounts(machine: Machine, arguments: argparse.Namespace) -> Report:
    """Takes over the mounts of the step `mount`, or else starts them."""
    path = machine.state_directory / MOUNTS_FILE_NAME
    if not path.exists():
        return mount_hosts(machine, arguments)
    mounts: Report = json.loads(path.read_text())
    path.unlink()
    for mount_point in mounts["mount_points"]:
        machine.unmount_at_cleanup(Path(mount_point))
    return mounts


def start_benchmark(machine: Machine, command: list[str]) -> "subprocess.Popen[bytes]":
    process = machine.cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    machine.cleanup.callback(process.kill)
    return process


def collect_report(process: "subprocess.Popen[bytes]") -> Any:
    if not (output := process.communicate()[0]):
        raise CommandError(f"`rowan bench` exited with {process.returncode}")
    return json.loads(output)


def start_wave(machine: Machine, mounts: Report, arguments: argparse.Namespace) -> "subprocess.Popen[bytes]":
    part_index, host_count = machine.layout.hosts.index(machine.address), len(mounts["seconds"])
    shape = SHAPES[arguments.shape]
    command = [ROWAN_BINARY, "bench", "render", "--json", "--through-current", "--duration", arguments.duration,
               "--tasks", host_count * arguments.tasks_per_host, "--wave", arguments.start_at, "--part", part_index,
               "--start-at", arguments.start_at, *merge_options(shape.render, arguments.render_options),
               *mounts["options"]]
    return start_benchmark(machine, list(map(str, command)))


def inject_fault(machine: Machine, fault: str) -> None:
    """Acts on the servers and mounts in the machine's state directory. Paused ones resume after the wave."""
    pids = find_rowan_processes(machine.state_directory, Path(machine.layout.program))

    def signal_processes(signal_number: int) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    # Also before a kill, so that no supervisor restarts its mount's server.
    signal_processes(signal.SIGSTOP)
    if fault == "kill":
        signal_processes(signal.SIGKILL)
    else:
        machine.cleanup.callback(signal_processes, signal.SIGCONT)


def time_publish(machine: Machine, publish_time: float) -> float:
    sleep_until(publish_time)
    machine.publish_assets()
    return time.time() - publish_time


def sample_counters(machine: Machine, arguments: argparse.Namespace) -> list[dict[str, float]]:
    """Returns the counters' increases since the start of the wave, at intervals. Injects --fault on the way."""
    sleep_until(arguments.start_at - 1)
    counters = MachineCounters(machine.address, arguments.in_namespace)
    samples = []
    fault = arguments.fault
    for index in range(int((arguments.duration + arguments.overrun) / SAMPLE_INTERVAL_SECONDS) + 1):
        sleep_until(arguments.start_at + index * SAMPLE_INTERVAL_SECONDS)
        samples.append(counters.read_counters())
        if fault and index * SAMPLE_INTERVAL_SECONDS >= arguments.duration / 3:
            inject_fault(machine, fault)
            fault = None
    return [{name: round(value - samples[0][name], 3) for name, value in sample.items()} for sample in samples]


def measure_machine(machine: Machine, arguments: argparse.Namespace) -> Report:
    sleep_until(arguments.start_at - 1)
    first_metrics = fetch_metrics(machine.get_http_addresses())
    report = {"roles": machine.layout.list_roles(machine.address), "start_time": arguments.start_at,
              "address": machine.address, "core_count": os.cpu_count(), "host_machine_count": len(machine.layout.hosts),
              "samples": sample_counters(machine, arguments)}
    return report | {"metrics": {name: subtract_metrics(metrics, first_metrics.get(name, {}))
                                 for name, metrics in fetch_metrics(machine.get_http_addresses()).items()}}


def require_rowan(machine: Machine) -> RowanMachine:
    if not isinstance(machine, RowanMachine):
        raise ValueError("--check-release and the steps prefill, load and verify need --system rowan")
    return machine


def run_wave(machine: Machine, arguments: argparse.Namespace) -> Report:
    """A machine that is not a host only measures itself. The first host publishes a release during the wave."""
    if machine.address not in machine.layout.hosts:
        return measure_machine(machine, arguments)
    mounts = acquire_mounts(machine, arguments)
    report: Report = {"mount_seconds": mounts["seconds"]}
    wave = start_wave(machine, mounts, arguments)
    observed_directories = [Path(option.removeprefix("--assets=")) for option in mounts["options"]
                            if option.startswith("--assets=") and arguments.check_release]
    with ThreadPoolExecutor(1 + len(observed_directories)) as executor:
        measurement = executor.submit(measure_machine, machine, arguments)
        observers = [executor.submit(observe_releases, directory, arguments.start_at,
                                     arguments.start_at + arguments.duration) for directory in observed_directories]
        if machine.address == machine.layout.hosts[0]:
            publish_time = arguments.start_at + arguments.duration / 10
            if arguments.check_release:
                report["publish"] = publish_during_transactions(require_rowan(machine), publish_time)
                report["publish_seconds"] = report["publish"]["activation_end_time"] - publish_time
            else:
                report["publish_seconds"] = time_publish(machine, publish_time)
    report |= measurement.result() | {"release_observers": [observer.result() for observer in observers]}
    return report if arguments.fault else report | {"wave": collect_report(wave)}


def run_load(machine: RowanMachine, arguments: argparse.Namespace) -> Report:
    if machine.address not in machine.layout.hosts:
        return measure_machine(machine, arguments)
    load = start_benchmark(machine, get_load_command(machine, arguments.start_at, arguments.duration, arguments.rate,
                                                     arguments.hosts_per_machine, arguments.load_options))
    return measure_machine(machine, arguments) | {"load": collect_report(load)}


def run_local_wave(variant: Variant, arguments: argparse.Namespace) -> Report:
    """Runs one wave on a new cluster, so that no cache or site knows an earlier one."""
    sizes = {role: RoleSize(getattr(arguments, role), arguments.server_rate) for role in ("stores", "gateways")}
    sizes |= {"meta": RoleSize(3, arguments.server_rate),
              "sites": RoleSize(arguments.sites, arguments.site_rate or arguments.server_rate),
              "hosts": RoleSize(arguments.hosts, arguments.host_rate)}
    options = [f"--{name.replace('_', '-')}={getattr(arguments, name)}"
               for name in ("shape", "duration", "overrun", "tasks_per_host", "hosts_per_machine")]
    options += ["--no-compositor-mounts"] * arguments.no_compositor_mounts
    for name in ("render", "mount", "release"):
        words = getattr(arguments, f"{name}_options") + variant.options.get(name, [])
        options.append(f"--{name}-options={' '.join(words)}")
    with ExitStack() as cleanup:
        farm = LocalFarm(arguments.data_directory, sizes, variant, cleanup)
        if arguments.log_directory:
            cleanup.callback(farm.copy_logs, arguments.log_directory / farm.directory.name)
        farm.start_servers()
        hosts = farm.addresses["hosts"]
        farm.run_step("prepare", {hosts[0]: [f"--shape={arguments.shape}",
                                             f"--assets-options={' '.join(arguments.assets_options)}"]})
        targets = {"site": farm.addresses["sites"][:1], "hosts": hosts[4::5],
                   "rack": [addresses[0] for role, addresses in farm.addresses.items() if role != "hosts"]}
        fault_options = {address: [f"--fault={fault}"] for fault, target in (key.split("-") for key in arguments.fault)
                         for address in targets[target]}
        reports = farm.run_wave(options, fault_options, len(hosts) * arguments.hosts_per_machine)
    return merge_reports(reports)


def compare_locally(arguments: argparse.Namespace) -> None:
    variants = [Variant.parse(text) for text in arguments.variants]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("farm_wave: received SIGTERM"))
    failure_count = 0
    for variant in variants * arguments.runs:
        report = run_local_wave(variant, arguments)
        failure_count += report["wrong_answers"] + report["errors"]
        print(json.dumps({"variant": variant.name} | report) if arguments.json
              else f"== {variant.name}\n{format_report(report, arguments.calls)}\n", flush=True)
    if failure_count:
        raise CommandError(f"{failure_count} wrong answers and errors")


def time_programs(machine: Machine, arguments: argparse.Namespace) -> Report:
    shots, compositor = machine.mount_shots(arguments.mount_options), machine.mount_shots(arguments.mount_options)
    input_directory = Path(machine.cleanup.enter_context(tempfile.TemporaryDirectory()))
    input_directory.chmod(0o755)
    programs = Programs(input_directory / "inputs", arguments.files)
    report = {}
    for name in arguments.only:
        directory_name = f"{name}-{time.time_ns()}"
        create_user_directory(shots / directory_name)
        report[name] = round(WORKLOADS[name](programs, shots / directory_name, compositor / directory_name), 3)
    return report


def run_step(arguments: argparse.Namespace) -> None:
    if arguments.step == "local":
        compare_locally(arguments)
        return
    if arguments.step == "init":
        layout = Layout(arguments.meta, arguments.stores, arguments.gateways, arguments.sites or arguments.gateways,
                        arguments.hosts, arguments.program, arguments.port, arguments.racks)
        layout.save(arguments.directory, arguments.set)
        racks = layout.get_racks()
        for rack in sorted(set(racks.values())) if arguments.racks else []:
            print(rack, *(address for address in racks if racks[address] == rack))
        return
    with ExitStack() as cleanup:
        machine = SYSTEMS[arguments.system](arguments.directory.resolve(), arguments.address,
                                            arguments.state_directory.resolve(), cleanup)
        if arguments.step == "serve":
            machine.start_servers()
        elif arguments.step == "prepare":
            options = merge_options(SHAPES[arguments.shape].assets, arguments.assets_options)
            if machine.get_asset_version() == 0:
                machine.write_next_assets(options)
                machine.publish_assets()
            machine.write_next_assets(options)
        elif arguments.step == "mount":
            (machine.state_directory / MOUNTS_FILE_NAME).write_text(json.dumps(mount_hosts(machine, arguments)))
            cleanup.pop_all()
        elif arguments.step == "prefill":
            prefill_volume(require_rowan(machine), arguments.load_options)
        elif arguments.step == "load":
            print(json.dumps(run_load(require_rowan(machine), arguments)))
        elif arguments.step == "verify":
            verify_volume(require_rowan(machine), arguments.start_at)
        elif arguments.step == "programs":
            print(json.dumps(time_programs(machine, arguments)))
        else:
            print(json.dumps(run_wave(machine, arguments)))


if __name__ == "__main__":
    try:
        run_step(parse_arguments())
    except (CommandError, OSError, ValueError, subprocess.SubprocessError) as error:
        sys.exit(f"farm_wave: {error}")

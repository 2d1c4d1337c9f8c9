"""The peak load on one volume from all hosts of tools/farm_wave.py, and the check that it has lost no write."""

import shutil
import subprocess
from pathlib import Path

from harness.farm import RowanMachine, run_command
from harness.processes import ROWAN_BINARY, CommandError, wait_until
from harness.wave_shapes import Options, merge_options

LOAD_OPTIONS: Options = {"--threads": 2, "--size": "2G"}
WRITE_LOG_NAME = "write-log"
WARMUP_SECONDS = 5
WRITE_LOG_TIMEOUT = 120


def get_bench_command(machine: RowanMachine, *arguments: object) -> list[str]:
    return [str(word) for word in (ROWAN_BINARY, *machine.get_command("bench", "--json")[1:], *arguments)]


def prefill_volume(machine: RowanMachine, options: list[str]) -> None:
    run_command(*get_bench_command(machine, "load", "--warmup=0", "--duration=0", "--sessions=8",
                                   *merge_options(LOAD_OPTIONS, options)))


def get_load_command(machine: RowanMachine, start_time: int, duration: int, farm_rate: int, session_count: int,
                     options: list[str]) -> list[str]:
    """The warm-up ends at `start_time`."""
    return get_bench_command(machine, "load", "--connection-per-session", "--balance", "--sessions", session_count,
                             "--rate", -(-farm_rate // len(machine.layout.hosts)), "--warmup", WARMUP_SECONDS,
                             "--start-at", start_time - WARMUP_SECONDS, "--duration", duration, "--write-log",
                             machine.state_directory / WRITE_LOG_NAME, *merge_options(LOAD_OPTIONS, options))


def verify_volume(machine: RowanMachine, start_time: int) -> None:
    """Each host sends its write log through the shot volume to the first, which prints the result of the check."""
    location = f"shots:/write-logs-{start_time}"
    part_index = machine.layout.hosts.index(machine.address)
    run_command(*machine.get_command("import", machine.state_directory / WRITE_LOG_NAME, f"{location}/{part_index}"))
    if part_index != 0:
        return
    remote_directory = machine.mount_shots([]) / location.partition("/")[2]
    paths = [remote_directory / str(index) for index in range(len(machine.layout.hosts))]
    wait_until(lambda: all(map(Path.exists, paths)), f"{location} has the log of every host", WRITE_LOG_TIMEOUT)
    if status := subprocess.call(get_bench_command(machine, "verify", *paths)):
        raise CommandError(f"`rowan bench verify` exited with {status}")
    shutil.rmtree(remote_directory)

"""Measures how the warm calls of one mount scale with their callers, and prints a Markdown table of calls per second.

It needs the target `caller_benchmark` in the build directory of $ROWAN_BINARY. In brackets is the mount's CPU time per
call, in microseconds.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.standard import start_cluster
from harness import ROWAN_BINARY, Client

CALLER_COUNTS = [1, 4, 16, 32]
PROGRAM = ROWAN_BINARY.parent / "tests/caller_benchmark"
MIB = 1 << 20


def read_cpu_seconds(client: Client) -> float:
    fields = Path(f"/proc/{client.get_pid()}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def print_row(name: str, client: Client, directory: str, read_bytes: int = 0, is_pinned: bool = False) -> None:
    prefix = [str(ROWAN_BINARY), "release", "exec", str(client.path), "--"] if is_pinned else []
    cells = []
    # The first run fills the caches.
    for caller_count in [max(CALLER_COUNTS), *CALLER_COUNTS]:
        initial_cpu_seconds = read_cpu_seconds(client)
        call_count = int(subprocess.check_output(
            [*prefix, PROGRAM, client.path / directory, str(caller_count), str(read_bytes)]))
        cells.append(f"{call_count:,} ({(read_cpu_seconds(client) - initial_cpu_seconds) * 1e6 / call_count:.0f})")
    print(f"| {name} | {' | '.join(cells[1:])} |", flush=True)


def measure_stall(client: Client, call: Callable[[], object], restart: Callable[[Client], None]) -> float:
    """Returns the longest time that `call` takes while the mount restarts, in milliseconds."""
    durations = []
    with ThreadPoolExecutor() as executor:
        restarted = executor.submit(restart, client)
        is_last_call = False
        while not is_last_call:
            is_last_call = restarted.done()
            start_time = time.monotonic()
            call()
            durations.append(time.monotonic() - start_time)
        restarted.result()
    return 1000 * max(durations)


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    with start_cluster() as cluster:
        cluster.run("volume", "create", "assets")
        live = cluster.mount("assets")
        (live.path / "textures").mkdir()
        for index in range(max(CALLER_COUNTS)):
            (live.path / "textures" / str(index)).write_bytes(os.urandom(MIB))
        cluster.run("release", "publish", "assets")
        release = cluster.mount_release("assets")
        time.sleep(3)  # Only an unchanged file is leased.
        print(f"| Callers | {' | '.join(map(str, CALLER_COUNTS))} |\n|---|{'---|' * len(CALLER_COUNTS)}")
        print_row("`stat` through `current`", release, "current/assets/textures")
        print_row("The same under `release exec`", release, "current/assets/textures", is_pinned=True)
        print_row("`stat` below `releases/1`", release, "releases/1/assets/textures")
        print_row("Live `stat` at depth 2", live, "textures")
        print_row("Live read of 4 KiB", live, "textures", 4096)
        print_row("Live read of 1 MiB", live, "textures", MIB)
        calls: list[tuple[str, Client, Callable[[], object]]] = [
            ("`stat` through `current`", release, (release.path / "current/assets").stat),
            ("live `chmod`", live, lambda: (live.path / "textures/0").chmod(0o644))]
        for name, client, call in calls:
            print(f"Longest {name}: {measure_stall(client, call, Client.kill_server):.0f} ms at a SIGKILL, "
                  f"{measure_stall(client, call, Client.start):.0f} ms at a takeover")

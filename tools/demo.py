"""Runs a verified render wave on a local cluster, through a transaction, a rollout and the loss of two nodes."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType

from harness import ROWAN_BINARY, Cluster, CommandError, wait_until
from harness.texture_set import TILE_NAMES, TileUpdate, read_live_version, read_released_version

# Sized for 2 cores and 4 GiB of disk: the assets take 45 MiB, and the frames at most 1.5 GiB.
ASSET_OPTIONS = ["--small-files", "500", "--textures", "16", "--geometry-caches", "2"]
WAVE_SECONDS = 20
WAVE_OPTIONS = ["--tasks", "8", "--frame-size", "64K", "--duration", str(WAVE_SECONDS), "--max-tasks", "8000"]
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
START_TIME = time.monotonic()


class DemoError(Exception):
    """The demo could not show what it set out to."""


def print_step(text: str) -> None:
    print(f"[{time.monotonic() - START_TIME:5.1f} s] {text}", flush=True)


def publish_assets(cluster: Cluster) -> None:
    print_step(cluster.run("release", "publish", "assets").stdout.strip())


def check_texture(live: Path, released: Path, stop_event: threading.Event) -> int:
    """Reads all tiles on two other hosts until `stop_event` is set. Returns how often it has."""
    read_count = 0
    while not stop_event.wait(0.02):
        if {read_live_version(live), read_released_version(released)} - {1, 2}:
            raise DemoError("a reader has seen a tile of the killed tool")
        read_count += 2
    return read_count


def update_assets(cluster: Cluster, workstation: Path, released: Path) -> None:
    update = TileUpdate(workstation / "wood", 99)
    os.kill(update.tool_pid, signal.SIGKILL)
    update.finish(128 + signal.SIGKILL)
    print_step(f"Killed a tool that had replaced half of a texture's {len(TILE_NAMES)} tiles in a transaction.")
    update = TileUpdate(workstation / "wood", 2)
    print_step("Started it again. Publishing new assets while it has replaced half of the tiles.")
    cluster.run("bench", "assets", workstation, 2, *ASSET_OPTIONS)
    publish_assets(cluster)
    versions = [read_released_version(released)]
    update.finish()
    print_step("The tool has finished, and its transaction has committed.")
    publish_assets(cluster)
    if (versions := [*versions, read_released_version(released)]) != [1, 2]:
        raise DemoError(f"the releases before and after the commit have the tile versions {versions}")


def start_wave(cluster: Cluster) -> subprocess.Popen[str]:
    options: list[str | Path] = []
    for index in range(2):
        options += ["--assets", cluster.mount_release("assets", "--site", f"site-{index}").path / "current/assets"]
        options += ["--shots", cluster.mount("shots", "--gateway", f"gateway-{index}").path]
    print_step("Mounted the release and the shot volume on two render hosts. Starting the render wave.")
    return subprocess.Popen([ROWAN_BINARY, "bench", "render", *options, *WAVE_OPTIONS, "--json"], text=True,
                            stdout=subprocess.PIPE, start_new_session=True)


def inject_faults(cluster: Cluster, wave: subprocess.Popen[str], workstation: Path, released: Path) -> None:
    """Rolls out two releases and kills two nodes, all while the wave runs."""
    shots = cluster.clients[-1].path
    wait_until(lambda: any(shots.iterdir()) or wave.poll() is not None, "the render wave has started")
    time.sleep(1)
    update_assets(cluster, workstation, released)
    time.sleep(1)
    cluster.kill_nodes("gateway-0")
    print_step("Killed gateway-0, which the first render host writes through.")
    time.sleep(1)
    leader = cluster.get_leader("shots")
    cluster.kill_nodes(leader)
    print_step(f"Killed {leader}, the meta leader of the shot volume.")
    if wave.poll() is not None:
        raise DemoError(f"the render wave ended before the failures, with exit status {wave.returncode}")


def print_result(wave: subprocess.Popen[str]) -> None:
    output, _ = wave.communicate(timeout=WAVE_SECONDS + 120)
    if not output:
        raise DemoError(f"the render wave printed no result, and exited with status {wave.returncode}")
    result = json.loads(output)
    versions = ", ".join(f"{count} on asset version {number}" for number, count in result["tasks_by_version"].items())
    print(f"\n  Verified tasks:  {result['verified_tasks']} ({versions})\n"
          f"  Tasks per second: {result['tasks_per_second']:.1f}\n"
          f"  Wrong answers:   {result['wrong_answers']}\n"
          f"  Errors:          {result['errors']}\n", flush=True)
    if wave.returncode != 0:
        raise DemoError(f"the render wave failed: {output}")


def run_demo(cluster: Cluster) -> None:
    cluster.start()
    print_step(f"Started 3 meta servers, 7 stores, 3 gateways and 3 sites in {cluster.directory}.")
    cluster.run("volume", "create", "assets")
    cluster.run("volume", "create", "shots")
    workstation = cluster.mount("assets", "--gateway", "gateway-2").path
    print_step("Created the volumes assets and shots. Writing the assets from a workstation.")
    cluster.run("bench", "assets", workstation, 1, *ASSET_OPTIONS)
    (workstation / "wood").mkdir()
    TileUpdate(workstation / "wood", 1).finish()
    publish_assets(cluster)
    live = cluster.mount("assets", "--gateway", "gateway-1").path / "wood"
    released = cluster.mount_release("assets").path / "current/assets/wood"
    wave = start_wave(cluster)
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        reader = executor.submit(check_texture, live, released, stop_event)
        try:
            inject_faults(cluster, wave, workstation, released)
            print_result(wave)
        finally:
            stop_event.set()
            wave.kill()
    print_step(f"Other hosts have read all tiles of the texture {reader.result()} times, and never saw a mix.")


def ignore_stop_signals() -> None:
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)


def raise_interrupt(_signal_number: int, _frame: FrameType | None) -> None:
    ignore_stop_signals()
    raise KeyboardInterrupt


def main() -> int:
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        print("demo: /dev/fuse is missing or inaccessible; in a container, pass --device /dev/fuse --cap-add SYS_ADMIN",
              file=sys.stderr)
        return 1
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, raise_interrupt)
    cluster = Cluster()
    try:
        run_demo(cluster)
        return 0
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except (CommandError, DemoError, OSError, subprocess.TimeoutExpired) as error:
        print("\n".join([*cluster.find_crashes(), f"demo: {error}"]), file=sys.stderr)
        return 1
    finally:
        ignore_stop_signals()
        cluster.destroy()
        print_step("Stopped every process and removed every file.")


if __name__ == "__main__":
    sys.exit(main())

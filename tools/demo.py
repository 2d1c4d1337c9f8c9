"""Runs a verified render wave on a local cluster, through a release rollout and the loss of two nodes."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from types import FrameType

from harness import ROWAN_BINARY, Cluster, CommandError, wait_until

# Sized for 2 cores and 4 GiB of disk: the assets take 45 MiB, and the frames at most 1.5 GiB.
ASSET_OPTIONS = ["--small-files", "500", "--textures", "16", "--geometry-caches", "2"]
WAVE_SECONDS = 15
WAVE_OPTIONS = ["--tasks", "8", "--frame-size", "64K", "--duration", str(WAVE_SECONDS), "--max-tasks", "8000"]
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
START_TIME = time.monotonic()


class DemoError(Exception):
    """The demo could not show what it set out to."""


def print_step(text: str) -> None:
    print(f"[{time.monotonic() - START_TIME:5.1f} s] {text}", flush=True)


def publish_assets(cluster: Cluster, workstation: Path, version: int) -> None:
    cluster.run("bench", "assets", workstation, version, *ASSET_OPTIONS)
    print_step(cluster.run("release", "publish", "assets").stdout.strip())


def start_wave(cluster: Cluster) -> subprocess.Popen[str]:
    options: list[str | Path] = []
    for index in range(2):
        options += ["--assets", cluster.mount_release("assets", "--site", f"site-{index}").path / "current/assets"]
        options += ["--shots", cluster.mount("shots", "--gateway", f"gateway-{index}").path]
    print_step("Mounted the release and the shot volume on two render hosts. Starting the render wave.")
    return subprocess.Popen([ROWAN_BINARY, "bench", "render", *options, *WAVE_OPTIONS, "--json"], text=True,
                            stdout=subprocess.PIPE, start_new_session=True)


def inject_faults(cluster: Cluster, wave: subprocess.Popen[str], workstation: Path) -> None:
    """Rolls out the second release and kills two nodes, all while the wave runs."""
    shots = cluster.clients[-1].path
    wait_until(lambda: any(shots.iterdir()) or wave.poll() is not None, "the render wave has started")
    time.sleep(1)
    publish_assets(cluster, workstation, 2)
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
    versions = ", ".join(f"{count} on release {version}" for version, count in result["tasks_by_version"].items())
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
    publish_assets(cluster, workstation, 1)
    wave = start_wave(cluster)
    try:
        inject_faults(cluster, wave, workstation)
        print_result(wave)
    finally:
        wave.kill()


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

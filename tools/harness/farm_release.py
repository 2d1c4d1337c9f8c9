"""A release during a wave of tools/farm_wave.py: its publisher, each host's observer, and the merged result."""

import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from typing import Any

from harness.farm import TEXTURE_SET_NAMES, RowanMachine
from harness.texture_set import TileUpdate, read_released_version
from harness.wave_timeline import get_quantile

Report = dict[str, Any]

POLL_INTERVAL_SECONDS = 0.1
MAX_CLOCK_ERROR_SECONDS = 0.1


def commit_updates(directory: Path, stop_event: threading.Event) -> int:
    """Returns the number of commits."""
    for index in count(1):
        TileUpdate(directory, time.time_ns()).finish()
        if stop_event.is_set():
            break
    return index


def publish_during_transactions(machine: RowanMachine, publish_time: float) -> Report:
    """One texture set is replaced repeatedly, and half of another is replaced throughout. The release is staged as a
    candidate, so that its activation is a command with known times."""
    mount_point = machine.mount("mount", "assets")
    busy_directory, open_directory = (mount_point / name for name in TEXTURE_SET_NAMES)
    open_update = TileUpdate(open_directory, time.time_ns())
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        commit_count = executor.submit(commit_updates, busy_directory, stop_event)
        try:
            time.sleep(max(0, publish_time - time.time()))
            report = {"publish_start_time": time.time()}
            report["number"] = machine.run_json("release", "publish", "assets", "--candidate")["release"]
            report["activation_start_time"] = time.time()
            subprocess.run(machine.get_command("release", "activate", "assets", str(report["number"])), check=True,
                           stdout=subprocess.DEVNULL)
            report["activation_end_time"] = time.time()
        finally:
            stop_event.set()
            open_update.finish()
    return report | {"commit_count": commit_count.result()}


def observe_releases(asset_directory: Path, start_time: float, end_time: float) -> Report:
    """Returns when the host's first resolution of each release ended and its last one started. It reads the texture
    sets of each release but the first, in another thread. `asset_directory` is MOUNT_POINT/current/assets."""
    link = asset_directory.parent
    report: Report = {"first_times": {}, "last_times": {}, "wrong_answers": [], "errors": []}

    def check_texture_sets(release_directory: Path) -> None:
        for name in TEXTURE_SET_NAMES:
            try:
                read_released_version(release_directory / asset_directory.name / name)
            except (OSError, ValueError) as error:
                report["errors" if getattr(error, "errno", None) else "wrong_answers"].append(f"{link}: {error}")

    newest_number = 0
    time.sleep(max(0, start_time - time.time()))
    with ThreadPoolExecutor() as executor:
        while (call_time := time.time()) < end_time:
            try:
                target = Path(os.readlink(link))
            except OSError as error:
                report["errors"].append(str(error))
                break
            number = int(target.name)
            report["first_times"].setdefault(number, time.time())
            report["last_times"][number] = call_time
            if number < newest_number:
                report["wrong_answers"].append(f"{link} went back from release {newest_number} to {number}")
            elif 0 < newest_number < number:
                executor.submit(check_texture_sets, link.parent / target)
            newest_number = max(newest_number, number)
            time.sleep(POLL_INTERVAL_SECONDS)
    return report


def merge_release_reports(reports: list[Report]) -> Report:
    """Delays count from the start of `release activate`, and include up to one polling interval."""
    publish = next((report["publish"] for report in reports if "publish" in report), None)
    if publish is None:
        return {}
    hosts = [host for report in reports for host in report.get("release_observers", [])]
    number = str(publish["number"])
    delays = [host["first_times"][number] - publish["activation_start_time"] for host in hosts
              if number in host["first_times"]]
    wrong_answers = [message for host in hosts for message in host["wrong_answers"]]
    wrong_answers += [f"a host resolved release {other} {delay:.2f} s after release {number} was activated"
                      for host in hosts for other, last_time in host["last_times"].items() if int(other) < int(number)
                      and (delay := last_time - publish["activation_end_time"]) > MAX_CLOCK_ERROR_SECONDS]
    return {"staging_seconds": publish["activation_start_time"] - publish["publish_start_time"],
            "activation_seconds": publish["activation_end_time"] - publish["activation_start_time"],
            "commit_count": publish["commit_count"], "host_count": len(hosts), "resolving_host_count": len(delays),
            "delay_seconds": {name: get_quantile(delays, fraction) for name, fraction
                              in [("min", 0), ("p50", 0.5), ("p99", 0.99), ("max", 1)] if delays},
            "wrong_answers": wrong_answers, "errors": [message for host in hosts for message in host["errors"]]}


def format_release(release: Report) -> list[str]:
    if not release:
        return []
    delays = ", ".join(f"{name} {seconds:.2f}" for name, seconds in release["delay_seconds"].items())
    return [f"release beside {release['commit_count']} commits: staged in {release['staging_seconds']:.2f} s, "
            f"activated in {release['activation_seconds']:.2f} s; {release['resolving_host_count']} of "
            f"{release['host_count']} hosts resolved it, in seconds after the start of its activation: {delays}"]

"""The benchmarks run on a real cluster, and fail when the answers are wrong."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import run_rowan
from harness.network import supports_namespaces

SMALL_ASSETS = ["--small-files", "50", "--textures", "2", "--geometry-caches", "1"]
SMALL_LOAD = ["--size", "2M", "--threads", "2", "--sessions", "6", "--depth", "16", "--warmup", "0"]
BENCHMARK_SCRIPT = Path(__file__).resolve().parents[2] / "tools/benchmark.py"
MERGE_SCRIPT = BENCHMARK_SCRIPT.with_name("merge_load_reports.py")
FARM_SCRIPT = BENCHMARK_SCRIPT.with_name("farm_wave.py")
WAVE_MERGE_SCRIPT = BENCHMARK_SCRIPT.with_name("merge_wave_reports.py")


def run_local_wave(directory):
    result = run_rowan("bench", "render", "--json", "--assets", directory / "assets", "--shots", directory, "--tasks",
                       2, "--max-tasks", 6, "--duration", 100, "--frame-size", "300K", check=False)
    return result.returncode, json.loads(result.stdout)


def test_render_wave_counts_only_verified_tasks(tmp_path):
    run_rowan("bench", "assets", tmp_path / "assets", 1, *SMALL_ASSETS)
    run_rowan("bench", "assets", tmp_path / "assets", 2)
    exit_status, report = run_local_wave(tmp_path)
    assert (exit_status, report["tasks_by_version"], report["wrong_answers"]) == (0, {"2": 6}, 0)
    assert [path.name for path in tmp_path.iterdir()] == ["assets"]

    with (tmp_path / "assets/geometry/cache-0.abc").open("r+b") as file:
        file.seek(1_000_000)
        file.write(b"wrong")
    exit_status, report = run_local_wave(tmp_path)
    assert (exit_status, report["verified_tasks"], report["wrong_answers"]) == (1, 0, 6)


def test_hosts_share_one_wave(create_cluster, fuse):
    # The fixture ends every process whose files are below its root.
    root = create_cluster(is_started=False).root
    servers = [f"127.0.16.{index}" for index in (1, 2, 3)]
    hosts = ["127.0.16.4", "127.0.16.5"]

    def run_step(step, address, *options):
        command = [FARM_SCRIPT, step, root / "farm", address, "--state-directory", root / address, *options]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout

    subprocess.run([FARM_SCRIPT, "init", root / "farm", "--meta", *servers, "--stores", *servers, "--gateways",
                    *servers[:2], servers[0], "--hosts", *hosts, "--set", "cache_size=64M", "--racks=3"], check=True)
    for address in servers:
        run_step("serve", address)
    run_step("prepare", hosts[0], f"--assets-options={' '.join(SMALL_ASSETS)}")
    run_step("mount", hosts[1], "--hosts-per-machine=2", "--no-compositor-mounts")
    options = [f"--start-at={time.time() + 20:.0f}", "--duration=2", "--hosts-per-machine=2", "--shape=light",
               "--check-release",
               "--render-options=--frame-size 300K --write-size 8K --write-size 1M --log-lines 2 --directory-per host"]
    paths = {address: root / f"{address}.json" for address in [*hosts, servers[0]]}
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda address: paths[address].write_bytes(run_step("run", address, *options)), paths))

    task_count = sum(json.loads(paths[address].read_text())["wave"]["verified_tasks"] for address in hosts)
    merged = json.loads(subprocess.check_output([WAVE_MERGE_SCRIPT, "--json", *paths.values()]))
    assert (merged["verified_tasks"], merged["wrong_answers"], merged["errors"]) == (task_count, 0, 0)
    assert merged["latencies"]["cold_task"]["count"] == 4
    assert merged["latencies"]["log.write"]["count"] == 2 * task_count
    assert merged["latencies"]["frame.rename"]["count"] == task_count
    assert merged["roles"].keys() == {"hosts", "meta+stores+gateways+sites"}
    last_end_times = [row["hosts"][-1] for phase, row in merged["cold_wave"]["phases"].items() if phase != "mount"]
    assert last_end_times == sorted(set(last_end_times))
    assert round(5 * sum(merged["cold_wave"]["task_rates"])) == task_count
    assert merged["metrics"].keys() == {"meta-0", "store", "gateway", "site"}
    assert merged["release"]["host_count"] == 4 and merged["release"]["commit_count"] >= 1
    assert str(root) not in Path("/proc/mounts").read_text()


def test_local_farm_survives_a_killed_site(fuse, tmp_path):
    if not supports_namespaces():
        pytest.skip("network namespaces need root")
    output = subprocess.check_output(
        [FARM_SCRIPT, "local", "rowan,release=--no-prefetch", "--json", "--shape=light", "--hosts=2", "--stores=3",
         "--gateways=1", "--duration=3", "--overrun=0", "--fault=kill-site", "--data-directory", tmp_path,
         f"--assets-options={' '.join(SMALL_ASSETS)}", "--render-options=--frame-size 300K --shot-count 2"])
    report = json.loads(output)
    assert (report["wrong_answers"], report["errors"], report["latencies"]["cold_start"]["count"]) == (0, 0, 2)
    assert report["roles"]["sites"]["sent_bytes"] > 0
    assert report["roles"]["hosts"]["sent_messages"] > 0
    assert report["distinct_asset_bytes"] > 2 * (4 << 20)
    assert list(tmp_path.iterdir()) == []


def test_load_processes_share_volumes(create_cluster, tmp_path):
    cluster = create_cluster("--sites", 0)
    options = ["bench", "load", *SMALL_LOAD, "--volumes", 2, "--duration", 2]
    variants = [["--cluster-directory", cluster.directory], ["--rate", 500, "--connection-per-session", "--balance"]]
    cluster.run("bench", "load", *SMALL_LOAD, "--volumes", 2, "--duration", 0)
    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(lambda variant: cluster.run_json(*options, *variant), variants))
    for report in reports:
        assert (report["wrong_answers"], report["errors"], report["gateways"]) == (0, 0, 3)
        assert len(report["timeline"]) == 2
        assert report["read_histogram"]
    assert reports[0]["cpu_us_per_operation"].keys() >= {"servers", "gateway", "meta", "store"}

    paths = [tmp_path / f"report-{index}.json" for index in range(len(reports))]
    for path, report in zip(paths, reports):
        path.write_text(json.dumps(report))
    merged = json.loads(subprocess.check_output([MERGE_SCRIPT, *paths]))
    assert merged["reads_per_second"] == sum(report["reads_per_second"] for report in reports)
    assert merged["timeline"][1]["writes"] == sum(report["timeline"][1]["writes"] for report in reports)
    medians = [report["read_ms"]["p50"] for report in reports]
    assert min(medians) <= merged["read_ms"]["p50"] <= max(medians) * 33 / 32


def test_load_detects_data_that_it_did_not_write(create_cluster, tmp_path):
    cluster = create_cluster("--sites", 0)
    options = ["bench", "load", *SMALL_LOAD, "--json", "--duration"]
    cluster.run(*options, 0)
    socket = cluster.serve_nbd("bench-load-0").path
    cluster.run("bench", "record", tmp_path / "history", "--socket", socket, "--size", "1M", "--threads", 0,
                "--duration", 0)
    result = cluster.run(*options, 2, check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["wrong_answers"] > 0


def test_verify_detects_writes_that_a_revert_has_lost(create_cluster, tmp_path):
    cluster = create_cluster("--sites", 0)
    options = ["bench", "load", *SMALL_LOAD, "--reads-per-write", 0, "--duration"]
    cluster.run(*options, 0)
    cluster.run("snapshot", "create", "bench-load-0", "before")
    cluster.run(*options, "200ms", "--write-log", tmp_path / "log")
    report = cluster.run_json("bench", "verify", tmp_path / "log")
    assert (report["blocks"], report["wrong_answers"]) == (511, 0) and report["acknowledged_writes"] >= 16
    cluster.run("volume", "revert", "bench-load-0", "before", "--yes")
    result = cluster.run("bench", "verify", tmp_path / "log", check=False)
    assert result.returncode == 1 and "lost write" in result.stderr


def test_recorded_history_is_linearizable_until_data_is_lost(create_cluster, fuse, tmp_path):
    cluster = create_cluster("--sites", 0)
    cluster.run("volume", "create", "files")
    cluster.run("volume", "create", "disk", "--block", "16M")
    history = tmp_path / "history"
    mounts = [cluster.mount("files", "--gateway", f"gateway-{index}").path for index in range(2)]
    sockets = [cluster.serve_nbd("disk", "--gateway", f"gateway-{index}").path for index in range(2)]
    command = ["bench", "record", history, *(f"--mount={path}" for path in mounts),
               *(f"--socket={path}" for path in sockets)]
    assert cluster.run_json(*command, "--duration", 2)["errors"] == 0
    assert cluster.run_json(*command, "--duration", 1, "--resume")["errors"] == 0
    assert cluster.run_json("bench", "check", history)["violations"] == []

    (mounts[0] / "rowan-bench-record").write_bytes(b"")
    cluster.run(*command, "--duration", 0, "--threads", 0, "--resume")
    result = cluster.run("bench", "check", "--json", history, check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["violations"]


def test_benchmark_script_runs_all_workloads(fuse, tmp_path):
    output_path = tmp_path / "reports.json"
    output = subprocess.run(
        [sys.executable, BENCHMARK_SCRIPT, "--duration=2", "--max-tasks=100", "--file-scale=0.02",
         f"--json={output_path}",
         f"--assets-options={' '.join(SMALL_ASSETS)}", f"--load-options={' '.join(SMALL_LOAD)}",
         "--render-options=--tasks 4 --frame-size 300K"], check=True, stdout=subprocess.PIPE, text=True).stdout
    reports = json.loads(output_path.read_text())
    assert reports["render"][0]["verified_tasks"] >= 4
    assert all(report["operations_per_second"] > 0 for report in reports["file"]) and len(reports["file"]) > 20
    assert all(report["operations_per_second"] > 0 for report in reports["block"]) and len(reports["block"]) == 9
    assert all(report["writes_per_second"] > 0 for report in reports["load"]) and len(reports["load"]) == 6
    assert "| rowan |" in output


@pytest.mark.parametrize("arguments, expected_part", [
    (["render"], "--assets"),
    (["render", "--assets", "missing", "--shots", "."], "missing/manifest"),
    (["render", "--assets", ".", "--shots", ".", "--write-size", "0"], "--write-size 0"),
    (["render", "--assets", ".", "--shots", ".", "--part", "1"], "--start-at"),
    (["render", "--directory-per", "shot"], "shot"),
    (["assets", "missing", "0"], "version 0"),
    (["load", "--sessions", "0"], "--sessions 0"),
    (["load", "--zipf", "-1"], "-1"),
    (["load", "--volumes", "2", "--write-log", "log"], "--volumes is 2"),
    (["record", "history"], "--mount"),
    (["record", "history", "--socket", "missing"], "missing"),
    (["check", "/dev/null"], "no calls"),
])
def test_wrong_arguments_give_one_line(arguments, expected_part, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    result = run_rowan("bench", *arguments, check=False)
    assert result.returncode in (1, 2)
    assert result.stderr.count("\n") == 1 and expected_part in result.stderr

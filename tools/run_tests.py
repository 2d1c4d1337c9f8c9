"""Runs the GoogleTest programs, the SPIN models and the pytest suites, and prints one summary line.

A test that cannot run is reported as skipped. With CI=true, that is a failure. The test of a known issue is
marked with xfail, and is counted apart.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from xml.etree import ElementTree

REPOSITORY = Path(__file__).resolve().parents[1]
SUITES = ("unit", "models", "python")
TIMEOUT_SECONDS = 1800
MAX_SHARDS_PER_PROGRAM = 16
# Each pytest worker runs a cluster of 13 processes. 20 workers overload 32 shared vCPUs, and are no faster.
JOBS_PER_PYTEST_WORKER = 2.5
OUTPUT_TAIL_LINE_COUNT = 150


@dataclass
class Outcome:
    passed_count: int = 0
    failed: list[str] = field(default_factory=list)
    skipped: list[str] = field(default_factory=list)
    expected_failures: list[str] = field(default_factory=list)

    def add(self, other: "Outcome") -> None:
        self.passed_count += other.passed_count
        self.failed += other.failed
        self.skipped += other.skipped
        self.expected_failures += other.expected_failures

    def __str__(self) -> str:
        return f"{self.passed_count} passed, {len(self.failed)} failed, {len(self.skipped)} skipped"


Job = Callable[[], Outcome]


def run_command(command: list[str], directory: str, **environment: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["timeout", "--verbose", "--kill-after=10", str(TIMEOUT_SECONDS), *command], cwd=directory,
                          env={**os.environ, **environment}, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, errors="replace")


def print_failure(name: str, output: str) -> None:
    print("\n".join([f"---- {name}", *output.splitlines()[-OUTPUT_TAIL_LINE_COUNT:]]), flush=True)


def read_report(path: Path, runner_name: str, exit_status: int) -> Outcome:
    """Reads a JUnit report. A runner that fails without a failed test case, as in a crash, counts as one failure."""
    outcome = Outcome()
    for case in ElementTree.parse(path).iter("testcase") if path.exists() else ():
        name = f"{case.get('classname')}.{case.get('name')}"
        if case.find("failure") is not None or case.find("error") is not None:
            outcome.failed.append(name)
        elif (skip := case.find("skipped")) is not None:
            names = outcome.expected_failures if skip.get("type") == "pytest.xfail" else outcome.skipped
            names.append(f"{name}: {skip.get('message', '').strip()}")
        elif case.get("status") != "notrun":
            outcome.passed_count += 1
    if exit_status != 0 and not outcome.failed:
        outcome.failed.append(f"{runner_name} (exit status {exit_status})")
    return outcome


def run_test_shard(program: Path, shard_index: int, shard_count: int) -> Outcome:
    name = f"{program.name}, shard {shard_index} of {shard_count}"
    with tempfile.TemporaryDirectory(prefix="rowan-test-") as directory:
        report = Path(directory, "report.xml")
        result = run_command([str(program), "--gtest_brief=1", f"--gtest_output=xml:{report}"], str(REPOSITORY),
                             GTEST_TOTAL_SHARDS=str(shard_count), GTEST_SHARD_INDEX=str(shard_index))
        if result.returncode != 0:
            print_failure(name, result.stdout)
        return read_report(report, name, result.returncode)


def list_unit_jobs(build_directory: Path, job_count: int) -> list[Job]:
    # The simulation runs longest, so it starts first.
    programs = sorted(build_directory.glob("tests/*_test"), key=lambda path: (path.name != "simulation_test", path))
    if not programs:
        raise SystemExit(f"no test programs in {build_directory}/tests: run `make test`")
    shard_count = min(job_count, MAX_SHARDS_PER_PROGRAM)
    return [partial(run_test_shard, program, index, shard_count) for program in programs
            for index in range(shard_count)]


def check_model(model: Path, mutation: str | None) -> Outcome:
    """The plain model must be searched completely without an error. With a mutation, the search must find one."""
    name = f"{model.name} with {mutation}" if mutation else model.name
    commands = [["spin", "-a", *([f"-D{mutation}"] if mutation else []), str(model)],
                ["gcc", "-O2", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=4096", "-o", "pan", "pan.c"],
                ["./pan", "-n", "-m1000000"]]
    with tempfile.TemporaryDirectory(prefix="rowan-model-") as directory:
        for command in commands:
            result = run_command(command, directory)
            if result.returncode != 0:
                break
    is_complete = not re.search(r"Search not completed|max search depth too small|out of memory", result.stdout)
    if "assertion violated" in result.stdout if mutation else is_complete and "errors: 0" in result.stdout:
        return Outcome(passed_count=1)
    print_failure(name, result.stdout)
    return Outcome(failed=[name])


def list_model_jobs() -> list[Job]:
    """A model's mutations are its preprocessor symbols that start with MUTATION_."""
    jobs: list[Job] = []
    for model in sorted(REPOSITORY.glob("specs/*.pml")):
        mutations = sorted(set(re.findall(r"MUTATION_\w+", model.read_text())))
        if not mutations:
            raise SystemExit(f"{model} has no MUTATION_ symbol, so nothing shows that its assertions can fail")
        jobs += [partial(check_model, model, mutation) for mutation in [None, *mutations]]
    return jobs


def run_jobs(jobs: list[Job], job_count: int) -> Outcome:
    total = Outcome()
    with ThreadPoolExecutor(job_count) as executor:
        for future in [executor.submit(job) for job in jobs]:
            total.add(future.result())
    return total


def run_pytest(build_directory: Path, job_count: int) -> Outcome:
    report = build_directory / "pytest.xml"
    report.unlink(missing_ok=True)
    worker_count = max(int(job_count / JOBS_PER_PYTEST_WORKER), 2)
    command = [sys.executable, "-m", "pytest", "-q", "-n", str(worker_count), "--durations=5", f"--junitxml={report}"]
    result = subprocess.run(command, cwd=REPOSITORY, env={**os.environ, "ROWAN_BINARY": str(build_directory / "rowan")})
    return read_report(report, "pytest", result.returncode)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build/release")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("suites", nargs="*", metavar="SUITE", help=f"any of {', '.join(SUITES)} (default: all)")
    arguments = parser.parse_args()
    if unknown_suites := set(arguments.suites) - set(SUITES):
        parser.error(f"unknown suite {min(unknown_suites)!r}")
    build_directory = arguments.build_directory.resolve()
    runners: dict[str, Job] = {
        "unit": lambda: run_jobs(list_unit_jobs(build_directory, arguments.jobs), arguments.jobs),
        "models": lambda: run_jobs(list_model_jobs(), arguments.jobs),
        "python": lambda: run_pytest(build_directory, arguments.jobs),
    }

    total = Outcome()
    for suite in arguments.suites or SUITES:
        print(f"== {suite}", flush=True)
        outcome = runners[suite]()
        print(f"{suite}: {outcome}", flush=True)
        total.add(outcome)
    if os.environ.get("CI") == "true":
        total.failed += [f"could not run: {name}" for name in total.skipped]
        total.skipped = []
    for label, names in (("XFAIL", total.expected_failures), ("SKIPPED", total.skipped), ("FAILED", total.failed)):
        for name in names:
            print(label, name)
    print(f"Expected failures of known issues: {len(total.expected_failures)}")
    print(f"Tests: {total}")
    return 1 if total.failed else 0


if __name__ == "__main__":
    sys.exit(main())

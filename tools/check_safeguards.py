#!/usr/bin/python3
"""Shows that the simulation can fail: removes each safeguard in turn from a copy of the source, and runs the suite.

Exits with 0 if the unchanged copy passes and every removal is caught.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parent.parent
SOURCE_NAMES = ["CMakeLists.txt", "Makefile", "cmake", "src", "tests", "tools"]
TEST_TIMEOUT_SECONDS = 900


class Edit(NamedTuple):
    path: str
    original: str
    replacement: str


def return_early(path: str, function_head: str, statement: str) -> Edit:
    """Makes the function whose definition begins with `function_head` run only `statement`."""
    return Edit(path, function_head, f"{function_head} if (true) {statement};")


SAFEGUARDS = {
    "generation-check": [
        Edit("src/volume/shard/shard_execution.cc", "command, attachment_status)", "command, Status())"),
        return_early("src/volume/shard/object_lifecycle.cc",
                     "CheckCommittable(Generation generation, const ObjectId& object) const {",
                     "return generation && object.generation == generation ? Status() : MakeError(ErrorCode::kFenced)"),
    ],
    "deduplication": [
        Edit("src/volume/operations/sessions.cc", "session.exists() && !IsRetryable(result.code())", "false"),
    ],
    "abandoned-sequences": [
        Edit("src/client/session/session.cc", "AbandonMutation(sequence, opens_file);", "std::ignore = opens_file;"),
    ],
    "quorum-confirmation": [
        Edit("src/raft/group_runner.cc", "confirmed_round_ < round ||", "(confirmed_round_ < round && false) ||"),
    ],
    "write-lease-suspension": [
        Edit("src/meta/snapshots/cut_coordinator.cc", "!suspended_volumes_.contains(mutation.volume)", "true"),
    ],
    "term-poll": [
        Edit("src/gateway/term_poll.cc", "count(reports_, expected)",
             "count(reports_, expected.node, &TermReport::node)"),
    ],
    "object-watermark": [
        Edit("src/volume/shard/shard_garbage.cc", "is_foreign || shard_.lifecycle.IsSealed(object)",
             "is_foreign || true"),
    ],
    "epoch-seal": [
        return_early("src/store/store_server.cc", "CheckEpoch(const PutObjectRequest& request) const {", "return {}"),
    ],
    "coded-write-quorum": [
        Edit("src/store_client/replica_writer.cc", "group->GetWriteQuorum()",
             "group->GetWriteQuorum() - group->is_coded()"),
    ],
    "upload-claim": [
        Edit("src/gateway/upload_table.cc", "entry.is_claimed.set(index);", ""),
    ],
    "upload-quorum": [
        Edit("src/gateway/write_pipeline.cc", "peer.name); !status.ok())", "peer.name); !status.ok() && false)"),
    ],
    "read-permit": [
        Edit("src/store/host_service.cc", "!HasValidSignature(permit_secret_, peer.name, request)", "false"),
    ],
    "fragment-index": [
        Edit("src/object_log/object_log.cc", "sizes.push_back(find(object).value_or(ObjectLocation()).size);",
             "auto location = find(object); "
             "for (int index = 0; index < 10 && !location && object.placement.is_fragment(); ++index) { "
             "ObjectId other = object; other.placement = object.placement.GetFragment(index); location = find(other); }"
             "sizes.push_back(location.value_or(ObjectLocation()).size);"),
    ],
    "volume-floor": [
        Edit("src/client/read/view_reader.h", "floor_ = version;", "std::ignore = version;"),
    ],
    "release-floor": [
        return_early("src/client/release/release_client.cc", "Task<Status> LoadFloor() {", "co_return {}"),
    ],
    "log-fsync": [
        Edit("src/runtime/log_appender.cc", "Durability::kSynced", "Durability::kBuffered"),
    ],
    "request-history": [
        Edit("src/volume/shard/shard_execution.cc", "if (recorded != nullptr)", "if (recorded != nullptr && false)"),
    ],
    "witness-quorum": [
        Edit("src/raft/witness_tracker.cc", "return options_.ignores_witnesses ||", "return true ||"),
    ],
    "witness-propagation": [
        Edit("src/catalog/topology/node_monitor.cc", "RecordCommitPoint(status);",
             "RecordCommitPoint({status.group});"),
    ],
    "lease-revocation": [
        return_early("src/lease/lease_grantor.cc", "bool LeaseGrantor::Revoke(LeaseKey key) {", "return false"),
    ],
    "lease-handover": [
        Edit("src/lease/lease_authority.cc", "+ kLeaseDuration - predecessor_silence", "- predecessor_silence"),
    ],
    "write-lease-recall": [
        return_early("src/client/read/view_reader.cc", "NeedsRecall(SessionId write_lease_holder) const {",
                     "return false"),
    ],
    "revert-lease-revocation": [
        Edit("src/meta/snapshots/backup_worker.cc", "phase != volume::RevertPhase::kFinishing", "true"),
    ],
    "leases-ended-check": [
        Edit("src/meta/shard/lease_handover.cc", " && authority->HaveAllLeasesEnded()", ""),
    ],
    "draining-voter": [
        Edit("src/meta/server/meta_server.cc", "return group.has_started &&", "return false && group.has_started &&"),
    ],
    "full-log-detection": [
        Edit("src/object_log/object_log.cc", "++exhausted_compaction_count;", "exhausted_compaction_count = 0;"),
    ],
    "retired-snapshot-drop": [
        return_early("src/site/volume_transfer.cc", "IsNeeded(const PendingObject& pending) {", "return true"),
    ],
}


class Failures(NamedTuple):
    scenarios: list[str]
    seed_count: int

    def is_empty(self) -> bool:
        return not self.scenarios and self.seed_count == 0


class SourceCopy:
    def __init__(self, directory: Path, job_count: int) -> None:
        self.directory = directory
        self.job_count = job_count
        for name in SOURCE_NAMES:
            if (REPOSITORY / name).is_dir():
                shutil.copytree(REPOSITORY / name, directory / name)
            else:
                shutil.copy(REPOSITORY / name, directory / name)
        self.run_build_command("make", "configure")

    def run_build_command(self, *command: str) -> None:
        environment = {**os.environ, "CCACHE_BASEDIR": str(self.directory), "CCACHE_NOHASHDIR": "1"}
        result = subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(f"{' '.join(command)} failed:\n{result.stdout}{result.stderr}")

    def run_tests(self, test_filter: str, seed_count: int) -> tuple[int, str]:
        environment = {**os.environ, "ROWAN_SIMULATION_SEED_COUNT": str(seed_count),
                       "ROWAN_SIMULATION_JOBS": str(self.job_count)}
        command = [str(self.directory / "build/release/tests/simulation_test"), f"--gtest_filter={test_filter}"]
        result = subprocess.run(command, env=environment, capture_output=True, errors="replace",
                                timeout=TEST_TIMEOUT_SECONDS)
        return result.returncode, result.stdout

    def find_failures(self, edits: list[Edit], seed_count: int) -> Failures:
        originals = {self.directory / edit.path: (self.directory / edit.path).read_text() for edit in edits}
        for edit in edits:
            path = self.directory / edit.path
            path.write_text(path.read_text().replace(edit.original, edit.replacement))
        self.run_build_command("ninja", "-C", "build/release", f"-j{self.job_count}", "simulation_test")
        for path, text in originals.items():
            path.write_text(text)

        with ThreadPoolExecutor() as executor:
            random_run = executor.submit(self.run_tests, "RandomFaultTest.KeepsEveryPromise", seed_count)
            exit_code, output = self.run_tests("-RandomFaultTest.*", seed_count)
        scenarios = re.findall(r"^\[  FAILED  \] (\S+) \(", output, re.MULTILINE)
        if exit_code < 0:  # A failed ROWAN_CHECK ends the program in the test that started last.
            scenarios += re.findall(r"^\[ RUN      \] (\S+)", output, re.MULTILINE)[-1:]
        return Failures(scenarios, len(re.findall(r"^seed \d+ failed", random_run.result()[1], re.MULTILINE)))


def check_edits_apply(names: list[str]) -> None:
    for name in names:
        if name not in SAFEGUARDS:
            sys.exit(f"unknown safeguard {name!r}; expected one of {', '.join(SAFEGUARDS)}")
        for edit in SAFEGUARDS[name]:
            count = (REPOSITORY / edit.path).read_text().count(edit.original)
            if count != 1:
                sys.exit(f"{name}: {edit.path} has {count} occurrences of {edit.original!r}; expected 1")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SAFEGUARD", help=f"default: all of {', '.join(SAFEGUARDS)}")
    parser.add_argument("--seeds", type=int, default=100, help="random seeds for each safeguard (at least 2)")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    names = arguments.names or list(SAFEGUARDS)
    check_edits_apply(names)

    with tempfile.TemporaryDirectory(prefix="rowan-safeguards-") as directory:
        source = SourceCopy(Path(directory), arguments.jobs)
        if not (failures := source.find_failures([], arguments.seeds)).is_empty():
            sys.exit(f"the suite fails with every safeguard in place: {failures}")
        missed_names = []
        for name in names:
            failures = source.find_failures(SAFEGUARDS[name], arguments.seeds)
            if failures.is_empty():
                missed_names.append(name)
            print(f"{name}: {'MISSED' if failures.is_empty() else 'caught'} by {failures.seed_count} of "
                  f"{arguments.seeds} seeds and {len(failures.scenarios)} scenarios", *failures.scenarios,
                  sep="\n    ", flush=True)
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())

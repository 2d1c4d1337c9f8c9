#!/usr/bin/python3
"""Shows that the tests can fail: removes each safeguard in turn from a copy of the source, and runs its tests.

Exits with 0 if those tests pass on the unchanged copy, and every removal is caught.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parent.parent
SOURCE_NAMES = ["CMakeLists.txt", "Makefile", "cmake", "src", "tests", "tools"]
TEST_TIMEOUT_SECONDS = 1800


class Edit(NamedTuple):
    path: str
    original: str
    replacement: str


class Safeguard(NamedTuple):
    test_filter: str
    edits: list[Edit]
    program: str = "simulation_test"


def return_early(path: str, function_head: str, statement: str) -> Edit:
    """Makes the function whose definition begins with `function_head` run only `statement`."""
    return Edit(path, function_head, f"{function_head} if (true) {statement};")


SAFEGUARDS = {
    "generation-check": Safeguard("InvariantTest.I3FencedGatewayChangesNothing", [
        Edit("src/volume/shard/shard_execution.cc", "command, attachment_status)", "command, Status())"),
        return_early("src/volume/shard/object_lifecycle.cc",
                     "CheckCommittable(Generation generation, const ObjectId& object) const {",
                     "return generation && object.generation == generation ? Status() : MakeError(ErrorCode::kFenced)"),
    ]),
    "deduplication": Safeguard("InvariantTest.I4AppendWithALostReplyAppliesOnce", [
        Edit("src/volume/operations/sessions.cc", "session.exists() && !IsRetryable(result.code())", "false"),
    ]),
    "abandoned-sequences": Safeguard("*.I4AbandonedWriteDoesNotFollowALaterOne*", [
        Edit("src/client/session/session.cc", "AbandonMutation(sequence, opens_file);", "std::ignore = opens_file;"),
    ]),
    "quorum-confirmation": Safeguard("InvariantTest.I5DeposedLeaderWithAFrozenClockAnswersNoRead", [
        Edit("src/raft/group_runner.cc", "confirmed_round_ < round ||", "(confirmed_round_ < round && false) ||"),
    ]),
    "write-lease-suspension": Safeguard("CutKindTest.ContainsWritesThatReturnDuringItsRecall/*", [
        Edit("src/meta/snapshots/cut_coordinator.cc", "!suspended_volumes_.contains(mutation.volume)", "true"),
    ]),
    "term-poll": Safeguard("InvariantTest.I5TermPollRejectsTheAnswerOfADeposedLeader", [
        Edit("src/gateway/term_poll.cc", "count(reports_, expected)",
             "count(reports_, expected.node, &TermReport::node)"),
    ]),
    "object-watermark": Safeguard("CollectionTest.KeepsAnObjectWhoseCommitIsStillOnItsWay", [
        Edit("src/volume/shard/shard_garbage.cc", "is_foreign || shard_.lifecycle.IsSealed(object)",
             "is_foreign || true"),
    ]),
    "epoch-seal": Safeguard("NodeFailureTest.NoStoreAcknowledgesAPutOfASealedEpoch", [
        return_early("src/store/store_server.cc", "CheckEpoch(const PutObjectRequest& request) const {", "return {}"),
    ]),
    "coded-write-quorum": Safeguard("*.WriteBesideTwoSlowStoresSurvivesTheLossOfAThird", [
        Edit("src/store_client/replica_writer.cc", "group->GetWriteQuorum()",
             "group->GetWriteQuorum() - group->is_coded()"),
    ]),
    "upload-claim": Safeguard("DirectPathTest.ReservedIdServesOnlyItsClientOnceAndInTime", [
        Edit("src/gateway/upload_table.cc", "entry.is_claimed.set(index);", ""),
    ]),
    "upload-quorum": Safeguard("DirectPathTest.CommitNeedsAWriteQuorumOfUploads", [
        Edit("src/gateway/write_pipeline.cc", "peer.name); !status.ok())", "peer.name); !status.ok() && false)"),
    ]),
    "read-permit": Safeguard("DirectPathTest.PermitCoversOnlyItsClientItsRangesAndItsTime", [
        Edit("src/store/host_service.cc", "!HasValidSignature(permit_secret_, peer.name, request)", "false"),
    ]),
    "fragment-index": Safeguard("*.ReplacedStoreReturnsToItsGroupsWithOtherIndexes", [
        Edit("src/object_log/object_log.cc", "sizes.push_back(find(object).value_or(ObjectLocation()).size);",
             "auto location = find(object); "
             "for (int index = 0; index < 10 && !location && object.placement.is_fragment(); ++index) { "
             "ObjectId other = object; other.placement = object.placement.GetFragment(index); location = find(other); }"
             "sizes.push_back(location.value_or(ObjectLocation()).size);"),
    ]),
    "volume-floor": Safeguard("InvariantTest.I7ClientRefusesAClusterThatHasGoneBackInTime", [
        Edit("src/client/read/view_reader.cc", "request.query.floor = floor_;", ""),
        Edit("src/client/read/view_reader.cc", "request{view_, floor_, inode,", "request{view_, Version(), inode,"),
    ]),
    "release-floor": Safeguard("InvariantTest.I7ClientRefusesAClusterThatHasGoneBackInTime", [
        return_early("src/client/release/release_client.cc", "Task<Status> LoadFloor() {", "co_return {}"),
    ]),
    "log-fsync": Safeguard("InvariantTest.I2AcknowledgedWriteSurvivesAPowerLossOfEveryNode", [
        Edit("src/runtime/log_appender.cc", "Durability::kSynced", "Durability::kBuffered"),
    ]),
    "request-history": Safeguard("RevisionTest.DuplicateOfAnAppliedRequestGetsItsOutcome", [
        Edit("src/volume/shard/shard_execution.cc", "if (recorded != nullptr)", "if (recorded != nullptr && false)"),
    ]),
    "witness-quorum": Safeguard("OldDiskTest.NoWriteIsLostWithEveryGatewayDisk", [
        Edit("src/raft/witness_tracker.cc", "options_.ignores_witnesses ||",
             "options_.ignores_witnesses || true ||"),
    ]),
    "witness-propagation": Safeguard("AllOldDisksTest.AnotherGatewayExposesThemAfterAHeartbeat", [
        Edit("src/catalog/topology/node_monitor.cc", "RecordCommitPoint(status);",
             "RecordCommitPoint({status.group});"),
    ]),
    "lease-revocation": Safeguard("InvariantTest.I5WriteRevokesTheLeasesOf*", [
        return_early("src/lease/lease_grantor.cc", "bool LeaseGrantor::Revoke(LeaseKey key) {", "return false"),
    ]),
    "lease-handover": Safeguard("InvariantTest.I5NewLeaderWaitsOutTheLeasesOfItsPredecessor", [
        Edit("src/lease/lease_authority.cc", "+ kLeaseDuration - predecessor_silence", "- predecessor_silence"),
    ]),
    "write-lease-recall": Safeguard("WriteLeaseTest.EveryUseByAnotherHostIncludesTheBufferedWrites", [
        return_early("src/client/read/view_reader.cc", "NeedsRecall(SessionId write_lease_holder) const {",
                     "return false"),
    ]),
    "revert-lease-revocation": Safeguard("BackupTest.RevertRecallsWriteLeasesAndRevokesReadLeases", [
        Edit("src/meta/snapshots/backup_worker.cc", "phase != volume::RevertPhase::kFinishing", "true"),
    ]),
    "leases-ended-check": Safeguard("*.SuccessorOfAHandoverWaitsOnlyForLeases*", [
        Edit("src/meta/shard/lease_handover.cc", " && authority->HaveAllLeasesEnded()", ""),
    ]),
    "draining-voter": Safeguard("NodeFailureTest.DrainingMetaServerVotesAfterARestart", [
        Edit("src/meta/server/meta_server.cc", "return group.has_started &&", "return false && group.has_started &&"),
    ]),
    "full-log-detection": Safeguard("ReleaseRollTest.SiteThatIsFilledWithSmallObjectsKeepsStaging", [
        Edit("src/object_log/object_log.cc", "++exhausted_compaction_count;", "exhausted_compaction_count = 0;"),
    ]),
    "retired-snapshot-drop": Safeguard("*.SiteDoesNotWaitForAnObjectThatOnlyARetiredReleaseNames", [
        return_early("src/site/volume_transfer.cc", "IsNeeded(const PendingObject& pending) {", "return true"),
    ]),
    "witness-vote": Safeguard("WitnessTest.WitnessRefusesACandidateThatLacksACommitFromAfterTheRecovery", [
        return_early("src/raft/core_witnesses.cc", "IsElectionConfirmed() const {", "return true"),
    ], "raft_test"),
    "witness-commit": Safeguard("OldDiskTest.PausedLeaderDoesNotCommitWhatTheOldDiskHasLost", [
        Edit("src/raft/core_witnesses.cc", "std::max(unanimous_index, witnessed_index)", "majority_position->index"),
    ]),
    "witness-disk": Safeguard("OldDiskTest.EmptyWitnessDoesNotCount", [
        Edit("src/raft/witness_tracker.cc", "found->second.response.disk == witness.disk",
             "found->second.response.disk"),
    ]),
    "witness-flush": Safeguard("WitnessServiceTest.EveryResponseSurvivesAPowerLoss", [
        Edit("src/cluster/witness_service.cc", "if (group != previous) saver_.ScheduleSave();",
             "std::ignore = previous;"),
    ], "cluster_test"),
    "transaction-entry-conflict": Safeguard("TransactionTest.AConflictNamesThePathsAndKeepsTheData", [
        Edit("src/volume/branch/branch_validator.cc", "if (EntryChange::AreEqual(live, change.base)) return;",
             "if (EntryChange::AreEqual(live, live)) return;"),
    ], "volume_test"),
    "transaction-content-conflict": Safeguard("TransactionTest.AConflictNamesThePathsAndKeepsTheData", [
        Edit("src/volume/branch/branch_validator.cc", "!= change.base->attributes.content_version",
             "== Version(kMaxInteger)"),
    ], "volume_test"),
    "transaction-claims": Safeguard("TransactionTest.ALongMergeDelaysOnlyWhatItHasClaimed", [
        Edit("src/volume/branch/commit.cc", "header.map.branches.claiming_branch = tag;", ""),
    ], "volume_test"),
    "transaction-hidden-merge": Safeguard("TransactionTest.ALongMergeDelaysOnlyWhatItHasClaimed", [
        Edit("src/volume/branch/commit.cc", "header.map.branches.merge_snapshot = SnapshotLiveRecords(context);", ""),
    ], "volume_test"),
    "transaction-unfinished-files": Safeguard("TransactionTest.ACommitIsRefusedWhileAFileIsOpenOrUnfinished", [
        return_early("src/volume/branch/branch_validator.cc", "CheckMarks(const InodeChange& change) {", "return"),
    ], "volume_test"),
    "transaction-lease-revocation": Safeguard("*.ACommitEndsTheLeasesOnWhatItChanges/*", [
        Edit("src/meta/snapshots/transaction_worker.cc", "AppendInodeKeys(volume, inode, *keys);",
             "std::ignore = inode;"),
    ]),
    "query-loop-confirmation": Safeguard("QueryLoopTest.ReplicaOfADeposedLeaderAnswersNoRead", [
        Edit("src/meta/query_loops/replica_service.cc",
             "ROWAN_CO_RETURN_IF_ERROR(co_await group.ConfirmLeadership());", ""),
    ]),
    "query-loop-ticket-time": Safeguard("QueryLoopTest.AnswerThatAWriteHasOvertakenIsNotLeased", [
        Edit("src/meta/query_loops/replica_service.cc", "validation.ticket.settled_time", "std::nullopt"),
    ]),
    "path-grant-queries": Safeguard("PathGrantTest.HostCannotChooseItsTree", [
        Edit("src/gateway/validator.cc", "query.tree_root = tree_root_;", "std::ignore = tree_root_;"),
    ]),
    "path-grant-mutations": Safeguard("PathGrantTest.HostCannotChooseItsTree", [
        Edit("src/gateway/confined_requests.cc", "mutation.tree_root = tree_root;", ""),
    ]),
    "path-grant-rename-revocation": Safeguard("PathGrantTest.MoveOutOfTheTreeRevokesOnlyTheConfinedHostsLeases", [
        Edit("src/meta/shard/commit_leases.cc", "leases.MayHaveTreeLeases(mutation.volume)",
             "leases.MayHaveTreeLeases(mutation.volume) && false"),
    ]),
    "path-grant-merge-revocation": Safeguard("PathGrantTest.TransactionThatMovesADirectoryOutRevokesTheLeases", [
        Edit("src/meta/snapshots/transaction_worker.cc", "if (leases_.MayHaveTreeLeases(volume))", "if (false)"),
    ]),
    "path-grant-snapshots": Safeguard("PathGrantTest.CachedSnapshotOfAFileThatHasMovedOutIsRefused", [
        return_early("src/volume/operations/granted_tree.cc", "::IsLinkedOutside(InodeId inode) {", "return false"),
    ]),
}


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

    def build_program(self, program: str, edits: list[Edit]) -> None:
        originals = {self.directory / edit.path: (self.directory / edit.path).read_text() for edit in edits}
        for edit in edits:
            path = self.directory / edit.path
            path.write_text(path.read_text().replace(edit.original, edit.replacement))
        self.run_build_command("ninja", "-C", "build/release", f"-j{self.job_count}", program)
        for path, text in originals.items():
            path.write_text(text)

    def run_program(self, program: str, test_filter: str, **environment: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.directory / "build/release/tests" / program), f"--gtest_filter={test_filter}"]
        result = subprocess.run(command, env={**os.environ, **environment}, capture_output=True, errors="replace",
                                timeout=TEST_TIMEOUT_SECONDS)
        if "[ RUN      ]" not in result.stdout:
            sys.exit(f"{program} has run no test for the filter {test_filter!r}:\n{result.stderr}")
        return result

    def list_failed_tests(self, program: str, test_filter: str) -> list[str]:
        result = self.run_program(program, test_filter)
        names = re.findall(r"^\[  FAILED  \] ([\w./]+).* \(\d+ ms\)$", result.stdout, re.MULTILINE)
        if result.returncode < 0:  # A failed ROWAN_CHECK ends the program in the test that started last.
            names += re.findall(r"^\[ RUN      \] (\S+)", result.stdout, re.MULTILINE)[-1:]
        return names

    def list_failed_seeds(self, seed_count: int) -> list[str]:
        result = self.run_program("simulation_test", "RandomFaultTest.KeepsEveryPromise",
                                  ROWAN_SIMULATION_SEED_COUNT=str(seed_count),
                                  ROWAN_SIMULATION_JOBS=str(self.job_count))
        return re.findall(r"^(seed \d+) failed", result.stdout, re.MULTILINE)

    def list_failures(self, safeguard: Safeguard, seed_count: int) -> list[str]:
        self.build_program(safeguard.program, safeguard.edits)
        failures = self.list_failed_tests(safeguard.program, safeguard.test_filter)
        if seed_count > 0:
            self.build_program("simulation_test", safeguard.edits)
            failures += self.list_failed_seeds(seed_count)
        return failures


def check_edits_apply(names: list[str]) -> None:
    for name in names:
        if name not in SAFEGUARDS:
            sys.exit(f"unknown safeguard {name!r}; expected one of {', '.join(SAFEGUARDS)}")
        for edit in SAFEGUARDS[name].edits:
            count = (REPOSITORY / edit.path).read_text().count(edit.original)
            if count != 1:
                sys.exit(f"{name}: {edit.path} has {count} occurrences of {edit.original!r}; expected 1")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SAFEGUARD", help=f"default: all of {', '.join(SAFEGUARDS)}")
    parser.add_argument("--seeds", type=int, default=0, help="also run that many random seeds (at least 2)")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    names = arguments.names or list(SAFEGUARDS)
    check_edits_apply(names)

    with tempfile.TemporaryDirectory(prefix="rowan-safeguards-") as directory:
        source = SourceCopy(Path(directory), arguments.jobs)
        selected = [SAFEGUARDS[name] for name in names]
        for program in sorted({safeguard.program for safeguard in selected}):
            test_filter = ":".join(safeguard.test_filter for safeguard in selected if safeguard.program == program)
            if failures := source.list_failures(Safeguard(test_filter, [], program), arguments.seeds):
                sys.exit(f"these fail with every safeguard in place: {', '.join(failures)}")
        missed_names = []
        for name in names:
            if not (failures := source.list_failures(SAFEGUARDS[name], arguments.seeds)):
                missed_names.append(name)
            print(f"{name}: {'caught by ' + ', '.join(failures) if failures else 'MISSED'}", flush=True)
    print(f"{len(names) - len(missed_names)} of {len(names)} removals are caught")
    return 1 if missed_names else 0


if __name__ == "__main__":
    sys.exit(main())

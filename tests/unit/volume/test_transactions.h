// Shorthands for transactions on a TestShard, with the leader's part in them.
#pragma once

#include "unit/volume/test_shard.h"

namespace rowan {

struct TestTransaction {
  // The number that the live `inode` has in this transaction.
  InodeId Map(InodeId inode) const { return AddBranchTag(GetBranchTag(root), inode); }

  TransactionId id;
  InodeId root;
};

inline TestTransaction Begin(TestShard& shard, BeginTransaction operation, SessionId session = {}) {
  const Result<MutationResult> result = shard.Mutate(operation, session);
  EXPECT_EQ(result.status(), Status());
  return {TransactionId(result->version.value()), result->attributes->inode};
}

inline TransactionInfo GetInfo(TestShard& shard, const TestTransaction& transaction) {
  return shard.RunQuery(ListTransactionsQuery{transaction.id})->transactions.at(0);
}

// Applies the next step of a commit. Returns false if there is none.
inline bool AdvanceCommit(TestShard& shard, bool allows_single_entry = true) {
  std::optional<volume::NextCommitStep> step = shard.state->transactions().FindNextStep(kVolume);
  if (!step) return false;
  step->command.may_publish &= allows_single_entry || step->command.phase == volume::CommitPhase::kPublishing;
  return shard.Apply(step->command).ok() && shard.disk.store->status().ok();
}

// Returns the problems for which the commit was refused.
inline std::vector<CommitProblem> Commit(TestShard& shard, const TestTransaction& transaction) {
  EXPECT_EQ(shard.Mutate(CommitTransaction{transaction.id}).status(), Status());
  while (AdvanceCommit(shard)) {
  }
  const TransactionInfo info = GetInfo(shard, transaction);
  EXPECT_EQ(info.state, info.problems.empty() ? TransactionState::kCommitted : TransactionState::kOpen);
  return info.problems;
}

// Returns the number of entries that it took.
inline size_t DeleteEndedBranches(TestShard& shard) {
  size_t entry_count = 0;
  for (; shard.state->transactions().FindEndedRoot(kVolume) && shard.disk.store->status().ok(); ++entry_count) {
    EXPECT_TRUE(shard.Apply(DeleteBranchRecordsCommand{kVolume}).ok());
  }
  return entry_count;
}

inline void PrintTo(const CommitProblem& problem, std::ostream* stream) {
  *stream << DescribeRefusal({.problems = {problem}}).message;
}

}  // namespace rowan

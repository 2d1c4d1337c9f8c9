// The replicated life cycle of transactions (rpc/schema/transaction.h, I21). commit.h has the steps of a commit.
//
// Each transaction has a branch (map/branch_state.h), on which the ordinary operations work. Its unlinked inodes,
// marks, locks and allowances are in the volume's ordinary tables, under their tagged inodes.
#pragma once

#include "volume/operations/operations.h"

namespace rowan::volume {

// Whether `operation`, which has `effect`, is one that belongs in a transaction.
bool ChangesFiles(const Operation& operation, FileEffect effect);
// Returns the branch whose inodes `operation` changes, or BranchTag(). Fails with kCrossDevice if it spans two, with
// kReadOnly if it lacks a required transaction, and with kVolumeHeld while a commit has claimed what it uses.
Result<BranchTag> AdmitOperation(const OperationContext& context, const Operation& operation);
// kVolumeHeld while the live records are partly merged, so that no snapshot may be taken.
Status CheckNotMerging(const VolumeHeader& header);

Status SetTransactionMode(LiveVolume& volume, bool are_required);
// Aborts the open transactions that end with `session`.
void AbortSessionTransactions(LiveVolume& volume, SessionId session);
// Makes the committing transaction `tag` open again, or aborts it if its session has ended meanwhile.
void RefuseCommit(LiveVolume& volume, BranchTag tag, std::vector<CommitProblem> problems);
// `state` is kCommitted or kAborted. The branch's records remain until DeleteBranchRecords.
void EndTransaction(LiveVolume& volume, BranchTag tag, TransactionState state);

TransactionList ListTransactions(LiveVolume& volume, const ListTransactionsQuery& query);
// Of the open transactions, the one whose last mutation is the oldest.
std::optional<TransactionInfo> FindIdlestTransaction(LiveVolume& volume);

}  // namespace rowan::volume

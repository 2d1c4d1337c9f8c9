// The part of a volume's header for transactions (transactions.h).
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rpc/schema/transaction.h"
#include "volume/branch/transaction_commands.h"
#include "volume/map/keys.h"
#include "volume/operations/uncommitted_change_state.h"

namespace rowan::volume {

// What changes often about a transaction. The rest is its TransactionInfo in the table kTransactions.
struct OpenTransaction {
  using Format = StoredRecordFormat;
  TransactionId id;
  SessionId session;  // As in TransactionInfo.
  WallTime change_time{};
  Version request_version;  // Of its CommitTransaction, while it is kCommitting. Commits run in this order.
  uint64_t audit_record_count = 0;
  uint64_t change_event_count = 0;
  uint64_t change_event_bytes = 0;
};

// The one commit of a volume that is in progress.
struct CommitProgress {
  using Format = StoredRecordFormat;
  BranchTag tag;
  CommitPhase phase = CommitPhase::kValidating;
  RecordKey cursor;  // The branch's next record in this phase. kEndRecordKey after the last.
  // Of kValidating.
  InodeId leased_inode;  // The validation waits for the recall of its write lease or lock delegation.
  std::vector<CommitProblem> problems;
  std::map<uint32_t, uint64_t> transferred_bytes;  // Of the files that get another owner, by that user.
  // Of kMerging.
  uint64_t merged_audit_record_count = 0;
  bool has_changed_extents = false;  // Of a file that was visible before.

  static constexpr size_t kBaseFieldCount = 8;
  // Of kValidating, for the change feed (branch_events.h). Feature version 6.
  bool has_obsolete_events = false;
  bool has_hard_links = false;  // Of a changed file, whose other names may be outside the branch's root.
};

struct TransactionTable {
  using Format = StoredRecordFormat;

  bool are_required = false;
  BranchTag last_tag;
  std::map<BranchTag, OpenTransaction> open_transactions;
  std::optional<CommitProgress> commit;
  uint64_t outcome_count = 0;  // Of all transactions that have ended. It indexes kTransactionOutcomes.
  uint64_t used_bytes = 0;     // The part of the volume's usage that is charged for branches.
  // A merge over several entries changes records at versions at which clients still see the old ones. So extents that
  // were cached before `last_merge_version` are void, and a session's report that falls within a merge says nothing
  // about the inodes that it unlinked (I14). `merge_intervals` leads from the end of each merge to its beginning.
  Version last_merge_version;
  std::map<Version, Version> merge_intervals;
  Version first_logged_version;   // No row of the commit log (commit_log.h) is lower. Version() before the first.
  Version last_mirrored_version;  // Of the last mirror round, whose transactions are not in that log.

  static constexpr size_t kBaseFieldCount = 10;
  UncommittedChanges uncommitted_changes;  // Feature version 6.
};

}  // namespace rowan::volume

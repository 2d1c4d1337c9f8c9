// Transactions: changes below one directory that become visible in one version, or never (I21). Feature version 5.
//
// A transaction works on a *branch*: a writable overlay on a snapshot of its volume. A branch's inodes are those of the
// volume with the branch's tag in their high bits, so every query and mutation, and all leases, locks and caches, work
// on them unchanged. After the transaction has ended they are kStale. The mutations are in mutation.h.
#pragma once

#include <string>
#include <vector>

#include "base/formats.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"
#include "rpc/method.h"
#include "rpc/schema/query_properties.h"
#include "rpc/schema/request_id.h"

namespace rowan {

// The version of the snapshot from which the transaction began, so it never repeats within a volume.
using TransactionId = Id<struct TransactionIdTag>;
// Unique among a volume's open transactions. BranchTag() stands for the live volume.
using BranchTag = Id<struct BranchTagTag>;

inline constexpr int kBranchTagShift = 40;
inline constexpr BranchTag kMaxBranchTag{(uint64_t{1} << (64 - kBranchTagShift)) - 2};
inline constexpr InodeId kFirstBranchInode{uint64_t{1} << kBranchTagShift};

constexpr BranchTag GetBranchTag(InodeId inode) { return BranchTag(inode.value() >> kBranchTagShift); }
constexpr InodeId RemoveBranchTag(InodeId inode) { return InodeId(inode.value() % kFirstBranchInode.value()); }
// `inode` must have no tag.
constexpr InodeId AddBranchTag(BranchTag tag, InodeId inode) {
  return InodeId(tag.value() << kBranchTagShift | inode.value());
}

inline constexpr size_t kMaxOpenTransactions = 4096;
inline constexpr size_t kMaxTransactionOutcomes = 65536;
inline constexpr size_t kMaxCommitProblems = 100;

// A commit that is refused leads back to kOpen.
enum class TransactionState : uint8_t { kOpen, kCommitting, kCommitted, kAborted };

enum class CommitProblemKind : uint8_t {
  kOpenForWriting,  // The only one that waiting can solve.
  kUnfinished,
  kChanged,   // Another has changed the same name, file or permissions.
  kNotEmpty,  // Another has added an entry to a directory that the transaction removes.
  kMovedOut,
  kLocked,
  kRemoved,  // Another has removed a directory that the transaction changes.
  kCycle,    // With another's rename, the directory would contain itself.
  kReverted,
  kQuotaExceeded,  // The new owner of the file has no room for it.
};

struct CommitProblem {
  using Format = FrozenValueFormat;
  CommitProblemKind kind = CommitProblemKind::kChanged;
  std::string path;  // From the volume's root, as the transaction sees it.

  static constexpr size_t kBaseFieldCount = 2;
  // If set, with kQuotaExceeded: the meta servers' disks lack room for this many bytes. Feature version 6.
  uint64_t required_disk_bytes = 0;

  bool operator==(const CommitProblem&) const = default;
};

struct TransactionInfo {
  using Format = FrozenValueFormat;
  TransactionId id;
  TransactionState state = TransactionState::kOpen;
  InodeId root;      // The transaction's directory, with its tag.
  std::string path;  // Of that directory when the transaction began, from the volume's root.
  uint32_t user_id = 0;
  std::string host_name;
  SessionId session;  // If set, the end of this session aborts the transaction.
  WallTime begin_time{};
  WallTime change_time{};  // Of its last mutation, or of its end.
  // Why its last commit was refused: up to kMaxCommitProblems. Only a query for one transaction returns them.
  std::vector<CommitProblem> problems;
};

struct TransactionList {
  bool are_required = false;                  // As in SetTransactionModeRequest.
  std::vector<TransactionInfo> transactions;  // The oldest first.
};

// Lists the transactions that are open or committing.
struct ListTransactionsQuery {
  using Answer = TransactionList;
  // If set, the answer has only this one, even if it is among the last kMaxTransactionOutcomes that have ended.
  TransactionId id;

  QueryProperties GetProperties() const {
    return {InodeId(), RequiredAccess::kNone, AnswerLease::kNone, BufferedWrites::kIrrelevant, kLargeAnswerCost};
  }
};

struct SetTransactionModeRequest {
  static constexpr Method kMethod{397, "SetTransactionMode", Role::kAdmin};
  using Response = Empty;

  GroupId group;
  VolumeId volume;
  bool are_required = false;  // Every change of files outside a transaction is then kReadOnly.
  RequestId request_id;
};

// The error for a refused commit, which names each problem: kBusy if files are only open for writing, and
// otherwise kTransactionConflict.
Status DescribeRefusal(const TransactionInfo& transaction);

}  // namespace rowan

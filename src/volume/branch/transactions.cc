#include "volume/branch/transactions.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "volume/branch/branch_deletion.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/sessions.h"
#include "volume/operations/snapshots.h"

namespace rowan::volume {
namespace {

// The other half of the untagged numbers is left to the files that are created while the last transactions are open.
constexpr InodeId kMaxBaseInode{kFirstBranchInode.value() / 2};

Key MakeInfoKey(const LiveVolume& volume, TransactionId id) { return volume.MakeKey(VolumeTable::kTransactions, id); }

void SaveInfo(LiveVolume& volume, const TransactionInfo& info) {
  volume.store().Put(MakeInfoKey(volume, info.id), EncodeToString(info));
}

std::optional<TransactionInfo> FindInfo(LiveVolume& volume, TransactionId id) {
  std::optional<TransactionInfo> info = LoadStored<TransactionInfo>(volume.store(), MakeInfoKey(volume, id));
  if (!info) return std::nullopt;
  const auto& transactions = volume.header.transactions.open_transactions;
  if (const auto open = transactions.find(GetBranchTag(info->root));
      open != transactions.end() && open->second.id == id) {
    info->state = open->second.request_version ? TransactionState::kCommitting : TransactionState::kOpen;
    info->change_time = open->second.change_time;
  }
  return info;
}

TransactionInfo LoadInfo(LiveVolume& volume, TransactionId id) {
  std::optional<TransactionInfo> info = FindInfo(volume, id);
  if (!info) std::ignore = ReportMissingRecord(volume.store(), "transaction", id.value());
  return std::move(info).value_or(TransactionInfo());
}

Result<TransactionInfo> FindOwnTransaction(LiveVolume& volume, TransactionId id, uint32_t user_id) {
  std::optional<TransactionInfo> info = FindInfo(volume, id);
  if (!info) return MakeError(ErrorCode::kNotFound, "the volume has no transaction {}", id);
  if (user_id != 0 && user_id != info->user_id) {
    return MakeError(ErrorCode::kNotPermitted, "transaction {} belongs to user {}, not {}", id, info->user_id, user_id);
  }
  return *std::move(info);
}

void UpdateLastBranchBase(LiveVolume& volume) {
  Version& last_base = volume.header.map.history.last_branch_base;
  last_base = Version();
  for (const auto& [tag, transaction] : volume.header.transactions.open_transactions) {
    last_base = std::max(last_base, Version(transaction.id.value()));
  }
}

// The inodes whose records, locks or leases `operation` may change.
boost::container::static_vector<InodeId, 3> ListChangedInodes(const Operation& operation,
                                                              const OperationTargets& targets) {
  boost::container::static_vector<InodeId, 3> inodes;
  for (const OperationTarget& target : targets) {
    if (target.kind != OperationTarget::kSource) inodes.push_back(target.inode);
  }
  const auto add_inode = [&](const auto& typed) {
    if constexpr (requires { typed.inode; }) inodes.push_back(typed.inode);
  };
  std::visit(add_inode, operation);
  if (const auto* create = std::get_if<CreateInode>(&operation)) inodes.push_back(create->directory);
  return inodes;
}

bool ReleasesLocks(const Operation& operation) {
  const auto* set = std::get_if<SetLock>(&operation);
  return set != nullptr ? set->lock.type == LockType::kUnlocked && !set->expired_session
                        : std::holds_alternative<ReturnLockDelegation>(operation);
}

// A changed file with a write lease has not passed the validation, which may be waiting for the buffered changes.
bool IsReservedForCommit(LiveVolume& volume, InodeId inode) {
  const auto& transactions = volume.header.transactions.open_transactions;
  const auto transaction = transactions.find(GetBranchTag(inode));
  if (transaction != transactions.end() ? !transaction->second.request_version : !volume.map.IsClaimed(inode)) {
    return false;
  }
  return volume.map.GetHidingSnapshot(inode) || !volume.map.Load<Inode>(inode)->attributes.write_lease_holder;
}

// Whether an entry that `operation` changes leads to a claimed inode, or to a directory that gets another parent. The
// latter could move claimed inodes out of their transaction's directory, or form a cycle, after they were validated.
bool ChangesClaimedLink(LiveVolume& volume, const Operation& operation, const OperationTargets& targets) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  const bool changes_parent = rename != nullptr && rename->source_directory != rename->target_directory;
  return std::ranges::any_of(targets, [&](const OperationTarget& target) {
    if (target.kind == OperationTarget::kSource) return volume.map.IsClaimed(target.inode);
    if (target.kind != OperationTarget::kEntry || GetBranchTag(target.inode)) return false;
    const Entry* entry = volume.map.Find<Entry>(Version(), target.inode, ComputeCookie(target.inode, target.name));
    return entry != nullptr && (volume.map.IsClaimed(entry->inode) ||
                                (changes_parent && volume.map.Load<Inode>(entry->inode)->IsDirectory()));
  });
}

}  // namespace

bool ChangesFiles(const Operation& operation, FileEffect effect) {
  const auto* import = std::get_if<MarkImport>(&operation);
  return effect != FileEffect::kNone && (import == nullptr || !import->is_finished) &&
         !std::holds_alternative<BeginTransaction>(operation) &&
         !std::holds_alternative<CommitTransaction>(operation) && !std::holds_alternative<SetDirectoryQuota>(operation);
}

Result<BranchTag> AdmitOperation(const OperationContext& context, const Operation& operation) {
  LiveVolume& volume = context.volume;
  TransactionTable& table = volume.header.transactions;
  if (table.open_transactions.empty() && !table.are_required) return BranchTag();
  const OperationProperties properties = GetProperties(operation);
  const auto inodes = ListChangedInodes(operation, properties.targets);
  const BranchTag tag = inodes.empty() ? BranchTag() : GetBranchTag(inodes.front());
  if (std::ranges::any_of(inodes, [&](InodeId inode) { return GetBranchTag(inode) != tag; })) {
    return MakeError(ErrorCode::kCrossDevice, "a link or rename cannot cross the boundary of a transaction");
  }
  // A buffered change is of a lease that was broken before transactions became required.
  if (!tag && table.are_required && !context.is_buffered && ChangesFiles(operation, properties.effect)) {
    return MakeError(ErrorCode::kReadOnly, "the volume takes changes only in transactions; see `rowan transaction`");
  }
  if (!ReleasesLocks(operation) &&
      (std::ranges::any_of(inodes, [&](InodeId inode) { return IsReservedForCommit(volume, inode); }) ||
       (volume.header.map.branches.claiming_branch && ChangesClaimedLink(volume, operation, properties.targets)))) {
    return MakeError(ErrorCode::kVolumeHeld, "a transaction that changes the same files is being committed");
  }
  const auto transaction = table.open_transactions.find(tag);
  if (transaction == table.open_transactions.end()) return BranchTag();
  transaction->second.change_time = context.time;
  return tag;
}

Status CheckNotMerging(const VolumeHeader& header) {
  if (!header.map.branches.merge_snapshot) return {};
  return MakeError(ErrorCode::kVolumeHeld, "a transaction is being committed");
}

Status SetTransactionMode(LiveVolume& volume, bool are_required) {
  if (volume.header.is_block) return MakeError(ErrorCode::kInvalidArgument, "a block volume has no transactions");
  volume.header.transactions.are_required = are_required;
  return {};
}

OperationResult ApplyOperation(const OperationContext& context, const BeginTransaction& operation) {
  LiveVolume& volume = context.volume;
  VolumeHeader& header = volume.header;
  TransactionTable& table = header.transactions;
  if (header.is_block) return MakeError(ErrorCode::kInvalidArgument, "a block volume has no transactions");
  if (GetBranchTag(operation.directory)) {
    return MakeError(ErrorCode::kInvalidArgument, "the directory is in a transaction, and transactions do not nest");
  }
  ROWAN_RETURN_IF_ERROR(CheckMaySnapshot(volume));
  ROWAN_ASSIGN_OR_RETURN(const Cached<Inode>* directory, volume.LoadInode(operation.directory));
  ROWAN_RETURN_IF_ERROR(ValidateDirectory(directory->value));
  if (!IsLinked(&directory->value)) {
    return MakeError(ErrorCode::kNotFound, "directory inode {} has been removed", operation.directory);
  }
  if (table.open_transactions.size() >= kMaxOpenTransactions) {
    return MakeError(ErrorCode::kNoSpace, "the volume has reached the limit of {} open transactions",
                     kMaxOpenTransactions);
  }
  if (header.last_inode > kMaxBaseInode) {
    return MakeError(ErrorCode::kNoSpace, "a volume that has created more than {} inodes can have no transactions",
                     kMaxBaseInode);
  }
  BranchTag& tag = table.last_tag;
  do {
    tag = tag == kMaxBranchTag ? BranchTag(1) : tag + 1;
  } while (header.map.branches.branches.contains(tag));

  const Inode& root = directory->value;
  const TransactionInfo info{.id = TransactionId(SnapshotLiveRecords(context).value()),
                             .root = AddBranchTag(tag, root.id()),
                             .path = BuildAuditPath(volume, root.parent, root.name),
                             .user_id = operation.user_id,
                             .host_name = LoadSession(volume, context.session)->host_name,
                             .session = operation.ends_with_session ? context.session : SessionId(),
                             .begin_time = context.time};
  SaveInfo(volume, info);
  header.map.branches.branches[tag] = {header.version, root.id(), header.last_inode};
  table.open_transactions[tag] = {info.id, info.session, context.time};
  UpdateLastBranchBase(volume);
  return MakeResult(volume.map.Load<Inode>(info.root));
}

OperationResult ApplyOperation(const OperationContext& context, const CommitTransaction& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_ASSIGN_OR_RETURN(const TransactionInfo info, FindOwnTransaction(volume, operation.id, operation.user_id));
  if (info.state == TransactionState::kAborted) {
    return MakeError(ErrorCode::kStale, "transaction {} has been aborted", info.id);
  }
  if (info.state == TransactionState::kOpen) {
    OpenTransaction& transaction = volume.header.transactions.open_transactions.at(GetBranchTag(info.root));
    transaction.request_version = volume.header.version;
    transaction.change_time = context.time;
  }
  return MutationResult();
}

OperationResult ApplyOperation(const OperationContext& context, const AbortTransaction& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_ASSIGN_OR_RETURN(const TransactionInfo info, FindOwnTransaction(volume, operation.id, operation.user_id));
  if (info.state == TransactionState::kCommitting) {
    return MakeError(ErrorCode::kBusy, "transaction {} is being committed", info.id);
  }
  if (info.state == TransactionState::kCommitted) {
    return MakeError(ErrorCode::kConflict, "transaction {} has been committed", info.id);
  }
  if (info.state == TransactionState::kOpen) {
    volume.header.transactions.open_transactions.at(GetBranchTag(info.root)).change_time = context.time;
    EndTransaction(volume, GetBranchTag(info.root), TransactionState::kAborted);
    // A small transaction has then released its quota when the abort returns.
    DeleteBranchRecords(volume, GetBranchTag(info.root));
  }
  return MutationResult();
}

OperationResult ApplyOperation(const OperationContext& context, const KeepTransaction& operation) {
  LiveVolume& volume = context.volume;
  ROWAN_ASSIGN_OR_RETURN(TransactionInfo info, FindOwnTransaction(volume, operation.id, operation.user_id));
  if (info.state == TransactionState::kOpen || info.state == TransactionState::kCommitting) {
    info.session = volume.header.transactions.open_transactions.at(GetBranchTag(info.root)).session = SessionId();
    SaveInfo(volume, info);
  }
  return MutationResult();
}

void AbortSessionTransactions(LiveVolume& volume, SessionId session) {
  std::vector<BranchTag> tags;
  for (const auto& [tag, transaction] : volume.header.transactions.open_transactions) {
    if (transaction.session == session && !transaction.request_version) tags.push_back(tag);
  }
  for (const BranchTag tag : tags) EndTransaction(volume, tag, TransactionState::kAborted);
}

void RefuseCommit(LiveVolume& volume, BranchTag tag, std::vector<CommitProblem> problems) {
  OpenTransaction& transaction = volume.header.transactions.open_transactions.at(tag);
  transaction.request_version = Version();
  TransactionInfo info = LoadInfo(volume, transaction.id);
  info.problems = std::move(problems);
  SaveInfo(volume, info);
  if (info.session && !LoadSession(volume, info.session).exists()) {
    EndTransaction(volume, tag, TransactionState::kAborted);
  }
}

void EndTransaction(LiveVolume& volume, BranchTag tag, TransactionState state) {
  TransactionTable& table = volume.header.transactions;
  TransactionInfo info = LoadInfo(volume, table.open_transactions.at(tag).id);
  info.state = state;
  info.problems.clear();
  SaveInfo(volume, info);
  const Key outcome_key =
      volume.MakeKey(VolumeTable::kTransactionOutcomes, table.outcome_count++ % kMaxTransactionOutcomes);
  if (const auto oldest = LoadStored<TransactionId>(volume.store(), outcome_key)) {
    volume.store().Delete(MakeInfoKey(volume, *oldest));
  }
  volume.store().Put(outcome_key, EncodeToString(info.id));

  table.open_transactions.erase(tag);
  Branch& branch = volume.header.map.branches.branches.at(tag);
  branch.has_ended = true;
  volume.map.history().RemoveSnapshotReference(branch.base);
  UpdateLastBranchBase(volume);
}

TransactionList ListTransactions(LiveVolume& volume, const ListTransactionsQuery& query) {
  const TransactionTable& table = volume.header.transactions;
  TransactionList list{.are_required = table.are_required};
  if (query.id) {
    if (std::optional<TransactionInfo> info = FindInfo(volume, query.id)) list.transactions.push_back(*std::move(info));
    return list;
  }
  for (const auto& [tag, transaction] : table.open_transactions) {
    list.transactions.emplace_back(LoadInfo(volume, transaction.id)).problems.clear();
  }
  std::ranges::sort(list.transactions, {}, &TransactionInfo::id);
  return list;
}

std::optional<TransactionInfo> FindIdlestTransaction(LiveVolume& volume) {
  const auto& transactions = volume.header.transactions.open_transactions;
  if (transactions.empty()) return std::nullopt;
  const auto idlest =
      std::ranges::min_element(transactions, {}, [](const auto& entry) { return entry.second.change_time; });
  TransactionInfo info = LoadInfo(volume, idlest->second.id);
  info.problems.clear();
  return info;
}

}  // namespace rowan::volume

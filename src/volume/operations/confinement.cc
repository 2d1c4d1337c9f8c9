#include "volume/operations/confinement.h"

#include <algorithm>

#include "volume/branch/transactions.h"
#include "volume/map/ancestry.h"
#include "volume/operations/lock_records.h"

namespace rowan::volume {
namespace {

template <typename T, typename... Types>
concept OneOf = (std::same_as<T, Types> || ...);

Status MakeRefusal(std::string_view subject) {
  return MakeError(ErrorCode::kPermissionDenied, "a grant for a directory does not permit {}", subject);
}

class QueryRules {
 public:
  QueryRules(GrantedTree& tree, absl::FunctionRef<Result<Answer>()> answer_query)
      : tree_(tree), answer_query_(answer_query) {}

  template <typename T>
  Result<Answer> operator()(const T& query) {
    if constexpr (OneOf<T, GetAttributesQuery, ReadSymlinkQuery, GetXattrQuery, ListXattrsQuery, GetExtentsQuery,
                        FindDataQuery, TestLockQuery>) {
      return AnswerAbout(query.inode);
    } else {
      return MakeRefusal("this query");
    }
  }

  // The notices of a shared watch would bring the attributes of a file that has left the tree.
  Result<Answer> operator()(const WatchInodeQuery& query) {
    return query.is_shared ? MakeRefusal("a shared watch") : AnswerAbout(query.inode);
  }

  Result<Answer> operator()(const LookupQuery& query) {
    ROWAN_ASSIGN_OR_RETURN(Answer answer, AnswerAbout(query.directory));
    if (tree_.Contains(std::get<Attributes>(answer).inode)) return answer;
    if (query.name == "..") return MakeRefusal("the parent of that directory");
    if (IsPast(query.directory) && tree_.IsKnownToBeOutside(std::get<Attributes>(answer).inode)) {
      return MakeError(ErrorCode::kNotFound);
    }
    return MakeError(ErrorCode::kNotPermitted, "{:?} has too many hard links or ancestors for a grant for a directory",
                     query.name);
  }

  Result<Answer> operator()(const ReadDirectoryQuery& query) {
    ROWAN_ASSIGN_OR_RETURN(Answer answer, AnswerAbout(query.directory));
    auto& page = std::get<DirectoryPage>(answer);
    if (RemoveBranchTag(query.directory) == tree_.root()) page.parent = query.directory;
    if (!IsPast(query.directory) || page.entries.empty()) return answer;
    const uint64_t last_cookie = page.entries.back().cookie;
    std::erase_if(page.entries,
                  [&](const DirectoryEntry& entry) { return tree_.IsKnownToBeOutside(entry.attributes.inode); });
    if (page.entries.empty() && !page.is_last) page.resume_cookie = last_cookie;
    return answer;
  }

  // The totals of a quota inside the tree, and otherwise only the free space.
  Result<Answer> operator()(const GetUsageQuery& query) {
    ROWAN_ASSIGN_OR_RETURN(Answer answer, query.inode ? AnswerAbout(query.inode) : answer_query_());
    auto& usage = std::get<VolumeUsage>(answer);
    usage.session_count = usage.snapshot_count = 0;
    if (query.inode && !IsPast(query.inode) && HasQuotaInTree(query.inode)) return answer;
    VolumeUsage free_space{.outer_room_bytes = usage.outer_room_bytes};
    if (usage.quota_bytes != 0) {
      free_space.outer_room_bytes = std::min(usage.quota_bytes - std::min(usage.used_bytes, usage.quota_bytes),
                                             usage.outer_room_bytes.value_or(UINT64_MAX));
    }
    return Answer(free_space);
  }

  Result<Answer> operator()(const GetDirectoryUsageQuery& query) {
    return tree_.snapshot() ? MakeRefusal("the usage of a snapshot") : AnswerAbout(query.directory);
  }

  Result<Answer> operator()(const ListSnapshotsQuery& query) {
    if (query.lists_deleted) return MakeRefusal("a list of deleted snapshots");
    ROWAN_ASSIGN_OR_RETURN(Answer answer, answer_query_());
    VolumeMap& map = tree_.volume().map;
    std::erase_if(std::get<std::vector<SnapshotInfo>>(answer), [&](const SnapshotInfo& snapshot) {
      return tree_.PrecedesGrant(snapshot.version) || !IsLinked(FindVisibleInode(map, snapshot.version, tree_.root()));
    });
    return answer;
  }

  Result<Answer> operator()(const ListTransactionsQuery& /*query*/) {
    ROWAN_ASSIGN_OR_RETURN(Answer answer, answer_query_());
    std::erase_if(std::get<TransactionList>(answer).transactions, [&](const TransactionInfo& info) {
      return tree_.BeganBeforeGrant(Version(info.id.value())) || !tree_.Contains(RemoveBranchTag(info.root));
    });
    // A conflict can name another link of a file, or the directory into which something has moved.
    for (TransactionInfo& info : std::get<TransactionList>(answer).transactions) {
      const std::string prefix = info.path.ends_with('/') ? info.path : info.path + '/';
      for (CommitProblem& problem : info.problems) {
        if (!problem.path.starts_with(prefix)) problem.path = info.path;
      }
    }
    return answer;
  }

  // The list of all marks has paths outside the tree.
  Result<Answer> operator()(const ListUnfinishedQuery& query) {
    return query.inode && tree_.snapshot() ? AnswerAbout(query.inode) : MakeRefusal("a list of unfinished files");
  }

 private:
  bool IsPast(InodeId inode) const { return tree_.snapshot() || GetBranchTag(inode); }
  bool HasQuotaInTree(InodeId id) {
    VolumeMap& map = tree_.volume().map;
    const Inode* inode = FindVisibleInode(map, Version(), id);
    if (inode == nullptr) return false;
    const auto has_quota = [&](InodeId directory) { return map.GetVisibleInode(directory).quota_bytes != 0; };
    return tree_.Contains(FindAncestor(map, Version(), inode->IsDirectory() ? id : inode->parent, has_quota));
  }
  Result<Answer> AnswerAbout(InodeId inode) {
    ROWAN_RETURN_IF_ERROR(tree_.CheckContains(inode));
    return answer_query_();
  }

  GrantedTree& tree_;
  absl::FunctionRef<Result<Answer>()> answer_query_;
};

class OperationRules {
 public:
  OperationRules(const OperationContext& context, InodeId root) : context_(context), tree_(context.volume, root) {}

  // Whether the operation only ends the session's use of a file that has left the tree.
  bool releases_outside_file() const { return releases_outside_file_; }

  template <typename T>
  Status operator()(const T& operation) {
    if constexpr (OneOf<T, CloseSession, NoOperation, CreatePin, DeletePin, ReturnLockDelegation>) {
      return {};  // They concern only the session's own state.
    } else if constexpr (OneOf<T, CreateLink, RemoveEntry, RenameEntry, SetAttributes, WriteData, CommitAttributes,
                               AllocateRange, CopyRange, SetXattr, ClearSetgid>) {
      for (const OperationTarget& target : operation.GetProperties().targets) {
        ROWAN_RETURN_IF_ERROR(tree_.CheckContains(target.inode));
      }
      return {};
    } else if constexpr (OneOf<T, CreateInode, BeginTransaction>) {
      return tree_.CheckContains(operation.directory);
    } else if constexpr (OneOf<T, CloseFile, ReturnWriteLease>) {
      return CheckRelease(operation.inode, IsWriter(operation.inode));
    } else if constexpr (OneOf<T, CommitTransaction, AbortTransaction, KeepTransaction>) {
      return CheckTransaction(operation.id);
    } else {
      return MakeRefusal("this operation");
    }
  }

  Status operator()(const OpenSession& open) {
    return open.is_exclusive ? MakeRefusal("an exclusive session") : Status();
  }

  Status operator()(const UnchargeFile& uncharge) { return tree_.CheckContains(uncharge.inode); }

  Status operator()(const SetLock& set) {
    const bool is_unlock = set.lock.type == LockType::kUnlocked && !set.expired_session;
    return CheckRelease(set.inode,
                        is_unlock && LoadLocks(context_.volume, set.inode).by_open_session.contains(context_.session));
  }

 private:
  bool IsWriter(InodeId inode) {
    const Inode* file = FindVisibleInode(context_.volume.map, Version(), inode);
    return file != nullptr && std::ranges::binary_search(file->writers, context_.session);
  }

  // Otherwise the lock or the mark of a file that has left the tree would last as long as the session.
  Status CheckRelease(InodeId inode, bool is_held) {
    const Status status = tree_.CheckContains(inode);
    releases_outside_file_ = !status.ok();
    return is_held ? Status() : status;
  }

  Status CheckTransaction(TransactionId id) {
    const TransactionList list = id ? ListTransactions(context_.volume, {id}) : TransactionList();
    if (!list.transactions.empty() && tree_.Contains(RemoveBranchTag(list.transactions.front().root))) return {};
    return MakeError(ErrorCode::kNotFound, "the volume has no transaction {}", id);
  }

  const OperationContext& context_;
  GrantedTree tree_;
  bool releases_outside_file_ = false;
};

}  // namespace

Result<Answer> AnswerConfinedQuery(GrantedTree tree, const Query& query,
                                   absl::FunctionRef<Result<Answer>()> answer_query) {
  return std::visit(QueryRules(tree, answer_query), query);
}

OperationResult ApplyConfinedMutation(const OperationContext& context, const Mutation& mutation,
                                      absl::FunctionRef<OperationResult()> apply) {
  if (!mutation.tree_root) return apply();
  OperationRules rules(context, mutation.tree_root);
  ROWAN_RETURN_IF_ERROR(std::visit(rules, mutation.operation));
  OperationResult result = apply();
  if (result.ok() && rules.releases_outside_file()) result->attributes.reset();
  return result;
}

}  // namespace rowan::volume

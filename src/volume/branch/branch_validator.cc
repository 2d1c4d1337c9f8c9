#include "volume/branch/branch_validator.h"

#include <algorithm>
#include <set>

#include "rpc/schema/permission_rules.h"
#include "volume/branch/commit.h"
#include "volume/map/ancestry.h"
#include "volume/map/extent_editor.h"
#include "volume/operations/audit_trail.h"
#include "volume/operations/cache_locks.h"
#include "volume/operations/granted_tree.h"
#include "volume/operations/link_names.h"
#include "volume/operations/lock_records.h"
#include "volume/operations/sessions.h"
#include "volume/tree/hidden_trees.h"

namespace rowan::volume {
namespace {

constexpr size_t kMaxExaminedChangeCount = 16384;
constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
constexpr uint32_t kWriteBits = S_IWUSR | S_IWGRP | S_IWOTH;

// Empty if `inode` has none in `snapshot`.
std::string_view FindAccessAcl(VolumeMap& map, Version snapshot, const Inode& inode) {
  const Xattrs* xattrs = inode.attributes.has_xattrs ? map.Find<Xattrs>(snapshot, inode.id()) : nullptr;
  if (xattrs == nullptr) return {};
  const auto acl = xattrs->values.find(kAccessAclName);
  return acl != xattrs->values.end() ? acl->second : std::string_view();
}

}  // namespace

BranchValidator::BranchValidator(const OperationContext& context, CommitProgress& commit, InodeId recalled_inode)
    : volume_(context.volume),
      commit_(commit),
      branch_(volume_.header.map.branches.branches.at(commit.tag)),
      recalled_inode_(recalled_inode),
      feature_version_(context.feature_version) {}

std::optional<size_t> BranchValidator::Check(const RecordKey& key) {
  work_count_ = 1;
  if (key.kind == RecordKind::kEntry) CheckEntry(key);
  if (key.kind != RecordKind::kInode) return work_count_;
  const InodeChange change(volume_.map, branch_, key.inode);
  if (!change.IsChanged()) {
    if (feature_version_ >= kFeatureVersion6) CheckUnchangedFile(change.own.value);
    return work_count_;
  }
  if (change.own->IsDirectory()) {
    CheckDirectory(change);
  } else if (!CheckFile(change)) {
    return std::nullopt;
  }
  return work_count_;
}

void BranchValidator::CheckMappedFiles() {
  for (const InodeId inode : ListFilesWithDirtyPages(volume_, AddBranchTag(commit_.tag, InodeId()),
                                                     AddBranchTag(commit_.tag + 1, InodeId()))) {
    const Inode& file = volume_.map.Load<Inode>(inode).value;
    if (IsLinked(&file)) Report(CommitProblemKind::kOpenForWriting, file);
  }
}

void BranchValidator::ReportRevert() {
  Report(CommitProblemKind::kReverted, volume_.map.Load<Inode>(AddBranchTag(commit_.tag, branch_.root)).value);
}

void BranchValidator::CheckEntry(const RecordKey& key) {
  const EntryChange change(volume_.map, branch_, key);
  if (!change.IsChanged()) return;
  CheckLocation(key.inode, /*changes_entries=*/true);
  const InodeId directory = RemoveBranchTag(key.inode);
  const Entry* live = change.base == nullptr && volume_.map.FindInBase<Inode>(branch_, directory) == nullptr
                          ? nullptr
                          : volume_.map.Find<Entry>(Version(), directory, key.index);
  if (EntryChange::AreEqual(live, change.base)) return;
  Report(CommitProblemKind::kChanged,
         BuildAuditPath(volume_, key.inode, change.own ? change.own->name : change.base->name));
}

// CheckEntry has located every directory that is new, has been moved or has other entries.
void BranchValidator::CheckDirectory(const InodeChange& change) {
  if (change.base == nullptr) return;
  const Inode& live = change.LoadLive().value;
  const bool has_own_permissions = change.HasOwnPermissions();
  if (has_own_permissions || (change.IsMoved() && !change.IsRemoved())) CheckLocation(change.own->id());
  if (!IsLinked(&live)) return;
  // A move to another parent changes the directory's entry `..`.
  if (!change.IsRemoved() && RemoveBranchTag(change.own->parent) != change.base->parent) {
    CheckAccess(change.id, /*changes_entries=*/true);
  }
  if ((has_own_permissions || change.IsRemoved()) && !change.HasBasePermissions(live)) {
    Report(CommitProblemKind::kChanged, change.own.value);
  }
  // A removal of one of the base's entries on both sides is a conflict too.
  if (change.IsRemoved() && live.entry_count > change.base->entry_count) {
    Report(CommitProblemKind::kNotEmpty, change.own.value);
  }
}

bool BranchValidator::CheckFile(const InodeChange& change) {
  Cached<Inode>& own = change.own;
  if (!change.IsRemoved()) {
    // A ChunkRemoval covers chunks by their versions, which compaction may have raised in the live file.
    while (!own->removals.empty()) {
      if (work_count_ >= kRecordsPerCommitStep) return false;
      ExtentEditor editor(volume_, own.value);
      editor.AdvanceRemoval();
      volume_.SaveInode(own);
      work_count_ += 1 + editor.work_count();
    }
    if (own->attributes.write_lease_holder && RequestRecall(own->id())) return false;
  }
  if (change.base != nullptr) {
    const Inode& live = change.LoadLive().value;
    if (!IsLinked(&live) || live.attributes.content_version != change.base->attributes.content_version) {
      Report(CommitProblemKind::kChanged, own.value);
      return true;
    }
    const bool is_leased = live.attributes.write_lease_holder || FindLockDelegation(volume_, change.id);
    if (is_leased && RequestRecall(change.id)) return false;
    if (IsLocked(change)) Report(CommitProblemKind::kLocked, own.value);
    if (!change.IsRemoved()) {
      CheckLinkLocations(change);
      CheckLiveLinks(live);
      CheckOwnerQuota(change);
    }
  }
  CheckMarks(change);
  return true;
}

// The shard does not know by which name the branch has reached the file. One outside the root cannot have been used.
void BranchValidator::CheckLinkLocations(const InodeChange& change) {
  const Inode& own = change.own.value;
  std::vector<LinkName> links = ListLinkNames(volume_, own);
  if (feature_version_ < kFeatureVersion6) {
    links.clear();
    if (std::optional<LinkName> link = FindLinkName(volume_, own)) links.push_back(*std::move(link));
  } else if (!AreAllLinksRecorded(volume_, own)) {
    CheckChangedDirectories(own);
  }
  for (const LinkName& link : links) {
    if (IsBelowRoot(link.parent)) CheckLocation(link.parent);
  }
}

void BranchValidator::CheckChangedDirectories(const Inode& file) {
  if (std::exchange(has_checked_changed_directories_, true)) return;
  CheckLocation(AddBranchTag(commit_.tag, branch_.root));
  // Of each stamp, only the rows of the inodes that the base has. New files, however many, cost nothing.
  std::vector<StoredPair> rows;
  const Key end = volume_.MakeKey(VolumeTable::kCreations).GetPrefixEnd();
  for (Version stamp = branch_.base + 1; rows.size() < kMaxExaminedChangeCount; ++stamp, ++work_count_) {
    const std::vector<StoredPair> first =
        ListStored(volume_.store(), volume_.MakeKey(VolumeTable::kCreations, stamp), end, 1);
    if (first.empty()) break;
    stamp = Version(KeyReader::SkipVolumePrefix(first.front().key).ReadInteger());
    const auto make_key = [&](InodeId id) {
      return volume_.MakeKey(VolumeTable::kCreations, stamp, RecordKey{RecordKind::kInode, id});
    };
    std::ranges::move(ListStored(volume_.store(), make_key(InodeId()), make_key(branch_.last_base_inode + 1),
                                 kMaxExaminedChangeCount - rows.size()),
                      std::back_inserter(rows));
  }
  if (rows.size() == kMaxExaminedChangeCount) return Report(CommitProblemKind::kChanged, file);
  for (const StoredPair& row : rows) {
    const RecordKey key = ReadTrailingRecordKey(row.key);
    const Inode* base = volume_.map.FindInBase<Inode>(branch_, key.inode);
    if (base != nullptr && base->IsDirectory() && IsLinked(&volume_.map.Load<Inode>(key.inode).value) &&
        IsAtOrBelow(volume_.map, branch_.base, key.inode, branch_.root)) {
      CheckAccess(key.inode, /*changes_entries=*/false);
    }
  }
  work_count_ += rows.size();
}

// The branch's own names do not show that another has moved the file's directory out: it may have added one.
void BranchValidator::CheckLiveLinks(const Inode& live) {
  if (!GrantedTree(volume_, branch_.root).IsLinkedOutside(live.id())) return;
  const auto check_parent = [&](InodeId parent) {
    if (IsAtOrBelow(volume_.map, branch_.base, parent, branch_.root)) CheckLocation(AddBranchTag(commit_.tag, parent));
  };
  check_parent(live.parent);
  for (const LinkName& link : live.earlier_links) check_parent(link.parent);
}

// A mark without a row is inherited from the live file. That of an ended session has cut nothing short.
void BranchValidator::CheckUnchangedFile(const Inode& file) {
  const auto is_open = [&](SessionId writer) {
    return LoadSession(volume_, writer).exists() &&
           volume_.store().Get(volume_.MakeKey(VolumeTable::kUnfinishedFiles, file.id(), writer));
  };
  if (IsLinked(&file) && std::ranges::any_of(file.writers, is_open)) Report(CommitProblemKind::kOpenForWriting, file);
}

void BranchValidator::CheckMarks(const InodeChange& change) {
  const Inode& own = change.own.value;
  const Inode absent_inode;
  const Inode& live = change.base != nullptr ? change.LoadLive().value : absent_inode;
  const auto is_open = [&](const Inode& file) {
    return file.attributes.write_lease_holder ||
           std::ranges::any_of(file.writers, [&](SessionId writer) { return LoadSession(volume_, writer).exists(); });
  };
  if (is_open(live) || (!change.IsRemoved() && is_open(own))) return Report(CommitProblemKind::kOpenForWriting, own);
  // An inherited mark has no row, and counts only while the live file has a mark too.
  const bool is_unfinished = std::ranges::any_of(own.writers, [&](SessionId writer) {
    return !live.writers.empty() ||
           volume_.store().Get(volume_.MakeKey(VolumeTable::kUnfinishedFiles, own.id(), writer));
  });
  if (is_unfinished) Report(CommitProblemKind::kUnfinished, own);
}

// The bytes that the file has inherited are still charged to its former owner.
void BranchValidator::CheckOwnerQuota(const InodeChange& change) {
  const uint32_t user_id = change.own->attributes.user_id;
  const QuotaState& quotas = volume_.header.quotas;
  if (user_id == change.base->attributes.user_id || !quotas.HasUserQuotas() || change.own->uncharged_bytes == 0) return;
  const UserAccount& account = volume_.LoadUserAccount(user_id).value;
  const uint64_t quota_bytes = quotas.GetUserQuota(user_id, account);
  if (quota_bytes == 0) return;
  if (account.used_bytes + (commit_.transferred_bytes[user_id] += change.own->uncharged_bytes) > quota_bytes) {
    Report(CommitProblemKind::kQuotaExceeded, change.own.value);
  }
}

void BranchValidator::CheckLocation(InodeId directory, bool changes_entries) {
  if (std::exchange(last_located_directory_, directory) == directory) return;
  const auto report = [&](CommitProblemKind kind) { Report(kind, volume_.map.Load<Inode>(directory).value); };
  std::set<InodeId> descendants;
  for (InodeId id = RemoveBranchTag(directory);; ++work_count_) {
    const InodeChange change(volume_.map, branch_, AddBranchTag(commit_.tag, id));
    const bool is_created = change.own.exists() && change.base == nullptr;
    if (!is_created && (!IsLinked(&change.LoadLive().value) || FindHiddenRoot(volume_, id))) {
      return report(CommitProblemKind::kRemoved);
    }
    CheckAccess(id, changes_entries && descendants.empty());
    if (id == branch_.root) {
      for (; id != kRootInode && id; ++work_count_) {
        id = volume_.map.Load<Inode>(id)->parent;
        CheckAccess(id, /*changes_entries=*/false);
      }
      return;
    }
    if (id == kRootInode) return report(CommitProblemKind::kMovedOut);
    if (!descendants.insert(id).second) return report(CommitProblemKind::kCycle);
    id = change.GetMergedParent();
  }
}

void BranchValidator::CheckAccess(InodeId directory, bool changes_entries) {
  VolumeMap& map = volume_.map;
  const Inode* base = map.FindInBase<Inode>(branch_, directory);
  if (base == nullptr) return;
  const Inode& live = map.Load<Inode>(directory).value;
  const Attributes& before = base->attributes;
  const Attributes& after = live.attributes;
  const uint32_t restricted_bits = (before.mode & ~after.mode & ACCESSPERMS) | (after.mode & ~before.mode & S_ISVTX);
  if ((restricted_bits & (changes_entries ? kSearchBits | kWriteBits | S_ISVTX : kSearchBits)) != 0 ||
      before.user_id != after.user_id || before.group_id != after.group_id ||
      FindAccessAcl(map, branch_.base, *base) != FindAccessAcl(map, Version(), live)) {
    Report(CommitProblemKind::kChanged, live);
  }
  if (IsLinked(&live) && live.parent != base->parent) CheckNewAncestors(base->parent, live.parent);
}

// The shard does not know the groups of the branch's users. It knows only that they could search `former_parent`.
void BranchValidator::CheckNewAncestors(InodeId former_parent, InodeId parent) {
  VolumeMap& map = volume_.map;
  std::set<InodeId> former_ancestors{kRootInode};
  for (InodeId id = former_parent; former_ancestors.insert(id).second; ++work_count_) {
    if (const Inode* ancestor = map.FindInBase<Inode>(branch_, id)) id = ancestor->parent;
  }
  const Inode absent_inode;  // A damaged map may lack any record.
  const Inode* const found = map.FindInBase<Inode>(branch_, former_parent);
  const Inode& searched = found != nullptr ? *found : absent_inode;
  for (; parent && !former_ancestors.contains(parent); parent = map.Load<Inode>(parent)->parent, ++work_count_) {
    const Inode& ancestor = map.Load<Inode>(parent).value;
    const Attributes& attributes = ancestor.attributes;
    const std::string_view acl = FindAccessAcl(map, Version(), ancestor);
    const bool is_public = (attributes.mode & kSearchBits) == kSearchBits && acl.empty();
    const bool is_equivalent = (searched.attributes.mode & ~attributes.mode & kSearchBits) == 0 &&
                               attributes.user_id == searched.attributes.user_id &&
                               attributes.group_id == searched.attributes.group_id &&
                               acl == FindAccessAcl(map, branch_.base, searched);
    if (!is_public && !is_equivalent) Report(CommitProblemKind::kChanged, ancestor);
  }
}

bool BranchValidator::IsBelowRoot(InodeId directory) {
  if (directory == last_located_directory_) return true;
  for (; GetBranchTag(directory); directory = volume_.map.Load<Inode>(directory)->parent, ++work_count_) {
    if (RemoveBranchTag(directory) == branch_.root) return true;
  }
  return false;
}

bool BranchValidator::IsLocked(const InodeChange& change) {
  for (const auto& [session, locks] : LoadLocks(volume_, change.id).by_open_session) {
    for (const FileLock& lock : locks) {
      if (change.ConflictsWith(lock)) return true;
    }
  }
  return false;
}

bool BranchValidator::RequestRecall(InodeId inode) {
  // The recall of the live file follows that of the branch's, which must not be repeated then.
  if (inode == recalled_inode_ || RemoveBranchTag(inode) == recalled_inode_) return false;
  commit_.leased_inode = inode;
  return true;
}

void BranchValidator::Report(CommitProblemKind kind, const Inode& inode) {
  const LinkName link = FindLinkName(volume_, inode).value_or(LinkName{inode.parent, inode.name});
  Report(kind, BuildAuditPath(volume_, link.parent, link.name));
}

void BranchValidator::Report(CommitProblemKind kind, std::string path) {
  std::vector<CommitProblem>& problems = commit_.problems;
  CommitProblem problem{kind, std::move(path)};
  if (problems.size() < kMaxCommitProblems && std::ranges::count(problems, problem) == 0) {
    problems.push_back(std::move(problem));
  }
}

}  // namespace rowan::volume

#include "volume/operations/directory_accounts.h"

#include "volume/operations/inode_scan.h"
#include "volume/operations/link_names.h"
#include "volume/operations/unfinished_files.h"

namespace rowan::volume {
namespace {

constexpr uint64_t kMinusOne = kMaxInteger;
// Bounds the duration of a flush to a few milliseconds.
constexpr size_t kMaxPendingDifferenceCount = 4096;

// The record may be absent.
Cached<DirectoryAccount>& LoadDirectoryAccount(LiveVolume& volume, InodeId account) {
  return volume.map.cache().Load<DirectoryAccount>(volume.MakeKey(VolumeTable::kDirectoryAccounts, account));
}

Key MakeChildKey(const LiveVolume& volume, InodeId parent, InodeId child) {
  return volume.MakeKey(VolumeTable::kSubdirectories, parent, child);
}

void SetParent(LiveVolume& volume, InodeId id, DirectoryAccount& account, InodeId parent) {
  if (account.parent) volume.store().Delete(MakeChildKey(volume, account.parent, id));
  account.parent = parent;
  if (parent) volume.store().Put(MakeChildKey(volume, parent, id), {});
}

void CreateAccount(LiveVolume& volume, InodeId id, Cached<DirectoryAccount>& account, InodeId parent) {
  SetParent(volume, id, account.value, parent);
  account.stamp = volume.header.version;
}

// Calls `visit(id, account)` for the account `id` and those above it. An absent one is below the root's.
void VisitAccounts(LiveVolume& volume, InodeId id, auto visit) {
  while (id) {
    Cached<DirectoryAccount>& account = LoadDirectoryAccount(volume, id);
    const InodeId parent = account.exists() || id == kRootInode ? account->parent : kRootInode;
    visit(id, account);
    id = parent;
  }
}

// Null unless the account has its directory. Such an account and those above it stay in place until the next flush.
PendingDifference* FindOrAddPendingDifference(LiveVolume& volume, InodeId id) {
  PendingDifferences& differences = volume.pending_differences;
  if (const auto found = differences.find(id); found != differences.end()) return &found->second;
  if (!LoadDirectoryAccount(volume, id)->has_directory) return nullptr;
  if (differences.size() >= kMaxPendingDifferenceCount) FlushPendingDifferences(volume);
  PendingDifference difference;
  if (volume.header.quotas.directories.quota_count > 0) {
    VisitAccounts(volume, id, [&](InodeId visited, const Cached<DirectoryAccount>& account) {
      if (account->quota_bytes != 0) difference.quota_accounts.push_back(visited);
    });
  }
  return &(differences[id] = std::move(difference));
}

// Requires that no difference is pending. It creates and deletes records.
void AddToRecords(LiveVolume& volume, InodeId account, const DirectoryTotals& difference) {
  RecordCache& cache = volume.map.cache();
  VisitAccounts(volume, account, [&](InodeId id, Cached<DirectoryAccount>& record) {
    if (!record.exists()) CreateAccount(volume, id, record, id == kRootInode ? InodeId() : kRootInode);
    record->totals.AddMultiple(difference, 1);
    if (record->totals != DirectoryTotals()) return cache.MarkDirty(record);
    SetParent(volume, id, record.value, InodeId());
    cache.Delete(record);
  });
}

bool IsAtOrAbove(LiveVolume& volume, InodeId ancestor, InodeId id) {
  bool is_found = false;
  VisitAccounts(volume, id, [&](InodeId visited, const auto&) { is_found |= visited == ancestor; });
  return is_found;
}

// The hard links that a separate tree leaves behind have names in the volume, so the root's account takes them over.
InodeId GetParentAccountId(LiveVolume& volume, InodeId directory, const InodeCharge& charge) {
  if (directory == kRootInode || !charge.parent) return InodeId();
  const InodeId parent = GetAccountId(volume.header, charge.parent);
  if (charge.is_linked) return parent;
  return LoadDirectoryAccount(volume, parent)->parent ? parent : kRootInode;
}

// Moves the account of `directory` below that of its parent, or creates it there.
void AttachAccount(LiveVolume& volume, InodeId directory, const InodeCharge& charge) {
  std::set<InodeId>& cyclic_directories = volume.header.quotas.directories.cyclic_directories;
  cyclic_directories.erase(directory);
  Cached<DirectoryAccount>& account = LoadDirectoryAccount(volume, directory);
  InodeId parent = GetParentAccountId(volume, directory, charge);
  if (account.exists() && parent == account->parent) return;
  if (account.exists() ? IsAtOrAbove(volume, directory, parent) : parent == directory) {
    cyclic_directories.insert(directory);
    parent = kRootInode;
  }
  if (!account.exists()) return CreateAccount(volume, directory, account, parent);
  FlushPendingDifferences(volume);
  DirectoryTotals difference;
  difference.AddMultiple(account->totals, kMinusOne);
  const InodeId previous_parent = account->parent;
  SetParent(volume, directory, account.value, parent);
  volume.map.cache().MarkDirty(account);
  AddToRecords(volume, parent, account->totals);
  AddToRecords(volume, previous_parent, difference);
}

void SetAccountQuota(LiveVolume& volume, InodeId directory, uint64_t quota_bytes) {
  Cached<DirectoryAccount>& account = LoadDirectoryAccount(volume, directory);
  if (quota_bytes == account->quota_bytes) return;
  FlushPendingDifferences(volume);
  uint64_t& quota_count = volume.header.quotas.directories.quota_count;
  quota_count += quota_bytes != 0;
  quota_count -= std::exchange(account->quota_bytes, quota_bytes) != 0;
  volume.map.cache().MarkDirty(account);
}

void ApplyChargeDifference(LiveVolume& volume, InodeId id, const InodeCharge& previous, const InodeCharge& current) {
  const auto [previous_account, previous_totals] = GetOwnTotals(volume.header, id, previous);
  auto [account, totals] = GetOwnTotals(volume.header, id, current);
  const bool has_own_account = account == id && current.is_directory;
  if (has_own_account) {
    AttachAccount(volume, id, current);
    SetAccountQuota(volume, id, current.byte_count);
    Cached<DirectoryAccount>& record = LoadDirectoryAccount(volume, id);
    // A difference can be pending only below records that exist.
    if (!record->has_directory && record->parent && !LoadDirectoryAccount(volume, record->parent).exists()) {
      FlushPendingDifferences(volume);
      AddToRecords(volume, id, std::exchange(totals, {}));
    }
    record->has_directory = true;
    volume.map.cache().MarkDirty(record);
  } else if (previous_account == id && previous.is_directory) {
    volume.header.quotas.directories.cyclic_directories.erase(id);
    SetAccountQuota(volume, id, 0);
    FlushPendingDifferences(volume);
    LoadDirectoryAccount(volume, id)->has_directory = false;
  }
  if (account != previous_account) AddToDirectoryAccounts(volume, account, std::exchange(totals, {}));
  totals.AddMultiple(previous_totals, kMinusOne);
  AddToDirectoryAccounts(volume, previous_account, totals);
}

// Before feature version 5, a file kept its parent after the removal of that link.
void RepairParent(LiveVolume& volume, InodeId id) {
  const VolumeHeader& header = volume.header;
  if (GetBranchTag(id) || header.backup.visible_snapshot || header.backup.IsMirror() || volume.map.IsClaimed(id)) {
    return;
  }
  Cached<Inode>& file = volume.map.Load<Inode>(id);
  if (IsLinked(&file.value) && UseRemainingLink(volume, file.value)) volume.SaveInode(file);
}

// Allowances come first, because one that names an account would create it again.
void ClearNextRows(LiveVolume& volume, size_t max_count) {
  std::optional<std::string>& cursor = volume.header.quotas.directories.clearing_cursor;
  RecordCache& cache = volume.map.cache();
  constexpr std::array kTables{VolumeTable::kAllowances, VolumeTable::kDirectoryAccounts, VolumeTable::kSubdirectories};
  const auto* const table = std::ranges::find_if(
      kTables, [&](VolumeTable candidate) { return cursor->starts_with(volume.MakeKey(candidate).view()); });
  const std::vector<StoredPair> rows =
      ListStored(volume.store(), *cursor, volume.MakeKey(*table).GetPrefixEnd(), max_count);
  for (const StoredPair& row : rows) {
    KeyReader reader = KeyReader::SkipVolumePrefix(row.key);
    const uint64_t first_part = reader.ReadInteger();
    if (*table == VolumeTable::kAllowances) {
      const Key key = volume.MakeKey(*table, static_cast<uint32_t>(first_part), InodeId(reader.ReadInteger()));
      Cached<Allowance>& allowance = cache.Load<Allowance>(key);
      allowance->directory = InodeId();
      cache.Write(allowance);
    } else if (*table == VolumeTable::kDirectoryAccounts) {
      cache.Delete(LoadDirectoryAccount(volume, InodeId(first_part)));
    } else {
      volume.store().Delete(row.key);
    }
    cursor = row.key + '\0';
  }
  if (rows.size() == max_count) return;
  cursor = table + 1 == kTables.end() ? std::nullopt : std::optional<std::string>(volume.MakeKey(table[1]).view());
  if (*table != VolumeTable::kAllowances) return;
  // The listing of the accounts must not depend on what this replica has cached.
  FlushPendingDifferences(volume);
  cache.Flush();
}

// A clone inherits neither the source's list of unlinked inodes nor its removal queue.
bool IsUnreclaimed(LiveVolume& volume, const Inode& inode) {
  return (!IsLinked(&inode) || !inode.removals.empty()) && !GetBranchTag(inode.id()) &&
         volume.map.history().IsInherited(volume.map.Load<Inode>(inode.id()).stamp);
}

DirectoryUsage MakeUsage(LiveVolume& volume, const Inode& directory) {
  const DirectoryTotals& totals = LoadDirectoryAccount(volume, directory.id())->totals;
  const bool counts_itself = totals.directory_count > 0 && IsLinked(&directory);
  return {.directory = directory.id(),
          .name = directory.name,
          .allocated_bytes = totals.linked_bytes,
          .file_count = totals.file_count,
          .directory_count = totals.directory_count - counts_itself,
          .quota_bytes = directory.quota_bytes,
          .charged_bytes = totals.GetChargedBytes()};
}

// The directory whose account has the inode `id`.
InodeId GetOwnDirectory(LiveVolume& volume, InodeId id) {
  const Inode& inode = volume.map.Load<Inode>(id).value;
  return inode.IsDirectory() ? id : inode.parent;
}

}  // namespace

InodeId GetAccountId(const VolumeHeader& header, InodeId directory) {
  if (!GetBranchTag(directory)) return directory ? directory : kRootInode;
  const auto branch = header.map.branches.branches.find(GetBranchTag(directory));
  const InodeId live_directory = RemoveBranchTag(directory);
  if (!live_directory) return kRootInode;
  return branch != header.map.branches.branches.end() && branch->second.IsNew(live_directory) ? directory
                                                                                              : live_directory;
}

std::pair<InodeId, DirectoryTotals> GetOwnTotals(const VolumeHeader& header, InodeId id, const InodeCharge& charge) {
  if (!charge.exists) return {};
  // The inherited records of a branch have no row, so they must add nothing.
  const bool is_live = !GetBranchTag(id);
  const bool has_live_name = is_live && charge.is_linked;
  if (charge.is_directory) {
    if (GetAccountId(header, id) != id) return {};
    return {id, {.inode_count = 1, .directory_count = has_live_name}};
  }
  return {GetAccountId(header, charge.parent),
          {.inode_count = is_live,
           .file_count = has_live_name,
           .linked_bytes = has_live_name ? charge.byte_count : 0,
           .unlinked_bytes = has_live_name ? 0 : charge.byte_count}};
}

void AddToDirectoryAccounts(LiveVolume& volume, InodeId account, const DirectoryTotals& difference) {
  if (!account || difference == DirectoryTotals()) return;
  PendingDifference* const pending = FindOrAddPendingDifference(volume, account);
  if (pending == nullptr) {
    FlushPendingDifferences(volume);
    return AddToRecords(volume, account, difference);
  }
  pending->totals.AddMultiple(difference, 1);
  for (const InodeId id : pending->quota_accounts) {
    Cached<DirectoryAccount>& record = LoadDirectoryAccount(volume, id);
    record->totals.AddMultiple(difference, 1);
    volume.map.cache().MarkDirty(record);
  }
}

void FlushPendingDifferences(LiveVolume& volume) {
  if (volume.pending_differences.empty()) return;
  std::vector<std::pair<Cached<DirectoryAccount>*, const DirectoryTotals*>> additions;
  for (const auto& [id, pending] : volume.pending_differences) {
    if (pending.totals == DirectoryTotals()) continue;
    VisitAccounts(volume, id, [&, &totals = pending.totals](InodeId, Cached<DirectoryAccount>& record) {
      if (record->quota_bytes == 0) additions.emplace_back(&record, &totals);
    });
  }
  if (volume.store().HasMissed()) return;
  for (const auto& [record, totals] : additions) {
    record->value.totals.AddMultiple(*totals, 1);
    volume.map.cache().MarkDirty(*record);
  }
  volume.pending_differences.clear();
}

void LiveVolume::ChangeDirectoryCharge(Cached<Inode>& inode, const InodeCharge& charge) {
  const InodeCharge previous = std::exchange(inode.saved_charge, charge);
  if (!header.quotas.directories.IsCounted(inode->id())) return;
  ApplyChargeDifference(*this, inode->id(), previous, charge);
  if (inode->has_allowance && previous.parent != charge.parent) SetAllowance(inode.value, FindAllowance(inode.value));
}

// Once every parent is final, each of these accounts is its own tree's only link to the root, so any order works.
void ResolveDirectoryCycles(LiveVolume& volume) {
  for (const InodeId directory : std::set(volume.header.quotas.directories.cyclic_directories)) {
    AttachAccount(volume, directory, volume.map.Load<Inode>(directory).saved_charge);
  }
}

QuotaAccounts ListQuotaAccounts(LiveVolume& volume, InodeId directory) {
  QuotaAccounts accounts;
  if (volume.header.quotas.directories.quota_count == 0) return accounts;
  const InodeId first_id = GetAccountId(volume.header, directory);
  if (const auto found = volume.pending_differences.find(first_id); found != volume.pending_differences.end()) {
    for (const InodeId id : found->second.quota_accounts) accounts.push_back({id, &LoadDirectoryAccount(volume, id)});
    return accounts;
  }
  VisitAccounts(volume, first_id, [&](InodeId id, Cached<DirectoryAccount>& account) {
    if (account->quota_bytes != 0) accounts.push_back({id, &account});
  });
  return accounts;
}

std::vector<InodeId> ListSubdirectories(LiveVolume& volume, InodeId directory, InodeId first_child, size_t max_count) {
  std::vector<InodeId> children;
  for (const StoredPair& row : ListStored(volume.store(), MakeChildKey(volume, directory, first_child),
                                          MakeChildKey(volume, directory, kFirstBranchInode), max_count)) {
    KeyReader reader = KeyReader::SkipVolumePrefix(row.key);
    reader.ReadInteger();
    children.emplace_back(reader.ReadInteger());
  }
  return children;
}

Status RestartDirectoryCount(LiveVolume& volume) {
  // A removal finds subdirectories by the accounts.
  if (std::ranges::any_of(volume.header.map.tree_jobs.jobs, [](const auto& job) { return job.second.IsRunning(); })) {
    return MakeError(ErrorCode::kBusy, "the volume is removing or copying a tree");
  }
  if (volume.header.is_block) return {};
  FlushPendingDifferences(volume);
  volume.header.quotas.directories = {.is_recounting = true,
                                      .clearing_cursor = std::string(volume.MakeKey(VolumeTable::kAllowances))};
  return {};
}

void CountDirectoryInodes(LiveVolume& volume, size_t max_count, bool is_dry_run, bool finds_marks) {
  DirectoryState& state = volume.header.quotas.directories;
  if (state.clearing_cursor) return is_dry_run ? void() : ClearNextRows(volume, max_count);
  InodeId& cursor = state.first_uncounted_inode;
  std::vector<Inode> inodes;
  const InodeId next_inode = VisitNextInodes(volume, std::max(cursor, kRootInode), max_count,
                                             [&](const Inode& inode) { inodes.push_back(inode); });
  if (!is_dry_run) cursor = next_inode;
  if (state.IsComplete()) state.is_recounting = false;
  for (Inode& inode : inodes) {
    if (IsUnreclaimed(volume, inode) && !is_dry_run) volume.QueueRemovals(inode.id());
    if (is_dry_run) {
      TouchDirectoryAccounts(volume, inode.parent);
      if (inode.IsDirectory()) LoadDirectoryAccount(volume, inode.id());
      if (!inode.earlier_links.empty()) FindLinkName(volume, inode);
      continue;
    }
    ApplyChargeDifference(volume, inode.id(), {}, inode.GetCharge());
    if (inode.has_allowance) volume.SetAllowance(inode, volume.FindAllowance(inode));
    if (!inode.earlier_links.empty()) RepairParent(volume, inode.id());
    if (finds_marks) AddInheritedMark(volume, inode);
  }
  if (finds_marks && state.IsComplete()) FinishFileSearch(volume);
}

void TouchDirectoryAccounts(LiveVolume& volume, InodeId directory) {
  if (!volume.header.quotas.directories.first_uncounted_inode) return;
  const InodeId id = GetAccountId(volume.header, directory);
  if (volume.pending_differences.contains(id)) return;
  // Those above a cached account are used at least as often.
  const auto* cached = volume.map.cache().Peek<DirectoryAccount>(volume.MakeKey(VolumeTable::kDirectoryAccounts, id));
  if (cached == nullptr) VisitAccounts(volume, id, [](InodeId, const auto&) {});
}

Result<Answer> AnswerUsageQuery(LiveVolume& volume, const GetDirectoryUsageQuery& query) {
  const VolumeHeader& header = volume.header;
  if (GetBranchTag(query.directory)) {
    return MakeError(ErrorCode::kNotSupported, "the directories of a transaction have no totals");
  }
  ROWAN_RETURN_IF_ERROR(volume.GetVisibleReader().AnswerQuery(GetAttributesQuery{query.directory}));
  const auto find_visible = [&](InodeId id) {
    return volume.map.Find<Inode>(std::max(header.backup.visible_snapshot, volume.map.GetHidingSnapshot(id)), id);
  };
  const Inode* const directory = find_visible(query.directory);
  if (directory == nullptr) return MakeStaleInodeError(query.directory);
  ROWAN_RETURN_IF_ERROR(ValidateDirectory(*directory));
  FlushPendingDifferences(volume);
  DirectoryUsagePage page{.total = MakeUsage(volume, *directory),
                          .is_counting = NeedsDirectoryCount(header),
                          .has_staged_changes = header.backup.visible_snapshot || header.map.branches.merge_snapshot};
  const size_t max_count = std::min(query.max_child_count, GetDirectoryUsageQuery::kMaxChildCount);
  if (max_count == 0) return Answer(std::move(page));
  std::vector<InodeId> children = ListSubdirectories(volume, query.directory, query.first_child, max_count + 1);
  if (children.size() > max_count) {
    page.next_child = children.back();
    children.pop_back();
  }
  for (const InodeId id : children) {
    const Inode* const child = find_visible(id);
    if (IsLinked(child) && child->parent == query.directory) page.children.push_back(MakeUsage(volume, *child));
  }
  return Answer(std::move(page));
}

void ApplyDirectoryQuota(LiveVolume& volume, InodeId inode, VolumeUsage& usage) {
  if (volume.header.quotas.directories.quota_count == 0) return;
  const QuotaAccounts accounts = ListQuotaAccounts(volume, GetOwnDirectory(volume, inode));
  // From the outermost inwards.
  for (auto next = accounts.rbegin(); next != accounts.rend(); ++next) {
    const DirectoryAccount& account = next->record->value;
    if (usage.quota_bytes != 0) {
      const uint64_t room_bytes = usage.quota_bytes - std::min(usage.quota_bytes, usage.used_bytes);
      usage.outer_room_bytes = std::min(room_bytes, usage.outer_room_bytes.value_or(room_bytes));
    }
    usage.quota_bytes = account.quota_bytes;
    usage.used_bytes = account.totals.GetChargedBytes();
    usage.inode_count = account.totals.file_count + account.totals.directory_count;
  }
}

}  // namespace rowan::volume

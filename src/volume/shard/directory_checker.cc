#include "volume/shard/directory_checker.h"

#include "volume/branch/snapshot_trees.h"
#include "volume/map/map_balance.h"
#include "volume/operations/directory_accounts.h"

namespace rowan::volume {
namespace {

constexpr size_t kInodesPerPage = 2048;
constexpr uint64_t kMinusOne = kMaxInteger;

template <typename T>
T DecodeStamped(WriteBehindStore& store, std::string_view value) {
  return DecodeStored<T>(store, SplitStamp(store, value).payload);
}

}  // namespace

DirectoryChecker::DirectoryChecker(WriteBehindStore& store, VolumeId volume)
    : store_(store),
      volume_(volume),
      header_(LoadStored<VolumeHeader>(store, MakeVolumeKey(volume, VolumeTable::kHeader)).value_or(VolumeHeader())) {}

void DirectoryChecker::AddRecord(std::string_view key, std::string_view value) {
  KeyReader reader(key);
  reader.ReadByte(), reader.ReadInteger();
  const auto table = static_cast<VolumeTable>(reader.ReadByte());
  if (table == VolumeTable::kDirectoryAccounts) {
    const InodeId id(reader.ReadInteger());
    const auto account = DecodeStamped<DirectoryAccount>(store_, value);
    AddTotals(id, account.totals, 1);
    AddTotals(account.parent, account.totals, kMinusOne);
    if (account.parent) balance_ += ComputeWeight(Key(account.parent, id));
    quota_count_ += account.quota_bytes != 0;
  } else if (table == VolumeTable::kSubdirectories) {
    const InodeId parent(reader.ReadInteger());
    balance_ -= ComputeWeight(Key(parent, reader.ReadInteger()));
  } else if (table == VolumeTable::kAllowances) {
    const auto allowance = DecodeStamped<Allowance>(store_, value);
    AddTotals(allowance.directory,
              {.reserved_bytes = allowance.GetReservedBytes(), .retained_bytes = allowance.GetRetainedBytes()},
              kMinusOne);
  } else if (table == VolumeTable::kBranchRecords && ReadTrailingRecordKey(key).kind == RecordKind::kInode &&
             SplitStamp(store_, value).stamp != kTombstoneStamp) {
    AddInode(DecodeStamped<Inode>(store_, value));
  }
}

bool DirectoryChecker::AddNextInodes() {
  const RecordKey end{RecordKind::kInode, header_.quotas.directories.first_uncounted_inode};
  if (cursor_ >= end) return false;
  const RecordPage page = history_.List(cursor_, end, Version(), kInodesPerPage);
  for (const Record& record : page.records) AddInode(DecodeStored<Inode>(store_, record.payload));
  cursor_ = page.next_key.value_or(end);
  return true;
}

bool DirectoryChecker::AreTotalsCorrect() const {
  if (header_.quotas.directories.clearing_cursor) return true;  // They are about to be counted again.
  return balance_ == 0 && !has_wrong_account_ && quota_count_ == header_.quotas.directories.quota_count;
}

void DirectoryChecker::AddInode(const Inode& inode) {
  const InodeId id = inode.id();
  if (!header_.quotas.directories.IsCounted(id)) return;
  const auto [account_id, totals] = GetOwnTotals(header_, id, inode.GetCharge());
  AddTotals(account_id, totals, kMinusOne);
  has_wrong_account_ |= HasStaleParent(inode);
  if (account_id != id || !inode.IsDirectory() || !IsLinked(&inode)) return;
  const std::optional<std::string> value = store_.Get(MakeVolumeKey(volume_, VolumeTable::kDirectoryAccounts, id));
  const DirectoryAccount account = value ? DecodeStamped<DirectoryAccount>(store_, *value) : DirectoryAccount();
  const bool may_be_cyclic = header_.backup.visible_snapshot || header_.map.branches.merge_snapshot;
  const InodeId parent = may_be_cyclic && header_.quotas.directories.cyclic_directories.contains(id) ? kRootInode
                         : id == kRootInode || !inode.parent                                         ? InodeId()
                                                             : GetAccountId(header_, inode.parent);
  has_wrong_account_ |= account.parent != parent || account.quota_bytes != inode.quota_bytes || !account.has_directory;
}

bool DirectoryChecker::HasStaleParent(const Inode& file) {
  if (file.earlier_links.empty() || GetBranchTag(file.id()) || header_.backup.visible_snapshot ||
      header_.backup.IsMirror() || header_.map.branches.claiming_branch) {
    return false;
  }
  const auto leads_to_file = [&](const LinkName& link) {
    const auto entry = ReadRecord<Entry>(history_, Version(), link.parent, ComputeCookie(link.parent, link.name));
    return entry && entry->inode == file.id();
  };
  return !leads_to_file({file.parent, file.name}) && std::ranges::any_of(file.earlier_links, leads_to_file);
}

void DirectoryChecker::AddTotals(InodeId account, const DirectoryTotals& totals, uint64_t factor) {
  if (!account) return;
  uint64_t index = 0;
  for (const uint64_t value : {totals.inode_count, totals.file_count, totals.directory_count, totals.linked_bytes,
                               totals.unlinked_bytes, totals.reserved_bytes, totals.retained_bytes}) {
    ++index;
    if (value != 0) balance_ += factor * value * ComputeWeight(Key(VolumeTable::kDirectoryAccounts, account, index));
  }
}

}  // namespace rowan::volume

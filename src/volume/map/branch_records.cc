// The methods of VolumeMap for the records of branches (branch_state.h).
#include <algorithm>

#include "volume/map/volume_map.h"

namespace rowan::volume {
namespace {

template <typename T>
void AdaptToBranch(BranchTag /*tag*/, const Branch& /*branch*/, T& /*record*/) {}

void AdaptToBranch(BranchTag tag, const Branch& /*branch*/, Entry& entry) {
  entry.inode = AddBranchTag(tag, entry.inode);
}

void AdaptToBranch(BranchTag tag, const Branch& branch, Inode& inode) {
  // Above its root, a branch's paths continue in the live volume.
  if (inode.id() != branch.root && inode.id() != kRootInode) inode.parent = AddBranchTag(tag, inode.parent);
  for (LinkName& link : inode.earlier_links) link.parent = AddBranchTag(tag, link.parent);
  inode.attributes.inode = AddBranchTag(tag, inode.id());
  // The leases, the allowance and the charge stay with the live inode.
  inode.attributes.write_lease_holder = SessionId();
  inode.write_lease = {};
  inode.broken_leases.clear();
  inode.has_allowance = false;
  inode.uncharged_bytes = inode.attributes.allocated_bytes;
  // A mark without a row. It tells the commit whether the file has been written again from its start.
  if (!inode.writers.empty()) inode.writers = {SessionId()};
}

RecordKey RemoveTag(const RecordKey& key) { return {key.kind, RemoveBranchTag(key.inode), key.index}; }

}  // namespace

Branch* VolumeMap::FindOpenBranch(BranchTag tag) {
  const auto found = branches_.branches.find(tag);
  return found != branches_.branches.end() && !found->second.has_ended ? &found->second : nullptr;
}

template <typename T>
const T* VolumeMap::FindInBase(const Branch& branch, InodeId inode, uint64_t index) {
  if (branch.IsNew(inode)) return nullptr;
  const T* record = Find<T>(branch.base, inode, index);
  if constexpr (std::is_same_v<T, Inode>) return IsLinked(record) ? record : nullptr;
  return record;
}

template <typename T>
Cached<T>& VolumeMap::LoadStoredBranchRecord(const Branch& branch, InodeId inode, uint64_t index) {
  const Key key = MakeBranchKey(branch, {T::kKind, inode, index});
  return cache_.Load<T>(key, [&]() -> std::optional<std::string> {
    if (std::optional<std::string> value = store().Get(key)) {
      return SplitStamp(store(), *value).stamp == kTombstoneStamp ? std::nullopt : std::move(value);
    }
    const T* base = branch.has_ended ? nullptr : FindInBase<T>(branch, RemoveBranchTag(inode), index);
    if (base == nullptr) return std::nullopt;
    T inherited = *base;
    AdaptToBranch(GetBranchTag(inode), branch, inherited);
    return EncodeToString(kInheritedStamp) + EncodeToString(inherited);
  });
}

template <typename T>
Cached<T>& VolumeMap::LoadBranchRecord(InodeId inode, uint64_t index, bool is_absent) {
  const auto read_nothing = [] { return std::optional<std::string>(); };
  const Branch* branch = FindOpenBranch(GetBranchTag(inode));
  if (branch == nullptr) return cache_.Load<T>(MakeVolumeKey(volume(), VolumeTable::kAbsent, T::kKind), read_nothing);
  return is_absent ? cache_.Load<T>(MakeBranchKey(*branch, {T::kKind, inode, index}), read_nothing)
                   : LoadStoredBranchRecord<T>(*branch, inode, index);
}

template <typename T>
void VolumeMap::SaveBranchRecord(Cached<T>& record, bool is_deleted) {
  const RecordKey key = GetRecordKey(record);
  Branch& branch = branches_.branches.at(GetBranchTag(key.inode));
  if (is_deleted) {
    cache_.Delete(record);
    if (FindInBase<T>(branch, RemoveBranchTag(key.inode), key.index) == nullptr) return;
    store().Put(record.key, EncodeToString(kTombstoneStamp));
  } else if (std::exchange(record.stamp, kBranchStamp) == kBranchStamp && kIsWrittenBack<T>) {
    return cache_.MarkDirty(record);
  } else {
    cache_.Write(record);
  }
  ++branch.write_count;
}

std::vector<RecordKey> VolumeMap::ListStoredBranchKeys(const Branch& branch, const RecordKey& begin,
                                                       const RecordKey& end, size_t max_count) {
  std::vector<RecordKey> keys;
  store().Scan(MakeBranchKey(branch, begin), MakeBranchKey(branch, end), [&](std::string_view key, std::string_view) {
    keys.push_back(ReadTrailingRecordKey(key));
    return keys.size() < max_count;
  });
  return keys;
}

RecordPage VolumeMap::ListBranchRecords(const RecordKey& begin, const RecordKey& end, size_t max_count) {
  RecordPage page;
  const BranchTag tag = GetBranchTag(begin.inode);
  const Branch* branch = FindOpenBranch(tag);
  if (branch == nullptr) return page;
  std::map<RecordKey, std::optional<std::string>> payloads;
  const auto add_stored_record = [&](std::string_view stored_key, std::string_view value) {
    const RecordKey key = ReadTrailingRecordKey(stored_key);
    if (payloads.size() >= max_count) {
      page.next_key = key;
      return false;
    }
    const StampedValue stamped = SplitStamp(store(), value);
    payloads[key] = stamped.stamp == kTombstoneStamp ? std::nullopt : std::optional<std::string>(stamped.payload);
    return true;
  };
  store().Scan(MakeBranchKey(*branch, begin), MakeBranchKey(*branch, end), add_stored_record);

  if (!branch->IsNew(RemoveBranchTag(begin.inode))) {
    RecordPage base = history_.List(RemoveTag(begin), RemoveTag(page.next_key.value_or(end)), branch->base, max_count);
    if (base.next_key) page.next_key = {begin.kind, begin.inode, base.next_key->index};
    for (Record& record : base.records) {
      if (begin.kind == RecordKind::kEntry) {
        auto entry = DecodeStored<Entry>(store(), record.payload);
        AdaptToBranch(tag, *branch, entry);
        record.payload = EncodeToString(entry);
      }
      payloads.try_emplace({begin.kind, begin.inode, record.key.index}, std::move(record.payload));
    }
  }
  for (auto& [key, payload] : payloads) {
    if (payload && key < page.next_key.value_or(end)) page.records.push_back({key, *std::move(payload)});
  }
  return page;
}

bool VolumeMap::IsClaimed(InodeId inode) {
  return branches_.claiming_branch && !GetBranchTag(inode) &&
         Load<Inode>(AddBranchTag(branches_.claiming_branch, inode)).stamp == kBranchStamp;
}

const Inode& VolumeMap::GetVisibleInode(InodeId inode) {
  static const Inode absent_inode;
  const Inode* found = Find<Inode>(GetHidingSnapshot(inode), inode);
  return found != nullptr ? *found : absent_inode;
}

#define ROWAN_INSTANTIATE_BRANCH_METHODS(T)                                                   \
  template const T* VolumeMap::FindInBase<T>(const Branch&, InodeId, uint64_t);               \
  template Cached<T>& VolumeMap::LoadStoredBranchRecord<T>(const Branch&, InodeId, uint64_t); \
  template Cached<T>& VolumeMap::LoadBranchRecord<T>(InodeId, uint64_t, bool);                \
  template void VolumeMap::SaveBranchRecord<T>(Cached<T>&, bool)

ROWAN_INSTANTIATE_BRANCH_METHODS(Chunk);
ROWAN_INSTANTIATE_BRANCH_METHODS(Entry);
ROWAN_INSTANTIATE_BRANCH_METHODS(Inode);
ROWAN_INSTANTIATE_BRANCH_METHODS(UnfinishedList);
ROWAN_INSTANTIATE_BRANCH_METHODS(Usage);
ROWAN_INSTANTIATE_BRANCH_METHODS(Xattrs);

}  // namespace rowan::volume

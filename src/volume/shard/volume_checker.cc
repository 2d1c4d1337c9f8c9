#include "volume/shard/volume_checker.h"

#include "rpc/schema/snapshot_names.h"
#include "volume/branch/snapshot_trees.h"
#include "volume/map/map_balance.h"
#include "volume/operations/snapshots.h"

namespace rowan::volume {
namespace {

constexpr uint64_t kMaxBucketCount = 64 * 1024;
constexpr size_t kMaxNamedFiles = 1000;
constexpr size_t kMaxPathBytes = 4096;

// The snapshots from `begin` until `end`, without one that a promotion keeps only as the base of a failback.
std::vector<Version> ListReadableSnapshots(WriteBehindStore& store, const RecordHistory& history,
                                           const VolumeHeader& header, Version begin, Version end) {
  std::vector<Version> snapshots = history.ListSnapshotsIn(begin, end);
  const std::string key =
      std::string(MakeVolumeKey(history.volume(), VolumeTable::kSnapshotNames)).append(kPromotionSnapshotName);
  if (const std::optional<NamedSnapshot> base = LoadStored<NamedSnapshot>(store, key)) {
    std::erase_if(snapshots, [&](Version snapshot) {
      return snapshot == base->version && header.map.history.snapshots.at(snapshot) == 1;
    });
  }
  return snapshots;
}

// Names the snapshots in which a replaced version of `inode` lacks its data. Empty if there is none.
std::string DescribeSnapshotsWithoutData(WriteBehindStore& store, const RecordHistory& history,
                                         const VolumeHeader& header, InodeId inode) {
  constexpr size_t kMaxDescriptionBytes = 200;
  std::string description;
  const Key prefix = MakeVolumeKey(history.volume(), VolumeTable::kHistory, RecordKey{RecordKind::kInode, inode});
  ScanPrefix(store, prefix, [&](std::string_view key, std::string_view stamped_value) {
    KeyReader reader = KeyReader::SkipVolumePrefix(key);
    reader.ReadRecordKey();
    const StampedValue value = SplitStamp(store, stamped_value);
    const auto record = DecodeStored<Inode>(store, value.payload);
    if (!record.lacks_data || !IsLinked(&record)) return true;
    for (const Version snapshot :
         ListReadableSnapshots(store, history, header, value.stamp, Version(reader.ReadInteger()))) {
      if (description.size() >= kMaxDescriptionBytes) return false;
      description +=
          fmt::format("{} {}", description.empty() ? ", in the snapshots and releases of version" : ",", snapshot);
    }
    return true;
  });
  return description;
}

}  // namespace

VolumeChecker::VolumeChecker(WriteBehindStore& store, VolumeId volume)
    : store_(store),
      volume_(volume),
      has_header_(store.Get(MakeVolumeKey(volume, VolumeTable::kHeader)).has_value()),
      header_(LoadStored<VolumeHeader>(store, MakeVolumeKey(volume, VolumeTable::kHeader)).value_or(VolumeHeader())),
      buckets_(std::min(header_.last_inode.value() + 1, kMaxBucketCount)) {
  uint64_t sum = 0;
  for (const auto& [snapshot, reference_count] : header_.map.history.snapshots) {
    weight_sums_[snapshot] = std::exchange(sum, sum + ComputeWeight(Key(snapshot)));
  }
  weight_sums_[Version(kMaxInteger)] = sum;
  if (HasWholeLiveRecords()) inode_count_balance_.live = SumTerms(InodeId(), header_.usage);
}

uint64_t VolumeChecker::SumWeightsBefore(Version snapshot) const { return weight_sums_.lower_bound(snapshot)->second; }

void VolumeChecker::AddRecord(std::string_view key, std::string_view value) {
  KeyReader reader(key);
  reader.ReadByte(), reader.ReadInteger();
  const auto table = static_cast<VolumeTable>(reader.ReadByte());
  ++record_counts_[table];
  if (table == VolumeTable::kLive) {
    AddVersion(reader.ReadRecordKey(), Version(), value);
  } else if (table == VolumeTable::kHistory) {
    const RecordKey record_key = reader.ReadRecordKey();
    const Version end_stamp(reader.ReadInteger());
    history_index_balance_ += ComputeWeight(Key(end_stamp, record_key));
    AddVersion(record_key, end_stamp, value);
  } else if (table == VolumeTable::kReplacements) {
    const Version end_stamp(reader.ReadInteger());
    history_index_balance_ -= ComputeWeight(Key(end_stamp, reader.ReadRecordKey()));
  } else if (table == VolumeTable::kBranchRecords || table == VolumeTable::kOverrides) {
    const StampedValue stamped = SplitStamp(store_, value);
    if (const Version composite(reader.ReadInteger());
        table == VolumeTable::kOverrides && !is_naming_files_ && history_.HasSnapshot(composite)) {
      composite_balances_[composite] +=
          ComputeBalanceChange(history_, history_.GetLayer(composite).snapshot, ReadTrailingRecordKey(key),
                               stamped.stamp == kTombstoneStamp ? std::nullopt : std::optional(stamped.payload));
    }
    if (ReadTrailingRecordKey(key).kind != RecordKind::kChunk || stamped.stamp == kTombstoneStamp) return;
    for (const ChunkExtent& extent : DecodeStored<Chunk>(store_, stamped.payload).extents) {
      AddReference(extent.GetSource(history_.lineage()).object, extent.length);
    }
  } else if (table == VolumeTable::kForwards) {
    const auto target = DecodeStored<ObjectRange>(store_, value);
    AddReference(target.object, target.length);
  } else if (table == VolumeTable::kObjects) {
    const auto record = DecodeStored<ObjectRecord>(store_, SplitStamp(store_, value).payload);
    AddReference(reader.ReadObjectId(volume_), -record.referenced_bytes);
  }
}

void VolumeChecker::AddVersion(const RecordKey& key, Version end_stamp, std::string_view stamped_value) {
  const StampedValue value = SplitStamp(store_, stamped_value);
  // The live Usage is in the header.
  uint64_t live_weight = !end_stamp && HasWholeLiveRecords() && key.kind != RecordKind::kUsage ? 1 : 0;
  uint64_t weight = SumWeightsBefore(end_stamp ? end_stamp : Version(kMaxInteger)) - SumWeightsBefore(value.stamp);
  // The inherited records balance among themselves, which the source's check verifies. So only their loss counts.
  if (history_.HasInheritedLayers() && history_.IsInherited(value.stamp)) {
    live_weight = end_stamp && HasWholeLiveRecords() ? -1 : 0;
    weight -= SumWeightsBefore(Version(kMaxInteger));
  }
  const auto add_record = [&]<typename T>(std::type_identity<T>) {
    if (key.kind != T::kKind) return;
    T record = DecodeStored<T>(store_, value.payload);
    VisitTerms(key.inode, record,
               [&](InodeId inode, uint64_t term) { AddTerm(inode, {live_weight * term, weight * term}); });
    if constexpr (std::is_same_v<T, Inode>) {
      if (record.lacks_data && IsLinked(&record) && files_with_lost_data_.size() < kMaxNamedFiles &&
          (!end_stamp || !ListReadableSnapshots(store_, history_, header_, value.stamp, end_stamp).empty())) {
        files_with_lost_data_.insert(key.inode);
      }
    }
    if constexpr (std::is_same_v<T, Entry>) {
      if (damaged_buckets_.contains(record.inode.value() % buckets_.size())) {
        directories_by_entry_target_.emplace(record.inode, key.inode);
      }
    }
    if constexpr (std::is_same_v<T, Chunk>) AddChunk(key, end_stamp, std::move(record));
  };
  add_record(std::type_identity<Chunk>());
  add_record(std::type_identity<Entry>());
  add_record(std::type_identity<Inode>());
  add_record(std::type_identity<Usage>());
  add_record(std::type_identity<Xattrs>());
}

void VolumeChecker::AddTerm(InodeId inode, const Balance& term) {
  const size_t index = inode.value() % buckets_.size();
  if (is_naming_files_ && (!inode || !damaged_buckets_.contains(index))) return;
  Balance& balance = is_naming_files_ ? inode_balances_[inode] : inode ? buckets_[index] : inode_count_balance_;
  balance.live += term.live;
  balance.snapshots += term.snapshots;
}

void VolumeChecker::AddChunk(const RecordKey& key, Version end_stamp, Chunk chunk) {
  if (is_naming_files_) {
    for (const ChunkExtent& extent : chunk.extents) {
      if (reference_balance_ == 0 || files_with_unknown_objects_.size() >= kMaxNamedFiles) return;
      const ObjectId object = extent.GetSource(history_.lineage()).object;
      if (!store_.Get(MakeVolumeKey(object.volume, VolumeTable::kObjects, object))) {
        files_with_unknown_objects_.insert(key.inode);
      }
    }
    return;
  }
  FinishPreviousVersion(end_stamp && previous_version_ && previous_version_->key == key ? &chunk : nullptr);
  for (const ChunkExtent& extent : chunk.extents) {
    AddReference(extent.GetSource(history_.lineage()).object, extent.length);
  }
  if (end_stamp && history_.SharesReferences(end_stamp)) previous_version_ = {.key = key, .chunk = std::move(chunk)};
}

void VolumeChecker::FinishPreviousVersion(const Chunk* next) {
  const std::optional<ChunkVersion> version = std::exchange(previous_version_, std::nullopt);
  if (!version) return;
  Chunk live;
  if (next == nullptr) {
    const std::optional<std::string> value = store_.Get(MakeVolumeKey(volume_, VolumeTable::kLive, version->key));
    if (value) live = DecodeStored<Chunk>(store_, SplitStamp(store_, *value).payload);
    next = &live;
  }
  for (const ChunkExtent& extent : version->chunk.extents) {
    AddReference(extent.GetSource(history_.lineage()).object, -uint64_t{next->CountSharedBytes(extent)});
  }
}

void VolumeChecker::AddReference(const ObjectId& object, uint64_t byte_count) {
  if (!is_naming_files_ && object.volume == volume_) reference_balance_ += ComputeWeight(Key(object)) * byte_count;
}

uint64_t VolumeChecker::CountDefects() {
  FinishPreviousVersion(nullptr);
  is_naming_files_ = true;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    if (!buckets_[index].IsZero()) damaged_buckets_.insert(index);
  }
  uint64_t count = damaged_buckets_.size();
  for (const bool is_correct :
       {has_header_, inode_count_balance_.IsZero(), reference_balance_ == 0, history_index_balance_ == 0,
        record_counts_[VolumeTable::kSessions] == header_.session_count,
        record_counts_[VolumeTable::kSnapshotNames] == header_.snapshot_name_count,
        record_counts_[VolumeTable::kDeletedSnapshots] == header_.deleted_snapshot_count,
        record_counts_[VolumeTable::kUnlinkedInodes] == header_.unlinked_inode_count}) {
    count += is_correct ? 0 : 1;
  }
  return count;
}

std::string VolumeChecker::FindPath(InodeId inode) {
  std::string path;
  while (inode != kRootInode) {
    const RecordKey key{RecordKind::kInode, inode};
    std::optional<std::string> value = history_.Read(key, Version());
    if (!value) {
      const Key prefix = MakeVolumeKey(volume_, VolumeTable::kHistory, key);
      for (StoredPair& pair : ListStored(store_, prefix, prefix.GetPrefixEnd(), 1)) value = std::move(pair.value);
    }
    if (!value || path.size() > kMaxPathBytes) return fmt::format("(inode {}){}", inode, path);
    const auto record = DecodeStored<Inode>(store_, SplitStamp(store_, *value).payload);
    path.insert(0, "/" + record.name);
    inode = record.parent;
  }
  return path.empty() ? "/" : path;
}

std::vector<InodeId> VolumeChecker::ListIncompleteInodes() {
  std::set<InodeId> inodes;
  for (const auto& [inode, balance] : inode_balances_) {
    if (!balance.IsZero()) inodes.insert(inode);
  }
  for (const auto& [target, directory] : directories_by_entry_target_) {
    if (!inode_balances_[target].IsZero() && !history_.Read({RecordKind::kInode, target}, Version())) {
      inodes.insert(directory);
    }
  }
  return {inodes.begin(), inodes.end()};
}

std::vector<std::string> VolumeChecker::ListDamagedFiles() {
  std::vector<std::string> files;
  for (const auto& [inode, balance] : inode_balances_) {
    if (balance.IsZero() || files.size() >= kMaxNamedFiles) continue;
    files.push_back(
        fmt::format("{:?} lacks map records{}", FindPath(inode), balance.live == 0 ? " in a snapshot" : ""));
  }
  for (const auto& [composite, balance] : composite_balances_) {
    if (balance == 0) continue;
    files.push_back(
        fmt::format("the partial release with snapshot {} has an inconsistent map; run `rowan release cancel` if it is "
                    "being staged, "
                    "and publish the whole volume",
                    composite));
  }
  for (const InodeId inode : files_with_unknown_objects_) {
    files.push_back(fmt::format("{:?}, or a snapshot of it, has data that the map does not count", FindPath(inode)));
  }
  for (const InodeId inode : files_with_lost_data_) {
    files.push_back(fmt::format("{:?} lacks data that the mirror's source had lost{}", FindPath(inode),
                                DescribeSnapshotsWithoutData(store_, history_, header_, inode)));
  }
  return files;
}

}  // namespace rowan::volume

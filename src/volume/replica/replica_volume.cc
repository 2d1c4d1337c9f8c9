#include "volume/replica/replica_volume.h"

#include "volume/map/difference.h"
#include "volume/map/map_balance.h"

namespace rowan::volume {
namespace {

template <size_t Index = 0>
Result<DecodedChange> DecodeChange(const RecordChange& change) {
  if constexpr (Index == std::variant_size_v<AnyRecord>) {
    return MakeError(ErrorCode::kInvalidArgument, "difference has a record with the invalid key {:?}",
                     change.key.substr(0, 2 * RecordKey::kEncodedSize));
  } else {
    using T = std::variant_alternative_t<Index, AnyRecord>;
    const RecordKey key = KeyReader(change.key).ReadRecordKey();
    if (key.kind != T::kKind || change.key.size() != RecordKey::kEncodedSize) return DecodeChange<Index + 1>(change);
    Result<T> record = change.value ? Decode<T>(*change.value) : T();
    if (record.ok()) return DecodedChange{key, *std::move(record), !change.value};
    return MakeError(ErrorCode::kInvalidArgument, "difference has an undecodable record of inode {}", key.inode);
  }
}

}  // namespace

Result<std::vector<DecodedChange>> DecodeChanges(const DifferencePage& page) {
  std::vector<DecodedChange> changes;
  changes.reserve(page.changes.size());
  for (const RecordChange& change : page.changes) {
    ROWAN_ASSIGN_OR_RETURN(changes.emplace_back(), DecodeChange(change));
  }
  return changes;
}

uint64_t ApplyChange(VolumeMap& map, DecodedChange& change) {
  uint64_t balance = 0;
  std::visit(
      [&]<typename T>(T& value) {
        Cached<T>& record = map.Load<T>(change.key.inode, change.key.index);
        if (record.exists()) balance -= SumTerms(change.key.inode, record.value);
        if (!change.is_deletion) balance += SumTerms(change.key.inode, value);
        std::optional<std::string> history_copy = map.CopyIfCovered(record);
        if constexpr (std::is_same_v<T, Chunk>) map.chunk_history().CountReplacement(record, value);
        record.value = std::move(value);
        change.is_deletion ? map.Delete(record, std::move(history_copy)) : map.Save(record, std::move(history_copy));
      },
      change.record);
  map.cache().Trim();
  return balance;
}

std::optional<Version> ReplicaVolume::FindLocalSnapshot(Version snapshot) const {
  if (!snapshot) return Version();
  const auto found = header.local_snapshots.find(snapshot);
  return found != header.local_snapshots.end() ? std::optional(found->second) : std::nullopt;
}

std::pair<Version, Version> ReplicaVolume::FindLastSnapshot() const {
  std::pair<Version, Version> last;
  for (const auto& snapshot : header.local_snapshots) {
    if (snapshot.second > last.second) last = snapshot;
  }
  return last;
}

Version ReplicaVolume::SnapshotLiveRecords() {
  const Version snapshot = map.history().stamp();
  map.CreateSnapshot(snapshot);
  return snapshot;
}

void ReplicaVolume::AdvanceRewind(Version target, size_t page_record_count) {
  if (!header.rewind || header.rewind->target != target) {
    CancelRewind();
    if (target) map.history().AddSnapshotReference(target);
    header.rewind = {SnapshotLiveRecords(), target};
    header.live_snapshot.reset();
  }
  Result<DifferencePage> page =
      ReadDifferencePage(map.history(), header.rewind->source, target, header.rewind->cursor, page_record_count);
  Result<std::vector<DecodedChange>> changes = page.ok() ? DecodeChanges(*page) : page.status();
  if (!changes.ok()) return map.store().SetError({ErrorCode::kCorrupt, changes.status().message});
  for (DecodedChange& change : *changes) ApplyChange(map, change);
  header.rewind->cursor = page->next_cursor;
  if (!page->next_cursor.empty()) return;
  CancelRewind();
  if (!target || map.history().HasSnapshot(target)) header.live_snapshot = target;
}

void ReplicaVolume::CancelRewind() {
  if (!header.rewind) return;
  map.history().RemoveSnapshotReference(header.rewind->source);
  map.history().RemoveSnapshotReference(header.rewind->target);
  header.rewind.reset();
}

}  // namespace rowan::volume

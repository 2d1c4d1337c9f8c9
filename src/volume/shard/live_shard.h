// The state of one shard that stays in memory, and its set of volumes. The parts of ShardState share it.
#pragma once

#include "volume/map/map_options.h"
#include "volume/map/record_prefetcher.h"
#include "volume/operations/quotas.h"
#include "volume/shard/compaction_scanner.h"
#include "volume/shard/object_lifecycle.h"
#include "volume/shard/periodic_scanner.h"
#include "volume/shard/volume_exporter.h"

namespace rowan::volume {

struct ShardHeader {
  using Format = StoredRecordFormat;
  LifecycleState lifecycle;
  uint64_t session_counter = 0;
  // The deleted volumes that still have records, each with the key at which their deletion continues.
  std::map<VolumeId, std::string> deletion_cursors;
  // Where ReclaimRecords last stopped, so that one volume's backlog does not starve the others.
  VolumeId last_reclaimed_volume;
  std::set<VolumeId> frozen_volumes;
  RequestHistory<std::string> requests;  // Each outcome is an encoded Result.

  static constexpr size_t kBaseFieldCount = 6;
  // The frozen volumes between MigrationStep::kPrepare and kCommit. Feature version 4.
  std::set<VolumeId> prepared_volumes;
};

struct LiveShard {
  // Loads the shard `id` from `shard_store`, which may be empty.
  LiveShard(GroupId id, WriteBehindStore& shard_store, const MapOptions& map_options);

  // Returns kStale for a volume that was deleted on this shard, and kVolumeMoved for any other that it does not serve.
  Result<LiveVolume*> FindVolume(VolumeId id);
  // As FindVolume, for a caller that may change the volume's header.
  Result<LiveVolume*> FindVolumeForUpdate(VolumeId id);
  // Returns the next volume in turn that has records to reclaim, or null.
  LiveVolume* FindReclaimableVolume();

  VolumeHeader ReadVolumeHeader(VolumeId id);
  LiveVolume& LoadVolume(VolumeId id);
  // Requires that the store has all records of the volume `id`.
  LiveVolume& StartServing(VolumeId id);
  // Returns false if the volume `id` is not served here. Afterwards the store has all of its records.
  bool StopServing(VolumeId id);
  // After BeginRecordDeletion, each DeleteVolumeRecords deletes a bounded number of the records of the volume `id`. The
  // last one removes it from ShardHeader::deletion_cursors.
  void BeginRecordDeletion(VolumeId id) { header.deletion_cursors[id] = Key(Table::kVolumeData, id).view(); }
  void DeleteVolumeRecords(VolumeId id, size_t max_count = kReclamationBudget);
  // Writes the dirty records and headers to the store.
  void FlushCaches();
  void FlushVolumeHeaders();

  const GroupId group;
  WriteBehindStore& store;
  const MapOptions options;
  RecordCache cache;
  RecordPrefetcher prefetcher{cache};
  ShardHeader header;
  bool is_header_dirty = false;
  ObjectLifecycle lifecycle;
  LiveVolumes volumes;
  // These belong to this process, and are not replicated.
  CompactionScanner background_scanner;
  CompactionScanner urgent_scanner;
  PeriodicScanner periodic_scanner{options.page_record_count};
  std::optional<VolumeExporter> exporter;
  RecentAllowanceScans allowance_scans;
};

}  // namespace rowan::volume

#include "volume/shard/shard_migrations.h"

#include "volume/shard/live_shard.h"

namespace rowan::volume {
namespace {

// Kept for ever, so that a delayed page cannot activate an old copy.
struct Arrival {
  using Format = StoredRecordFormat;
  MoveAttempt attempt;
  uint64_t next_page_number = 0;
  bool is_activated = false;
};

}  // namespace

bool ShardMigrations::IsMovePending(VolumeId id, LogIndex move_id) {
  const auto found = shard_.volumes.find(id);
  if (found != shard_.volumes.end()) return found->second.header.last_move_id < move_id;
  return shard_.header.frozen_volumes.contains(id) && shard_.ReadVolumeHeader(id).last_move_id < move_id;
}

bool ShardMigrations::IsPrepared(VolumeId id) { return shard_.header.prepared_volumes.contains(id); }

bool ShardMigrations::CanResumeExport(VolumeId id, LogIndex move_id) {
  return shard_.exporter && shard_.exporter->volume() == id && shard_.exporter->CanResume(move_id);
}

VolumeExporter& ShardMigrations::GetExporter(VolumeId id) {
  return shard_.exporter && shard_.exporter->volume() == id ? *shard_.exporter
                                                            : shard_.exporter.emplace(shard_.store, id);
}

void ShardMigrations::BeginExport(VolumeId id) { GetExporter(id).BeginReading(); }

void ShardMigrations::EndExport() {
  if (shard_.exporter) shard_.exporter->EndReading();
}

ExportPage ShardMigrations::ReadExportPage() {
  ROWAN_CHECK(shard_.exporter.has_value());
  if (!shard_.exporter->is_scanning() && shard_.exporter->GetBacklogCount() == 0) shard_.FlushCaches();
  return {shard_.exporter->ReadPage(shard_.options.page_record_count), shard_.exporter->is_scanning(),
          shard_.exporter->GetBacklogCount(), shard_.exporter->GetProgress()};
}

Empty ShardMigrations::Execute(const AdvanceMigration& command) {
  const VolumeId id = command.volume;
  if (command.step == MigrationStep::kRecordProgress) {
    shard_.FlushCaches();
    GetExporter(id).RecordProgress(command.move_id, command.cursor);
    return {};
  }
  const bool ends_progress = command.step == MigrationStep::kResetProgress || command.step == MigrationStep::kCancel ||
                             command.step == MigrationStep::kFinish;
  if (ends_progress && shard_.exporter && shard_.exporter->volume() == id) shard_.exporter.reset();
  if (command.step == MigrationStep::kResetProgress) return {};
  if (command.step == MigrationStep::kCancel) {
    Execute(AdvanceMigration{id, MigrationStep::kThaw});
    if (const auto found = shard_.volumes.find(id); found != shard_.volumes.end()) {
      found->second.header.last_move_id = std::max(found->second.header.last_move_id, command.move_id);
      found->second.is_header_dirty = true;
    }
    return {};
  }
  shard_.header.prepared_volumes.erase(id);
  if (command.step == MigrationStep::kCommit) return {};
  if (command.step == MigrationStep::kFreeze || command.step == MigrationStep::kPrepare) {
    if (!shard_.StopServing(id)) return {};
    if (command.step == MigrationStep::kPrepare) shard_.header.prepared_volumes.insert(id);
    shard_.header.frozen_volumes.insert(id);
    shard_.store.Put(Key(Table::kMovedVolumes, id), {});
  } else if (shard_.header.frozen_volumes.erase(id) > 0) {
    command.step == MigrationStep::kThaw ? static_cast<void>(shard_.StartServing(id)) : shard_.BeginRecordDeletion(id);
  }
  return {};
}

Result<ArrivalState> ShardMigrations::Execute(const ReceiveVolumeCommand& command) {
  const VolumeId id = command.volume;
  const Key key(Table::kArrivals, id);
  Arrival arrival = LoadStored<Arrival>(shard_.store, key).value_or(Arrival());
  if (arrival.is_activated && command.attempt.move_id <= arrival.attempt.move_id) return ArrivalState::kActivated;
  if (shard_.volumes.contains(id) || shard_.header.frozen_volumes.contains(id) || command.attempt < arrival.attempt) {
    return MakeError(ErrorCode::kConflict, "move {} of volume {} is superseded", command.attempt.move_id, id);
  }
  if (command.attempt > arrival.attempt) {
    if (!command.keeps_records || command.attempt.move_id != arrival.attempt.move_id) shard_.BeginRecordDeletion(id);
    arrival = {command.attempt};
  }
  if (shard_.header.deletion_cursors.contains(id)) shard_.DeleteVolumeRecords(id);
  const bool is_clearing = shard_.header.deletion_cursors.contains(id);
  if (!is_clearing && command.page_number == arrival.next_page_number) {
    ROWAN_RETURN_IF_ERROR(ApplyArrivingPage(command));
    ++arrival.next_page_number;
    arrival.is_activated = command.is_last;
  }
  shard_.store.Put(key, EncodeToString(arrival));
  return arrival.is_activated ? ArrivalState::kActivated
         : is_clearing        ? ArrivalState::kClearing
                              : ArrivalState::kReceiving;
}

Status ShardMigrations::ApplyArrivingPage(const ReceiveVolumeCommand& command) {
  const Key prefix(Table::kVolumeData, command.volume);
  for (const auto& [key, value] : command.changes) {
    if (!key.starts_with(prefix.view())) {
      return MakeError(ErrorCode::kInvalidArgument, "a record is of another volume");
    }
    value ? shard_.store.Put(key, *value) : shard_.store.Delete(key);
  }
  if (!command.is_last) return {};
  LiveVolume& volume = shard_.StartServing(command.volume);
  // If the volume has been here before, the cache has its old records, and a delayed commit of a generation from that
  // time could name an object that the other shard has since found dead (I13).
  if (std::exchange(volume.header.last_move_id, command.attempt.move_id)) {
    shard_.cache.Clear();
    for (const auto& [node, generation] : std::map(shard_.header.lifecycle.generations)) shard_.lifecycle.Detach(node);
  }
  volume.is_header_dirty = true;
  return {};
}

}  // namespace rowan::volume

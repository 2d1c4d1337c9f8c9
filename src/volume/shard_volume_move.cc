// The state changes of a volume's departure from one shard and its arrival on another (rpc/schema/volume_move.h).
#include "volume/stored_shard_state.h"

namespace rowan::volume {
namespace {

// Kept for ever, so that a delayed page cannot activate an old copy.
struct Arrival {
  MoveAttempt attempt;
  uint64_t next_page_number = 0;
  bool is_activated = false;
};

}  // namespace

bool StoredShardState::IsMovePending(VolumeId id, LogIndex move_id) {
  const auto found = volumes_.find(id);
  if (found != volumes_.end()) return found->second.header.last_move_id < move_id;
  return header_.frozen_volumes.contains(id) && ReadVolumeHeader(id).last_move_id < move_id;
}

ExportPage StoredShardState::ReadExportPage() {
  ROWAN_CHECK(exporter_.has_value());
  if (!exporter_->is_scanning() && exporter_->GetBacklogCount() == 0) FlushCaches();
  return {exporter_->ReadPage(options_.page_record_count), exporter_->is_scanning(), exporter_->GetBacklogCount()};
}

Empty StoredShardState::Execute(const ChangeDeparture& command) {
  const VolumeId id = command.volume;
  if (command.step == DepartureStep::kFreeze) {
    if (!StopServing(id)) return {};
    header_.frozen_volumes.insert(id);
    store_.Put(Key(Table::kMovedVolumes, id), {});
  } else if (header_.frozen_volumes.erase(id) > 0) {
    command.step == DepartureStep::kThaw ? static_cast<void>(StartServing(id)) : BeginRecordDeletion(id);
  }
  return {};
}

Result<ArrivalState> StoredShardState::Execute(const ReceiveVolumeRequest& request) {
  const VolumeId id = request.volume;
  const Key key(Table::kArrivals, id);
  Arrival arrival = LoadStored<Arrival>(store_, key).value_or(Arrival());
  if (arrival.is_activated && request.attempt.move_id <= arrival.attempt.move_id) return ArrivalState::kActivated;
  if (volumes_.contains(id) || header_.frozen_volumes.contains(id) || request.attempt < arrival.attempt) {
    return MakeError(ErrorCode::kConflict, "move {} of volume {} is superseded", request.attempt.move_id, id);
  }
  if (request.attempt > arrival.attempt) {
    arrival = {request.attempt};
    BeginRecordDeletion(id);
  }
  if (header_.deletion_cursors.contains(id)) DeleteVolumeRecords(id);
  const bool is_clearing = header_.deletion_cursors.contains(id);
  if (!is_clearing && request.page_number == arrival.next_page_number) {
    ROWAN_RETURN_IF_ERROR(ApplyArrivingPage(request));
    ++arrival.next_page_number;
    arrival.is_activated = request.is_last;
  }
  store_.Put(key, EncodeToString(arrival));
  return arrival.is_activated ? ArrivalState::kActivated
         : is_clearing        ? ArrivalState::kClearing
                              : ArrivalState::kReceiving;
}

Status StoredShardState::ApplyArrivingPage(const ReceiveVolumeRequest& request) {
  const Key prefix(Table::kVolumeData, request.volume);
  for (const auto& [key, value] : request.changes) {
    if (!key.starts_with(prefix.view())) {
      return MakeError(ErrorCode::kInvalidArgument, "a record is of another volume");
    }
    value ? store_.Put(key, *value) : store_.Delete(key);
  }
  if (!request.is_last) return {};
  LiveVolume& volume = StartServing(request.volume);
  // If the volume has been here before, the cache has its old records, and a delayed commit of a generation from that
  // time could name an object that the other shard has since found dead (I13).
  if (std::exchange(volume.header.last_move_id, request.attempt.move_id)) {
    cache_.Clear();
    for (const auto& [node, generation] : std::map(header_.lifecycle.generations)) lifecycle_.Detach(node);
  }
  volume.is_header_dirty = true;
  return {};
}

}  // namespace rowan::volume

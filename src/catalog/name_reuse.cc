#include "catalog/name_reuse.h"

namespace rowan {
namespace {

// Each earlier deletion of that name was recorded when the name was reused.
const VolumeRecord* FindLastDeleted(const CatalogState& state, const std::string& name, bool includes_purging) {
  const VolumeRecord* last = nullptr;
  for (const auto& [id, record] : state.volumes) {
    const bool is_deleted =
        record.phase == VolumePhase::kDeleted || (includes_purging && record.phase == VolumePhase::kPurging);
    if (is_deleted && record.info.name == name && record.deletion_index > (last ? last->deletion_index : LogIndex())) {
      last = &record;
    }
  }
  return last;
}

RecordVolumeDeletionRequest MakeRequest(const VolumeRecord& record) {
  return {record.info.group, record.info.id, record.deletion_index};
}

}  // namespace

std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state, const std::string& name) {
  const VolumeRecord* previous = FindLastDeleted(state, name, /*includes_purging=*/true);
  if (previous == nullptr || !state.topology.HasFeatureVersion(kFeatureVersion4)) return {};
  return {MakeRequest(*previous)};
}

std::vector<RecordVolumeDeletionRequest> ListDeletionsToRecord(const CatalogState& state,
                                                               const RestoreVolumeRequest& request) {
  const VolumeRecord* restored = FindLastDeleted(state, request.name, /*includes_purging=*/false);
  if (restored == nullptr || !state.topology.HasFeatureVersion(kFeatureVersion4)) return {};
  const std::string& name = request.new_name.empty() ? request.name : request.new_name;
  std::vector<RecordVolumeDeletionRequest> requests = ListDeletionsToRecord(state, name);
  std::erase_if(requests, [&](const auto& deletion) { return deletion.volume == restored->info.id; });
  if (name != request.name) requests.push_back(MakeRequest(*restored));
  return requests;
}

}  // namespace rowan

#include "meta/checks/object_states.h"

#include "payload/storage_classes.h"
#include "volume/backup/lost_ranges.h"

namespace rowan {
namespace {

// A restored cluster finds objects in its bucket whose generations it has not issued. It will never commit one of them,
// because from feature version 6 on a generation that is issued again has other sequences (commit/generation_state.h).
void MarkDiscardedObjects(ShardState& state, const std::vector<ObjectId>& objects,
                          const std::vector<size_t>& bucket_indexes, std::vector<ObjectState>& states) {
  if (bucket_indexes.empty()) return;
  const std::map<Generation, uint64_t> attachments = state.garbage().GetSealPoint().watermarks;
  for (const size_t index : bucket_indexes) {
    if (states[index] == ObjectState::kUndecided && !attachments.contains(objects[index].generation) &&
        state.queries().GetVolumeSummary(objects[index].volume).ok()) {
      states[index] = ObjectState::kDead;
    }
  }
}

}  // namespace

Task<Result<std::vector<ObjectState>>> FindObjectStates(Shard& shard, std::vector<ObjectId> objects) {
  std::vector<size_t> bucket_indexes;
  for (size_t index = 0; index < objects.size() && shard.GetFeatureVersion() >= kFeatureVersion6; ++index) {
    if (IsBucketGroup(shard.topology(), objects[index].placement.group())) bucket_indexes.push_back(index);
  }
  const auto read_states = [&](ShardState& state) -> Result<std::vector<ObjectState>> {
    std::vector<ObjectState> states = state.garbage().GetObjectStates(objects);
    MarkDiscardedObjects(state, objects, bucket_indexes, states);
    return states;
  };
  ROWAN_CO_ASSIGN_OR_RETURN(std::vector<ObjectState> states, co_await shard.RunFreshQuery(read_states));
  std::map<VolumeId, std::vector<size_t>> placeholder_indexes;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (objects[index].generation == volume::kLostObjectGeneration && states[index] == ObjectState::kReferenced) {
      placeholder_indexes[objects[index].volume].push_back(index);
    }
  }
  for (auto& [id, indexes] : placeholder_indexes) {
    // Other requests run between the pages, while each confirms the leadership.
    for (std::optional<size_t> cursor = 0; cursor && !indexes.empty();) {
      const auto read_page = [&](ShardState& state) -> Result<volume::PlaceholderPage> {
        return state.garbage().ListReplacedPlaceholders(id, *cursor);
      };
      ROWAN_CO_ASSIGN_OR_RETURN(const volume::PlaceholderPage page, co_await shard.RunFreshQuery(read_page));
      std::erase_if(indexes, [&](size_t index) {
        if (page.placeholders.contains(objects[index])) states[index] = ObjectState::kUndecided;
        return states[index] == ObjectState::kUndecided;
      });
      cursor = page.next_range_index;
    }
  }
  co_return states;
}

}  // namespace rowan

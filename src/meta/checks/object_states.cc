#include "meta/checks/object_states.h"

#include "volume/backup/lost_ranges.h"

namespace rowan {

Task<Result<std::vector<ObjectState>>> FindObjectStates(Shard& shard, std::vector<ObjectId> objects) {
  const auto read_states = [&](ShardState& state) -> Result<std::vector<ObjectState>> {
    return state.garbage().GetObjectStates(objects);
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

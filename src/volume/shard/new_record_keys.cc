#include "volume/shard/new_record_keys.h"

#include "volume/map/keys.h"
#include "volume/map/map_records.h"

namespace rowan::volume {

void AppendNewRecordKeys(const ShardCommand& command, std::vector<std::string>& keys) {
  const auto* commit = std::get_if<CommitCommand>(&command.operation);
  if (commit == nullptr) return;
  ObjectId last_object;
  for (const Mutation& mutation : commit->mutations) {
    if (const auto* create = std::get_if<CreateInode>(&mutation.operation)) {
      const RecordKey entry{Entry::kKind, create->directory, ComputeCookie(create->directory, create->name)};
      keys.emplace_back(MakeVolumeKey(mutation.volume, VolumeTable::kLive, entry).view());
    } else if (const auto* write = std::get_if<WriteData>(&mutation.operation)) {
      const ObjectId& object = write->payload.range.object;
      if (std::exchange(last_object, object) == object) continue;
      keys.emplace_back(MakeVolumeKey(object.volume, VolumeTable::kObjects, object).view());
    }
  }
}

}  // namespace rowan::volume

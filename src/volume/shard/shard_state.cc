#include "volume/shard/shard_state.h"

#include "volume/shard/live_shard.h"
#include "volume/shard/shard_execution.h"

namespace rowan {
namespace {

constexpr size_t kRecordsPerPartialFlush = 128;

}  // namespace

std::unique_ptr<ShardState> ShardState::Create(GroupId group, WriteBehindStore& store, ShardStateOptions options) {
  return std::make_unique<ShardState>(std::make_unique<volume::LiveShard>(group, store, options));
}

ShardState::ShardState(std::unique_ptr<volume::LiveShard> shard) : shard_(std::move(shard)) {}

ShardState::~ShardState() = default;

std::any ShardState::Apply(const ShardCommand& command) { return volume::ApplyCommand(*shard_, command); }

void ShardState::FlushCaches() { shard_->FlushCaches(); }

bool ShardState::FlushCachesPartly() { return shard_->cache.Flush(kRecordsPerPartialFlush); }

}  // namespace rowan

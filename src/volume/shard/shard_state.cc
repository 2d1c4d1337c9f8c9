#include "volume/shard/shard_state.h"

#include "volume/shard/live_shard.h"
#include "volume/shard/shard_execution.h"

namespace rowan {
namespace {

constexpr size_t kRecordsPerPartialFlush = 1024;

}  // namespace

std::unique_ptr<ShardState> ShardState::Create(GroupId group, WriteBehindStore& store, ShardStateOptions options) {
  return std::make_unique<ShardState>(std::make_unique<volume::LiveShard>(group, store, options));
}

ShardState::ShardState(std::unique_ptr<volume::LiveShard> shard) : shard_(std::move(shard)) {}

ShardState::~ShardState() = default;

std::any ShardState::Apply(const ShardCommand& command) {
  std::any result = ApplyWithoutPublishing(command);
  Publish();
  return result;
}

std::any ShardState::ApplyWithoutPublishing(const ShardCommand& command) {
  return volume::ApplyCommand(*shard_, command);
}

void ShardState::Publish() {
  if (!shard_->store.HasReplicas()) return;
  FlushReplicatedRecords();
  shard_->store.Publish();
}

void ShardState::FlushReplicatedRecords() {
  shard_->cache.FlushUrgent(ShardReplica::IsReplicated);
  shard_->FlushVolumeHeaders();
}

std::unique_ptr<ShardReplica> ShardState::CreateReplica(size_t cache_bytes) {
  FlushReplicatedRecords();
  MapOptions options = shard_->options;
  options.cache_bytes = cache_bytes;
  return std::make_unique<ShardReplica>(shard_->group, shard_->store.CreateReplica(), options);
}

void ShardState::RecordStreamedSlices(std::span<const StreamedSlice> slices) {
  for (const StreamedSlice& slice : slices) {
    const auto found = shard_->volumes.find(slice.volume);
    if (found != shard_->volumes.end()) {
      found->second.compaction_hints.streamed_slices.Add(slice.inode, slice.chunk_index);
    }
  }
}

void ShardState::FlushCaches() { shard_->FlushCaches(); }

bool ShardState::FlushCachesPartly() { return shard_->cache.FlushPartly(kRecordsPerPartialFlush); }

}  // namespace rowan

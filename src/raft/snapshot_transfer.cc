#include "raft/snapshot_transfer.h"

namespace rowan {
namespace {

// Also bounds the number of small records in a chunk.
constexpr uint64_t kRecordOverheadBytes = 32;

}  // namespace

Task<Status> SendSnapshot(RpcClient& rpc_client, const RaftOptions& options, GroupId group, GroupMember receiver,
                          KeyValueIterator& records) {
  SnapshotChunkRequest chunk{group, receiver.node, rpc_client.runtime().GetRandom()};
  for (; !chunk.is_last; ++chunk.chunk_index) {
    chunk.records.clear();
    for (uint64_t bytes = 0; records.is_valid() && bytes < options.snapshot_chunk_bytes; records.Next()) {
      chunk.records.emplace_back(records.key(), records.value());
      bytes += records.key().size() + records.value().size() + kRecordOverheadBytes;
    }
    chunk.is_last = !records.is_valid();
    if (chunk.is_last) ROWAN_CO_RETURN_IF_ERROR(records.status());
    ROWAN_CO_RETURN_IF_ERROR(co_await rpc_client.Call(receiver.address, chunk, options.snapshot_chunk_timeout));
  }
  co_return Status();
}

Task<Status> SnapshotReceiver::AddChunk(SnapshotChunkRequest chunk) {
  if (chunk.chunk_index == 0) {
    ROWAN_CO_RETURN_IF_ERROR(co_await Abort());
    ROWAN_CO_ASSIGN_OR_RETURN(store_, co_await directory_.Create());
    transfer_id_ = chunk.transfer_id;
    next_chunk_index_ = 0;
    checkpoint_record_.clear();
  }
  if (!store_ || chunk.transfer_id != transfer_id_ || chunk.chunk_index != next_chunk_index_) {
    co_return MakeError(ErrorCode::kConflict, "chunk {} of snapshot transfer {} is not the expected one",
                        chunk.chunk_index, chunk.transfer_id);
  }
  std::vector<KeyValueUpdate> updates;
  updates.reserve(chunk.records.size());
  for (auto& [key, value] : chunk.records) {
    if (key == kCheckpointKey) {
      checkpoint_record_ = std::move(value);
    } else {
      updates.push_back({std::move(key), std::move(value)});
    }
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await store_->records->Write(std::move(updates)));
  ++next_chunk_index_;
  co_return Status();
}

Task<Status> SnapshotReceiver::Abort() {
  if (!store_) co_return Status();
  const uint64_t generation = TakeStore().generation;
  co_return co_await directory_.Remove(generation);
}

}  // namespace rowan

#include "raft/file_transfer.h"

#include <deque>

namespace rowan {
namespace {

// Lets the reading, the sending and the receiver's writing overlap.
constexpr size_t kMaxInFlightChunkCount = 8;
// The receiver of the last chunk also opens the store, and removes its old one.
constexpr int kLastChunkTimeoutFactor = 12;

Task<> SendChunk(RpcClient& rpc_client, Address address, SnapshotChunkRequest chunk, Duration timeout,
                 Future<Status> result) {
  result.Set((co_await rpc_client.Call(address, std::move(chunk), timeout)).status());
}

}  // namespace

Task<Result<LogIndex>> SendStoreFiles(RpcClient& rpc_client, const RaftOptions& options, KeyValueStore& store,
                                      Semaphore& store_mutex, const SnapshotTarget& target) {
  Semaphore::Permit permit = co_await store_mutex.Acquire();
  // After a checkpoint that has failed, the record may be newer than the files.
  ROWAN_CO_RETURN_IF_ERROR(co_await store.Sync());
  ROWAN_CO_ASSIGN_OR_RETURN(const std::optional<std::string> record, store.Get(kCheckpointKey));
  ROWAN_CO_ASSIGN_OR_RETURN(const LogBase checkpoint, DecodeCheckpoint(record.value_or("")));
  ROWAN_CO_ASSIGN_OR_RETURN(const std::unique_ptr<KeyValueExport> source, co_await store.ExportFiles());
  permit = {};

  Runtime& runtime = rpc_client.runtime();
  SnapshotChunkRequest chunk{target.group, target.receiver.node, runtime.GetRandom()};
  std::deque<Future<Status>> results;
  TaskGroup calls;
  for (size_t file_index = 0; file_index < source->files().size(); ++file_index) {
    const ExportedFile& file = source->files()[file_index];
    uint64_t offset = 0;
    do {
      const uint64_t length = std::min(file.size - offset, options.snapshot_chunk_bytes);
      ROWAN_CO_ASSIGN_OR_RETURN(Buffer data, co_await source->Read(file_index, offset, length));
      // The receiver can order the later chunks only once it has the first.
      for (; results.size() >= (chunk.chunk_index == 1 ? 1 : kMaxInFlightChunkCount); results.pop_front()) {
        ROWAN_CO_RETURN_IF_ERROR(co_await results.front().Take());
      }
      chunk.file_part = {file.name, offset, std::move(data), offset + length == file.size};
      chunk.is_store_redundant = target.is_store_redundant();
      calls.Spawn(SendChunk(rpc_client, target.receiver.address, chunk, options.snapshot_chunk_timeout,
                            results.emplace_back()));
      runtime.metrics().GetValue("raft_snapshot_file_bytes_total") += length;
      ++chunk.chunk_index;
      offset += length;
    } while (offset < file.size);
  }
  for (const Future<Status>& result : results) ROWAN_CO_RETURN_IF_ERROR(co_await result.Take());
  chunk.file_part.reset();
  chunk.records = {{std::string(kCheckpointKey), record}};
  chunk.is_last = true;
  ROWAN_CO_RETURN_IF_ERROR(co_await rpc_client.Call(target.receiver.address, chunk,
                                                    kLastChunkTimeoutFactor * options.snapshot_chunk_timeout));
  co_return checkpoint.position.index;
}

}  // namespace rowan

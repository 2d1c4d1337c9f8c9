// Copies a KeyValueStore to another member in chunks. A snapshot holds only committed state, so its receiver need not
// check the sender's term.
#pragma once

#include <optional>

#include "raft/raft_options.h"
#include "raft/state_store.h"
#include "rpc/rpc_client.h"

namespace rowan {

// Sends the rest of `records`. After an error, records.status() says whether the local store caused it.
Task<Status> SendSnapshot(RpcClient& rpc_client, const RaftOptions& options, GroupId group, GroupMember receiver,
                          KeyValueIterator& records);

// Calls must not overlap.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(StoreDirectory& directory) : directory_(directory) {}

  Task<Status> AddChunk(SnapshotChunkRequest chunk);
  // After the last chunk: the checkpoint of the received records.
  Result<LogBase> GetCheckpoint() const { return DecodeCheckpoint(checkpoint_record_); }
  // After the last chunk: the store, which is not yet marked complete.
  StateStore TakeStore() { return *std::exchange(store_, std::nullopt); }
  // Removes the store of an unfinished transfer.
  Task<Status> Abort();

 private:
  StoreDirectory& directory_;
  std::optional<StateStore> store_;
  uint64_t transfer_id_ = 0;
  uint64_t next_chunk_index_ = 0;
  std::string checkpoint_record_;
};

}  // namespace rowan

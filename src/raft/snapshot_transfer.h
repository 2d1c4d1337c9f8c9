// Copies a KeyValueStore to another member in chunks. A snapshot holds only committed state, so its receiver need not
// check the sender's term.
//
// Keys that change after they were sent are sent again, so a transfer ends at a recent checkpoint however long it
// takes, and the leader need not keep the log from its start.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "raft/raft_options.h"
#include "raft/state_store.h"
#include "rpc/rpc_client.h"
#include "runtime/store_decorator.h"
#include "runtime/synchronization.h"

namespace rowan {

class SnapshotSender;

struct SnapshotTarget {
  GroupId group;
  GroupMember receiver;
  std::function<bool()> is_store_redundant;  // Supplies that field of each chunk.
};

// The store as checkpoints see it: it tells the transfers in progress which keys each write has changed.
class ObservedStore final : public StoreDecorator {
 public:
  using StoreDecorator::StoreDecorator;

  Task<Status> Write(std::vector<KeyValueUpdate> updates) override;

 private:
  friend class SnapshotSender;

  std::vector<SnapshotSender*> senders_;
};

// One transfer. Apart from `changed_keys_`, the receiver's records below the cursor equal the store's.
class SnapshotSender {
 public:
  // Every write to `store` holds `store_mutex`.
  SnapshotSender(RpcClient& rpc_client, const RaftOptions& options, ObservedStore& store, Semaphore& store_mutex)
      : rpc_client_(rpc_client), options_(options), store_(store), store_mutex_(store_mutex) {}
  SnapshotSender(const SnapshotSender&) = delete;
  SnapshotSender& operator=(const SnapshotSender&) = delete;
  ~SnapshotSender() { std::erase(store_.senders_, this); }

  Task<Status> Send(const SnapshotTarget& target);
  // After an error: whether the local store caused it.
  const Status& store_status() const { return store_status_; }

 private:
  friend class ObservedStore;
  using Records = decltype(SnapshotChunkRequest::records);

  void MarkChanged(const std::string& key);
  // Both append about `max_bytes`.
  Status ReadChangedRecords(Records& records, uint64_t max_bytes);
  Task<Status> ReadNextRecords(Records& records, uint64_t max_bytes);
  // All records that are still changed, at one checkpoint.
  Task<Result<std::vector<Records>>> ReadFinalChunks();

  RpcClient& rpc_client_;
  const RaftOptions& options_;
  ObservedStore& store_;
  Semaphore& store_mutex_;
  // The first key that has not been read; absent once all have.
  std::optional<std::string> cursor_{std::in_place};
  std::set<std::string> changed_keys_;
  uint64_t changed_key_bytes_ = 0;
  Status store_status_;
};

// Calls must not overlap, except those of WaitForPredecessors.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(StoreDirectory& directory) : directory_(directory) {}

  // Parts of files are sent without waiting for responses, and a short one can overtake a long one.
  Task<> WaitForPredecessors(Runtime& runtime, const SnapshotChunkRequest& chunk, TimePoint deadline);
  Task<Status> AddChunk(SnapshotChunkRequest chunk);
  // After the last chunk: the checkpoint of the received records.
  Result<LogBase> GetCheckpoint() const { return DecodeCheckpoint(checkpoint_record_); }
  // After the last chunk: makes the store complete and durable.
  Task<Result<StateStore>> CompleteStore(LogBase checkpoint);
  // Removes the store of an unfinished transfer.
  Task<Status> Abort();

 private:
  Task<Status> AddFilePart(SnapshotFilePart part);

  StoreDirectory& directory_;
  // A transfer has either a store or files.
  std::optional<StateStore> store_;
  bool is_importing_ = false;
  std::unique_ptr<File> file_;  // Until its last part.
  uint64_t transfer_id_ = 0;
  uint64_t next_chunk_index_ = 0;
  std::string checkpoint_record_;
  WaitQueue advanced_;
};

}  // namespace rowan

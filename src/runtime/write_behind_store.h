// A KeyValueStore with synchronous writes: updates go to memory at once, and Checkpoint moves them to disk atomically.
//
// Reads do not return errors. A failed read yields "absent" and sets status(), which then stays set: the owner checks
// status() before it lets anything computed from reads leave the process, and Checkpoint refuses to write after it.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/key_value_store.h"

namespace rowan {

class ChangeFeed;

class WriteBehindStore {
 public:
  // Returns false to end the scan. It may read the store but not update it.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;
  using KeyFilter = absl::FunctionRef<bool(std::string_view key)>;

  explicit WriteBehindStore(KeyValueStore& backing_store);
  ~WriteBehindStore();

  std::optional<std::string> Get(std::string_view key);
  // Starts to move what Get(key) reads first into the CPU's cache.
  void Prefetch(std::string_view key) const;
  // Visits keys in [begin, end) in ascending order; an empty `end` is unbounded.
  void Scan(std::string_view begin, std::string_view end, const Visitor& visitor);
  void Put(std::string_view key, std::string_view value);
  void Delete(std::string_view key);

  // Calls `read`, and returns the reads for which it would have needed the disk. Those fail with kWouldBlock, which
  // voids what `read` computes, but which status() reports only until this function returns.
  std::vector<KeyValueRead> RunWithoutDisk(const std::function<void()>& read);
  // True while status() is kWouldBlock. A cache must then keep nothing that it reads.
  bool HasMissed() const;

  // Returns the present content as a store of its own, under the rules of KeyValueStore::CreateSnapshot. It copies no
  // update. This store must be neither a snapshot nor a replica.
  std::unique_ptr<WriteBehindStore> CreateSnapshot();
  // As KeyValueStore::RunWithWrites.
  Task<Status> RunOffLoop(std::function<Status()> work);

  // Publishes, and returns a store for another thread that follows this one. Either may be destroyed first. It may be
  // read only inside ReadReplica.
  std::unique_ptr<WriteBehindStore> CreateReplica();
  bool HasReplicas() const;
  // Makes the updates so far visible to the replicas, atomically. Checkpoint does so too. After an error of this store,
  // it ends the replicas instead.
  void Publish();
  // On a replica: advances to the source's last Publish, and calls `read`. `accept_update` gets each updated key, and
  // returns false for those that are never read here. Returns false, and calls neither, if the replica has ended.
  bool ReadReplica(KeyFilter accept_update, absl::FunctionRef<void()> read);

  // `observer`, which may be null, is called with the key of each later Put and Delete.
  void SetUpdateObserver(std::function<void(std::string_view key)> observer);

  const Status& status() const;
  // For an owner that finds a value undecodable.
  void SetError(Status error);

  // Bytes of the updates that no Checkpoint has taken.
  size_t GetDirtyBytes() const;
  // Writes the updates made before this call as one batch; later updates may continue meanwhile. It does not sync the
  // backing store. One Checkpoint runs at a time. After a failed write, the next Checkpoint includes its updates.
  Task<Status> Checkpoint();

 private:
  explicit WriteBehindStore(std::shared_ptr<ChangeFeed> feed);

  struct State;
  std::unique_ptr<State> state_;
  std::function<void(std::string_view key)> update_observer_;
};

}  // namespace rowan

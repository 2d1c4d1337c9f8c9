// A KeyValueStore with synchronous writes: updates go to memory at once, and Checkpoint moves them to disk atomically.
//
// Reads do not return errors. A failed read yields "absent" and sets status(), which then stays set: the owner checks
// status() before it lets anything computed from reads leave the process, and Checkpoint refuses to write after it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/key_value_store.h"

namespace rowan {

class WriteBehindStore {
 public:
  // Returns false to end the scan. It may read the store but not update it.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  explicit WriteBehindStore(KeyValueStore& backing_store);
  ~WriteBehindStore();

  std::optional<std::string> Get(std::string_view key);
  // Visits keys in [begin, end) in ascending order; an empty `end` is unbounded.
  void Scan(std::string_view begin, std::string_view end, const Visitor& visitor);
  void Put(std::string_view key, std::string value);
  void Delete(std::string_view key);

  // Calls `read`, and returns the reads for which it would have needed the disk. Those fail with kWouldBlock, which
  // voids what `read` computes, but which status() reports only until this function returns.
  std::vector<KeyValueRead> RunWithoutDisk(const std::function<void()>& read);
  // True while status() is kWouldBlock. A cache must then keep nothing that it reads.
  bool HasMissed() const;

  // Returns the present content as a store of its own, under the rules of KeyValueStore::CreateSnapshot. It copies the
  // updates since the last Checkpoint.
  std::unique_ptr<WriteBehindStore> CreateSnapshot();
  // As KeyValueStore::RunWithWrites.
  Task<Status> RunOffLoop(std::function<Status()> work);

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
  struct State;
  std::unique_ptr<State> state_;
  std::function<void(std::string_view key)> update_observer_;
};

}  // namespace rowan

// Carries the updates of a WriteBehindStore to one replica on another thread. It is the only mutable state that the
// two threads share.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <variant>
#include <vector>

#include "runtime/change_log/change_log.h"
#include "runtime/key_value_store.h"
#include "runtime/spin_mutex.h"

namespace rowan {

class ChangeFeed {
 public:
  // A checkpoint of all changes so far has begun.
  struct CheckpointStart {};
  // The checkpoint is complete. `backing_store` has exactly the changes before the last CheckpointStart.
  struct CheckpointEnd {
    std::unique_ptr<KeyValueStore> backing_store;
  };
  using Event = std::variant<ChangeRange, CheckpointStart, CheckpointEnd>;

  // The memory that a stalled reader may retain.
  static constexpr size_t kMaxBacklogBytes = 512 * kMiB;

  explicit ChangeFeed(std::unique_ptr<KeyValueStore> backing_store, size_t max_backlog_bytes = kMaxBacklogBytes)
      : max_backlog_bytes_(max_backlog_bytes), backing_store_(std::move(backing_store)) {}

  // The reader gets all events of one call at once. These never wait for it, and end the feed if its backlog is too
  // large.
  void Publish(const std::vector<ChangeRange>& ranges);
  void Publish(Event event);

  // Calls `read` with the events since the previous call, and with the backing store as of the last of them. Returns
  // false without calling it if the feed has ended.
  bool Read(absl::FunctionRef<void(const std::vector<Event>& events, KeyValueStore& backing_store)> read);

  // Either thread may call it. It ends the feed, waits for a Read in progress, and destroys all backing stores.
  void Close();
  // True once a Close has destroyed them.
  bool is_closed() const { return is_closed_; }

 private:
  const size_t max_backlog_bytes_;

  SpinMutex queue_mutex_;
  std::vector<Event> queue_;
  size_t backlog_bytes_ = 0;
  bool has_ended_ = false;

  std::mutex read_mutex_;  // It is locked before `queue_mutex_`.
  std::unique_ptr<KeyValueStore> backing_store_;
  std::vector<Event> read_events_;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace rowan

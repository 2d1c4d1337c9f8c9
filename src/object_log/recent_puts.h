// The large objects that a store has written in the last seconds, in the buffers in which they arrived.
//
// A frame is often read once, just after it was written. Serving that read from here needs no page cache, so the store
// can write all its fragments in one direct write per batch. Objects that are read later or never gain nothing from
// that, and still go through the page cache (journal/render-wave.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "base/buffer.h"
#include "rpc/schema/object.h"
#include "runtime/runtime.h"

namespace rowan {

class RecentPuts {
 public:
  static constexpr size_t kMaxTotalBytes = 64 * kMiB;
  static constexpr Duration kLifetime = 1s;

  explicit RecentPuts(Runtime& runtime) : runtime_(runtime) {}

  // `blocks` are all encoded blocks of `object`, verified and durable.
  void Insert(const ObjectId& object, Buffer blocks);
  // As ObjectLog::ReadBlocks; nullopt for an unknown object or an invalid range. It does not know of deletions.
  std::optional<Buffer> ReadBlocks(const ObjectId& object, uint32_t first_block, uint32_t block_count);
  // Whether most recent objects were read while they were here.
  bool HasHighHitRate() const { return hit_bytes_ >= kMinHitBytes && 2 * hit_bytes_ > inserted_bytes_; }

 private:
  static constexpr size_t kMinHitBytes = 2 * kMiB;

  struct Entry {
    Buffer blocks;
    TimePoint expiry_time;
    size_t unread_bytes = 0;
  };

  void EvictOldest();
  Task<> EvictExpiredEntries();

  Runtime& runtime_;
  absl::flat_hash_map<ObjectId, Entry> entries_;
  std::deque<ObjectId> insertion_order_;
  size_t total_bytes_ = 0;
  // Both are halved whenever the first exceeds 2 * kMaxTotalBytes.
  size_t inserted_bytes_ = 0;
  size_t hit_bytes_ = 0;
  uint64_t& hit_count_ = runtime_.metrics().GetValue("object_log_recent_put_hits_total");
  TaskGroup tasks_;
};

}  // namespace rowan

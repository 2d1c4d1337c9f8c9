#include "object_log/recent_puts.h"

#include "payload/block_checksums.h"

namespace rowan {

void RecentPuts::Insert(const ObjectId& object, Buffer blocks) {
  const size_t size = blocks.size();
  if (!entries_.try_emplace(object, Entry{std::move(blocks), runtime_.Now() + kLifetime, size}).second) return;
  insertion_order_.push_back(object);
  for (total_bytes_ += size; total_bytes_ > kMaxTotalBytes;) {
    EvictOldest();
  }
  inserted_bytes_ += size;
  if (inserted_bytes_ > 2 * kMaxTotalBytes) {
    inserted_bytes_ /= 2;
    hit_bytes_ /= 2;
  }
  if (tasks_.size() == 0) tasks_.Spawn(EvictExpiredEntries());
}

std::optional<Buffer> RecentPuts::ReadBlocks(const ObjectId& object, uint32_t first_block, uint32_t block_count) {
  const auto found = entries_.find(object);
  if (found == entries_.end()) return std::nullopt;
  Entry& entry = found->second;
  const size_t offset = size_t{first_block} * kEncodedBlockBytes;
  if (offset >= entry.blocks.size() || block_count == 0) return std::nullopt;
  const size_t length = std::min(size_t{block_count} * kEncodedBlockBytes, entry.blocks.size() - offset);
  // Repeated reads of one hot object must not count for others that nobody reads.
  const size_t first_read_bytes = std::min(length, entry.unread_bytes);
  entry.unread_bytes -= first_read_bytes;
  hit_bytes_ += first_read_bytes;
  ++hit_count_;
  return entry.blocks.Slice(offset, length);
}

void RecentPuts::EvictOldest() {
  total_bytes_ -= entries_.extract(insertion_order_.front()).mapped().blocks.size();
  insertion_order_.pop_front();
}

Task<> RecentPuts::EvictExpiredEntries() {
  while (!entries_.empty()) {
    co_await runtime_.Sleep(kLifetime / 4);
    while (!entries_.empty() && entries_.at(insertion_order_.front()).expiry_time <= runtime_.Now()) {
      EvictOldest();
    }
  }
  // After a pause, the next puts may belong to another workload.
  inserted_bytes_ = hit_bytes_ = 0;
}

}  // namespace rowan

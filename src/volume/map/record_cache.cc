#include "volume/map/record_cache.h"

namespace rowan::volume {
namespace {

// Of the index, the clock and the allocator.
constexpr size_t kEntryOverheadBytes = 48;
constexpr size_t kCacheLineBytes = 64;

}  // namespace

std::string CacheEntry::EncodeStamped() const {
  Encoder encoder;
  EncodeValue(encoder, stamp);
  EncodePayload(encoder);
  return encoder.TakeString();
}

std::vector<const CacheEntry*> RecordCache::Prefetch(std::span<const Key> keys, size_t value_size) const {
  for (const Key& key : keys) index_.GetPartition(key.view()).prefetch(key.view());
  std::vector<const CacheEntry*> entries;
  entries.reserve(keys.size());
  for (const Key& key : keys) {
    const CacheEntry* entry = entries.emplace_back(FindInIndex(KeyProbe{key.view()}));
    if (entry == nullptr) continue;
    const char* const bytes = reinterpret_cast<const char*>(entry);
    const size_t size = sizeof(CacheEntry) + value_size;
    for (size_t offset = 0; offset < size; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
    __builtin_prefetch(bytes + size - 1);
  }
  return entries;
}

void RecordCache::MarkDirty(CacheEntry& entry) {
  UpdateCharge(entry);
  if (entry.dirty_index_ != CacheEntry::kClean) return;
  entry.dirty_index_ = dirty_entries_.size();
  dirty_entries_.push_back(&entry);
}

void RecordCache::Write(CacheEntry& entry) {
  UpdateCharge(entry);
  entry.exists() ? store_.Put(entry.key, entry.EncodeStamped()) : store_.Delete(entry.key);
  if (entry.dirty_index_ == CacheEntry::kClean) return;
  if (entry.dirty_index_ < deferred_count_) SwapDirtyEntries(entry.dirty_index_, --deferred_count_);
  SwapDirtyEntries(entry.dirty_index_, dirty_entries_.size() - 1);
  dirty_entries_.pop_back();
  entry.dirty_index_ = CacheEntry::kClean;
}

void RecordCache::SwapDirtyEntries(size_t left_index, size_t right_index) {
  std::swap(dirty_entries_[left_index], dirty_entries_[right_index]);
  dirty_entries_[left_index]->dirty_index_ = left_index;
  dirty_entries_[right_index]->dirty_index_ = right_index;
}

void RecordCache::FlushUrgent(bool (*is_urgent)(std::string_view key)) {
  while (deferred_count_ < dirty_entries_.size()) {
    if (CacheEntry& entry = *dirty_entries_[deferred_count_]; is_urgent(entry.key)) {
      Write(entry);
    } else {
      ++deferred_count_;
    }
  }
}

bool RecordCache::Flush(size_t max_count) {
  for (; max_count > 0 && !dirty_entries_.empty(); --max_count) Write(*dirty_entries_.back());
  return !dirty_entries_.empty();
}

CacheEntry& RecordCache::Insert(std::unique_ptr<CacheEntry> entry) {
  UpdateCharge(*entry);
  index_.GetPartition(entry.get()).insert(entry.get());
  return *clock_.emplace_back(std::move(entry));
}

void RecordCache::UpdateCharge(CacheEntry& entry) {
  total_bytes_ -= entry.charged_bytes_;
  entry.charged_bytes_ = entry.EstimateBytes() + kEntryOverheadBytes;
  total_bytes_ += entry.charged_bytes_;
}

void RecordCache::Invalidate(const Key& key) {
  // The entry stays in `clock_`. Without its key, its eviction does not remove a successor from `index_`.
  if (auto node = index_.GetPartition(key.view()).extract(key.view())) node.value()->key = Key();
}

void RecordCache::AdvanceClock() {
  std::unique_ptr<CacheEntry> entry = std::move(clock_.front());
  clock_.pop_front();
  if (std::exchange(entry->was_used_, false)) return clock_.push_back(std::move(entry));
  if (entry->dirty_index_ != CacheEntry::kClean) Write(*entry);
  total_bytes_ -= entry->charged_bytes_;
  index_.GetPartition(entry.get()).erase(entry.get());
}

}  // namespace rowan::volume

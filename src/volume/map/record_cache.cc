#include "volume/map/record_cache.h"

#include <absl/container/fixed_array.h>

#include <cstring>

namespace rowan::volume {
namespace {

// Of the index, the clock and the allocator.
constexpr size_t kEntryOverheadBytes = 64;
constexpr size_t kCacheLineBytes = 64;
constexpr size_t kFlushPrefetchDistance = 4;
constexpr size_t kFlushPrefetchBytes = 512;  // About an inode's entry.
constexpr char kHashSeed = 0;

void PrefetchBytes(const void* begin, size_t size) {
  const char* const bytes = static_cast<const char*>(begin);
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + size - 1);
}

}  // namespace

std::string CacheEntry::EncodeStamped() const {
  Encoder encoder;
  EncodeValue(encoder, stamp);
  EncodePayload(encoder);
  return encoder.TakeString();
}

// Keys are short, so this is several times as fast as a call of a library. The seed is an address, which differs
// between processes, so nobody can prepare names that collide.
size_t RecordCache::HashKey(std::string_view key) {
  const auto mix = [](uint64_t value) {
    const __uint128_t product = __uint128_t{value} * 0x9ddfea08eb382d69;
    return static_cast<uint64_t>(product ^ (product >> 64));
  };
  uint64_t hash = reinterpret_cast<uintptr_t>(&kHashSeed) + key.size();
  uint64_t word = 0;
  if (key.size() < sizeof(word)) {
    key.copy(reinterpret_cast<char*>(&word), key.size());
    return mix(mix(hash ^ word));
  }
  for (size_t offset = 0; offset < key.size(); offset += sizeof(word)) {
    std::memcpy(&word, key.data() + std::min(offset, key.size() - sizeof(word)), sizeof(word));
    hash = mix(hash ^ word);
  }
  return mix(hash);
}

CacheEntry* RecordCache::FindInIndex(std::string_view key) const {
  const size_t hash = HashKey(key);
  return index_.GetPartition(hash).Find(hash, [key](const CacheEntry& entry) { return entry.key.view() == key; });
}

std::vector<const CacheEntry*> RecordCache::Prefetch(std::span<const Key> keys, size_t value_size) const {
  absl::FixedArray<size_t, 256> hashes(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const size_t hash = hashes[index] = HashKey(keys[index]);
    index_.GetPartition(hash).Prefetch(hash);
  }
  std::vector<const CacheEntry*> entries;
  entries.reserve(keys.size());
  for (const size_t hash : hashes) {
    const CacheEntry* entry =
        entries.emplace_back(index_.GetPartition(hash).Find(hash, [](const CacheEntry&) { return true; }));
    if (entry != nullptr) PrefetchBytes(entry, sizeof(CacheEntry) + value_size);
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

bool RecordCache::FlushPartly(size_t max_count) {
  if (dirty_entries_.size() <= 2 * max_count) {
    unflushed_count_ = 0;
    return false;
  }
  const size_t end_index =
      unflushed_count_ > 0 ? std::min(unflushed_count_, dirty_entries_.size()) : dirty_entries_.size();
  unflushed_count_ = end_index - std::min(end_index, max_count);
  WriteDirtyEntries(unflushed_count_, end_index);
  return true;
}

// A Write moves no element below its own. The entries have usually left the CPU's cache since their change.
void RecordCache::WriteDirtyEntries(size_t begin_index, size_t end_index) {
  for (size_t index = end_index; index-- > begin_index;) {
    if (index >= kFlushPrefetchDistance) {
      PrefetchBytes(dirty_entries_[index - kFlushPrefetchDistance], kFlushPrefetchBytes);
    }
    Write(*dirty_entries_[index]);
  }
}

CacheEntry& RecordCache::Insert(std::unique_ptr<CacheEntry> entry) {
  ++insertion_count_;
  UpdateCharge(*entry);
  const size_t hash = HashKey(entry->key);
  index_.GetPartition(hash).Insert(hash, *entry);
  return *clock_.emplace_back(std::move(entry));
}

void RecordCache::UpdateCharge(CacheEntry& entry) {
  total_bytes_ -= entry.charged_bytes_;
  entry.charged_bytes_ = entry.EstimateBytes() + kEntryOverheadBytes;
  total_bytes_ += entry.charged_bytes_;
}

void RecordCache::Invalidate(const Key& key) {
  // The entry stays in `clock_` until its eviction.
  if (const CacheEntry* entry = FindInIndex(key)) RemoveFromIndex(*entry);
}

void RecordCache::Discard(const Key& key) {
  CacheEntry* entry = FindInIndex(key);
  if (entry == nullptr) return;
  RemoveFromIndex(*entry);
  entry->FreeValue();
  entry->was_used_ = false;
  UpdateCharge(*entry);
}

void RecordCache::RemoveFromIndex(const CacheEntry& entry) {
  const size_t hash = HashKey(entry.key);
  index_.GetPartition(hash).Erase(hash, entry);
}

void RecordCache::AdvanceClock() {
  std::unique_ptr<CacheEntry> entry = std::move(clock_.front());
  clock_.pop_front();
  if (std::exchange(entry->was_used_, false)) return clock_.push_back(std::move(entry));
  Evict(std::move(entry));
}

void RecordCache::EvictInsertedSince(uint64_t insertion_count) {
  for (uint64_t count = std::min<uint64_t>(insertion_count_ - insertion_count, clock_.size()); count > 0; --count) {
    Evict(std::move(clock_.back()));
    clock_.pop_back();
  }
}

void RecordCache::Evict(std::unique_ptr<CacheEntry> entry) {
  if (entry->dirty_index_ != CacheEntry::kClean) Write(*entry);
  total_bytes_ -= entry->charged_bytes_;
  RemoveFromIndex(*entry);
}

}  // namespace rowan::volume

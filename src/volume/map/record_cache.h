// Decoded stamped records, absent ones included, with write-back of dirty ones and CLOCK eviction.
//
// No load evicts, so references stay valid for a whole operation. No result may depend on what is cached: replicas of
// a shard have different caches, and must have equal stores after Flush.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/hashed_pointer_set.h"
#include "base/partitioned_hash_table.h"
#include "volume/map/inode_charge.h"
#include "volume/map/map_options.h"
#include "volume/map/stored_value.h"

namespace rowan::volume {

class CacheEntry {
 public:
  virtual ~CacheEntry() = default;
  bool exists() const { return static_cast<bool>(stamp); }
  std::string EncodeStamped() const;

  Key key;
  Version stamp;  // Version() if the record is absent.

 private:
  friend class RecordCache;
  static constexpr uint32_t kClean = ~uint32_t{0};

  virtual void EncodePayload(Encoder& encoder) const = 0;
  virtual size_t EstimateBytes() const = 0;
  virtual void FreeValue() = 0;

  uint32_t charged_bytes_ = 0;
  uint32_t dirty_index_ = kClean;
  bool was_used_ = false;
};

template <typename T>
concept HasCharge = requires(const T& record) { record.GetCharge(); };

template <typename T>
class Cached final : public CacheEntry {
 public:
  T* operator->() { return &value; }
  const T* operator->() const { return &value; }

  T value{};
  // Of an inode: its charge when it was last loaded or saved, whatever has been done to `value` since.
  [[no_unique_address]] std::conditional_t<HasCharge<T>, InodeCharge, std::tuple<>> saved_charge;

 private:
  void EncodePayload(Encoder& encoder) const override {
    if constexpr (!requires { T::kIsCacheOnly; }) EncodeValue(encoder, value);
  }
  size_t EstimateBytes() const override {
    if constexpr (requires { value.EstimateHeapBytes(); }) return sizeof(*this) + value.EstimateHeapBytes();
    return sizeof(*this);
  }
  void FreeValue() override { value = T(); }
};

class RecordCache {
 public:
  RecordCache(WriteBehindStore& store, const MapOptions& options)
      : store_(store),
        list_bounds_(options.list_bounds),
        account_(options.cache_budget ? options.cache_budget : std::make_shared<CacheBudget>(options.cache_bytes)) {}

  WriteBehindStore& store() { return store_; }
  const ListBounds& list_bounds() const { return list_bounds_; }

  // On a miss, `read_value` returns the stamped value as std::optional<std::string>. A key always has the same T.
  template <typename T, typename Reader>
  Cached<T>& Load(const Key& key, Reader read_value) {
    if (CacheEntry* entry = Find(key)) return static_cast<Cached<T>&>(*entry);
    auto entry = std::make_unique<Cached<T>>();
    entry->key = key;
    if (const std::optional<std::string> value = read_value()) {
      const StampedValue stamped = SplitStamp(store_, *value);
      entry->stamp = stamped.stamp;
      entry->value = DecodeStored<T>(store_, stamped.payload);
      if constexpr (HasCharge<T>) entry->saved_charge = entry->value.GetCharge();
    }
    if (store_.HasMissed()) return static_cast<Cached<T>&>(*void_entries_.emplace_back(std::move(entry)));
    return static_cast<Cached<T>&>(Insert(std::move(entry)));
  }
  template <typename T>
  Cached<T>& Load(const Key& key) {
    return Load<T>(key, [&] { return store_.Get(key); });
  }
  // For a T that has `kIsCacheOnly`, and so no stored form. A miss inserts T().
  template <typename T>
  Cached<T>& FindOrInsert(const Key& key) {
    if (CacheEntry* entry = Find(key)) return static_cast<Cached<T>&>(*entry);
    auto entry = std::make_unique<Cached<T>>();
    entry->key = key;
    return static_cast<Cached<T>&>(Insert(std::move(entry)));
  }
  // Null on a miss. For scans, which must not displace other entries.
  template <typename T>
  const T* Peek(const Key& key) const {
    const CacheEntry* entry = FindInIndex(key.view());
    return entry != nullptr ? &static_cast<const Cached<T>*>(entry)->value : nullptr;
  }

  // Starts to move the entries of `keys` into the CPU's cache. Returns for each null or an entry that probably has it.
  // `value_size` is the size of their type.
  std::vector<const CacheEntry*> Prefetch(std::span<const Key> keys, size_t value_size = 1) const;

  // Call one of these after changing an entry. Write updates the store at once, and deletes an absent record.
  void MarkDirty(CacheEntry& entry);
  void Write(CacheEntry& entry);
  template <typename T>
  void Delete(Cached<T>& entry) {
    entry.stamp = Version();
    entry.value = T();
    Write(entry);
  }

  // These two are for the entries of tables that exist only in this cache: after a change of `entry`, and after a
  // change of the stored record from which the entry `key` was read.
  void UpdateCharge(CacheEntry& entry);
  void Invalidate(const Key& key);
  // As Invalidate, but no reference to the entry may be in use, and it must be clean. Its successor reuses its memory.
  void Discard(const Key& key);

  // Flushes and evicts everything, after the store has been changed directly.
  void Clear() {
    while (total_bytes_ > 0) AdvanceClock();
  }
  // Writes all dirty entries.
  void Flush() { WriteDirtyEntries(0, dirty_entries_.size()); }
  // Writes up to `max_count` of them, in passes, so that one that keeps changing is written once per pass. Returns
  // false instead if so few are left that Flush is short.
  bool FlushPartly(size_t max_count);
  // For bulk work whose records are not read again: evicts as many of the newest entries as have been inserted since
  // `insertion_count` had this value. The index then does not grow, and other entries are not displaced.
  void EvictInsertedSince(uint64_t insertion_count);
  uint64_t insertion_count() const { return insertion_count_; }
  // Writes the dirty entries whose keys `is_urgent` accepts. It examines a rejected entry only once while that stays
  // dirty, so every call must pass the same function.
  void FlushUrgent(bool (*is_urgent)(std::string_view key));
  void Trim() {
    void_entries_.clear();
    for (const size_t max_bytes = account_.UpdateSize(total_bytes_); total_bytes_ > max_bytes;) AdvanceClock();
  }

 private:
  static size_t HashKey(std::string_view key);
  CacheEntry* FindInIndex(std::string_view key) const;
  CacheEntry* Find(const Key& key) {
    CacheEntry* entry = FindInIndex(key.view());
    if (entry != nullptr) entry->was_used_ = true;
    return entry;
  }
  CacheEntry& Insert(std::unique_ptr<CacheEntry> entry);
  void RemoveFromIndex(const CacheEntry& entry);
  void WriteDirtyEntries(size_t begin_index, size_t end_index);
  void SwapDirtyEntries(size_t left_index, size_t right_index);
  void AdvanceClock();
  void Evict(std::unique_ptr<CacheEntry> entry);

  WriteBehindStore& store_;
  const ListBounds list_bounds_;
  CacheBudget::Account account_;
  size_t total_bytes_ = 0;
  uint64_t insertion_count_ = 0;
  std::deque<std::unique_ptr<CacheEntry>> clock_;
  PartitionedHashTable<HashedPointerSet<CacheEntry>> index_;
  std::vector<CacheEntry*> dirty_entries_;
  size_t unflushed_count_ = 0;  // The present pass of FlushPartly has yet to write this many first elements.
  size_t deferred_count_ = 0;   // FlushUrgent has rejected this many first elements of `dirty_entries_`.
  // Loaded after a miss of WriteBehindStore::RunWithoutDisk, and so never found again.
  std::vector<std::unique_ptr<CacheEntry>> void_entries_;
};

}  // namespace rowan::volume

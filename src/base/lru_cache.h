// A cache with a bound on the total cost of its entries, which evicts the least recently used.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <list>
#include <ranges>
#include <utility>

namespace rowan {

template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  // Marks the entry as used. The pointer is valid until the next Insert, Erase or Clear.
  Value* Find(const Key& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return &found->second->value;
  }

  // Replaces any entry for `key`. The new entry is kept even if `cost` alone exceeds the capacity.
  Value& Insert(const Key& key, Value value, size_t cost = 1) {
    Erase(key);
    while (!entries_.empty() && total_cost_ + cost > capacity_) Erase(entries_.back().key);
    entries_.push_front({key, std::move(value), cost});
    index_.emplace(key, entries_.begin());
    total_cost_ += cost;
    return entries_.front().value;
  }

  void Erase(const Key& key) {
    const auto found = index_.find(key);
    if (found == index_.end()) return;
    const auto entry = found->second;
    index_.erase(found);
    total_cost_ -= entry->cost;
    entries_.erase(entry);
  }

  void Clear() {
    index_.clear();
    entries_.clear();
    total_cost_ = 0;
  }

  // Most recently used first.
  auto GetValues() const { return std::views::transform(entries_, &Entry::value); }

  size_t size() const { return index_.size(); }
  size_t total_cost() const { return total_cost_; }

 private:
  struct Entry {
    Key key;
    Value value;
    size_t cost;
  };

  size_t capacity_;
  size_t total_cost_ = 0;
  std::list<Entry> entries_;
  absl::flat_hash_map<Key, typename std::list<Entry>::iterator> index_;
};

}  // namespace rowan

// The latest Change of each key in a part of a ChangeLog. It belongs to one thread.
//
// An update costs one insertion into a hash table. Keys are sorted only when a scan needs them, and only those that
// share a prefix with its range, so tables that are never scanned pay nothing for order.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <boost/container/static_vector.hpp>

#include "runtime/change_log/change_log.h"

namespace rowan {

class ChangeIndex {
 private:
  // A later change of the same key replaces `change` without a change of the containers.
  struct Slot {
    mutable const Change* change = nullptr;
  };
  struct KeyLess {
    using is_transparent = void;
    static std::string_view GetKey(std::string_view key) { return key; }
    static std::string_view GetKey(Slot slot) { return slot.change->key(); }
    bool operator()(const auto& left, const auto& right) const { return GetKey(left) < GetKey(right); }
  };
  using SortedSlots = absl::btree_set<Slot, KeyLess>;

 public:
  // Iterates in ascending order over the keys of [begin, end) that are not deleted. An empty `end` is unbounded. Other
  // cursors may be created meanwhile, but nothing may be added.
  class Cursor {
   public:
    Cursor(ChangeIndex& index, std::string_view begin, std::string_view end);
    // Null at the end.
    const Change* current() const { return current_; }
    void Next();

   private:
    void LoadCurrent();

    const ChangeIndex& index_;
    std::string_view end_;
    SortedSlots::const_iterator position_;
    uint64_t sort_count_ = 0;  // `position_` is valid while the index has the same.
    const Change* current_ = nullptr;
  };

  explicit ChangeIndex(size_t expected_key_count = 0) { latest_.reserve(expected_key_count); }

  // The caller keeps `change` alive, for example by RetainSegment.
  void Add(const Change& change);
  void RetainSegment(const ChangeRange& range);
  // Null if `key` has no change.
  const Change* Find(HashedKey key) const;
  void Prefetch(HashedKey key) const { latest_.prefetch(key); }
  // Call it after the last Add, and before the three below.
  void FinishAdding();
  // In ascending order of keys. Once nothing is added any more, another thread may call it, also while cursors run.
  std::vector<const Change*> ListChanges() const;

  size_t key_count() const { return latest_.size(); }
  // Of the keys and values of the latest changes.
  size_t payload_byte_count() const { return payload_byte_count_; }

 private:
  // The first bytes of a key as big-endian integers, padded with zeros. It never decreases when the key increases.
  using Prefix = std::pair<uint64_t, uint32_t>;
  static Prefix GetPrefix(std::string_view key);

  struct KeyHash {
    using is_transparent = void;
    size_t operator()(HashedKey key) const { return key.hash; }
    size_t operator()(Slot slot) const { return slot.change->hash; }
  };
  struct KeyEqual {
    using is_transparent = void;
    bool operator()(Slot slot, HashedKey key) const { return slot.change->key() == key.key; }
    bool operator()(Slot left, Slot right) const { return left.change->key() == right.change->key(); }
  };

  void Insert(const Change& change);
  void SortRange(std::string_view begin, std::string_view end);

  absl::flat_hash_set<Slot, KeyHash, KeyEqual> latest_;
  // The newest changes, oldest first. They enter `latest_` together, once their slots are in the CPU's cache.
  boost::container::static_vector<const Change*, 16> queued_;
  size_t payload_byte_count_ = 0;
  // It has no deletions, so that a scan never iterates over them.
  SortedSlots sorted_;
  uint64_t sort_count_ = 0;
  // The changes that `sorted_` does not reflect yet, oldest first.
  absl::btree_map<Prefix, std::vector<const Change*>> unsorted_;
  std::vector<std::shared_ptr<const char[]>> segments_;
};

}  // namespace rowan

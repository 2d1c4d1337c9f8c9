// The overlay holds every update that is not known to be in the backing store, tagged with the generation in which it
// was made. Checkpoint freezes the current generation by copying it out, and drops it after the write.
#include "runtime/write_behind_store.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <iterator>

namespace rowan {
namespace {

// Memory of an overlay entry besides its key and value.
constexpr size_t kEntryOverheadBytes = 64;
// A shorter run of shadowed keys is cheaper to step over than to seek past.
constexpr size_t kMinShadowedRunLength = 8;

absl::string_view ConvertToHashKey(std::string_view key) { return {key.data(), key.size()}; }

bool IsBeforeEnd(std::string_view key, std::string_view end) { return end.empty() || key < end; }

struct Overlay {
  struct Entry {
    std::string value;
    uint64_t generation = 0;
  };

  bool Contains(std::string_view key) const {
    return tombstones.contains(ConvertToHashKey(key)) || entries.contains(key);
  }

  // The end of the shadowed range that contains `key`, or null.
  const std::string* FindShadowedRangeEnd(std::string_view key) const {
    const auto next = shadowed_ranges.upper_bound(key);
    if (next == shadowed_ranges.begin()) return nullptr;
    const std::string& end = std::prev(next)->second;
    return IsBeforeEnd(key, end) ? &end : nullptr;
  }

  // A key is in at most one of these two. Tombstones are separate so that a scan never iterates over them.
  absl::btree_map<std::string, Entry, std::less<>> entries;
  absl::flat_hash_map<std::string, uint64_t> tombstones;  // To the generation.
  // Ranges, begin to end, in which the overlay shadows every key of the backing store. Without them, consuming a
  // stored queue from its front would take quadratic time. Valid until updates leave the overlay.
  absl::btree_map<std::string, std::string, std::less<>> shadowed_ranges;
};

// Iterates over the keys of the backing store that the overlay does not shadow.
class BackingCursor {
 public:
  BackingCursor(KeyValueStore& store, Overlay& overlay, std::string_view begin, std::string_view end)
      : store_(store), overlay_(overlay), end_(end) {
    const std::string* range_end = overlay_.FindShadowedRangeEnd(begin);
    if (range_end != nullptr) {
      SeekToRangeEnd(*range_end);
    } else {
      iterator_ = store_.Scan(begin, end_);
    }
    if (IsShadowed()) SkipShadowedRun(std::string(begin), /*has_seeked=*/range_end != nullptr);
  }

  bool is_valid() const { return iterator_ != nullptr && iterator_->is_valid(); }
  std::string_view key() const { return iterator_->key(); }
  std::string_view value() const { return iterator_->value(); }
  Status status() const { return iterator_ != nullptr ? iterator_->status() : Status(); }

  void Next() {
    iterator_->Next();
    if (IsShadowed()) SkipShadowedRun(std::string(key()), /*has_seeked=*/false);
  }

 private:
  bool IsShadowed() const { return is_valid() && overlay_.Contains(key()); }

  void SeekToRangeEnd(const std::string& range_end) {
    iterator_ = !range_end.empty() && IsBeforeEnd(range_end, end_) ? store_.Scan(range_end, end_) : nullptr;
  }

  void SkipShadowedRun(std::string run_begin, bool has_seeked) {
    size_t run_length = 0;
    do {
      if (const std::string* range_end = overlay_.FindShadowedRangeEnd(key())) {
        SeekToRangeEnd(*range_end);
        has_seeked = true;
      } else {
        iterator_->Next();
        ++run_length;
      }
    } while (IsShadowed());
    if ((has_seeked || run_length >= kMinShadowedRunLength) && status().ok()) {
      overlay_.shadowed_ranges.insert_or_assign(std::move(run_begin), std::string(is_valid() ? key() : end_));
    }
  }

  KeyValueStore& store_;
  Overlay& overlay_;
  std::string_view end_;
  std::unique_ptr<KeyValueIterator> iterator_;
};

}  // namespace

struct WriteBehindStore::State {
  void SubtractBytes(uint64_t entry_generation, size_t size) {
    (entry_generation == generation ? dirty_bytes : frozen_bytes) -= size + kEntryOverheadBytes;
  }

  std::vector<KeyValueUpdate> FreezeGeneration() {
    ++generation;
    frozen_bytes += std::exchange(dirty_bytes, 0);
    has_write_failed = false;
    std::vector<KeyValueUpdate> updates;
    updates.reserve(overlay.entries.size() + overlay.tombstones.size());
    for (const auto& [key, entry] : overlay.entries) updates.push_back({key, entry.value});
    for (const auto& [key, tombstone_generation] : overlay.tombstones) updates.push_back({key, std::nullopt});
    return updates;
  }

  Task<Status> WriteFrozenUpdates(std::vector<KeyValueUpdate> updates) {
    ROWAN_CO_RETURN_IF_ERROR(status);
    if (updates.empty()) co_return {};
    const Status written = co_await backing_store.Write(std::move(updates));
    has_write_failed = !written.ok();
    if (written.ok()) DropFrozenUpdates();
    co_return written;
  }

  // Rebuilding is linear, whereas erasing most of a B-tree rebalances it at every step.
  void DropFrozenUpdates() {
    Overlay remaining;
    for (auto& [key, entry] : overlay.entries) {
      if (entry.generation == generation) remaining.entries.try_emplace(remaining.entries.end(), key, std::move(entry));
    }
    for (const auto& tombstone : overlay.tombstones) {
      if (tombstone.second == generation) remaining.tombstones.insert(tombstone);
    }
    overlay = std::move(remaining);
    frozen_bytes = 0;
  }

  KeyValueStore& backing_store;
  Overlay overlay = {};
  uint64_t generation = 0;
  size_t dirty_bytes = 0;   // Of the current generation.
  size_t frozen_bytes = 0;  // Of earlier generations.
  bool has_write_failed = false;
  Status status = {};
};

WriteBehindStore::WriteBehindStore(KeyValueStore& backing_store) : state_(std::make_unique<State>(backing_store)) {}

WriteBehindStore::~WriteBehindStore() = default;

std::optional<std::string> WriteBehindStore::Get(std::string_view key) {
  const Overlay& overlay = state_->overlay;
  if (const auto found = overlay.entries.find(key); found != overlay.entries.end()) return found->second.value;
  if (overlay.tombstones.contains(ConvertToHashKey(key))) return std::nullopt;
  Result<std::optional<std::string>> stored = state_->backing_store.Get(key);
  if (stored.ok()) return *std::move(stored);
  SetError(stored.status());
  return std::nullopt;
}

void WriteBehindStore::Scan(std::string_view begin, std::string_view end, const Visitor& visitor) {
  if (!IsBeforeEnd(begin, end)) return;
  const auto& entries = state_->overlay.entries;
  auto entry = entries.lower_bound(begin);
  BackingCursor stored(state_->backing_store, state_->overlay, begin, end);
  for (; stored.is_valid(); stored.Next()) {
    for (; entry != entries.end() && entry->first < stored.key(); ++entry) {
      if (!visitor(entry->first, entry->second.value)) return;
    }
    if (!visitor(stored.key(), stored.value())) return;
  }
  if (Status error = stored.status(); !error.ok()) return SetError(std::move(error));
  for (; entry != entries.end() && IsBeforeEnd(entry->first, end); ++entry) {
    if (!visitor(entry->first, entry->second.value)) return;
  }
}

void WriteBehindStore::SetUpdateObserver(std::function<void(std::string_view key)> observer) {
  update_observer_ = std::move(observer);
}

void WriteBehindStore::Put(std::string_view key, std::string value) {
  if (update_observer_) update_observer_(key);
  Overlay& overlay = state_->overlay;
  auto entry = overlay.entries.lower_bound(key);
  if (entry != overlay.entries.end() && entry->first == key) {
    state_->SubtractBytes(entry->second.generation, key.size() + entry->second.value.size());
  } else {
    entry = overlay.entries.try_emplace(entry, std::string(key));
    if (const auto tombstone = overlay.tombstones.find(ConvertToHashKey(key)); tombstone != overlay.tombstones.end()) {
      state_->SubtractBytes(tombstone->second, key.size());
      overlay.tombstones.erase(tombstone);
    }
  }
  state_->dirty_bytes += key.size() + value.size() + kEntryOverheadBytes;
  entry->second = {std::move(value), state_->generation};
}

void WriteBehindStore::Delete(std::string_view key) {
  if (update_observer_) update_observer_(key);
  Overlay& overlay = state_->overlay;
  const auto [tombstone, is_new] = overlay.tombstones.try_emplace(ConvertToHashKey(key));
  if (!is_new) state_->SubtractBytes(tombstone->second, key.size());
  tombstone->second = state_->generation;
  state_->dirty_bytes += key.size() + kEntryOverheadBytes;
  if (const auto entry = overlay.entries.find(key); entry != overlay.entries.end()) {
    state_->SubtractBytes(entry->second.generation, key.size() + entry->second.value.size());
    overlay.entries.erase(entry);
  }
}

const Status& WriteBehindStore::status() const { return state_->status; }

void WriteBehindStore::SetError(Status error) {
  if (state_->status.ok()) state_->status = std::move(error);
}

size_t WriteBehindStore::GetDirtyBytes() const {
  return state_->dirty_bytes + (state_->has_write_failed ? state_->frozen_bytes : 0);
}

// Not a coroutine, so that the batch is cut at the call and not when the task starts.
Task<Status> WriteBehindStore::Checkpoint() { return state_->WriteFrozenUpdates(state_->FreezeGeneration()); }

}  // namespace rowan

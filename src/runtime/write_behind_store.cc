// The overlay holds every update that is not known to be in the backing store, in two layers. Checkpoint freezes the
// active one, and another thread copies and later frees it: on the loop, that took 4 ms per MiB (journal/read-path.md).
#include "runtime/write_behind_store.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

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

struct Layer {
  bool HasTombstone(std::string_view key) const { return tombstones.contains(ConvertToHashKey(key)); }
  bool Contains(std::string_view key) const { return HasTombstone(key) || entries.contains(key); }

  std::vector<KeyValueUpdate> ListUpdates() const {
    std::vector<KeyValueUpdate> updates;
    updates.reserve(entries.size() + tombstones.size());
    for (const auto& [key, value] : entries) updates.push_back({key, value});
    for (const std::string& key : tombstones) updates.push_back({key, std::nullopt});
    return updates;
  }

  // `value` is absent for a deletion.
  void Update(std::string_view key, std::optional<std::string> value) {
    const auto entry = entries.lower_bound(key);
    const bool has_entry = entry != entries.end() && entry->first == key;
    const bool is_new = !has_entry && tombstones.erase(ConvertToHashKey(key)) == 0;
    size_bytes += (is_new ? key.size() + kEntryOverheadBytes : 0) + (value ? value->size() : 0);
    if (has_entry) size_bytes -= entry->second.size();
    if (value) {
      entries.insert_or_assign(entry, std::string(key), *std::move(value));
    } else {
      if (has_entry) entries.erase(entry);
      tombstones.emplace(key);
    }
  }

  // A key is in at most one of these two. Tombstones are separate so that a scan never iterates over them.
  absl::btree_map<std::string, std::string, std::less<>> entries;
  absl::flat_hash_set<std::string> tombstones;
  size_t size_bytes = 0;
};

struct Overlay {
  bool Contains(std::string_view key) const { return active.Contains(key) || frozen->Contains(key); }

  // The end of the shadowed range that contains `key`, or null.
  const std::string* FindShadowedRangeEnd(std::string_view key) const {
    const auto next = shadowed_ranges.upper_bound(key);
    if (next == shadowed_ranges.begin()) return nullptr;
    const std::string& end = std::prev(next)->second;
    return IsBeforeEnd(key, end) ? &end : nullptr;
  }

  Layer active;
  // Older than `active`. It is empty unless a checkpoint is in progress, or the last one did not succeed.
  std::shared_ptr<const Layer> frozen = std::make_shared<Layer>();
  // Ranges, begin to end, in which the overlay shadows every key of the backing store. Without them, consuming a
  // stored queue from its front would take quadratic time. Valid until updates leave the overlay.
  absl::btree_map<std::string, std::string, std::less<>> shadowed_ranges;
};

// Iterates over the entries of both layers that are current.
class OverlayCursor {
 public:
  OverlayCursor(const Overlay& overlay, std::string_view begin)
      : overlay_(overlay),
        active_(overlay.active.entries.lower_bound(begin)),
        frozen_(overlay.frozen->entries.lower_bound(begin)) {}

  // Visits the entries before `limit`, or all if it is empty. Returns false if the visitor has.
  bool VisitUntil(std::string_view limit, const WriteBehindStore::Visitor& visitor) {
    while (true) {
      const bool has_active = active_ != overlay_.active.entries.end() && IsBeforeEnd(active_->first, limit);
      const bool has_frozen = frozen_ != overlay_.frozen->entries.end() && IsBeforeEnd(frozen_->first, limit);
      if (!has_active && !has_frozen) return true;
      const bool is_active = has_active && (!has_frozen || active_->first <= frozen_->first);
      const auto& [key, value] = *(is_active ? active_++ : frozen_++);
      if ((is_active || !overlay_.active.Contains(key)) && !visitor(key, value)) return false;
    }
  }

 private:
  using Position = decltype(Layer::entries)::const_iterator;

  const Overlay& overlay_;
  Position active_;
  Position frozen_;
};

// Iterates over the keys of the backing store that the overlay does not shadow.
class BackingCursor {
 public:
  BackingCursor(KeyValueStore& store, Overlay& overlay, std::string_view begin, std::string_view end,
                bool is_cache_only)
      : store_(store), overlay_(overlay), end_(end), is_cache_only_(is_cache_only) {
    const std::string* range_end = overlay_.FindShadowedRangeEnd(begin);
    if (range_end != nullptr) {
      SeekToRangeEnd(*range_end);
    } else {
      iterator_ = ScanFrom(begin);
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
  std::unique_ptr<KeyValueIterator> ScanFrom(std::string_view begin) {
    return is_cache_only_ ? store_.ScanCached(begin, end_) : store_.Scan(begin, end_);
  }
  bool IsShadowed() const { return is_valid() && overlay_.Contains(key()); }

  void SeekToRangeEnd(const std::string& range_end) {
    iterator_ = !range_end.empty() && IsBeforeEnd(range_end, end_) ? ScanFrom(range_end) : nullptr;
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
  bool is_cache_only_;
  std::unique_ptr<KeyValueIterator> iterator_;
};

}  // namespace

struct WriteBehindStore::State {
  void FreezeActiveLayer() {
    for (auto& [key, value] : overlay.frozen->ListUpdates()) {
      if (!overlay.active.Contains(key)) overlay.active.Update(key, std::move(value));
    }
    overlay.frozen = std::make_shared<Layer>(std::exchange(overlay.active, {}));
    has_write_failed = false;
  }

  Task<Status> WriteFrozenLayer() {
    ROWAN_CO_RETURN_IF_ERROR(status);
    if (overlay.frozen->size_bytes == 0) co_return {};
    const auto updates = std::make_shared<std::vector<KeyValueUpdate>>();
    Status written = co_await backing_store.RunWithWrites([updates, layer = overlay.frozen] {
      *updates = layer->ListUpdates();
      return Status();
    });
    if (written.ok()) written = co_await backing_store.Write(std::move(*updates));
    has_write_failed = !written.ok();
    if (has_write_failed) co_return written;
    overlay.shadowed_ranges.clear();
    co_return co_await backing_store.RunWithWrites(
        [layer = std::exchange(overlay.frozen, std::make_shared<Layer>())]() mutable {
          layer.reset();
          return Status();
        });
  }

  void RecordFailure(KeyValueRead read, const Status& error) {
    if (misses != nullptr && error.code == ErrorCode::kWouldBlock) misses->push_back(std::move(read));
    if (status.ok()) status = error;
  }

  KeyValueStore& backing_store;
  Overlay overlay = {};
  bool has_write_failed = false;
  Status status = {};
  std::vector<KeyValueRead>* misses = nullptr;                   // Set during RunWithoutDisk.
  std::unique_ptr<KeyValueStore> owned_backing_store = nullptr;  // Of a snapshot.
};

WriteBehindStore::WriteBehindStore(KeyValueStore& backing_store) : state_(std::make_unique<State>(backing_store)) {}

WriteBehindStore::~WriteBehindStore() = default;

std::optional<std::string> WriteBehindStore::Get(std::string_view key) {
  for (const Layer* layer : {&std::as_const(state_->overlay.active), state_->overlay.frozen.get()}) {
    if (const auto found = layer->entries.find(key); found != layer->entries.end()) return found->second;
    if (layer->HasTombstone(key)) return std::nullopt;
  }
  Result<std::optional<std::string>> stored =
      state_->misses != nullptr ? state_->backing_store.GetCached(key) : state_->backing_store.Get(key);
  if (stored.ok()) return *std::move(stored);
  state_->RecordFailure({std::string(key)}, stored.status());
  return std::nullopt;
}

void WriteBehindStore::Scan(std::string_view begin, std::string_view end, const Visitor& visitor) {
  if (!IsBeforeEnd(begin, end)) return;
  OverlayCursor updated(state_->overlay, begin);
  BackingCursor stored(state_->backing_store, state_->overlay, begin, end, /*is_cache_only=*/state_->misses != nullptr);
  std::string last_key(state_->misses != nullptr ? begin : "");
  for (; stored.is_valid(); stored.Next()) {
    // No key is before the empty one, which as a limit would mean none.
    if (!stored.key().empty() && !updated.VisitUntil(stored.key(), visitor)) return;
    if (!visitor(stored.key(), stored.value())) return;
    if (state_->misses != nullptr) last_key = stored.key();
  }
  if (Status error = stored.status(); !error.ok()) {
    return state_->RecordFailure({std::move(last_key), std::string(end)}, error);
  }
  updated.VisitUntil(end, visitor);
}

// A checkpoint in progress changes only keys that the frozen layer shadows.
std::unique_ptr<WriteBehindStore> WriteBehindStore::CreateSnapshot() {
  std::unique_ptr<KeyValueStore> backing_store = state_->backing_store.CreateSnapshot();
  auto snapshot = std::make_unique<WriteBehindStore>(*backing_store);
  snapshot->state_->owned_backing_store = std::move(backing_store);
  snapshot->state_->overlay = {state_->overlay.active, state_->overlay.frozen};
  snapshot->state_->status = state_->status;
  return snapshot;
}

Task<Status> WriteBehindStore::RunOffLoop(std::function<Status()> work) {
  return state_->backing_store.RunWithWrites(std::move(work));
}

void WriteBehindStore::SetUpdateObserver(std::function<void(std::string_view key)> observer) {
  update_observer_ = std::move(observer);
}

void WriteBehindStore::Put(std::string_view key, std::string value) {
  if (update_observer_) update_observer_(key);
  state_->overlay.active.Update(key, std::move(value));
}

void WriteBehindStore::Delete(std::string_view key) {
  if (update_observer_) update_observer_(key);
  state_->overlay.active.Update(key, std::nullopt);
}

const Status& WriteBehindStore::status() const { return state_->status; }

void WriteBehindStore::SetError(Status error) {
  if (state_->status.ok()) state_->status = std::move(error);
}

std::vector<KeyValueRead> WriteBehindStore::RunWithoutDisk(const std::function<void()>& read) {
  std::vector<KeyValueRead> misses;
  state_->misses = &misses;
  read();
  state_->misses = nullptr;
  if (HasMissed()) state_->status = {};
  return misses;
}

bool WriteBehindStore::HasMissed() const { return state_->status.code == ErrorCode::kWouldBlock; }

size_t WriteBehindStore::GetDirtyBytes() const {
  return state_->overlay.active.size_bytes + (state_->has_write_failed ? state_->overlay.frozen->size_bytes : 0);
}

// Not a coroutine, so that the batch is cut at the call and not when the task starts.
Task<Status> WriteBehindStore::Checkpoint() {
  state_->FreezeActiveLayer();
  return state_->WriteFrozenLayer();
}

}  // namespace rowan

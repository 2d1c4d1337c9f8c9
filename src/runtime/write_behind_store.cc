// The overlay holds every update that is not known to be in the backing store, in two layers, each of which indexes a
// ChangeLog. Checkpoint freezes the active one, and another thread sorts and copies it (journal/change-log.md).
#include "runtime/write_behind_store.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <iterator>

#include "base/overloaded.h"
#include "runtime/change_log/change_feed.h"
#include "runtime/change_log/change_index.h"

namespace rowan {
namespace {

// Memory of an overlay entry besides its key and value.
constexpr size_t kEntryOverheadBytes = 64;
// A shorter run of shadowed keys is cheaper to step over than to seek past.
constexpr size_t kMinShadowedRunLength = 8;

bool IsBeforeEnd(std::string_view key, std::string_view end) { return end.empty() || key < end; }

struct Layer {
  explicit Layer(size_t expected_key_count = 0) : index(expected_key_count) {}

  void Update(std::string_view key, std::optional<std::string_view> value) { index.Add(log.Append(key, value)); }

  // The log also has the replaced values, which count half: a checkpoint frees them, but need not write them.
  size_t GetByteCount() {
    index.FinishAdding();
    return std::max(index.payload_byte_count() + index.key_count() * kEntryOverheadBytes, log.byte_count() / 2);
  }

  std::vector<KeyValueUpdate> ListUpdates() const {
    std::vector<KeyValueUpdate> updates;
    updates.reserve(index.key_count());
    for (const Change* change : index.ListChanges()) {
      updates.push_back({std::string(change->key()), std::optional<std::string>(change->value())});
    }
    return updates;
  }

  ChangeLog log;  // Empty in a snapshot or replica, whose index refers to the source's.
  ChangeIndex index;
};

struct Overlay {
  const Change* Find(std::string_view key) const {
    const HashedKey hashed_key = HashedKey::Create(key);
    const Change* change = active->index.Find(hashed_key);
    return change != nullptr ? change : frozen->index.Find(hashed_key);
  }
  bool Contains(std::string_view key) const { return Find(key) != nullptr; }

  void Freeze() {
    active->index.FinishAdding();
    frozen = std::exchange(active, std::make_shared<Layer>(active->index.key_count()));
  }
  void DropFrozenLayer() {
    frozen = std::make_shared<Layer>();
    shadowed_ranges.clear();
  }

  // The end of the shadowed range that contains `key`, or null.
  const std::string* FindShadowedRangeEnd(std::string_view key) const {
    const auto next = shadowed_ranges.upper_bound(key);
    if (next == shadowed_ranges.begin()) return nullptr;
    const std::string& end = std::prev(next)->second;
    return IsBeforeEnd(key, end) ? &end : nullptr;
  }

  std::shared_ptr<Layer> active = std::make_shared<Layer>();
  // Older than `active`. It is empty unless a checkpoint is in progress, or the last one did not succeed.
  std::shared_ptr<Layer> frozen = std::make_shared<Layer>();
  // Ranges, begin to end, in which the overlay shadows every key of the backing store. Without them, consuming a
  // stored queue from its front would take quadratic time. Valid until updates leave the overlay.
  absl::btree_map<std::string, std::string, std::less<>> shadowed_ranges;
};

// Iterates over the entries of both layers that are current.
class OverlayCursor {
 public:
  OverlayCursor(const Overlay& overlay, std::string_view begin, std::string_view end)
      : active_index_(overlay.active->index),
        active_(overlay.active->index, begin, end),
        frozen_(overlay.frozen->index, begin, end) {}

  // Visits the entries before `limit`, or all if it is empty. Returns false if the visitor has.
  bool VisitUntil(std::string_view limit, const WriteBehindStore::Visitor& visitor) {
    while (true) {
      const bool has_active = active_.current() != nullptr && IsBeforeEnd(active_.current()->key(), limit);
      const bool has_frozen = frozen_.current() != nullptr && IsBeforeEnd(frozen_.current()->key(), limit);
      if (!has_active && !has_frozen) return true;
      const bool is_active = has_active && (!has_frozen || active_.current()->key() <= frozen_.current()->key());
      ChangeIndex::Cursor& cursor = is_active ? active_ : frozen_;
      const Change& change = *cursor.current();
      cursor.Next();
      if (!is_active && active_index_.Find(change.hashed_key()) != nullptr) continue;
      if (!visitor(change.key(), change.value().value_or(""))) return false;
    }
  }

 private:
  const ChangeIndex& active_index_;
  ChangeIndex::Cursor active_;
  ChangeIndex::Cursor frozen_;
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
  void Publish() {
    const std::vector<ChangeRange> ranges = overlay.active->log.TakeUnpublished();
    for (const auto& feed : feeds) status.ok() ? feed->Publish(ranges) : feed->Close();
    std::erase_if(feeds, [](const auto& feed) { return feed->is_closed(); });
  }

  void FreezeActiveLayer() {
    for (const Change* change : overlay.frozen->index.ListChanges()) {
      if (overlay.active->index.Find(change->hashed_key()) == nullptr) {
        overlay.active->Update(change->key(), change->value());
      }
    }
    Publish();
    for (const auto& feed : feeds) feed->Publish(ChangeFeed::CheckpointStart());
    overlay.Freeze();
    has_write_failed = false;
  }

  Task<Status> WriteFrozenLayer() {
    ROWAN_CO_RETURN_IF_ERROR(status);
    if (overlay.frozen->index.key_count() == 0) co_return {};
    const auto updates = std::make_shared<std::vector<KeyValueUpdate>>();
    Status written = co_await backing_store->RunWithWrites([updates, layer = overlay.frozen] {
      *updates = layer->ListUpdates();
      return Status();
    });
    if (written.ok()) written = co_await backing_store->Write(std::move(*updates));
    has_write_failed = !written.ok();
    if (has_write_failed) co_return written;
    for (const auto& feed : feeds) feed->Publish(ChangeFeed::CheckpointEnd{backing_store->CreateSnapshot()});
    std::shared_ptr<Layer> written_layer = overlay.frozen;
    overlay.DropFrozenLayer();
    co_return co_await backing_store->RunWithWrites([layer = std::move(written_layer)]() mutable {
      layer.reset();
      return Status();
    });
  }

  // Adds the changes of another store's `range` to the active layer, if `accept` returns true for their keys.
  void IndexRange(const ChangeRange& range, KeyFilter accept) {
    ChangeIndex& index = overlay.active->index;
    index.RetainSegment(range);
    for (const Change* change = range.begin; change != range.end; change = change->GetNext()) {
      if (accept(change->key())) index.Add(*change);
    }
  }

  // A snapshot indexes its source's updates on the thread that reads it.
  void IndexSnapshotRanges() {
    if (snapshot_ranges.empty()) return;
    for (const ChangeRange& range : snapshot_ranges) IndexRange(range, [](std::string_view) { return true; });
    snapshot_ranges.clear();
  }

  void RecordFailure(KeyValueRead read, const Status& error) {
    if (misses != nullptr && error.code == ErrorCode::kWouldBlock) misses->push_back(std::move(read));
    if (status.ok()) status = error;
  }

  KeyValueStore* backing_store = nullptr;
  Overlay overlay = {};
  bool has_write_failed = false;
  Status status = {};
  std::vector<KeyValueRead>* misses = nullptr;                   // Set during RunWithoutDisk.
  std::unique_ptr<KeyValueStore> owned_backing_store = nullptr;  // Of a snapshot.
  std::vector<ChangeRange> snapshot_ranges = {};
  std::vector<std::shared_ptr<ChangeFeed>> feeds = {};  // To the replicas of this store.
  std::shared_ptr<ChangeFeed> source_feed = nullptr;    // Of a replica.
};

WriteBehindStore::WriteBehindStore(KeyValueStore& backing_store) : state_(std::make_unique<State>(&backing_store)) {}

WriteBehindStore::WriteBehindStore(std::shared_ptr<ChangeFeed> feed) : state_(std::make_unique<State>()) {
  state_->source_feed = std::move(feed);
}

WriteBehindStore::~WriteBehindStore() {
  for (const auto& feed : state_->feeds) feed->Close();
  if (state_->source_feed) state_->source_feed->Close();
}

std::optional<std::string> WriteBehindStore::Get(std::string_view key) {
  state_->IndexSnapshotRanges();
  if (const Change* change = state_->overlay.Find(key)) return std::optional<std::string>(change->value());
  Result<std::optional<std::string>> stored =
      state_->misses != nullptr ? state_->backing_store->GetCached(key) : state_->backing_store->Get(key);
  if (stored.ok()) return *std::move(stored);
  state_->RecordFailure({std::string(key)}, stored.status());
  return std::nullopt;
}

void WriteBehindStore::Prefetch(std::string_view key) const {
  const HashedKey hashed_key = HashedKey::Create(key);
  state_->overlay.active->index.Prefetch(hashed_key);
  state_->overlay.frozen->index.Prefetch(hashed_key);
}

void WriteBehindStore::Scan(std::string_view begin, std::string_view end, const Visitor& visitor) {
  if (!IsBeforeEnd(begin, end)) return;
  state_->IndexSnapshotRanges();
  OverlayCursor updated(state_->overlay, begin, end);
  BackingCursor stored(*state_->backing_store, state_->overlay, begin, end,
                       /*is_cache_only=*/state_->misses != nullptr);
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
  std::unique_ptr<KeyValueStore> backing_store = state_->backing_store->CreateSnapshot();
  auto snapshot = std::make_unique<WriteBehindStore>(*backing_store);
  snapshot->state_->owned_backing_store = std::move(backing_store);
  for (const Layer* layer : {state_->overlay.frozen.get(), state_->overlay.active.get()}) {
    std::ranges::copy(layer->log.ranges(), std::back_inserter(snapshot->state_->snapshot_ranges));
  }
  snapshot->state_->status = state_->status;
  return snapshot;
}

std::unique_ptr<WriteBehindStore> WriteBehindStore::CreateReplica() {
  state_->Publish();
  const auto feed = std::make_shared<ChangeFeed>(state_->backing_store->CreateSnapshot());
  feed->Publish(state_->overlay.frozen->log.ranges());
  feed->Publish(ChangeFeed::CheckpointStart());
  feed->Publish(state_->overlay.active->log.ranges());
  state_->status.ok() ? state_->feeds.push_back(feed) : feed->Close();
  return std::unique_ptr<WriteBehindStore>(new WriteBehindStore(feed));
}

bool WriteBehindStore::HasReplicas() const { return !state_->feeds.empty(); }

void WriteBehindStore::Publish() { state_->Publish(); }

bool WriteBehindStore::ReadReplica(KeyFilter accept_update, absl::FunctionRef<void()> read) {
  Overlay& overlay = state_->overlay;
  return state_->source_feed->Read([&](const std::vector<ChangeFeed::Event>& events, KeyValueStore& backing_store) {
    for (const ChangeFeed::Event& event : events) {
      std::visit(Overloaded{[&](const ChangeRange& range) { state_->IndexRange(range, accept_update); },
                            [&](const ChangeFeed::CheckpointStart&) { overlay.Freeze(); },
                            [&](const ChangeFeed::CheckpointEnd&) { overlay.DropFrozenLayer(); }},
                 event);
    }
    state_->backing_store = &backing_store;
    read();
    state_->backing_store = nullptr;
  });
}

Task<Status> WriteBehindStore::RunOffLoop(std::function<Status()> work) {
  return state_->backing_store->RunWithWrites(std::move(work));
}

void WriteBehindStore::SetUpdateObserver(std::function<void(std::string_view key)> observer) {
  update_observer_ = std::move(observer);
}

void WriteBehindStore::Put(std::string_view key, std::string_view value) {
  if (update_observer_) update_observer_(key);
  state_->overlay.active->Update(key, value);
}

void WriteBehindStore::Delete(std::string_view key) {
  if (update_observer_) update_observer_(key);
  state_->overlay.active->Update(key, std::nullopt);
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
  return state_->overlay.active->GetByteCount() +
         (state_->has_write_failed ? state_->overlay.frozen->GetByteCount() : 0);
}

// Not a coroutine, so that the batch is cut at the call and not when the task starts.
Task<Status> WriteBehindStore::Checkpoint() {
  state_->FreezeActiveLayer();
  return state_->WriteFrozenLayer();
}

}  // namespace rowan

#include "simulator/disk_contents.h"

#include <algorithm>

namespace rowan::simulator {
namespace {

constexpr uint64_t kSectorBytes = 512;
// Bounds the memory of a store that is never synced.
constexpr size_t kMaxStoreStates = 32;

}  // namespace

Buffer SparseBytes::Read(uint64_t offset, size_t length) const {
  if (offset >= size_) return {};
  Buffer result = Buffer::AllocateZeroed(std::min<uint64_t>(length, size_ - offset));
  auto extent = extents_.upper_bound(offset);
  if (extent != extents_.begin()) --extent;
  for (; extent != extents_.end() && extent->first < offset + result.size(); ++extent) {
    const uint64_t begin = std::max(offset, extent->first);
    if (begin >= extent->first + extent->second.size()) continue;
    const std::span<char> destination = result.mutable_span().subspan(begin - offset);
    extent->second.view().copy(destination.data(), destination.size(), begin - extent->first);
  }
  return result;
}

void SparseBytes::Write(uint64_t offset, Buffer data) {
  EraseRange(offset, offset + data.size());
  size_ = std::max(size_, offset + data.size());
  allocated_bytes_ += data.size();
  extents_.emplace(offset, std::move(data));
}

void SparseBytes::Resize(uint64_t size) {
  if (size < size_) EraseRange(size, size_);
  size_ = size;
}

uint64_t SparseBytes::FindAllocatedByte(uint64_t index) const {
  auto extent = extents_.begin();
  for (; index >= extent->second.size(); ++extent) index -= extent->second.size();
  return extent->first + index;
}

void SparseBytes::FlipBit(uint64_t offset, int bit) {
  Buffer byte = Read(offset, 1);
  if (byte.empty()) return;
  byte.mutable_span()[0] ^= static_cast<char>(1 << bit);
  Write(offset, std::move(byte));
}

void SparseBytes::SplitExtent(uint64_t offset) {
  const auto next = extents_.lower_bound(offset);
  if (next == extents_.begin()) return;
  auto& [start, data] = *std::prev(next);
  const uint64_t head_size = offset - start;
  if (head_size >= data.size()) return;
  extents_.emplace_hint(next, offset, data.Slice(head_size, data.size() - head_size));
  data = data.Slice(0, head_size);
}

void SparseBytes::EraseRange(uint64_t begin, uint64_t end) {
  SplitExtent(begin);
  SplitExtent(end);
  for (auto extent = extents_.lower_bound(begin); extent != extents_.end() && extent->first < end;) {
    allocated_bytes_ -= extent->second.size();
    extent = extents_.erase(extent);
  }
}

void FileContents::Write(uint64_t offset, Buffer data) {
  if (!data.empty()) AddChange({offset, std::move(data)});
}

void FileContents::Truncate(uint64_t size) { AddChange({size, {}}); }

void FileContents::AddChange(Change change) {
  change.ApplyTo(current_);
  unsynced_.push_back(std::move(change));
  ++version_;
}

void FileContents::Sync(uint64_t version) {
  for (; version_ - unsynced_.size() < version; unsynced_.pop_front()) unsynced_.front().ApplyTo(durable_);
}

void FileContents::AbandonUnsyncedChanges(Scheduler& scheduler) {
  // Drawn once, so that losing everything and keeping everything are both likely, however many changes there are.
  const double keep_probability = static_cast<double>(scheduler.GetRandomBelow(4)) / 3;
  for (const Change& change : unsynced_) {
    if (scheduler.DrawBoolean(keep_probability)) {
      change.ApplyTo(durable_);
    } else if (scheduler.DrawBoolean(0.5)) {
      ApplyRandomSectors(change, scheduler);
    }
  }
  unsynced_.clear();
}

void FileContents::ApplyRandomSectors(const Change& change, Scheduler& scheduler) {
  const uint64_t end = change.offset + change.data.size();
  for (uint64_t offset = change.offset; offset < end;) {
    const uint64_t length = std::min(end - offset, kSectorBytes - offset % kSectorBytes);
    if (scheduler.DrawBoolean(0.5)) durable_.Write(offset, change.data.Slice(offset - change.offset, length));
    offset += length;
  }
  // The new file size may have reached the disk without the data.
  if (end > durable_.size() && scheduler.DrawBoolean(0.5)) durable_.Resize(end);
}

void FileContents::LosePower(Scheduler& scheduler) {
  AbandonUnsyncedChanges(scheduler);
  current_ = durable_;
}

void FileContents::Corrupt(Scheduler& scheduler) {
  const uint64_t offset = current_.FindAllocatedByte(scheduler.GetRandomBelow(current_.allocated_bytes()));
  const int bit = static_cast<int>(scheduler.GetRandomBelow(8));
  current_.FlipBit(offset, bit);
  durable_.FlipBit(offset, bit);
}

void StoreContents::Write(std::vector<KeyValueUpdate> updates, Scheduler& scheduler) {
  PersistentMap next = current();
  for (KeyValueUpdate& update : updates) {
    update.value ? next.Put({std::move(update.key), *std::move(update.value)}) : next.Erase(update.key);
  }
  states_.emplace(version() + 1, std::move(next));
  if (states_.size() <= kMaxStoreStates) return;
  states_.erase(std::next(states_.begin(), 1 + static_cast<int>(scheduler.GetRandomBelow(states_.size() - 2))));
}

void StoreContents::Sync(uint64_t version) { states_.erase(states_.begin(), states_.lower_bound(version)); }

void StoreContents::LosePower(Scheduler& scheduler) {
  PersistentMap survivor =
      std::next(states_.begin(), static_cast<int>(scheduler.GetRandomBelow(states_.size())))->second;
  states_ = {{version(), std::move(survivor)}};
}

void StoreContents::Corrupt(Scheduler& scheduler) {
  PersistentMap::Cursor cursor(current(), {});
  for (uint64_t index = scheduler.GetRandomBelow(current().entry_count()); index > 0; --index) cursor.Advance();
  const PersistentMap::Entry* entry = cursor.GetEntry();
  for (auto& [version, state] : states_) {
    if (state.Find(entry->key) == entry) state.Put({entry->key, entry->value, /*is_corrupt=*/true});
  }
}

}  // namespace rowan::simulator

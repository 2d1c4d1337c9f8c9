#include "runtime/change_log/change_index.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace rowan {

ChangeIndex::Prefix ChangeIndex::GetPrefix(std::string_view key) {
  // In a shard's store, these are the volume, its table and the kind of record (volume/map/keys.h).
  constexpr size_t kPrefixBytes = 11;
  unsigned char padded[kPrefixBytes] = {};
  const auto* bytes = reinterpret_cast<const unsigned char*>(key.data());
  if (key.size() < kPrefixBytes) bytes = std::ranges::copy(key, padded).out - key.size();
  return {boost::endian::load_big_u64(bytes), boost::endian::load_big_u24(bytes + sizeof(uint64_t))};
}

void ChangeIndex::Add(const Change& change) {
  if (queued_.size() == queued_.capacity()) FinishAdding();
  latest_.prefetch(change.hashed_key());
  queued_.push_back(&change);
}

const Change* ChangeIndex::Find(HashedKey key) const {
  for (auto change = queued_.rbegin(); change != queued_.rend(); ++change) {
    if ((*change)->hash == key.hash && (*change)->key() == key.key) return *change;
  }
  const auto found = latest_.find(key);
  return found != latest_.end() ? found->change : nullptr;
}

void ChangeIndex::FinishAdding() {
  if (queued_.empty()) return;
  for (const Change* change : queued_) Insert(*change);
  queued_.clear();
}

void ChangeIndex::Insert(const Change& change) {
  const Slot& slot =
      *latest_.lazy_emplace(change.hashed_key(), [&](const auto& construct) { construct(Slot{&change}); });
  if (slot.change != &change) payload_byte_count_ -= std::exchange(slot.change, &change)->GetPayloadSize();
  payload_byte_count_ += change.GetPayloadSize();
  unsorted_[GetPrefix(change.key())].push_back(&change);
}

void ChangeIndex::RetainSegment(const ChangeRange& range) {
  if (segments_.empty() || segments_.back() != range.segment) segments_.push_back(range.segment);
}

std::vector<const Change*> ChangeIndex::ListChanges() const {
  // With the start of each key beside its pointer, few comparisons miss the CPU's cache.
  struct SortKey {
    std::array<uint64_t, 3> words{};
    const Change* change = nullptr;
  };
  std::vector<SortKey> keys;
  keys.reserve(latest_.size());
  for (const Slot slot : latest_) keys.push_back({.change = slot.change});
  for (SortKey& key : keys) {
    key.change->key().copy(reinterpret_cast<char*>(key.words.data()), sizeof(key.words));
    for (uint64_t& word : key.words) boost::endian::big_to_native_inplace(word);
  }
  std::ranges::sort(keys, [](const SortKey& left, const SortKey& right) {
    const auto order = left.words <=> right.words;
    return order != 0 ? order < 0 : left.change->key() < right.change->key();
  });
  std::vector<const Change*> changes;
  changes.reserve(keys.size());
  for (const SortKey& key : keys) changes.push_back(key.change);
  return changes;
}

void ChangeIndex::SortRange(std::string_view begin, std::string_view end) {
  FinishAdding();
  auto group = unsorted_.lower_bound(GetPrefix(begin));
  for (; group != unsorted_.end() && (end.empty() || group->first <= GetPrefix(end)); group = unsorted_.erase(group)) {
    ++sort_count_;
    for (const Change* change : group->second) {
      if (change->is_deletion()) {
        sorted_.erase(change->key());
      } else {
        sorted_.insert(Slot{change}).first->change = change;
      }
    }
  }
}

ChangeIndex::Cursor::Cursor(ChangeIndex& index, std::string_view begin, std::string_view end)
    : index_(index), end_(end) {
  index.SortRange(begin, end);
  position_ = index_.sorted_.lower_bound(begin);
  LoadCurrent();
}

void ChangeIndex::Cursor::Next() {
  position_ = sort_count_ == index_.sort_count_ ? std::next(position_) : index_.sorted_.upper_bound(current_->key());
  LoadCurrent();
}

void ChangeIndex::Cursor::LoadCurrent() {
  sort_count_ = index_.sort_count_;
  const bool is_valid = position_ != index_.sorted_.end() && (end_.empty() || position_->change->key() < end_);
  current_ = is_valid ? position_->change : nullptr;
}

}  // namespace rowan

#include "runtime/change_log/change_feed.h"

namespace rowan {

void ChangeFeed::Publish(const std::vector<ChangeRange>& ranges) {
  const std::lock_guard lock(queue_mutex_);
  if (has_ended_) return;
  for (const ChangeRange& range : ranges) {
    backlog_bytes_ += reinterpret_cast<const char*>(range.end) - reinterpret_cast<const char*>(range.begin);
    auto* last = queue_.empty() ? nullptr : std::get_if<ChangeRange>(&queue_.back());
    if (last != nullptr && last->segment == range.segment) {
      last->end = range.end;
    } else {
      queue_.emplace_back(range);
    }
  }
  has_ended_ = backlog_bytes_ > max_backlog_bytes_;
  if (has_ended_) queue_.clear();
}

void ChangeFeed::Publish(Event event) {
  const std::lock_guard lock(queue_mutex_);
  if (!has_ended_) queue_.push_back(std::move(event));
}

bool ChangeFeed::Read(absl::FunctionRef<void(const std::vector<Event>&, KeyValueStore&)> read) {
  const std::lock_guard read_lock(read_mutex_);
  {
    const std::lock_guard lock(queue_mutex_);
    if (has_ended_) return false;
    read_events_.swap(queue_);
    backlog_bytes_ = 0;
  }
  for (Event& event : read_events_) {
    if (auto* end = std::get_if<CheckpointEnd>(&event)) backing_store_ = std::move(end->backing_store);
  }
  read(read_events_, *backing_store_);
  read_events_.clear();
  return true;
}

void ChangeFeed::Close() {
  const std::lock_guard read_lock(read_mutex_);
  const std::lock_guard lock(queue_mutex_);
  has_ended_ = true;
  queue_.clear();
  backing_store_ = nullptr;
  is_closed_ = true;
}

}  // namespace rowan

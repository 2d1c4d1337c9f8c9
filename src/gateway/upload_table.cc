#include "gateway/upload_table.h"

namespace rowan {
namespace {

// Enough for several hundred GiB per second.
constexpr size_t kMaxReservationCount = 32 * 1024;

}  // namespace

Status UploadTable::AddReservation(Attachment::ObjectReservation first, std::string client_name) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= kMaxReservationCount) {
    return MakeError(ErrorCode::kOverloaded, "the gateway has {} reservations for uploads", entries_.size());
  }
  const Key key = GetKey(*first);
  entries_.emplace(key, Entry{std::move(first), std::move(client_name)});
  return {};
}

void UploadTable::RemoveReservation(const ObjectId& first) {
  const std::lock_guard lock(mutex_);
  entries_.erase(GetKey(first));
}

void UploadTable::RemoveAllReservations() {
  const std::lock_guard lock(mutex_);
  entries_.clear();
}

Attachment::ObjectReservation UploadTable::ClaimObject(const ObjectId& object, const std::string& client_name) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.lower_bound(GetKey(object));
  if (found == entries_.end()) {
    return nullptr;
  }
  Entry& entry = found->second;
  const ObjectId& first = *entry.first;
  const uint64_t index = object.sequence - first.sequence;
  const bool is_reserved = object.volume == first.volume && object.generation == first.generation &&
                           index < entry.is_claimed.size() && object.placement.group() == first.placement.group() &&
                           client_name == entry.client_name;
  if (!is_reserved || entry.is_claimed[index]) {
    return nullptr;
  }
  entry.is_claimed.set(index);
  return entry.first;
}

}  // namespace rowan

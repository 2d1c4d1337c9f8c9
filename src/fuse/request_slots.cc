#include "fuse/request_slots.h"

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kSlotBytes = kMaxIoBytes + 64 * kKiB;
static_assert(sizeof(RequestSlot) <= kSlotBytes);
// Free slots keep their pages up to this total, because faulting them in again costs more than the copy of a write.
constexpr size_t kMaxFreeResidentBytes = 32 * kMiB;
constexpr size_t kMinDiscardedBytes = 16 * kKiB;

}  // namespace

RequestSlots::RequestSlots(int file) : memory_(file, kSlotBytes) {
  for (char* chunk : memory_.chunks()) {
    auto& slot = *reinterpret_cast<RequestSlot*>(chunk);
    slot.header.opcode == 0 ? Free(slot) : inherited_slots_.push_back(&slot);
  }
  std::ranges::sort(inherited_slots_, {}, [](const RequestSlot* slot) { return slot->header.unique; });
}

RequestSlot& RequestSlots::Allocate() {
  const std::lock_guard lock(mutex_);
  if (free_slots_.empty()) return *reinterpret_cast<RequestSlot*>(memory_.AddChunk());
  RequestSlot& slot = *free_slots_.back();
  free_slots_.pop_back();
  free_resident_bytes_ -= slot.resident_bytes;
  return slot;
}

void RequestSlots::Free(RequestSlot& slot) {
  slot.Clear();
  slot.resident_bytes = std::max(slot.resident_bytes, slot.header.len);
  std::unique_lock lock(mutex_);
  if (slot.resident_bytes >= kMinDiscardedBytes && free_resident_bytes_ >= kMaxFreeResidentBytes) {
    lock.unlock();
    SharedMemory::DiscardPages({slot.arguments, std::exchange(slot.resident_bytes, 0)});
    lock.lock();
  }
  free_resident_bytes_ += slot.resident_bytes;
  free_slots_.push_back(&slot);
}

}  // namespace rowan

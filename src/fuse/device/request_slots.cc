#include "fuse/device/request_slots.h"

#include <algorithm>
#include <cstring>

namespace rowan {
namespace {

constexpr size_t kSlotBytes = kMaxIoBytes + 64 * kKiB;
static_assert(sizeof(RequestSlot) <= kSlotBytes);
// Free slots keep their pages up to this total, because faulting them in again costs more than the copy of a write.
constexpr size_t kMaxFreeResidentBytes = 32 * kMiB;
constexpr size_t kMaxReadOnlyRequestBytes = 16 * kKiB;
constexpr size_t kMinDiscardedBytes = 16 * kKiB;

}  // namespace

RequestSlots::RequestSlots(int file, bool receives_writes)
    : max_request_bytes_(receives_writes ? RequestSlot::kCapacity : kMaxReadOnlyRequestBytes),
      memory_(file, kSlotBytes) {
  for (char* chunk : memory_.chunks()) {
    auto& slot = *reinterpret_cast<RequestSlot*>(chunk);
    slot.header.opcode == 0 ? Free(slot) : inherited_slots_.push_back(&slot);
  }
  const auto get_key = [](const RequestSlot* slot) { return std::pair(slot->header.unique, slot->header.opcode); };
  std::ranges::sort(inherited_slots_, {}, get_key);
  // The predecessor may have been killed within MoveRequest.
  for (auto duplicate = inherited_slots_.begin();
       (duplicate = std::ranges::adjacent_find(duplicate, inherited_slots_.end(), {}, get_key)) !=
       inherited_slots_.end();) {
    Free(**duplicate);
    duplicate = inherited_slots_.erase(duplicate);
  }
}

RequestSlot& RequestSlots::AllocateReceiveSlot() {
  RequestSlot& slot = Allocate();
  slot.resident_bytes = std::max<size_t>(slot.resident_bytes, max_request_bytes_);
  std::memset(slot.GetBuffer().data(), 0, max_request_bytes_);
  return slot;
}

RequestSlot& RequestSlots::MoveRequest(RequestSlot& receive_slot) {
  RequestSlot& slot = Allocate();
  fuse_in_header header = receive_slot.header;
  const uint32_t opcode = std::exchange(header.opcode, 0);
  slot.header = header;
  slot.is_complete = true;
  std::memcpy(slot.arguments, receive_slot.arguments, header.len - sizeof(header));
  std::atomic_signal_fence(std::memory_order_seq_cst);
  slot.header.opcode = opcode;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  receive_slot.Clear();
  return slot;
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

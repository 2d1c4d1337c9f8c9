#include "fuse/device/request_slots.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace rowan {
namespace {

constexpr size_t kSlotBytes = kMaxIoBytes + 64 * kKiB;
static_assert(sizeof(RequestSlot) <= kSlotBytes);
constexpr size_t kSmallSlotBytes = 192 * kKiB;
constexpr size_t kMaxSmallRequestBytes = kSmallSlotBytes - 4 * kKiB;
// The free slots of each size keep their pages up to this total, because faulting them in again costs more than the
// copy of a write.
constexpr size_t kMaxFreeResidentBytes = 32 * kMiB;
constexpr size_t kMaxReadOnlyRequestBytes = 16 * kKiB;
constexpr size_t kMinDiscardedBytes = 16 * kKiB;

// Returns the size that covers the request and the resident pages of the slot `index`.
size_t ReadUsedBytes(int file, size_t index) {
  const auto read_field = [&](size_t field_offset) {
    uint32_t value = 0;
    ROWAN_CHECK(pread(file, &value, sizeof(value), static_cast<off_t>(index * kSlotBytes + field_offset)) > 0);
    return value;
  };
  return std::max(read_field(offsetof(RequestSlot, resident_bytes)), read_field(offsetof(RequestSlot, header.len)));
}

}  // namespace

RequestSlots::RequestSlots(int file, bool receives_writes)
    : file_(file), max_request_bytes_(receives_writes ? RequestSlot::kCapacity : kMaxReadOnlyRequestBytes) {
  struct stat attributes{};
  ROWAN_CHECK(fstat(file, &attributes) == 0);
  while (slots_.size() < attributes.st_size / kSlotBytes) {
    RequestSlot& slot = MapNextSlot(ReadUsedBytes(file, slots_.size()));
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

RequestSlots::~RequestSlots() {
  for (RequestSlot* slot : slots_) munmap(slot, GetMappedBytes(*slot));
}

RequestSlot& RequestSlots::AllocateReceiveSlot() {
  RequestSlot& slot = Allocate(RequestSlot::kCapacity);
  slot.resident_bytes = std::max<size_t>(slot.resident_bytes, max_request_bytes_);
  std::memset(slot.GetBuffer().data(), 0, max_request_bytes_);
  return slot;
}

RequestSlot& RequestSlots::MoveRequest(RequestSlot& receive_slot) {
  RequestSlot& slot = Allocate(receive_slot.header.len);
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

RequestSlot& RequestSlots::Allocate(size_t request_bytes) {
  const std::lock_guard lock(mutex_);
  FreeList& list = request_bytes <= kMaxSmallRequestBytes ? free_small_slots_ : free_large_slots_;
  if (list.slots.empty()) {
    ROWAN_CHECK(ftruncate(file_, static_cast<off_t>((slots_.size() + 1) * kSlotBytes)) == 0);
    return MapNextSlot(request_bytes);
  }
  RequestSlot& slot = *list.slots.back();
  list.slots.pop_back();
  list.resident_bytes -= slot.resident_bytes;
  return slot;
}

RequestSlot& RequestSlots::MapNextSlot(size_t request_bytes) {
  const bool is_large = request_bytes > kMaxSmallRequestBytes;
  void* const address = mmap(nullptr, is_large ? kSlotBytes : kSmallSlotBytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                             file_, static_cast<off_t>(slots_.size() * kSlotBytes));
  ROWAN_CHECK(address != MAP_FAILED);
  slots_.push_back(static_cast<RequestSlot*>(address));
  if (is_large) large_slots_.insert(slots_.back());
  return *slots_.back();
}

size_t RequestSlots::GetMappedBytes(const RequestSlot& slot) const {
  return large_slots_.contains(&slot) ? kSlotBytes : kSmallSlotBytes;
}

void RequestSlots::Free(RequestSlot& slot) {
  slot.Clear();
  slot.resident_bytes = std::max(slot.resident_bytes, slot.header.len);
  std::unique_lock lock(mutex_);
  FreeList& list = large_slots_.contains(&slot) ? free_large_slots_ : free_small_slots_;
  if (slot.resident_bytes >= kMinDiscardedBytes && list.resident_bytes >= kMaxFreeResidentBytes) {
    lock.unlock();
    SharedMemory::DiscardPages({slot.arguments, std::exchange(slot.resident_bytes, 0)});
    lock.lock();
  }
  list.resident_bytes += slot.resident_bytes;
  list.slots.push_back(&slot);
}

}  // namespace rowan

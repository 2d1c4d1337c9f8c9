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
static_assert(offsetof(RequestSlot, header) == 8);
constexpr size_t kSplitPageBytes = 4 * kKiB;
constexpr size_t kSmallSlotBytes = 192 * kKiB;
// The small free slots, and all others, keep their pages up to this total, because faulting them in again costs more
// than the copy of a write.
constexpr size_t kMaxFreeResidentBytes = 32 * kMiB;
constexpr size_t kMaxReadOnlyRequestBytes = 16 * kKiB;
constexpr size_t kMinDiscardedBytes = 16 * kKiB;

size_t SelectMappedBytes(size_t request_bytes) {
  size_t mapped_bytes = kSmallSlotBytes;
  while (mapped_bytes < request_bytes + 4 * kKiB) mapped_bytes *= 2;
  return std::min(mapped_bytes, kSlotBytes);
}

template <typename T>
T ReadField(int file, uint64_t offset) {
  T value = 0;
  ROWAN_CHECK(pread(file, &value, sizeof(value), static_cast<off_t>(offset)) > 0);
  return value;
}

// Returns the size that covers the request and the resident pages of the slot at `offset`.
size_t ReadUsedBytes(int file, uint64_t offset) {
  return std::max(ReadField<uint32_t>(file, offset + offsetof(RequestSlot, resident_bytes)),
                  ReadField<uint32_t>(file, offset + offsetof(RequestSlot, header.len)));
}

}  // namespace

RequestSlots::RequestSlots(int file, bool receives_writes)
    : file_(file), max_request_bytes_(receives_writes ? RequestSlot::kCapacity : kMaxReadOnlyRequestBytes) {
  struct stat attributes{};
  ROWAN_CHECK(fstat(file, &attributes) == 0);
  file_bytes_ = attributes.st_size / kSlotBytes * kSlotBytes;
  for (uint64_t offset = 0; offset < file_bytes_;) {
    const size_t split_bytes =
        ReadField<uint16_t>(file, offset + offsetof(RequestSlot, split_page_count)) * kSplitPageBytes;
    RequestSlot& slot =
        MapSlot(offset, split_bytes != 0 ? split_bytes : SelectMappedBytes(ReadUsedBytes(file, offset)));
    offset += split_bytes != 0 ? split_bytes : kSlotBytes - offset % kSlotBytes;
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
  for (const auto& [slot, mapped_bytes] : slots_) munmap(slot, mapped_bytes);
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
  const size_t mapped_bytes = SelectMappedBytes(request_bytes);
  std::vector<RequestSlot*>& free_slots = free_slots_[mapped_bytes];
  if (free_slots.empty()) {
    file_bytes_ += kSlotBytes;
    ROWAN_CHECK(ftruncate(file_, static_cast<off_t>(file_bytes_)) == 0);
    return MapSlot(file_bytes_ - kSlotBytes, mapped_bytes);
  }
  RequestSlot& slot = *free_slots.back();
  free_slots.pop_back();
  GetFreeResidentBytes(mapped_bytes) -= slot.resident_bytes;
  return slot;
}

RequestSlot& RequestSlots::MapSlot(uint64_t offset, size_t mapped_bytes) {
  void* const address =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_, static_cast<off_t>(offset));
  ROWAN_CHECK(address != MAP_FAILED);
  auto* const slot = static_cast<RequestSlot*>(address);
  slots_[slot] = mapped_bytes;
  return *slot;
}

size_t& RequestSlots::GetFreeResidentBytes(size_t mapped_bytes) {
  return mapped_bytes == kSmallSlotBytes ? free_small_resident_bytes_ : free_large_resident_bytes_;
}

void RequestSlots::Free(RequestSlot& slot) {
  slot.Clear();
  slot.resident_bytes = std::max(slot.resident_bytes, slot.header.len);
  std::unique_lock lock(mutex_);
  const size_t mapped_bytes = slots_.at(&slot);
  size_t& free_resident_bytes = GetFreeResidentBytes(mapped_bytes);
  if (slot.resident_bytes >= kMinDiscardedBytes && free_resident_bytes >= kMaxFreeResidentBytes) {
    lock.unlock();
    SharedMemory::DiscardPages({slot.arguments, std::exchange(slot.resident_bytes, 0)});
    lock.lock();
  }
  free_resident_bytes += slot.resident_bytes;
  free_slots_[mapped_bytes].push_back(&slot);
}

}  // namespace rowan

// The buffers into which the kernel copies FUSE requests. A request stays in its slot until its reply has been written.
//
// Slots are in shared memory, and there is no moment at which a request is in neither the kernel's queue nor a slot. So
// the successor of a killed process finds every request that awaits a reply, although the kernel never resends one.
// All slots have the same size in the file, but a slot's mapping is only as long as the size class of its first
// request, which saves address space.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <linux/fuse.h>

#include <map>
#include <span>
#include <vector>

#include "rpc/schema/file_types.h"
#include "runtime/shared_memory.h"
#include "runtime/spin_mutex.h"

namespace rowan {

// Its layout is a part of kRetainedFormatVersion.
struct RequestSlot {
  static constexpr size_t kCapacity = kMaxIoBytes + FUSE_MIN_READ_BUFFER;

  static RequestSlot& FromMessage(std::span<char> message) {
    return *reinterpret_cast<RequestSlot*>(message.data() - offsetof(RequestSlot, header));
  }
  std::span<char> GetBuffer() { return {reinterpret_cast<char*>(&header), kCapacity}; }
  std::span<char> GetMessage() { return GetBuffer().first(header.len); }
  void Clear() {
    header.opcode = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    is_complete = is_interrupted = false;
  }

  // The size of the largest request since the slot's pages were last discarded.
  uint32_t resident_bytes;
  // Set once read(2) has returned.
  bool is_complete;
  // The kernel sends a request's INTERRUPT only once.
  bool is_interrupted;
  // If not 0, the slot ends after this many units of 4 KiB, and another one follows. Only a predecessor of 0.4 sets it.
  uint16_t split_page_count;
  // The opcode of an empty slot is 0.
  fuse_in_header header;
  char arguments[kCapacity - sizeof(fuse_in_header)];
};

// Thread-safe.
class RequestSlots {
 public:
  // The caller keeps `file` open.
  RequestSlots(int file, bool receives_writes);
  RequestSlots(const RequestSlots&) = delete;
  RequestSlots& operator=(const RequestSlots&) = delete;
  ~RequestSlots();

  // The slots that were in use at construction, in the order of their requests.
  std::vector<RequestSlot*> TakeInheritedSlots() { return std::move(inherited_slots_); }
  // A slot for read(2), whose pages are present. Once SIGKILL is pending, the kernel refuses to fault a page in for its
  // copy, and fails the request with EIO.
  RequestSlot& AllocateReceiveSlot();
  // Moves the request to a slot of its own.
  RequestSlot& MoveRequest(RequestSlot& receive_slot);
  void Free(RequestSlot& slot);

 private:
  RequestSlot& Allocate(size_t request_bytes);
  RequestSlot& MapSlot(uint64_t offset, size_t mapped_bytes);
  size_t& GetFreeResidentBytes(size_t mapped_bytes);

  const int file_;
  const size_t max_request_bytes_;
  SpinMutex mutex_;                                  // Guards the members below.
  absl::flat_hash_map<RequestSlot*, size_t> slots_;  // To the size of its mapping.
  size_t file_bytes_ = 0;
  std::vector<RequestSlot*> inherited_slots_;
  // By the size of their mappings. The most recently used is last.
  std::map<size_t, std::vector<RequestSlot*>> free_slots_;
  size_t free_small_resident_bytes_ = 0;
  size_t free_large_resident_bytes_ = 0;
};

}  // namespace rowan

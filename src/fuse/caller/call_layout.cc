#include "fuse/caller/call_layout.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/caller/caller.h"

namespace rowan {

std::vector<size_t> CallLayout::ListPossibleIndexes(ByteRange range) const {
  std::vector<size_t> indexes;
  uint64_t offset_in_call = 0;
  for (size_t index = 0; index < part_lengths.size(); offset_in_call += part_lengths[index++]) {
    if (part_lengths[index] == range.length && (!call.offset || *call.offset + offset_in_call == range.offset)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<size_t> ComputePartLengths(std::span<const iovec> buffers, size_t request_page_count, size_t page_bytes) {
  std::vector<size_t> lengths;
  size_t free_page_count = 0;
  for (const iovec& buffer : buffers) {
    size_t offset_in_page = reinterpret_cast<uintptr_t>(buffer.iov_base) % page_bytes;
    for (size_t remaining_bytes = buffer.iov_len; remaining_bytes > 0; offset_in_page = 0) {
      if (free_page_count == 0) {
        lengths.push_back(0);
        free_page_count = request_page_count;
      }
      const size_t length = std::min(remaining_bytes, free_page_count * page_bytes - offset_in_page);
      free_page_count -= (offset_in_page + length + page_bytes - 1) / page_bytes;
      lengths.back() += length;
      remaining_bytes -= length;
    }
  }
  return lengths;
}

bool CallPart::IsOfExecutedProgram() const { return GetRequiredBits(open_flags) == S_IXOTH; }

CallLayout ReadCallLayout(pid_t thread_id, CallKind kind, size_t request_page_count) {
  CallLayout layout{ReadSystemCall(thread_id)};
  if (layout.call.kind != kind) return layout;
  layout.buffers = ReadCallBuffers(thread_id, layout.call);
  for (const iovec& buffer : layout.buffers) layout.length += std::min(buffer.iov_len, kMaxIoBytes + 1);
  if (layout.length <= kMaxIoBytes) {
    layout.part_lengths = ComputePartLengths(layout.buffers, request_page_count, getpagesize());
  }
  return layout;
}

}  // namespace rowan

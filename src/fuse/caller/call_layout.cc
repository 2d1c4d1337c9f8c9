#include "fuse/caller/call_layout.h"

#include <fcntl.h>
#include <sys/resource.h>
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

// Each buffer touches at most two pages that it does not fill.
bool MayFillRequest(const SystemCall& call, uint64_t request_bytes, size_t request_page_count, size_t page_bytes) {
  return request_bytes / page_bytes + 2 * (call.is_vectored ? call.count : 1) >= request_page_count;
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

std::optional<Buffer> ReadLaterParts(const CallPart& part, bool may_be_continuation, size_t request_page_count) {
  CallLayout layout = ReadCallLayout(part.thread_id, CallKind::kWrite, request_page_count);
  // No part of such a call is joined, so none can be mistaken for a first part.
  if (layout.length > kMaxIoBytes) return Buffer();
  // An append ignores the call's offset.
  if ((part.open_flags & O_APPEND) != 0 || (layout.call.flags & RWF_APPEND) != 0) layout.call.offset.reset();
  const std::vector<size_t> indexes = layout.ListPossibleIndexes(part.range);
  if (indexes.empty()) return std::nullopt;
  if (indexes.front() + 1 == layout.part_lengths.size()) return Buffer();
  if ((may_be_continuation ? indexes.back() : indexes.front()) > 0) return std::nullopt;
  rlimit limit{};
  // The kernel shortens a call that would pass the caller's limit on file sizes.
  if (prlimit(part.thread_id, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
      limit.rlim_cur < part.range.offset + layout.length) {
    return std::nullopt;
  }
  size_t skipped_bytes = 0;
  for (iovec& buffer : layout.buffers) {
    const size_t length = std::min(buffer.iov_len, part.range.length - skipped_bytes);
    buffer = {static_cast<char*>(buffer.iov_base) + length, buffer.iov_len - length};
    skipped_bytes += length;
  }
  return ReadCallerMemory(part.thread_id, layout.buffers);
}

}  // namespace rowan

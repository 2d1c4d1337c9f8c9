// How a kernel splits one read or write call into FUSE requests. A request holds a limited number of the caller's
// pages, and each buffer of a vectored call takes at least one. The parts look exactly like separate calls.
#pragma once

#include <span>
#include <vector>

#include "rpc/schema/file_types.h"
#include "runtime/system_call.h"

namespace rowan {

// One READ or WRITE request.
struct CallPart {
  pid_t thread_id = 0;
  InodeId inode;
  uint64_t handle = 0;
  ByteRange range;
  int open_flags = 0;

  // Whether execve has opened the handle. Only the kernel reads such a handle, and neither splits nor splices a read.
  // Before Linux 5.7, execve meanwhile holds the lock that an inspection needs.
  bool IsOfExecutedProgram() const;
};

struct CallLayout {
  SystemCall call;
  std::vector<iovec> buffers;
  uint64_t length = 0;
  // The lengths of the call's requests. Empty if they are unknown, or if `length` exceeds kMaxIoBytes.
  std::vector<size_t> part_lengths;

  // The indexes of `part_lengths` that a request for `range` may have.
  std::vector<size_t> ListPossibleIndexes(ByteRange range) const;
};

std::vector<size_t> ComputePartLengths(std::span<const iovec> buffers, size_t request_page_count, size_t page_bytes);
// False if a request of `call` with `request_bytes` is certain to have room for more pages, and so is the call's last.
bool MayFillRequest(const SystemCall& call, uint64_t request_bytes, size_t request_page_count, size_t page_bytes);
// The thread's current call, with parts only if it is of `kind`. It blocks as ReadSystemCall does.
CallLayout ReadCallLayout(pid_t thread_id, CallKind kind, size_t request_page_count);
// The bytes to commit with the write `part`: the rest of its call if it is certain to be the first part, and none if it
// is the last or its call exceeds kMaxIoBytes. Returns nullopt if parts may follow that resemble a first one.
std::optional<Buffer> ReadLaterParts(const CallPart& part, bool may_be_continuation, size_t request_page_count);

}  // namespace rowan

// What a thread that waits for a FUSE reply is doing: its system call, and the kernel functions on its stack. Only root
// can read a stack, and the names of its functions vary between kernels.
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "fuse/caller/proc_inspector.h"
#include "runtime/kernel_release.h"

namespace rowan {
namespace {

// The stack of a running thread is empty, and a caller needs some microseconds from its request to its sleep.
constexpr int kMaxReadCount = 32;
// About the validation that an inspection saves. An execve on an old kernel waits this long once.
constexpr Duration kLockTimeout = 5ms;
// For an inspection that only saves a validation, in case a kernel's release does not tell its locking.
constexpr Duration kOptionalInspectionTimeout = 100ms;
// An execve may need a notification, which needs a worker too. So the inspections that wait for an execve may occupy
// only half of the runtime's workers.
constexpr size_t kMaxInspectionCount = 32;
// A stack without any of them proves that a write has returned, so inlining or renaming one must not hide the call.
constexpr auto kWriteFunctions =
    std::to_array<std::string_view>({"fuse_direct_IO", "__fuse_direct_IO", "fuse_direct_io", "fuse_direct_write_iter",
                                     "fuse_file_write_iter", "aio_write", "io_write"});

// Both files need a lock that execve takes. Older kernels hold it during the path walk. Newer ones take it only after
// the last walk, when the process has no other thread any more, and send no kTransfer for that thread meanwhile.
bool HasLateExecLock() {
  static const bool kResult = IsKernelAtLeast("5.8");
  return kResult;
}

// Returns a permit that lasts until its last copy is destroyed. Returns null at the limit, or while an earlier
// inspection of `thread_id` has one. Only handlers call it, and they run one at a time.
std::shared_ptr<pid_t> AdmitInspection(pid_t thread_id) {
  static std::array<std::weak_ptr<pid_t>, kMaxInspectionCount> permits;
  std::weak_ptr<pid_t>* free_entry = nullptr;
  for (auto& entry : permits) {
    const auto other_id = entry.lock();
    if (other_id && *other_id == thread_id) return nullptr;
    if (!other_id) free_entry = &entry;
  }
  if (free_entry == nullptr) return nullptr;
  auto permit = std::make_shared<pid_t>(thread_id);
  *free_entry = permit;
  return permit;
}

template <typename T>
Task<T> InspectDuringPathWalk(PosixRuntime& runtime, pid_t thread_id, T (*inspect)(pid_t),
                              Duration timeout = kLockTimeout) {
  const auto permit = AdmitInspection(thread_id);
  if (!permit) co_return T();
  co_return co_await CallOnWorker(runtime, timeout, [permit, inspect] { return inspect(*permit); });
}

RequestOrigin ReadRequestOrigin(pid_t thread_id) {
  const FileDescriptor file = OpenProcessFile(thread_id, "stack");
  std::array<char, 4096> bytes{};
  ssize_t size = 0;
  for (int count = 0; size == 0 && count < kMaxReadCount; ++count) {
    size = pread(file.get(), bytes.data(), bytes.size(), 0);
  }
  const std::string_view stack(bytes.data(), std::max<ssize_t>(size, 0));
  // Each line is "[<ADDRESS>] NAME+OFFSET/SIZE". The compiler's copies of a function have names such as NAME.isra.0.
  const auto has = [&](std::string_view name) {
    for (size_t index = stack.find(name); index != stack.npos; index = stack.find(name, index + 1)) {
      const std::string_view rest = stack.substr(index + name.size());
      if (stack.substr(0, index).ends_with("] ") && (rest.starts_with('+') || rest.starts_with('.'))) return true;
    }
    return false;
  };
  return {.is_known = stack.find('+') != stack.npos,  // A kernel without symbols shows only addresses.
          .is_permission_check = has("fuse_do_getattr") && has("fuse_permission"),
          .is_revalidation = has("fuse_dentry_revalidate"),
          .is_first_lookup = has("fuse_lookup"),
          .is_of_renamed_entry = (has("do_renameat2") || has("filename_renameat2")) &&
                                 (has("lookup_one_qstr_excl") || has("__lookup_hash")) && !has("ovl_lookup"),
          .is_of_truncation = has("do_truncate"),
          .is_of_write = std::ranges::any_of(kWriteFunctions, has),
          .is_of_attribute_change = has("fuse_do_setattr")};
}

}  // namespace

Task<RequestOrigin> ProcInspector::FindRequestOrigin(pid_t thread_id) {
  static const bool kCanReadStacks = ReadRequestOrigin(gettid()).is_known;
  if (!kCanReadStacks) co_return RequestOrigin();
  if (HasLateExecLock()) co_return ReadRequestOrigin(thread_id);
  co_return co_await InspectDuringPathWalk(runtime_, thread_id, ReadRequestOrigin);
}

// The hop to a worker and back would cost three times as much as the rest of a buffered write (journal/old-kernels.md).
std::optional<SystemCall> ProcInspector::TryReadTransferCall(pid_t thread_id) {
  FileDescriptor* file = call_files_.Find(thread_id);
  if (file == nullptr) file = &call_files_.Insert(thread_id, OpenProcessFile(thread_id, "syscall"));
  for (int count = 0; count < kMaxReadCount; ++count) {
    const std::optional<SystemCall> call = TryReadSystemCall(*file);
    if (!call) continue;
    if (call->kind != CallKind::kUnknown) return call;
    // The file may be that of an earlier thread with this id.
    *file = OpenProcessFile(thread_id, "syscall");
    return TryReadSystemCall(*file);
  }
  return std::nullopt;
}

Task<SystemCall> ProcInspector::FindSystemCall(pid_t thread_id, WaitingRequest request) {
  if (request == WaitingRequest::kTransfer && HasLateExecLock()) {
    if (const std::optional<SystemCall> call = TryReadTransferCall(thread_id)) co_return *call;
  }
  if (request == WaitingRequest::kOptionalPathWalk) {
    if (!HasLateExecLock()) co_return SystemCall();
    co_return co_await InspectDuringPathWalk(runtime_, thread_id, ReadSystemCall, kOptionalInspectionTimeout);
  }
  if (request == WaitingRequest::kPathWalk && !HasLateExecLock()) {
    co_return co_await InspectDuringPathWalk(runtime_, thread_id, ReadSystemCall);
  }
  co_return co_await CallOnWorker(runtime_, kInspectionTimeout, [thread_id] { return ReadSystemCall(thread_id); });
}

Task<bool> ProcInspector::IsLockDescriptorClosed(pid_t thread_id) {
  return CallOnWorker(runtime_, kInspectionTimeout, [thread_id] {
    const std::optional<uint32_t> descriptor = ReadSystemCall(thread_id).lock_descriptor;
    struct stat link_status{};
    return descriptor && lstat(fmt::format("/proc/{}/fd/{}", thread_id, *descriptor).c_str(), &link_status) != 0 &&
           errno == ENOENT;
  });
}

// The count needs the same lock as the call. On a worker it could time out, and the thread's next write would be split.
Task<std::optional<uint64_t>> ProcInspector::CountWriteCalls(pid_t thread_id) {
  if (HasLateExecLock()) co_return ReadWriteCallCount(thread_id);
  co_return co_await CallOnWorker(runtime_, kInspectionTimeout, [thread_id] { return ReadWriteCallCount(thread_id); });
}

Task<CallLayout> ProcInspector::FindReadLayout(pid_t thread_id, size_t request_page_count) {
  return CallOnWorker(runtime_, kInspectionTimeout,
                      [=] { return ReadCallLayout(thread_id, CallKind::kRead, request_page_count); });
}

Task<std::optional<Buffer>> ProcInspector::FindLaterParts(CallPart write, bool may_be_continuation,
                                                          size_t request_page_count) {
  return CallOnWorker(runtime_, kInspectionTimeout,
                      [=] { return ReadLaterParts(write, may_be_continuation, request_page_count); });
}

}  // namespace rowan

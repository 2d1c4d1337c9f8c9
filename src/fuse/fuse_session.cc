#include "fuse/fuse_session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <cerrno>
#include <fstream>
#include <thread>

#include "base/log.h"
#include "fuse/file_system.h"
#include "fuse/process_status.h"
#include "runtime/file_descriptor.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr unsigned kCommonCapabilities =
    FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_POSIX_ACL | FUSE_CAP_IOCTL_DIR;
constexpr unsigned kMaxBackgroundRequestCount = 1024;
constexpr size_t kReadAheadBytes = kMiB;
// The event loop gets a turn after this much input, so that replies are not starved.
constexpr size_t kMaxBatchBytes = 4 * kMiB;
constexpr size_t kMinRequestCostBytes = 16 * kKiB;
constexpr Duration kSignalPollInterval = 100ms;
constexpr Duration kShutdownTimeout = 3s;

// INIT can only lower the kernel's default of 128 KiB. Only root may raise it; other mounts keep the default.
void RaiseReadAhead(dev_t device_number) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(device_number), minor(device_number)))
      << kReadAheadBytes / kKiB;
}

// Runs `function` on a thread that has no file descriptor but `device`, if that is not negative, and a clone of it at
// that. The kernel ends a killed process's unanswered requests only once its device is closed. A thread that shared the
// device, and waited in the kernel for such a request, would keep it open forever.
void RunWithPrivateDescriptors(int device, const std::function<void()>& function) {
  std::thread([&] {
    const unsigned first_closed = std::max(device, STDERR_FILENO) + 1;
    if (close_range(first_closed, ~0U, CLOSE_RANGE_UNSHARE) != 0) return function();  // Before Linux 5.9.
    if (device >= 0) {
      close_range(STDERR_FILENO + 1, device - 1, 0);
      const FileDescriptor clone(open("/dev/fuse", O_RDWR));
      if (ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &device) == 0) dup2(clone.get(), device);
    }
    function();
  }).join();
}

template <typename T>
T& GetTrailingStruct(const iovec& part) {
  return *reinterpret_cast<T*>(static_cast<char*>(part.iov_base) + part.iov_len - sizeof(T));
}

// A store raises the size before it copies its data. The copy from a null pointer then fails, so no byte changes. It
// leaves an empty page, which the invalidation removes.
void NotifySize(fuse_session* session, fuse_ino_t node, uint64_t size) {
  const auto last_offset = static_cast<off_t>(size - 1);
  fuse_bufvec unreadable_byte{.count = 1, .buf = {{.size = 1, .mem = nullptr}}};
  fuse_lowlevel_notify_store(session, node, last_offset, &unreadable_byte, {});
  fuse_lowlevel_notify_inval_inode(session, node, last_offset, 1);
}

Task<> WaitForTermination(PosixRuntime& runtime, Future<Result<FuseSession::EndCause>> ended) {
  co_await runtime.WaitForTerminationSignal();
  ended.Set(FuseSession::EndCause::kDisconnected);
}

template <typename T>
Task<> SetFuture(Task<T> task, Future<T> future) {
  future.Set(co_await task);
}

}  // namespace

FuseSession::FuseSession(PosixRuntime& runtime, FuseOptions options)
    : runtime_(runtime), options_(std::move(options)) {}

FuseSession::~FuseSession() { Unmount(); }

Task<Result<FuseSession::EndCause>> FuseSession::Serve(FileSystem& file_system, std::function<void()> on_ready) {
  file_system_ = &file_system;
  const Future<Result<EndCause>> ended;
  TaskGroup tasks;
  tasks.Spawn(WaitForTermination(runtime_, ended));
  co_await runtime_.Yield();  // From here on, a signal cannot leave a dead mount behind.
  ROWAN_CO_RETURN_IF_ERROR(Mount());
  runtime_.EnablePolling();
  tasks.Spawn(SetFuture(ReceiveRequests(std::move(on_ready)), ended));
  Result<EndCause> cause = co_await ended.Take();
  co_await runtime_.Yield();  // Receives the RELEASE of a file that was closed just before the signal.
  tasks.Cancel();
  co_await JoinWithTimeout(runtime_, handlers_, kShutdownTimeout);
  Unmount();
  co_return cause;
}

Status FuseSession::Mount() {
  ROWAN_ASSIGN_OR_RETURN(mount_, AttachMount({options_.mount_point, options_.source_name, options_.allows_other_users,
                                              options_.is_read_only, options_.kernel_checks_permissions}));
  fuse_lowlevel_ops operations = file_system_->GetOperations();
  operations.init = [](void* self, fuse_conn_info* connection) {
    static_cast<FuseSession*>(self)->Negotiate(*connection);
  };
  operations.retrieve_reply = [](fuse_req_t request, void* cookie, fuse_ino_t, off_t, fuse_bufvec* data) {
    static_cast<Future<size_t>*>(cookie)->Set(fuse_buf_size(data));
    FromRequest(request).retrievals_.remove_if([](const Future<size_t>& result) { return result.is_set(); });
    fuse_reply_none(request);
  };
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "rowan");
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), this);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) return MakeError(ErrorCode::kIoError, "cannot create a FUSE session");
  session_.reset(session, fuse_session_destroy);
  const int descriptor = fcntl(mount_.device.get(), F_DUPFD_CLOEXEC, 0);
  const fuse_custom_io io{.writev = WriteReply, .read = [](int source, void* buffer, size_t size, void*) {
                            return read(source, buffer, size);
                          }};
  if (fuse_session_custom_io(session, &io, descriptor) != 0) {
    return MakeSystemError(errno, "cannot configure /dev/fuse");
  }
  reply_writer_.emplace(descriptor);
  return {};
}

void FuseSession::Unmount() {
  handlers_.Cancel();
  reply_writer_.reset();
  if (!mount_.device.is_valid()) return;
  DetachMount(std::exchange(mount_, {}), options_.mount_point);
  // A blocked notification keeps `session_` alive, and ends only when the device is closed.
  if (session_)
    dup3(FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), fuse_session_fd(session_.get()), O_CLOEXEC);
}

void FuseSession::Negotiate(fuse_conn_info& connection) {
  connection.want =
      connection.capable & (kCommonCapabilities | options_.capabilities) & ~options_.excluded_capabilities;
  // FUSE_POSIX_ACL implies default_permissions.
  if (!options_.kernel_checks_permissions) connection.want &= ~FUSE_CAP_POSIX_ACL;
  connection.max_background = kMaxBackgroundRequestCount;
  connection.congestion_threshold = kMaxBackgroundRequestCount;
  connection.time_gran = 1;
  patch_next_reply_ = [this](const iovec& payload) {
    if (payload.iov_len != sizeof(fuse_init_out)) return;
    kernel_features_.CompleteInitReply(GetTrailingStruct<fuse_init_out>(payload), options_.kernel_checks_permissions);
  };
}

void FuseSession::ReplyWithDirectHandle(fuse_req_t request, uint64_t handle, bool keeps_pages,
                                        const fuse_entry_param* entry) {
  patch_next_reply_ = [](const iovec& payload) {
    GetTrailingStruct<fuse_open_out>(payload).open_flags |= FOPEN_PARALLEL_DIRECT_WRITES;
  };
  const fuse_file_info file{.direct_io = 1, .keep_cache = keeps_pages, .fh = handle};
  if (entry != nullptr) {
    fuse_reply_create(request, entry, &file);
  } else {
    fuse_reply_open(request, &file);
  }
}

void FuseSession::ReplyEntryBefore(TimePoint deadline, fuse_req_t request, const fuse_entry_param& entry) {
  patch_next_reply_ = [this, deadline](const iovec& payload) {
    reply_deadline_.Arm(static_cast<fuse_entry_out*>(payload.iov_base)->entry_valid_nsec, deadline);
  };
  fuse_reply_entry(request, &entry);
}

void FuseSession::ReplyAttributesBefore(TimePoint deadline, fuse_req_t request, const struct stat& attributes,
                                        Duration timeout) {
  patch_next_reply_ = [this, deadline](const iovec& payload) {
    reply_deadline_.Arm(static_cast<fuse_attr_out*>(payload.iov_base)->attr_valid_nsec, deadline);
  };
  fuse_reply_attr(request, &attributes, ConvertToSeconds(timeout));
}

ssize_t FuseSession::WriteReply(int descriptor, iovec* parts, int part_count, void* session) {
  // A notification has no request id. It may come from a worker thread, which must not touch the session.
  if (static_cast<const fuse_out_header*>(parts[0].iov_base)->unique == 0) {
    const ssize_t size = writev(descriptor, parts, part_count);
    return size < 0 && errno == EFAULT ? 0 : size;  // libfuse would log the error that NotifySize expects.
  }
  FuseSession& self = *static_cast<FuseSession*>(session);
  if (const auto patch = std::exchange(self.patch_next_reply_, nullptr)) patch(parts[part_count - 1]);
  if (self.reply_writer_ && !self.reply_deadline_.is_armed()) {
    return self.reply_writer_->Write({parts, static_cast<size_t>(part_count)}, self.handlers_.size(),
                                     self.runtime_.Now());
  }
  const ssize_t size = writev(descriptor, parts, part_count);
  self.reply_deadline_.Disarm();
  return size;
}

Task<Result<FuseSession::EndCause>> FuseSession::ReceiveRequests(std::function<void()> on_ready) {
  const int descriptor = fuse_session_fd(session_.get());
  const auto watcher = runtime_.Watch(descriptor);
  Buffer buffer = Buffer::Allocate(kMaxIoBytes + FUSE_MIN_READ_BUFFER);
  uint64_t& request_count = runtime_.metrics().GetValue("fuse_requests_total");
  // Handlers start when this task suspends, so the requests that are ready together share their messages.
  for (size_t batch_bytes = 0;;) {
    const ssize_t size = read(descriptor, buffer.mutable_span().data(), buffer.size());
    if (size >= 0) {
      const fuse_buf message{.size = static_cast<size_t>(size), .mem = buffer.mutable_span().data()};
      if (on_ready) kernel_features_ = KernelFeatures(buffer.view().substr(0, size));
      TranslateRequest(buffer.mutable_span());
      fuse_session_process_buf(session_.get(), &message);
      ++request_count;
      if (on_ready) {  // The first request is INIT.
        RaiseReadAhead(mount_.device_number);
        std::exchange(on_ready, nullptr)();
      }
      batch_bytes += std::max(message.size, kMinRequestCostBytes);
      if (batch_bytes < kMaxBatchBytes) continue;
      co_await runtime_.Yield();
    } else if (errno == EAGAIN) {
      co_await watcher->WaitUntilReadable();
    } else if (errno == ENODEV || errno == ECONNABORTED) {
      co_return errno == ENODEV ? EndCause::kUnmounted : EndCause::kDisconnected;
    } else if (errno != EINTR && errno != ENOENT) {
      co_return MakeSystemError(errno, "cannot read /dev/fuse");
    }
    batch_bytes = 0;
  }
}

void FuseSession::StartHandler(fuse_req_t request, RequestKind kind, Task<Status> handler) {
  handlers_.Spawn(RunHandler(request, kind, std::move(handler)));
}

Task<> FuseSession::RunHandler(fuse_req_t request, RequestKind kind, Task<Status> handler) {
  const TimePoint start_time = runtime_.Now();
  std::optional<Status> status;
  WaitQueue changed;
  TaskGroup group;
  group.Spawn(internal::StoreResultAndNotify(std::move(handler), status, changed));
  fuse_req_interrupt_func(
      request, [](fuse_req_t, void* queue) { static_cast<WaitQueue*>(queue)->NotifyAll(); }, &changed);
  if (fuse_req_interrupted(request) == 0) co_await changed.Wait();
  // The kernel reports only the first signal, so a later and fatal one is found by polling.
  while (!status) {
    if (co_await WaitUntil(runtime_, changed, runtime_.Now() + kSignalPollInterval) || status) continue;
    const auto caller = ReadProcessStatus(fuse_req_ctx(request)->pid);
    const int error = SelectInterruptError(kind, caller ? caller->deliverable_signals : 0, runtime_.Now() - start_time);
    if (error == 0) continue;
    fuse_reply_err(request, error);
    co_return;
  }
  if (status->ok()) co_return;
  const int error = ConvertToErrno(status->code);
  if (error == EIO) LogWarning("a request on {:?} failed with EIO: {}", options_.mount_point, *status);
  fuse_reply_err(request, error);
}

Task<> FuseSession::RaiseCachedSize(fuse_ino_t node, uint64_t size) {
  return SendNotification([node, size](fuse_session* session) { NotifySize(session, node, size); });
}

void FuseSession::RaiseCachedSizeWithoutPages(fuse_ino_t node, uint64_t size) {
  NotifySize(session_.get(), node, size);
}

Task<size_t> FuseSession::CountCachedBytes(fuse_ino_t node, ByteRange page) {
  Future<size_t>& result = retrievals_.emplace_back();
  if (fuse_lowlevel_notify_retrieve(session_.get(), node, page.length, static_cast<off_t>(page.offset), &result) != 0) {
    retrievals_.pop_back();
    co_return 0;
  }
  co_return co_await result.Get();
}

void FuseSession::InvalidateAttributes(fuse_ino_t node) {
  if (reply_writer_) fuse_lowlevel_notify_inval_inode(session_.get(), node, /*off=*/-1, 0);
}

Task<> FuseSession::InvalidateEntry(fuse_ino_t directory, std::string name) {
  return SendNotification([directory, name = std::move(name)](fuse_session* session) {
    fuse_lowlevel_notify_inval_entry(session, directory, name.data(), name.size());
  });
}

Task<> FuseSession::InvalidateContent(fuse_ino_t node, ByteRange range) {
  return SendNotification([node, range](fuse_session* session) {
    fuse_lowlevel_notify_inval_inode(session, node, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
  });
}

Task<> FuseSession::SendNotification(std::function<void(fuse_session*)> notify) {
  return runtime_.RunBlocking(
      [session = session_, device = fuse_session_fd(session_.get()), notify = std::move(notify)] {
        RunWithPrivateDescriptors(device, [&] { notify(session.get()); });
      });
}

Task<> FuseSession::LookUpPath(std::string path) {
  return runtime_.RunBlocking([full_path = fmt::format("{}/{}", options_.mount_point, path)] {
    RunWithPrivateDescriptors(-1, [&] { access(full_path.c_str(), F_OK); });
  });
}

}  // namespace rowan

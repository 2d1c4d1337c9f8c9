#include "fuse/device/fuse_connection.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <fstream>

#include "base/log.h"
#include "fuse/caller/process_status.h"
#include "fuse/device/file_system.h"
#include "fuse/device/private_descriptors.h"
#include "fuse/device/reply_deadline.h"
#include "runtime/file_descriptor.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr unsigned kCommonCapabilities =
    FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_POSIX_ACL | FUSE_CAP_IOCTL_DIR;
constexpr unsigned kMaxBackgroundRequestCount = 1024;
constexpr size_t kReadAheadBytes = kMiB;
constexpr Duration kSignalPollInterval = 100ms;
constexpr Duration kShutdownTimeout = 3s;
// The successor repeats the requests that take longer.
constexpr Duration kHandoverDrainTimeout = 100ms;
constexpr Duration kUnmountQueryTimeout = 500ms;
constexpr const char* kCapabilitiesOptionName = "the FUSE capabilities";

enum class EndCause : uint8_t { kUnmount, kHandover };

// The options that the kernel has fixed for the lifetime of the mount, by the name under which users know them.
std::map<std::string, std::string> ListFixedOptions(const FuseOptions& options) {
  return {{"--read-only", fmt::to_string(options.is_read_only)},
          {"SELinux contexts", FormatSelinuxOptions(options.selinux_contexts)},
          {"--allow-other", fmt::to_string(options.allows_other_users || geteuid() == 0)},
          {kCapabilitiesOptionName, fmt::to_string(options.capabilities)}};
}

// umount(8) examines the mount point first, and ignores an error.
bool IsUnmountCommand(pid_t thread_id) { return ReadProcessFile(thread_id, "comm") == "umount\n"; }

// INIT can only lower the kernel's default of 128 KiB. Only root may raise it; other mounts keep the default.
void RaiseReadAhead(dev_t device_number) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(device_number), minor(device_number)))
      << kReadAheadBytes / kKiB;
}

template <typename T>
T& GetTrailingStruct(const iovec& part) {
  return *reinterpret_cast<T*>(static_cast<char*>(part.iov_base) + part.iov_len - sizeof(T));
}

// A store raises the size before it copies its data. The copy from a null pointer then fails, so no byte changes. It
// leaves an empty page, which the invalidation removes.
void NotifySize(fuse_session* library, fuse_ino_t node, uint64_t size) {
  const auto last_offset = static_cast<off_t>(size - 1);
  fuse_bufvec unreadable_byte{.count = 1, .buf = {{.size = 1, .mem = nullptr}}};
  fuse_lowlevel_notify_store(library, node, last_offset, &unreadable_byte, {});
  fuse_lowlevel_notify_inval_inode(library, node, last_offset, 1);
}

Task<> EndAfter(Task<> event, EndCause cause, Future<Result<EndCause>> ended) {
  co_await event;
  ended.Set(cause);
}

Task<> WaitForTermination(PosixRuntime& runtime) { co_await runtime.WaitForTerminationSignal(); }

Task<> EndAfterDisconnection(RequestDispatcher& dispatcher, Future<Result<EndCause>> ended) {
  const Status status = co_await dispatcher.WaitForDisconnection();
  ended.Set(status.ok() ? Result<EndCause>(EndCause::kUnmount) : status);
}

}  // namespace

FuseConnection::FuseConnection(PosixRuntime& runtime, SupervisorLink& supervisor, FuseOptions options)
    : runtime_(runtime), supervisor_(supervisor), options_(std::move(options)) {}

Task<Status> FuseConnection::Serve(FileSystem& file_system, std::function<void()> on_negotiated) {
  file_system_ = &file_system;
  const Future<Result<EndCause>> ended;
  TaskGroup tasks;
  tasks.Spawn(EndAfter(WaitForTermination(runtime_), EndCause::kUnmount, ended));
  tasks.Spawn(EndAfter(supervisor_.WaitForHandover(runtime_), EndCause::kHandover, ended));
  co_await runtime_.Yield();  // Installs the signal handlers.
  ROWAN_CO_RETURN_IF_ERROR(Mount());
  ROWAN_CO_RETURN_IF_ERROR(CreateLibraryState());
  runtime_.EnablePolling();
  dispatcher_ = std::make_unique<RequestDispatcher>(runtime_, supervisor_, *library_, file_system);
  dispatcher_->Start([&] {
    RaiseReadAhead(supervisor_.mount().device_number);
    on_negotiated();
    supervisor_.ReportReady();
  });
  tasks.Spawn(EndAfterDisconnection(*dispatcher_, ended));
  const Result<EndCause> cause = co_await ended.Take();
  dispatcher_->Stop();
  if (cause.ok() && *cause == EndCause::kHandover) co_await HandOver();
  tasks.Cancel();
  co_await JoinWithTimeout(runtime_, handlers_, kShutdownTimeout);
  Unmount();
  co_return cause.status();
}

// Destructors would cancel the remaining handlers and erase the retained records.
Task<> FuseConnection::HandOver() {
  co_await JoinWithTimeout(runtime_, handlers_, kHandoverDrainTimeout);
  co_await file_system_->PrepareHandover();
  syscall(SYS_exit_group, EXIT_SUCCESS);  // After _exit, sanitizers would report what is left as leaked.
}

Status FuseConnection::Mount() {
  auto fixed_options = ListFixedOptions(options_);
  if (const auto inherited_options = options_record_.Inherit<decltype(fixed_options)>()) {
    for (const auto& [name, value] : *inherited_options) {
      if (fixed_options[name] == value) continue;
      // A live mount of Rowan 0.2 has one more capability, which the handlers still support.
      if (name == kCapabilitiesOptionName && value == fmt::to_string(options_.capabilities | FUSE_CAP_ATOMIC_O_TRUNC)) {
        continue;
      }
      return MakeError(ErrorCode::kInvalidArgument, "cannot change {} from {} to {} while {:?} is mounted", name, value,
                       fixed_options[name], options_.mount_point);
    }
    return {};
  }
  options_record_.Store(fixed_options);
  ROWAN_ASSIGN_OR_RETURN(KernelMount mount,
                         AttachMount({options_.mount_point, options_.source_name, options_.allows_other_users,
                                      options_.is_read_only, options_.selinux_contexts}));
  supervisor_.ReportMount(std::move(mount));
  return {};
}

Status FuseConnection::CreateLibraryState() {
  fuse_lowlevel_ops operations = file_system_->GetOperations();
  operations.init = [](void* self, fuse_conn_info* connection) {
    static_cast<FuseConnection*>(self)->Negotiate(*connection);
  };
  operations.retrieve_reply = [](fuse_req_t request, void* cookie, fuse_ino_t, off_t, fuse_bufvec* data) {
    static_cast<Future<size_t>*>(cookie)->Set(fuse_buf_size(data));
    FromRequest(request).retrievals_.remove_if([](const Future<size_t>& result) { return result.is_set(); });
    fuse_reply_none(request);
  };
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "rowan");
  fuse_session* library = fuse_session_new(&arguments, &operations, sizeof(operations), this);
  fuse_opt_free_args(&arguments);
  if (library == nullptr) return MakeError(ErrorCode::kIoError, "cannot create libfuse's state");
  library_.reset(library, fuse_session_destroy);
  const int descriptor = fcntl(supervisor_.mount().device.get(), F_DUPFD_CLOEXEC, 0);
  const fuse_custom_io io{.writev = WriteReply, .read = [](int source, void* buffer, size_t size, void*) {
                            return read(source, buffer, size);
                          }};
  if (fuse_session_custom_io(library, &io, descriptor) != 0) {
    return MakeSystemError(errno, "cannot configure /dev/fuse");
  }
  return {};
}

void FuseConnection::Unmount() {
  handlers_.Cancel();
  dispatcher_.reset();
  DetachMount(supervisor_.mount(), options_.mount_point);
  supervisor_.ReportUnmount();
  // A blocked notification keeps `library_` alive, and ends only when the device is closed.
  dup3(FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), fuse_session_fd(library_.get()), O_CLOEXEC);
}

void FuseConnection::Negotiate(fuse_conn_info& connection) {
  connection.want = connection.capable & (kCommonCapabilities | options_.capabilities);
  // The kernel would send the parts of an asynchronous call all at once.
  if (options_.page_limit < kMaxRequestPages) connection.want &= ~FUSE_CAP_ASYNC_DIO;
  connection.max_background = kMaxBackgroundRequestCount;
  connection.congestion_threshold = kMaxBackgroundRequestCount;
  connection.time_gran = 1;
  can_omit_open_directory_ = (connection.capable & FUSE_CAP_NO_OPENDIR_SUPPORT) != 0;
  patch_next_reply_ = [this](const iovec& payload) {
    if (payload.iov_len != sizeof(fuse_init_out)) return;
    kernel_features().CompleteInitReply(GetTrailingStruct<fuse_init_out>(payload), options_.page_limit);
  };
}

void FuseConnection::ReplyWithDirectHandle(fuse_req_t request, uint64_t handle, bool keeps_pages,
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

void FuseConnection::ReplyWithData(fuse_req_t request, BufferList data) {
  next_reply_data_ = data.buffers().size() < IOV_MAX ? std::move(data) : data.Flatten();
  absl::InlinedVector<iovec, 8> parts;
  for (const Buffer& buffer : next_reply_data_.buffers()) {
    parts.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  }
  fuse_reply_iov(request, parts.data(), static_cast<int>(parts.size()));
}

void FuseConnection::ArmReplyDeadline(uint32_t& timeout, TimePoint deadline) {
  thread_local ReplyDeadline reply_deadline;
  reply_deadline.Arm(timeout, deadline);
  next_reply_deadline_ = &reply_deadline;
}

void FuseConnection::ReplyEntryBefore(TimePoint deadline, fuse_req_t request, const fuse_entry_param& entry) {
  patch_next_reply_ = [this, deadline](const iovec& payload) {
    ArmReplyDeadline(static_cast<fuse_entry_out*>(payload.iov_base)->entry_valid_nsec, deadline);
  };
  fuse_reply_entry(request, &entry);
}

void FuseConnection::ReplyAttributesBefore(TimePoint deadline, fuse_req_t request, const struct stat& attributes,
                                           Duration timeout) {
  patch_next_reply_ = [this, deadline](const iovec& payload) {
    ArmReplyDeadline(static_cast<fuse_attr_out*>(payload.iov_base)->attr_valid_nsec, deadline);
  };
  fuse_reply_attr(request, &attributes, ConvertToSeconds(timeout));
}

ssize_t FuseConnection::WriteReply(int descriptor, iovec* parts, int part_count, void* connection) {
  // A notification has no request id. It may come from a worker thread, which must not touch the connection.
  if (static_cast<const fuse_out_header*>(parts[0].iov_base)->unique == 0) {
    const ssize_t size = writev(descriptor, parts, part_count);
    return size < 0 && errno == EFAULT ? 0 : size;  // libfuse would log the error that NotifySize expects.
  }
  FuseConnection& self = *static_cast<FuseConnection*>(connection);
  if (const auto patch = std::exchange(self.patch_next_reply_, nullptr)) patch(parts[part_count - 1]);
  ReplyDeadline* const deadline = std::exchange(self.next_reply_deadline_, nullptr);
  self.dispatcher_->SendReply({parts, static_cast<size_t>(part_count)}, std::exchange(self.next_reply_data_, {}),
                              /*is_immediate=*/deadline != nullptr);
  if (deadline != nullptr) deadline->Disarm();
  return 0;
}

void FuseConnection::StartHandler(fuse_req_t request, RequestKind kind, Task<Status> handler) {
  const fuse_in_header& header = dispatcher_->GetCurrentRequest();
  const bool may_precede_unmount =
      header.nodeid == FUSE_ROOT_ID && (header.opcode == FUSE_GETATTR || header.opcode == FUSE_STATFS);
  handlers_.Spawn(RunHandler(request, kind, may_precede_unmount, std::move(handler)));
}

void FuseConnection::DispatchAgain(fuse_req_t request) {
  fuse_reply_none(request);
  dispatcher_->DispatchCurrentRequestAgain();
}

std::vector<uint64_t> FuseConnection::ListNodesOfRequests() const {
  return dispatcher_ ? dispatcher_->ListNodesOfRequests() : std::vector<uint64_t>();
}

Task<> FuseConnection::RunHandler(fuse_req_t request, RequestKind kind, bool may_precede_unmount,
                                  Task<Status> handler) {
  const TimePoint start_time = runtime_.Now();
  std::optional<Status> status;
  WaitQueue changed;
  TaskGroup group;
  group.Spawn(internal::StoreResultAndNotify(std::move(handler), status, changed));
  fuse_req_interrupt_func(
      request, [](fuse_req_t, void* queue) { static_cast<WaitQueue*>(queue)->NotifyAll(); }, &changed);
  if (may_precede_unmount && !co_await WaitUntil(runtime_, changed, start_time + kUnmountQueryTimeout) && !status &&
      IsUnmountCommand(fuse_req_ctx(request)->pid)) {
    fuse_reply_err(request, EIO);
    co_return;
  }
  if (!status && fuse_req_interrupted(request) == 0) co_await changed.Wait();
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

Task<> FuseConnection::RaiseCachedSize(fuse_ino_t node, uint64_t size) {
  return SendNotification([node, size](fuse_session* library) { NotifySize(library, node, size); });
}

void FuseConnection::RaiseCachedSizeWithoutPages(fuse_ino_t node, uint64_t size) {
  NotifySize(library_.get(), node, size);
}

Task<size_t> FuseConnection::CountCachedBytes(fuse_ino_t node, ByteRange page) {
  Future<size_t>& result = retrievals_.emplace_back();
  if (fuse_lowlevel_notify_retrieve(library_.get(), node, page.length, static_cast<off_t>(page.offset), &result) != 0) {
    retrievals_.pop_back();
    co_return 0;
  }
  co_return co_await result.Get();
}

void FuseConnection::InvalidateAttributes(fuse_ino_t node) {
  if (dispatcher_) fuse_lowlevel_notify_inval_inode(library_.get(), node, /*off=*/-1, 0);
}

Task<> FuseConnection::InvalidateEntry(fuse_ino_t directory, std::string name) {
  return SendNotification([directory, name = std::move(name)](fuse_session* library) {
    fuse_lowlevel_notify_inval_entry(library, directory, name.data(), name.size());
  });
}

Task<> FuseConnection::InvalidateContent(fuse_ino_t node, ByteRange range) {
  return SendNotification([node, range](fuse_session* library) {
    fuse_lowlevel_notify_inval_inode(library, node, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
  });
}

Task<> FuseConnection::SendNotification(std::function<void(fuse_session*)> notify) {
  return runtime_.RunBlocking(
      [library = library_, device = fuse_session_fd(library_.get()), notify = std::move(notify)] {
        RunWithPrivateDescriptors(device, [&] { notify(library.get()); });
      });
}

Task<std::optional<InodePermissions>> FuseConnection::RefreshInode(fuse_ino_t node) {
  if (!dispatcher_) co_return std::nullopt;
  ++refresh_count_;
  const absl::Cleanup finish = [this] { --refresh_count_; };
  const auto permissions = std::make_shared<std::optional<InodePermissions>>();
  co_await runtime_.RunBlocking(
      [permissions, node, path = options_.mount_point, device_number = supervisor_.mount().device_number] {
        RunWithPrivateDescriptors(-1, [&] { *permissions = ProbeInode(path, device_number, node); });
      });
  co_return *permissions;
}

bool FuseConnection::IsRefreshThread(pid_t thread_id) const {
  return refresh_count_ > 0 && tgkill(getpid(), thread_id, 0) == 0;
}

Task<> FuseConnection::LookUpPath(std::string path) {
  return runtime_.RunBlocking([full_path = fmt::format("{}/{}", options_.mount_point, path)] {
    RunWithPrivateDescriptors(-1, [&] { access(full_path.c_str(), F_OK); });
  });
}

}  // namespace rowan

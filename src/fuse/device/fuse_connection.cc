#include "fuse/device/fuse_connection.h"

#include <cerrno>
#include <climits>
#include <csignal>

#include "base/log.h"
#include "client/jobs/job_meter.h"
#include "client/state/mutation_journal.h"

namespace rowan {
namespace {

constexpr unsigned kCommonCapabilities =
    FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_POSIX_ACL | FUSE_CAP_IOCTL_DIR;
constexpr unsigned kMaxBackgroundRequestCount = 1024;
constexpr Duration kSignalPollInterval = 100ms;
constexpr Duration kUnmountQueryTimeout = 500ms;

template <typename T>
T& GetTrailingStruct(const iovec& part) {
  return *reinterpret_cast<T*>(static_cast<char*>(part.iov_base) + part.iov_len - sizeof(T));
}

// Whether a successful reply begins with a fuse_entry_out.
bool RepliesWithEntry(uint32_t opcode) {
  return opcode == FUSE_LOOKUP || opcode == FUSE_CREATE || opcode == FUSE_MKNOD || opcode == FUSE_MKDIR ||
         opcode == FUSE_SYMLINK || opcode == FUSE_LINK;
}

bool HasFatalSignal(uint64_t signals) { return (signals >> (SIGKILL - 1) & 1) != 0; }

}  // namespace

Status FuseConnection::Attach(MountedFileSystem& file_system, int descriptor) {
  file_system_ = &file_system;
  fuse_lowlevel_ops operations = file_system_->GetOperations();
  operations.init = [](void* self, fuse_conn_info* connection) {
    static_cast<FuseConnection*>(self)->Negotiate(*connection);
  };
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "rowan");
  fuse_session* library = fuse_session_new(&arguments, &operations, sizeof(operations), this);
  fuse_opt_free_args(&arguments);
  if (library == nullptr) return MakeError(ErrorCode::kIoError, "cannot create libfuse's state");
  library_.reset(library, fuse_session_destroy);
  const fuse_custom_io io{.writev = WriteReply, .read = [](int source, void* buffer, size_t size, void*) {
                            return read(source, buffer, size);
                          }};
  if (fuse_session_custom_io(library, &io, descriptor) != 0) {
    return MakeSystemError(errno, "cannot configure /dev/fuse");
  }
  return {};
}

void FuseConnection::Negotiate(fuse_conn_info& connection) {
  connection.want = connection.capable & (kCommonCapabilities | options_.capabilities);
  // The kernel would send the parts of an asynchronous call all at once.
  if (options_.page_limit < kMaxRequestPages) connection.want &= ~FUSE_CAP_ASYNC_DIO;
  connection.max_background = kMaxBackgroundRequestCount;
  connection.congestion_threshold = kMaxBackgroundRequestCount;
  connection.time_gran = 1;
  patch_next_reply_ = [this](const iovec& payload) {
    if (payload.iov_len != sizeof(fuse_init_out)) return;
    kernel_features().CompleteInitReply(GetTrailingStruct<fuse_init_out>(payload), options_.page_limit);
  };
}

void FuseConnection::ReplyWithHandle(fuse_req_t request, fuse_file_info file, const fuse_entry_param* entry) {
  if (file.direct_io) {
    patch_next_reply_ = [](const iovec& payload) {
      GetTrailingStruct<fuse_open_out>(payload).open_flags |= FOPEN_PARALLEL_DIRECT_WRITES;
    };
  }
  if (entry != nullptr) {
    fuse_reply_create(request, entry, &file);
  } else {
    fuse_reply_open(request, &file);
  }
}

Status FuseConnection::ReplyWithData(fuse_req_t request, BufferList data) {
  next_reply_data_ = data.buffers().size() < IOV_MAX ? std::move(data) : data.Flatten();
  absl::InlinedVector<iovec, 8> parts;
  for (const Buffer& buffer : next_reply_data_.buffers()) {
    parts.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  }
  fuse_reply_iov(request, parts.data(), static_cast<int>(parts.size()));
  return {};
}

ssize_t FuseConnection::WriteReply(int descriptor, iovec* parts, int part_count, void* connection) {
  const uint64_t id = static_cast<const fuse_out_header*>(parts[0].iov_base)->unique;
  // A notification has no request id. It may come from a worker thread, which must not touch the connection.
  if (id == 0) {
    const ssize_t size = writev(descriptor, parts, part_count);
    return size < 0 && errno == EFAULT ? 0 : size;  // libfuse would log the error that NotifySize expects.
  }
  static_cast<FuseConnection*>(connection)->FinishRequest(id, {parts, static_cast<size_t>(part_count)});
  return 0;
}

void FuseConnection::FinishRequest(uint64_t id, std::span<const iovec> parts) {
  const auto found = requests_.find(id);
  if (found == requests_.end()) return;  // libfuse's own answer to an INTERRUPT.
  const auto entry = requests_.extract(found);
  const Request& request = entry.mapped();
  if (const auto patch = std::exchange(patch_next_reply_, nullptr)) patch(parts.back());
  const int error = static_cast<const fuse_out_header*>(parts[0].iov_base)->error;
  if (error == 0 && RepliesWithEntry(request.header.opcode)) {
    auto* const reply = static_cast<fuse_entry_out*>(parts.back().iov_base);
    file_system_->RecordCreationStamp(reply->nodeid, reply->generation >> 32);  // See MakeEntry.
    reply->generation = static_cast<uint32_t>(reply->generation + file_system_->GetSourceGeneration(reply->nodeid));
  }
  if (!options_.is_read_only) {
    removed_directories_.PrepareReply(request.message, error,
                                      {static_cast<char*>(parts.back().iov_base), parts.back().iov_len});
  }
  MutationJournal* const journal = file_system_->FindMutationJournal(request.header.nodeid);
  const bool has_mutations = journal != nullptr && journal->HasEntries(id);
  const bool is_immediate = has_mutations || request.watched_reply;
  SendReply(request, parts, std::exchange(next_reply_data_, {}), is_immediate);
  if (has_mutations) journal->FinishRequest(id);
  if (request.watched_reply) request.watched_reply->is_written = true;
}

std::shared_ptr<const WatchedReply> FuseConnection::WatchCurrentReply() {
  Request& request = requests_.at(current_task_context);
  if (!request.watched_reply) request.watched_reply = std::make_shared<WatchedReply>(request.header.pid);
  return request.watched_reply;
}

std::vector<uint64_t> FuseConnection::ListNodesOfRequests(std::optional<uint32_t> opcode) const {
  std::vector<uint64_t> nodes;
  nodes.reserve(requests_.size());
  for (const auto& [id, request] : requests_) {
    if (!opcode || request.header.opcode == opcode) nodes.push_back(request.header.nodeid);
  }
  return nodes;
}

void FuseConnection::Dispatch(std::span<char> message, bool is_interrupted) {
  TranslateRequest(message);
  const fuse_in_header header = *reinterpret_cast<const fuse_in_header*>(message.data());
  if (ExpectsReply(header.opcode)) requests_.try_emplace(header.unique, header, message);
  const std::string_view bytes(message.data(), message.size());
  removed_directories_.RecordRequest(message);
  std::string translation;
  if (header.opcode == FUSE_INIT) kernel_features_ = KernelFeatures(bytes);
  if (header.opcode == FUSE_STATFS && header.uid == 0 && !is_exported_by_nfs_ &&
      IsNfsServerThread(static_cast<pid_t>(header.pid))) {
    is_exported_by_nfs_ = true;
    if (on_nfs_export_) on_nfs_export_();
    nfs_export_record_.Store(true);
  }
  if (header.opcode == FUSE_SETXATTR) message = translation = TranslateSetXattr(bytes);
  // libfuse clears FATTR_FH in the message that it decodes, and a successor must find the original.
  if (header.opcode == FUSE_SETATTR) message = translation = bytes;
  const uint64_t previous_context = std::exchange(current_task_context, header.unique);
  RecordJobCaller(header.unique, static_cast<pid_t>(header.pid));
  // The kernel's own requests, such as the write-back of mapped pages, have neither a process nor a user.
  const uint32_t user_id = header.pid == 0 && header.uid == 0 ? kUnknownUserId : header.uid;
  const uint32_t previous_user_id = std::exchange(current_task_user_id, user_id);
  const fuse_buf buffer{.size = message.size(), .mem = message.data()};
  fuse_session_process_buf(library_.get(), &buffer);
  current_task_context = previous_context;
  current_task_user_id = previous_user_id;
  if (!is_interrupted || !IsUnanswered(header.unique)) return;
  struct {
    fuse_in_header header;
    fuse_interrupt_in arguments;
  } interrupt{{sizeof(interrupt), FUSE_INTERRUPT, header.unique | kInterruptBit}, {header.unique}};
  Dispatch({reinterpret_cast<char*>(&interrupt), sizeof(interrupt)});
}

void FuseConnection::DispatchAgain(fuse_req_t request) {
  const bool is_interrupted = fuse_req_interrupted(request) != 0;
  fuse_reply_none(request);
  Dispatch(requests_.at(current_task_context).message, is_interrupted);
}

void FuseConnection::CancelHandlers() {
  handlers_.Cancel();
  for (const auto& [id, request] : std::exchange(requests_, {})) fuse_reply_none(request.library_request);
}

Task<bool> FuseConnection::MayBePageFault() {
  const Request& request = requests_.at(current_task_context);
  const fuse_in_header header = request.header;
  const auto* const arguments = reinterpret_cast<const fuse_read_in*>(request.message.data() + sizeof(header));
  if (header.opcode != FUSE_READ || (arguments->read_flags & FUSE_READ_LOCKOWNER) != 0) co_return false;
  // `read` uses the pages of an immutable file, but those of a live one only as its buffer.
  const bool is_live = file_system_->FindMutationJournal(header.nodeid) != nullptr;
  const CallKind call =
      (co_await inspector().FindSystemCall(static_cast<pid_t>(header.pid), WaitingRequest::kOther)).kind;
  co_return call != CallKind::kSplice && (is_live || call == CallKind::kWrite);
}

Task<Status> FuseConnection::RunInterruptibly(Task<Status> wait) {
  requests_.at(current_task_context).is_interruptible = true;
  const Status status = co_await wait;
  Request& request = requests_.at(current_task_context);
  request.is_interruptible = false;
  request.start_time = runtime().Now();
  co_return status;
}

// The Session settles a mutation that is cancelled before its result. After the result, only the handler can.
bool FuseConnection::MayCancelCurrentHandler() const {
  const Request& request = requests_.at(current_task_context);
  const MutationJournal* const journal = file_system_->FindMutationJournal(request.header.nodeid);
  return request.is_interruptible || journal == nullptr || !journal->HasCommittedMutation(request.header.unique);
}

Task<> FuseConnection::RunHandler(fuse_req_t request, RequestKind kind, Task<Status> handler) {
  const fuse_in_header& header = requests_.at(current_task_context).header;
  const bool may_precede_unmount =
      header.nodeid == FUSE_ROOT_ID && (header.opcode == FUSE_GETATTR || header.opcode == FUSE_STATFS);
  const TimePoint start_time = runtime().Now();
  requests_.at(current_task_context).start_time = start_time;
  std::optional<Status> status;
  WaitQueue changed;
  TaskGroup group;
  group.Spawn(internal::StoreResultAndNotify(std::move(handler), status, changed));
  fuse_req_interrupt_func(
      request, [](fuse_req_t, void* queue) { static_cast<WaitQueue*>(queue)->NotifyAll(); }, &changed);
  // umount(8) examines the mount point first, and ignores an error.
  if (may_precede_unmount && !co_await WaitUntil(runtime(), changed, start_time + kUnmountQueryTimeout) && !status &&
      inspector().IsUnmountCommand(fuse_req_ctx(request)->pid)) {
    fuse_reply_err(request, EIO);
    co_return;
  }
  if (!status && fuse_req_interrupted(request) == 0) co_await changed.Wait();
  // The kernel reports only the first signal, so a later and fatal one is found by polling.
  while (!status) {
    if (co_await WaitUntil(runtime(), changed, runtime().Now() + kSignalPollInterval) || status) continue;
    const uint64_t signals = inspector().FindSignals(fuse_req_ctx(request)->pid);
    const Request& state = requests_.at(current_task_context);
    const int error =
        state.is_interruptible ? EINTR : SelectInterruptError(kind, signals, runtime().Now() - state.start_time);
    if (error == 0 || (!HasFatalSignal(signals) && co_await MayBePageFault()) || status) continue;
    if (!MayCancelCurrentHandler()) continue;
    // A LOOKUP that fails with EIO would make the kernel drop its name.
    fuse_reply_err(request, requests_.at(current_task_context).header.opcode == FUSE_LOOKUP ? EINTR : error);
    co_return;
  }
  if (status->ok()) co_return;
  const int error = ConvertToErrno(status->code);
  if (error == EIO) LogWarning("a request on {:?} failed with EIO: {}", options_.mount_point, *status);
  fuse_reply_err(request, error);
}

}  // namespace rowan

#include "simulation/simulated_kernel.h"

#include <sys/stat.h>

#include <cstring>

namespace rowan {
namespace {

template <typename T>
std::string EncodeStruct(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <typename T>
T DecodeTrailingStruct(std::string_view bytes) {
  T value{};
  std::memcpy(&value, bytes.substr(bytes.size() - sizeof(T)).data(), sizeof(T));
  return value;
}

Status ConvertErrno(int error_number) {
  for (const ErrorCode code :
       {ErrorCode::kNotFound, ErrorCode::kPermissionDenied, ErrorCode::kStale, ErrorCode::kInterrupted}) {
    if (ConvertToErrno(code) == error_number) return MakeError(code);
  }
  return MakeError(ErrorCode::kIoError, "errno {}", error_number);
}

}  // namespace

Task<Status> SimulatedKernel::Mount(ServerPool& pool, VolumeClientOptions options, LiveMountOptions mount_options) {
  file_system_.emplace(*this, pool, std::move(mount_options), std::move(options));
  ROWAN_CO_RETURN_IF_ERROR(co_await file_system_->volumes().Start());
  ROWAN_CO_RETURN_IF_ERROR(Attach(*file_system_, open("/dev/null", O_WRONLY | O_CLOEXEC)));
  const fuse_init_in init{.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION, .flags = FUSE_MAX_PAGES};
  ROWAN_CO_RETURN_IF_ERROR(co_await SendRequest(refresh_thread_, FUSE_INIT, 0, EncodeStruct(init)));
  file_system_->volumes().StartServing();
  co_return Status{};
}

Task<Result<std::string>> SimulatedKernel::SendRequest(Thread& thread, uint32_t opcode, uint64_t node,
                                                       std::string arguments) {
  co_await PreemptThread();
  const fuse_in_header header{.len = static_cast<uint32_t>(sizeof(header) + arguments.size()),
                              .opcode = opcode,
                              .unique = last_request_id_ += 2,
                              .nodeid = node,
                              .uid = thread.credentials.user_id,
                              .gid = kNobodyId,
                              .pid = static_cast<uint32_t>(thread.id)};
  const Future<Result<std::string>> pending_reply = replies_[header.unique];
  waiting_threads_[header.unique] = &thread;
  std::string message = EncodeStruct(header) + arguments;
  Dispatch(message);
  Result<std::string> reply = co_await pending_reply.Get();
  co_await PreemptThread();
  thread.is_preempted = false;
  co_return reply;
}

void SimulatedKernel::SendReply(const Request& /*request*/, std::span<const iovec> parts, BufferList /*data*/,
                                bool /*is_immediate*/) {
  const auto& header = *static_cast<const fuse_out_header*>(parts.front().iov_base);
  std::string bytes;
  for (const iovec& part : parts.subspan(1)) bytes.append(static_cast<const char*>(part.iov_base), part.iov_len);
  // As in Linux, the thread is runnable before the write of its reply returns.
  waiting_threads_.extract(header.unique).mapped()->is_preempted = true;
  replies_.extract(header.unique)
      .mapped()
      .Set(header.error == 0 ? Result<std::string>(bytes) : ConvertErrno(-header.error));
}

void SimulatedKernel::InvalidateAttributes(uint64_t node) {
  if (inodes_.contains(node)) inodes_[node].version = ++attribute_version_;
}

Task<> SimulatedKernel::InvalidateContent(uint64_t node, ByteRange range) {
  co_await DelayNotification();
  if (range.offset == 0 && range.length == 0) nodes_with_pages_.erase(node);
  InvalidateAttributes(node);
}

Task<> SimulatedKernel::RaiseCachedSize(uint64_t node, uint64_t size, bool may_have_pages) {
  if (may_have_pages) co_await DelayNotification();
  if (inodes_.contains(node)) inodes_[node].attributes.size = std::max(GetCachedSize(node), size);
  InvalidateAttributes(node);
}

std::optional<InodeStatus> SimulatedKernel::ReadInode(uint64_t node, const std::string& /*link*/) {
  const fuse_attr& copy = inodes_.at(node).attributes;
  return InodeStatus{copy.mode, copy.uid, copy.gid, copy.nlink, copy.size};
}

Task<std::optional<InodeStatus>> SimulatedKernel::RefreshInode(uint64_t node, std::string link) {
  if (!inodes_.contains(node)) co_return std::nullopt;
  std::ignore = co_await GetAttributes(refresh_thread_, node);
  co_return ReadInode(node, link);
}

Task<Result<fuse_attr>> SimulatedKernel::FetchAttributes(Thread& thread, uint32_t opcode, uint64_t node,
                                                         std::string arguments) {
  const uint64_t request_version = attribute_version_;
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string reply, co_await SendRequest(thread, opcode, node, std::move(arguments)));
  const auto attributes = DecodeTrailingStruct<fuse_attr>(reply);
  if (Inode& inode = inodes_[attributes.ino]; inode.version <= request_version) {
    inode = {attributes, ++attribute_version_};
  } else {
    ++discarded_reply_count_;
  }
  co_return attributes;
}

Task<Result<fuse_attr>> SimulatedKernel::GetAttributes(Thread& thread, uint64_t node, RequestOrigin origin) {
  thread.origin = origin;
  return FetchAttributes(thread, FUSE_GETATTR, node, EncodeStruct(fuse_getattr_in{}));
}

// No thread owns a file.
Task<Status> SimulatedKernel::CheckPermission(Thread& thread, uint64_t node, uint32_t bits) {
  ROWAN_CO_RETURN_IF_ERROR(co_await GetAttributes(thread, node, {.is_known = true, .is_permission_check = true}));
  const fuse_attr& copy = inodes_.at(node).attributes;
  const int shift = std::ranges::count(thread.credentials.group_ids, copy.gid) > 0 ? 3 : 0;
  co_return (copy.mode >> shift & bits) == bits ? Status{} : MakeError(ErrorCode::kPermissionDenied);
}

Task<Result<uint64_t>> SimulatedKernel::LookUpName(Thread& thread, std::string name) {
  if (const uint64_t cached_node = entries_[name]) {
    thread.origin = {.is_known = true, .is_revalidation = true};
    const Result<fuse_attr> reply = co_await FetchAttributes(thread, FUSE_LOOKUP, FUSE_ROOT_ID, name + '\0');
    if (reply.ok() && reply->ino == cached_node) co_return cached_node;
    entries_.erase(name);
  }
  thread.origin = {.is_known = true, .is_first_lookup = true};
  ROWAN_CO_ASSIGN_OR_RETURN(const fuse_attr reply,
                            co_await FetchAttributes(thread, FUSE_LOOKUP, FUSE_ROOT_ID, name + '\0'));
  co_return entries_[name] = reply.ino;
}

Task<Result<uint64_t>> SimulatedKernel::WalkPath(Thread& thread, CallKind call, std::string name) {
  thread.call = {call};
  for (bool is_repeated = false;; is_repeated = true) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckPermission(thread, FUSE_ROOT_ID, S_IXOTH));
    if (name.empty()) co_return uint64_t{FUSE_ROOT_ID};
    const Result<uint64_t> node = co_await LookUpName(thread, name);
    if (is_repeated || node.code() != ErrorCode::kStale) co_return node;
  }
}

Task<Result<fuse_attr>> SimulatedKernel::Stat(Thread& thread, std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t node, co_await WalkPath(thread, CallKind::kOtherPathCall, std::move(name)));
  co_return co_await GetAttributes(thread, node);
}

Task<Status> SimulatedKernel::CheckReadAccess(Thread& thread, std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t node, co_await WalkPath(thread, CallKind::kOtherPathCall, std::move(name)));
  co_return co_await CheckPermission(thread, node, S_IROTH);
}

auto SimulatedKernel::SendOpen(Thread& thread, uint64_t node, uint32_t flags) -> Task<Result<File>> {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string reply,
                            co_await SendRequest(thread, FUSE_OPEN, node, EncodeStruct(fuse_open_in{flags})));
  const auto opened = DecodeTrailingStruct<fuse_open_out>(reply);
  if ((opened.open_flags & FOPEN_KEEP_CACHE) == 0) nodes_with_pages_.erase(node);
  co_return File{node, opened.fh, flags};
}

auto SimulatedKernel::Open(Thread& thread, std::string name, uint32_t flags) -> Task<Result<File>> {
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t node, co_await WalkPath(thread, CallKind::kOpen, std::move(name)));
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckPermission(thread, node, GetRequiredBits(static_cast<int>(flags))));
  co_return co_await SendOpen(thread, node, flags);
}

auto SimulatedKernel::OpenUnchecked(Thread& thread, uint64_t node, uint32_t flags) -> Task<Result<File>> {
  thread.call = {CallKind::kRead};
  return SendOpen(thread, node, flags);
}

auto SimulatedKernel::Create(Thread& thread, std::string name, uint32_t flags) -> Task<Result<File>> {
  thread.call = {CallKind::kOpen};
  const fuse_create_in arguments{.flags = flags | O_CREAT | O_EXCL, .mode = S_IFREG | ACCESSPERMS};
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string reply, co_await SendRequest(thread, FUSE_CREATE, FUSE_ROOT_ID,
                                                                          EncodeStruct(arguments) + name + '\0'));
  const auto entry = DecodeTrailingStruct<fuse_entry_out>(reply.substr(0, reply.size() - sizeof(fuse_open_out)));
  inodes_[entry.nodeid] = {entry.attr, ++attribute_version_};
  entries_[name] = entry.nodeid;
  co_return File{entry.nodeid, DecodeTrailingStruct<fuse_open_out>(reply).fh, flags};
}

Task<Status> SimulatedKernel::Close(Thread& thread, File file) {
  thread.call = {};
  const auto flush = co_await SendRequest(thread, FUSE_FLUSH, file.node, EncodeStruct(fuse_flush_in{file.handle}));
  std::ignore = co_await SendRequest(thread, FUSE_RELEASE, file.node, EncodeStruct(fuse_release_in{file.handle}));
  co_return flush.status();
}

Task<Status> SimulatedKernel::SetFlock(Thread& thread, File file, int type) {
  thread.call = {};
  const fuse_lk_in arguments{
      .fh = file.handle, .owner = file.handle, .lk = {.type = static_cast<uint32_t>(type)}, .lk_flags = FUSE_LK_FLOCK};
  co_return (co_await SendRequest(thread, FUSE_SETLKW, file.node, EncodeStruct(arguments))).status();
}

Task<Status> SimulatedKernel::TryRename(Thread& thread, std::string source, std::string target) {
  ROWAN_CO_RETURN_IF_ERROR(co_await WalkPath(thread, CallKind::kRename, ""));
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t node, co_await LookUpName(thread, source));
  const Result<uint64_t> target_node = co_await LookUpName(thread, target);
  if (target_node.ok() ? *target_node == node : target_node.code() != ErrorCode::kNotFound) {
    co_return target_node.status();
  }
  const std::string arguments = EncodeStruct(fuse_rename_in{FUSE_ROOT_ID}) + source + '\0' + target + '\0';
  ROWAN_CO_RETURN_IF_ERROR(co_await SendRequest(thread, FUSE_RENAME, FUSE_ROOT_ID, arguments));
  entries_.erase(source);
  entries_[target] = node;
  co_return Status{};
}

Task<Status> SimulatedKernel::Rename(Thread& thread, std::string source, std::string target) {
  const Status status = co_await TryRename(thread, source, target);
  if (status.code != ErrorCode::kStale) co_return status;
  co_return co_await TryRename(thread, std::move(source), std::move(target));
}

Task<Status> SimulatedKernel::Write(Thread& thread, File file, uint64_t offset, std::string data, size_t buffer_bytes,
                                    Duration stall) {
  if ((file.flags & O_APPEND) != 0) offset = GetCachedSize(file.node);
  thread.call = {.kind = CallKind::kWrite, .is_vectored = true, .count = data.size() / buffer_bytes, .offset = offset};
  for (thread.later_bytes = std::move(data); !thread.later_bytes.empty();) {
    const std::string part = thread.later_bytes.substr(0, kRequestPageCount * buffer_bytes);
    thread.later_bytes.erase(0, part.size());
    const fuse_write_in write{file.handle, offset, static_cast<uint32_t>(part.size()), 0, 0, file.flags};
    ROWAN_CO_RETURN_IF_ERROR(co_await SendRequest(thread, FUSE_WRITE, file.node, EncodeStruct(write) + part));
    offset += part.size();
  }
  thread.is_cpu_descheduled = stall > Duration::zero();
  if (thread.is_cpu_descheduled) co_await runtime_.Sleep(stall);
  thread.is_cpu_descheduled = false;
  co_await RaiseCachedSize(file.node, offset, /*may_have_pages=*/false);
  co_return Status{};
}

Task<Status> SimulatedKernel::WriteAsynchronously(Thread& thread, File file, uint64_t offset, std::string data,
                                                  Duration delay) {
  thread.call = {.is_submission = true};
  const uint64_t end_offset = offset + data.size();
  const bool is_extension = end_offset > GetCachedSize(file.node);
  co_await runtime_.Sleep(delay);
  const fuse_write_in write{file.handle, offset, static_cast<uint32_t>(data.size()), 0, 0, file.flags};
  ROWAN_CO_RETURN_IF_ERROR(co_await SendRequest(thread, FUSE_WRITE, file.node, EncodeStruct(write) + data));
  co_await RaiseCachedSize(file.node, is_extension ? end_offset : 0, /*may_have_pages=*/false);
  co_return Status{};
}

Task<Status> SimulatedKernel::Truncate(Thread& thread, File file, uint64_t size, Duration stall) {
  thread.call = {CallKind::kTruncate};
  const fuse_setattr_in change{.valid = FATTR_SIZE | FATTR_FH, .fh = file.handle, .size = size};
  ROWAN_CO_ASSIGN_OR_RETURN(const std::string reply,
                            co_await SendRequest(thread, FUSE_SETATTR, file.node, EncodeStruct(change)));
  if (stall > Duration::zero()) co_await runtime_.Sleep(stall);
  inodes_[file.node] = {DecodeTrailingStruct<fuse_attr>(reply), ++attribute_version_};
  co_return Status{};
}

Task<Result<std::string>> SimulatedKernel::ReadPages(Thread& thread, File file, ByteRange range, CallKind call) {
  thread.call = {call};
  nodes_with_pages_.insert(file.node);
  const std::string read = EncodeStruct(fuse_read_in{file.handle, range.offset, static_cast<uint32_t>(range.length)});
  const Result<std::string> reply = co_await SendRequest(thread, FUSE_READ, file.node, read);
  if (reply.code() != ErrorCode::kInterrupted) co_return reply;
  co_return co_await SendRequest(thread, FUSE_READ, file.node, read);
}

}  // namespace rowan

#include "simulation/simulated_kernel.h"

#include <sys/stat.h>

namespace rowan {

SimulatedKernel::SimulatedKernel(SimulatedClient& client)
    : client_(client),
      kernel_permissions_(client.runtime(), client.volume(), std::bind_front(&SimulatedKernel::RefreshInode, this)),
      permissions_(client.reader(), &kernel_permissions_, [](InodeId) { return true; }),
      resolver_(client.runtime(), client.reader(), *this, permissions_, /*uses_kernel_cache=*/false) {}

Task<RequestOrigin> SimulatedKernel::FindRequestOrigin(pid_t thread_id) {
  co_return threads_.at(thread_id).is_inspectable ? threads_.at(thread_id).origin : RequestOrigin::kUnknown;
}

Task<CallKind> SimulatedKernel::FindCallKind(pid_t thread_id, bool /*is_in_path_walk*/) {
  co_await PreemptThread();
  co_return threads_.at(thread_id).is_inspectable ? threads_.at(thread_id).call : CallKind::kUnknown;
}

std::optional<Credentials> SimulatedKernel::FindCredentials(pid_t thread_id) {
  return threads_.at(thread_id).is_inspectable ? std::optional(threads_.at(thread_id).credentials) : std::nullopt;
}

Caller SimulatedKernel::MakeCaller(const Thread& thread) {
  return {{.uid = thread.credentials.user_id, .gid = kNobodyId, .pid = thread.id}, *this, /*squashes_root=*/false};
}

Task<> SimulatedKernel::PreemptThread() { co_await client_.runtime().Sleep(client_.runtime().GetRandomDuration(3ms)); }

Task<Result<Attributes>> SimulatedKernel::SendRequest(Task<Result<Attributes>> handler, bool is_update) {
  const uint64_t request_version = attribute_version_;
  co_await PreemptThread();
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes reply, co_await handler);
  if (!is_update) co_await kernel_permissions_.PrepareReply(reply, /*is_open=*/S_ISREG(reply.mode));
  co_await PreemptThread();
  if (Inode& inode = inodes_[reply.inode]; inode.version <= request_version) {
    inode = {reply, ++attribute_version_};
  } else {
    ++discarded_reply_count_;
  }
  co_return reply;
}

Task<Result<Attributes>> SimulatedKernel::HandleGetAttributes(Thread& thread, InodeId inode, RequestOrigin origin) {
  thread.origin = origin;
  const bool is_directory_check = co_await resolver_.IsDirectoryCheck(thread.id, inode);
  co_return co_await resolver_.AnswerGetAttributes(thread.id, inode, is_directory_check);
}

Task<std::optional<InodePermissions>> SimulatedKernel::RefreshInode(InodeId inode) {
  if (!inodes_.contains(inode)) co_return std::nullopt;
  std::ignore = co_await SendRequest(kernel_permissions_.AnswerUpdate(inode), /*is_update=*/true);
  const Attributes& copy = inodes_.at(inode).attributes;
  co_return InodePermissions{copy.mode, copy.user_id, copy.group_id, copy.link_count};
}

// No thread owns a file.
Task<Status> SimulatedKernel::CheckPermission(Thread& thread, InodeId inode, uint32_t bits) {
  ROWAN_CO_RETURN_IF_ERROR(co_await SendRequest(HandleGetAttributes(thread, inode, RequestOrigin::kPermissionCheck)));
  const Attributes& copy = inodes_.at(inode).attributes;
  const int shift = std::ranges::count(thread.credentials.group_ids, copy.group_id) > 0 ? 3 : 0;
  co_return (copy.mode >> shift & bits) == bits ? Status{} : MakeError(ErrorCode::kPermissionDenied);
}

Task<Result<InodeId>> SimulatedKernel::LookUpName(Thread& thread, std::string name) {
  Caller caller = MakeCaller(thread);
  const LookupQuery query = MakePathLookup(kRootInode, name);
  if (const InodeId cached_inode = entries_[name]) {
    thread.origin = RequestOrigin::kRevalidation;
    const Result<Attributes> reply = co_await SendRequest(resolver_.AnswerLookup(caller, query));
    if (reply.ok() && reply->inode == cached_inode) co_return cached_inode;
    entries_.erase(name);
  }
  thread.origin = RequestOrigin::kUnknown;
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes reply, co_await SendRequest(resolver_.AnswerLookup(caller, query)));
  co_return entries_[name] = reply.inode;
}

Task<Result<InodeId>> SimulatedKernel::WalkPath(Thread& thread, CallKind call, std::string name) {
  thread.call = call;
  for (bool is_repeated = false;; is_repeated = true) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckPermission(thread, kRootInode, S_IXOTH));
    if (name.empty()) co_return kRootInode;
    const Result<InodeId> inode = co_await LookUpName(thread, name);
    if (is_repeated || inode.code() != ErrorCode::kStale) co_return inode;
  }
}

Task<Result<Attributes>> SimulatedKernel::Stat(Thread& thread, std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeId inode, co_await WalkPath(thread, CallKind::kOtherPathCall, std::move(name)));
  co_return co_await SendRequest(HandleGetAttributes(thread, inode, RequestOrigin::kUnknown));
}

Task<Status> SimulatedKernel::CheckReadAccess(Thread& thread, std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeId inode, co_await WalkPath(thread, CallKind::kOtherPathCall, std::move(name)));
  co_return co_await CheckPermission(thread, inode, S_IROTH);
}

Task<Result<Attributes>> SimulatedKernel::Open(Thread& thread, std::string name) {
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeId inode, co_await WalkPath(thread, CallKind::kOpen, std::move(name)));
  ROWAN_CO_RETURN_IF_ERROR(co_await CheckPermission(thread, inode, S_IROTH));
  Caller caller = MakeCaller(thread);
  co_return co_await resolver_.AnswerOpen(caller, inode, O_RDONLY);
}

Task<Result<Attributes>> SimulatedKernel::OpenUnchecked(Thread& thread, InodeId inode) {
  thread.call = CallKind::kRead;
  Caller caller = MakeCaller(thread);
  co_return co_await resolver_.AnswerOpen(caller, inode, O_RDONLY);
}

Task<Status> SimulatedKernel::TryRename(Thread& thread, std::string source, std::string target) {
  ROWAN_CO_RETURN_IF_ERROR(co_await WalkPath(thread, CallKind::kRename, ""));
  ROWAN_CO_ASSIGN_OR_RETURN(const InodeId inode, co_await LookUpName(thread, source));
  const Result<InodeId> target_inode = co_await LookUpName(thread, target);
  if (target_inode.ok() ? *target_inode == inode : target_inode.code() != ErrorCode::kNotFound) {
    co_return target_inode.status();
  }
  const Operation rename = RenameEntry{kRootInode, source, kRootInode, target};
  resolver_.ForgetThread(thread.id);
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult result, co_await client_.volume().Mutate(rename));
  resolver_.RecordMutation(rename, result);
  entries_.erase(source);
  entries_[target] = inode;
  co_return Status{};
}

Task<Status> SimulatedKernel::Rename(Thread& thread, std::string source, std::string target) {
  const Status status = co_await TryRename(thread, source, target);
  if (status.code != ErrorCode::kStale) co_return status;
  co_return co_await TryRename(thread, std::move(source), std::move(target));
}

Task<Status> SimulatedKernel::AppendByte(InodeId inode) {
  co_await kernel_permissions_.WaitForUpdate(inode);
  const WriteData write{.inode = inode, .is_append = true};
  ROWAN_CO_RETURN_IF_ERROR(co_await client_.volume().WriteBuffered(write, Buffer::Copy("x")));
  co_await PreemptThread();
  inodes_.at(inode).version = ++attribute_version_;
  co_return Status{};
}

}  // namespace rowan

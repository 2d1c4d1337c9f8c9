#include "fuse/live/attribute_resolver.h"

#include <sys/stat.h>

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxThreadCount = 4096;
constexpr size_t kMaxNameCount = 4096;
constexpr size_t kMaxDirectoryCount = 16 * 1024;
// A directory that has become quiet gets its lease back, which ends the inspections.
constexpr size_t kChecksPerLeaseRequest = 128;
constexpr size_t kMaxLeaseRequestCount = 16;
// A thread that was killed between two lookups leaves its answer behind, and its id can be reused.
constexpr Duration kRepetitionTimeout = 100ms;
// If the kernel has an old entry for the name, it ignores the first error and looks the name up again. After that it
// repeats the call, whose first permission check ends the thread's record.
constexpr int kMaxRefusalCount = 2;

bool HasSameInode(const Result<Attributes>& left, const Result<Attributes>& right) {
  return left.ok() && right.ok() && left->inode == right->inode;
}

}  // namespace

AttributeResolver::AttributeResolver(Runtime& runtime, ViewReader& reader, CallerInspector& inspector,
                                     PermissionChecker& permissions, InodeWatcher& watcher, bool uses_kernel_cache)
    : runtime_(runtime),
      reader_(reader),
      inspector_(inspector),
      permissions_(permissions),
      watcher_(watcher),
      uses_kernel_cache_(uses_kernel_cache),
      threads_(kMaxThreadCount),
      max_inodes_(kMaxNameCount),
      check_counts_(kMaxDirectoryCount) {}

AttributeResolver::Thread& AttributeResolver::GetThread(pid_t thread_id) {
  Thread* const thread = threads_.Find(thread_id);
  return thread != nullptr ? *thread : threads_.Insert(thread_id, {});
}

Task<Result<Attributes>> AttributeResolver::AnswerLookup(Caller& caller, LookupQuery lookup) {
  const pid_t thread_id = caller.thread_id();
  Name name(lookup.directory, lookup.name);
  std::optional<Result<Attributes>> repeated_answer;
  if (Thread* const thread = threads_.Find(thread_id)) {
    const TimePoint deadline = std::exchange(thread->repetition_deadline, TimePoint::min());
    if (runtime_.Now() <= deadline && thread->last_lookup.name == name) repeated_answer = thread->last_lookup.answer;
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await permissions_.CheckAccess(caller, lookup.directory, S_IXOTH));
  if (lookup.name.size() > kMaxNameBytes) co_return MakeError(ErrorCode::kNameTooLong);
  bool will_repeat = false;
  Result<Attributes> found =
      repeated_answer ? *std::move(repeated_answer) : co_await RunLookup(thread_id, lookup, will_repeat);
  // A write clears setuid and setgid without ending the lease on permissions, and `link` checks them by this reply.
  if (found.ok() && S_ISREG(found->mode) && IsPartial(*found) &&
      ((found->mode & (S_ISUID | S_ISGID)) != 0 || reader_.FindLeasedAttributes(GetAttributesQuery{found->inode}))) {
    found = co_await reader_.RunQuery(GetAttributesQuery{found->inode});
  }
  Thread& thread = GetThread(thread_id);
  if (thread.last_lookup.name != name) {
    thread.previous_lookup = thread.is_last_refused ? Lookup{} : std::move(thread.last_lookup);
    thread.refusal_count = 0;
  }
  thread.last_lookup = {std::move(name), found};
  thread.is_last_refused = false;
  if (will_repeat) thread.repetition_deadline = runtime_.Now() + kRepetitionTimeout;
  if (HasSameInode(thread.previous_lookup.answer, found) && co_await IsRenameRace(thread_id)) {
    // ESTALE would reach the program. With an absent target the kernel sends the RENAME, and the volume decides.
    co_return MakeError(GetThread(thread_id).is_repeated_call ? ErrorCode::kNotFound : ErrorCode::kStale);
  }
  co_return found;
}

Task<Result<Attributes>> AttributeResolver::RunLookup(pid_t thread_id, LookupQuery lookup, bool& will_repeat) {
  const Name name(lookup.directory, lookup.name);
  const InodeId* const known_inode = max_inodes_.Find(name);
  const InodeId max_inode = known_inode != nullptr ? *known_inode : InodeId();
  const Result<Attributes> answer = co_await reader_.RunQuery(std::move(lookup));
  if (answer.ok() ? answer->inode <= max_inode : answer.code() != ErrorCode::kNotFound) co_return answer;
  if (answer.ok()) RecordInode(name, answer->inode);
  if (!max_inode || uses_kernel_cache_) co_return answer;
  // So that the later lookups of an absent name cost no inspection.
  if (!answer.ok()) max_inodes_.Erase(name);
  will_repeat = (co_await inspector_.FindRequestOrigin(thread_id)).is_revalidation;
  co_return answer;
}

// The kernel ends a rename with success and without a request if its two lookups find one inode. That happens when
// another host makes the same rename in between, and both must not succeed.
Task<bool> AttributeResolver::IsRenameRace(pid_t thread_id) {
  const auto [name, answer] = GetThread(thread_id).previous_lookup;
  const bool has_two_links = HasSameInode(answer, co_await reader_.RunQuery(std::apply(MakePathLookup, name)));
  if (has_two_links) co_return false;
  const CallKind kind = (co_await inspector_.FindSystemCall(thread_id, WaitingRequest::kPathWalk)).kind;
  if (kind != CallKind::kRename && kind != CallKind::kUnknown) co_return false;
  Thread& thread = GetThread(thread_id);
  thread.is_last_refused = thread.refusal_count++ < kMaxRefusalCount;
  co_return thread.is_last_refused;
}

Task<bool> AttributeResolver::IsDirectoryCheck(pid_t thread_id, InodeId inode) {
  if (check_counts_.Find(inode) == nullptr || reader_.FindLeasedAttributes(GetAttributesQuery{inode})) {
    co_return false;
  }
  co_return (co_await inspector_.FindRequestOrigin(thread_id)).is_permission_check;
}

bool AttributeResolver::HasLookedUpFile(pid_t thread_id, InodeId inode) {
  const Thread* const thread = threads_.Find(thread_id);
  if (thread == nullptr) return false;
  const Result<Attributes>& found = thread->last_lookup.answer;
  return found.ok() && found->inode == inode && S_ISREG(found->mode);
}

bool AttributeResolver::HasFoundCheckedFile(pid_t thread_id, InodeId inode) {
  const Thread* const thread = threads_.Find(thread_id);
  return thread != nullptr && thread->has_found_checked_file && thread->checked_file->inode == inode;
}

Task<Result<Attributes>> AttributeResolver::AnswerGetAttributes(pid_t thread_id, InodeId inode,
                                                                bool is_directory_check) {
  const bool is_found_file = HasLookedUpFile(thread_id, inode);
  const bool has_found_file = is_found_file || HasFoundCheckedFile(thread_id, inode);
  ForgetThread(thread_id);
  size_t* const check_count = is_directory_check ? check_counts_.Find(inode) : nullptr;
  if (check_count != nullptr && ++*check_count % kChecksPerLeaseRequest == 0 &&
      lease_requests_.size() < kMaxLeaseRequestCount) {
    lease_requests_.Spawn(reader_.Prefetch(GetAttributesQuery{inode}));
  }
  const GetAttributesQuery query{inode, /*is_for_traversal=*/is_directory_check};
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes attributes,
                            co_await (is_found_file ? FetchFileAttributes(thread_id, inode) : reader_.RunQuery(query)));
  if (S_ISREG(attributes.mode)) {
    Thread& thread = GetThread(thread_id);
    thread.checked_file = attributes;
    thread.has_found_checked_file = has_found_file;
  }
  if (S_ISDIR(attributes.mode) && check_counts_.Find(inode) == nullptr) check_counts_.Insert(inode, 0);
  co_return attributes;
}

Task<Result<Attributes>> AttributeResolver::FetchFileAttributes(pid_t thread_id, InodeId inode) {
  if (watcher_.NeedsWatch(inode, {.is_readable = true})) {
    const SystemCall call = co_await inspector_.FindSystemCall(thread_id, WaitingRequest::kOptionalPathWalk);
    const auto usage = InodeWatcher::Usage::FromOpenFlags(call.flags);
    if (call.kind == CallKind::kOpen && watcher_.NeedsWatch(inode, usage)) {
      co_return co_await watcher_.AcquireWatch(inode, usage);
    }
  }
  co_return co_await reader_.RunQuery(GetAttributesQuery{inode});
}

// Other sources of an OPEN than `open`, such as fanotify, may make no check.
Task<Result<Attributes>> AttributeResolver::AnswerOpen(Caller& caller, InodeId inode, int flags, bool is_open) {
  const GetAttributesQuery query{inode};
  const bool has_found_file = HasFoundCheckedFile(caller.thread_id(), inode);
  const Thread* const thread = threads_.Find(caller.thread_id());
  Attributes file = thread != nullptr ? thread->checked_file.value_or(Attributes{}) : Attributes{};
  ForgetThread(caller.thread_id());
  // A lease answers faster than an inspection, and an execve may block one.
  const bool should_inspect = file.inode == inode && !file.write_lease_holder && GetRequiredBits(flags) != S_IXOTH &&
                              !reader_.FindLeasedAttributes(query);
  if (!should_inspect ||
      (co_await inspector_.FindSystemCall(caller.thread_id(), WaitingRequest::kOther)).kind != CallKind::kOpen) {
    ROWAN_CO_ASSIGN_OR_RETURN(file, co_await reader_.RunQuery(query));
  }
  // A path may have led to the file before its removal. But the kernel resolves the handle of a cached inode without a
  // LOOKUP, at any time afterwards.
  if (file.link_count == 0 && !IsPartial(file) && !is_open && GetRequiredBits(flags) != S_IXOTH) {
    const CallKind call = (co_await inspector_.FindSystemCall(caller.thread_id(), WaitingRequest::kOther)).kind;
    if (call == CallKind::kHandleOpen || (call != CallKind::kOpen && !has_found_file)) {
      co_return MakeError(ErrorCode::kStale);
    }
  }
  ROWAN_CO_RETURN_IF_ERROR(co_await permissions_.CheckOpen(caller, file, flags));
  co_return file;
}

void AttributeResolver::RecordInode(const Name& name, InodeId inode) {
  const InodeId* const known_inode = max_inodes_.Find(name);
  max_inodes_.Insert(name, known_inode != nullptr ? std::max(*known_inode, inode) : inode);
}

void AttributeResolver::RecordMutation(const Operation& operation, const MutationResult& result) {
  const auto* rename = std::get_if<RenameEntry>(&operation);
  // The result of an exchange names only one of its inodes.
  const bool is_inode_known = result.attributes && (rename == nullptr || rename->mode != RenameMode::kExchange);
  for (const OperationTarget& target : GetProperties(operation).targets) {
    if (target.kind != OperationTarget::kEntry) continue;
    RecordInode({target.inode, std::string(target.name)},
                is_inode_known ? result.attributes->inode : InodeId(UINT64_MAX));
  }
}

}  // namespace rowan

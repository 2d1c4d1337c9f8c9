#include "fuse/recent_lookups.h"

#include "fuse/system_call.h"

namespace rowan {
namespace {

constexpr size_t kMaxThreadCount = 4096;
// If the kernel has an old entry for the name, it ignores the first error and looks the name up again. After that it
// repeats the call, whose first permission check ends the thread's record.
constexpr int kMaxRefusalCount = 2;

bool HasSameName(const LookupQuery& left, const LookupQuery& right) {
  return left.directory == right.directory && left.name == right.name;
}

bool HasSameInode(const Result<Attributes>& left, const Result<Attributes>& right) {
  return left.ok() && right.ok() && left->inode == right->inode;
}

}  // namespace

RecentLookups::RecentLookups(PosixRuntime& runtime, ViewReader& reader)
    : runtime_(runtime), reader_(reader), threads_(kMaxThreadCount) {}

bool RecentLookups::RecordLookup(pid_t thread_id, const LookupQuery& lookup, const Result<Attributes>& result) {
  if (thread_id == 0) return false;  // Any thread outside this process's namespace.
  ThreadLookups* lookups = threads_.Find(thread_id);
  if (lookups == nullptr || lookups->has_sent_getattr) lookups = &threads_.Insert(thread_id, {});
  if (!HasSameName(lookups->last.query, lookup)) {
    lookups->previous = lookups->is_last_refused ? Lookup{} : std::move(lookups->last);
    lookups->refusal_count = 0;
  }
  lookups->last = {lookup, result};
  lookups->is_last_refused = false;
  return HasSameInode(lookups->previous.result, result);
}

Task<bool> RecentLookups::IsRenameRace(pid_t thread_id) {
  const Lookup source = threads_.Find(thread_id)->previous;
  if (HasSameInode(source.result, co_await reader_.RunQuery(source.query))) co_return false;  // Two hard links.
  const CallKind kind = (co_await FindSystemCall(runtime_, thread_id)).kind;
  ThreadLookups* lookups = threads_.Find(thread_id);
  if (lookups == nullptr || (kind != CallKind::kRename && kind != CallKind::kUnknown)) co_return false;
  lookups->is_last_refused = lookups->refusal_count++ < kMaxRefusalCount;
  co_return lookups->is_last_refused;
}

const RecentLookups::Lookup* RecentLookups::FindLastLookup(pid_t thread_id, InodeId inode) {
  const ThreadLookups* lookups = threads_.Find(thread_id);
  return lookups != nullptr && lookups->last.result.ok() && lookups->last.result->inode == inode ? &lookups->last
                                                                                                 : nullptr;
}

void RecentLookups::ForgetEarlierCall(pid_t thread_id) {
  if (const ThreadLookups* lookups = threads_.Find(thread_id); lookups != nullptr && lookups->has_sent_getattr) {
    ForgetThread(thread_id);
  }
}

void RecentLookups::RecordAttributes(pid_t thread_id, const Attributes& attributes) {
  ThreadLookups* lookups = threads_.Find(thread_id);
  if (S_ISREG(attributes.mode) && FindLastLookup(thread_id, attributes.inode) != nullptr) {
    lookups->has_sent_getattr = true;
    lookups->last.result = attributes;
  } else {
    ForgetThread(thread_id);
  }
}

bool RecentLookups::IsLastLookupIn(pid_t thread_id, InodeId directory) {
  const ThreadLookups* lookups = threads_.Find(thread_id);
  return lookups != nullptr && lookups->last.query.directory == directory;
}

// A call through /proc/PID/fd, /proc/PID/exe or /dev/stdin sends no lookup, so the last one may be of an earlier call.
Task<std::optional<Attributes>> RecentLookups::FindFileOfCall(pid_t thread_id, InodeId inode) {
  const Lookup* last = FindLastLookup(thread_id, inode);
  if (last == nullptr || !S_ISREG(last->result->mode) || IsPartial(*last->result)) co_return std::nullopt;
  if (last->result->write_lease_holder || reader_.FindLeasedAttributes(GetAttributesQuery{inode})) {
    co_return std::nullopt;  // Asking is cheaper.
  }
  const Lookup lookup = *last;
  const std::string& name = lookup.query.name;
  if (name == "exe" || name.starts_with("std") || name.find_first_not_of("0123456789") == std::string::npos) {
    co_return std::nullopt;
  }
  const std::string call_name = co_await InspectCaller(runtime_, [thread_id] {
    const SystemCall call = ReadSystemCall(thread_id);
    return call.kind == CallKind::kOpen || call.kind == CallKind::kStat ? ReadLastComponent(thread_id, call.address)
                                                                        : std::string();
  });
  co_return call_name == name ? std::optional(*lookup.result) : std::nullopt;
}

void RecentLookups::ForgetName(pid_t thread_id, const LookupQuery& lookup) {
  if (Find(thread_id, lookup) != nullptr) ForgetThread(thread_id);
}

const Result<Attributes>* RecentLookups::Find(pid_t thread_id, const LookupQuery& lookup) {
  const ThreadLookups* lookups = threads_.Find(thread_id);
  if (lookups == nullptr) return nullptr;
  if (HasSameName(lookups->last.query, lookup)) return &lookups->last.result;
  return HasSameName(lookups->previous.query, lookup) ? &lookups->previous.result : nullptr;
}

}  // namespace rowan

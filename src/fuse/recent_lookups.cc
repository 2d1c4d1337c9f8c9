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
  if (lookups == nullptr) lookups = &threads_.Insert(thread_id, {});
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

}  // namespace rowan

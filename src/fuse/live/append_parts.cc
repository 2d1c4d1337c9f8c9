#include "fuse/live/append_parts.h"

#include <absl/cleanup/cleanup.h>

namespace rowan {
namespace {

constexpr size_t kMaxWriterCount = 4096;
// A part fills its request, of whose kMaxRequestPages the ends of 1,024 buffers can waste 2,048.
constexpr uint64_t kMinFullPartBytes = kMiB;

}  // namespace

AppendParts::AppendParts(CallerInspector& inspector) : inspector_(inspector), last_parts_(kMaxWriterCount) {}

Task<bool> AppendParts::IsSynchronousCall(CallPart part) {
  const SystemCall call = co_await inspector_.FindSystemCall(part.thread_id, WaitingRequest::kTransfer);
  co_return call.kind == CallKind::kWrite&& call.offset.value_or(part.range.offset) == part.range.offset;
}

Task<Status> AppendParts::RunWrite(CallPart part, bool may_be_at_end, Task<Status> handler) {
  const std::pair key(part.thread_id, part.handle);
  std::optional<Future<bool>> is_previous_refused;
  if (const Part* const previous = last_parts_.Find(key)) {
    if (previous->end_offset == part.range.offset) is_previous_refused = previous->is_refused;
    last_parts_.Erase(key);
  }
  const uint64_t request_id = current_task_context;
  std::optional<Future<bool>> is_refused;
  if (!may_be_at_end && !is_previous_refused) {
    overwrite_request_ids_.insert(request_id);
  } else if (part.range.length >= kMinFullPartBytes) {
    is_refused = last_parts_.Insert(key, {part.range.offset + part.range.length, {}}).is_refused;
  }
  Status status;
  const absl::Cleanup finish = [&] {
    overwrite_request_ids_.erase(request_id);
    if (is_refused) is_refused->Set(status.code == ErrorCode::kInterrupted);
  };
  bool follows_refused_part = false;
  if (is_previous_refused && co_await is_previous_refused->Get()) {
    follows_refused_part = !co_await IsSynchronousCall(part);
  }
  if (follows_refused_part) {
    status = MakeError(ErrorCode::kInterrupted);
  } else {
    status = co_await handler;
  }
  co_return status;
}

}  // namespace rowan

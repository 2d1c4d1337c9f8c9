#include "fuse/live/split_writes.h"

#include <sys/resource.h>

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxThreadCount = 64 * 1024;

// The bytes that follow `part` in its call. Nothing unless `part` is certain to be the call's first.
std::optional<Buffer> ReadLaterParts(const CallPart& part, bool may_be_continuation, size_t request_page_count) {
  CallLayout layout = ReadCallLayout(part.thread_id, CallKind::kWrite, request_page_count);
  const std::vector<size_t> indexes = layout.ListPossibleIndexes(part.range);
  if (indexes.empty() || (may_be_continuation ? indexes.back() : indexes.front()) > 0) return std::nullopt;
  if (layout.length == part.range.length) return Buffer();
  rlimit limit{};
  // The kernel shortens a call that would pass the caller's limit on file sizes.
  if (prlimit(part.thread_id, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
      limit.rlim_cur < part.range.offset + layout.length) {
    return std::nullopt;
  }
  size_t skipped_bytes = 0;
  for (iovec& buffer : layout.buffers) {
    const size_t length = std::min(buffer.iov_len, part.range.length - skipped_bytes);
    buffer = {static_cast<char*>(buffer.iov_base) + length, buffer.iov_len - length};
    skipped_bytes += length;
  }
  return ReadCallerMemory(part.thread_id, layout.buffers);
}

}  // namespace

SplitWrites::SplitWrites(PosixRuntime& runtime, RetainedMemory& memory, size_t request_page_count)
    : runtime_(runtime), memory_(memory), request_page_count_(request_page_count), continuations_(kMaxThreadCount) {
  for (RetainedRecord& record : memory.TakeInheritedRecords(RecordKind::kSplitWrite)) {
    const auto continuation = record.Load<Continuation>();
    continuations_.Insert(continuation.thread_id, {continuation, std::move(record)});
  }
}

void SplitWrites::SetContinuation(const Continuation& continuation) {
  RetainedContinuation* const previous = continuations_.Find(continuation.thread_id);
  RetainedRecord record = previous ? std::move(previous->record) : RetainedRecord(&memory_, RecordKind::kSplitWrite);
  record.Store(continuation);
  continuations_.Insert(continuation.thread_id, {continuation, std::move(record)});
}

Task<Status> SplitWrites::Write(CallPart part, Buffer data, std::function<Task<Status>(Buffer)> commit) {
  const Continuation* const expected = continuations_.Find(part.thread_id);
  // The predecessor has done everything but reply.
  if (expected && expected->request_id == current_task_context) co_return Status{};
  const bool may_be_continuation = expected && expected->handle == part.handle && expected->offset == part.range.offset;
  std::optional<uint64_t> later_bytes;
  if (may_be_continuation && expected->committed_bytes >= data.size()) {
    later_bytes = expected->committed_bytes - data.size();
  } else {
    std::optional<Buffer> later_parts = Buffer();
    // Each page of a full request has at least one byte.
    if (data.size() >= request_page_count_) {
      later_parts = co_await InspectCaller(runtime_, [part, may_be_continuation, page_count = request_page_count_] {
        return ReadLaterParts(part, may_be_continuation, page_count);
      });
    }
    BufferList whole_data(std::move(data));
    if (later_parts) {
      later_bytes = later_parts->size();
      whole_data.Append(*std::move(later_parts));
    }
    ROWAN_CO_RETURN_IF_ERROR(co_await commit(whole_data.Flatten()));
  }
  if (later_bytes != 0 || may_be_continuation) {
    SetContinuation({part.thread_id, current_task_context, later_bytes != 0 ? part.handle : 0,
                     part.range.offset + part.range.length, later_bytes.value_or(0)});
  } else {
    continuations_.Erase(part.thread_id);
  }
  co_return Status{};
}

}  // namespace rowan

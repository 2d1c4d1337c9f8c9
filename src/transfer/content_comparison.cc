#include "transfer/content_comparison.h"

#include <algorithm>

namespace rowan {
namespace {

class ContentComparison {
 public:
  ContentComparison(TreeInode& source, TreeInode& target, Semaphore& buffer_bytes)
      : source_(source), target_(target), buffer_bytes_(buffer_bytes) {}

  Task<Result<bool>> Run() {
    TaskGroup chunks;
    for (uint64_t offset = 0; offset < source_.attributes().size && IsUndecided();) {
      const Result<DataRanges> source_data = co_await source_.FindDataIfSparse(offset);
      const Result<DataRanges> target_data = co_await target_.FindDataIfSparse(offset);
      if (!RecordErrors(source_data.status(), target_data.status())) break;
      is_different_ |= target_data->file_size != source_data->file_size;
      const uint64_t end_offset = std::min(source_data->end_offset, target_data->end_offset);
      std::vector<ByteRange> ranges = source_data->ranges;
      ranges.insert(ranges.end(), target_data->ranges.begin(), target_data->ranges.end());
      std::ranges::sort(ranges, {}, &ByteRange::offset);
      for (const ByteRange& range : ranges) {
        const uint64_t range_end = std::min(range.offset + range.length, end_offset);
        for (offset = std::max(offset, range.offset); offset < range_end && IsUndecided();) {
          const ByteRange chunk{offset, std::min(range_end - offset, kCopyChunkBytes)};
          Semaphore::Permit permit = co_await buffer_bytes_.Acquire(2 * std::max(chunk.length, kChecksumBlockBytes));
          chunks.Spawn(CompareChunk(chunk, std::move(permit)));
          offset += chunk.length;
        }
      }
      offset = end_offset;
    }
    co_await chunks.Join();
    ROWAN_CO_RETURN_IF_ERROR(source_error_);
    co_return !is_different_;
  }

 private:
  bool IsUndecided() const { return source_error_.ok() && !is_different_; }

  // Returns true if there is none.
  bool RecordErrors(const Status& source_status, const Status& target_status) {
    if (source_error_.ok()) source_error_ = source_status;
    is_different_ |= !target_status.ok();
    return source_status.ok() && target_status.ok();
  }

  Task<> CompareChunk(ByteRange range, Semaphore::Permit /*permit*/) {
    if (!IsUndecided()) co_return;
    Result<BufferList> actual = co_await target_.Read(range);
    if (!RecordErrors(Status(), actual.status())) co_return;
    Result<BufferList> expected = co_await source_.Read(range);
    if (!RecordErrors(expected.status(), Status())) co_return;
    is_different_ |= expected->Flatten().view() != actual->Flatten().view();
  }

  TreeInode& source_;
  TreeInode& target_;
  Semaphore& buffer_bytes_;
  Status source_error_;
  bool is_different_ = false;
};

}  // namespace

Task<Result<bool>> HasEqualContent(TreeInode& source, TreeInode& target, Semaphore& buffer_bytes) {
  ContentComparison comparison(source, target, buffer_bytes);
  co_return co_await comparison.Run();
}

}  // namespace rowan

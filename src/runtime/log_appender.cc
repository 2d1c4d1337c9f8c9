#include "runtime/log_appender.h"

#include <algorithm>
#include <functional>

#include "base/units.h"

namespace rowan {
namespace {

void AppendZeros(BufferList& data, size_t count) {
  static const Buffer zeros = Buffer::AllocateZeroed(64 * kKiB);
  for (const size_t size = data.size() + count; data.size() < size;) {
    data.Append(zeros.Slice(0, std::min(zeros.size(), size - data.size())));
  }
}

// `data` ends at `end_offset`, and starts on a page boundary if `policy` is kUncached.
Buffer CopyRepeatedBytes(const BufferList& data, uint64_t end_offset, CachePolicy policy) {
  Buffer bytes = Buffer::Allocate(policy == CachePolicy::kUncached ? end_offset % kPageBytes : 0);
  data.Slice(data.size() - bytes.size(), bytes.size()).CopyTo(bytes.mutable_span());
  return bytes;
}

}  // namespace

LogAppender::LogAppender(std::shared_ptr<File> file, CachePolicy policy, const Buffer& contents)
    : file_(std::move(file)),
      policy_(policy),
      offset_(contents.size()),
      file_size_(file_->GetSize()),
      repeated_bytes_(CopyRepeatedBytes(contents, offset_, policy)) {}

uint64_t LogAppender::GetPaddedEndOffset(size_t size, size_t growth_bytes) const {
  return RoundUpToPage(offset_ + size + (offset_ + size > file_size_ ? growth_bytes : 0));
}

uint64_t LogAppender::GetFileSizeAfter(size_t size, size_t growth_bytes) const {
  return std::max(file_size_, GetPaddedEndOffset(size, growth_bytes));
}

Task<Status> LogAppender::Append(BufferList data, size_t growth_bytes) {
  const uint64_t start_offset = offset_ - repeated_bytes_.size();
  const uint64_t end_offset = offset_ + data.size();
  const uint64_t padded_end_offset = GetPaddedEndOffset(data.size(), growth_bytes);
  BufferList pages = repeated_bytes_;
  pages.Append(std::exchange(data, {}));
  Buffer repeated_bytes = CopyRepeatedBytes(pages, end_offset, policy_);
  AppendZeros(pages, padded_end_offset - end_offset);
  const auto write = policy_ == CachePolicy::kUncached ? &File::WriteUncached : &File::Write;
  ROWAN_CO_RETURN_IF_ERROR(co_await std::invoke(write, file_, start_offset, std::move(pages), Durability::kSynced));
  offset_ = end_offset;
  file_size_ = std::max(file_size_, padded_end_offset);
  repeated_bytes_ = std::move(repeated_bytes);
  co_return Status();
}

}  // namespace rowan

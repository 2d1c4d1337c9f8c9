#include "store_client/range_rewrite.h"

namespace rowan {

size_t SumLengths(std::span<const ObjectRange> ranges) {
  size_t length = 0;
  for (const ObjectRange& range : ranges) length += range.length;
  return length;
}

ExtentMap MapConcatenation(std::span<const ObjectRange> ranges) {
  ExtentMap concatenation;
  for (const ObjectRange& range : ranges) {
    concatenation.extents.push_back({concatenation.file_size, range});
    concatenation.file_size += range.length;
  }
  return concatenation;
}

Task<Status> RewriteRanges(PayloadClient& payload, RewriteRangesRequest request) {
  const ExtentMap concatenation = MapConcatenation(request.sources);
  if (concatenation.file_size > kMaxObjectBytes) {
    co_return MakeError(ErrorCode::kTooLarge, "the sources have {} bytes; the limit is {}", concatenation.file_size,
                        kMaxObjectBytes);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data,
                            co_await ReadFileRange(payload, concatenation, {0, concatenation.file_size}));
  ROWAN_CO_RETURN_IF_ERROR(co_await payload.PutObject(request.target, data, request.options));
  if (!request.verifies_target) co_return {};
  co_return co_await payload.VerifyObject(request.target, std::move(data));
}

}  // namespace rowan

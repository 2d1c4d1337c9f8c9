#include "client/session/large_allocation.h"

namespace rowan {
namespace {

constexpr uint64_t kMaxMeasuredBytes = kGiB;

// The shard knows the owner's quota, and checks a range beyond the end of the file exactly.
Task<Status> CheckRoom(VolumeClient& client, InodeId inode, uint64_t byte_count) {
  const Status status =
      (co_await client.Mutate(AllocateRange{inode, {kMaxFileBytes - byte_count, byte_count}})).status();
  // The allocation itself reports any other refusal.
  const bool is_final = status.code == ErrorCode::kQuotaExceeded || status.code == ErrorCode::kUnavailable;
  co_return is_final ? status : Status();
}

Task<Result<uint64_t>> CountHoleBytes(VolumeClient& client, InodeId inode, ByteRange range) {
  uint64_t hole_bytes = range.length;
  const uint64_t end_offset = range.offset + range.length;
  for (uint64_t offset = range.offset; offset < end_offset;) {
    const FindDataQuery query{inode, {offset, end_offset - offset}};
    ROWAN_CO_ASSIGN_OR_RETURN(const DataRanges found, co_await client.reader().RunQuery(query));
    for (const ByteRange& data : found.ranges) hole_bytes -= std::min(hole_bytes, data.length);
    if (found.end_offset >= found.file_size) break;
    offset = found.end_offset;
  }
  co_return hole_bytes;
}

}  // namespace

Task<Status> CheckLargeAllocation(VolumeClient& client, InodeId inode, ByteRange range) {
  if (range.length <= kMaxMeasuredBytes) co_return Status();
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes file, co_await client.reader().RunQuery(GetAttributesQuery{inode}));
  if (file.allocated_bytes == 0 || file.size <= range.offset + kMaxMeasuredBytes) co_return Status();
  // The holes are counted only if the whole range does not fit.
  const Status status = co_await CheckRoom(client, inode, range.length);
  if (status.code != ErrorCode::kQuotaExceeded) co_return status;
  ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t hole_bytes, co_await CountHoleBytes(client, inode, range));
  co_return hole_bytes == 0 ? Status() : co_await CheckRoom(client, inode, hole_bytes);
}

}  // namespace rowan

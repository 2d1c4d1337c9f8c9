#include "client/session/masked_write.h"

#include <algorithm>

#include "rpc/schema/extents_checksum.h"

namespace rowan {
namespace {

// Returns the bytes of `range`, which had the extents of `map` at a version of at least `floor`. Equal extents at the
// commit do not show that the read has seen them, because a copy can bring back the extents of overwritten bytes.
Task<Result<Buffer>> ReadExtents(ViewReader& reader, InodeId inode, ByteRange range, const ExtentMap& map,
                                 Version floor) {
  ROWAN_CO_ASSIGN_OR_RETURN(const BufferList data, co_await reader.Read(inode, range));
  const Buffer bytes = data.Flatten();
  if (reader.floor() == floor) co_return bytes;
  ROWAN_CO_ASSIGN_OR_RETURN(const ExtentMap later_map, co_await reader.RunQuery(GetExtentsQuery{inode, range, floor}));
  if (later_map.is_unchanged) co_return bytes;
  // That also follows a write to any other page of the chunk, which must not cost a commit for each run.
  if (ComputeExtentsChecksum(later_map.extents) == ComputeExtentsChecksum(map.extents)) {
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList later_data, co_await reader.Read(inode, range));
    if (later_data.Flatten().view() == bytes.view()) co_return bytes;
  }
  co_return MakeError(ErrorCode::kConflict, "inode {} has changed at offset {}", inode, range.offset);
}

// A commit for each run of changed bytes would be 512 commits for a page of small 64-bit integers. So this fills the
// gaps with the volume's current bytes, and writes on the condition that the range is still unchanged.
Task<Status> WriteMergedBytes(VolumeClient& client, WriteData write, Buffer data, std::string_view mask) {
  const ByteRange range{write.offset, data.size()};
  const Version floor = client.reader().floor();
  ROWAN_CO_ASSIGN_OR_RETURN(const ExtentMap map,
                            co_await client.reader().RunQuery(GetExtentsQuery{write.inode, range}));
  Buffer merged = Buffer::AllocateZeroed(data.size());
  const std::span<char> bytes = merged.mutable_span();
  if (!map.extents.empty()) {
    ROWAN_CO_ASSIGN_OR_RETURN(const Buffer current_bytes,
                              co_await ReadExtents(client.reader(), write.inode, range, map, floor));
    // Holes stay zero: one that was filled before the read may be a hole again at the commit.
    for (const Extent& extent : map.extents) {
      const uint64_t index = extent.file_offset - range.offset;
      if (index >= current_bytes.size() || current_bytes.size() > bytes.size()) {
        co_return MakeError(ErrorCode::kConflict, "the size of inode {} has changed", write.inode);
      }
      current_bytes.view().copy(&bytes[index], extent.source.length, index);
    }
  }
  const std::string_view changed_bytes = data.view();
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = mask[index] != 0 ? changed_bytes[index] : bytes[index];
  }
  write.expected_extents_checksum = ComputeExtentsChecksum(map.extents);
  co_return (co_await client.Write(write, std::move(merged))).status();
}

}  // namespace

Task<Status> WriteMaskedBytes(VolumeClient& client, WriteData write, Buffer data, std::string_view mask) {
  const size_t first_index = mask.find_first_not_of('\0');
  if (first_index == std::string_view::npos) {
    co_return Status{};
  }
  mask = mask.substr(first_index, mask.find_last_not_of('\0') + 1 - first_index);
  data = data.Slice(first_index, mask.size());
  write.offset += first_index;
  if (mask.find('\0') == std::string_view::npos) {
    co_return (co_await client.Write(write, std::move(data))).status();
  }
  const Status status = co_await WriteMergedBytes(client, write, data, mask);
  if (status.code != ErrorCode::kConflict && status.code != ErrorCode::kTooLarge) {
    co_return status;
  }

  // Halving ends at single runs, which have no condition, so no other writer can starve this one.
  const size_t gap_index = std::min(mask.find('\0', mask.size() / 2), mask.rfind('\0'));
  std::vector<Task<Status>> halves;
  halves.push_back(WriteMaskedBytes(client, write, data.Slice(0, gap_index), mask.substr(0, gap_index)));
  write.offset += gap_index;
  halves.push_back(
      WriteMaskedBytes(client, write, data.Slice(gap_index, data.size() - gap_index), mask.substr(gap_index)));
  const std::vector<Status> statuses = co_await RunAll(std::move(halves));
  co_return statuses.front().ok() ? statuses.back() : statuses.front();
}

}  // namespace rowan

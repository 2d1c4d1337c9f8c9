#include "payload/range_reader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace rowan {
namespace {

constexpr size_t kMaxConcurrentReads = 64;

// A hole of `hole_size` bytes, followed by `source`.
struct Piece {
  uint64_t hole_size = 0;
  ObjectRange source;
  BufferList data;
};

struct ReadPlan {
  bool IsOneRange() const { return pieces.size() == 1 && pieces[0].hole_size == 0 && trailing_hole_size == 0; }

  absl::InlinedVector<Piece, 1> pieces;
  uint64_t trailing_hole_size = 0;
};

struct ReadProgress {
  size_t next_index = 0;
  size_t completed_count = 0;
  Status status;
  WaitQueue finished;
};

// Merges extents that are adjacent both in the file and in one object.
ReadPlan PlanRead(const ExtentMap& map, ByteRange range) {
  ReadPlan plan;
  if (range.offset >= map.file_size) return plan;
  const uint64_t end = range.offset + std::min(range.length, map.file_size - range.offset);
  uint64_t position = range.offset;
  auto extent = std::ranges::upper_bound(map.extents, position, {}, &Extent::GetEndOffset);
  for (; extent != map.extents.end() && extent->file_offset < end; ++extent) {
    const auto [clipped_begin, source] = ClipExtent(*extent, position, end);
    if (source.length == 0) {
      continue;
    }
    ObjectRange* last = plan.pieces.empty() ? nullptr : &plan.pieces.back().source;
    if (last && clipped_begin == position && last->object == source.object &&
        last->offset + last->length == source.offset) {
      last->length += source.length;
    } else {
      plan.pieces.push_back({clipped_begin - position, source});
    }
    position = clipped_begin + source.length;
  }
  plan.trailing_hole_size = end - position;
  return plan;
}

BufferList JoinPieces(const ReadPlan& plan) {
  BufferList result;
  for (const Piece& piece : plan.pieces) {
    AppendZeros(result, piece.hole_size);
    result.Append(piece.data);
  }
  AppendZeros(result, plan.trailing_hole_size);
  return result;
}

Task<> ReadPieces(RangeReader& reader, std::span<Piece> pieces, ReadProgress& progress) {
  while (progress.status.ok() && progress.next_index < pieces.size()) {
    Piece& piece = pieces[progress.next_index++];
    Result<BufferList> data = co_await reader.ReadRange(piece.source);
    if (data.ok()) {
      piece.data = *std::move(data);
      ++progress.completed_count;
    } else if (progress.status.ok()) {
      progress.status = data.status();
    }
  }
  if (!progress.status.ok() || progress.completed_count == pieces.size()) progress.finished.NotifyAll();
}

Task<Result<BufferList>> ExecutePlan(RangeReader& reader, ReadPlan plan) {
  if (!plan.pieces.empty()) {
    ReadProgress progress;
    TaskGroup readers;
    while (readers.size() < std::min(plan.pieces.size(), kMaxConcurrentReads)) {
      readers.Spawn(ReadPieces(reader, {plan.pieces.data(), plan.pieces.size()}, progress));
    }
    co_await progress.finished.Wait();
    ROWAN_CO_RETURN_IF_ERROR(progress.status);
  }
  co_return JoinPieces(plan);
}

}  // namespace

Extent ClipExtent(const Extent& extent, uint64_t begin, uint64_t end) {
  begin = std::clamp(begin, extent.file_offset, extent.GetEndOffset());
  end = std::clamp(end, begin, extent.GetEndOffset());
  return {begin,
          {extent.source.object, static_cast<uint32_t>(extent.source.offset + (begin - extent.file_offset)),
           static_cast<uint32_t>(end - begin)}};
}

void AppendZeros(BufferList& list, uint64_t size) {
  static const Buffer zeros = Buffer::AllocateZeroed(256 * kKiB);
  while (size > 0) {
    const size_t slice_size = std::min<uint64_t>(size, zeros.size());
    list.Append(zeros.Slice(0, slice_size));
    size -= slice_size;
  }
}

Task<Result<BufferList>> ReadFileRange(RangeReader& reader, const ExtentMap& map, ByteRange range) {
  ReadPlan plan = PlanRead(map, range);
  return plan.IsOneRange() ? reader.ReadRange(plan.pieces[0].source) : ExecutePlan(reader, std::move(plan));
}

}  // namespace rowan

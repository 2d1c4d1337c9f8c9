#include "store_client/cached_reader.h"

#include "payload/block_checksums.h"

namespace rowan {
namespace {

using Admission = BlockCache::Admission;
using RunState = BlockCache::RunState;

uint32_t GetEndOffset(const ObjectRange& range) { return range.offset + range.length; }

// The part of `range` that follows `run`.
ObjectRange SkipRun(const ObjectRange& range, const BlockCache::Run& run) {
  const uint32_t offset = std::min(GetEndOffset(run.range), GetEndOffset(range));
  return {range.object, offset, GetEndOffset(range) - offset};
}

Status MakeShortObjectError(const ObjectRange& range) {
  return MakeError(ErrorCode::kOutOfRange, "object {} ends before offset {}", range.object, GetEndOffset(range));
}

// The bytes of `range` that are in `run`, which is complete and contains the first one.
Result<BufferList> SliceRun(const BlockCache::Run& run, const ObjectRange& range) {
  ROWAN_RETURN_IF_ERROR(run.data);
  const uint32_t end_offset = SkipRun(range, run).offset;
  if (end_offset - run.range.offset > run.data->size()) return MakeShortObjectError(range);
  return BufferList(run.data->Slice(range.offset - run.range.offset, end_offset - range.offset));
}

// The bytes of `range`, without a copy. `blocks` start with the block of its first byte.
Result<BufferList> SliceBlocks(const Result<Buffer>& blocks, const ObjectRange& range) {
  ROWAN_RETURN_IF_ERROR(blocks);
  const size_t begin = range.offset % kChecksumBlockBytes;
  const size_t end = begin + range.length;
  if (end > GetDecodedSize(blocks->size())) return MakeShortObjectError(range);
  BufferList data;
  for (size_t offset = begin; offset < end; offset = begin + data.size()) {
    const size_t block_number = offset / kChecksumBlockBytes + 1;
    data.Append(blocks->Slice(offset + block_number * sizeof(uint64_t),
                              std::min(end, block_number * kChecksumBlockBytes) - offset));
  }
  return data;
}

Task<Result<BufferList>> ReturnAtOnce(Result<BufferList> result) { co_return result; }

}  // namespace

// The obligation to complete some adjacent runs. Other loops may wait for them, also after this reader's destruction.
class CachedReader::Fetch {
 public:
  explicit Fetch(CachedReader& reader) : reader_(reader) {}
  Fetch(Fetch&& other) noexcept : reader_(other.reader_), runs_(std::exchange(other.runs_, {})) {}
  ~Fetch() {
    if (!runs_.empty()) Complete(MakeError(ErrorCode::kUnavailable, "server is stopping"));
  }

  void AddRun(std::shared_ptr<BlockCache::Run> run) { runs_.push_back(std::move(run)); }
  ObjectRange GetRange() const {
    const ObjectRange& first = runs_.front()->range;
    return {first.object, first.offset, GetEndOffset(runs_.back()->range) - first.offset};
  }

  void Complete(const Result<Buffer>& blocks) {
    std::string_view remaining = blocks.ok() ? blocks->view() : std::string_view();
    for (const auto& run : runs_) {
      const std::string_view run_blocks = remaining.substr(0, GetEncodedSize(run->range.length));
      remaining.remove_prefix(run_blocks.size());
      reader_.cache_->Complete(reader_.runtime_, run,
                               blocks.ok() ? Result<Buffer>(StripChecksums(run_blocks)) : blocks.status());
    }
    runs_.clear();
  }

 private:
  CachedReader& reader_;
  absl::InlinedVector<std::shared_ptr<BlockCache::Run>, 1> runs_;
};

CachedReader::CachedReader(Runtime& runtime, std::shared_ptr<SharedBlockCache> cache, BlockSource source,
                           bool joins_short_fetches)
    : runtime_(runtime),
      cache_(std::move(cache)),
      source_(std::move(source)),
      joins_short_fetches_(joins_short_fetches),
      hit_count_(runtime.metrics().GetValue("payload_cache_hits_total")),
      miss_count_(runtime.metrics().GetValue("payload_cache_misses_total")) {}

// Not a coroutine, so that each case has a frame of only its own size.
Task<Result<BufferList>> CachedReader::ReadRange(ObjectRange range) {
  if (const Status status = ValidateObjectRange(range); !status.ok()) return ReturnAtOnce(status);
  if (range.length == 0) return ReturnAtOnce(BufferList());
  const bool is_short = range.length < BlockCache::kMinStreamedRunBytes;
  BlockCache::Lookup first = cache_->FindOrReserve(range, is_short ? Admission::kIfRepeated : Admission::kAlways);
  if (first.state == RunState::kNotAdmitted) return ReadWithoutCaching(range);
  if (first.state == RunState::kPending && is_short && !joins_short_fetches_) return ReadWithoutCaching(range);
  if (first.state == RunState::kComplete && GetEndOffset(first.run->range) >= GetEndOffset(range)) {
    ++hit_count_;
    return ReturnAtOnce(SliceRun(*first.run, range));
  }
  return ReadRuns(range, FindRuns(range, std::move(first)));
}

Task<Result<BufferList>> CachedReader::ReadWithoutCaching(ObjectRange range) {
  ++miss_count_;
  co_return SliceBlocks(co_await ByReference(ReadBlocks(range)), range);
}

CachedReader::Lookups CachedReader::FindRuns(ObjectRange range, BlockCache::Lookup first) {
  Lookups lookups;
  std::optional<Fetch> fetch;
  for (lookups.push_back(std::move(first));; lookups.push_back(cache_->FindOrReserve(range, Admission::kAlways))) {
    const auto& [state, run] = lookups.back();
    const bool is_new = state == RunState::kReserved;
    ++(is_new ? miss_count_ : hit_count_);
    range = SkipRun(range, *run);
    if (is_new) (fetch ? *fetch : fetch.emplace(*this)).AddRun(run);
    if (fetch && (!is_new || range.length == 0)) {
      fetches_.Spawn(RunFetch(std::move(*fetch)));
      fetch.reset();
    }
    if (range.length == 0) return lookups;
  }
}

Task<Result<BufferList>> CachedReader::ReadRuns(ObjectRange range, Lookups lookups) {
  BufferList data;
  for (const auto& [state, run] : lookups) {
    if (state != RunState::kComplete) co_await cache_->WaitUntilComplete(runtime_, *run);
    ROWAN_CO_ASSIGN_OR_RETURN(const BufferList part, SliceRun(*run, range));
    data.Append(part);
    range = SkipRun(range, *run);
  }
  co_return data;
}

Task<> CachedReader::RunFetch(Fetch fetch) { fetch.Complete(co_await ReadBlocks(fetch.GetRange())); }

Task<Result<Buffer>> CachedReader::ReadBlocks(const ObjectRange& range) {
  const uint32_t first_block = range.offset / kChecksumBlockBytes;
  return source_(range.object, first_block, CountBlocks(GetEndOffset(range)) - first_block);
}

void CachedReader::CacheObject(const ObjectId& object, const BufferList& data) {
  for (ObjectRange range{object, 0, static_cast<uint32_t>(data.size())}; range.length > 0;) {
    const auto [state, run] = cache_->FindOrReserve(range, Admission::kAlways);
    if (state == RunState::kReserved) {
      Buffer copy = Buffer::Allocate(std::min(run->range.length, range.length));
      data.Slice(range.offset, copy.size()).CopyTo(copy.mutable_span());
      cache_->Complete(runtime_, run, std::move(copy), /*is_write=*/true);
    }
    range = SkipRun(range, *run);
  }
}

}  // namespace rowan

#include "reader/file_reader.h"

#include "lease/lease_relay.h"

namespace rowan {
namespace {

constexpr size_t kMaxAttemptCount = 3;
// A read that has taken longer does not start again without proof that its map is outdated (I8).
constexpr Duration kMaxRestartDelay = 200ms;
constexpr size_t kCacheEntryOverheadBytes = 320;
constexpr size_t kMaxLeasedFileCount = 16 * 1024;
constexpr uint64_t kStableMapAlignment = 1 * kMiB;
// Up to this length the shard lists the extents as cheaply as it validates them, so a cached map only costs.
constexpr uint64_t kMaxUncachedMapLength = 64 * kKiB;

uint64_t GetEndOffset(ByteRange range) { return range.offset + range.length; }

ByteRange AlignRange(ByteRange range, uint64_t alignment) {
  const uint64_t offset = range.offset / alignment * alignment;
  const uint64_t end_offset = (GetEndOffset(range) + alignment - 1) / alignment * alignment;
  return {offset, std::min(end_offset, kMaxFileBytes) - offset};
}

Status ClipToMaxFileSize(ByteRange& range) {
  if (range.length > kMaxIoBytes || range.offset > kMaxFileBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "read of {} bytes at offset {} exceeds a limit", range.length,
                     range.offset);
  }
  range.length = std::min(range.length, kMaxFileBytes - range.offset);
  return {};
}

Status MakePayloadError(const ReadRequest& request, const Status& cause) {
  return MakeError(ErrorCode::kUnavailable, "cannot read inode {} at offset {}: {}", request.inode,
                   request.range.offset, cause);
}

}  // namespace

FileReader::FileReader(Runtime& runtime, RangeReader& payload, size_t map_cache_bytes, const std::string& role_name)
    : runtime_(runtime),
      payload_(payload),
      fragmented_reader_(payload),
      maps_(map_cache_bytes),
      leased_files_(kMaxLeasedFileCount),
      read_count_(runtime.metrics().GetValue(role_name + "_reads_total")),
      read_bytes_(runtime.metrics().GetValue(role_name + "_read_bytes_total")),
      leased_map_count_(runtime.metrics().GetValue(role_name + "_leased_maps_total")),
      unchanged_map_count_(runtime.metrics().GetValue(role_name + "_unchanged_maps_total")),
      restart_count_(runtime.metrics().GetValue(role_name + "_read_restarts_total")),
      fragmented_read_count_(runtime.metrics().GetValue(role_name + "_fragmented_reads_total")) {}

Task<Result<ReadResponse>> FileReader::Read(MapSource& source, ReadRequest request) {
  ROWAN_CO_RETURN_IF_ERROR(ClipToMaxFileSize(request.range));
  LeaseRelay* const leases = source.GetLeaseRelay();
  for (size_t attempt_number = 1;; ++attempt_number, ++restart_count_) {
    Attempt attempt;
    BeginAttempt(leases, request, attempt);
    TimePoint restart_deadline = TimePoint::min();
    if (attempt.needs_query) {
      Status status = AcceptMap(leases, request, attempt, co_await QueryMap(source, request, attempt));
      if (status.code == ErrorCode::kTooLarge) break;
      if (!status.ok()) co_return status;
    } else {
      // Compaction revokes no lease, and while a store is down the others cannot prove that an object is gone. So any
      // failure under a map that was not queried may mean that it is outdated.
      restart_deadline = runtime_.Now() + kMaxRestartDelay;
    }
    Result<BufferList> data = co_await ReadPayload(attempt, request.range);
    if (data.ok()) co_return CreateResponse(leases, request, *attempt.map, *std::move(data));

    // If an object was collected after an overwrite or a relocation, the whole read starts again (I6).
    if (attempt.cache_alignment > 0) maps_.Erase(GetMapKey(request, attempt.cache_alignment));
    const bool should_restart = data.code() == ErrorCode::kNotFound || runtime_.Now() < restart_deadline;
    if (!should_restart || attempt_number == kMaxAttemptCount) co_return MakePayloadError(request, data.status());
  }
  co_return co_await ReadFragmented(source, request);
}

FileReader::MapKey FileReader::GetMapKey(const ReadRequest& request, uint64_t alignment) {
  return {request.view, request.inode, AlignRange(request.range, alignment).offset, alignment};
}

ByteRange FileReader::GetMapRange(const ReadRequest& request, const Attempt& attempt) {
  if (attempt.map != nullptr) return attempt.map->range;
  return attempt.cache_alignment > 0 ? AlignRange(request.range, attempt.cache_alignment) : request.range;
}

void FileReader::BeginAttempt(LeaseRelay* leases, const ReadRequest& request, Attempt& attempt) {
  const LeaseTicket* file_ticket =
      leases != nullptr && request.claim.is_unexpired ? leased_files_.Find({request.view, request.inode}) : nullptr;
  const bool is_map_stable = request.view.snapshot || (file_ticket != nullptr && leases->Holds(*file_ticket));
  if (!is_map_stable && request.range.length <= kMaxUncachedMapLength) return;
  attempt.cache_alignment = is_map_stable ? kStableMapAlignment : kChecksumBlockBytes;

  const std::shared_ptr<FileMap>* cached = maps_.Find(GetMapKey(request, attempt.cache_alignment));
  if (cached == nullptr || GetEndOffset((*cached)->range) < GetEndOffset(request.range)) return;
  attempt.map = *cached;
  if (request.view.snapshot || (leases != nullptr && leases->CanAnswer(request.claim, attempt.map->ticket))) {
    attempt.needs_query = false;
    ++leased_map_count_;
  } else {
    attempt.speculation.Spawn(ReadSpeculatively(attempt, request.range));
  }
}

Task<Result<VersionedAnswer>> FileReader::QueryMap(MapSource& source, const ReadRequest& request,
                                                   const Attempt& attempt) {
  const Version cached_version = attempt.map != nullptr ? attempt.map->version : Version();
  return source.RunQuery(
      {request.view, request.floor, GetExtentsQuery{request.inode, GetMapRange(request, attempt), cached_version}});
}

Status FileReader::AcceptMap(LeaseRelay* leases, const ReadRequest& request, Attempt& attempt,
                             Result<VersionedAnswer> response) {
  ROWAN_ASSIGN_OR_RETURN(ExtentMap* const extents, GetExtentMap(response, attempt.map != nullptr));
  const std::optional<LeaseTicket> ticket = leases != nullptr ? leases->Accept(response->lease) : std::nullopt;
  if (ticket) leased_files_.Insert({request.view, request.inode}, *ticket);

  const ByteRange range = GetMapRange(request, attempt);
  if (extents->is_unchanged) {
    ++unchanged_map_count_;
    FileMap& cached = *attempt.map;
    if (std::min(extents->file_size, GetEndOffset(range)) == std::min(cached.extents.file_size, GetEndOffset(range))) {
      if (response->version >= cached.version) cached.extents.write_lease_holder = extents->write_lease_holder;
      cached.version = std::max(cached.version, response->version);
      cached.ticket = ticket;
      return {};
    }
    extents->is_unchanged = false;
    extents->extents = cached.extents.extents;
  }
  attempt.speculation.Cancel();
  attempt.speculative_data.reset();
  const size_t cost = kCacheEntryOverheadBytes + extents->extents.size() * sizeof(Extent);
  attempt.map = std::make_shared<FileMap>(range, response->version, std::move(*extents), ticket);
  if (attempt.cache_alignment > 0) maps_.Insert(GetMapKey(request, attempt.cache_alignment), attempt.map, cost);
  return {};
}

ReadResponse FileReader::CreateResponse(LeaseRelay* leases, const ReadRequest& request, const FileMap& map,
                                        BufferList data) {
  ++read_count_;
  read_bytes_ += data.size();
  // A queried map is at or above the floor, and a leased one is unchanged at every version that the client has seen.
  return {std::max(map.version, request.floor), std::move(data),
          leases != nullptr ? leases->PassOn(request.claim, map.ticket) : std::nullopt, map.extents.write_lease_holder};
}

Task<> FileReader::ReadSpeculatively(Attempt& attempt, ByteRange range) {
  attempt.speculative_data =
      std::make_unique<Result<BufferList>>(co_await ReadFileRange(payload_, attempt.map->extents, range));
}

Task<Result<BufferList>> FileReader::ReadPayload(Attempt& attempt, ByteRange range) {
  const auto finish_speculation = [](Attempt& speculating) -> Task<Result<BufferList>> {
    co_await speculating.speculation.Join();
    co_return std::move(*speculating.speculative_data);
  };
  if (attempt.speculation.size() > 0 || attempt.speculative_data != nullptr) return finish_speculation(attempt);
  return ReadFileRange(payload_, attempt.map->extents, range);
}

Task<Result<ReadResponse>> FileReader::ReadFragmented(MapSource& source, const ReadRequest& request) {
  ++fragmented_read_count_;
  Result<ReadResponse> response = co_await fragmented_reader_.Read(source, request);
  if (response.code() == ErrorCode::kNotFound) co_return MakePayloadError(request, response.status());
  ROWAN_CO_RETURN_IF_ERROR(response);
  co_return CreateResponse(/*leases=*/nullptr, request, {.version = response->version}, std::move(response->data));
}

}  // namespace rowan

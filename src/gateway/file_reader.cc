#include "gateway/file_reader.h"

namespace rowan {
namespace {

constexpr size_t kMaxReadAttempts = 3;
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

}  // namespace

FileReader::FileReader(Runtime& runtime, RangeReader& payload, size_t map_cache_bytes)
    : payload_(payload),
      maps_(map_cache_bytes),
      leased_files_(kMaxLeasedFileCount),
      leased_map_count_(runtime.metrics().GetValue("gateway_leased_maps_total")),
      unchanged_map_count_(runtime.metrics().GetValue("gateway_unchanged_maps_total")),
      restart_count_(runtime.metrics().GetValue("gateway_read_restarts_total")) {}

Task<Result<ReadResponse>> FileReader::Read(Validator& validator, ReadRequest request) {
  if (request.range.length > kMaxIoBytes || request.range.offset > kMaxFileBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "read of {} bytes at offset {} exceeds a limit",
                        request.range.length, request.range.offset);
  }
  request.range.length = std::min(request.range.length, kMaxFileBytes - request.range.offset);
  const LeaseTicket* ticket = request.claim.is_in_term ? leased_files_.Find({request.view, request.inode}) : nullptr;
  const bool is_stable = request.view.snapshot || (ticket != nullptr && validator.leases().Holds(*ticket));
  const uint64_t alignment = is_stable ? kStableMapAlignment : kChecksumBlockBytes;
  const ByteRange map_range = AlignRange(request.range, alignment);
  const MapKey key{request.view, request.inode, map_range.offset, alignment};
  for (size_t attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    Result<ReadResponse> response = co_await (!is_stable && request.range.length <= kMaxUncachedMapLength
                                                  ? ReadWithoutCache(validator, request)
                                                  : ReadOnce(validator, request, map_range, key));
    if (response.code() != ErrorCode::kNotFound) co_return response;
    // The object was collected after an overwrite or a relocation: the whole read starts again (I6).
    maps_.Erase(key);
    ++restart_count_;
  }
  co_return MakeError(ErrorCode::kUnavailable, "no store has the payload of inode {} at offset {}", request.inode,
                      request.range.offset);
}

Task<Result<ReadResponse>> FileReader::ReadWithoutCache(Validator& validator, const ReadRequest& request) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::shared_ptr<CachedMap> validated,
                            co_await ValidateMap(validator, request, request.range, nullptr));
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await ReadFileRange(payload_, validated->map, request.range));
  co_return ReadResponse{validated->version, std::move(data),
                         validator.leases().PassOn(request.claim, validated->ticket)};
}

Task<Result<ReadResponse>> FileReader::ReadOnce(Validator& validator, const ReadRequest& request, ByteRange map_range,
                                                MapKey key) {
  LeaseRelay& leases = validator.leases();
  std::shared_ptr<CachedMap> cached;
  if (const auto* found = maps_.Find(key); found && GetEndOffset((*found)->range) >= GetEndOffset(request.range)) {
    cached = *found;
  }
  std::optional<Result<BufferList>> data;
  TaskGroup speculation;
  if (cached && (request.view.snapshot || leases.CanAnswer(request.claim, cached->ticket))) {
    ++leased_map_count_;
  } else {
    if (cached) speculation.Spawn(internal::StoreResult(ReadFileRange(payload_, cached->map, request.range), data));
    ROWAN_CO_ASSIGN_OR_RETURN(std::shared_ptr<CachedMap> validated,
                              co_await ValidateMap(validator, request, map_range, cached));
    if (validated != cached) {
      speculation.Cancel();
      data.reset();
      const size_t cost = kCacheEntryOverheadBytes + validated->map.extents.size() * sizeof(Extent);
      cached = maps_.Insert(key, std::move(validated), cost);
    }
    if (speculation.size() > 0) co_await speculation.Join();
  }
  if (!data) data = co_await ReadFileRange(payload_, cached->map, request.range);
  ROWAN_CO_RETURN_IF_ERROR(*data);
  // A validated map is at or above the floor, and a leased one is unchanged at every version that the client has seen.
  co_return ReadResponse{std::max(cached->version, request.floor), **std::move(data),
                         leases.PassOn(request.claim, cached->ticket)};
}

Task<Result<std::shared_ptr<FileReader::CachedMap>>> FileReader::ValidateMap(Validator& validator,
                                                                             const ReadRequest& request,
                                                                             ByteRange range,
                                                                             std::shared_ptr<CachedMap> cached) {
  const GetExtentsQuery query{request.inode, cached ? cached->range : range, cached ? cached->version : Version()};
  ROWAN_CO_ASSIGN_OR_RETURN(VersionedAnswer validated, co_await validator.Ask({request.view, request.floor, query}));
  ROWAN_CO_RETURN_IF_ERROR(validated.answer);
  auto* map = std::get_if<ExtentMap>(&*validated.answer);
  if (map == nullptr || (map->is_unchanged && !cached)) {
    co_return MakeError(ErrorCode::kCorrupt, "shard returned no extents for inode {}", request.inode);
  }
  const std::optional<LeaseTicket> ticket = validator.leases().Accept(validated.lease);
  if (ticket) leased_files_.Insert({request.view, request.inode}, *ticket);

  if (map->is_unchanged) {
    ++unchanged_map_count_;
    const uint64_t end_offset = GetEndOffset(cached->range);
    if (std::min(map->file_size, end_offset) == std::min(cached->map.file_size, end_offset)) {
      cached->version = std::max(cached->version, validated.version);
      cached->ticket = ticket;
      co_return cached;
    }
    *map = {map->file_size, false, cached->map.extents};
  }
  co_return std::make_shared<CachedMap>(query.range, validated.version, std::move(*map), ticket);
}

}  // namespace rowan

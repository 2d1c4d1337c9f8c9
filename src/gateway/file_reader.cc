#include "gateway/file_reader.h"

namespace rowan {
namespace {

constexpr size_t kMaxReadAttempts = 3;
constexpr size_t kCacheEntryOverheadBytes = 256;

uint64_t GetEndOffset(ByteRange range) { return range.offset + range.length; }

// Whole blocks, so that nearby unaligned reads share a cached map.
ByteRange AlignRange(ByteRange range) {
  const uint64_t offset = range.offset / kChecksumBlockBytes * kChecksumBlockBytes;
  const uint64_t end_offset =
      (GetEndOffset(range) + kChecksumBlockBytes - 1) / kChecksumBlockBytes * kChecksumBlockBytes;
  return {offset, std::min(end_offset, kMaxFileBytes) - offset};
}

}  // namespace

FileReader::FileReader(Runtime& runtime, RangeReader& payload, size_t map_cache_bytes)
    : payload_(payload),
      maps_(map_cache_bytes),
      unchanged_map_count_(runtime.metrics().GetValue("gateway_unchanged_maps_total")),
      restart_count_(runtime.metrics().GetValue("gateway_read_restarts_total")) {}

Task<Result<ReadResponse>> FileReader::Read(Validator& validator, ReadRequest request) {
  if (request.range.length > kMaxIoBytes || request.range.offset > kMaxFileBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "read of {} bytes at offset {} exceeds a limit",
                        request.range.length, request.range.offset);
  }
  request.range.length = std::min(request.range.length, kMaxFileBytes - request.range.offset);
  const MapKey key{request.view, request.inode, AlignRange(request.range).offset};
  for (size_t attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    Result<ReadResponse> response = co_await ReadOnce(validator, request, key);
    if (response.code() != ErrorCode::kNotFound) co_return response;
    // The object was collected after an overwrite or a relocation: the whole read starts again (I6).
    maps_.Erase(key);
    ++restart_count_;
  }
  co_return MakeError(ErrorCode::kUnavailable, "no store has the payload of inode {} at offset {}", request.inode,
                      request.range.offset);
}

Task<Result<ReadResponse>> FileReader::ReadOnce(Validator& validator, const ReadRequest& request, MapKey key) {
  std::shared_ptr<CachedMap> cached;
  if (const auto* found = maps_.Find(key); found && GetEndOffset((*found)->range) >= GetEndOffset(request.range)) {
    cached = *found;
  }
  if (cached && request.view.snapshot) co_return co_await ReadThroughMap(cached, request.range);

  GetExtentsQuery query{request.inode, AlignRange(request.range)};
  std::optional<Result<ReadResponse>> speculative_response;
  TaskGroup speculation;
  if (cached) {
    query = {request.inode, cached->range, cached->version};
    speculation.Spawn(internal::StoreResult(ReadThroughMap(cached, request.range), speculative_response));
  }
  ROWAN_CO_ASSIGN_OR_RETURN(VersionedAnswer validated, co_await validator.Ask({request.view, request.floor, query}));
  ROWAN_CO_RETURN_IF_ERROR(validated.answer);
  auto* map = std::get_if<ExtentMap>(&*validated.answer);
  if (map == nullptr || (map->is_unchanged && !cached)) {
    co_return MakeError(ErrorCode::kCorrupt, "shard returned no extents for inode {}", request.inode);
  }

  if (map->is_unchanged) {
    ++unchanged_map_count_;
    const uint64_t end_offset = GetEndOffset(cached->range);
    if (std::min(map->file_size, end_offset) == std::min(cached->map.file_size, end_offset)) {
      cached->version = std::max(cached->version, validated.version);
      if (!speculative_response) co_await speculation.Join();
      ROWAN_CHECK(speculative_response.has_value());
      if (speculative_response->ok()) (*speculative_response)->version = validated.version;
      co_return *std::move(speculative_response);
    }
    map->extents = cached->map.extents;
    map->is_unchanged = false;
  }
  speculation.Cancel();
  const size_t cost = kCacheEntryOverheadBytes + map->extents.size() * sizeof(Extent);
  cached = maps_.Insert(key, std::make_shared<CachedMap>(query.range, validated.version, std::move(*map)), cost);
  co_return co_await ReadThroughMap(cached, request.range);
}

Task<Result<ReadResponse>> FileReader::ReadThroughMap(std::shared_ptr<const CachedMap> cached, ByteRange range) {
  const Version version = cached->version;
  ROWAN_CO_ASSIGN_OR_RETURN(BufferList data, co_await ReadFileRange(payload_, cached->map, range));
  co_return ReadResponse{version, std::move(data)};
}

}  // namespace rowan

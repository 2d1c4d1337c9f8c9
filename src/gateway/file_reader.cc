#include "gateway/file_reader.h"

namespace rowan {
namespace {

constexpr size_t kMaxReadAttempts = 3;
constexpr size_t kCacheEntryOverheadBytes = 320;
constexpr size_t kMaxLeasedFileCount = 16 * 1024;
constexpr uint64_t kStableMapAlignment = 1 * kMiB;
// Up to this length the shard lists the extents as cheaply as it validates them, so a cached map only costs.
constexpr uint64_t kMaxUncachedMapLength = 64 * kKiB;
// A short read fetches all its extents at once.
constexpr size_t kMaxShortReadExtentCount = 64;

uint64_t GetEndOffset(ByteRange range) { return range.offset + range.length; }

ByteRange AlignRange(ByteRange range, uint64_t alignment) {
  const uint64_t offset = range.offset / alignment * alignment;
  const uint64_t end_offset = (GetEndOffset(range) + alignment - 1) / alignment * alignment;
  return {offset, std::min(end_offset, kMaxFileBytes) - offset};
}

Result<ExtentMap*> GetExtentMap(Result<VersionedAnswer>& validated, InodeId inode, bool may_be_unchanged) {
  ROWAN_RETURN_IF_ERROR(validated);
  ROWAN_RETURN_IF_ERROR(validated->answer);
  auto* map = std::get_if<ExtentMap>(&*validated->answer);
  if (map != nullptr && (may_be_unchanged || !map->is_unchanged)) return map;
  return MakeError(ErrorCode::kCorrupt, "shard returned no extents for inode {}", inode);
}

}  // namespace

FileReader::FileReader(Runtime& runtime, PayloadClient& payload, size_t map_cache_bytes)
    : payload_(payload),
      maps_(map_cache_bytes),
      leased_files_(kMaxLeasedFileCount),
      leased_map_count_(runtime.metrics().GetValue("gateway_leased_maps_total")),
      unchanged_map_count_(runtime.metrics().GetValue("gateway_unchanged_maps_total")),
      restart_count_(runtime.metrics().GetValue("gateway_read_restarts_total")) {}

void FileReader::StartRead(Validator& validator, std::unique_ptr<Operation> read) {
  ReadRequest& request = read->request_;
  if (request.range.length > kMaxIoBytes || request.range.offset > kMaxFileBytes) {
    return read->Complete(MakeError(ErrorCode::kInvalidArgument, "read of {} bytes at offset {} exceeds a limit",
                                    request.range.length, request.range.offset));
  }
  request.range.length = std::min(request.range.length, kMaxFileBytes - request.range.offset);
  read->validator_ = &validator;
  if (request.range.length > kMaxUncachedMapLength || HasStableMap(validator, request)) {
    return tasks_.Spawn(ReadWithCachedMap(std::move(read)));
  }
  validator.Ask({request.view, request.floor, GetExtentsQuery{request.inode, request.range}},
                [this, read = std::move(read)](Result<VersionedAnswer> validated) mutable {
                  FetchPayload(std::move(read), std::move(validated));
                });
}

bool FileReader::HasStableMap(Validator& validator, const ReadRequest& request) {
  const LeaseTicket* ticket = request.claim.is_in_term ? leased_files_.Find({request.view, request.inode}) : nullptr;
  return request.view.snapshot || (ticket != nullptr && validator.leases().Holds(*ticket));
}

void FileReader::FetchPayload(std::unique_ptr<Operation> read, Result<VersionedAnswer> validated) {
  if (validated.code() == ErrorCode::kTooLarge) return tasks_.Spawn(ReadWithCachedMap(std::move(read)));
  const ReadRequest& request = read->request_;
  const Result<ExtentMap*> map = GetExtentMap(validated, request.inode, /*may_be_unchanged=*/false);
  if (!map.ok()) return read->Complete(map.status());
  read->version_ = validated->version;
  read->ticket_ = AcceptLease(*read->validator_, request, *validated);
  if ((*map)->extents.size() > kMaxShortReadExtentCount) return tasks_.Spawn(ReadWithCachedMap(std::move(read)));
  StartFileRangeRead(std::bind_front(&PayloadClient::StartRead, &payload_), **map, request.range,
                     [this, read = std::move(read)](Result<BufferList> data) mutable {
                       FinishShortRead(std::move(read), std::move(data));
                     });
}

void FileReader::FinishShortRead(std::unique_ptr<Operation> read, Result<BufferList> data) {
  if (data.code() == ErrorCode::kNotFound) {
    ++restart_count_;
    return tasks_.Spawn(ReadWithCachedMap(std::move(read)));
  }
  if (!data.ok()) return read->Complete(data.status());
  read->Complete(ReadResponse{read->version_, *std::move(data),
                              read->validator_->leases().PassOn(read->request_.claim, read->ticket_)});
}

Task<> FileReader::ReadWithCachedMap(std::unique_ptr<Operation> read) {
  const ReadRequest& request = read->request_;
  const uint64_t alignment = HasStableMap(*read->validator_, request) ? kStableMapAlignment : kChecksumBlockBytes;
  const ByteRange map_range = AlignRange(request.range, alignment);
  const MapKey key{request.view, request.inode, map_range.offset, alignment};
  for (size_t attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    Result<ReadResponse> response = co_await ReadOnce(*read->validator_, request, map_range, key);
    if (response.code() != ErrorCode::kNotFound) co_return read->Complete(std::move(response));
    // The object was collected after an overwrite or a relocation: the whole read starts again (I6).
    maps_.Erase(key);
    ++restart_count_;
  }
  read->Complete(MakeError(ErrorCode::kUnavailable, "no store has the payload of inode {} at offset {}", request.inode,
                           request.range.offset));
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
  Result<VersionedAnswer> validated = co_await validator.Ask({request.view, request.floor, query});
  ROWAN_CO_ASSIGN_OR_RETURN(ExtentMap* const map, GetExtentMap(validated, request.inode, cached != nullptr));
  const std::optional<LeaseTicket> ticket = AcceptLease(validator, request, *validated);

  if (map->is_unchanged) {
    ++unchanged_map_count_;
    const uint64_t end_offset = GetEndOffset(cached->range);
    if (std::min(map->file_size, end_offset) == std::min(cached->map.file_size, end_offset)) {
      cached->version = std::max(cached->version, validated->version);
      cached->ticket = ticket;
      co_return cached;
    }
    *map = {map->file_size, false, cached->map.extents};
  }
  co_return std::make_shared<CachedMap>(query.range, validated->version, std::move(*map), ticket);
}

std::optional<LeaseTicket> FileReader::AcceptLease(Validator& validator, const ReadRequest& request,
                                                   const VersionedAnswer& validated) {
  const std::optional<LeaseTicket> ticket = validator.leases().Accept(validated.lease);
  if (ticket) leased_files_.Insert({request.view, request.inode}, *ticket);
  return ticket;
}

}  // namespace rowan

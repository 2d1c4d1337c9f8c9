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

Task<Result<ReadResponse>> FileReader::Read(MapSource& source, ReadRequest request, const Delegate* delegate) {
  Operation read{source, source.GetLeaseRelay(), request, delegate};
  Step step = BeginAttempt(read);
  while (step == Step::kQueryMap || step == Step::kReadPayload) {
    if (step == Step::kQueryMap) step = AcceptMap(read, co_await ByReference(QueryMap(read)));
    if (step == Step::kReadPayload) step = AcceptPayload(read, co_await ByReference(ReadPayload(read)));
  }
  if (step == Step::kReadFragmented) co_await ReadFragmented(read);
  if (read.response.ok()) {
    ++read_count_;
    read_bytes_ += read.response->data.size();
  }
  co_return std::move(read.response);
}

FileReader::MapKey FileReader::GetMapKey(const Operation& read) {
  const ReadRequest& request = read.request;
  return {request.view, request.inode, AlignRange(request.range, read.cache_alignment).offset, read.cache_alignment};
}

ByteRange FileReader::GetMapRange(const Operation& read) {
  if (read.map != nullptr) return read.map->range;
  return read.cache_alignment > 0 ? AlignRange(read.request.range, read.cache_alignment) : read.request.range;
}

FileReader::Step FileReader::BeginAttempt(Operation& read) {
  ReadRequest& request = read.request;
  if (request.range.length > kMaxIoBytes || request.range.offset > kMaxFileBytes) {
    return Fail(read, MakeError(ErrorCode::kInvalidArgument, "read of {} bytes at offset {} exceeds a limit",
                                request.range.length, request.range.offset));
  }
  request.range.length = std::min(request.range.length, kMaxFileBytes - request.range.offset);
  ++read.attempt_count;
  read.cache_alignment = 0;
  read.restart_deadline = TimePoint::min();
  read.speculation = nullptr;
  read.map = nullptr;

  LeaseRelay* const leases = read.leases;
  const LeaseTicket* file_ticket =
      leases != nullptr && request.claim.is_unexpired ? leased_files_.Find({request.view, request.inode}) : nullptr;
  const bool is_map_stable = request.view.snapshot || (file_ticket != nullptr && leases->Holds(*file_ticket));
  if (!is_map_stable && request.range.length <= kMaxUncachedMapLength) return Step::kQueryMap;
  read.cache_alignment = is_map_stable ? kStableMapAlignment : kChecksumBlockBytes;

  const std::shared_ptr<FileMap>* cached = maps_.Find(GetMapKey(read));
  if (cached == nullptr || GetEndOffset((*cached)->range) < GetEndOffset(request.range)) return Step::kQueryMap;
  read.map = *cached;
  if (request.view.snapshot || (leases != nullptr && leases->CanAnswer(request.claim, read.map->ticket))) {
    ++leased_map_count_;
    // Compaction revokes no lease, and while a store is down the others cannot prove that an object is gone. So any
    // failure under a map that was not queried may mean that it is outdated.
    read.restart_deadline = runtime_.Now() + kMaxRestartDelay;
    return Step::kReadPayload;
  }
  read.speculation = std::make_unique<Speculation>();
  read.speculation->task.Spawn(ReadSpeculatively(read));
  return Step::kQueryMap;
}

Task<Result<VersionedAnswer>> FileReader::QueryMap(const Operation& read) {
  const ReadRequest& request = read.request;
  const Version cached_version = read.map != nullptr ? read.map->version : Version();
  Task<Result<VersionedAnswer>> query = read.source.RunQuery(
      {request.view, request.floor, GetExtentsQuery{request.inode, GetMapRange(read), cached_version}});
  return read.failed_map != nullptr ? RunWithTimeout(runtime_, kMaxRestartDelay, std::move(query)) : std::move(query);
}

FileReader::Step FileReader::AcceptMap(Operation& read, Result<VersionedAnswer>& response) {
  const Result<ExtentMap*> answer = GetExtentMap(response, /*may_be_unchanged=*/read.map != nullptr);
  if (const std::shared_ptr<FileMap> failed_map = std::exchange(read.failed_map, nullptr)) {
    if (!answer.ok() || (*answer)->extents == failed_map->extents.extents) return Step::kFinish;
    ++restart_count_;
  }
  if (!answer.ok()) return answer.code() == ErrorCode::kTooLarge ? Step::kReadFragmented : Fail(read, answer.status());
  ExtentMap& extents = **answer;
  const std::optional<LeaseTicket> ticket =
      read.leases != nullptr ? read.leases->Accept(response->lease) : std::nullopt;
  if (ticket) leased_files_.Insert({read.request.view, read.request.inode}, *ticket);

  const ByteRange range = GetMapRange(read);
  if (extents.is_unchanged) {
    ++unchanged_map_count_;
    FileMap& cached = *read.map;
    if (std::min(extents.file_size, GetEndOffset(range)) == std::min(cached.extents.file_size, GetEndOffset(range))) {
      if (response->version >= cached.version) cached.extents.write_lease_holder = extents.write_lease_holder;
      cached.version = std::max(cached.version, response->version);
      cached.ticket = ticket;
      return Step::kReadPayload;
    }
    extents.is_unchanged = false;
    extents.extents = cached.extents.extents;
  }
  read.speculation = nullptr;
  const size_t cost = kCacheEntryOverheadBytes + extents.extents.size() * sizeof(Extent);
  read.map =
      std::make_shared<FileMap>(range, response->version, std::move(extents), ticket, response->GetChangeVersion());
  if (read.cache_alignment > 0) maps_.Insert(GetMapKey(read), read.map, cost);
  return Step::kReadPayload;
}

Task<Result<BufferList>> FileReader::ReadPayload(Operation& read) {
  const auto finish_speculation = [](Speculation& speculation) -> Task<Result<BufferList>> {
    co_await speculation.task.Join();
    co_return std::move(speculation.data);
  };
  if (read.speculation != nullptr) return finish_speculation(*read.speculation);
  if (const auto length = read.delegate ? (*read.delegate)(read.map->extents, read.request.range) : std::nullopt) {
    read_bytes_ += *length;
    return []() -> Task<Result<BufferList>> { co_return BufferList(); }();
  }
  return ReadFileRange(payload_, read.map->extents, read.request.range);
}

FileReader::Step FileReader::AcceptPayload(Operation& read, Result<BufferList>& data) {
  const ReadRequest& request = read.request;
  if (data.ok()) {
    const FileMap& map = *read.map;
    // A queried map is at or above the floor, and a leased one is unchanged at every version that the client has seen.
    read.response =
        ReadResponse{std::max(map.version, request.floor), std::move(*data),
                     read.leases != nullptr ? read.leases->DelegateLease(request.claim, map.ticket) : std::nullopt,
                     map.extents.write_lease_holder, map.change_version};
    return Step::kFinish;
  }
  // If an object was collected after an overwrite or a relocation, the whole read starts again (I6).
  if (read.cache_alignment > 0) maps_.Erase(GetMapKey(read));
  const bool should_restart = data.code() == ErrorCode::kNotFound || runtime_.Now() < read.restart_deadline;
  // Waiting for a store that is down takes longer. A map that was not queried may still prove to be outdated.
  if (!should_restart && read.restart_deadline != TimePoint::min() && read.attempt_count < kMaxAttemptCount) {
    read.failed_map = read.map;
    read.response = MakePayloadError(request, data.status());
    return BeginAttempt(read);
  }
  if (!should_restart || read.attempt_count == kMaxAttemptCount) {
    return Fail(read, MakePayloadError(request, data.status()));
  }
  ++restart_count_;
  return BeginAttempt(read);
}

FileReader::Step FileReader::Fail(Operation& read, Status error) {
  read.response = std::move(error);
  return Step::kFinish;
}

Task<> FileReader::ReadSpeculatively(Operation& read) {
  read.speculation->data = co_await ReadFileRange(payload_, read.map->extents, read.request.range);
}

Task<> FileReader::ReadFragmented(Operation& read) {
  ++fragmented_read_count_;
  read.speculation = nullptr;
  read.response = co_await fragmented_reader_.Read(read.source, read.request);
  if (read.response.code() == ErrorCode::kNotFound) {
    read.response = MakePayloadError(read.request, read.response.status());
  }
}

}  // namespace rowan

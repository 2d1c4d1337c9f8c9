#include "commit/object_packer.h"

namespace rowan {
namespace {

constexpr size_t kMaxPutAttempts = 3;
constexpr Duration kQuorumCheckInterval = 20ms;

}  // namespace

ObjectPacker::ObjectPacker(Runtime& runtime, PayloadClient& payload_client, Attachment& attachment, VolumeId volume,
                           const PackingOptions& options, BatchGate& short_write_gate)
    : runtime_(runtime),
      payload_client_(payload_client),
      attachment_(attachment),
      volume_(volume),
      max_cached_write_bytes_(options.max_cached_write_bytes),
      short_writes_(runtime, options.small_writes, std::bind_front(&ObjectPacker::StoreObject, this),
                    &short_write_gate),
      small_writes_(runtime, options.small_writes, std::bind_front(&ObjectPacker::StoreObject, this)),
      large_writes_(runtime, options.large_writes, std::bind_front(&ObjectPacker::StoreObject, this)) {}

Task<Result<PackedData>> ObjectPacker::Store(BufferList data) {
  const size_t size = data.size();
  if (size <= kMaxShortWriteBytes) return short_writes_.Submit(std::move(data), size);
  return (size <= kMaxSmallWriteBytes ? small_writes_ : large_writes_).Submit(std::move(data), size);
}

Task<Result<std::vector<Result<PackedData>>>> ObjectPacker::StoreObject(std::vector<BufferList> pieces,
                                                                        Duration timeout) {
  BufferList data;
  for (const BufferList& piece : pieces) data.Append(piece);

  // A retry can choose another placement group. None starts late, so that the caller is answered in time (I8).
  const TimePoint last_start_time = runtime_.Now() + timeout / 3;
  const bool should_cache = pieces.front().size() <= max_cached_write_bytes_;
  Result<Attachment::ObjectReservation> reservation = co_await PutUnderFreshId(data, should_cache, last_start_time);
  for (size_t attempt = 1; !reservation.ok() && attempt < kMaxPutAttempts && runtime_.Now() < last_start_time;
       ++attempt) {
    reservation =
        co_await PutUnderFreshId(data, should_cache, attempt + 1 < kMaxPutAttempts ? last_start_time : TimePoint());
  }
  ROWAN_CO_RETURN_IF_ERROR(reservation);

  std::vector<Result<PackedData>> results;
  results.reserve(pieces.size());
  uint32_t offset = 0;
  for (const BufferList& piece : pieces) {
    const auto length = static_cast<uint32_t>(piece.size());
    results.emplace_back(
        PackedData{{{**reservation, offset, length}, static_cast<uint32_t>(data.size())}, *reservation});
    offset += length;
  }
  co_return results;
}

Task<Result<Attachment::ObjectReservation>> ObjectPacker::PutUnderFreshId(BufferList data, bool should_cache,
                                                                          TimePoint last_retry_time) {
  const size_t byte_count = data.size();
  ROWAN_CO_ASSIGN_OR_RETURN(const PlacementChoice choice, ChoosePlacement(byte_count));
  ROWAN_CO_ASSIGN_OR_RETURN(Attachment::ObjectReservation reservation, attachment_.ReserveObject(volume_, choice));
  TaskGroup caching;
  if (should_cache) caching.Spawn(CacheWhileStoresWrite(*reservation, data));
  ROWAN_CO_RETURN_IF_ERROR(
      co_await RunUntilFirstCompletes(payload_client_.PutObject(*reservation, std::move(data)),
                                      DetectLostQuorum(choice.placement.group(), byte_count, last_retry_time)));
  co_await caching.Join();
  co_return reservation;
}

Result<PlacementChoice> ObjectPacker::ChoosePlacement(size_t byte_count) {
  const Coding coding = attachment_.GetRedundancy(volume_) == Redundancy::kAuto ? Coding::kWithQuorum : Coding::kNever;
  return payload_client_.ChoosePlacement(byte_count, coding);
}

// A put to stores that are cut off would hold one of the few slots until its timeout (journal/minority-stalls.md).
Task<Status> ObjectPacker::DetectLostQuorum(PlacementGroupId group, size_t byte_count, TimePoint deadline) {
  co_await runtime_.Sleep(PayloadOptions::kPutSuspicionDelay);
  for (; runtime_.Now() + kQuorumCheckInterval < deadline; co_await runtime_.Sleep(kQuorumCheckInterval)) {
    if (payload_client_.HasWriteQuorum(group)) continue;
    const Result<PlacementChoice> other = ChoosePlacement(byte_count);
    if (other.ok() && payload_client_.HasWriteQuorum(other->placement.group())) {
      co_return MakeError(ErrorCode::kUnavailable, "too few stores of placement group {} respond", group);
    }
  }
  co_return co_await Future<Status>().Get();
}

// The copy into fresh memory takes over 1 ms per MiB. If the put fails, no commit names the cached object.
Task<> ObjectPacker::CacheWhileStoresWrite(ObjectId object, BufferList data) {
  // The puts are sent in the next turn of the loop.
  co_await runtime_.Yield();
  co_await runtime_.Yield();
  payload_client_.CacheObject(object, data);
}

}  // namespace rowan

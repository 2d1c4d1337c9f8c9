// Packs one volume's concurrent writes into fresh objects, and makes them durable (I1, I2).
#pragma once

#include "commit/attachment.h"
#include "store_client/payload_client.h"

namespace rowan {

// Keep it until the commit that names it has an outcome.
struct PackedData {
  StoredRange payload;
  Attachment::ObjectReservation reservation;
};

// Writes of each size class have objects of their own, so that a short one never waits for the bytes of longer ones.
inline constexpr size_t kMaxShortWriteBytes = 16 * kKiB;
inline constexpr size_t kMaxSmallWriteBytes = 64 * kKiB;

struct PackingOptions {
  // A store has one flush in progress, so further small objects in flight would only be smaller, and each costs
  // records on three stores and three meta servers. Short writes have the same limits.
  BatcherOptions small_writes{.max_in_flight = 2, .max_batch_cost = kMiB};
  // Of the BatchGate at which the short writes of all volumes wait for each other under load.
  Duration max_short_write_delay = 5ms;
  BatcherOptions large_writes{.max_in_flight = 16, .max_batch_cost = kMiB};
  // Writes of up to this size also enter the payload cache.
  size_t max_cached_write_bytes = kMaxSmallWriteBytes;
};

class ObjectPacker {
 public:
  ObjectPacker(Runtime& runtime, PayloadClient& payload_client, Attachment& attachment, VolumeId volume,
               const PackingOptions& options, BatchGate& short_write_gate);

  // From 1 to kMaxObjectBytes bytes. Errors: kUnavailable, kNoSpace.
  Task<Result<PackedData>> Store(BufferList data);

 private:
  Task<Result<std::vector<Result<PackedData>>>> StoreObject(std::vector<BufferList> pieces, Duration timeout);
  Task<Result<Attachment::ObjectReservation>> PutUnderFreshId(BufferList data, bool should_cache,
                                                              TimePoint last_retry_time);
  Result<PlacementChoice> ChoosePlacement(size_t byte_count);
  // Fails if, before `deadline`, `group` seems to lack a write quorum while another has one. Otherwise it never ends.
  Task<Status> DetectLostQuorum(PlacementGroupId group, size_t byte_count, TimePoint deadline);
  Task<> CacheWhileStoresWrite(ObjectId object, BufferList data);

  Runtime& runtime_;
  PayloadClient& payload_client_;
  Attachment& attachment_;
  VolumeId volume_;
  size_t max_cached_write_bytes_;
  Batcher<BufferList, Result<PackedData>> short_writes_;
  Batcher<BufferList, Result<PackedData>> small_writes_;
  Batcher<BufferList, Result<PackedData>> large_writes_;
};

}  // namespace rowan

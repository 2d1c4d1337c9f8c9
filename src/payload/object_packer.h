// Packs one volume's concurrent writes into fresh objects, and makes them durable (I1, I2).
#pragma once

#include "payload/attachment.h"
#include "payload/payload_client.h"

namespace rowan {

// Keep it until the commit that names it has an outcome.
struct PackedData {
  StoredRange payload;
  Attachment::ObjectReservation reservation;
};

inline constexpr BatcherOptions kDefaultPackingOptions{.max_in_flight = 8, .max_batch_cost = kMaxObjectBytes};

class ObjectPacker {
 public:
  // An object is cached if its pieces have at most `max_cached_write_bytes` on average.
  ObjectPacker(Runtime& runtime, PayloadClient& payload_client, Attachment& attachment, VolumeId volume,
               size_t max_cached_write_bytes = 0, BatcherOptions options = kDefaultPackingOptions);

  // From 1 to kMaxObjectBytes bytes. Errors: kUnavailable, kNoSpace.
  Task<Result<PackedData>> Store(BufferList data);

 private:
  Task<Result<std::vector<Result<PackedData>>>> StoreObject(std::vector<BufferList> pieces, Duration timeout);
  Task<Result<Attachment::ObjectReservation>> PutUnderFreshId(BufferList data);

  Runtime& runtime_;
  PayloadClient& payload_client_;
  Attachment& attachment_;
  VolumeId volume_;
  size_t max_cached_write_bytes_;
  Batcher<BufferList, Result<PackedData>> objects_;
};

}  // namespace rowan

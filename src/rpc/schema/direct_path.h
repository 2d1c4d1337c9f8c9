// The direct path: bulk data travels between a host and the stores, while the gateway still makes every decision.
//
// To write, a host uploads an object's fragments into the stores' memory, and at the same time sends the gateway a
// mutation without data. The gateway's puts then claim the uploads, so a host can neither store nor replace an object
// (I1), and only a store's own acknowledgement counts for a commit (I2, I16).
//
// To read, a host asks the gateway, which validates the map (I5) and signs a permit for exactly the ranges that it
// names.
//
// After any failure the host repeats the operation through the gateway.
#pragma once

#include <numeric>

#include "rpc/schema/gateway.h"

namespace rowan {

inline constexpr uint32_t kObjectsPerUploadReservation = 64;
// A reservation holds back the gateway's watermark for this long (I13), which `rowan gc` must outwait.
inline constexpr Duration kUploadReservationDuration = 1500ms;

// Ids for kObjectsPerUploadReservation coded objects with consecutive sequences. One mutation may name each.
struct UploadReservation {
  Generation generation;
  uint64_t first_sequence = 0;
  PlacementGroupId placement_group;
  std::vector<Endpoint> stores;   // By fragment index.
  uint64_t min_object_bytes = 0;  // The gateway would not code a smaller one.
};

// Fails unless the volume's large writes are coded, and some coded group has all its stores available.
struct ReserveUploadsRequest {
  static constexpr Method kMethod{550, "ReserveUploads", Role::kClient};
  using Response = UploadReservation;

  VolumeId volume;
  PlacementGroupId connected_group;  // If set, the host would like to keep using its links to that group.
  // As in ListServersRequest. A host that lacks a revocation is not sent to a store.
  uint64_t known_revocation_count = 0;
};

// One-way. The store keeps `blocks` for a short time, for a PutObjectRequest that names the sender as its uploader.
struct UploadFragmentRequest {
  static constexpr Method kMethod{450, "UploadFragment", Role::kClient};
  using Response = Empty;

  ObjectId fragment;
  Buffer blocks;
};

// Its response shows that the store has received the link's earlier uploads.
struct ProbeStoreRequest {
  static constexpr Method kMethod{451, "ProbeStore", Role::kClient};
  using Response = Empty;
};

struct PermitKey {
  std::string secret;  // Of this process of the store.
  // For the permits that are signed soon. It is a time on the store's own clock, so no clocks need to agree.
  Duration expiry_time{};
};

inline constexpr Duration kPermitDuration = 30s;

struct GetPermitKeyRequest {
  static constexpr Method kMethod{452, "GetPermitKey", Role::kServer};
  using Response = PermitKey;
};

// Returns the bytes of `ranges` back to back, which the store has verified (I9). kPermissionDenied unless `signature`
// is SignPermit of the store's key, the caller's name and the other fields.
struct ReadWithPermitRequest {
  static constexpr Method kMethod{453, "ReadWithPermit", Role::kClient};
  using Response = BufferList;

  std::vector<ObjectRange> ranges;  // Of copies and data fragments.
  Duration expiry_time{};
  std::string signature;

  size_t GetMaxReplySize() const {
    return std::accumulate(ranges.begin(), ranges.end(), size_t{0},
                           [](size_t sum, const ObjectRange& range) { return sum + range.length; });
  }
};

struct StoreRead {
  Endpoint store;
  ReadWithPermitRequest request;
  std::vector<uint32_t> target_offsets;  // Of each range, in the result of the whole read.
};

struct DirectReadPlan {
  uint32_t length = 0;  // The bytes that no range supplies are zeros.
  std::vector<StoreRead> store_reads;
};

struct PlanReadResponse {
  ReadResponse read;
  std::optional<DirectReadPlan> plan;  // If set, it replaces `read.data`.

  size_t GetDataSize() const { return plan ? plan->length : read.data.size(); }
};

// A read that the gateway may answer with a plan instead of the data.
struct PlanReadRequest {
  static constexpr Method kMethod{551, "PlanRead", Role::kClient, MethodKind::kHostIo};
  using Response = PlanReadResponse;

  ReadRequest read;
  uint64_t known_revocation_count = 0;  // As in ReserveUploadsRequest.

  size_t GetMaxReplySize() const { return read.GetMaxReplySize(); }
};

}  // namespace rowan

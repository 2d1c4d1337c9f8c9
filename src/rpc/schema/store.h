// What gateways, sites, other stores and administrators ask of a store. All of it is safe to retry.
//
// To a store, a fragment is an object of its own, so an object id below is a result of GetStoredId unless it says
// otherwise.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/object.h"

namespace rowan {

// The most entries in one list of a request or response below, except for lists of placement groups.
inline constexpr size_t kMaxStoreListSize = 4096;

struct PutObjectResponse {
  static constexpr size_t kBaseFieldCount = 0;
  uint32_t fill = 0;  // The store's live bytes, in millionths of what new objects may take.
  // Of an upload (payload/erasure_code.h).
  std::optional<uint64_t> fragment_digest;
};

// Succeeds once the object is durable, and only if `epoch` is still the store's then; otherwise kStaleEpoch.
struct PutObjectRequest {
  static constexpr Method kMethod{400, "PutObject", Role::kServer, MethodKind::kDiskIo};
  using Response = PutObjectResponse;

  ObjectId object;
  Epoch epoch;
  Buffer blocks;  // As in payload/block_checksums.h.
  // May use the space that is kept from new data, because the put is part of freeing more.
  bool uses_reserve = false;

  static constexpr size_t kBaseFieldCount = 4;
  // Fails well before the store is full, because the put only converts data that is safe already.
  bool leaves_headroom = false;
  // If set, `blocks` is empty, and the store takes them from this client's upload of the fragment (direct_path.h).
  std::string uploader;
};

struct PutOptions {
  // For data that has its full redundancy elsewhere, and must not be traded for less.
  bool needs_all_fragments = false;
  // As in PutObjectRequest.
  bool uses_reserve = false;
  bool leaves_headroom = false;
};

// What a writer has learned about the space of one store.
struct StoreSpace {
  NodeId store;
  uint32_t fill = 0;  // As in PutObjectResponse.
  bool is_full = false;

  static constexpr size_t kBaseFieldCount = 3;
  bool is_unresponsive = false;
};

struct RewriteRangesResponse {
  Status status;
  std::vector<StoreSpace> members;  // Of the target's group, so that the caller can choose the next one.
};

// Has the store read `sources` from their stores, and put their concatenation as the whole object `target`. It keeps
// the payload of compaction and recoding away from the shard's leader.
struct RewriteRangesRequest {
  static constexpr Method kMethod{410, "RewriteRanges", Role::kServer};
  using Response = RewriteRangesResponse;

  std::vector<ObjectRange> sources;
  ObjectId target;
  PutOptions options;

  static constexpr size_t kBaseFieldCount = 3;
  // Succeed only after every member has verified its part, and the target has been read back. Feature version 5.
  bool verifies_target = false;
};

// The blocks with their checksums; fewer at the end of the object. A store that lacks the object answers kStaleEpoch if
// it knows a later epoch, and otherwise kNotFound. One that answers kCorrupt repairs its copy.
struct ReadBlocksRequest {
  static constexpr Method kMethod{401, "ReadBlocks", Role::kServer, MethodKind::kDiskIo};
  using Response = Buffer;

  ObjectId object;
  Epoch epoch;
  uint32_t first_block = 0;
  uint32_t block_count = 0;

  size_t GetMaxReplySize() const { return std::min(block_count * kChecksumBlockBytes, kMaxObjectBytes); }
};

// For objects that are proven dead (I13).
struct DeleteObjectsRequest {
  static constexpr Method kMethod{402, "DeleteObjects", Role::kServer};
  using Response = Empty;

  std::vector<ObjectId> objects;
};

enum class CopyState : uint8_t { kMissing, kPresent, kCorrupt };

struct CopyInfo {
  CopyState state = CopyState::kMissing;
  uint32_t size = 0;
};

// One answer for each object. A corrupt copy is also repaired.
struct InspectObjectsRequest {
  static constexpr Method kMethod{403, "InspectObjects", Role::kServer};
  using Response = std::vector<CopyInfo>;

  std::vector<ObjectId> objects;
  bool verifies_checksums = false;  // Reads every byte, so send few objects or allow a long timeout.
};

// Identifies a set of objects.
struct ObjectDigest {
  using Format = FrozenValueFormat;
  uint64_t object_count = 0;
  uint64_t hash = 0;  // The XOR of HashObjectId of the whole objects, so the members of a coded group agree.

  bool operator==(const ObjectDigest&) const = default;
};

// The objects of one partition and generation whose sequences have the same quotient by kSequencesPerBucket.
struct BucketId {
  static constexpr uint64_t kSequencesPerBucket = 1024;

  Placement partition;
  Generation generation;
  uint64_t quotient = 0;

  auto operator<=>(const BucketId&) const = default;
};

struct BucketDigest {
  BucketId bucket;
  ObjectDigest digest;
};

struct ReplicaState {
  PlacementGroupId placement_group;
  // The store acknowledges no put of an earlier epoch, now or after a restart: this is the seal.
  Epoch epoch;
  ObjectDigest digest;  // Of the store's own partition.
  // The store has caught up since it last may have lost data (I15).
  bool is_complete = false;

  bool operator==(const ReplicaState&) const = default;
};

struct ReplicaStates {
  // Random. It changes whenever the store may have lost objects, which makes earlier states void.
  uint64_t incarnation = 0;
  // In group order; absent if their hash is the request's `known_hash`.
  std::optional<std::vector<ReplicaState>> states;
};

// The store's state for the groups that it shares with `caller`.
struct GetReplicaStatesRequest {
  static constexpr Method kMethod{404, "GetReplicaStates", Role::kServer};
  using Response = ReplicaStates;

  NodeId caller;
  LogIndex topology_version;
  uint64_t known_hash = 0;  // Of the caller's own states.

  NodeId GetSender() const { return caller; }
};

// The non-empty buckets of the partition of `first`, from `first` on. A list shorter than kMaxStoreListSize is the
// last. This request and the next fail with kStale unless `incarnation` is the store's.
struct ListBucketsRequest {
  static constexpr Method kMethod{405, "ListBuckets", Role::kServer};
  using Response = std::vector<BucketDigest>;

  uint64_t incarnation = 0;
  BucketId first;
};

struct ListBucketObjectsRequest {
  static constexpr Method kMethod{406, "ListBucketObjects", Role::kServer};
  using Response = std::vector<ObjectId>;

  uint64_t incarnation = 0;
  BucketId bucket;
};

// Asks a member of their placement group to copy those of `objects` that it lacks from the store `source`.
struct PullObjectsRequest {
  static constexpr Method kMethod{407, "PullObjects", Role::kServer};
  using Response = Empty;

  NodeId source;
  std::vector<ObjectId> objects;
};

struct StoreGarbageReport {
  uint64_t deleted_object_count = 0;
  uint64_t reclaimed_bytes = 0;
};

// Runs a whole orphan sweep and then compacts the log, so the time grows with the data.
struct CollectStoreGarbageRequest {
  static constexpr Method kMethod{408, "CollectStoreGarbage", Role::kAdmin};
  using Response = StoreGarbageReport;
};

struct StoreStatus {
  uint64_t object_count = 0;
  uint64_t live_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t capacity_bytes = 0;
  uint64_t placement_group_count = 0;
  // Groups that are changing, or in which another member is unreachable or has other objects than this store. Writes in
  // flight count too.
  uint64_t under_replicated_group_count = 0;
  // A lower bound: in each such group, the largest difference in object count.
  uint64_t under_replicated_object_count = 0;
  // Groups in which this store has not caught up.
  uint64_t incomplete_group_count = 0;
  uint64_t corrupt_object_count = 0;
};

// Compares digests with every peer now.
struct GetStoreStatusRequest {
  static constexpr Method kMethod{409, "GetStoreStatus", Role::kAdmin};
  using Response = StoreStatus;
};

}  // namespace rowan

// S3 buckets as storage classes (docs/buckets.md). An object in a bucket is a forward target (recoding.h) that is
// larger than those on the stores. The catalog keeps each bucket's secrets, and only stores talk to the bucket.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "rpc/method.h"
#include "rpc/schema/file_types.h"
#include "rpc/schema/request_id.h"
#include "rpc/schema/store.h"

namespace rowan {

// Between two replacements of the owner marker (store/s3/s3_ownership.h).
inline constexpr Duration kOwnerTokenInterval = 10s;

// Secret: it must not reach a log, a metric or a command's output.
struct S3Credentials {
  using Format = FrozenValueFormat;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty unless the credentials are temporary.

  bool operator==(const S3Credentials&) const = default;
};

struct S3Access {
  using Format = FrozenValueFormat;
  std::string url;  // As ParseS3Url accepts it.
  std::string region;
  std::string ca_certificates;  // PEM. If empty, those of the store's machine apply.
  S3Credentials credentials;

  bool operator==(const S3Access&) const = default;
};

struct S3Class {
  using Format = FrozenValueFormat;
  std::string name;
  S3Access access;
  // Random. It is part of every key, so that clusters and classes can share a URL.
  uint64_t directory_id = 0;
  std::string encryption_key;  // Secret.
  // The latest values of the owner marker (store/s3/s3_ownership.h), oldest first.
  std::vector<uint64_t> owner_tokens;
  // The record stays, so that an object whose put has raced with the removal remains readable.
  bool is_removed = false;
};

// By the class's only placement group, whose id is never reused.
using S3Classes = std::map<PlacementGroupId, S3Class>;

// At the catalog's leader. All of these need feature version 5.

// A fresh read, with the secrets. Only stores and administrators may call it.
struct GetS3ClassesRequest {
  static constexpr Method kMethod{880, "GetS3Classes", Role::kServer};
  using Response = S3Classes;
};

struct AddS3ClassRequest {
  static constexpr Method kMethod{881, "AddS3Class", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  S3Class storage_class;
};

struct SetS3AccessRequest {
  static constexpr Method kMethod{882, "SetS3Access", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string class_name;
  S3Access access;
};

// kBusy while a volume has the class as its cold class.
struct RemoveS3ClassRequest {
  static constexpr Method kMethod{883, "RemoveS3Class", Role::kAdmin};
  using Response = Empty;

  RequestId request_id;
  std::string class_name;
};

// Appends a random owner token if the newest one is `newest_token`. Returns the newest token afterwards.
struct RotateOwnerTokenRequest {
  static constexpr Method kMethod{884, "RotateOwnerToken", Role::kServer};
  using Response = uint64_t;

  PlacementGroupId placement_group;
  uint64_t newest_token = 0;
};

// At any store. The error of a call is the store's own, and `status` in a response is that of the bucket.

struct ReadS3ObjectResponse {
  // kNotFound if the bucket lacks the object, and kWouldBlock if the bytes are still on their way to this store.
  Status status;
  Buffer data;
};

// Exactly the authenticated bytes of `range`, which has at most kMaxObjectBytes.
struct ReadS3ObjectRequest {
  static constexpr Method kMethod{885, "ReadS3Object", Role::kServer};
  using Response = ReadS3ObjectResponse;

  ObjectRange range;
  Duration max_wait{};
  bool is_background = false;  // Waits that long even while the bucket is failing or slow.
};

struct PutS3ObjectResponse {
  Status status;
  uint64_t digest = 0;  // Identifies the stored bytes of this put.
};

// Puts the concatenation of `sources` as `target`. Only an inspection that returns its digest proves that it is there.
struct PutS3ObjectRequest {
  static constexpr Method kMethod{886, "PutS3Object", Role::kServer};
  using Response = PutS3ObjectResponse;

  std::vector<ObjectRange> sources;
  ObjectId target;
};

// For objects that are proven dead (I13). The store only queues them, and a sweep finds those that it fails to delete.
struct DeleteS3ObjectsRequest {
  static constexpr Method kMethod{887, "DeleteS3Objects", Role::kServer};
  using Response = Empty;

  std::vector<ObjectId> objects;
};

struct InspectS3ObjectResponse {
  Status status;
  CopyInfo copy;
  uint64_t digest = 0;  // As in PutS3ObjectResponse, if the content has been verified.

  static constexpr size_t kBaseFieldCount = 3;
  // Of a corrupt copy: the segments that fail authentication, in order, if the rest of `copy.size` bytes is intact.
  std::vector<ByteRange> damaged_ranges;
};

struct InspectS3ObjectRequest {
  static constexpr Method kMethod{888, "InspectS3Object", Role::kServer};
  using Response = InspectS3ObjectResponse;

  ObjectId object;
  bool verifies_content = false;
};

// Tries the settings of `storage_class`, which the catalog need not have. It fails unless it finds an owner marker.
struct ProbeS3ClassRequest {
  static constexpr Method kMethod{889, "ProbeS3Class", Role::kAdmin};
  using Response = uint64_t;  // The marker's token.

  S3Class storage_class;
  // Each of these gives the store the proof of ownership (store/s3/s3_ownership.h).
  bool is_new = false;           // Also puts and deletes an object, and writes the marker.
  bool takes_ownership = false;  // Writes a new token to the marker, whatever it was. The catalog must have the class.
};

// Puts and deletes an object with `access`, in place of the class's own. Returns whether the class's own access has
// found that object, which proves that both lead to one bucket.
struct ProbeS3AccessRequest {
  static constexpr Method kMethod{891, "ProbeS3Access", Role::kAdmin};
  using Response = bool;

  PlacementGroupId placement_group;
  S3Access access;
  bool compares_buckets = false;           // Otherwise the response is false.
  std::vector<ObjectId> required_objects;  // kConflict if `access` does not find one of them.
};

struct HasOwnershipProofRequest {
  static constexpr Method kMethod{892, "HasOwnershipProof", Role::kServer};
  using Response = bool;

  PlacementGroupId placement_group;
};

struct S3SweepReport {
  uint64_t remaining_object_count = 0;
  uint64_t remaining_bytes = 0;
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;
};

// Lists the bucket and deletes its dead objects, so the time grows with the data.
struct SweepS3ClassRequest {
  static constexpr Method kMethod{890, "SweepS3Class", Role::kAdmin};
  using Response = S3SweepReport;

  PlacementGroupId placement_group;
};

}  // namespace rowan

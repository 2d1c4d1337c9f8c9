// What clients ask of gateways. Sites answer QueryRequest and ReadRequest too, for the snapshots of their releases.
#pragma once

#include <string>
#include <vector>

#include "base/feature_version.h"
#include "rpc/method.h"
#include "rpc/schema/mutation.h"
#include "rpc/schema/query.h"
#include "rpc/schema/topology.h"

namespace rowan {

struct Endpoint {
  std::string name;
  Address address;
};

struct ServerList {
  std::vector<Endpoint> gateways;
  std::vector<Endpoint> sites;

  static constexpr size_t kBaseFieldCount = 2;
  FeatureVersion feature_version = kFeatureVersion1;
  std::vector<std::string> new_revoked_serials;
  std::vector<Endpoint> excluded_sites;  // Those that `sites` omits, because they do not carry the request's channel.
};

// Answered by gateways and sites, so that a client needs only one of them in its configuration.
struct ListServersRequest {
  static constexpr Method kMethod{500, "ListServers", Role::kClient, MethodKind::kDiscovery};
  using Response = ServerList;

  static constexpr size_t kBaseFieldCount = 0;
  // How many of Topology::revoked_certificate_serials the caller has. If it is set, the response has the others.
  std::optional<uint64_t> known_revocation_count;
  // The caller only measures whether and how soon the server answers, so the response lists nothing.
  bool is_probe = false;
  std::string channel;  // The one that the caller reads, if any.
};

struct FindVolumeRequest {
  static constexpr Method kMethod{501, "FindVolume", Role::kClient};
  using Response = VolumeInfo;

  std::string name;
};

// The gateway's current generation on the volume's shard. kFenced while an administrator's fence holds.
struct GetGenerationRequest {
  static constexpr Method kMethod{502, "GetGeneration", Role::kClient};
  using Response = Generation;

  VolumeId volume;
};

struct QueryRequest {
  static constexpr Method kMethod{503, "Query", Role::kClient, MethodKind::kHostIo};
  using Response = VersionedAnswer;

  ViewQuery query;
  LeaseClaim claim;
};

struct ReadResponse {
  Version version;
  BufferList data;  // Shorter than requested only at the end of the file.
  std::optional<LeaseGrant> lease;

  static constexpr size_t kBaseFieldCount = 3;
  SessionId write_lease_holder;  // As in Attributes.
  Version change_version;        // As in VersionedAnswer.

  Version GetChangeVersion() const { return change_version ? change_version : version; }
};

struct ReadRequest {
  static constexpr Method kMethod{504, "Read", Role::kClient, MethodKind::kHostIo};
  using Response = ReadResponse;

  View view;
  Version floor;
  InodeId inode;
  ByteRange range;  // At most kMaxIoBytes long.
  LeaseClaim claim;

  size_t GetMaxReplySize() const { return range.length; }
};

struct MutateRequest {
  static constexpr Method kMethod{505, "Mutate", Role::kClient, MethodKind::kHostIo};
  using Response = MutationResult;

  // The client sets it, so a request that waited in a socket through a fence cannot be given a newer one (I3).
  Generation generation;
  Mutation mutation;
  BufferList data;  // Of WriteData: from 1 to kMaxIoBytes bytes.
  LeaseClaim claim;
  LeaseReturn lease_return;

  static constexpr size_t kBaseFieldCount = 5;
  // Instead of `data`: a whole object whose fragments the client is uploading (direct_path.h). kUploadMissing if its id
  // is not reserved or too few fragments arrive; the client then sends `data`.
  std::optional<ObjectRange> uploaded_range;

  size_t GetDataSize() const { return uploaded_range ? uploaded_range->length : data.size(); }
};

// Returns the gateway to which the session should move, if any. An active session asks about once per second.
struct ChooseGatewayRequest {
  static constexpr Method kMethod{520, "ChooseGateway", Role::kClient};
  using Response = std::optional<Endpoint>;

  VolumeId volume;
  bool is_new_session = false;
  Address unused_address;  // Always empty.
};

// Returns the volume's version, or kSessionExpired.
struct RenewSessionRequest {
  static constexpr Method kMethod{506, "RenewSession", Role::kClient};
  using Response = Version;

  SessionReport report;
};

}  // namespace rowan

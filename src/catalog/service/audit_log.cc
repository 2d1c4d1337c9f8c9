#include "catalog/service/audit_log.h"

#include <fmt/ranges.h>

#include "cluster/grant_rules.h"

namespace rowan {

std::string DescribeRequest(const AddNodesRequest& request) {
  std::string description = "add nodes";
  for (const NodeInfo& node : request.nodes) description += fmt::format(" {:?} at {:?}", node.name, node.address);
  return description;
}

std::string DescribeRequest(const DrainNodeRequest& request) { return fmt::format("drain node {:?}", request.name); }

std::string DescribeRequest(const RemoveNodeRequest& request) { return fmt::format("remove node {:?}", request.name); }

std::string DescribeRequest(const SetMaintenanceRequest& request) {
  if (request.duration == Duration::zero()) return fmt::format("end the maintenance of {}", request.names);
  return fmt::format("begin a maintenance of {} s for {}", request.duration / 1s, request.names);
}

std::string DescribeRequest(const SetSiteChannelsRequest& request) {
  return fmt::format("set the channels of site {:?} to {}", request.name, request.channels);
}

std::string DescribeRequest(const CreateVolumeRequest& request) {
  return fmt::format("create volume {:?}", request.name);
}

std::string DescribeRequest(const CloneVolumeRequest& request) {
  return fmt::format("clone volume {:?} as {:?}", request.source_name, request.name);
}

std::string DescribeRequest(const DeleteVolumeRequest& request) {
  return fmt::format("{} volume {:?}", request.is_permanent ? "purge" : "delete", request.name);
}

std::string DescribeRequest(const SetRedundancyRequest& request) {
  return fmt::format("set the redundancy of volume {:?} to {}", request.name, GetRedundancyName(request.redundancy));
}

std::string DescribeRequest(const SetColdPolicyRequest& request) {
  return fmt::format("set the cold policy of volume {:?}{}{}", request.name,
                     request.storage_class ? fmt::format(", with the class {:?}", *request.storage_class) : "",
                     request.min_age ? fmt::format(", after {} s", *request.min_age / 1s) : "");
}

std::string DescribeRequest(const MoveVolumeRequest& request) {
  return fmt::format("move volume {:?} to shard-{}", request.name, request.target);
}

std::string DescribeRequest(const RestoreVolumeRequest& request) {
  return fmt::format("restore volume {:?} as {:?}", request.name,
                     request.new_name.empty() ? request.name : request.new_name);
}

std::string DescribeRequest(const AddS3ClassRequest& request) {
  return fmt::format("add storage class {:?} at {:?}", request.storage_class.name, request.storage_class.access.url);
}

std::string DescribeRequest(const SetS3AccessRequest& request) {
  return fmt::format("set the access to storage class {:?} at {:?}", request.class_name, request.access.url);
}

std::string DescribeRequest(const RemoveS3ClassRequest& request) {
  return fmt::format("remove storage class {:?}", request.class_name);
}

std::string DescribeRequest(const SetGrantRequest& request) {
  const Grant& grant = request.grant;
  return fmt::format("grant {:?} {} access to {} {:?}{}{}{}", grant.client_name, grant.is_writable ? "write" : "read",
                     GetScopeName(grant.scope), grant.target_name, grant.squashes_root ? " with root squash" : "",
                     grant.may_snapshot ? ", and snapshots" : (grant.may_mirror ? ", and mirroring" : ""),
                     grant.may_publish ? ", and publishing" : "");
}

std::string DescribeRequest(const RemoveGrantRequest& request) {
  if (request.target_name.empty()) return fmt::format("remove all grants of {:?}", request.client_name);
  return fmt::format("remove the grant of {:?} for {} {:?}", request.client_name, GetScopeName(request.scope),
                     request.target_name);
}

std::string DescribeRequest(const RevokeCertificateRequest& request) {
  return fmt::format("revoke certificate {:?}", request.serial);
}

std::string DescribeRequest(const SetRateLimitRequest& request) {
  return fmt::format("limit {:?} to {} requests and {} bytes per second (0 is unlimited)", request.client_name,
                     request.limit.requests_per_second, request.limit.bytes_per_second);
}

std::string DescribeRequest(const PublishReleaseRequest& request) {
  std::string description =
      fmt::format("publish {}channel {:?}", request.is_candidate ? "a candidate of " : "", request.channel);
  for (const PublishSource& source : request.sources) {
    description +=
        fmt::format(" {:?}", source.volume_name + (source.snapshot_name.empty() ? "" : "@") + source.snapshot_name);
  }
  for (const PublishPath& path : request.only_paths) {
    description += fmt::format(" only {:?}", path.volume_name + ":" + path.path);
  }
  return description;
}

std::string DescribeRequest(const RollBackReleaseRequest& request) {
  return fmt::format("roll channel {:?} back to {}", request.channel,
                     request.number ? fmt::format("release {}", request.number) : "the previous release");
}

std::string DescribeRequest(const SetReleaseHoldRequest& request) {
  return fmt::format("{} hold {:?} on release {} of channel {:?}", request.is_held ? "add" : "remove",
                     request.hold_name, request.number, request.channel);
}

std::string DescribeRequest(const SetRetentionRequest& request) {
  return fmt::format("retain {} releases of channel {:?}", request.retention_count, request.channel);
}

std::string DescribeRequest(const ActivateCandidateRequest& request) {
  return fmt::format("activate release {} of channel {:?}", request.number, request.channel);
}

std::string DescribeRequest(const CancelPublishRequest& request) {
  return fmt::format("cancel the publishes of channel {:?}", request.channel);
}

std::string DescribeRequest(const DeleteChannelRequest& request) {
  return fmt::format("delete channel {:?}", request.channel);
}

}  // namespace rowan

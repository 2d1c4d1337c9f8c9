// Logs each administrative request to a shard with its caller, the volume's name and its result.
#pragma once

#include <string>

#include "base/log.h"
#include "cluster/cluster_view.h"
#include "rpc/schema/catalog_admin.h"
#include "rpc/schema/mirror.h"

namespace rowan {

// Returns the name of the administrator or client for whom `peer` sends `request`, or "" if it is not logged.
template <typename Request>
std::string GetLoggedCaller(const PeerIdentity& peer, const Request& request) {
  if constexpr (requires { request.client_name; }) {
    if (!request.client_name.empty()) return request.client_name;
  }
  // A mirror round has many steps.
  return peer.role == Role::kAdmin && !std::is_same_v<Request, UpdateMirrorRequest> ? peer.name : "";
}

template <typename Request>
std::string DescribeArguments(const Request& request) {
  std::string text;
  if constexpr (requires { request.name; }) text += fmt::format(", name {:?}", request.name);
  if constexpr (requires { request.is_deleted; }) text += fmt::format(", deleted {}", request.is_deleted);
  if constexpr (requires { request.is_fenced; }) {
    text += fmt::format(", node id {}, fenced {}", request.node, request.is_fenced);
  }
  if constexpr (requires { request.user_id; }) {
    text += request.user_id ? fmt::format(", user {}", *request.user_id) : ", default user";
  }
  if constexpr (requires { *request.quota_bytes; }) {
    if (request.quota_bytes) text += fmt::format(", quota {} bytes", *request.quota_bytes);
  }
  return text;
}

// A shard knows only the ids of its volumes. Without an answer from the catalog, the line has only the id.
inline Task<std::string> DescribeVolume(ClusterView& cluster, VolumeId id) {
  constexpr Duration kLookupTimeout = 1s;
  const Result<VolumeInfo> volume =
      co_await cluster.GetGroupClient(kCatalogGroup).Call(LookUpVolumeRequest{id}, kLookupTimeout);
  co_return volume.ok() ? fmt::format("volume {:?} (id {:016x})", volume->name, id)
                        : fmt::format("volume id {:016x}", id);
}

template <typename Request>
Task<> LogRequest(ClusterView& cluster, std::string caller, std::string peer_name, Request request, Status result) {
  std::string subject = fmt::format("shard {}", request.group);
  if constexpr (requires { request.volume; }) subject = co_await DescribeVolume(cluster, request.volume);
  LogInfo("audit: {:?} requested: {} on {}{}{}; result: {}", caller, Request::kMethod.name, subject,
          DescribeArguments(request), caller == peer_name ? "" : ", through " + peer_name, result);
}

}  // namespace rowan

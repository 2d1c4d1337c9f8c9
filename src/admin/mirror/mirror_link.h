// The two clusters of a mirror process, and what the copies of its volumes share. It belongs to the target's loop. The
// source has its own loop, because a loop has the credentials of one cluster.
#pragma once

#include "admin/admin_thread.h"
#include "admin/delegable_client.h"
#include "rpc/schema/mirror_delegation.h"
#include "site/rate_limiter.h"

namespace rowan {

struct MirrorProgress {
  uint64_t copied_bytes = 0;
  uint64_t metadata_change_count = 0;
};

struct MirrorLink {
  // The data in flight: the bandwidth-delay product of 10 Gbit/s and 50 ms.
  static constexpr size_t kWindowBytes = 64 * kMiB;

  // A `bytes_per_second` of 0 is unlimited.
  MirrorLink(Remote<ClusterAccess> source_cluster, ClusterAccess target_cluster, ClusterId target_cluster_id,
             uint64_t bytes_per_second)
      : source(std::move(source_cluster)),
        target(target_cluster),
        target_id(target_cluster_id),
        rate_limiter(runtime(), bytes_per_second) {}

  Runtime& runtime() const { return target.gateways.runtime(); }

  // These two call the shard of `request.volume`, or the catalog if `request` names no group.
  template <typename Request>
  Task<Result<typename Request::Response>> CallTarget(Request request) {
    return CallCluster(target, std::move(request));
  }
  template <typename Request>
  Task<Result<typename Request::Response>> CallSource(Request request) {
    return RunOnSource([request](ClusterAccess& cluster) { return CallCluster(cluster, request); });
  }

  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> QuerySource(View view, TypedQuery query) {
    return RunOnSource([=](ClusterAccess& cluster) -> Task<Result<typename TypedQuery::Answer>> {
      ViewReader reader(cluster.gateways, view);
      co_return co_await reader.RunQuery(query);
    });
  }
  Task<Result<BufferList>> ReadSource(View view, InodeId inode, ByteRange range) {
    return RunOnSource([=](ClusterAccess& cluster) -> Task<Result<BufferList>> {
      ViewReader reader(cluster.gateways, view);
      reader.EnableSpreading();
      co_return co_await reader.Read(inode, range);
    });
  }
  // As ReadSource, but empty if `inode` has no name in `view`.
  Task<Result<BufferList>> ReadSourceIfLinked(View view, InodeId inode, ByteRange range) {
    const Result<Attributes> attributes = co_await QuerySource(view, GetAttributesQuery{inode});
    if (attributes.ok() ? attributes->link_count == 0 : attributes.code() == ErrorCode::kStale) {
      co_return BufferList();
    }
    ROWAN_CO_RETURN_IF_ERROR(attributes);
    co_return co_await ReadSource(view, inode, range);
  }

  const Remote<ClusterAccess> source;
  ClusterAccess target;
  const ClusterId target_id;
  ClusterId source_id;
  RateLimiter rate_limiter;
  Semaphore window{kWindowBytes};

 private:
  template <typename Request>
  static Task<Result<typename Request::Response>> CallCluster(ClusterAccess& cluster, Request request) {
    if (cluster.is_client) return CallThroughGateway<MirrorClientRequest>(cluster.gateways, std::move(request));
    if constexpr (requires { request.group; }) {
      return cluster.groups.CallVolume(std::move(request));
    } else {
      return cluster.groups.CallGroup(kCatalogGroup, std::move(request));
    }
  }

  // Both clusters have the same names for their nodes and shards, so an error must say where it happened.
  template <typename Function>
  std::invoke_result_t<Function&, ClusterAccess&> RunOnSource(Function function) {
    auto result = co_await source.Call(runtime(), std::move(function));
    if (!result.ok()) {
      co_return MakeError(result.code(), "on the source cluster: {}", result.status());
    }
    co_return result;
  }
};

}  // namespace rowan

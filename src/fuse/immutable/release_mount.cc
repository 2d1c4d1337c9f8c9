#include "fuse/immutable/release_mount.h"

#include "base/log.h"
#include "client/cache_group/cache_group.h"
#include "client/release/verification_watcher.h"
#include "fuse/immutable/release_file_system.h"

namespace rowan {
namespace {

Task<> DropKernelCaches(DeviceConnection& connection, ReleaseFileSystem& file_system) {
  co_await file_system.DropKernelPages();
  co_await connection.DropUnusedEntries();
}

}  // namespace

Task<Status> ServeReleaseMount(PosixRuntime& runtime, ReleaseClient& client, ServerPool& sites,
                               ReleaseMountOptions options, SupervisorLink& supervisor) {
  options.disk_cache.are_site_maps_verified = sites.feature_version() >= kFeatureVersion4;
  const std::unique_ptr<DiskCache> disk_cache = co_await DiskCache::Open(runtime, options.disk_cache);
  std::optional<CacheGroup> cache_group;
  if (options.shares_cache) {
    const auto find_endpoint = [&](const Address& site) {
      return CallOnWorker(runtime, std::bind_front(FindLocalEndpoint, site));
    };
    cache_group.emplace(sites, CacheGroupOptions{options.source_name, options.share_address, find_endpoint});
    if (const Status status = co_await cache_group->Start(); !status.ok()) {
      const Status error = MakeError(ErrorCode::kInvalidArgument, "cannot share the cache: {}", status);
      // After a crash, the mount must serve its open files even if it cannot listen yet.
      if (!supervisor.is_resuming() || supervisor.is_taking_over()) co_return error;
      LogWarning("{}", error);
    }
  }
  ReleaseContent content(sites, *disk_cache);
  if (options.uses_gateways) content.EnableOverflow(options.source_name);
  if (cache_group) content.SetCacheGroup(*cache_group);
  options.is_read_only = true;
  DeviceConnection connection(runtime, supervisor, {options, ReleaseFileSystem::kCapabilities});
  ReleaseFileSystem file_system(connection, client, sites, content,
                                fmt::format("{}/{}", options.disk_cache.cluster_id, options.source_name));
  if (options.prefetches) file_system.EnablePrefetching(options.source_name);
  co_await file_system.RestoreState();
  TaskGroup verification;
  verification.Spawn(WatchMapVerification(sites, supervisor.is_resuming() || !disk_cache->empty(), [&] {
    return content.DiscardCaches(DropKernelCaches(connection, file_system));
  }));
  const Status status = co_await connection.Serve(file_system);
  verification.Cancel();
  co_await disk_cache->Flush();
  co_return status;
}

}  // namespace rowan

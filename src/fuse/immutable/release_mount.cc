#include "fuse/immutable/release_mount.h"

#include "base/log.h"
#include "client/cache_group/cache_group.h"
#include "client/state/state_file.h"
#include "fuse/immutable/release_file_system.h"

namespace rowan {
namespace {

// Earlier versions could cache zeros from a site's damaged map, unless this file is true.
constexpr char kVerifiedCachePath[] = "verified-cache";

// Fails for a takeover, because the kernel's pages and names may be wrong too.
Task<Status> RemoveUnverifiedCache(Runtime& runtime, const SupervisorLink& supervisor, ReleaseMountOptions& options) {
  StateFile is_verified(runtime, kVerifiedCachePath);
  if (co_await is_verified.LoadOrDefault<bool>()) co_return {};
  if (supervisor.is_taking_over()) {
    co_return MakeError(ErrorCode::kNotSupported,
                        "the earlier version that serves {:?} has not verified its caches; unmount it first",
                        options.mount_point);
  }
  if ((co_await DiskCache::Remove(runtime)).ok()) {
    co_await is_verified.SaveBestEffort(true);
  } else {
    options.disk_cache.capacity_bytes = 0;
  }
  co_return {};
}

}  // namespace

Task<Status> ServeReleaseMount(PosixRuntime& runtime, ReleaseClient& client, ServerPool& sites,
                               ReleaseMountOptions options, SupervisorLink& supervisor) {
  // A successor learns from this record, and not from the disk, which may have failed.
  RetainedRecord verification(&supervisor.retained_memory(), RecordKind::kVerifiedCaches);
  if (!verification.Inherit<bool>() || !supervisor.is_taking_over()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await RemoveUnverifiedCache(runtime, supervisor, options));
  }
  verification.Store(true);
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
  content.MonitorCpuContention(MeasureRunnableThreadsPerCore);
  if (options.uses_gateways) content.EnableOverflow(options.source_name);
  if (cache_group) content.SetCacheGroup(*cache_group);
  options.is_read_only = true;
  DeviceConnection connection(runtime, supervisor, {options, ReleaseFileSystem::kCapabilities});
  ReleaseFileSystem file_system(connection, client, sites, content,
                                fmt::format("{}/{}", options.disk_cache.cluster_id, options.source_name));
  if (options.prefetches) file_system.EnablePrefetching(options.source_name);
  co_await file_system.RestoreState();
  const Status status = co_await connection.Serve(file_system);
  co_await disk_cache->Flush();
  co_return status;
}

}  // namespace rowan

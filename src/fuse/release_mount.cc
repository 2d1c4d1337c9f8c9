#include "fuse/release_mount.h"

#include "fuse/release_file_system.h"

namespace rowan {

Task<Status> ServeReleaseMount(PosixRuntime& runtime, ReleaseClient& client, ServerPool& sites,
                               ReleaseMountOptions options, std::function<void()> on_ready) {
  const std::unique_ptr<DiskCache> disk_cache = co_await DiskCache::Open(runtime, options.disk_cache);
  FuseSession session(runtime, {.mount_point = std::move(options.mount_point),
                                .source_name = std::move(options.source_name),
                                .allows_other_users = options.allows_other_users,
                                .is_read_only = true,
                                .capabilities = ReleaseFileSystem::kCapabilities});
  ReleaseFileSystem file_system(session, client, sites, *disk_cache);
  if (options.prefetches) file_system.EnablePrefetching(session.options().source_name);
  ROWAN_CO_RETURN_IF_ERROR(co_await file_system.RestorePins());
  const Status status = (co_await session.Serve(file_system, std::move(on_ready))).status();
  co_await disk_cache->Flush();
  co_return status;
}

}  // namespace rowan

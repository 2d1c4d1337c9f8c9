#include "fuse/release_mount.h"

#include "fuse/release_file_system.h"

namespace rowan {

Task<Status> ServeReleaseMount(PosixRuntime& runtime, ReleaseClient& client, ServerPool& sites,
                               ReleaseMountOptions options, SupervisorLink& supervisor) {
  const std::unique_ptr<DiskCache> disk_cache = co_await DiskCache::Open(runtime, options.disk_cache);
  FuseSession session(runtime, supervisor,
                      {.mount_point = std::move(options.mount_point),
                       .source_name = std::move(options.source_name),
                       .allows_other_users = options.allows_other_users,
                       .selinux_contexts = options.selinux_contexts,
                       .is_read_only = true,
                       .capabilities = ReleaseFileSystem::kCapabilities});
  ReleaseFileSystem file_system(session, client, sites, *disk_cache);
  if (options.prefetches) file_system.EnablePrefetching(session.options().source_name);
  co_await file_system.RestoreState();
  const Status status = co_await session.Serve(file_system);
  co_await disk_cache->Flush();
  co_return status;
}

}  // namespace rowan

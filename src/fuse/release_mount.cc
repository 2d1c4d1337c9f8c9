#include "fuse/release_mount.h"

#include "fuse/release_file_system.h"

namespace rowan {

Task<Status> ServeReleaseMount(PosixRuntime& runtime, ReleaseClient& client, ServerPool& sites,
                               ReleaseMountOptions options, std::function<void()> on_ready) {
  FuseSession session(runtime, {.mount_point = std::move(options.mount_point),
                                .source_name = std::move(options.source_name),
                                .allows_other_users = options.allows_other_users,
                                .is_read_only = true,
                                .capabilities = ReleaseFileSystem::kCapabilities});
  ReleaseFileSystem file_system(session, client, sites);
  co_return (co_await session.Serve(file_system, std::move(on_ready))).status();
}

}  // namespace rowan

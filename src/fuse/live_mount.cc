#include "fuse/live_mount.h"

#include <fstream>

#include "base/log.h"
#include "fuse/immutable_file_system.h"
#include "fuse/live_file_system.h"

namespace rowan {
namespace {

constexpr const char* kPageLimitPath = "/proc/sys/fs/fuse/max_pages_limit";
// With less, the pages of one read could be evicted before their first use.
constexpr uint64_t kMinMappingMemoryBytes = 16 * kMiB;

// Below this limit the kernel splits a 1 MiB call whose buffers are unaligned, which breaks I2 and I6.
Status RaisePageLimit() {
  unsigned limit = 0;
  if (!(std::ifstream(kPageLimitPath) >> limit)) {
    return MakeError(ErrorCode::kNotSupported,
                     "this kernel splits unaligned 1 MiB reads and writes, which are then not atomic: use Linux 6.13 "
                     "or later, or pass --allow-split-io");
  }
  if (limit >= kMaxRequestPages) return {};
  if (!(std::ofstream(kPageLimitPath) << kMaxRequestPages << std::flush)) {
    return MakeError(ErrorCode::kNotPermitted,
                     "fs.fuse.max_pages_limit is {}, so unaligned 1 MiB reads and writes would not be atomic: run "
                     "`sysctl fs.fuse.max_pages_limit={}` as root, or pass --allow-split-io",
                     limit, kMaxRequestPages);
  }
  LogInfo("raised fs.fuse.max_pages_limit from {} to {}", limit, kMaxRequestPages);
  return {};
}

Task<Status> ServeSnapshot(PosixRuntime& runtime, ViewReader& reader, FuseOptions options,
                           std::function<void()> on_ready) {
  options.is_read_only = true;
  options.capabilities = ImmutableFileSystem::kCapabilities;
  FuseSession session(runtime, std::move(options));
  ImmutableFileSystem file_system(session);
  ROWAN_CO_RETURN_IF_ERROR(co_await file_system.SetRootTree(std::shared_ptr<ViewReader>(&reader, [](ViewReader*) {})));
  co_return (co_await session.Serve(file_system, std::move(on_ready))).status();
}

}  // namespace

Task<Status> ServeLiveMount(PosixRuntime& runtime, VolumeClient& client, LiveMountOptions options,
                            std::function<void()> on_ready) {
  if (client.volume().is_block) {
    co_return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is a block volume: use `rowan nbd`",
                        client.volume().name);
  }
  if (options.mapping_memory_bytes && *options.mapping_memory_bytes < kMinMappingMemoryBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "--mapping-memory of {} bytes is below the minimum of {} MiB",
                        *options.mapping_memory_bytes, kMinMappingMemoryBytes / kMiB);
  }
  const FuseOptions fuse_options{.mount_point = options.mount_point,
                                 .source_name = options.source_name,
                                 .allows_other_users = options.allows_other_users,
                                 .is_read_only = options.is_read_only,
                                 .capabilities = LiveFileSystem::kCapabilities};
  if (client.reader().view().snapshot) {
    co_return co_await ServeSnapshot(runtime, client.reader(), fuse_options, std::move(on_ready));
  }
  if (const Status status = RaisePageLimit(); !status.ok() && !options.allows_split_io) co_return status;
  FuseSession session(runtime, fuse_options);
  LiveFileSystem file_system(session, client, options);
  ROWAN_CO_RETURN_IF_ERROR(co_await session.Serve(file_system, std::move(on_ready)));
  co_return co_await file_system.Shutdown();
}

}  // namespace rowan

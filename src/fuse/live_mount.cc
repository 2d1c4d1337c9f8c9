#include "fuse/live_mount.h"

#include <fstream>

#include "base/log.h"
#include "fuse/immutable_file_system.h"
#include "fuse/live_file_system.h"

namespace rowan {
namespace {

constexpr const char* kPageLimitPath = "/proc/sys/fs/fuse/max_pages_limit";
constexpr unsigned kFixedPageLimit = 256;
// With less, the pages of one read could be evicted before their first use.
constexpr uint64_t kMinMappingMemoryBytes = 16 * kMiB;

// Returns the limit on the pages of one request. It is fixed before Linux 6.13, and only root can raise it.
unsigned RaisePageLimit() {
  unsigned limit = 0;
  if (!(std::ifstream(kPageLimitPath) >> limit)) return kFixedPageLimit;
  if (limit >= kMaxRequestPages || !(std::ofstream(kPageLimitPath) << kMaxRequestPages << std::flush)) return limit;
  LogInfo("raised fs.fuse.max_pages_limit from {} to {}", limit, kMaxRequestPages);
  return kMaxRequestPages;
}

void AdaptToKernel(LiveFileSystem& file_system, const KernelFeatures& features, unsigned page_limit) {
  if (const unsigned page_count = features.GetRequestPageCount(page_limit); page_count < kMaxRequestPages) {
    LogInfo("the kernel splits reads and writes after {} pages; the mount joins their parts", page_count);
    file_system.JoinSplitCalls(page_count);
  }
  if (!features.AllowsSharedMappings()) {
    LogWarning("mmap with MAP_SHARED fails with ENODEV on this live mount: it needs Linux 6.6 or later");
  }
}

Task<Status> ServeSnapshot(PosixRuntime& runtime, ViewReader& reader, FuseOptions options, SupervisorLink& supervisor) {
  options.is_read_only = true;
  options.capabilities = ImmutableFileSystem::kCapabilities;
  FuseSession session(runtime, supervisor, std::move(options));
  ImmutableFileSystem file_system(session);
  ROWAN_CO_RETURN_IF_ERROR(co_await file_system.SetRootTree(std::shared_ptr<ViewReader>(&reader, [](ViewReader*) {})));
  co_return co_await session.Serve(file_system);
}

}  // namespace

Task<Status> ServeLiveMount(PosixRuntime& runtime, VolumeClient& client, LiveMountOptions options,
                            SupervisorLink& supervisor) {
  if (client.volume().is_block) {
    co_return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is a block volume: use `rowan nbd`",
                        client.volume().name);
  }
  if (options.mapping_memory_bytes && *options.mapping_memory_bytes < kMinMappingMemoryBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "--mapping-memory of {} bytes is below the minimum of {} MiB",
                        *options.mapping_memory_bytes, kMinMappingMemoryBytes / kMiB);
  }
  FuseOptions fuse_options{.mount_point = options.mount_point,
                           .source_name = options.source_name,
                           .allows_other_users = options.allows_other_users,
                           .selinux_contexts = options.selinux_contexts,
                           .is_read_only = options.is_read_only,
                           .capabilities = LiveFileSystem::kCapabilities};
  if (client.reader().view().snapshot) {
    co_return co_await ServeSnapshot(runtime, client.reader(), fuse_options, supervisor);
  }
  // The kernel keeps the limit with which it was mounted, whatever a successor finds in the sysctl.
  RetainedRecord page_limit_record(&supervisor.retained_memory(), RecordKind::kPageLimit);
  const unsigned page_limit = page_limit_record.Inherit<unsigned>().value_or(RaisePageLimit());
  page_limit_record.Store(page_limit);
  fuse_options.page_limit = page_limit;
  FuseSession session(runtime, supervisor, fuse_options);
  LiveFileSystem file_system(session, client, options);
  ROWAN_CO_RETURN_IF_ERROR(
      co_await session.Serve(file_system, [&] { AdaptToKernel(file_system, session.kernel_features(), page_limit); }));
  co_return co_await file_system.Shutdown();
}

}  // namespace rowan

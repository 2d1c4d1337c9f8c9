#include "fuse/live/live_mount.h"

#include <sys/stat.h>

#include <fstream>

#include "base/log.h"
#include "client/read/granted_paths.h"
#include "fuse/device/device_connection.h"
#include "fuse/live/routing_file_system.h"
#include "fuse/live/sync_relay.h"
#include "fuse/supervisor/placeholder_device.h"
#include "rpc/schema/granted_volumes.h"

namespace rowan {
namespace {

constexpr const char* kPageLimitPath = "/proc/sys/fs/fuse/max_pages_limit";
constexpr unsigned kFixedPageLimit = 256;
// PROC_USER_INIT_INO.
constexpr ino_t kInitialUserNamespaceInode = 0xEFFFFFFD;

// Returns the limit on the pages of one request. It is fixed before Linux 6.13, and only root can raise it.
unsigned RaisePageLimit() {
  unsigned limit = 0;
  if (!(std::ifstream(kPageLimitPath) >> limit)) return kFixedPageLimit;
  if (limit >= kMaxRequestPages || !(std::ofstream(kPageLimitPath) << kMaxRequestPages << std::flush)) return limit;
  LogInfo("raised fs.fuse.max_pages_limit from {} to {}", limit, kMaxRequestPages);
  return kMaxRequestPages;
}

void StartServing(VolumeTable& volumes, const FuseConnection& connection) {
  volumes.StartServing();
  if (const unsigned page_count = connection.GetRequestPageCount(); page_count < kMaxRequestPages) {
    LogInfo("the kernel splits reads and writes after {} pages; the mount joins their parts", page_count);
  }
}

bool ReceivesSyncRequests(const KernelMount& mount, const KernelFeatures& features) {
  if (IsBlockMount(mount.device_number) && DoBlockMountsReceiveSyncRequests()) return true;
  struct stat status{};
  return features.OffersSyncRequests() && geteuid() == 0 && stat("/proc/self/ns/user", &status) == 0 &&
         status.st_ino == kInitialUserNamespaceInode;
}

// For a SyncRelay, whose own error may reach only one of the calls that wait for it.
Task<Status> FlushForSync(VolumeTable& volumes, DeviceConnection& connection) {
  const Status status = co_await volumes.FlushOpenFiles();
  if (status.ok()) co_return status;
  if (const Status record_status = co_await connection.RecordSyncError(); !record_status.ok()) {
    LogWarning("some concurrent calls of syncfs may not report a failed flush: {}", record_status);
  }
  co_return status;
}

// For a mount without a SyncRelay, which controls the gate itself.
void SetBufferingGate(BufferingGate& gate, bool receives_sync_requests, const MountOptions& options) {
  gate.is_open = receives_sync_requests;
  if (receives_sync_requests || !options.needs_sync_requests || options.allows_unsafe_sync) return;
  LogWarning(
      "nothing is buffered, because sync and syncfs would not save it: {:?} is not a block mount that receives them. "
      "Unmount it, and mount it with --write-back as root in the host's mount namespace, or add --allow-unsafe-sync",
      options.mount_point);
}

// For a takeover. The kernel's nodes cannot move to another tree, so only a new mount can serve a replaced source.
Task<Status> CheckInheritedSource(ServerPool& pool, VolumeClient& client, const std::string& snapshot_name,
                                  InodeId directory, const LiveMountOptions& options) {
  const auto make_error = [&](std::string_view subject) {
    return MakeError(ErrorCode::kStale, "cannot mount {:?}: the {} that {:?} shows has been removed; unmount it first",
                     options.source_name, subject, options.mount_point);
  };
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo volume, co_await pool.Call(FindVolumeRequest{client.volume().name}));
  if (volume.id != client.volume().id) {
    co_return make_error("volume");
  }
  if (!snapshot_name.empty()) {
    // A mount keeps a deleted snapshot, so only a new one of that name conflicts.
    const Result<Version> snapshot = co_await FindSnapshot(pool, volume, snapshot_name);
    if (snapshot.ok() && *snapshot != client.reader().view().snapshot) {
      co_return make_error("snapshot");
    }
    co_return snapshot.code() == ErrorCode::kNotFound ? Status() : snapshot.status();
  }
  if (directory == kRootInode) {
    co_return Status{};
  }
  const Result<Attributes> attributes = co_await client.reader().RunQuery(GetAttributesQuery{directory});
  if (attributes.code() == ErrorCode::kStale || (attributes.ok() && attributes->link_count == 0)) {
    co_return make_error("directory");
  }
  co_return attributes.status();
}

}  // namespace

Task<Result<InodeId>> FindMountedDirectory(VolumeClient& client, const LiveMountOptions& options) {
  if (client.volume().is_block) {
    co_return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is a block volume: use `rowan nbd`",
                        client.volume().name);
  }
  if (options.directory_path.empty() && !client.volume().tree_root) {
    co_return kRootInode;
  }
  const Result<Attributes> directory =
      co_await ResolveGrantedPath(client.reader(), client.volume(), options.directory_path);
  if (!directory.ok()) {
    co_return MakeError(directory.code(), "cannot mount {:?}: {}", options.source_name, directory.status());
  }
  if (!S_ISDIR(directory->mode)) {
    co_return MakeError(ErrorCode::kNotDirectory, "cannot mount {:?}: it is {}", options.source_name,
                        S_ISLNK(directory->mode) ? "a symbolic link" : "not a directory");
  }
  co_return directory->inode;
}

Task<Status> ServeSnapshotMount(PosixRuntime& runtime, ServerPool& pool, VolumeClient& client,
                                std::string snapshot_name, LiveMountOptions options, SupervisorLink& supervisor) {
  if (supervisor.is_taking_over()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await CheckInheritedSource(pool, client, snapshot_name, kRootInode, options));
  }
  options.is_read_only = true;
  DeviceConnection connection(runtime, supervisor, {options, ImmutableFileSystem::kCapabilities});
  ImmutableFileSystem file_system(connection);
  const std::shared_ptr<ViewReader> reader(&client.reader(), [](ViewReader*) {});
  file_system.EnableFileHandles(fmt::format("{} {} {} {}", options.cluster_id.value(), reader->view().volume.value(),
                                            reader->view().snapshot.value(), options.directory_path));
  ROWAN_CO_RETURN_IF_ERROR(co_await file_system.SetRootTree(reader, FindMountedDirectory(client, options)));
  co_return co_await connection.Serve(file_system);
}

Task<Status> ServeLiveMount(PosixRuntime& runtime, ServerPool& pool, VolumeClientOptions client_options,
                            LiveMountOptions options, SupervisorLink& supervisor) {
  if (options.has_all_volumes && !supervisor.is_resuming()) {
    ROWAN_CO_RETURN_IF_ERROR(co_await pool.Call(ListGrantedVolumesRequest{}));
  }
  options.can_hold_leases = pool.options().uses_leases && pool.options().cache_bytes > 0;
  // The kernel keeps the limit with which it was mounted, whatever a successor finds in the sysctl.
  RetainedRecord page_limit_record(&supervisor.retained_memory(), RecordKind::kPageLimit);
  const unsigned page_limit = page_limit_record.Inherit<unsigned>().value_or(RaisePageLimit());
  page_limit_record.Store(page_limit);
  // The node ids of a mount of all volumes depend on the order in which it has met them.
  const unsigned capabilities = LiveFileSystem::kCapabilities | (options.has_all_volumes ? 0 : FUSE_CAP_EXPORT_SUPPORT);
  DeviceConnection connection(runtime, supervisor, {options, capabilities, page_limit});
  ROWAN_CO_RETURN_IF_ERROR(connection.CheckInheritedConnection());
  client_options.refreshes_grant = supervisor.is_taking_over();
  BufferingGate gate;
  if (!options.allows_unsafe_sync) client_options.buffering_gate = &gate;
  RoutingFileSystem file_system(connection, pool, options, std::move(client_options));
  VolumeTable& volumes = file_system.volumes();
  Status status = co_await volumes.Start();
  if (status.ok() && supervisor.is_taking_over() && !options.has_all_volumes) {
    const VolumeTable::Volume& volume = volumes.GetVolume(FUSE_ROOT_ID);
    status =
        co_await CheckInheritedSource(pool, *volume.attachment.client, {}, volume.state.mounted_directory, options);
  }
  if (status.ok()) {
    std::optional<SyncRelay> relay;
    status = co_await connection.Serve(file_system, [&] {
      StartServing(volumes, connection);
      if (const KernelMount& mount = supervisor.mount(); mount.backing_connection.device.is_valid()) {
        relay.emplace(runtime, mount, gate, [&] { return FlushForSync(volumes, connection); });
      } else {
        SetBufferingGate(gate, ReceivesSyncRequests(mount, connection.kernel_features()), options);
      }
    });
  }
  if (supervisor.is_resuming()) {
    co_return status;
  }
  const Status shutdown_status = co_await volumes.Shutdown();
  co_return status.ok() ? shutdown_status : status;
}

}  // namespace rowan

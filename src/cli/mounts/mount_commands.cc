#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/log.h"
#include "catalog/state/names.h"
#include "cli/commands.h"
#include "cli/common/volume_reference.h"
#include "cli/mounts/client_service.h"
#include "cli/mounts/state_directory.h"
#include "client/jobs/release_exec.h"
#include "fuse/immutable/release_mount.h"
#include "fuse/live/live_mount.h"
#include "nbd/nbd_server.h"
#include "rpc/schema/granted_volumes.h"
#include "rpc/schema/site.h"
#include "runtime/kernel_release.h"
#include "runtime/local_endpoint.h"
#include "runtime/local_files.h"

namespace rowan {
namespace {

// Opens a Client, serves it and closes it. A session that cannot be closed expires by itself.
template <typename Client, typename ClientOptions>
Task<Status> ServeClient(ServerPool& pool, ClientOptions options, const SupervisorLink* supervisor,
                         std::function<Task<Status>(Client&)> serve) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, co_await Client::Open(pool, std::move(options)));
  Status status = co_await serve(*client);
  if (supervisor != nullptr && supervisor->is_resuming()) co_return status;
  const Status close_status = co_await client->Close();
  if (status.ok() && !close_status.ok()) LogWarning("cannot close the session: {}", close_status);
  co_return status;
}

template <typename Request>
auto MakeAccessCheck(Request request) {
  return [request](ServerPool& pool) -> Task<Status> { co_return (co_await pool.Call(request)).status(); };
}

VolumeClientOptions GetVolumeClientOptions(const VolumeReference& reference, bool is_read_only) {
  return {.volume_name = reference.volume_name,
          .snapshot_name = reference.snapshot_name,
          .host_name = GetHostName(),
          .is_writer = !is_read_only && reference.snapshot_name.empty(),
          .state_path = kSessionFilePrefix + reference.ToString()};
}

void DeclareSelinuxContexts(Command& command, SelinuxContexts& contexts) {
  for (const std::string name : {"context", "fscontext", "defcontext", "rootcontext"}) {
    command.AddParameter(fmt::format("--{} CONTEXT", name), contexts[name], "The SELinux option of mount(8)");
  }
}

Status ValidateSelinuxContexts(const SelinuxContexts& contexts) {
  for (const auto& [name, context] : contexts) {
    if (context.find_first_of("\"\\") == std::string::npos) continue;
    return MakeError(ErrorCode::kInvalidArgument, "--{}: {:?} contains a quote or a backslash", name, context);
  }
  return {};
}

// The shared memory of SQLite's WAL mode, and both files of LMDB.
constexpr const char* kDefaultMappableFiles = "*-shm,data.mdb,lock.mdb";

// The option is repeatable, because /etc/fstab separates options by commas.
Result<std::vector<std::string>> ParseMappableFiles(const std::vector<std::string>& values, bool is_writer) {
  const std::string list = values.empty() ? kDefaultMappableFiles : absl::StrJoin(values, ",");
  if (!values.empty() && !is_writer) {
    return MakeError(ErrorCode::kInvalidArgument, "--mappable-files {:?} needs a writable mount", list);
  }
  std::vector<std::string> patterns;
  if (!is_writer) return patterns;
  for (const absl::string_view item : absl::StrSplit(list, ',', absl::SkipWhitespace())) {
    const std::string& pattern = patterns.emplace_back(absl::StripAsciiWhitespace(item));
    if (pattern.find('/') == std::string::npos) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "--mappable-files: {:?} contains a slash, but patterns match only names", pattern);
  }
  return patterns;
}

struct MountArguments {
  std::string source;  // With --all, the mount point.
  LiveMountOptions mount;
  std::optional<Duration> idle_timeout;
  bool uses_write_back = false;
  std::vector<std::string> mappable_files;
  ClientServiceArguments service;

  void Declare(Command& command) {
    command.AddParameter("[VOLUME]", source, "VOLUME[@SNAPSHOT][:PATH] of a file volume; required without --all");
    command.AddParameter("[MOUNT_POINT]", mount.mount_point, "An existing directory; required");
    command.AddFlag("--all", mount.has_all_volumes, "Show every granted file volume, as MOUNT_POINT/VOLUME");
    command.AddParameter(
        "--idle-timeout DURATION", idle_timeout,
        "With --all: end the session of a volume that is unused for this long (default 60s; 0 is never)");
    service.Declare(command, NodeKind::kGateway);
    command.AddFlag("--write-back", uses_write_back,
                    "Save writes at fsync and close, as a local disk does, not at each write");
    command.AddFlag("--allow-unsafe-sync", mount.allows_unsafe_sync,
                    "With --write-back: buffer even where sync and syncfs then succeed without saving open files");
    command.AddParameter(
        "--mappable-files PATTERN,...", mappable_files,
        fmt::format("Names of the files that allow MAP_SHARED, for one writing host at a time (default {})",
                    kDefaultMappableFiles));
    command.AddFlag("--read-only", mount.is_read_only, "Refuse changes");
    command.AddFlag("--allow-other", mount.allows_other_users, "Let other users access the mount");
    DeclareSelinuxContexts(command, mount.selinux_contexts);
    command.AddFlag("--kernel-cache", mount.uses_kernel_cache,
                    "Let the kernel cache the names of directories: faster deep paths, but changing one delays walks "
                    "by up to 0.2 s");
  }
};

// Completes the source and the mount point of `mount`. The result names no volume for --all.
Result<VolumeReference> ParseMountSource(const MountArguments& arguments, LiveMountOptions& mount) {
  if (arguments.source.empty() || mount.has_all_volumes != mount.mount_point.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "expected either VOLUME MOUNT_POINT or --all MOUNT_POINT");
  }
  if (mount.has_all_volumes) {
    // An older kernel ignores the generation with which the mount ends the descriptors of a replaced volume.
    if (!IsKernelAtLeast("5.14")) {
      return MakeError(ErrorCode::kNotSupported,
                       "--all needs Linux 5.14 or later, and this is {}: mount each volume by its name",
                       GetKernelRelease());
    }
    mount.mount_point = arguments.source;
    mount.source_name = kAllVolumesSource;
    mount.idle_timeout = arguments.idle_timeout.value_or(mount.idle_timeout);
    if (mount.idle_timeout == Duration::zero()) {
      mount.idle_timeout = Duration::max();
    }
    return VolumeReference();
  }
  if (arguments.idle_timeout) {
    return MakeError(ErrorCode::kInvalidArgument, "--idle-timeout needs --all");
  }
  ROWAN_ASSIGN_OR_RETURN(const VolumeLocation location, ParseVolumeLocation(arguments.source));
  // Usually an unset shell variable, which must not select the whole volume.
  if (location.path == "") {
    return MakeError(ErrorCode::kInvalidArgument, "the PATH of {:?} is empty", arguments.source);
  }
  mount.source_name = arguments.source;
  mount.directory_path = location.path.value_or("");
  return location.reference;
}

Status RunMount(const GlobalOptions& options, const MountArguments& arguments) {
  LiveMountOptions mount = arguments.mount;
  ROWAN_ASSIGN_OR_RETURN(const VolumeReference volume, ParseMountSource(arguments, mount));
  ROWAN_RETURN_IF_ERROR(ValidateSelinuxContexts(mount.selinux_contexts));
  mount.mount_point = MakeAbsolutePath(mount.mount_point);
  VolumeClientOptions client_options = GetVolumeClientOptions(volume, mount.is_read_only);
  ROWAN_ASSIGN_OR_RETURN(mount.mappable_patterns,
                         ParseMappableFiles(arguments.mappable_files, client_options.is_writer));
  if (mount.allows_unsafe_sync && !arguments.uses_write_back) {
    return MakeError(ErrorCode::kInvalidArgument, "--allow-unsafe-sync needs --write-back");
  }
  client_options.uses_write_back = arguments.uses_write_back;
  mount.needs_sync_requests = arguments.uses_write_back && client_options.is_writer;
  const auto serve = [&](PosixRuntime& runtime, const ClientConfig& config, ServerPool& pool,
                         SupervisorLink& supervisor) {
    mount.cluster_id = config.cluster_id;
    if (volume.snapshot_name.empty()) {
      return ServeLiveMount(runtime, pool, client_options, mount, supervisor);
    }
    return ServeClient<VolumeClient>(pool, client_options, &supervisor, [&](VolumeClient& client) {
      return ServeSnapshotMount(runtime, pool, client, volume.snapshot_name, mount, supervisor);
    });
  };
  ClientService service{NodeKind::kGateway, mount.source_name, mount.mount_point, nullptr, serve};
  if (mount.has_all_volumes) {
    service.check_access = MakeAccessCheck(ListGrantedVolumesRequest{});
  } else {
    service.check_access = MakeAccessCheck(FindVolumeRequest{volume.volume_name});
  }
  return RunClientService(options, arguments.service, service);
}

struct NbdArguments {
  VolumeReference volume;
  std::string socket_path;
  NbdServerOptions server;
  bool is_exclusive = false;
  ClientServiceArguments service;

  void Declare(Command& command) {
    command.AddParameter("VOLUME", volume, "A block volume, or VOLUME@SNAPSHOT");
    command.AddParameter("--socket PATH", socket_path, "The Unix socket to create (required)");
    service.Declare(command, NodeKind::kGateway);
    command.AddFlag("--exclusive", is_exclusive, "Fence every other writer of the volume");
    command.AddFlag("--read-only", server.is_read_only, "Refuse changes");
  }
};

Status RunNbd(const GlobalOptions& options, const NbdArguments& arguments) {
  NbdServerOptions server = arguments.server;
  if (arguments.socket_path.empty()) return MakeError(ErrorCode::kInvalidArgument, "--socket PATH is required");
  const std::string socket_path = MakeAbsolutePath(arguments.socket_path);
  server.export_name = arguments.volume.ToString();
  VolumeClientOptions client_options = GetVolumeClientOptions(arguments.volume, server.is_read_only);
  client_options.is_exclusive = arguments.is_exclusive;
  client_options.spreads_all_reads = true;
  if (client_options.is_exclusive && !client_options.is_writer) {
    return MakeError(ErrorCode::kInvalidArgument, "--exclusive needs a writable export");
  }
  const auto serve = [&](PosixRuntime& runtime, ServerPool& pool, std::function<void()> on_ready) -> Task<Status> {
    ROWAN_CO_ASSIGN_OR_RETURN(std::unique_ptr<NbdListener> listener, NbdListener::Create(socket_path));
    co_return co_await ServeClient<VolumeClient>(pool, client_options, nullptr, [&](VolumeClient& client) {
      return ServeNbd(runtime, client, std::move(listener), server, on_ready);
    });
  };
  return RunClientService(options, arguments.service, {NodeKind::kGateway, server.export_name, socket_path, serve});
}

struct ReleaseMountArguments {
  ReleaseMountOptions mount;
  ClientServiceArguments service;
  std::optional<ByteSize> disk_cache_size;
  bool disables_prefetching = false;
  bool disables_gateway_reads = false;
  std::optional<std::string> share_address;

  void Declare(Command& command) {
    command.AddParameter("CHANNEL", mount.source_name, "The channel");
    command.AddParameter("MOUNT_POINT", mount.mount_point, "An existing directory");
    service.Declare(command, NodeKind::kSite);
    command.AddParameter("--disk-cache-size SIZE", disk_cache_size,
                         "File data kept in the state directory (default 10G, at most a tenth of its file system)");
    command.AddFlag("--no-prefetch", disables_prefetching, "Fetch only the file data that is read");
    command.AddFlag("--no-gateway-reads", disables_gateway_reads, "Read only from sites, even while they queue");
    command.AddFlag("--share-cache", mount.shares_cache,
                    "Exchange file data with the channel's other hosts; opens a port");
    command.AddParameter(
        "--share-address HOST:PORT", share_address,
        "Where other hosts reach this one (default: its address towards the site, and a port from 7900)");
    command.AddFlag("--allow-other", mount.allows_other_users, "Let other users access the mount");
    DeclareSelinuxContexts(command, mount.selinux_contexts);
  }
};

Status RunReleaseMount(const GlobalOptions& options, const ReleaseMountArguments& arguments) {
  ReleaseMountOptions mount = arguments.mount;
  mount.prefetches = !arguments.disables_prefetching;
  mount.uses_gateways = !arguments.disables_gateway_reads;
  if (arguments.share_address) {
    if (!mount.shares_cache) return MakeError(ErrorCode::kInvalidArgument, "--share-address needs --share-cache");
    if (const Status status = ValidateReachableAddress(*arguments.share_address); !status.ok()) {
      return MakeError(status.code, "--share-address: {}", status);
    }
    mount.share_address = *arguments.share_address;
  }
  ROWAN_RETURN_IF_ERROR(ValidateName("channel", mount.source_name));
  ROWAN_RETURN_IF_ERROR(ValidateSelinuxContexts(mount.selinux_contexts));
  mount.mount_point = MakeAbsolutePath(mount.mount_point);
  const auto serve = [&](PosixRuntime& runtime, const ClientConfig& config, ServerPool& pool,
                         SupervisorLink& supervisor) {
    mount.disk_cache.cluster_id = config.cluster_id;
    if (arguments.disk_cache_size) mount.disk_cache.capacity_bytes = arguments.disk_cache_size->bytes;
    const ReleaseClientOptions client_options{.channel = mount.source_name,
                                              .host_name = GetHostName(),
                                              .state_path = "channel-" + mount.source_name,
                                              .cluster_id = config.cluster_id};
    return ServeClient<ReleaseClient>(pool, client_options, &supervisor, [&](ReleaseClient& client) {
      return ServeReleaseMount(runtime, client, pool, mount, supervisor);
    });
  };
  return RunClientService(options, arguments.service,
                          {NodeKind::kSite, mount.source_name, mount.mount_point, nullptr, serve,
                           MakeAccessCheck(ReadChannelRequest{mount.source_name})});
}

struct ExecArguments {
  ExecOptions exec;
  std::optional<uint64_t> release_number;
  bool avoids_namespace = false;

  void Declare(Command& command) {
    command.AddParameter("MOUNT_POINT", exec.mount_point, "A release mount");
    command.AddProgramParameter("COMMAND", exec.command, "After --: the program and its arguments");
    command.AddParameter("--release NUMBER", release_number, "The release to pin (default: the current one)");
    command.AddParameter("--job NAME", exec.job, "Prefetch what earlier tasks with this name have read on other hosts");
    command.AddFlag("--no-namespace", avoids_namespace,
                    "Stay in the caller's namespaces, as sudo needs; each path through `current` is then a request");
  }
};

Status RunExec(const GlobalOptions& /*options*/, const ExecArguments& arguments) {
  ExecOptions exec = arguments.exec;
  exec.mount_point = MakeAbsolutePath(exec.mount_point);
  if (arguments.release_number) exec.release = ReleaseNumber(*arguments.release_number);
  exec.uses_namespace = !arguments.avoids_namespace;
  ROWAN_ASSIGN_OR_RETURN(const int exit_status, RunPinnedCommand(exec));
  std::exit(exit_status);
}

}  // namespace

void AddMountCommands(Command& root) {
  root.AddCommand("mount", "Mount a file volume or a snapshot; `umount` ends it", RunMount);
  root.AddCommand("nbd", "Serve a block volume or a snapshot on an NBD socket; SIGTERM ends it", RunNbd);
  Command& releases = root.AddGroup("release", "");
  releases.AddCommand("mount", "Mount a channel, as releases/N/VOLUME and the symlink `current`", RunReleaseMount);
  releases.AddCommand("exec", "Run a command for which `current` stays on one release", RunExec);
}

}  // namespace rowan

#include <nlohmann/json.hpp>

#include "admin/delegable_client.h"
#include "admin/mirror/resync.h"
#include "admin/mirror/volume_mirror.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "rpc/schema/backup.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

constexpr size_t kMaxConcurrentVolumes = 16;
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kProgressInterval = 200ms;
constexpr Duration kProgressLogInterval = 10s;

struct MirrorArguments {
  std::vector<std::string> volume_names;
  ConnectionOptions target;
  std::optional<Duration> interval;
  ByteSize rate_limit;
  bool detaches = false;
  bool resyncs = false;
  bool is_forced = false;

  void Declare(Command& command) {
    command.AddParameter("VOLUME", volume_names, "Volumes of this cluster");
    command.AddParameter("--to FILE", target.config_path,
                         "The admin.toml or client.toml of the cluster that keeps the mirrors");
    command.AddParameter("--every DURATION", interval,
                         "Keep running, and update the mirrors this often (default: once)");
    command.AddParameter("--rate-limit SIZE", rate_limit, "Bytes per second, for all volumes (default: unlimited)");
    command.AddFlag("--detach", detaches,
                    "Free what this cluster keeps for the mirrors in --to, or for all; they can no longer be updated");
    command.AddFlag("--resync", resyncs,
                    "First turn each volume in --to, from which this one was promoted, into its mirror");
    command.AddFlag("--force", is_forced, "With --resync: go on although inode numbers may repeat in --to");
  }
};

std::string FormatProgress(const MirrorProgress& progress, Duration elapsed_time) {
  const double seconds = std::max(ConvertToSeconds(elapsed_time), 1e-3);
  return fmt::format("{} and {} metadata changes in {:.1f} s ({}/s)", FormatSize(progress.copied_bytes),
                     progress.metadata_change_count, seconds,
                     FormatSize(static_cast<uint64_t>(static_cast<double>(progress.copied_bytes) / seconds)));
}

// Each volume has its own loop, so that a long copy or a failure of one delays no other.
class MirrorProcess {
 public:
  MirrorProcess(const GlobalOptions& options, const MirrorArguments& arguments, MirrorLink& link)
      : options_(options), arguments_(arguments), link_(link), runtime_(link.runtime()) {}

  // With an interval, it returns only when no mirror can ever be updated again.
  Task<Status> Run(std::vector<VolumeInfo> volumes) {
    TaskGroup progress_task;
    progress_task.Spawn(ShowProgress());
    std::vector<Task<Status>> tasks;
    tasks.reserve(volumes.size());
    for (const VolumeInfo& volume : volumes) {
      tasks.push_back(arguments_.interval ? UpdatePeriodically(volume, *arguments_.interval) : UpdateOnce(volume));
    }
    running_count_ = volumes.size();
    Status combined;
    for (const Status& status : co_await RunAll(std::move(tasks))) {
      if (!status.ok()) {
        combined = combined.ok() ? status : MakeError(combined.code, "{}; {}", combined, status);
      }
    }
    if (!results_.empty()) {
      PrintResult(options_, results_, "");
    }
    co_return combined;
  }

 private:
  struct Update {
    TimePoint start_time;
    MirrorProgress progress;
  };

  Task<Status> UpdatePeriodically(const VolumeInfo& volume, Duration interval) {
    while (true) {
      const TimePoint start_time = runtime_.Now();
      const Status status = co_await UpdateOnce(volume);
      const bool is_final = status.code == ErrorCode::kNotPermitted;
      // The error of the last volume ends the command, which prints it.
      if (!status.ok() && (!is_final || --running_count_ > 0)) {
        progress_line_.Update("");
        LogWarning("{}{}", status, is_final ? "" : "; trying again");
      }
      if (is_final) {
        co_return status;
      }
      co_await runtime_.Sleep(status.ok() ? std::max(start_time + interval - runtime_.Now(), Duration::zero())
                                          : std::min(interval, kMaxRetryDelay));
    }
  }

  Task<Status> UpdateOnce(const VolumeInfo& volume) {
    const Semaphore::Permit permit = co_await concurrency_.Acquire();
    Update& entry = updates_[volume.name] = {runtime_.Now()};
    const Result<MirrorResult> result = co_await UpdateMirror(link_, volume.id, volume.name, entry.progress);
    const Update update = updates_.extract(volume.name).mapped();
    if (!result.ok()) {
      co_return MakeError(result.code(), "cannot mirror volume {:?}: {}", volume.name, result.status());
    }
    ReportResult(volume, *result, update);
    if (result->lost_file_count > 0) {
      co_return MakeError(
          ErrorCode::kIoError,
          "volume {0:?} has lost data, so {1} of its files cannot be read in the mirror either; restore or "
          "delete the files that `rowan fsck {0}` lists",
          volume.name, result->lost_file_count);
    }
    if (!result->missing_releases.empty()) {
      co_return MakeError(
          ErrorCode::kIoError,
          "the mirror of {0:?} has all live data, but a switch would lose the current release {1}; undo the "
          "demotion with `rowan volume promote {0}`, publish the channel from the live volume, and begin the switch "
          "again",
          volume.name, fmt::join(result->missing_releases, ", "));
    }
    co_return Status();
  }

  void ReportResult(const VolumeInfo& volume, const MirrorResult& result, const Update& update) {
    const Duration elapsed_time = runtime_.Now() - update.start_time;
    const Json json{{"volume", volume.name},
                    {"source_version", result.source_version.value()},
                    {"copied_bytes", update.progress.copied_bytes},
                    {"metadata_change_count", update.progress.metadata_change_count},
                    {"skipped_snapshots", result.skipped_snapshots},
                    {"seconds", ConvertToSeconds(elapsed_time)}};
    if (options_.is_json && !arguments_.interval) {
      return results_.push_back(json);
    }
    std::string text = fmt::format("Mirrored version {} of {}: {}.", result.source_version, volume.name,
                                   FormatProgress(update.progress, elapsed_time));
    if (!result.skipped_snapshots.empty()) {
      text +=
          fmt::format(" Snapshots not copied, because the mirror uses their names or has passed their versions: {}.",
                      fmt::join(result.skipped_snapshots, ", "));
    }
    progress_line_.Update("");
    PrintResult(options_, json, text);
  }

  Task<> ShowProgress() {
    const bool is_terminal = isatty(STDERR_FILENO) != 0;
    while (true) {
      const Duration interval = is_terminal ? kProgressInterval : kProgressLogInterval;
      co_await runtime_.Sleep(interval);
      std::vector<std::string> parts;
      for (const auto& [name, update] : updates_) {
        if (const Duration elapsed_time = runtime_.Now() - update.start_time; elapsed_time > interval / 2) {
          parts.push_back(fmt::format("{}: copied {}", name, FormatProgress(update.progress, elapsed_time)));
        }
      }
      progress_line_.Update(fmt::to_string(fmt::join(parts, "; ")));
      if (!is_terminal && !parts.empty()) {
        LogInfo("{}", fmt::join(parts, "; "));
      }
    }
  }

  const GlobalOptions& options_;
  const MirrorArguments& arguments_;
  MirrorLink& link_;
  Runtime& runtime_;
  Semaphore concurrency_{kMaxConcurrentVolumes};
  size_t running_count_ = 0;
  std::map<std::string, Update> updates_;  // Those in progress, by volume.
  Json results_ = Json::array();           // Of a single update with --json.
  ProgressLine progress_line_;
};

Task<Status> WaitForStop(PosixRuntime& runtime, bool is_periodic) {
  co_await runtime.WaitForTerminationSignal();
  co_return is_periodic ? Status() : MakeError(ErrorCode::kInterrupted, "interrupted; run the command again to resume");
}

// A volume that does not exist has only its name if `allows_missing`.
Result<std::vector<VolumeInfo>> FindVolumes(AdminClient& admin, const std::vector<std::string>& names,
                                            bool allows_missing) {
  std::vector<VolumeInfo> volumes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    ROWAN_RETURN_IF_ERROR(ValidateName("volume", name));
    Result<VolumeInfo> volume = admin.FindVolume(name);
    if (allows_missing && volume.code() == ErrorCode::kNotFound) volume = VolumeInfo{.name = name};
    ROWAN_ASSIGN_OR_RETURN(volumes.emplace_back(), std::move(volume));
  }
  return volumes;
}

// Tells a deleted volume, which must not stop the mirrors of the others, from a mistyped name: only the former has a
// mirror. Returns the id of that mirror's source, so that the updates resume if the volume is restored.
Task<Result<VolumeId>> FindDeletedSource(MirrorLink& link, std::string name) {
  const Result<VolumeInfo> volume = co_await link.CallTarget(LookUpVolumeRequest{.name = name});
  if (volume.code() != ErrorCode::kNotFound) {
    ROWAN_CO_RETURN_IF_ERROR(volume);
    ROWAN_CO_ASSIGN_OR_RETURN(const BackupStatus status,
                              co_await link.CallTarget(GetBackupStatusRequest{volume->group, volume->id}));
    if (status.mirror) co_return status.mirror->source_volume;
  }
  co_return MakeError(ErrorCode::kNotFound, "volume {:?} does not exist", name);
}

// `target_cluster` is as in MakeMirrorSnapshotPrefix.
Status DetachMirrors(const GlobalOptions& options, AdminClient& admin, const std::vector<VolumeInfo>& volumes,
                     ClusterId target_cluster) {
  ROWAN_RETURN_IF_ERROR(ConfirmAction("Detach the mirrors? Only a complete new copy can replace them.", false));
  size_t deleted_count = 0;
  for (const VolumeInfo& volume : volumes) {
    ROWAN_ASSIGN_OR_RETURN(const auto snapshots, admin.RunVolumeQuery(volume, ListSnapshotsQuery()));
    for (const SnapshotInfo& snapshot : snapshots) {
      if (snapshot.name.starts_with(MakeMirrorSnapshotPrefix(target_cluster))) {
        ROWAN_RETURN_IF_ERROR(
            admin.CallVolume(DeleteSnapshotRequest{volume.group, volume.id, snapshot.name, admin.CreateRequestId()}));
        ++deleted_count;
      }
    }
  }
  PrintResult(options, {{"deleted_snapshot_count", deleted_count}},
              fmt::format("Deleted the hidden snapshots that were kept for mirrors: {}.", deleted_count));
  return {};
}

// All volumes are converted before any is copied, so that the former sources stop taking writes at once.
Status ResyncVolumes(const GlobalOptions& options, PosixRuntime& runtime, MirrorLink& link,
                     const std::vector<VolumeInfo>& volumes, const ResyncOptions& resync_options) {
  for (const VolumeInfo& volume : volumes) {
    const auto result = runtime.Run(ResyncVolume(link, volume, resync_options));
    if (!result.ok()) return MakeError(result.code(), "cannot resync volume {:?}: {}", volume.name, result.status());
    if (!*result) continue;
    const std::string& backup_name = (*result)->backup_name;
    fmt::print(options.is_json ? stderr : stdout, "Volume {} in --to is now a mirror, from its content of {}. {}\n",
               volume.name, FormatTime((*result)->common_time),
               backup_name.empty()
                   ? "It had no later changes."
                   : fmt::format("Its later changes are kept there in the snapshot {}@{}.", volume.name, backup_name));
    for (const Grant& grant : (*result)->revoked_grants) {
      fmt::print(options.is_json ? stderr : stdout,
                 "Revoked the grant of {} for {:?} in --to, because that directory is newer than this content.\n",
                 grant.client_name, grant.target_name);
    }
  }
  return {};
}

Status DescribeTargetError(const Status& error) { return MakeError(error.code, "--to: {}", error); }

Status UpdateMirrors(const GlobalOptions& options, const MirrorArguments& arguments, ClusterId source_cluster,
                     std::vector<VolumeInfo> volumes) {
  // Leases gain nothing, because nothing is read twice. The direct path would send parity over the link as well.
  const ServerPoolOptions pool_options{.uses_leases = false, .direct_path = {.is_enabled = false}};
  // Lost data shows only as a timeout, and an update's other calls do not wait longer either.
  ServerPoolOptions source_options = pool_options;
  source_options.io_timeout = AdminClient::kCallTimeout;
  ROWAN_ASSIGN_OR_RETURN(const auto source, AdminThread::Start(options, source_options));
  const auto admin = arguments.resyncs ? AdminClient::Open(arguments.target) : OpenDelegableClient(arguments.target);
  const auto pool = admin.ok() ? (*admin)->connection().ConnectPool(pool_options) : admin.status();
  if (!pool.ok()) {
    return DescribeTargetError(pool.status());
  }
  AdminClient& target = **admin;
  MirrorLink link(source->remote(), {target.groups(), **pool, target.IsClient()}, target.connection().config.cluster_id,
                  arguments.rate_limit.bytes);
  link.source_id = source_cluster;
  for (VolumeInfo& volume : volumes) {
    if (!volume.id) {
      ROWAN_ASSIGN_OR_RETURN(volume.id, target.runtime().Run(FindDeletedSource(link, volume.name)));
    }
  }
  if (arguments.resyncs) {
    ROWAN_RETURN_IF_ERROR(
        ResyncVolumes(options, target.runtime(), link, volumes, {source_cluster, arguments.is_forced}));
  }
  MirrorProcess process(options, arguments, link);
  return target.runtime().Run(RunUntilFirstCompletes(process.Run(std::move(volumes)),
                                                     WaitForStop(target.runtime(), arguments.interval.has_value())));
}

Status ValidateArguments(const MirrorArguments& arguments) {
  if (arguments.detaches && (arguments.interval || arguments.rate_limit.bytes > 0)) {
    return MakeError(ErrorCode::kInvalidArgument, "--detach takes neither --every nor --rate-limit");
  }
  if (!arguments.detaches && arguments.target.config_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "pass --to with the admin.toml of the cluster that keeps the mirrors");
  }
  // A service that restarts must not repeat a resync after the next promotion.
  if (arguments.resyncs && (arguments.interval || arguments.detaches)) {
    return MakeError(ErrorCode::kInvalidArgument, "--resync takes neither --every nor --detach");
  }
  if (arguments.is_forced && !arguments.resyncs) {
    return MakeError(ErrorCode::kInvalidArgument, "--force needs --resync");
  }
  if (arguments.interval == Duration::zero()) {
    return MakeError(ErrorCode::kInvalidArgument, "--every: the duration must not be 0");
  }
  return {};
}

Status RunMirror(const GlobalOptions& options, const MirrorArguments& arguments) {
  ROWAN_RETURN_IF_ERROR(ValidateArguments(arguments));
  ClusterId target_cluster;
  if (!arguments.target.config_path.empty()) {
    const Result<ClientConfig> config = LoadClientConfig(arguments.target);
    if (!config.ok()) {
      return DescribeTargetError(config.status());
    }
    target_cluster = config->cluster_id;
  }
  ROWAN_ASSIGN_OR_RETURN(auto admin, arguments.detaches ? AdminClient::Open(options) : OpenDelegableClient(options));
  const ClusterId source_cluster = admin->connection().config.cluster_id;
  if (source_cluster == target_cluster) {
    return MakeError(ErrorCode::kInvalidArgument, "--to: {:?} names the same cluster as --config",
                     arguments.target.config_path);
  }
  ROWAN_ASSIGN_OR_RETURN(
      std::vector<VolumeInfo> volumes,
      FindVolumes(*admin, arguments.volume_names, /*allows_missing=*/!arguments.detaches && !arguments.resyncs));
  if (arguments.detaches) {
    return DetachMirrors(options, *admin, volumes, target_cluster);
  }
  admin.reset();  // A thread runs one event loop.
  if (arguments.resyncs) {
    ROWAN_RETURN_IF_ERROR(
        ConfirmAction("Make the volumes in --to read-only mirrors? Their present content becomes a snapshot.", false));
  }
  return UpdateMirrors(options, arguments, source_cluster, std::move(volumes));
}

}  // namespace

void AddMirrorCommand(Command& root) {
  root.AddCommand("mirror", "Copy volumes and their snapshots to another cluster; run it again to resume", RunMirror);
}

}  // namespace rowan

// rowan bench: the workloads and checkers of src/bench.
#include <absl/strings/str_split.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/admin_client.h"
#include "bench/asset_tree.h"
#include "bench/history_checker.h"
#include "bench/reports.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "rpc/schema/catalog_admin.h"

namespace rowan {
namespace {

void DeclareClusterDirectory(Command& command, std::string& directory) {
  command.AddParameter("--cluster-directory DIRECTORY", directory,
                       "Also report the CPU time of the servers that `rowan cluster up DIRECTORY` started");
}

template <typename Report>
Status PrintReport(const GlobalOptions& options, const Result<Report>& report) {
  ROWAN_RETURN_IF_ERROR(report);
  PrintResult(options, ConvertToJson(*report), FormatReport(*report));
  return report->failures.ToStatus();
}

struct AssetsArguments {
  void Declare(Command& command) {
    command.AddParameter("DIRECTORY", directory, "Where the tree is, or will be");
    command.AddParameter("VERSION", version, "1, 2, ...; each changes a tenth of the files");
    command.AddParameter("--small-files COUNT", small_file_count, "Up to 16 KiB each (default: as before, or 2000)");
    command.AddParameter("--textures COUNT", texture_count, "2 MiB each (default: as before, or 64)");
    command.AddParameter("--geometry-caches COUNT", geometry_count, "4 MiB each (default: as before, or 8)");
  }

  std::string directory;
  uint32_t version = 0;
  std::optional<uint32_t> small_file_count;
  std::optional<uint32_t> texture_count;
  std::optional<uint32_t> geometry_count;
};

Status WriteAssets(const GlobalOptions& options, const AssetsArguments& arguments) {
  const Result<AssetManifest> previous = ReadAssetManifest(arguments.directory);
  const AssetManifest defaults = previous.ok() ? *previous : AssetManifest();
  const AssetManifest manifest{arguments.version, arguments.small_file_count.value_or(defaults.small_file_count),
                               arguments.texture_count.value_or(defaults.texture_count),
                               arguments.geometry_count.value_or(defaults.geometry_count)};
  ROWAN_ASSIGN_OR_RETURN(const AssetChanges changes, WriteAssetTree(arguments.directory, manifest));
  PrintResult(options, {{"version", manifest.version}, {"files", changes.file_count}, {"bytes", changes.byte_count}},
              fmt::format("asset version {}: wrote {} files, {}", manifest.version, changes.file_count,
                          FormatSize(changes.byte_count)));
  return {};
}

struct RenderArguments {
  void Declare(Command& command) {
    command.AddParameter("--assets DIRECTORY", render.asset_directories,
                         "A tree from `rowan bench assets`, such as MOUNT_POINT/current/VOLUME; one per host");
    command.AddParameter("--shots DIRECTORY", render.shot_directories, "A mount of the shot volume; one per host");
    command.AddParameter("--compositor DIRECTORY", render.compositor_directories,
                         "Another mount, through which a host's frames are read (default: the next host's --shots)");
    command.AddParameter("--tasks COUNT", render.concurrent_task_count, "Concurrent tasks (default: 32)");
    command.AddParameter("--duration TIME", render.duration, "Start no task after this time (default: 20s)");
    command.AddParameter("--max-tasks COUNT", render.max_task_count, "Start at most this many tasks");
    command.AddParameter("--frame-size SIZE", frame_size, "Size of each task's output (default: 4M)");
    command.AddParameter("--write-size SIZE", write_sizes,
                         "Of a frame's write calls; frames use several in turn (default: 256K)");
    command.AddParameter("--small-files COUNT", render.small_file_count,
                         "That each task searches for and reads (default: 50)");
    command.AddParameter("--textures COUNT", render.texture_count, "That each task samples (default: 16)");
    command.AddParameter("--shot-count COUNT", render.shot_count,
                         "Divide the hosts and assets among shots with little overlap (default: 1)");
    command.AddParameter("--log-lines COUNT", render.log_line_count, "That each task appends (default: 1)");
    command.AddParameter("--directory-per SCOPE", output_sharing,
                         "One output directory per wave, host or task (default: wave)");
    command.AddParameter("--wave NUMBER", render.wave_id, "A new number that the processes of one wave share");
    command.AddParameter("--part INDEX", render.part_index, "This process's part of that wave; one must be part 0");
    command.AddParameter("--start-at UNIX_SECONDS", render.start_time, "Start together with the other parts");
    command.AddFlag("--through-current", render.opens_through_current,
                    "Resolve the symlinks of --assets in every call, instead of once per task");
    command.AddParameter("--exec COMMAND", exec_command,
                         "Pin each task with this command: rowan-exec, or 'rowan release exec'");
    command.AddFlag("--keep-frames", render.keeps_frames, "Do not delete a frame after the compositor has checked it");
    DeclareClusterDirectory(command, render.cluster_directory);
  }

  RenderOptions render;
  ByteSize frame_size{render.frame_bytes};
  std::vector<ByteSize> write_sizes;
  std::string output_sharing = "wave";
  std::string exec_command;
};

Result<OutputSharing> ParseOutputSharing(std::string_view text) {
  if (text == "wave") return OutputSharing::kWave;
  if (text == "host") return OutputSharing::kHost;
  if (text == "task") return OutputSharing::kTask;
  return MakeError(ErrorCode::kInvalidArgument, "--directory-per {:?} is not wave, host or task", text);
}

Status RunRender(const GlobalOptions& options, const RenderArguments& arguments) {
  RenderOptions render = arguments.render;
  render.frame_bytes = arguments.frame_size.bytes;
  if (!arguments.write_sizes.empty()) render.write_sizes.clear();
  for (const ByteSize size : arguments.write_sizes) render.write_sizes.push_back(size.bytes);
  ROWAN_ASSIGN_OR_RETURN(render.output_sharing, ParseOutputSharing(arguments.output_sharing));
  render.exec_command = absl::StrSplit(arguments.exec_command, ' ', absl::SkipEmpty());
  if (!render.exec_command.empty()) {
    // A pinned task changes its working directory.
    std::string& program = render.exec_command.front();
    if (program.find('/') != std::string::npos) program = std::filesystem::absolute(program);
    for (auto* directories : {&render.asset_directories, &render.shot_directories, &render.compositor_directories}) {
      for (std::string& directory : *directories) directory = std::filesystem::absolute(directory);
    }
  }
  return PrintReport(options, RunRenderWave(render));
}

std::string GetLoadVolumeName(size_t index) { return fmt::format("bench-load-{}", index); }

struct LoadArguments {
  void Declare(Command& command) {
    command.AddParameter("--volumes COUNT", volume_count, "Use the block volumes bench-load-0, -1, ... (default: 1)");
    command.AddParameter("--size SIZE", volume_size, "Size of each volume; choose more than all caches (default: 2G)");
    command.AddParameter("--rate COUNT", load.arrival_rate,
                         "Operations per second, open-loop (default: a closed loop)");
    command.AddParameter("--depth COUNT", load.depth, "Operations in flight in a closed loop (default: 1024)");
    command.AddParameter("--sessions COUNT", load.session_count, "Sessions, spread over all gateways (default: 64)");
    command.AddParameter("--threads COUNT", thread_count, "Event loops (default: a quarter of the cores)");
    command.AddFlag("--connection-per-session", load.has_connection_per_session,
                    "Do not share a thread's connections among its sessions");
    command.AddFlag("--balance", load.balances_sessions,
                    "Let the cluster choose each session's gateway, as for a mount without --gateway");
    command.AddParameter("--reads-per-write RATIO", load.reads_per_write, "0 is only writes (default: 10)");
    command.AddParameter("--zipf EXPONENT", load.zipf_exponent, "0 is uniform (default: 0.99)");
    command.AddParameter("--warmup TIME", load.warmup_duration, "Checked, but not measured (default: 2s)");
    command.AddParameter("--duration TIME", load.duration, "Length of the measurement (default: 20s)");
    command.AddParameter("--start-at UNIX_SECONDS", load.start_time, "Start the warm-up together with other processes");
    command.AddParameter("--write-log FILE", load.write_log_path, "Record every write, for `rowan bench verify`");
    DeclareClusterDirectory(command, load.cluster_directory);
  }

  LoadOptions load;
  uint16_t volume_count = 1;
  ByteSize volume_size{load.volume_bytes};
  std::optional<uint32_t> thread_count;
};

// Does nothing without an administrator's configuration: the volumes must then exist.
Status CreateLoadVolumes(const GlobalOptions& options, const ClientConfig& config, const LoadOptions& load) {
  if (config.catalog.empty()) return {};
  ROWAN_ASSIGN_OR_RETURN(const std::unique_ptr<AdminClient> admin, AdminClient::Open(options));
  for (const std::string& name : load.volume_names) {
    const Result<VolumeInfo> volume =
        admin->CallCatalog(CreateVolumeRequest{admin->CreateRequestId(), name, load.volume_bytes});
    if (volume.code() != ErrorCode::kAlreadyExists) ROWAN_RETURN_IF_ERROR(volume);
  }
  return {};
}

Status RunLoad(const GlobalOptions& options, const LoadArguments& arguments) {
  LoadOptions load = arguments.load;
  load.volume_bytes = arguments.volume_size.bytes;
  load.thread_count = arguments.thread_count.value_or(
      std::max(1U, std::min(std::thread::hardware_concurrency() / 4, load.session_count)));
  for (size_t index = 0; index < arguments.volume_count; ++index) {
    load.volume_names.push_back(GetLoadVolumeName(index));
  }
  ROWAN_RETURN_IF_ERROR(ValidateLoadOptions(load));
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(options));
  load.tls = config.tls;
  load.gateways = config.gateways;
  ROWAN_RETURN_IF_ERROR(CreateLoadVolumes(options, config, load));
  return PrintReport(options, RunPeakLoad(load));
}

struct VerifyArguments {
  void Declare(Command& command) {
    command.AddParameter("WRITE_LOG", durability.log_paths, "The --write-log of each process of the last load");
    command.AddParameter("--clock-error TIME", durability.max_clock_error,
                         "By how much the clocks of those processes can differ (default: 100ms)");
  }

  DurabilityOptions durability;
};

Status VerifyLoadVolume(const GlobalOptions& options, const VerifyArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(options));
  DurabilityOptions durability = arguments.durability;
  durability.tls = config.tls;
  durability.gateways = config.gateways;
  durability.volume_name = GetLoadVolumeName(0);
  return PrintReport(options, CheckDurability(durability));
}

struct RecordArguments {
  void Declare(Command& command) {
    command.AddParameter("HISTORY", recorder.history_path, "The output file, for `rowan bench check`");
    command.AddParameter("--mount MOUNT_POINT", recorder.mount_paths, "A mount of the file volume; repeatable");
    command.AddParameter("--socket PATH", recorder.socket_paths,
                         "An NBD socket of the block volume, whose start is overwritten; repeatable");
    command.AddParameter("--threads COUNT", recorder.threads_per_target,
                         "Per mount and socket; 0 makes only the final reads (default: 2)");
    command.AddParameter("--size SIZE", region_size, "Size of the region that all calls share (default: 4M)");
    command.AddParameter("--duration TIME", recorder.duration, "SIGINT or SIGTERM ends it earlier (default: 10s)");
    command.AddParameter("--interval TIME", recorder.call_interval, "Mean pause between a thread's calls (default: 0)");
    command.AddFlag("--resume", recorder.resumes, "Keep the data of an earlier run, and append to its HISTORY");
    command.AddFlag("--definite-errors", recorder.has_definite_errors,
                    "Require that a write which returned an error never becomes visible");
  }

  RecorderOptions recorder;
  ByteSize region_size{recorder.region_bytes};
};

Status RunRecorder(const GlobalOptions& options, const RecordArguments& arguments) {
  RecorderOptions recorder = arguments.recorder;
  recorder.region_bytes = arguments.region_size.bytes;
  ROWAN_ASSIGN_OR_RETURN(const RecorderReport report, RecordHistory(recorder));
  PrintResult(options, ConvertToJson(report), FormatReport(report));
  return {};
}

struct CheckArguments {
  void Declare(Command& command) {
    command.AddParameter("HISTORY", paths, "Files recorded on one machine; they are checked as one history");
  }

  std::vector<std::string> paths;
};

Status CheckHistoryFiles(const GlobalOptions& options, const CheckArguments& arguments) {
  History history;
  for (const std::string& path : arguments.paths) {
    ROWAN_ASSIGN_OR_RETURN(History calls, LoadHistory(path));
    std::ranges::move(calls, std::back_inserter(history));
  }
  if (history.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "no calls in {}", fmt::join(arguments.paths, ", "));
  }
  const std::vector<std::string> violations = CheckHistory(history);
  std::string text = fmt::format("{} calls, {} violations", history.size(), violations.size());
  for (const std::string& violation : violations) text += "\n" + violation;
  PrintResult(options, {{"calls", history.size()}, {"violations", violations}}, text);
  return violations.empty() ? Status()
                            : MakeError(ErrorCode::kCorrupt, "the history has {} violations", violations.size());
}

}  // namespace

void AddBenchCommands(Command& root) {
  Command& bench = root.AddGroup("bench", "Run benchmarks that check every answer");
  bench.AddCommand("assets", "Write a version of the render wave's asset tree", WriteAssets);
  bench.AddCommand("render", "Run a render wave on any POSIX directories", RunRender);
  bench.AddCommand("load", "Run the peak load of 4 KiB reads and writes against the gateways", RunLoad);
  bench.AddCommand("verify", "Check that the last load has lost no acknowledged write", VerifyLoadVolume);
  bench.AddCommand("record", "Record overlapping reads and writes through mounts and NBD sockets", RunRecorder);
  bench.AddCommand("check", "Check recorded histories for stale, torn and lost data", CheckHistoryFiles);
}

}  // namespace rowan

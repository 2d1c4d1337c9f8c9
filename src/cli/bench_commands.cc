// rowan bench: the workloads and checkers of src/bench.
#include <nlohmann/json.hpp>

#include "bench/asset_tree.h"
#include "bench/reports.h"
#include "cli/commands.h"
#include "cli/output.h"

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
    command.AddParameter("--tasks COUNT", render.concurrent_task_count, "Concurrent tasks (default: 32)");
    command.AddParameter("--duration TIME", render.duration, "Start no task after this time (default: 20s)");
    command.AddParameter("--max-tasks COUNT", render.max_task_count, "Start at most this many tasks");
    command.AddParameter("--frame-size SIZE", frame_size, "Size of each task's output (default: 4M)");
    command.AddFlag("--through-current", render.opens_through_current,
                    "Resolve the symlinks of --assets in every call, instead of once per task");
    DeclareClusterDirectory(command, render.cluster_directory);
  }

  RenderOptions render;
  ByteSize frame_size{render.frame_bytes};
};

Status RunRender(const GlobalOptions& options, const RenderArguments& arguments) {
  RenderOptions render = arguments.render;
  render.frame_bytes = arguments.frame_size.bytes;
  return PrintReport(options, RunRenderWave(render));
}

}  // namespace

void AddBenchCommands(Command& root) {
  Command& bench = root.AddGroup("bench", "Run benchmarks that check every answer");
  bench.AddCommand("assets", "Write a version of the render wave's asset tree", WriteAssets);
  bench.AddCommand("render", "Run a render wave on any POSIX directories", RunRender);
}

}  // namespace rowan

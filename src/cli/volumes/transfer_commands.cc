#include <nlohmann/json.hpp>

#include "admin/connection.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/common/volume_reference.h"
#include "transfer/transfer.h"

namespace rowan {
namespace {

constexpr Duration kProgressInterval = 200ms;

struct TransferArguments {
  std::string location;  // VOLUME[@SNAPSHOT][:PATH]
  TransferOptions transfer;
  ServerPoolOptions pool;
  bool keeps_going = false;

  void DeclareOptions(Command& command) {
    command.AddFlag("--ignore-times", transfer.copy.ignores_times, "Copy also the files that are unchanged");
    command.AddFlag("--trust-times", transfer.copy.trusts_times,
                    "Skip the files whose size, modification time and other metadata match, without comparing content");
    command.AddFlag("--delete", transfer.copy.deletes_extraneous, "Remove the target's entries that the source lacks");
    command.AddParameter("--exclude PATTERN", transfer.copy.exclude_patterns,
                         "Neither copy nor delete what matches, such as '*.log' or '/cache/'");
    command.AddFlag("--dry-run", transfer.copy.is_dry_run, "List the changes without making them");
    command.AddFlag("--keep-going", keeps_going, "Report each entry that fails, and copy the others");
    command.AddParameter("--gateway NAME", pool.preferred_server, "The gateway to try first");
    command.AddParameter("--io-timeout SECONDS", pool.io_timeout,
                         "How long a request keeps trying (default 60; 0 is forever)");
  }
};

struct ImportArguments : TransferArguments {
  void Declare(Command& command) {
    command.AddParameter("SOURCE", transfer.local_path, "A local directory, file or disk image");
    command.AddParameter("VOLUME", location, "VOLUME[:PATH]");
    command.AddFlag("--force", transfer.is_forced, "Overwrite a block volume even if it is in use");
    DeclareOptions(command);
  }
};

struct ExportArguments : TransferArguments {
  void Declare(Command& command) {
    command.AddParameter("VOLUME", location, "VOLUME[@SNAPSHOT][:PATH]");
    command.AddParameter("DESTINATION", transfer.local_path, "A local directory or file");
    DeclareOptions(command);
  }
};

std::string FormatProgress(const CopyProgress& progress, Duration elapsed_time) {
  const double seconds = std::max(ConvertToSeconds(elapsed_time), 1e-3);
  return fmt::format("{} {} and {} in {:.1f} s ({:.0f} files/s, {}/s); {} unchanged{}", progress.copied_file_count,
                     progress.copied_file_count == 1 ? "file" : "files", FormatSize(progress.copied_bytes), seconds,
                     static_cast<double>(progress.copied_file_count) / seconds,
                     FormatSize(static_cast<uint64_t>(static_cast<double>(progress.copied_bytes) / seconds)),
                     progress.unchanged_file_count,
                     progress.removed_entry_count > 0 ? fmt::format(", {} removed", progress.removed_entry_count) : "");
}

Task<> ShowProgress(Runtime& runtime, const CopyProgress& progress, TimePoint start_time, ProgressLine& line) {
  while (true) {
    co_await runtime.Sleep(kProgressInterval);
    line.Update("Copied " + FormatProgress(progress, runtime.Now() - start_time));
  }
}

Status RunTransfer(const GlobalOptions& options, TransferArguments arguments, bool is_import) {
  ROWAN_ASSIGN_OR_RETURN(const VolumeLocation location, ParseVolumeLocation(arguments.location));
  // Usually an unset shell variable, which must not select the whole volume.
  if (location.path == "" && arguments.transfer.copy.deletes_extraneous) {
    return MakeError(ErrorCode::kInvalidArgument, "--delete: the PATH of {:?} is empty", arguments.location);
  }
  arguments.transfer.volume_path = location.path.value_or(arguments.transfer.volume_path);
  const VolumeReference& reference = location.reference;
  if (is_import && !reference.snapshot_name.empty()) {
    return MakeError(ErrorCode::kReadOnly, "cannot import into snapshot {:?}: it is read-only", reference.ToString());
  }
  ROWAN_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(options));
  ROWAN_ASSIGN_OR_RETURN(const auto connection, ClusterConnection::Create(std::move(config)));
  // Leases gain nothing, because nothing is read twice, and an import's changes would have to revoke its own leases.
  arguments.pool.uses_leases = false;
  ROWAN_ASSIGN_OR_RETURN(const auto pool, connection->ConnectPool(arguments.pool));
  PosixRuntime& runtime = *connection->runtime;
  ROWAN_ASSIGN_OR_RETURN(const auto client,
                         runtime.Run(VolumeClient::Open(*pool, {.volume_name = reference.volume_name,
                                                                .snapshot_name = reference.snapshot_name,
                                                                .host_name = GetHostName(),
                                                                .is_writer = is_import,
                                                                .replaces_expired_session = !is_import})));
  CopyProgress progress;
  const TimePoint start_time = runtime.Now();
  ProgressLine progress_line;
  TaskGroup progress_task;
  CopyOptions& copy = arguments.transfer.copy;
  copy.run_id = runtime.GetRandom();
  copy.start_time = runtime.GetWallTime();
  Json changes = Json::array();
  if (copy.is_dry_run) {
    copy.report_change = [&](TargetChange change, const std::string& path) {
      const std::string action = change == TargetChange::kCopy ? "copy" : "delete";
      const std::string shown_path = path.empty() ? "." : path;
      if (options.is_json) return changes.push_back({{"action", action}, {"path", shown_path}});
      fmt::print("{} {:?}\n", action, shown_path);
    };
  } else {
    progress_task.Spawn(ShowProgress(runtime, progress, start_time, progress_line));
  }
  if (arguments.keeps_going) {
    copy.report_failure = [&](const Status& error) {
      progress_line.Update("");
      fmt::print(stderr, "rowan: {}\n", error);
    };
  }
  const auto run_copy = [&]() -> Result<Version> {
    if (!is_import) return runtime.Run(ExportTree(runtime, *client, *pool, arguments.transfer, progress));
    ROWAN_RETURN_IF_ERROR(runtime.Run(ImportTree(runtime, *client, *pool, arguments.transfer, progress)));
    return client->reader().floor();
  };
  const Result<Version> version = run_copy();
  progress_task.Cancel();
  // A session that cannot be closed expires, and its pin with it.
  std::ignore = runtime.Run(client->Close());
  ROWAN_RETURN_IF_ERROR(version);

  const Duration elapsed_time = runtime.Now() - start_time;
  Json result{{"volume", reference.volume_name},
              {"version", version->value()},
              {"directory_count", progress.directory_count},
              {"copied_file_count", progress.copied_file_count},
              {"unchanged_file_count", progress.unchanged_file_count},
              {"removed_entry_count", progress.removed_entry_count},
              {"copied_bytes", progress.copied_bytes},
              {"seconds", ConvertToSeconds(elapsed_time)}};
  std::string text = fmt::format("{} {}.", is_import ? "Imported" : "Exported", FormatProgress(progress, elapsed_time));
  if (copy.is_dry_run) {
    result["changes"] = std::move(changes);
    text = fmt::format("Nothing was changed. Files to copy: {} ({}); unchanged: {}; entries to remove: {}.",
                       progress.copied_file_count, FormatSize(progress.copied_bytes), progress.unchanged_file_count,
                       progress.removed_entry_count);
  }
  if (!is_import) result["unfinished_files"] = progress.unfinished_files;
  for (const std::string& description : progress.unfinished_files) {
    text += "\nUnfinished in this version: " + description;
  }
  PrintResult(options, result, text);
  return {};
}

Status RunImport(const GlobalOptions& options, const ImportArguments& arguments) {
  return RunTransfer(options, arguments, /*is_import=*/true);
}

Status RunExport(const GlobalOptions& options, const ExportArguments& arguments) {
  return RunTransfer(options, arguments, /*is_import=*/false);
}

}  // namespace

void AddTransferCommands(Command& root) {
  root.AddCommand("import", "Copy local files into a volume; run it again to resume", RunImport);
  root.AddCommand("export", "Copy one version of a volume to local files; run it again to resume", RunExport);
}

}  // namespace rowan

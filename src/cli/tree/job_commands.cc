// `rowan tree remove` and `rowan tree copy`.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/tree/tree_directory.h"
#include "client/jobs/mount_table.h"
#include "client/read/granted_paths.h"
#include "fuse/immutable/snapshot_file_system.h"
#include "runtime/process_status.h"

namespace rowan {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 20ms;

std::atomic<bool> is_interrupted = false;

struct RemoveArguments {
  TreePath path;
  bool is_confirmed = false;

  void Declare(Command& command) {
    command.AddParameter("PATH", path, "VOLUME:PATH, or a directory in a live mount");
    command.AddFlag("--yes", is_confirmed, "Do not ask for confirmation");
  }
};

struct CopyArguments {
  TreePath source;
  TreePath destination;

  void Declare(Command& command) {
    command.AddParameter("SOURCE", source, "VOLUME[@SNAPSHOT]:PATH, or a path in a live mount, also below .snapshots");
    command.AddParameter("DESTINATION", destination, "The new name in the same volume, which must not exist");
  }
};

// A name in an open directory.
struct TreeEntry {
  std::unique_ptr<TreeDirectory> directory;
  std::string name;
};

Result<TreeEntry> OpenEntry(const GlobalOptions& options, TreePath path) {
  while (path.path.size() > 1 && path.path.ends_with('/')) path.path.pop_back();
  const fs::path full_path = path.path;
  const std::string name = full_path.filename();
  if (name.empty() || name == "." || name == "..") {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} does not end with the name of an entry", path.text);
  }
  if (name.size() > kMaxNameBytes) {
    return MakeError(ErrorCode::kNameTooLong, "the name has {} bytes, but the limit is {}", name.size(), kMaxNameBytes);
  }
  path.path = full_path.has_parent_path() ? full_path.parent_path().string() : path.volume ? "/" : ".";
  ROWAN_ASSIGN_OR_RETURN(auto directory, TreeDirectory::Open(options, path, TreeAccess::kWrite));
  return TreeEntry{std::move(directory), name};
}

Result<TreeDirectoryId> IdentifyDirectory(const GlobalOptions& options, const TreePath& path) {
  ROWAN_ASSIGN_OR_RETURN(const auto directory, TreeDirectory::Open(options, path, TreeAccess::kRead));
  return directory->Call(IdentifyCall());
}

// A path below `.snapshots` is in no live directory, so the source is named from the last one above it. Empty if
// `directory` is in no snapshot.
std::optional<CopySource> LocateSnapshotSource(const GlobalOptions& options, const TreeDirectory& directory) {
  // The kernel's path may be outdated, but not its names from `.snapshots` on, which never change.
  fs::path names = ReadLink(directory.GetLocalPath());
  fs::path ancestor = directory.GetLocalPath();
  CopySource source;
  for (; names.has_filename(); names = names.parent_path()) {
    ancestor /= "..";
    if (names.filename() == kSnapshotListName && !source.snapshot_name.empty()) {
      if (Result<TreeDirectoryId> base = IdentifyDirectory(options, {.path = ancestor}); base.ok()) {
        source.base = *std::move(base);
        return source;
      }
    }
    source.path = fs::path(std::exchange(source.snapshot_name, names.filename())) / source.path;
  }
  return std::nullopt;
}

Result<CopySource> LocateMountedSource(const GlobalOptions& options, const fs::path& path) {
  std::error_code error;
  const bool is_directory = fs::is_directory(fs::symlink_status(path, error));
  if (error) return MakeSystemError(error.value(), "cannot find the source");
  const std::string name = is_directory ? "" : path.filename();
  const fs::path base_path = is_directory ? path : path.has_parent_path() ? path.parent_path() : ".";
  ROWAN_ASSIGN_OR_RETURN(const auto base, TreeDirectory::Open(options, {.path = base_path}, TreeAccess::kRead));
  const Result<TreeDirectoryId> identity = base->Call(IdentifyCall());
  std::optional<CopySource> source = identity.ok() ? CopySource{*identity} : LocateSnapshotSource(options, *base);
  if (!source) return identity.status();
  // The destination's mount checks only its own mount points.
  ROWAN_RETURN_IF_ERROR(base->CheckForMountPoints(name));
  source->path = fs::path(source->path) / name;
  return *std::move(source);
}

// `directory`, and the directories of the same file system that `..` leads to from it.
std::vector<fs::path> ListAncestors(const TreeDirectory& directory) {
  std::vector<fs::path> ancestors;
  const std::optional<dev_t> device = FindDeviceNumber(directory.GetLocalPath());
  fs::path ancestor = directory.GetLocalPath();
  for (fs::path names = ReadLink(ancestor); FindDeviceNumber(ancestor) == device; names = names.parent_path()) {
    ancestors.push_back(ancestor);
    if (!names.has_filename()) break;
    ancestor /= "..";
  }
  return ancestors;
}

// Finds `source`, which is relative to a volume's root, below that root's path `root`. As on the shard, the path
// follows no symlink, and has no "..". It crosses no mount point.
Result<CopySource> LocateBelowRoot(const GlobalOptions& options, const fs::path& root, const CopySource& source) {
  std::vector<std::string> names = SplitPath(
      source.snapshot_name.empty() ? source.path
                                   : fmt::format("{}/{}/{}", kSnapshotListName, source.snapshot_name, source.path));
  if (names.empty()) names.emplace_back(".");
  FileDescriptor directory;
  FileDescriptor entry = OpenPath(root);
  const std::string mount_id = ReadMountId(entry.get());
  for (const std::string& name : names) {
    if (name == "..") return MakeError(ErrorCode::kInvalidArgument, "the source's path has the name {:?}", name);
    directory = std::move(entry);
    entry = FileDescriptor(openat(directory.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!entry.is_valid()) return MakeSystemError(errno, fmt::format("cannot find {:?} of the source's path", name));
    if (ReadMountId(entry.get()) != mount_id) return MakeError(ErrorCode::kBusy, "{:?} is a mount point", name);
  }
  ROWAN_ASSIGN_OR_RETURN(CopySource found,
                         LocateMountedSource(options, fs::path(FormatDescriptorPath(directory.get())) / names.back()));
  if (found.snapshot_name == source.snapshot_name) return found;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} is ambiguous in this mount; name both paths as VOLUME:PATH",
                   kSnapshotListName);
}

// For a destination in a mount, VOLUME:PATH stands for that path from the volume's root in the same mount.
Result<CopySource> LocateSource(const GlobalOptions& options, const TreePath& path, TreeDirectory& destination) {
  if (!path.volume) return LocateMountedSource(options, path.path);
  const CopySource source{{.volume_name = path.volume->volume_name}, path.volume->snapshot_name, path.path};
  ROWAN_ASSIGN_OR_RETURN(const TreeDirectoryId identity, destination.Call(IdentifyCall()));
  // Without a token, the destination is no mount, or one of 0.5.
  if (identity.token == 0) return source;
  if (GetBranchTag(identity.inode)) {
    return MakeError(ErrorCode::kNotSupported, "a tree cannot be copied in a transaction; use cp");
  }
  if (identity.volume_name != source.base.volume_name) {
    return MakeError(ErrorCode::kInvalidArgument, "volume {:?} is not volume {:?}, and only one volume can share data",
                     source.base.volume_name, identity.volume_name);
  }
  for (const fs::path& root : ListAncestors(destination)) {
    if (struct stat status{}; stat(root.c_str(), &status) != 0 || status.st_ino != identity.root_node) continue;
    return LocateBelowRoot(options, root, source);
  }
  return MakeError(ErrorCode::kNotFound,
                   "the destination's mount does not show the root of volume {:?}; name both paths in that mount, or "
                   "both as VOLUME:PATH",
                   identity.volume_name);
}

// The token of the highest of ListAncestors that the caller can open, or 0.
uint64_t FindTopToken(const GlobalOptions& options, const TreeDirectory& directory) {
  const std::vector<fs::path> ancestors = ListAncestors(directory);
  for (auto ancestor = ancestors.rbegin(); ancestor != ancestors.rend(); ++ancestor) {
    if (const Result<TreeDirectoryId> identity = IdentifyDirectory(options, {.path = *ancestor}); identity.ok()) {
      return identity->token;
    }
  }
  return 0;
}

// After the first SIGINT or SIGTERM it cancels the job, and still learns its outcome.
template <typename BeginCall>
Result<TreeJobStatus> RunJob(TreeDirectory& directory, BeginCall begin) {
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
  ROWAN_ASSIGN_OR_RETURN(const TreeJobId id, directory.Call(std::move(begin)));
  ProgressLine progress;
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    std::this_thread::sleep_for(interval);
    if (is_interrupted.exchange(false)) std::ignore = directory.Call(CancelJobCall{id});
    Result<TreeJobStatus> status = directory.Call(GetJobCall{id});
    if (!status.ok() && is_interrupted) continue;
    if (!status.ok()) {
      return MakeError(ErrorCode::kOutcomeUnknown,
                       "the servers will finish it or change nothing, but cannot be asked: {}", status.status());
    }
    if (!status->outcome.ok()) return MakeError(status->outcome.code, "{}; nothing changed", status->outcome);
    if (status->has_ended) return status;
    if (status->inode_count > 0) progress.Update(fmt::format("{} files and directories", status->inode_count));
  }
}

// A mount accepts a source that was opened in it. One from another mount of the volume must be below a directory that
// the caller can open from the destination.
Result<TreeJobStatus> RunCopyJob(const GlobalOptions& options, const TreeEntry& entry, const CopySource& source) {
  Result<TreeJobStatus> status = RunJob(*entry.directory, CopyCall{source, entry.name, source.base.token});
  if (status.code() != ErrorCode::kStale || entry.directory->GetLocalPath().empty()) return status;
  return RunJob(*entry.directory, CopyCall{source, entry.name, FindTopToken(options, *entry.directory)});
}

Status RemoveTreeAtPath(const GlobalOptions& options, const RemoveArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const TreeEntry entry, OpenEntry(options, arguments.path));
  // The mount repeats this check, but only after the question.
  ROWAN_RETURN_IF_ERROR(entry.directory->CheckForMountPoints(entry.name));
  ROWAN_ASSIGN_OR_RETURN(const auto root, TreeDirectory::Open(options, arguments.path, TreeAccess::kRead));
  ROWAN_ASSIGN_OR_RETURN(const TreeDirectoryId identity, root->Call(IdentifyCall()));
  ROWAN_ASSIGN_OR_RETURN(const DirectoryUsagePage page, root->Call(GetUsageCall()));
  const DirectoryUsage& usage = page.total;
  const std::string content = fmt::format(
      "{:?} of volume {:?}, with {}{} files and {} subdirectories ({})", arguments.path.text, identity.volume_name,
      page.is_counting ? "at least " : "", usage.file_count, usage.directory_count, FormatSize(usage.allocated_bytes));
  // Unlike a deleted volume or snapshot, it cannot be restored by a command.
  if (!arguments.is_confirmed && isatty(STDIN_FILENO) == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "without a terminal, pass --yes to remove {}", content);
  }
  ROWAN_RETURN_IF_ERROR(
      ConfirmAction(fmt::format("Remove {}? Only a snapshot can bring them back.", content), arguments.is_confirmed));
  ROWAN_RETURN_IF_ERROR(RunJob(*entry.directory, RemoveCall{entry.name, identity}));
  PrintResult(options,
              {{"path", arguments.path.text},
               {"files", usage.file_count},
               {"directories", usage.directory_count},
               {"bytes", usage.allocated_bytes}},
              fmt::format("Removed {}. The space returns in the background.", content));
  return {};
}

Status CopyTreeToPath(const GlobalOptions& options, const CopyArguments& arguments) {
  if (arguments.source.path.size() > PATH_MAX) {
    return MakeError(ErrorCode::kNameTooLong, "SOURCE has more than {} bytes", PATH_MAX);
  }
  ROWAN_ASSIGN_OR_RETURN(const TreeEntry entry, OpenEntry(options, arguments.destination));
  ROWAN_ASSIGN_OR_RETURN(const CopySource source, LocateSource(options, arguments.source, *entry.directory));
  ROWAN_ASSIGN_OR_RETURN(const TreeJobStatus status, RunCopyJob(options, entry, source));
  std::string text = fmt::format("Copied {} files and directories to {:?}. They share {} with the source.",
                                 status.inode_count, arguments.destination.text, FormatSize(status.byte_count));
  if (status.unfinished_file_count > 0) {
    text += fmt::format(
        "\n{} files were still being written, so their copies are unfinished; see `rowan volume unfinished`.",
        status.unfinished_file_count);
  }
  PrintResult(options,
              {{"source", arguments.source.text},
               {"destination", arguments.destination.text},
               {"inodes", status.inode_count},
               {"bytes", status.byte_count},
               {"unfinished_files", status.unfinished_file_count}},
              text);
  return {};
}

Status RunRemove(const GlobalOptions& options, const RemoveArguments& arguments) {
  const Status status = RemoveTreeAtPath(options, arguments);
  return status.ok() ? status : MakeError(status.code, "cannot remove {:?}: {}", arguments.path.text, status);
}

Status RunCopy(const GlobalOptions& options, const CopyArguments& arguments) {
  const Status status = CopyTreeToPath(options, arguments);
  if (status.ok()) return status;
  return MakeError(status.code, "cannot copy {:?} to {:?}: {}", arguments.source.text, arguments.destination.text,
                   status);
}

}  // namespace

void AddTreeJobCommands(Command& root) {
  Command& group = AddTreeGroup(root);
  group.AddCommand("remove", "Remove a directory and everything below it, in one commit", RunRemove);
  group.AddCommand("copy", "Copy a directory or file, also from a snapshot, without copying its data", RunCopy);
}

}  // namespace rowan

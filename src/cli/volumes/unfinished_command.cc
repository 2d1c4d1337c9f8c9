#include <absl/strings/str_split.h>

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "admin/delegable_client.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "cli/common/volume_reference.h"
#include "client/volume_client.h"
#include "cluster/topology_change.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

constexpr size_t kMaxSearchedEntryCount = 1'000'000;

struct UnfinishedArguments {
  VolumeReference reference;
  std::vector<std::string> accepted_paths;

  void Declare(Command& command) {
    command.AddParameter("NAME", reference, "The volume, or VOLUME@SNAPSHOT");
    command.AddParameter("--accept PATH", accepted_paths, "Let releases contain this file or import as it is");
  }
};

std::string_view GetCauseName(UnfinishedCause cause) {
  switch (cause) {
    case UnfinishedCause::kOpen:
      return "open";
    case UnfinishedCause::kSessionEnded:
      return "session-ended";
    case UnfinishedCause::kWriteFailed:
      return "write-failed";
    case UnfinishedCause::kWriterKilled:
      return "writer-killed";
    case UnfinishedCause::kWriteBackFailed:
      return "write-back-failed";
  }
  return "unknown";
}

// Replaces each value of `paths` with a path of its inode, if a bounded search of the tree finds one.
Task<> SearchLinks(ViewReader& reader, std::map<InodeId, std::string>& paths) {
  std::deque<std::pair<InodeId, std::string>> directories{{kRootInode, ""}};
  size_t missing_count = paths.size();
  for (size_t entry_count = 0; !directories.empty(); directories.pop_front()) {
    for (ReadDirectoryQuery query{directories.front().first};;) {
      if (missing_count == 0 || entry_count > kMaxSearchedEntryCount) co_return;
      const Result<DirectoryPage> page = co_await reader.RunQuery(query);
      if (!page.ok()) break;
      for (const DirectoryEntry& entry : page->entries) {
        const std::string path = directories.front().second + "/" + entry.name;
        if (S_ISDIR(entry.attributes.mode)) directories.emplace_back(entry.attributes.inode, path);
        const auto found = paths.find(entry.attributes.inode);
        if (found == paths.end() || found->second.starts_with('/')) continue;
        found->second = path;
        --missing_count;
      }
      entry_count += page->entries.size();
      if (page->is_last || page->entries.empty()) break;
      query.after_cookie = page->entries.back().cookie;
    }
  }
}

// A mark has the newest link of its file, which may have been removed, or replaced with another file.
Task<> CorrectPaths(ViewReader& reader, std::vector<UnfinishedFile>& files) {
  std::map<InodeId, std::string> paths;
  for (const UnfinishedFile& file : files) {
    if (!file.inode) continue;
    const Result<Attributes> found = co_await reader.ResolvePath(file.path);
    const bool is_stale = found.ok() ? found->inode != file.inode : found.code() == ErrorCode::kNotFound;
    if (is_stale || !file.path.starts_with('/')) paths[file.inode] = fmt::format("inode:{}", file.inode.value());
  }
  co_await SearchLinks(reader, paths);
  for (UnfinishedFile& file : files) {
    if (const auto found = paths.find(file.inode); found != paths.end()) file.path = found->second;
  }
}

Task<Result<std::vector<UnfinishedFile>>> ListAllUnfinished(ViewReader& reader) {
  std::vector<UnfinishedFile> files;
  ListUnfinishedQuery query;
  do {
    ROWAN_CO_ASSIGN_OR_RETURN(UnfinishedPage page, co_await reader.RunQuery(query));
    std::ranges::move(page.files, std::back_inserter(files));
    query.cursor = std::move(page.next_cursor);
  } while (!query.cursor.empty());
  co_await CorrectPaths(reader, files);
  co_return files;
}

// The files and imports among `files` that `path` names. It may be any link of a file, or "inode:NUMBER".
Result<std::vector<UnfinishedFile>> SelectByPath(AdminClient& admin, ViewReader& reader,
                                                 std::vector<UnfinishedFile> files, const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  const std::string absolute_path = fmt::format("/{}", fmt::join(names, "/"));
  const Result<Attributes> found = admin.runtime().Run(reader.ResolvePath(absolute_path));
  std::erase_if(files, [&](const UnfinishedFile& file) {
    if (!file.inode) return file.path != (file.IsPlaceholder() ? path : absolute_path);
    return found.ok() ? file.inode != found->inode : path != fmt::format("inode:{}", file.inode.value());
  });
  if (!files.empty()) return files;
  if (found.ok()) return MakeError(ErrorCode::kNotFound, "{:?} is not unfinished", path);
  return MakeError(found.code(), "{}; PATH is relative to the volume's root", found.status());
}

// Accepts nothing unless every path is unfinished.
Status AcceptPaths(AdminClient& admin, const VolumeInfo& volume, ViewReader& reader,
                   const std::vector<std::string>& paths) {
  ROWAN_ASSIGN_OR_RETURN(const auto files, admin.runtime().Run(ListAllUnfinished(reader)));
  std::vector<UnfinishedFile> accepted_files;
  for (const std::string& path : paths) {
    ROWAN_ASSIGN_OR_RETURN(auto selected_files, SelectByPath(admin, reader, files, path));
    std::ranges::move(selected_files, std::back_inserter(accepted_files));
  }
  for (const UnfinishedFile& file : accepted_files) {
    const auto result = admin.CallVolume(
        AcceptUnfinishedRequest{volume.group, volume.id, file.inode, file.path, admin.CreateRequestId()});
    // The first request for a file removes all of its marks.
    if (result.code() != ErrorCode::kNotFound) ROWAN_RETURN_IF_ERROR(result);
  }
  return {};
}

Status RunUnfinished(const GlobalOptions& options, const UnfinishedArguments& arguments) {
  const VolumeReference& reference = arguments.reference;
  if (!reference.snapshot_name.empty() && !arguments.accepted_paths.empty()) {
    return MakeError(ErrorCode::kReadOnly, "snapshot {} cannot change; publish it with --allow-unfinished",
                     reference.ToString());
  }
  ROWAN_ASSIGN_OR_RETURN(const auto admin,
                         arguments.accepted_paths.empty() ? OpenDelegableClient(options) : AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const VolumeInfo volume, admin->FindVolume(reference.volume_name));
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin->GetGatewayPool());
  View view{volume.id};
  if (!reference.snapshot_name.empty()) {
    ROWAN_ASSIGN_OR_RETURN(view.snapshot, admin->runtime().Run(FindSnapshot(*pool, volume, reference.snapshot_name)));
  }
  ViewReader reader(*pool, view);
  if (!arguments.accepted_paths.empty()) {
    ROWAN_RETURN_IF_ERROR(AcceptPaths(*admin, volume, reader, arguments.accepted_paths));
  }
  ROWAN_ASSIGN_OR_RETURN(const auto files, admin->runtime().Run(ListAllUnfinished(reader)));
  Json json = Json::array();
  Table table{{"PATH", "KIND", "HOST", "CAUSE"}};
  for (const UnfinishedFile& file : files) {
    const std::string kind = file.inode ? "file" : "import";
    const std::string cause(GetCauseName(file.cause));
    json.push_back({{"path", file.path}, {"kind", kind}, {"host", file.host_name}, {"cause", cause}});
    table.push_back({fmt::format("{:?}", file.path), kind, fmt::format("{:?}", file.host_name), cause});
  }
  PrintResult(options, json,
              files.empty() ? fmt::format("{} has no unfinished files.", reference.ToString()) : FormatTable(table));
  return {};
}

}  // namespace

void AddUnfinishedCommand(Command& root) {
  root.AddGroup("volume", "Manage volumes")
      .AddCommand("unfinished", "List or accept the files that would block a publish", RunUnfinished);
}

}  // namespace rowan

#include "node/directory_identity.h"

#include <algorithm>

#include "runtime/record_file.h"

namespace rowan {
namespace {

Status CheckIdentity(const DirectoryIdentity& actual, const DirectoryIdentity& expected) {
  if (actual.format_version != expected.format_version) {
    return MakeError(ErrorCode::kNotSupported,
                     "the data directory has format version {}; this build supports version {}", actual.format_version,
                     expected.format_version);
  }
  if (actual.cluster_id != expected.cluster_id) {
    return MakeError(ErrorCode::kInvalidArgument, "the data directory belongs to cluster {:016x}, not to {:016x}",
                     actual.cluster_id, expected.cluster_id);
  }
  if (actual.node_id != expected.node_id) {
    return MakeError(ErrorCode::kInvalidArgument, "the data directory belongs to node id {}, not to node id {}",
                     actual.node_id, expected.node_id);
  }
  return {};
}

// Every role writes its disk id directly after the identity.
Task<Status> CheckIsUnused(Disk& disk) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, co_await disk.ListDirectory(""));
  if (std::ranges::count(names, "disk_id") == 0) co_return {};
  co_return MakeError(ErrorCode::kCorrupt,
                      "the data directory has no intact identity record ({} or {}), so it may be another node's; "
                      "start the node with an empty data directory",
                      kDirectoryIdentityPaths[0], kDirectoryIdentityPaths[1]);
}

}  // namespace

Task<Status> ClaimDataDirectory(Disk& disk, ClusterId cluster_id, NodeId node_id) {
  const DirectoryIdentity expected{.cluster_id = cluster_id, .node_id = node_id};
  std::vector<const char*> missing_paths;
  for (const char* path : kDirectoryIdentityPaths) {
    const Result<DirectoryIdentity> actual = co_await LoadRecord<DirectoryIdentity>(disk, path);
    if (actual.code() == ErrorCode::kCorrupt || actual.code() == ErrorCode::kNotFound) {
      missing_paths.push_back(path);
    } else {
      ROWAN_CO_RETURN_IF_ERROR(actual.ok() ? CheckIdentity(*actual, expected) : actual.status());
    }
  }
  if (missing_paths.size() == kDirectoryIdentityPaths.size()) ROWAN_CO_RETURN_IF_ERROR(co_await CheckIsUnused(disk));
  for (const char* path : missing_paths) ROWAN_CO_RETURN_IF_ERROR(co_await SaveRecord(disk, path, expected));
  co_return {};
}

}  // namespace rowan

#include "node/directory_identity.h"

#include <algorithm>

#include "base/log.h"
#include "runtime/record_file.h"

namespace rowan {
namespace {

Status CheckIdentity(const DirectoryIdentity& actual, const DirectoryIdentity& expected) {
  if (actual.format_version > kLatestFeatureVersion.value()) {
    return MakeError(ErrorCode::kNotSupported, "the data directory has format version {}; this build supports up to {}",
                     actual.format_version, kLatestFeatureVersion);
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

Task<Status> ClaimDataDirectory(Disk& disk, ClusterId cluster_id, NodeId node_id, FeatureVersion feature_version) {
  DirectoryIdentity expected{static_cast<uint32_t>(feature_version.value()), cluster_id, node_id};
  // Zero for a copy that is missing or damaged.
  std::array<uint32_t, kDirectoryIdentityPaths.size()> format_versions{};
  for (size_t index = 0; index < format_versions.size(); ++index) {
    const auto actual = co_await LoadRecord<DirectoryIdentity>(disk, kDirectoryIdentityPaths[index]);
    if (actual.code() == ErrorCode::kCorrupt || actual.code() == ErrorCode::kNotFound) continue;
    ROWAN_CO_RETURN_IF_ERROR(actual.ok() ? CheckIdentity(*actual, expected) : actual.status());
    format_versions[index] = actual->format_version;
  }
  const uint32_t previous_version = std::ranges::max(format_versions);
  if (previous_version == 0) ROWAN_CO_RETURN_IF_ERROR(co_await CheckIsUnused(disk));
  expected.format_version = std::max(expected.format_version, previous_version);
  for (size_t index = 0; index < format_versions.size(); ++index) {
    if (format_versions[index] == expected.format_version) continue;
    ROWAN_CO_RETURN_IF_ERROR(co_await SaveRecord(disk, kDirectoryIdentityPaths[index], expected));
  }
  if (previous_version != 0 && previous_version < expected.format_version) {
    LogInfo("the data directory now has format version {}", expected.format_version);
  }
  co_return {};
}

}  // namespace rowan

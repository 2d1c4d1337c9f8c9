#include "node/directory_identity.h"

#include "base/log.h"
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

}  // namespace

Task<Status> ClaimDataDirectory(Disk& disk, ClusterId cluster_id, NodeId node_id) {
  const DirectoryIdentity expected{.cluster_id = cluster_id, .node_id = node_id};
  const Result<DirectoryIdentity> actual = co_await LoadRecord<DirectoryIdentity>(disk, kDirectoryIdentityPath);
  if (actual.ok()) co_return CheckIdentity(*actual, expected);
  if (actual.code() == ErrorCode::kCorrupt) {
    // The record only detects misconfiguration, so its loss must not keep an otherwise intact replica offline.
    LogWarning("rewriting the data directory's identity record: {}", actual.status());
  } else if (actual.code() != ErrorCode::kNotFound) {
    co_return actual.status();
  }
  co_return co_await SaveRecord(disk, kDirectoryIdentityPath, expected);
}

}  // namespace rowan

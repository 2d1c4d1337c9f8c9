// What `rowan tree` asks of one directory. For a path in a mount, the mount executes the call for the user whom the
// kernel names, so the command needs no configuration. For VOLUME:PATH, the command executes it itself.
//
// To add a call: append it to TreeCall and its reply to TreeReply, and overload Execute in tree_calls.cc.
#pragma once

#include <variant>

#include "client/volume_client.h"

namespace rowan {

// With VOLUME:PATH it is root, whom only the certificate's grant limits, as in an import.
struct TreeCaller {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  std::vector<uint32_t> supplementary_group_ids;
  bool is_squashed = false;  // The user is root on a host whose root is squashed, and the ids are nobody's.
  // Set in a mount: a directory that the caller has opened. The source of a copy must be at or below it.
  InodeId search_root;
};

struct GetUsageCall {
  static constexpr bool kChangesVolume = false;
  using Reply = DirectoryUsagePage;

  InodeId first_child;
  bool lists_children = false;
};

// Returns once the writes that hosts had buffered are saved.
struct SetQuotaCall {
  static constexpr bool kChangesVolume = true;
  using Reply = Empty;

  uint64_t quota_bytes = 0;  // 0 removes the quota.
};

struct TreeDirectoryId {
  VolumeId volume;
  InodeId inode;
  std::string volume_name;

  static constexpr size_t kBaseFieldCount = 3;
  uint64_t token = 0;      // From a mount: proves to one CopyCall that the caller has opened this directory.
  uint64_t root_node = 0;  // From a mount that has the volume's root: its st_ino.
};

struct IdentifyCall {
  static constexpr bool kChangesVolume = false;
  using Reply = TreeDirectoryId;

  static constexpr size_t kBaseFieldCount = 0;
  std::optional<uint32_t> descriptor;  // In a mount: that of the ioctl.
};

// These two begin a tree job (rpc/schema/tree_job.h) that removes or adds `name`. The caller can forge an identity, so
// the shard checks every permission.
struct RemoveCall {
  static constexpr bool kChangesVolume = true;
  using Reply = TreeJobId;

  std::string name;
  TreeDirectoryId root;

  static constexpr size_t kBaseFieldCount = 2;
  std::optional<uint32_t> descriptor;  // In a mount: that of the ioctl.
};

struct CopySource {
  TreeDirectoryId base;       // A live directory. With only `volume_name`, it is the root of that volume.
  std::string snapshot_name;  // Empty for the live volume.
  std::string path;           // From `base`, in that snapshot.
};

struct CopyCall {
  static constexpr bool kChangesVolume = true;
  using Reply = TreeJobId;

  CopySource source;
  std::string name;

  static constexpr size_t kBaseFieldCount = 2;
  uint64_t search_root_token = 0;  // In a mount: the token of `source.base`, or of a directory above it.
};

struct GetJobCall {
  static constexpr bool kChangesVolume = false;
  using Reply = TreeJobStatus;

  TreeJobId id;
};

struct CancelJobCall {
  static constexpr bool kChangesVolume = true;
  using Reply = Empty;

  TreeJobId id;
};

using TreeCall =
    std::variant<GetUsageCall, SetQuotaCall, IdentifyCall, RemoveCall, CopyCall, GetJobCall, CancelJobCall>;
using TreeReply = std::variant<Empty, DirectoryUsagePage, TreeDirectoryId, TreeJobId, TreeJobStatus>;

inline bool ChangesVolume(const TreeCall& call) {
  return std::visit([]<typename Call>(const Call&) { return Call::kChangesVolume; }, call);
}

// The kernel has checked that `caller` may read `directory`. An encoded reply has at most kMaxTreeReplyBytes.
Task<Result<TreeReply>> ExecuteTreeCall(VolumeClient& client, TreeCaller caller, InodeId directory, TreeCall call);

inline constexpr size_t kMaxTreeReplyBytes = 15'000;

}  // namespace rowan

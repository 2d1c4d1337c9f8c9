// A directory that a `rowan tree` command names: by VOLUME[@SNAPSHOT]:PATH, or by a path in a live mount.
#pragma once

#include <memory>

#include "cli/common/command.h"
#include "cli/common/volume_reference.h"
#include "client/tree/tree_calls.h"

namespace rowan {

// The argument PATH.
struct TreePath {
  std::string text;
  // Absent for a local path, which has no colon, or a slash before its first colon.
  std::optional<VolumeReference> volume;
  std::string path;
};

Status ParseValue(std::string_view text, TreePath& path);

enum class TreeAccess : uint8_t { kRead, kWrite };

class TreeDirectory {
 public:
  // With VOLUME:PATH it opens a session, which ends with the last TreeDirectory that uses it.
  static Result<std::unique_ptr<TreeDirectory>> Open(const GlobalOptions& options, const TreePath& path,
                                                     TreeAccess access);
  virtual ~TreeDirectory() = default;

  // `child` is from a DirectoryUsagePage of this directory. kPermissionDenied if the caller may not read it.
  virtual Result<std::unique_ptr<TreeDirectory>> OpenChild(const DirectoryUsage& child) = 0;

  // A local path that keeps leading to this directory. Empty for VOLUME:PATH.
  virtual std::string GetLocalPath() const { return {}; }
  // kBusy if a mount point is at or below the entry `name`, or below any entry if `name` is empty.
  virtual Status CheckForMountPoints(std::string_view /*name*/) const { return {}; }

  template <typename TypedCall>
  Result<typename TypedCall::Reply> Call(TypedCall call) {
    ROWAN_ASSIGN_OR_RETURN(TreeReply reply, SendCall(std::move(call)));
    auto* typed_reply = std::get_if<typename TypedCall::Reply>(&reply);
    if (typed_reply == nullptr) return MakeError(ErrorCode::kCorrupt, "the reply has type index {}", reply.index());
    return std::move(*typed_reply);
  }

 private:
  virtual Result<TreeReply> SendCall(TreeCall call) = 0;
};

Command& AddTreeGroup(Command& root);

}  // namespace rowan

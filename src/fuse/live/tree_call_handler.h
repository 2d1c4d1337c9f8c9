// Answers kTreeIoctl. A call has only the authority of the directories that the kernel has opened for its caller: that
// of the ioctl, and for the source of a copy the one whose IdentifyCall has returned the call's token.
#pragma once

#include "base/lru_cache.h"
#include "client/tree/tree_ioctl.h"
#include "fuse/caller/caller.h"

namespace rowan {

class TreeCallHandler {
 public:
  struct Target {
    VolumeClient& client;
    InodeId mounted_directory;
    InodeId directory;
    CallerDirectory opened;
  };

  TreeCallHandler(Runtime& runtime, CallerInspector& inspector) : runtime_(runtime), inspector_(inspector) {}

  Task<Status> AnswerCall(fuse_req_t request, Target target, TreeCall call);

 private:
  struct IdentifiedDirectory {
    VolumeId volume;
    InodeId inode;
    TimePoint time;
    Result<std::vector<std::string>> submounts;
  };

  Task<Result<TreeReply>> ExecuteCall(fuse_req_t request, Target target, TreeCall call);
  Result<uint64_t> IssueToken(IdentifiedDirectory directory);
  // The directory of the token of `copy`, which is valid once. kStale if it is unknown, or of another volume. kBusy if
  // the source may have or cross a mount point.
  Result<InodeId> RedeemToken(const CopyCall& copy, VolumeId volume);

  Runtime& runtime_;
  CallerInspector& inspector_;
  LruCache<uint64_t, IdentifiedDirectory> directories_{/*capacity=*/1024};  // By token.
};

}  // namespace rowan

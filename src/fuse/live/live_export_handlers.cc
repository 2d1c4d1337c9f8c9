// The part of LiveFileSystem that serves NFS-Ganesha (fuse/device/nfs_export.h) and deploy/rowan-failover.
#include <sys/stat.h>

#include "fuse/live/live_file_system.h"

namespace rowan {

// The lookup is part of a listing that has found the name, so the answer is not stale. No other caller gets it, because
// the kernel keeps no such name without asking again.
Task<Result<Attributes>> LiveFileSystem::FindListedEntry(pid_t thread_id, LookupQuery lookup) {
  const std::optional<Attributes> listed = nfs_listings_.FindEntry(thread_id, lookup);
  if (!listed) co_return MakeError(ErrorCode::kNotFound);
  co_return nfs_listings_.ReplaceIfRemoved(thread_id, listed->inode, co_await FetchAttributes(listed->inode));
}

Task<Status> LiveFileSystem::PrepareReplyToNfsServer(Attributes& attributes) {
  const Result<uint32_t> restricted = co_await FindModeForNfsServer(attributes.inode.value(), attributes.mode);
  // The group bits of `attributes` may be the mask of an ACL that has been removed since.
  const Result<Attributes> current = co_await FetchAttributes(attributes.inode);
  uint32_t mode = attributes.mode & ~uint32_t{S_IRWXG | S_IRWXO};
  // An inode that has been removed meanwhile may be part of a listing, which must not fail.
  if (current.code() != ErrorCode::kStale) {
    ROWAN_CO_RETURN_IF_ERROR(restricted);
    ROWAN_CO_RETURN_IF_ERROR(current);
    mode |= *restricted & current->mode;
  }
  if (mode == attributes.mode) co_return Status{};
  // The kernel gives an overtaken reply to its caller, but keeps its own copy for the checks of other callers.
  if (S_ISREG(attributes.mode)) co_await page_cache_.PreparePartialReply(attributes);
  connection().InvalidateAttributes(nodes_.GetNode(attributes.inode));
  attributes.mode = mode;
  co_return Status{};
}

// It commits nothing, which a revert would delay. The session's renewals find its expiry, and reclaim or lose its
// locks.
Task<Status> LiveFileSystem::AnswerFailoverProbe(fuse_req_t request, InodeId lock_file, size_t capacity) {
  failover_record_.Store(true);
  co_await client_.StopBuffering();
  if (client_.HasLostLocks(lock_file)) {
    co_return MakeError(ErrorCode::kIoError, "another exporter has locked inode {} since this session expired",
                        lock_file);
  }
  co_return ReplyXattr(request, "", capacity);
}

}  // namespace rowan

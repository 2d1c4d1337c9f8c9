// The part of LiveFileSystem that resolves the file handles of NFS servers and open_by_handle_at, whose inodes the
// kernel need not have. The kernel compares the generation (journal/file-handles.md).
#include "fuse/live/live_file_system.h"

namespace rowan {

Task<Status> LiveFileSystem::LookUpHandle(fuse_req_t request, InodeId inode, std::string name) {
  kernel_cache_.RecordRequest(request);
  ROWAN_CO_RETURN_IF_ERROR(CheckPidNamespace(request));
  if (name == "..") {
    ROWAN_CO_ASSIGN_OR_RETURN(const Attributes parent, co_await client_.reader().RunQuery(LookupQuery{inode, name}));
    // The volume's root is its own parent. A walk gets there only from outside the mounted directory.
    if (std::exchange(inode, parent.inode) == parent.inode) co_return MakeError(ErrorCode::kStale);
  }
  ROWAN_CO_ASSIGN_OR_RETURN(const Attributes found, nfs_listings_.ReplaceIfRemoved(
                                                        fuse_req_ctx(request)->pid, inode,
                                                        co_await client_.reader().RunQuery(GetAttributesQuery{inode})));
  if (found.link_count == 0) co_return MakeError(ErrorCode::kStale);
  co_await kernel_permissions_.PrepareReply(found, open_files_.contains(inode));
  co_return co_await ReplyWithFoundInode(request, found);
}

}  // namespace rowan

// What a mount can ask of the kernel, besides replying to it. This and CallerInspector are all that the handlers know
// of their machine, so they also run in the simulator. A handler's `current_task_context` is its request's id.
#pragma once

#include "fuse/caller/caller_inspector.h"
#include "fuse/device/inode_probe.h"
#include "fuse/device/kernel_features.h"

namespace rowan {

struct WatchedReply {
  pid_t thread_id = 0;      // Of the request.
  bool is_written = false;  // Whether the kernel has the reply.
};

class Kernel {
 public:
  virtual ~Kernel() = default;

  virtual Runtime& runtime() const = 0;
  virtual CallerInspector& inspector() = 0;
  // Valid after INIT.
  virtual const KernelFeatures& kernel_features() const = 0;
  // Makes the reply to the current request immediate, and reports it in the result.
  virtual std::shared_ptr<const WatchedReply> WatchCurrentReply() = 0;

  // Also drops the ACLs. It waits for no request.
  virtual void InvalidateAttributes(uint64_t node) = 0;
  // It waits for kernel locks that a request may hold, and first writes back the dirty pages. An empty `range` extends
  // to the end of the file.
  virtual Task<> InvalidateContent(uint64_t node, ByteRange range) = 0;
  // Returns once the pages that were dirty at the call have been written. It drops none, because a read into a mapping
  // may be filling them, and needs no inode's lock. It does nothing if the mount point cannot be opened.
  virtual Task<> WriteDirtyPages(uint64_t node) = 0;
  // Raises the kernel's file size to at least `size`. Unlike a reply with attributes, it zeroes no part of any page. It
  // does not suspend without `may_have_pages`, which says whether a page can be locked or dirty.
  virtual Task<> RaiseCachedSize(uint64_t node, uint64_t size, bool may_have_pages) = 0;
  // As RaiseCachedSize, but it keeps the last page, which may be dirty. It waits for that page's lock afterwards.
  virtual Task<> RaiseSizeWithoutDrop(uint64_t node, uint64_t size) = 0;

  // As in InodeProbe.
  virtual Task<std::string> FindInodeLink(uint64_t node, pid_t thread_id) = 0;
  virtual std::optional<InodeStatus> ReadInode(uint64_t node, const std::string& link) = 0;
  virtual Task<std::optional<InodeStatus>> RefreshInode(uint64_t node, std::string link) = 0;
  // Whether a request of `thread_id` comes from RefreshInode.
  virtual bool IsRefreshThread(pid_t thread_id) const = 0;
};

}  // namespace rowan

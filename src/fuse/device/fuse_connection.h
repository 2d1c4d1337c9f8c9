// One kernel connection. Each request is a coroutine of the event loop.
//
// A handler either replies and returns success without suspending in between, or returns an error, which the connection
// sends. A handler may be cancelled at any suspension, by a signal to its caller or by the end of the connection.
#pragma once

#include <fuse_lowlevel.h>

#include <functional>
#include <list>
#include <optional>
#include <string>

#include "fuse/caller/proc_inspector.h"
#include "fuse/device/directory_offsets.h"
#include "fuse/device/inode_probe.h"
#include "fuse/device/interrupt_policy.h"
#include "fuse/device/kernel_features.h"
#include "fuse/device/request_dispatcher.h"
#include "fuse/supervisor/mount_point.h"
#include "rpc/schema/file_types.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

class FileSystem;
class ReplyDeadline;

struct FuseOptions {
  std::string mount_point;
  std::string source_name;
  bool allows_other_users = false;
  SelinuxContexts selinux_contexts;
  bool is_read_only = false;
  // FUSE_CAP_* flags, in addition to those of every mount.
  unsigned capabilities = 0;
  unsigned page_limit = kMaxRequestPages;  // Of one request.
};

class FuseConnection {
 public:
  FuseConnection(PosixRuntime& runtime, SupervisorLink& supervisor, FuseOptions options);

  // Mounts or takes the predecessor's mount over, serves and unmounts. No handler is running afterwards. At a handover
  // it ends the process instead. `on_negotiated` is called before the first handler.
  Task<Status> Serve(FileSystem& file_system, std::function<void()> on_negotiated = [] {});

  static FuseConnection& FromRequest(fuse_req_t request) {
    return *static_cast<FuseConnection*>(fuse_req_userdata(request));
  }
  void StartHandler(fuse_req_t request, RequestKind kind, Task<Status> handler);
  // In place of a reply: passes the handler's request to its libfuse callback once more.
  void DispatchAgain(fuse_req_t request);
  // The node of each request in progress.
  std::vector<uint64_t> ListNodesOfRequests() const;

  // As in RequestDispatcher. For a handler that has not replied yet.
  std::shared_ptr<const WatchedReply> WatchCurrentReply() { return dispatcher_->WatchCurrentReply(); }
  void ReplyWithData(fuse_req_t request, BufferList data);
  // Replies to OPEN, or to CREATE if `entry` is set, with a handle that bypasses the page cache.
  void ReplyWithDirectHandle(fuse_req_t request, uint64_t handle, bool keeps_pages, const fuse_entry_param* entry);

  // These drop their timeout, which is below a second, if the reply is not written before `deadline`.
  void ReplyEntryBefore(TimePoint deadline, fuse_req_t request, const fuse_entry_param& entry);
  void ReplyAttributesBefore(TimePoint deadline, fuse_req_t request, const struct stat& attributes, Duration timeout);

  // Also drops the ACLs. It waits for no request.
  void InvalidateAttributes(fuse_ino_t node);
  // These wait for kernel locks that a request may hold, so they run on a worker thread.
  Task<> InvalidateEntry(fuse_ino_t directory, std::string name);
  // It first writes back the dirty pages. An empty `range` extends to the end of the file.
  Task<> InvalidateContent(fuse_ino_t node, ByteRange range = {});
  // Raises the kernel's file size to at least `size`. Unlike a reply with attributes, it zeroes no part of any page.
  Task<> RaiseCachedSize(fuse_ino_t node, uint64_t size);
  // The same without a worker thread, for a file of which no page can be locked or dirty.
  void RaiseCachedSizeWithoutPages(fuse_ino_t node, uint64_t size);
  // How many bytes of the page lie within the kernel's file size; 0 if it is not cached. It waits for no kernel lock.
  Task<size_t> CountCachedBytes(fuse_ino_t node, ByteRange page);
  // As ProbeInode, on a worker thread.
  Task<std::optional<InodePermissions>> RefreshInode(fuse_ino_t node);
  // Whether a request of `thread_id` comes from RefreshInode.
  bool IsRefreshThread(pid_t thread_id) const;
  // Makes the kernel look up `path`, which is relative to the mount point.
  Task<> LookUpPath(std::string path);

  PosixRuntime& runtime() const { return runtime_; }
  CallerInspector& inspector() { return inspector_; }
  FileSystem& file_system() const { return *file_system_; }
  const FuseOptions& options() const { return options_; }
  // Valid from `on_negotiated` on.
  const KernelFeatures& kernel_features() const { return dispatcher_->kernel_features(); }
  // Whether ENOSYS in reply to OPENDIR means that directories need no opening (Linux 5.1), and is not an error.
  bool can_omit_open_directory() const { return can_omit_open_directory_; }
  // As in SupervisorLink.
  bool is_resuming() const { return supervisor_.is_resuming(); }
  bool fails_inherited_requests() const { return supervisor_.fails_inherited_requests(); }
  RetainedMemory& retained_memory() const { return supervisor_.retained_memory(); }
  DirectoryOffsets& directory_offsets() { return directory_offsets_; }

 private:
  Status Mount();
  Status CreateLibraryState();
  void Unmount();
  Task<> HandOver();
  void Negotiate(fuse_conn_info& connection);
  void ArmReplyDeadline(uint32_t& timeout, TimePoint deadline);
  static ssize_t WriteReply(int descriptor, iovec* parts, int part_count, void* connection);
  Task<> RunHandler(fuse_req_t request, RequestKind kind, bool may_precede_unmount, Task<Status> handler);
  Task<> SendNotification(std::function<void(fuse_session*)> notify);

  PosixRuntime& runtime_;
  SupervisorLink& supervisor_;
  FuseOptions options_;
  ProcInspector inspector_{runtime_};
  RetainedRecord options_record_{&retained_memory(), RecordKind::kMountOptions};
  DirectoryOffsets directory_offsets_{&retained_memory()};
  FileSystem* file_system_ = nullptr;
  bool can_omit_open_directory_ = false;
  // Shared with the worker threads that send notifications.
  std::shared_ptr<fuse_session> library_;
  std::unique_ptr<RequestDispatcher> dispatcher_;  // Set while mounted.
  // Edits the payload of the next reply, for the protocol features that libfuse 3.14 cannot express.
  std::function<void(const iovec&)> patch_next_reply_;
  BufferList next_reply_data_;
  ReplyDeadline* next_reply_deadline_ = nullptr;
  // The results of the CountCachedBytes calls in progress. libfuse refers to them by address until the kernel replies.
  std::list<Future<size_t>> retrievals_;
  size_t refresh_count_ = 0;  // Of the RefreshInode calls in progress.
  TaskGroup handlers_;
};

}  // namespace rowan

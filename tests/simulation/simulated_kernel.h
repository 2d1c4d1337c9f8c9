// The FUSE messages that Linux sends for calls on names in the root directory of a live mount, and what it keeps of the
// replies. It drives the production handlers, from libfuse's decoding on. Of pages, it records only
// whether a file has any.
//
// As in Linux, a thread may be preempted before each request and after each reply, permissions are checked against the
// kernel's own copy, and a reply is discarded if that copy has been touched since the request.
#pragma once

#include <linux/fuse.h>

#include <set>

#include "fuse/live/routing_file_system.h"
#include "simulation/simulated_callers.h"

namespace rowan {

class SimulatedKernel final : public FuseConnection {
 public:
  static constexpr size_t kRequestPageCount = 256;
  using Thread = SimulatedThread;
  struct File {
    uint64_t node = 0;
    uint64_t handle = 0;
    uint32_t flags = 0;
  };

  SimulatedKernel(Runtime& runtime, RetainedMemory& memory)
      : FuseConnection(memory, {.page_limit = kRequestPageCount}), runtime_(runtime) {}
  ~SimulatedKernel() override { CancelHandlers(); }

  Task<Status> Mount(ServerPool& pool, VolumeClientOptions options, LiveMountOptions mount_options = {});

  // An empty `name` is the root directory.
  Task<Result<fuse_attr>> Stat(Thread& thread, std::string name);
  Task<Status> CheckReadAccess(Thread& thread, std::string name);
  Task<Result<File>> Open(Thread& thread, std::string name, uint32_t flags = O_RDONLY);
  // As fanotify does, without a lookup or a check.
  Task<Result<File>> OpenUnchecked(Thread& thread, uint64_t node, uint32_t flags = O_RDONLY);
  // With O_CREAT and O_EXCL, without a lookup or a check.
  Task<Result<File>> Create(Thread& thread, std::string name, uint32_t flags);
  Task<Status> Close(Thread& thread, File file);
  // A blocking `flock`. `type` is F_RDLCK, F_WRLCK or F_UNLCK.
  Task<Status> SetFlock(Thread& thread, File file, int type);
  Task<Status> Rename(Thread& thread, std::string source, std::string target);
  // A pwritev whose buffers have `buffer_bytes` each, and lie in one page each. `stall` is as in Truncate.
  Task<Status> Write(Thread& thread, File file, uint64_t offset, std::string data, size_t buffer_bytes,
                     Duration stall = {});
  // An AIO write, which does not raise a size that exceeded its end at its submission. Its request waits for `delay`.
  Task<Status> WriteAsynchronously(Thread& thread, File file, uint64_t offset, std::string data, Duration delay);
  // An ftruncate whose thread stalls for `stall` before it applies the reply, while its CPU time advances.
  Task<Status> Truncate(Thread& thread, File file, uint64_t size, Duration stall);
  // A page fault has no `call`. The kernel ignores a short reply, as it does beside another call on the file.
  Task<Result<std::string>> ReadPages(Thread& thread, File file, ByteRange range, CallKind call = CallKind::kSplice);

  uint64_t GetCachedSize(uint64_t node) const { return inodes_.at(node).attributes.size; }
  bool HasPages(uint64_t node) const { return nodes_with_pages_.contains(node); }
  // For the notifications that a worker thread sends, as on a host that lacks CPU time.
  void SetNotificationDelay(Duration delay) { notification_delay_ = delay; }
  size_t discarded_reply_count() const { return discarded_reply_count_; }
  Runtime& runtime() const override { return runtime_; }
  SimulatedCallers& inspector() override { return callers_; }

 private:
  static constexpr pid_t kRefreshThreadId = 1;
  struct Inode {
    fuse_attr attributes{};
    uint64_t version = 0;  // Of `attribute_version_`, when it was last touched.
  };

  bool is_resuming() const override { return false; }
  bool fails_inherited_requests() const override { return false; }

  void SendReply(const Request& request, std::span<const iovec> parts, BufferList data, bool is_immediate) override;
  void InvalidateAttributes(uint64_t node) override;
  Task<> InvalidateContent(uint64_t node, ByteRange range) override;
  Task<> RaiseCachedSize(uint64_t node, uint64_t size, bool may_have_pages) override;
  Task<> WriteDirtyPages(uint64_t) override { return DelayNotification(); }
  Task<> RaiseSizeWithoutDrop(uint64_t node, uint64_t size) override { return RaiseCachedSize(node, size, true); }
  Task<std::string> FindInodeLink(uint64_t, pid_t id) override { co_return callers_.Find(id) ? "link" : ""; }
  std::optional<InodeStatus> ReadInode(uint64_t node, const std::string& link) override;
  Task<std::optional<InodeStatus>> RefreshInode(uint64_t node, std::string link) override;
  bool IsRefreshThread(pid_t thread_id) const override { return thread_id == kRefreshThreadId; }

  Task<> PreemptThread() { co_await runtime_.Sleep(runtime_.GetRandomDuration(3ms)); }
  Task<> DelayNotification() { co_await runtime_.Sleep(notification_delay_ + runtime_.GetRandomDuration(3ms)); }
  Task<Result<std::string>> SendRequest(Thread& thread, uint32_t opcode, uint64_t node, std::string arguments);
  // For LOOKUP and GETATTR, whose replies end with the attributes.
  Task<Result<fuse_attr>> FetchAttributes(Thread& thread, uint32_t opcode, uint64_t node, std::string arguments);
  Task<Result<fuse_attr>> GetAttributes(Thread& thread, uint64_t node, RequestOrigin origin = {.is_known = true});
  Task<Status> CheckPermission(Thread& thread, uint64_t node, uint32_t bits);
  Task<Result<uint64_t>> LookUpName(Thread& thread, std::string name);
  // Starts `call`. It repeats the walk once after ESTALE.
  Task<Result<uint64_t>> WalkPath(Thread& thread, CallKind call, std::string name);
  Task<Result<File>> SendOpen(Thread& thread, uint64_t node, uint32_t flags);
  Task<Status> TryRename(Thread& thread, std::string source, std::string target);

  Runtime& runtime_;
  SimulatedCallers callers_{runtime_};
  Thread& refresh_thread_ = callers_.AddThread({.id = kRefreshThreadId, .is_inspectable = true});
  std::map<uint64_t, Future<Result<std::string>>> replies_;
  std::map<uint64_t, Thread*> waiting_threads_;  // By request id.
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Inode> inodes_;
  std::map<std::string, uint64_t> entries_;
  std::set<uint64_t> nodes_with_pages_;
  Duration notification_delay_{};
  uint64_t attribute_version_ = 0;
  size_t discarded_reply_count_ = 0;
  std::optional<RoutingFileSystem> file_system_;
};

}  // namespace rowan

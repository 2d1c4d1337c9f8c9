// The connection of a real mount, through /dev/fuse. Whatever may wait for a kernel lock runs on a worker thread.
#pragma once

#include "fuse/caller/proc_inspector.h"
#include "fuse/device/device_threads.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/device/superblock_holder.h"
#include "fuse/device/sync_error_file.h"
#include "fuse/supervisor/supervisor_link.h"

namespace rowan {

class DeviceConnection final : public FuseConnection, private DeviceThreads::Handler {
 public:
  DeviceConnection(PosixRuntime& runtime, SupervisorLink& supervisor, FuseOptions options)
      : FuseConnection(supervisor.retained_memory(), std::move(options)), runtime_(runtime), supervisor_(supervisor) {}
  ~DeviceConnection() override { CancelHandlers(); }

  // Refuses the takeover of a writable connection whose direct handles allow MAP_SHARED, as version 0.4 has negotiated.
  Status CheckInheritedConnection() const;
  // Mounts or takes the predecessor's mount over, serves and unmounts. No handler is running afterwards. At a handover
  // it ends the process instead. `on_ready` follows INIT and the dispatch of the inherited requests, and precedes the
  // first handler.
  Task<Status> Serve(MountedFileSystem& file_system, std::function<void()> on_ready = [] {});
  Task<> InvalidateEntry(uint64_t directory, std::string name);
  // Makes the kernel look up `path`, which is relative to the mount point.
  Task<> LookUpPath(std::string path);
  // Makes the next `syncfs` through each open file description fail. The mount must have a BackingConnection.
  Task<Status> RecordSyncError() {
    return sync_error_file_.RecordError(runtime_, options().mount_point, supervisor_.mount().device_number);
  }

  PosixRuntime& runtime() const override { return runtime_; }
  CallerInspector& inspector() override { return inspector_; }
  bool is_resuming() const override { return supervisor_.is_resuming(); }
  bool fails_inherited_requests() const override { return supervisor_.fails_inherited_requests(); }
  Task<std::shared_ptr<void>> HoldSuperblock() override { return superblock_holder_.Hold(supervisor_.mount()); }
  void InvalidateAttributes(uint64_t node) override;
  Task<> InvalidateContent(uint64_t node, ByteRange range) override;
  Task<> RaiseCachedSize(uint64_t node, uint64_t size, bool may_have_pages) override;
  Task<> WriteDirtyPages(uint64_t node) override;
  Task<> RaiseSizeWithoutDrop(uint64_t node, uint64_t size) override;
  Task<std::string> FindInodeLink(uint64_t node, pid_t thread_id) override;
  std::optional<InodeStatus> ReadInode(uint64_t node, const std::string& link) override {
    return MakeProbe(node).ReadStatus(link);
  }
  Task<std::optional<InodeStatus>> RefreshInode(uint64_t node, std::string link) override;
  bool IsRefreshThread(pid_t thread_id) const override;

 private:
  // Each occupies a worker thread, and the write-back for which it waits may need another.
  static constexpr size_t kMaxWorkerReplyCount = 8;

  bool IsNodeCached(uint64_t node) override;
  bool IsNfsServerThread(pid_t thread_id) override;
  Status Mount();
  void Unmount();
  Task<> EndAtTerminationSignal();
  Task<> EndAtHandover();
  Task<> SendNotification(std::function<void(fuse_session*)> notify);
  // False if a path walk to the mount point times out, or an earlier one that timed out is still blocked.
  Task<bool> IsMountPointResponsive();
  InodeProbe MakeProbe(uint64_t node) const { return {options().mount_point, supervisor_.mount().device_number, node}; }

  // Requests and replies: device_requests.cc.
  void StartReceiving();
  void RepeatRequest(RequestSlot& request);
  bool IsStillPending(const RequestSlot& inherited_request) const;
  bool IsForSyncErrorFile(const RequestSlot& request) const;
  bool TryAnswerConcurrently(RequestSlot& request) override;
  void HandleRequest(RequestSlot& request) override;
  void HandleDisconnection(int error_number) override;
  void SendReply(const Request& request, std::span<const iovec> parts, BufferList data, bool is_immediate) override;
  Task<> WriteReplyOnWorker(RequestSlot& request, fuse_out_header header, BufferList data);
  // Returns false if the kernel does not know `id`.
  bool WriteError(uint64_t id, int error_number) const;

  PosixRuntime& runtime_;
  SupervisorLink& supervisor_;
  ProcInspector inspector_{runtime_};
  RetainedRecord options_record_{&retained_memory(), RecordKind::kMountOptions};
  RetainedRecord init_record_{&retained_memory(), RecordKind::kFuseConnection};
  std::optional<std::string> inherited_init_ = init_record_.Inherit<std::string>();
  uint64_t& request_count_ = runtime_.metrics().GetValue("fuse_requests_total");
  std::function<void()> on_ready_;
  Future<Empty> is_attached_;  // The inherited open files may cause a notification earlier.
  Future<Status> ended_;
  bool is_handing_over_ = false;
  SuperblockHolder superblock_holder_{runtime_, options().mount_point};
  SyncErrorFile sync_error_file_;
  std::unique_ptr<RequestSlots> slots_;
  std::unique_ptr<DeviceThreads> threads_;  // Set while mounted.
  size_t refresh_count_ = 0;                // Of the threads of this process that may be sending requests.
  std::weak_ptr<void> overdue_walk_;        // Owned by the worker of a path walk that has timed out.
  Semaphore worker_reply_slots_{kMaxWorkerReplyCount};
  TaskGroup worker_replies_;
};

}  // namespace rowan

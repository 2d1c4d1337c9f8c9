// The connection of a real mount, through /dev/fuse. Whatever may wait for a kernel lock runs on a worker thread.
#pragma once

#include "fuse/caller/proc_inspector.h"
#include "fuse/device/request_dispatcher.h"

namespace rowan {

class DeviceConnection final : public FuseConnection {
 public:
  DeviceConnection(PosixRuntime& runtime, SupervisorLink& supervisor, FuseOptions options)
      : FuseConnection(supervisor.retained_memory(), std::move(options)), runtime_(runtime), supervisor_(supervisor) {}
  ~DeviceConnection() override { handlers().Cancel(); }

  // Mounts or takes the predecessor's mount over, serves and unmounts. No handler is running afterwards. At a handover
  // it ends the process instead. `on_negotiated` is called before the first handler.
  Task<Status> Serve(FileSystem& file_system, std::function<void()> on_negotiated = [] {});
  // Makes the kernel look up `path`, which is relative to the mount point.
  Task<> LookUpPath(std::string path);

  PosixRuntime& runtime() const override { return runtime_; }
  CallerInspector& inspector() override { return inspector_; }
  bool is_resuming() const override { return supervisor_.is_resuming(); }
  bool fails_inherited_requests() const override { return supervisor_.fails_inherited_requests(); }
  void DispatchAgain(fuse_req_t request) override;
  std::vector<uint64_t> ListNodesOfRequests() const override;
  std::shared_ptr<const WatchedReply> WatchCurrentReply() override { return dispatcher_->WatchCurrentReply(); }
  void InvalidateAttributes(uint64_t node) override;
  Task<> InvalidateEntry(uint64_t directory, std::string name) override;
  Task<> InvalidateContent(uint64_t node, ByteRange range) override;
  Task<> RaiseCachedSize(uint64_t node, uint64_t size, bool may_have_pages) override;
  Task<size_t> CountCachedBytes(uint64_t node, ByteRange page) override { return RetrievePage(node, page); }
  Task<std::string> FindInodeLink(uint64_t node, pid_t thread_id) override;
  std::optional<InodeStatus> ReadInode(uint64_t node, const std::string& link) override {
    return MakeProbe(node).ReadStatus(link);
  }
  Task<std::optional<InodeStatus>> RefreshInode(uint64_t node, std::string link) override;
  bool IsRefreshThread(pid_t thread_id) const override;

 private:
  void SendReply(std::span<const iovec> parts, BufferList data, bool is_immediate) override {
    dispatcher_->SendReply(parts, std::move(data), is_immediate);
  }
  Status Mount();
  void Unmount();
  Task<> HandOver();
  Task<> SendNotification(std::function<void(fuse_session*)> notify);
  InodeProbe MakeProbe(uint64_t node) const { return {options().mount_point, supervisor_.mount().device_number, node}; }

  PosixRuntime& runtime_;
  SupervisorLink& supervisor_;
  ProcInspector inspector_{runtime_};
  RetainedRecord options_record_{&retained_memory(), RecordKind::kMountOptions};
  std::unique_ptr<RequestDispatcher> dispatcher_;  // Set while mounted.
  size_t refresh_count_ = 0;                       // Of the RefreshInode calls in progress.
};

}  // namespace rowan

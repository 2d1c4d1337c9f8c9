// One kernel connection, without its I/O: it decodes requests with libfuse, runs each as a coroutine of the event loop,
// and encodes the replies. DeviceConnection completes it for /dev/fuse, and the tests' SimulatedKernel for a model.
//
// A handler either replies and returns success without suspending in between, or returns an error, which the connection
// sends. A handler may be cancelled at any suspension, by the end of the connection. A signal to its caller cancels it
// only until one of its mutations has committed, so that no step between a commit and its reply is ever omitted.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include "fuse/device/directory_offsets.h"
#include "fuse/device/interrupt_policy.h"
#include "fuse/device/kernel.h"
#include "fuse/device/removed_directories.h"
#include "fuse/supervisor/mount_point.h"
#include "runtime/synchronization.h"

namespace rowan {

class MutationJournal;

// What a connection serves.
class MountedFileSystem {
 public:
  virtual ~MountedFileSystem() = default;

  virtual fuse_lowlevel_ops GetOperations() const = 0;
  virtual bool HasConcurrentLookups() const { return false; }
  // On any thread, concurrently with the handlers. Returns the reply to a LOOKUP that needs no handler.
  virtual std::optional<fuse_entry_out> TryLookUpConcurrently(fuse_ino_t /*directory*/, std::string_view /*name*/,
                                                              pid_t /*thread_id*/) {
    return std::nullopt;
  }
  // Null if the requests for `node` make no mutations.
  virtual MutationJournal* FindMutationJournal(fuse_ino_t /*node*/) { return nullptr; }
  // The generation in the LOOKUP replies for `node`, to which RemovedDirectories adds its own.
  virtual uint32_t GetNodeGeneration(fuse_ino_t /*node*/) { return 0; }
  // Is added to the generation in every reply for `node`, so that no file handle of another source matches it.
  virtual uint32_t GetSourceGeneration(fuse_ino_t /*node*/) { return 0; }
  // Gets the Attributes::creation_stamp of each reply with an entry, before GetSourceGeneration is asked.
  virtual void RecordCreationStamp(fuse_ino_t /*node*/, uint32_t /*stamp*/) {}
  // Saves what a successor cannot inherit. The process exits afterwards.
  virtual Task<> PrepareHandover() { co_return; }
};

struct FuseOptions : MountOptions {
  // FUSE_CAP_* flags, in addition to those of every mount.
  unsigned capabilities = 0;
  unsigned page_limit = kMaxRequestPages;  // Of one request.
};

class FuseConnection : public Kernel {
 public:
  static FuseConnection& FromRequest(fuse_req_t request) {
    return *static_cast<FuseConnection*>(fuse_req_userdata(request));
  }
  void StartHandler(fuse_req_t request, RequestKind kind, Task<Status> handler) {
    requests_.at(current_task_context).library_request = request;
    handlers_.Spawn(RunHandler(request, kind, std::move(handler)));
  }
  // In place of a reply: passes the handler's request to its libfuse callback once more.
  void DispatchAgain(fuse_req_t request);
  // Runs a part of the current handler that has no effect, and that any signal ends with EINTR.
  Task<Status> RunInterruptibly(Task<Status> wait);
  bool IsUnanswered(uint64_t request_id) const { return requests_.contains(request_id); }
  // The node that the kernel has named in the handler's request.
  uint64_t GetCurrentNode() const { return requests_.at(current_task_context).header.nodeid; }
  // As in RemovedDirectories, for the handler's request.
  bool HasSeenLookupOfRemovedName() {
    return removed_directories_.HasSeenLookup(requests_.at(current_task_context).message);
  }
  void RecordRemovedNode(uint64_t node) {
    removed_directories_.RecordRemovedNode(requests_.at(current_task_context).message, node);
  }
  bool WasNodeRemoved(uint64_t node) const { return removed_directories_.GetGeneration(node) != 0; }
  // The node of each request in progress, or only of those with `opcode`, in no particular order.
  std::vector<uint64_t> ListNodesOfRequests(std::optional<uint32_t> opcode = std::nullopt) const;
  std::shared_ptr<const WatchedReply> WatchCurrentReply() final;

  Status ReplyWithData(fuse_req_t request, BufferList data);
  // Replies to OPEN, or to CREATE if `entry` is set.
  void ReplyWithHandle(fuse_req_t request, fuse_file_info file, const fuse_entry_param* entry);
  // Keep the result while a file has a cached handle that can write.
  std::shared_ptr<void> AllowDirtyPages() const { return dirty_page_token_; }

  // False only if the kernel is certain to have no inode of `node`.
  virtual bool IsNodeCached(uint64_t /*node*/) { return true; }

  // Whether the caller is NFS-Ganesha, acting as root. See nfs_export.h.
  bool IsFromNfsServer(fuse_req_t request) {
    return fuse_req_ctx(request)->uid == 0 && IsNfsServerThread(fuse_req_ctx(request)->pid);
  }
  // From that server's first STATFS, which precedes its export, until the unmount.
  bool is_exported_by_nfs() const { return is_exported_by_nfs_; }
  void SetNfsExportHandler(std::function<void()> handler) { on_nfs_export_ = std::move(handler); }

  MountedFileSystem& file_system() const { return *file_system_; }
  const FuseOptions& options() const { return options_; }
  const KernelFeatures& kernel_features() const final { return kernel_features_; }
  // The kernel splits a call whose buffers touch more pages.
  unsigned GetRequestPageCount() const { return kernel_features_.GetRequestPageCount(options_.page_limit); }
  // As in SupervisorLink.
  virtual bool is_resuming() const = 0;
  virtual bool fails_inherited_requests() const = 0;
  // As SuperblockHolder::Hold.
  virtual Task<std::shared_ptr<void>> HoldSuperblock() { co_return nullptr; }
  RetainedMemory& retained_memory() const { return memory_; }
  DirectoryOffsets& directory_offsets() { return directory_offsets_; }

 protected:
  struct Request {
    fuse_in_header header{};
    std::span<char> message;
    std::shared_ptr<WatchedReply> watched_reply;
    fuse_req_t library_request = nullptr;  // Set once it has a handler.
    TimePoint start_time;                  // Of its handler, or the end of its last RunInterruptibly.
    bool is_interruptible = false;
  };

  FuseConnection(RetainedMemory& memory, FuseOptions options) : memory_(memory), options_(std::move(options)) {}

  // Call it before Dispatch. libfuse takes `descriptor`, and writes only notifications to it.
  Status Attach(MountedFileSystem& file_system, int descriptor);
  // Starts the handler of a whole request. `message` must last until its reply.
  void Dispatch(std::span<char> message, bool is_interrupted = false);
  // If `data` is not empty, it owns all `parts` but the first. With `is_immediate`, the kernel has the reply
  // afterwards.
  virtual void SendReply(const Request& request, std::span<const iovec> parts, BufferList data, bool is_immediate) = 0;

  virtual bool IsNfsServerThread(pid_t /*thread_id*/) { return false; }

  // The generation that the kernel has for `node`, which a file handle must repeat.
  uint32_t GetNodeGeneration(uint64_t node) const {
    return file_system_->GetSourceGeneration(node) + file_system_->GetNodeGeneration(node) +
           removed_directories_.GetGeneration(node);
  }
  const absl::flat_hash_map<uint64_t, Request>& requests() const { return requests_; }
  const std::shared_ptr<fuse_session>& library() const { return library_; }
  bool may_have_dirty_pages() const { return dirty_page_token_.use_count() > 1; }
  TaskGroup& handlers() { return handlers_; }
  // Leaves their requests unanswered. Call it before the subclass is destroyed.
  void CancelHandlers();

 private:
  void Negotiate(fuse_conn_info& connection);
  void FinishRequest(uint64_t id, std::span<const iovec> parts);
  static ssize_t WriteReply(int descriptor, iovec* parts, int part_count, void* connection);
  // Whether the current request may be the READ of a page fault, which cannot fail with EINTR.
  Task<bool> MayBePageFault();
  bool MayCancelCurrentHandler() const;
  Task<> RunHandler(fuse_req_t request, RequestKind kind, Task<Status> handler);

  RetainedMemory& memory_;
  FuseOptions options_;
  DirectoryOffsets directory_offsets_{&memory_};
  RemovedDirectories removed_directories_{memory_, [this](uint64_t node) { return IsNodeCached(node); }};
  RetainedRecord nfs_export_record_{&memory_, RecordKind::kNfsExport};
  bool is_exported_by_nfs_ = nfs_export_record_.Inherit<bool>().value_or(false);
  std::function<void()> on_nfs_export_;
  MountedFileSystem* file_system_ = nullptr;
  KernelFeatures kernel_features_;
  std::shared_ptr<fuse_session> library_;
  absl::flat_hash_map<uint64_t, Request> requests_;  // Those that await a reply, by id.
  // Edits the payload of the next reply, for the protocol features that libfuse 3.14 cannot express.
  std::function<void(const iovec&)> patch_next_reply_;
  BufferList next_reply_data_;
  const std::shared_ptr<void> dirty_page_token_ = std::make_shared<Empty>();
  TaskGroup handlers_;
};

}  // namespace rowan

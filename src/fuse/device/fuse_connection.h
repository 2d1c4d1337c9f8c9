// One kernel connection, without its I/O: it decodes requests with libfuse, runs each as a coroutine of the event loop,
// and encodes the replies. DeviceConnection completes it for /dev/fuse, and the tests' SimulatedKernel for a model.
//
// A handler either replies and returns success without suspending in between, or returns an error, which the connection
// sends. A handler may be cancelled at any suspension, by a signal to its caller or by the end of the connection.
#pragma once

#include <fuse_lowlevel.h>

#include <list>

#include "fuse/device/directory_offsets.h"
#include "fuse/device/interrupt_policy.h"
#include "fuse/device/kernel.h"
#include "fuse/supervisor/mount_point.h"
#include "runtime/synchronization.h"

namespace rowan {

class FileSystem;
class ReplyDeadline;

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
  // Starts the handler of a whole request, which is not needed after the call.
  void Dispatch(std::span<char> message);
  void StartHandler(fuse_req_t request, RequestKind kind, Task<Status> handler);
  // In place of a reply: passes the handler's request to its libfuse callback once more.
  virtual void DispatchAgain(fuse_req_t request) = 0;
  // The node of each request in progress.
  virtual std::vector<uint64_t> ListNodesOfRequests() const = 0;

  void ReplyWithData(fuse_req_t request, BufferList data);
  // Replies to OPEN, or to CREATE if `entry` is set, with a handle that bypasses the page cache.
  void ReplyWithDirectHandle(fuse_req_t request, uint64_t handle, bool keeps_pages, const fuse_entry_param* entry);
  // These drop their timeout, which is below a second, if the reply is not written before `deadline`.
  void ReplyEntryBefore(TimePoint deadline, fuse_req_t request, const fuse_entry_param& entry);
  void ReplyAttributesBefore(TimePoint deadline, fuse_req_t request, const struct stat& attributes, Duration timeout);

  FileSystem& file_system() const { return *file_system_; }
  const FuseOptions& options() const { return options_; }
  const KernelFeatures& kernel_features() const final { return kernel_features_; }
  // Whether ENOSYS in reply to OPENDIR means that directories need no opening (Linux 5.1), and is not an error.
  bool can_omit_open_directory() const { return can_omit_open_directory_; }
  // As in SupervisorLink.
  virtual bool is_resuming() const = 0;
  virtual bool fails_inherited_requests() const = 0;
  RetainedMemory& retained_memory() const { return memory_; }
  DirectoryOffsets& directory_offsets() { return directory_offsets_; }

 protected:
  FuseConnection(RetainedMemory& memory, FuseOptions options) : memory_(memory), options_(std::move(options)) {}

  // Call it before Dispatch. libfuse takes `descriptor`, and writes only notifications to it.
  Status Attach(FileSystem& file_system, int descriptor);
  // If `data` is not empty, it owns all `parts` but the first. With `is_immediate`, the kernel has the reply
  // afterwards.
  virtual void SendReply(std::span<const iovec> parts, BufferList data, bool is_immediate) = 0;
  Task<size_t> RetrievePage(fuse_ino_t node, ByteRange page);

  const std::shared_ptr<fuse_session>& library() const { return library_; }
  // Cancel them before the subclass is destroyed.
  TaskGroup& handlers() { return handlers_; }

 private:
  void Negotiate(fuse_conn_info& connection);
  void ArmReplyDeadline(uint32_t& timeout, TimePoint deadline);
  static ssize_t WriteReply(int descriptor, iovec* parts, int part_count, void* connection);
  Task<> RunHandler(fuse_req_t request, RequestKind kind, bool may_precede_unmount, Task<Status> handler);

  RetainedMemory& memory_;
  FuseOptions options_;
  DirectoryOffsets directory_offsets_{&memory_};
  FileSystem* file_system_ = nullptr;
  KernelFeatures kernel_features_;
  bool can_omit_open_directory_ = false;
  std::shared_ptr<fuse_session> library_;
  fuse_in_header dispatched_header_{};  // Valid until the handler starts.
  // Edits the payload of the next reply, for the protocol features that libfuse 3.14 cannot express.
  std::function<void(const iovec&)> patch_next_reply_;
  BufferList next_reply_data_;
  ReplyDeadline* next_reply_deadline_ = nullptr;
  // The results of the RetrievePage calls in progress. libfuse refers to them by address until the kernel replies.
  std::list<Future<size_t>> retrievals_;
  TaskGroup handlers_;
};

}  // namespace rowan

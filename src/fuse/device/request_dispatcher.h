// Passes the kernel's requests to a FuseConnection, and tracks each until its reply. In a successor, it first repeats
// INIT and the requests that its predecessor has left unanswered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/device/reply_writers.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/supervisor/supervisor_link.h"

namespace rowan {

class RequestDispatcher {
 public:
  RequestDispatcher(PosixRuntime& runtime, SupervisorLink& supervisor, FuseConnection& connection);
  ~RequestDispatcher();

  // Calls `on_ready` after INIT, and before any other request.
  void Start(std::function<void()> on_ready);
  // Completes at an unmount, forced or not.
  Task<Status> WaitForDisconnection() const { return disconnection_.Get(); }
  // Handles the requests that the kernel has queued, and reads no later ones. Replies can still be sent.
  void Stop();

  // As ReplyWriters::SendReply. With `is_immediate`, the kernel has the reply when this returns.
  void SendReply(std::span<const iovec> parts, BufferList data, bool is_immediate);

  // As in Kernel.
  std::shared_ptr<const WatchedReply> WatchCurrentReply();

  // libfuse must have released the request.
  void DispatchCurrentRequestAgain() { DispatchAgain(*requests_.at(current_task_context)); }
  std::vector<uint64_t> ListNodesOfRequests() const;

 private:
  Task<> ReadRequests();
  // Returns false if the device has become empty.
  bool ReadBatch(size_t max_cost);
  void HandleRequest(RequestSlot& request);
  void HandleInit(std::string message);
  void HandleInterrupt(uint64_t interrupt_id, uint64_t request_id);
  void RepeatRequest(RequestSlot& request);
  void DispatchAgain(RequestSlot& request);
  bool IsUnanswered(const RequestSlot& request) const;
  // Returns false if the kernel does not know `id`.
  bool WriteError(uint64_t id, int error_number) const;

  PosixRuntime& runtime_;
  SupervisorLink& supervisor_;
  FuseConnection& connection_;
  FileSystem& file_system_;
  const int device_;
  uint64_t& request_count_;
  std::function<void()> on_ready_;
  RetainedRecord init_record_;
  uint32_t protocol_minor_version_ = 0;
  Future<Status> disconnection_;
  absl::flat_hash_map<uint64_t, RequestSlot*> requests_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<WatchedReply>> watched_replies_;  // Of some of `requests_`.
  RequestSlots slots_;
  RequestSlot& receive_slot_ = slots_.AllocateReceiveSlot();
  ReplyWriters writers_{device_, slots_};
  TaskGroup reading_;
};

}  // namespace rowan

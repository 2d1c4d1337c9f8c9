// Passes the kernel's requests to a FuseConnection, and tracks each until its reply. In a successor, it first repeats
// INIT and the requests that its predecessor has left unanswered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/device/device_threads.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/supervisor/supervisor_link.h"

namespace rowan {

class RequestDispatcher final : private DeviceThreads::Handler {
 public:
  RequestDispatcher(PosixRuntime& runtime, SupervisorLink& supervisor, FuseConnection& connection);
  ~RequestDispatcher() override;

  // Calls `on_ready` after INIT, and before any other request.
  void Start(std::function<void()> on_ready);
  // Completes at an unmount, forced or not.
  Task<Status> WaitForDisconnection() const { return disconnection_.Get(); }
  void Stop() { threads_.Stop(); }

  // As DeviceThreads::SendReply. With `is_immediate`, the kernel has the reply when this returns.
  void SendReply(std::span<const iovec> parts, BufferList data, bool is_immediate);

  // As in Kernel.
  std::shared_ptr<const WatchedReply> WatchCurrentReply();

  // libfuse must have released the request.
  void DispatchCurrentRequestAgain() { DispatchAgain(*requests_.at(current_task_context)); }
  std::vector<uint64_t> ListNodesOfRequests() const;

 private:
  bool TryAnswerConcurrently(RequestSlot& request) override;
  void HandleRequest(RequestSlot& request) override;
  void HandleDisconnection(int error_number) override;

  void HandleInit(std::string message);
  void HandleInterrupt(uint64_t interrupt_id, uint64_t request_id);
  void RepeatRequest(RequestSlot& request);
  void DispatchAgain(RequestSlot& request);
  bool IsUnanswered(const RequestSlot& request) const;
  // Returns false if the kernel does not know `id`.
  bool WriteError(uint64_t id, int error_number) const;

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
  DeviceThreads threads_;
};

}  // namespace rowan

// Passes the kernel's requests to libfuse, and tracks each until its reply. In a successor, it first repeats INIT and
// the requests that its predecessor has left unanswered. A handler's `current_task_context` is its request's id.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include "fuse/device/device_threads.h"
#include "fuse/device/kernel_features.h"
#include "fuse/supervisor/supervisor_link.h"
#include "runtime/synchronization.h"

namespace rowan {

class FileSystem;

struct WatchedReply {
  pid_t thread_id = 0;      // Of the request.
  bool is_written = false;  // Whether the kernel has the reply.
};

class RequestDispatcher final : private DeviceThreads::Handler {
 public:
  RequestDispatcher(PosixRuntime& runtime, SupervisorLink& supervisor, fuse_session& library, FileSystem& file_system);
  ~RequestDispatcher() override;

  // Calls `on_ready` after INIT, and before any other request.
  void Start(std::function<void()> on_ready);
  // Completes at an unmount, forced or not.
  Task<Status> WaitForDisconnection() const { return disconnection_.Get(); }
  void Stop() { threads_.Stop(); }

  // As DeviceThreads::SendReply. With `is_immediate`, the kernel has the reply when this returns.
  void SendReply(std::span<const iovec> parts, BufferList data, bool is_immediate);

  // Makes the reply to the current request immediate, and reports it in the result.
  std::shared_ptr<const WatchedReply> WatchCurrentReply();

  // libfuse must have released the request.
  void DispatchCurrentRequestAgain() { DispatchAgain(*requests_.at(current_task_context)); }
  std::vector<uint64_t> ListNodesOfRequests() const;
  const fuse_in_header& GetCurrentRequest() const { return requests_.at(current_task_context)->header; }
  const KernelFeatures& kernel_features() const { return kernel_features_; }

 private:
  bool TryAnswerConcurrently(RequestSlot& request) override;
  void HandleRequest(RequestSlot& request) override;
  void HandleDisconnection(int error_number) override;

  void HandleInit(std::string message);
  void HandleInterrupt(uint64_t interrupt_id, uint64_t request_id);
  void ProcessMessage(std::span<char> message);
  void RepeatRequest(RequestSlot& request);
  void DispatchAgain(RequestSlot& request);
  bool IsUnanswered(const RequestSlot& request) const;
  // Returns false if the kernel does not know `id`.
  bool WriteError(uint64_t id, int error_number) const;

  SupervisorLink& supervisor_;
  fuse_session& library_;
  FileSystem& file_system_;
  const int device_;
  uint64_t& request_count_;
  std::function<void()> on_ready_;
  RetainedRecord init_record_;
  uint32_t protocol_minor_version_ = 0;
  KernelFeatures kernel_features_;
  Future<Status> disconnection_;
  absl::flat_hash_map<uint64_t, RequestSlot*> requests_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<WatchedReply>> watched_replies_;  // Of some of `requests_`.
  RequestSlots slots_;
  DeviceThreads threads_;
};

}  // namespace rowan

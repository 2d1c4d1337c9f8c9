// The threads that read requests from /dev/fuse and write replies to it (journal/mount-threads.md).
//
// Most of a small request's cost is in those system calls, above all in the wake-up of its caller, so they run in
// parallel. Handlers run only on the mount's event loop, and so need no locks. There are two modes:
//
//   The loop reads    Requests keep the kernel's order, so none overtakes the RELEASE that ends a flock. Threads only
//                     write replies.
//   Threads read      For a file system that answers lookups concurrently, and whose requests need no order. Each
//                     other request then costs one more wake-up, so this mode lasts only while such lookups are
//                     frequent.
//
// The kernel wakes a sleeping reader under the lock of its queue, which costs two thirds of its throughput. So only one
// reader ever sleeps on the device: the loop, or else a permanent thread. Extra threads start under load, poll, and
// are parked when the load ends.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "base/buffer.h"
#include "fuse/device/colocated_writer.h"
#include "fuse/device/request_slots.h"
#include "runtime/cross_loop.h"
#include "runtime/posix_runtime.h"

namespace rowan {

class DeviceThreads {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // On any thread, concurrently with the loop. Returns true if it has written the reply.
    virtual bool TryAnswerConcurrently(RequestSlot& request) = 0;
    // On the loop. The handler frees the slot, or replies.
    virtual void HandleRequest(RequestSlot& request) = 0;
    // On the loop, after read(2) has failed with `error_number`.
    virtual void HandleDisconnection(int error_number) = 0;
  };

  // All methods are for `runtime`'s loop.
  DeviceThreads(PosixRuntime& runtime, int device, RequestSlots& slots, Handler& handler);
  ~DeviceThreads();

  // Without `has_concurrent_answers`, the loop always reads and TryAnswerConcurrently is never called.
  void Start(bool has_concurrent_answers);
  // For a block mount. The thread that drops the last reference to a lazily unmounted one waits for the reply to
  // DESTROY, and that may be the loop, in a read of /proc. So another thread answers in that case.
  void StartUnmountMonitor();
  // Ends the threads, and handles the requests that the kernel has queued. Replies can still be sent.
  void Stop();

  // The reply is `parts`. If `data` is not empty, it owns all of them but the first, which saves their copy.
  // `other_request_count` is the number of other requests in progress.
  void SendReply(RequestSlot& request, std::span<const iovec> parts, BufferList data, size_t other_request_count);
  // Returns after the kernel has received the reply.
  void WriteReply(RequestSlot& request, std::span<const iovec> parts);

 private:
  static constexpr size_t kMaxThreadCount = 8;
  static constexpr size_t kCacheLineBytes = 64;

  struct Reply {
    RequestSlot* request = nullptr;
    absl::InlinedVector<char, sizeof(fuse_out_header) + sizeof(fuse_entry_out)> bytes;
    BufferList data;
  };

  struct alignas(kCacheLineBytes) Reader {
    RequestSlot* receive_slot = nullptr;
    // For the measurement of its load.
    TimePoint window_start_time;
    Duration busy_time{};
    std::atomic<size_t> answer_count = 0;  // Of TryAnswerConcurrently.
    std::condition_variable activated;
    std::thread thread;
  };

  Task<> RunReaders();
  // These return when the other mode is due, or the connection has ended.
  Task<> ReadOnLoop();
  Task<> ReadOnThreads();
  // Replaces the running threads. Returns false if the permanent thread has failed to start.
  bool RestartThreads(bool has_permanent_thread);
  // Returns false if the device has become empty.
  bool ReadBatchOnLoop(size_t max_cost);
  void WriteRemainingReplies();
  bool ShouldQueueReply(size_t reply_bytes, size_t other_request_count);
  void RunPermanentThread();
  void RunExtraThread(size_t index);
  void RunUnmountMonitor(pid_t loop_thread_id);
  bool WaitForDevice(int timeout_milliseconds) const;
  void SleepOnDevice();
  // Writes a reply or receives requests. Returns false if there was neither.
  bool DoWork(Reader& reader, TimePoint start_time);
  bool ReceiveRequest(Reader& reader);
  // Returns `receive_slot`, which it allocates at the first call, or null if there is no request.
  RequestSlot* ReadRequest(RequestSlot*& receive_slot);
  void DispatchRequests();
  bool WriteQueuedReply();
  void AdjustThreadCount(Reader& reader, TimePoint now);
  void ChangeActiveCount(int change);
  void JoinThreads();

  PosixRuntime& runtime_;
  const int device_;
  RequestSlots& slots_;
  Handler& handler_;
  bool has_concurrent_answers_ = false;
  size_t loop_answer_count_ = 0;  // Of TryAnswerConcurrently.
  // They change only while no thread runs.
  size_t min_thread_count_ = 0;
  size_t max_thread_count_ = 0;
  // Ends the permanent thread's sleep.
  const FileDescriptor wake_event_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_permanent_thread_sleeping_ = false;
  // The threads with a lower index run, and the others are parked.
  std::atomic<size_t> active_count_ = 0;
  std::atomic<size_t> started_count_ = 0;
  std::mutex thread_mutex_;  // Guards changes of the two counts.
  std::array<Reader, kMaxThreadCount> readers_;
  RequestSlot* loop_receive_slot_ = nullptr;
  Reader unmount_monitor_;
  bool is_monitor_stopping_ = false;  // Guarded by `thread_mutex_`.
  // Set once the monitor may have queued requests, which precede those that the loop reads.
  std::atomic<bool> has_monitor_read_ = false;

  alignas(kCacheLineBytes) SpinMutex request_mutex_;  // Guards `requests_`.
  absl::InlinedVector<RequestSlot*, 8> requests_;

  alignas(kCacheLineBytes) SpinMutex reply_mutex_;  // Guards `replies_`.
  std::deque<Reply> replies_;
  std::atomic<bool> has_replies_ = false;

  // The replies that were sent while other requests were in progress, and the extra threads that their rate requires.
  alignas(kCacheLineBytes) TimePoint reply_window_start_time_;
  size_t window_reply_count_ = 0;
  std::atomic<size_t> required_count_ = 0;
  std::atomic<TimePoint> requirement_end_time_;
  ColocatedWriter colocated_writer_{runtime_, device_, slots_};
  TaskGroup loop_reading_;
  CallReceiver<DeviceThreads> receiver_{runtime_, *this};
};

}  // namespace rowan

#include "runtime/posix/io_ring.h"

#include <absl/container/flat_hash_map.h>
#include <liburing.h>

#include "runtime/posix/io_vectors.h"
#include "runtime/synchronization.h"

namespace rowan {
namespace {

// Requests are submitted one at a time, and the completion queue has room for all that are in flight.
constexpr unsigned kSubmissionQueueSize = 8;
constexpr unsigned kMaxRequestsInFlight = 1024;

class KernelRing final : public IoRing {
 public:
  KernelRing(EventLoop& loop, const io_uring& ring, int retained_descriptor)
      : ring_(ring), retained_descriptor_(retained_descriptor), watcher_(loop.Watch(ring_.ring_fd)) {
    tasks_.Spawn(ProcessCompletions());
  }

  ~KernelRing() override {
    tasks_.Cancel();
    watcher_.reset();
    for (io_uring_cqe* completion = nullptr; !requests_.empty(); ReapCompletions()) {
      io_uring_wait_cqe(&ring_, &completion);
    }
    io_uring_unregister_files(&ring_);
    io_uring_queue_exit(&ring_);
  }

  Task<int> Read(int descriptor, uint64_t offset, Buffer destination) override {
    return Submit(IORING_OP_READV, descriptor, offset, std::move(destination), 0);
  }

  Task<int> Write(int descriptor, uint64_t offset, BufferList source) override {
    return Submit(IORING_OP_WRITEV, descriptor, offset, std::move(source), RWF_DSYNC);
  }

 private:
  struct Request {
    BufferList buffers;
    std::vector<iovec> vectors;
    Future<int> result;
  };

  bool RetainDescriptor() {
    if (!is_descriptor_retained_) {
      is_descriptor_retained_ = io_uring_register_files(&ring_, &retained_descriptor_, 1) == 0;
    }
    return is_descriptor_retained_;
  }

  Task<int> Submit(int operation, int descriptor, uint64_t offset, BufferList buffers, int flags) {
    if (operation == IORING_OP_WRITEV && !RetainDescriptor()) co_return 0;
    io_uring_sqe* entry = requests_.size() < kMaxRequestsInFlight ? io_uring_get_sqe(&ring_) : nullptr;
    if (entry == nullptr) co_return 0;
    const uint64_t id = next_id_++;
    std::vector<iovec> vectors = MakeIoVectors(buffers);
    io_uring_prep_rw(operation, entry, descriptor, vectors.data(), vectors.size(), offset);
    entry->rw_flags = flags;
    io_uring_sqe_set_data64(entry, id);
    io_uring_submit(&ring_);
    if (io_uring_sq_ready(&ring_) > 0) {
      // The kernel has not taken the entry, and must not act on it at the next submission.
      io_uring_prep_nop(entry);
      co_return 0;
    }
    const Future<int> result;
    requests_.emplace(id, Request{std::move(buffers), std::move(vectors), result});
    co_return co_await result.Get();
  }

  Task<> ProcessCompletions() {
    while (true) {
      co_await watcher_->WaitUntilReadable();
      ReapCompletions();
    }
  }

  void ReapCompletions() {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      if (const auto request = requests_.extract(io_uring_cqe_get_data64(completion))) {
        request.mapped().result.Set(completion->res);
      }
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  io_uring ring_;
  int retained_descriptor_;
  bool is_descriptor_retained_ = false;
  std::unique_ptr<DescriptorWatcher> watcher_;
  absl::flat_hash_map<uint64_t, Request> requests_;
  uint64_t next_id_ = 0;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<IoRing> IoRing::Create(EventLoop& loop, int retained_descriptor) {
  io_uring ring{};
  io_uring_params parameters{.cq_entries = kMaxRequestsInFlight, .flags = IORING_SETUP_CQSIZE};
  if (io_uring_queue_init_params(kSubmissionQueueSize, &ring, &parameters) != 0) return nullptr;
  return std::make_unique<KernelRing>(loop, ring, retained_descriptor);
}

}  // namespace rowan

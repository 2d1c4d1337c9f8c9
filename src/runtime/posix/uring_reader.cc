#include "runtime/posix/uring_reader.h"

#include <absl/container/flat_hash_map.h>
#include <liburing.h>

#include <algorithm>

#include "runtime/synchronization.h"

namespace rowan {
namespace {

// Reads are submitted one at a time, and the completion queue has room for all that are in flight.
constexpr unsigned kSubmissionQueueSize = 8;
constexpr unsigned kMaxReadsInFlight = 1024;

class RingReader final : public UringReader {
 public:
  RingReader(EventLoop& loop, const io_uring& ring) : ring_(ring), watcher_(loop.Watch(ring_.ring_fd)) {
    tasks_.Spawn(ProcessCompletions());
  }

  ~RingReader() override {
    tasks_.Cancel();
    watcher_.reset();
    for (io_uring_cqe* completion = nullptr; !reads_.empty(); ReapCompletions()) io_uring_wait_cqe(&ring_, &completion);
    io_uring_queue_exit(&ring_);
  }

  Task<size_t> Read(int descriptor, uint64_t offset, Buffer destination) override {
    io_uring_sqe* entry = reads_.size() < kMaxReadsInFlight ? io_uring_get_sqe(&ring_) : nullptr;
    if (entry == nullptr) co_return 0;
    const uint64_t id = next_id_++;
    io_uring_prep_read(entry, descriptor, destination.mutable_span().data(), destination.size(), offset);
    io_uring_sqe_set_data64(entry, id);
    io_uring_submit(&ring_);
    if (io_uring_sq_ready(&ring_) > 0) {
      // The kernel has not taken the entry, and must not act on it at the next submission.
      io_uring_prep_nop(entry);
      co_return 0;
    }
    const Future<size_t> size;
    reads_.emplace(id, PendingRead{std::move(destination), size});
    co_return co_await size.Get();
  }

 private:
  struct PendingRead {
    Buffer destination;
    Future<size_t> size;
  };

  Task<> ProcessCompletions() {
    while (true) {
      co_await watcher_->WaitUntilReadable();
      ReapCompletions();
    }
  }

  void ReapCompletions() {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      if (const auto read = reads_.extract(io_uring_cqe_get_data64(completion))) {
        read.mapped().size.Set(std::max(completion->res, 0));
      }
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  io_uring ring_;
  std::unique_ptr<DescriptorWatcher> watcher_;
  absl::flat_hash_map<uint64_t, PendingRead> reads_;
  uint64_t next_id_ = 0;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<UringReader> UringReader::Create(EventLoop& loop) {
  io_uring ring{};
  io_uring_params parameters{.cq_entries = kMaxReadsInFlight, .flags = IORING_SETUP_CQSIZE};
  if (io_uring_queue_init_params(kSubmissionQueueSize, &ring, &parameters) != 0) return nullptr;
  return std::make_unique<RingReader>(loop, ring);
}

}  // namespace rowan

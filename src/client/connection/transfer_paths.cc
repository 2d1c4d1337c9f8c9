#include "client/connection/transfer_paths.h"

#include <algorithm>

#include "base/log.h"
#include "rpc/link.h"

namespace rowan {
namespace {

constexpr size_t kMinCoreCount = 4;
// A smaller transfer costs the client's own loop no more than a thread hop does.
constexpr size_t kMinSpreadBytes = 16 * kKiB;
// A request without payload takes about as much CPU time as the transfer of this many bytes.
constexpr size_t kRequestOverheadBytes = 8 * kKiB;
// Loads are compared in these steps, and the lowest index wins a tie.
constexpr size_t kLoadStepBytes = 512 * kKiB;
// From this load on, EnableOffloading takes effect: 64 requests of 4 KiB, or 32 of 16 KiB (journal/nbd-threads.md).
constexpr size_t kMinOffloadedBytes = 768 * kKiB;
// Offloaded requests below kMinSpreadBytes use only this many threads, because each link has batches of its own.
constexpr size_t kSmallRequestThreadCount = 2;

}  // namespace

TransferPaths::Reservation::Reservation(TransferPaths& paths, size_t byte_count) : paths_(paths) {
  if (byte_count == 0) return;
  path_index_ = paths_.ChoosePath(byte_count);
  load_bytes_ = kRequestOverheadBytes + byte_count;
  Path& path = paths_.paths_[path_index_];
  path.load_bytes += load_bytes_;
  if (path_index_ > 0 && path.thread == nullptr && paths_.can_start_threads_) paths_.StartThread(path_index_);
}

void TransferPaths::Reservation::Reset() {
  paths_.paths_[std::exchange(path_index_, 0)].load_bytes -= std::exchange(load_bytes_, 0);
}

TransferPaths::TransferPaths(RpcClient& rpc_client)
    : rpc_client_(rpc_client), can_start_threads_(rpc_client.runtime().GetCoreCount() >= kMinCoreCount) {}

void TransferPaths::AbandonCalls(const Address& address) {
  rpc_client_.AbandonCalls(address);
  for (const Path& path : paths_) {
    if (path.thread != nullptr) path.thread->AbandonCalls(address);
  }
}

size_t TransferPaths::ChoosePath(size_t byte_count) const {
  const auto find_least_loaded = [&](size_t first_index, size_t last_index, size_t step_bytes) -> size_t {
    const auto get_load_step = [=](const Path& path) { return path.load_bytes / step_bytes; };
    return std::ranges::min_element(&paths_[first_index], &paths_[last_index] + 1, {}, get_load_step) - paths_.data();
  };
  size_t total_load_bytes = 0;
  for (const Path& path : paths_) total_load_bytes += path.load_bytes;
  const bool is_short = SelectLane(byte_count) == Lane::kShort;
  if (is_short && is_offloading_enabled_ && can_start_threads_ && total_load_bytes >= kMinOffloadedBytes) {
    return find_least_loaded(1, byte_count < kMinSpreadBytes ? kSmallRequestThreadCount : kThreadCount,
                             kLoadStepBytes / 2);
  }
  if (byte_count < kMinSpreadBytes) return 0;
  // Every request passes through the client's own loop, so that loop takes bulk data only if it is otherwise idle.
  return find_least_loaded(is_short || total_load_bytes == 0 ? 0 : 1, kThreadCount, kLoadStepBytes);
}

void TransferPaths::StartThread(size_t path_index) {
  auto thread = RpcClientThread::Start(rpc_client_, fmt::format("transfer-{}", path_index));
  if (thread.ok()) {
    paths_[path_index].thread = *std::move(thread);
  } else {
    LogWarning("transfers use fewer threads: {}", thread.status());
    can_start_threads_ = false;
  }
}

}  // namespace rowan

// Divides a client's reads and writes among several paths when many are in progress. Path 0 is the client's own event
// loop. Each other path is a thread with its own connections, which starts on first use and later only sleeps.
//
// A path is filled before the next is used, because a thread hop adds latency and spreading makes batches smaller
// (journal/transfer-threads.md).
#pragma once

#include <array>
#include <memory>

#include "rpc/rpc_client_thread.h"

namespace rowan {

class TransferPaths {
 public:
  static constexpr size_t kThreadCount = 4;

  // One request's share of a path.
  class Reservation {
   public:
    // Chooses a path for a request that transfers `byte_count` bytes. With 0, it is path 0 and adds no load.
    Reservation(TransferPaths& paths, size_t byte_count);
    Reservation(const Reservation&) = delete;
    ~Reservation() { Reset(); }

    // Gives up the share. Later calls use path 0.
    void Reset();
    size_t path_index() const { return path_index_; }

    // As RpcClient::Call.
    template <typename Request>
    Task<Result<typename Request::Response>> Call(const Address& address, const Request& request, Duration timeout,
                                                  Duration silence_timeout) {
      RpcClient& client = paths_.rpc_client_;
      RpcClientThread* thread = paths_.paths_[path_index_].thread.get();
      if (thread == nullptr) return client.Call(address, request, timeout, silence_timeout);
      return RpcClient::DecodeResponse<typename Request::Response>(
          thread->CallEncoded(address, client.EncodeRequest(request), timeout, silence_timeout));
    }

   private:
    TransferPaths& paths_;
    size_t path_index_ = 0;
    size_t load_bytes_ = 0;
  };

  explicit TransferPaths(RpcClient& rpc_client);

  // For a client whose own loop also serves sockets: while many short requests are in progress, all of them use
  // threads.
  void EnableOffloading() { is_offloading_enabled_ = true; }
  // As RpcClient::AbandonCalls, on every path.
  void AbandonCalls(const Address& address);

 private:
  struct Path {
    // Of its reservations.
    size_t load_bytes = 0;
    // If null, the path uses the client's own loop.
    std::unique_ptr<RpcClientThread> thread;
  };

  size_t ChoosePath(size_t byte_count) const;
  void StartThread(size_t path_index);

  RpcClient& rpc_client_;
  bool can_start_threads_;
  bool is_offloading_enabled_ = false;
  std::array<Path, 1 + kThreadCount> paths_;
};

}  // namespace rowan

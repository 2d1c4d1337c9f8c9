// Measures the rate at which a user's payload moves in one direction, and keeps about one second of it in progress
// (journal/slow-links.md). Further transfers wait here in the order of their arrival, where no timeout runs.
//
// A sample is the mean rate since the window was last empty, so it never exceeds the link's rate. It may be far below,
// if the host had little to transfer. So any sample can raise the estimate, but only that of a long transfer lowers it.
#pragma once

#include <optional>

#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace rowan {

class TransferWindow {
 public:
  // One transfer's share of the window, which must outlive it.
  class Transfer {
   public:
    // With a `byte_count` of 0, the transfer neither waits nor counts.
    Transfer(TransferWindow& window, size_t byte_count) : window_(window), byte_count_(byte_count) {}
    Transfer(const Transfer&) = delete;
    ~Transfer() { Release(); }

    // Starts the transfer unless it has to wait. It saves the coroutine of WaitAndStart.
    bool TryStart();
    Task<> WaitAndStart();
    // Starts the transfer even if the window is full.
    void Start();
    // Ends a transfer that has succeeded.
    void Finish(size_t transferred_bytes);
    // Ends the transfer without a sample. Call it before waiting for another host, which may wait for this window.
    void Release();

   private:
    TransferWindow& window_;
    const size_t byte_count_;
    std::optional<TimePoint> start_time_;  // Set while the transfer counts.
  };

  explicit TransferWindow(RpcClient& rpc_client) : rpc_client_(rpc_client) {}

  // The bytes that the link moves in about a second. It also bounds read-ahead.
  size_t GetCapacity() const;
  // The same, but at most what has moved in about the last second: a rate limit lets a short burst pass at the link's
  // rate. It bounds write buffers.
  size_t GetProvenCapacity() const;
  // The time that the transfers in progress take at the measured rate; zero before the first sample.
  Duration EstimateDrainTime() const;
  // Whether the link is so slow that more connections would only compete with each other.
  bool IsLinkSlow() const;

 private:
  double GetRecentBytes() const;
  double GetUsedFraction() const;
  bool IsFull() const { return GetUsedFraction() >= 1; }
  Task<> WaitForCapacity();
  void AddSample(size_t requested_bytes, size_t transferred_bytes, TimePoint start_time);

  RpcClient& rpc_client_;
  Runtime& runtime_ = rpc_client_.runtime();
  std::optional<double> bytes_per_second_;
  size_t active_bytes_ = 0;
  // A moving average of the transferred part of a `byte_count`. A read of a small file asks for far more than it gets.
  double transferred_fraction_ = 1;
  // The current sample: the bytes of the transfers that have finished since `sample_start_time_`.
  TimePoint sample_start_time_;
  double sample_bytes_ = 0;
  // When a transfer last finished, or started in an empty window.
  TimePoint progress_time_;
  // The transferred bytes with an exponential decay, as of `recent_bytes_time_`.
  double recent_bytes_ = 0;
  TimePoint recent_bytes_time_;
  // Held by the first of the waiting transfers.
  Semaphore queue_mutex_{1};
  WaitQueue transfer_ended_;
};

}  // namespace rowan

#include "client/connection/transfer_window.h"

#include <algorithm>
#include <cmath>

namespace rowan {
namespace {

constexpr Duration kWindowDuration = 1s;
// At 2 Mbit/s, the slowest supported rate, these take 4 s and 1 s.
constexpr size_t kInitialCapacityBytes = kMiB;
constexpr size_t kMinCapacityBytes = 256 * kKiB;
// Fewer bytes measure the latency, or the burst that a traffic shaper allows.
constexpr double kMinSampleBytes = 128 * kKiB;
constexpr Duration kMinLongTransferDuration = 500ms;
// A sample that reaches this duration is scaled down to half of it, so that older transfers lose their weight.
constexpr Duration kMaxSampleDuration = 4s;
// Transfers that take this long without congestion wait for a server, not for the link, and hold up no others.
constexpr Duration kStallTimeout = 1500ms;
constexpr Duration kStallCheckInterval = 100ms;
constexpr double kAveragedTransferCount = 4;
constexpr double kMaxSlowBytesPerSecond = 2 * kMiB;

}  // namespace

bool TransferWindow::Transfer::TryStart() {
  if (byte_count_ > 0 && (window_.IsFull() || window_.queue_mutex_.available() == 0)) return false;
  Start();
  return true;
}

Task<> TransferWindow::Transfer::WaitAndStart() {
  const Semaphore::Permit lock = co_await window_.queue_mutex_.Acquire();
  co_await window_.WaitForCapacity();
  Start();
}

void TransferWindow::Transfer::Start() {
  if (byte_count_ == 0) return;
  start_time_ = window_.runtime_.Now();
  if (window_.active_bytes_ == 0) {
    window_.progress_time_ = window_.sample_start_time_ = *start_time_;
    window_.sample_bytes_ = 0;
  }
  window_.active_bytes_ += byte_count_;
}

void TransferWindow::Transfer::Finish(size_t transferred_bytes) {
  if (start_time_) window_.AddSample(byte_count_, transferred_bytes, *start_time_);
  Release();
}

void TransferWindow::Transfer::Release() {
  if (!std::exchange(start_time_, std::nullopt)) return;
  window_.active_bytes_ -= byte_count_;
  window_.transfer_ended_.NotifyAll();
}

size_t TransferWindow::GetCapacity() const {
  if (!bytes_per_second_) return kInitialCapacityBytes;
  return std::max(static_cast<size_t>(*bytes_per_second_ * ConvertToSeconds(kWindowDuration)), kMinCapacityBytes);
}

size_t TransferWindow::GetProvenCapacity() const {
  return std::min(GetCapacity(), kInitialCapacityBytes + static_cast<size_t>(GetRecentBytes()));
}

double TransferWindow::GetRecentBytes() const {
  if (recent_bytes_ == 0) return 0;
  return recent_bytes_ *
         std::exp(ConvertToSeconds(recent_bytes_time_ - runtime_.Now()) / ConvertToSeconds(kWindowDuration));
}

double TransferWindow::GetUsedFraction() const {
  return transferred_fraction_ * static_cast<double>(active_bytes_) / static_cast<double>(GetCapacity());
}

Duration TransferWindow::EstimateDrainTime() const {
  if (!bytes_per_second_) return {};
  return std::chrono::duration_cast<Duration>(GetUsedFraction() * kWindowDuration);
}

bool TransferWindow::IsLinkSlow() const {
  return bytes_per_second_.value_or(0) < kMaxSlowBytesPerSecond && rpc_client_.IsCongested();
}

Task<> TransferWindow::WaitForCapacity() {
  while (IsFull() && (runtime_.Now() < progress_time_ + kStallTimeout || rpc_client_.IsCongested())) {
    co_await WaitUntil(runtime_, transfer_ended_, runtime_.Now() + kStallCheckInterval);
  }
}

void TransferWindow::AddSample(size_t requested_bytes, size_t transferred_bytes, TimePoint start_time) {
  const TimePoint now = progress_time_ = runtime_.Now();
  recent_bytes_ = GetRecentBytes() + static_cast<double>(transferred_bytes);
  recent_bytes_time_ = now;
  sample_bytes_ += static_cast<double>(transferred_bytes);
  const double fraction = static_cast<double>(transferred_bytes) / static_cast<double>(requested_bytes);
  transferred_fraction_ += (fraction - transferred_fraction_) / kAveragedTransferCount;
  const Duration duration = std::max<Duration>(now - sample_start_time_, 1us);
  const double rate = sample_bytes_ / ConvertToSeconds(duration);
  if (sample_bytes_ >= kMinSampleBytes &&
      (rate > bytes_per_second_.value_or(0) || now - start_time >= kMinLongTransferDuration)) {
    bytes_per_second_ = rate;
  }
  if (duration < kMaxSampleDuration) return;
  sample_start_time_ = now - kMaxSampleDuration / 2;
  sample_bytes_ = rate * ConvertToSeconds(kMaxSampleDuration / 2);
}

}  // namespace rowan

#include "store/read_scheduler.h"

#include <algorithm>
#include <cmath>

namespace rowan {
namespace {

constexpr Duration kRateWindow = 500ms;
constexpr Duration kHostIdleTime = 1s;
// A host's read is slow above both bounds.
constexpr Duration kMinSlowLatency = 10ms;
constexpr int kSlowLatencyFactor = 8;
// These three settle where about 1 of 200 reads is slow.
constexpr double kSlowReadFactor = 0.7;
constexpr double kFastReadFactor = 1.001;
constexpr double kGrowthPerSecond = 1.05;
// Until the first slow read.
constexpr double kInitialGrowthPerSecond = 2;
// After so long without a background read, the last limit says nothing about the disk's load.
constexpr Duration kMaxLimitAge = 1min;
// A limit that has not been used does not grow beyond this multiple of the actual rate.
constexpr double kMaxUnusedRateFactor = 4;
// Background reads always get the higher of these.
constexpr double kMinReadsPerSecond = 4;
constexpr double kMinReadsPerHostRead = 0.1;
// Timers are too coarse for shorter pauses.
constexpr Duration kMinPause = 500us;

}  // namespace

void ReadScheduler::RateMeter::RecordEvent(TimePoint now) {
  GetRate(now);
  ++event_count_;
}

double ReadScheduler::RateMeter::GetRate(TimePoint now) {
  if (now >= window_start_time_ + kRateWindow) {
    rate_ = std::exchange(event_count_, 0) / ConvertToSeconds(now - std::exchange(window_start_time_, now));
  }
  return rate_;
}

Status ReadScheduler::RefuseRead(Duration max_wait) {
  ++runtime_.metrics().GetValue("store_expired_reads_total");
  return MakeError(ErrorCode::kOverloaded, "the read has waited for the disk for more than {} ms", max_wait / 1ms);
}

bool ReadScheduler::AreHostsReading() const {
  return host_permits_.available() < kMaxHostReadCount || runtime_.Now() < last_host_read_time_ + kHostIdleTime;
}

double ReadScheduler::GetMinBackgroundRate() {
  return std::max(kMinReadsPerSecond, kMinReadsPerHostRead * host_meter_.GetRate(runtime_.Now()));
}

void ReadScheduler::RecordHostRead(Duration latency) {
  const TimePoint now = runtime_.Now();
  host_meter_.RecordEvent(now);
  if (now >= last_grant_time_ + kRateWindow) return;
  const double actual_rate = std::max(background_meter_.GetRate(now), GetMinBackgroundRate());
  if (latency > std::max(kMinSlowLatency, kSlowLatencyFactor * typical_latency_)) {
    is_slow_start_ = false;
    max_background_rate_ = kSlowReadFactor * std::min(max_background_rate_, actual_rate);
  } else {
    max_background_rate_ = std::min(kFastReadFactor * max_background_rate_, kMaxUnusedRateFactor * actual_rate);
  }
}

Task<Result<Buffer>> ReadScheduler::RunBackgroundRead(BackgroundPriority priority, Task<Result<Buffer>> read) {
  Request request;
  requests_by_priority_[static_cast<size_t>(priority)].push_back(request);
  request_added_.NotifyAll();
  const TimePoint deadline =
      priority == BackgroundPriority::kScrub ? TimePoint::max() : runtime_.Now() + kMaxRepairWait;
  co_await WaitUntil(runtime_, request.granted, deadline);
  if (!request.permit) co_return RefuseRead(kMaxRepairWait);
  const TimePoint start_time = runtime_.Now();
  Result<Buffer> blocks = co_await read;
  const bool is_longer = runtime_.Now() - start_time > typical_latency_;
  typical_latency_ = std::max<Duration>(is_longer ? typical_latency_ * 9 / 8 : typical_latency_ * 8 / 9, 10us);
  co_return blocks;
}

Task<> ReadScheduler::WaitForStartableRequest() {
  while (requests_by_priority_[static_cast<size_t>(BackgroundPriority::kUrgent)].empty()) {
    if (std::ranges::all_of(requests_by_priority_, [](const auto& requests) { return requests.empty(); })) {
      co_await request_added_.Wait();
      continue;
    }
    max_background_rate_ = std::max(max_background_rate_, GetMinBackgroundRate());
    const TimePoint start_time = last_grant_time_ + std::chrono::duration_cast<Duration>(1s / max_background_rate_);
    if (!AreHostsReading() || start_time < runtime_.Now() + kMinPause) break;
    co_await WaitUntil(runtime_, request_added_, start_time);
  }
}

Task<> ReadScheduler::GrantBackgroundReads() {
  while (true) {
    co_await WaitForStartableRequest();
    Semaphore::Permit permit = co_await background_permits_.Acquire(AreHostsReading() ? kMaxBackgroundReadCount : 1);
    const auto requests = std::ranges::find_if(requests_by_priority_, [](const auto& list) { return !list.empty(); });
    if (requests == requests_by_priority_.end()) continue;
    Request& request = requests->front();
    requests->pop_front();
    request.permit = std::move(permit);
    request.granted.NotifyAll();

    const TimePoint now = runtime_.Now();
    if (now >= last_grant_time_ + kMaxLimitAge) {
      is_slow_start_ = true;
      max_background_rate_ = 0;
    } else {
      const double seconds = ConvertToSeconds(std::min(now - last_grant_time_, kRateWindow));
      const double growth = std::pow(is_slow_start_ ? kInitialGrowthPerSecond : kGrowthPerSecond, seconds);
      const double actual_rate = std::max(background_meter_.GetRate(now), GetMinBackgroundRate());
      max_background_rate_ = std::min(max_background_rate_ * growth, kMaxUnusedRateFactor * actual_rate);
    }
    last_grant_time_ = now;
    background_meter_.RecordEvent(now);
  }
}

}  // namespace rowan

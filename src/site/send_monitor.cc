#include "site/send_monitor.h"

#include <algorithm>

namespace rowan {
namespace {

// Above the jitter of virtual machines and their networks.
constexpr Duration kMaxQueueingDelay = 8ms;
constexpr Duration kMaxRoundTripTime = 500ms;
constexpr Duration kIdleTimeout = 1s;

// Of the connections that have sent something since `before`; nullopt if none has.
std::optional<Duration> GetMedianRoundTripTime(const RpcServer::SendProgressMap& before,
                                               const RpcServer::SendProgressMap& after) {
  std::vector<Duration> times;
  for (const auto& [id, progress] : after) {
    const auto previous = before.find(id);
    if (previous == before.end() || previous->second.written_bytes < progress.written_bytes) {
      times.push_back(progress.min_round_trip_time);
    }
  }
  if (times.empty()) return std::nullopt;
  const auto median = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, median);
  return std::min(*median, kMaxRoundTripTime);
}

}  // namespace

SendSample CompareSendProgress(const RpcServer::SendProgressMap& before, const RpcServer::SendProgressMap& after) {
  SendSample sample;
  for (const auto& [id, progress] : after) {
    const auto found = before.find(id);
    if (found == before.end() || progress.acknowledged_bytes < found->second.acknowledged_bytes) continue;
    const SendProgress& previous = found->second;
    sample.acknowledged_bytes += progress.acknowledged_bytes - previous.acknowledged_bytes;
    if (progress.acknowledged_bytes >= std::max(previous.written_bytes, previous.acknowledged_bytes + 1)) {
      ++sample.prompt_count;
    } else if (progress.acknowledged_bytes + progress.segment_bytes < previous.written_bytes) {
      // A single segment proves nothing, because the receiver may delay its acknowledgement.
      ++sample.late_count;
    }
  }
  return sample;
}

Task<> SendMonitor::RunSampler() {
  RpcServer::SendProgressMap before = server_.ListSendProgress();
  Duration round_trip_time = GetMedianRoundTripTime({}, before).value_or(Duration::zero());
  TimePoint start_time = runtime_.Now();
  while (idle_time_ < kIdleTimeout) {
    co_await runtime_.Sleep(round_trip_time + kMaxQueueingDelay);
    RpcServer::SendProgressMap after = server_.ListSendProgress();
    const TimePoint now = runtime_.Now();
    SendSample sample = CompareSendProgress(before, after);
    sample.duration = now - std::exchange(start_time, now);
    // Requests that wait for the site's CPU or disk are as late as those that wait for its link.
    if (server_.GetQueueingDelay() > kMaxQueueingDelay) sample.late_count += std::exchange(sample.prompt_count, 0);
    capacity_.AddSample(sample, now);
    idle_time_ += sample.duration;
    round_trip_time = GetMedianRoundTripTime(before, after).value_or(round_trip_time);
    before = std::move(after);
  }
}

}  // namespace rowan

#include "rpc/packet_loss.h"

#include "runtime/synchronization.h"

namespace rowan {
namespace {

constexpr Duration kMinRetransmissionDelay = 150ms;
// A path on which more probes in a row are not fast has a delay, in which a loss would not stand out.
constexpr Duration kMaxFastProbeTime = 50ms;
constexpr size_t kMaxConsecutiveSlowCount = 3;
// With a loss of 5%, such a series has a probability of 0.6%.
constexpr size_t kLosslessSeriesLength = 100;

}  // namespace

Task<Result<size_t>> CountLostProbes(RpcClient& rpc_client, Address address, EncodedRequest probe,
                                     Duration max_duration, std::function<void()> on_first_loss) {
  Runtime& runtime = rpc_client.runtime();
  // Other traffic on the connection would make TCP repeat a lost packet at once.
  RpcClient prober(runtime, rpc_client.options());
  prober.SetPeerDirectory(rpc_client.SharePeerDirectory());
  const TimePoint deadline = runtime.Now() + max_duration;
  size_t lost_count = 0;
  // The first probe includes the handshake, so it counts as following a slow one.
  size_t consecutive_slow_count = 1;
  for (size_t series_length = 0; series_length < kLosslessSeriesLength && lost_count < kMinLostProbeCount;) {
    const TimePoint start_time = runtime.Now();
    const Result<Buffer> response = co_await prober.CallEncoded(address, probe, deadline - start_time);
    const Duration time = runtime.Now() - start_time;
    const bool has_expired = runtime.Now() >= deadline;
    if (!response.ok() && (!has_expired || series_length + lost_count == 0)) co_return response.status();
    ++series_length;
    if (consecutive_slow_count == 0 && time >= kMinRetransmissionDelay) {
      if (++lost_count == 1 && on_first_loss) on_first_loss();
      series_length = 0;
      rpc_client.RecordStall(address);
    }
    if (has_expired) break;
    consecutive_slow_count = time < kMaxFastProbeTime ? 0 : consecutive_slow_count + 1;
    if (consecutive_slow_count > kMaxConsecutiveSlowCount) {
      co_return MakeError(ErrorCode::kUnavailable, "{} answers too slowly for a test of packet loss", address);
    }
  }
  co_return lost_count;
}

Task<bool> LosesMorePackets(RpcClient& rpc_client, Address address, Address reference_address, EncodedRequest probe) {
  // Tests are repeated while every path loses packets, so one lossless series would soon occur by chance.
  constexpr int kReferenceSeriesCount = 2;
  int lossless_series_count = 0;
  const auto test_reference = [&]() -> Task<> {
    for (; lossless_series_count < kReferenceSeriesCount; ++lossless_series_count) {
      const Result<size_t> count = co_await CountLostProbes(rpc_client, reference_address, probe);
      if (!count.ok() || *count > 0) break;
    }
  };
  TaskGroup reference_test;
  const Result<size_t> lost_count = co_await CountLostProbes(
      rpc_client, std::move(address), probe, kMaxLossTestDuration, [&] { reference_test.Spawn(test_reference()); });
  if (!lost_count.ok() || *lost_count < kMinLostProbeCount) co_return false;
  co_await reference_test.Join();
  co_return lossless_series_count == kReferenceSeriesCount;
}

}  // namespace rowan

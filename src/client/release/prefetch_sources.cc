#include "client/release/prefetch_sources.h"

#include <algorithm>

#include "client/jobs/job_meter.h"

namespace rowan {
namespace {

// A read may be waiting for the block, so a prefetch gives up sooner than a read would.
constexpr Duration kFetchTimeout = 1s;
constexpr Duration kFetchSilenceTimeout = 250ms;
constexpr Duration kFailedSourceDelay = 5s;
constexpr size_t kMaxGuessCount = 256;
// A site's rate or window is outdated after this long.
constexpr Duration kMaxGuessDelay = 2s;
// A site's retry delay grows with the number of its guessing hosts, and their rates shrink.
constexpr Duration kMaxUncontendedRetryDelay = 40ms;
constexpr uint64_t kMinUncontendedRate = 8 * kMiB;
constexpr Duration kUncontendedDuration = 10s;
constexpr Duration kContendedDuration = 10s;

}  // namespace

bool PrefetchSources::IsAvoided(const Address& address) {
  return runtime_.Now() < sources_[address].avoidance_end_time || sites_.IsAvoided(address);
}

TimePoint PrefetchSources::GetGuessTime(const Address& address) {
  const Source& source = sources_[address];
  return source.guess_count < source.max_guess_count ? source.next_guess_time : TimePoint::max();
}

TimePoint PrefetchSources::GetGuessTime() { return GetGuessTime(ChooseSource(/*is_guess=*/true)); }

// The near site with the least work from this host, so that a slow site gets a small share.
const Address& PrefetchSources::ChooseSource(bool is_guess) {
  const auto get_rank = [&, now = runtime_.Now()](const Address& address) {
    return std::tuple(IsAvoided(address), is_guess ? std::max(GetGuessTime(address), now) : now,
                      sources_[address].in_flight_bytes);
  };
  const Address* best = &sites_.current_address();
  for (const Address& address : sites_.near_addresses()) {
    if (get_rank(address) < get_rank(*best)) best = &address;
  }
  return *best;
}

Task<Result<BufferList>> PrefetchSources::FetchStream(PrefetchRequest request) {
  const Address address = ChooseSource(/*is_guess=*/false);
  sources_[address].in_flight_bytes += request.GetMaxReplySize();
  return Fetch(address, request, /*is_guess=*/false);
}

Task<Result<BufferList>> PrefetchSources::FetchGuess(PrefetchRequest request) {
  const Address address = ChooseSource(/*is_guess=*/true);
  const TimePoint now = runtime_.Now();
  Source& source = sources_[address];
  if (now > source.next_guess_time + kMaxGuessDelay) {
    source.max_guess_count = Source().max_guess_count;
    source.bytes_per_second = 0;
  }
  source.next_guess_time = now;
  if (source.bytes_per_second > 0) {
    source.next_guess_time +=
        std::min<Duration>(Duration(1s) * request.GetCostBytes() / source.bytes_per_second, kMaxGuessDelay);
  }
  ++source.guess_count;
  source.in_flight_bytes += request.GetMaxReplySize();
  return Fetch(address, request, /*is_guess=*/true);
}

Task<Result<BufferList>> PrefetchSources::Fetch(Address address, PrefetchRequest request, bool is_guess) {
  Source& source = sources_[address];
  TransferWindow::Transfer transfer(sites_.download_window(), request.GetMaxReplySize());
  transfer.Start();
  std::optional<ResponseTimeEstimator::Request> timed_request;
  if (address == sites_.current_address()) timed_request.emplace(estimator_, request.GetMaxReplySize(), runtime_.Now());
  const Duration timeout = kFetchTimeout + sites_.download_window().EstimateDrainTime();
  Result<BufferList> data =
      co_await (is_guess ? CallPrefetch(address, request, timeout) : CallRead(address, request, timeout));
  source.in_flight_bytes -= request.GetMaxReplySize();
  const bool is_complete = data.ok() && data->size() == request.GetMaxReplySize();
  if (is_guess) {
    --source.guess_count;
    source.max_guess_count = is_complete ? std::min(source.max_guess_count + 1, kMaxGuessCount) : 1;
  }
  if (is_complete) {
    transfer.Finish(data->size());
    RecordJobLoad(LoadKind::kRead, data->size());
    if (timed_request) timed_request->RecordResponse(runtime_.Now());
    co_return data;
  }
  if (is_guess && data.ok() && data->empty() && runtime_.Now() < source.next_guess_time) {
    co_return MakeError(ErrorCode::kOverloaded);
  }
  source.avoidance_end_time = source.next_guess_time = runtime_.Now() + kFailedSourceDelay;
  co_return MakeError(ErrorCode::kUnavailable);
}

// Returns no data if the site has refused the request.
Task<Result<BufferList>> PrefetchSources::CallPrefetch(Address address, PrefetchRequest request, Duration timeout) {
  Source& source = sources_[address];
  Result<PrefetchResponse> response =
      co_await sites_.rpc_client().Call(address, request, timeout, kFetchSilenceTimeout);
  ROWAN_CO_RETURN_IF_ERROR(response);
  const bool is_uncontended = response->retry_delay <= kMaxUncontendedRetryDelay &&
                              (response->bytes_per_second == 0 || response->bytes_per_second >= kMinUncontendedRate);
  few_competitors_end_time_ = is_uncontended ? runtime_.Now() + kUncontendedDuration : TimePoint::min();
  many_competitors_end_time_ = is_uncontended ? TimePoint::min() : runtime_.Now() + kContendedDuration;
  if (response->retry_delay > Duration::zero()) {
    const Duration delay = std::min(response->retry_delay, kMaxGuessDelay);
    // The jitter separates hosts that have started together.
    source.next_guess_time = runtime_.Now() + delay / 2 + runtime_.GetRandomDuration(delay);
    busy_end_time_ = source.next_guess_time + delay;
  } else {
    source.bytes_per_second = response->bytes_per_second;
    busy_end_time_ = TimePoint::min();
  }
  co_return std::move(response->data);
}

Task<Result<BufferList>> PrefetchSources::CallRead(Address address, PrefetchRequest request, Duration timeout) {
  ROWAN_CO_ASSIGN_OR_RETURN(ReadResponse response, co_await sites_.rpc_client().Call(address, request.ToReadRequest(),
                                                                                     timeout, kFetchSilenceTimeout));
  co_return std::move(response.data);
}

}  // namespace rowan

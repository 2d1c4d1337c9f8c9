// Spreads a host's prefetches over its near sites, at the rate that each site has left for it
// (journal/spare-capacity.md).
#pragma once

#include <map>

#include "client/connection/response_time_estimator.h"
#include "client/connection/server_pool.h"
#include "rpc/schema/prefetch.h"

namespace rowan {

class PrefetchSources {
 public:
  // `estimator` gets the requests to the current site of `sites`.
  PrefetchSources(ServerPool& sites, ResponseTimeEstimator& estimator) : sites_(sites), estimator_(estimator) {}

  // From when FetchGuess may be called. TimePoint::max() if one of its calls must complete first.
  TimePoint GetGuessTime();
  // Whether no site has admitted a guess since one was refused, a short time ago.
  bool AreSitesBusy() const { return runtime_.Now() < busy_end_time_; }
  // Whether the latest reply, a short time ago, has shown that few hosts compete for the spare capacity.
  bool HasFewCompetitors() const { return runtime_.Now() < few_competitors_end_time_; }
  // Whether it has shown the opposite.
  bool HasManyCompetitors() const { return runtime_.Now() < many_competitors_end_time_; }

  // Both make one attempt, and return all ranges of `request` or an error. The caller must run the task.
  // For data that may never be read. kOverloaded if the site has no spare capacity.
  Task<Result<BufferList>> FetchGuess(PrefetchRequest request);
  // For the continuation of a sequential read, which sites treat as a read. `request` has one range.
  Task<Result<BufferList>> FetchStream(PrefetchRequest request);

 private:
  struct Source {
    uint64_t in_flight_bytes = 0;
    TimePoint avoidance_end_time = TimePoint::min();  // After a failure.
    // The guesses in flight, and their limit. That doubles with each round trip, and returns to 1 after a refusal.
    size_t guess_count = 0;
    size_t max_guess_count = 2;
    uint64_t bytes_per_second = 0;  // As in PrefetchResponse.
    TimePoint next_guess_time;
  };

  bool IsAvoided(const Address& address);
  TimePoint GetGuessTime(const Address& address);
  const Address& ChooseSource(bool is_guess);
  Task<Result<BufferList>> Fetch(Address address, PrefetchRequest request, bool is_guess);
  Task<Result<BufferList>> CallPrefetch(Address address, PrefetchRequest request, Duration timeout);
  Task<Result<BufferList>> CallRead(Address address, PrefetchRequest request, Duration timeout);

  ServerPool& sites_;
  ResponseTimeEstimator& estimator_;
  Runtime& runtime_ = sites_.runtime();
  std::map<Address, Source> sources_;
  TimePoint busy_end_time_ = TimePoint::min();
  TimePoint few_competitors_end_time_ = TimePoint::min();
  TimePoint many_competitors_end_time_ = TimePoint::min();
};

}  // namespace rowan

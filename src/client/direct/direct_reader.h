// A host's end of direct reads (rpc/schema/direct_path.h). If a store fails or is slow, the whole read is repeated
// through the gateway (I6), which can ask other stores, decode, and follow the forwards of recoded objects.
#pragma once

#include "base/hedge_budget.h"
#include "client/connection/server_pool.h"

namespace rowan {

class DirectReader {
 public:
  explicit DirectReader(ServerPool& pool) : pool_(pool) {}

  bool ShouldPlan(size_t length) const {
    return pool_.MayUseDirectPath(length) && !cooldown_.IsActive(pool_.runtime().Now()) &&
           !pool_.download_window().IsLinkSlow();
  }
  // False while gateways answer with the data instead of a plan.
  bool expects_plans() const { return expects_plans_; }
  // One attempt of `request`. `attempts` must outlive the task.
  Task<Result<ReadResponse>> Read(ServerPool::Attempts& attempts, ReadRequest request);

 private:
  // These two race to set `result`. The first does so only if it succeeds, and always sets `status`.
  Task<> ReadFromStores(DirectReadPlan plan, ReadResponse response, Future<Result<ReadResponse>> result,
                        Future<Status> status);
  static Task<> ReadFromGateway(ServerPool::Attempts& attempts, ReadRequest request,
                                Future<Result<ReadResponse>> result);
  Task<Result<BufferList>> ExecutePlan(DirectReadPlan plan);

  ServerPool& pool_;
  bool expects_plans_ = true;
  // A moving average of the plans' durations.
  Duration typical_duration_ = 25ms;
  HedgeBudget hedge_budget_;
  Cooldown cooldown_;
  // Further reads wait here instead of in the network, where a long queue would look like a failed store.
  Semaphore window_{16 * kMiB};
  TaskGroup store_reads_;
};

}  // namespace rowan

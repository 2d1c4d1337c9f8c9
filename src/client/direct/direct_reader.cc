#include "client/direct/direct_reader.h"

#include "payload/range_reader.h"

namespace rowan {
namespace {

constexpr Duration kMinHedgeDelay = 30ms;
constexpr Duration kMaxHedgeDelay = 500ms;
constexpr int kHedgeDelayFactor = 4;
constexpr int kPeaksPerHedgeDelay = 2;
constexpr int kPeaksPerHedgeDelayWithHandshake = 4;
constexpr int kAveragedSampleCount = 8;

}  // namespace

Task<Result<ReadResponse>> DirectReader::Read(ServerPool::Attempts& attempts, ReadRequest request) {
  const TimePoint start_time = pool_.runtime().Now();
  ROWAN_CO_ASSIGN_OR_RETURN(PlanReadResponse planned,
                            co_await attempts.Call(PlanReadRequest{request, pool_.store_links().GetRevocationCount()}));
  expects_plans_ = planned.plan.has_value();
  if (!planned.plan) {
    co_return std::move(planned.read);
  }
  pool_.store_links().RecordGatewayLatency(pool_.runtime().Now() - start_time);
  const Semaphore::Permit permit = co_await window_.Acquire(request.range.length);
  const Future<Result<ReadResponse>> result;
  const Future<Status> store_status;
  const auto is_responsive = [&](const StoreRead& read) { return pool_.store_links().IsResponsive(read.store); };
  const int peak_count = std::ranges::all_of(planned.plan->store_reads, is_responsive)
                             ? kPeaksPerHedgeDelay
                             : kPeaksPerHedgeDelayWithHandshake;
  // It outlasts a hedge that wins, so that a store's silence is noticed.
  store_reads_.Spawn(ReadFromStores(*std::move(planned.plan), std::move(planned.read), result, store_status));
  // A hedge would be as slow as everything else.
  const Duration hedge_delay =
      std::max(std::clamp(kHedgeDelayFactor * typical_duration_, kMinHedgeDelay, kMaxHedgeDelay),
               peak_count * pool_.store_links().GetPeakLatency());
  hedge_budget_.RecordRead();
  std::ignore = co_await RunWithTimeout(pool_.runtime(), hedge_delay, store_status.Get());
  const bool is_hedged = !store_status.is_set() && hedge_budget_.TrySpendHedge();
  TaskGroup hedge;
  if (is_hedged || !(co_await store_status.Get()).ok()) {
    ++pool_.runtime().metrics().GetValue("client_direct_read_fallbacks_total");
    hedge.Spawn(ReadFromGateway(attempts, request, result));
  }
  co_return co_await result.Take();
}

Task<> DirectReader::ReadFromStores(DirectReadPlan plan, ReadResponse response, Future<Result<ReadResponse>> result,
                                    Future<Status> status) {
  Runtime& runtime = pool_.runtime();
  const TimePoint start_time = runtime.Now();
  Result<BufferList> data = co_await ExecutePlan(std::move(plan));
  status.Set(data.status());
  if (data.ok()) {
    typical_duration_ += (runtime.Now() - start_time - typical_duration_) / kAveragedSampleCount;
    runtime.metrics().GetValue("client_direct_read_bytes_total") += data->size();
    response.data = *std::move(data);
    result.Set(std::move(response));
  } else if (data.code() != ErrorCode::kNotFound) {
    cooldown_.RecordFailure(runtime.Now(), pool_.download_window().EstimateDrainTime());
  }
}

Task<> DirectReader::ReadFromGateway(ServerPool::Attempts& attempts, ReadRequest request,
                                     Future<Result<ReadResponse>> result) {
  result.Set(co_await attempts.Call(request));
}

Task<Result<BufferList>> DirectReader::ExecutePlan(DirectReadPlan plan) {
  std::vector<Task<Result<BufferList>>> calls;
  for (const StoreRead& read : plan.store_reads) {
    calls.push_back(pool_.store_links().Read(read.store, read.request));
  }
  const std::vector<Result<BufferList>> responses = co_await RunAll(std::move(calls));
  std::map<uint32_t, BufferList> parts_by_offset;
  for (size_t index = 0; index < responses.size(); ++index) {
    const auto& [store, request, target_offsets] = plan.store_reads[index];
    const Result<BufferList>& bytes = responses[index];
    ROWAN_CO_RETURN_IF_ERROR(bytes);
    if (bytes->size() != request.GetMaxReplySize() || target_offsets.size() != request.ranges.size()) {
      co_return MakeError(ErrorCode::kCorrupt, "{} has sent {} bytes, which do not fit the plan", store.name,
                          bytes->size());
    }
    for (size_t range_index = 0, offset = 0; range_index < target_offsets.size(); ++range_index) {
      const uint32_t length = request.ranges[range_index].length;
      parts_by_offset[target_offsets[range_index]] = bytes->Slice(offset, length);
      offset += length;
    }
  }
  parts_by_offset.try_emplace(plan.length);
  BufferList data;
  for (const auto& [offset, part] : parts_by_offset) {
    if (offset < data.size() || offset + part.size() > plan.length) {
      co_return MakeError(ErrorCode::kCorrupt, "a plan for {} bytes has a range at offset {}", plan.length, offset);
    }
    AppendZeros(data, offset - data.size());
    data.Append(part);
  }
  co_return data;
}

}  // namespace rowan

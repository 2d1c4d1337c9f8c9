// GroupRunner's calls to the witnesses and the observers (I15).
#include <algorithm>

#include "raft/group_runner.h"

namespace rowan {
namespace {

// A store with a slow disk answers pings, and gets the longer timeout.
constexpr Duration kWitnessCallTimeout = 5s;
constexpr Duration kWitnessSilenceTimeout = 1s;

}  // namespace

void GroupRunner::SetDesiredWitnesses(std::vector<GroupMember> stores) {
  desired_witnesses_ = stores;
  core_->SetDesiredWitnesses(std::move(stores));
}

void GroupRunner::StartWitnessTasks(RaftOutput& output) {
  for (WitnessCall& call : output.witness_calls) witness_calls_.Spawn(CallWitness(std::move(call)));
  if (output.index_awaiting_all_voters && unanimity_timer_.size() == 0) {
    unanimity_timer_.Spawn(WaitForAllVoters(output.index_awaiting_all_voters));
  }
  if (output.needs_observers && observer_query_.size() == 0) observer_query_.Spawn(QueryObservers());
}

Task<> GroupRunner::CallWitness(WitnessCall call) {
  const Result<WitnessResponse> response =
      co_await host_.rpc_client.Call(call.address, call.request, kWitnessCallTimeout, kWitnessSilenceTimeout);
  if (!is_running()) co_return;
  core_->CompleteWitnessCall(call.request, response);
  ScheduleStep();
}

// The witnesses would take about as long as the majority has, so the other voters get that time first. Busy disks make
// every voter slow, and the witnesses' flushes would add to that load.
Task<> GroupRunner::WaitForAllVoters(LogIndex index) {
  const Duration majority_time = proposals_.empty() ? Duration() : host_.runtime.Now() - proposals_.front().start_time;
  co_await host_.runtime.Sleep(
      std::clamp(majority_time, RaftOptions::kMinUnanimityTimeout, RaftOptions::kMaxUnanimityTimeout));
  core_->EndWaitForAllVoters(index);
  ScheduleStep();
}

Task<> GroupRunner::QueryObservers() {
  std::vector<Task<Result<CommitPoint>>> calls;
  const std::vector<Observer> observers = host_.list_observers ? host_.list_observers() : std::vector<Observer>();
  calls.reserve(observers.size());
  for (const Observer& observer : observers) {
    calls.push_back(
        host_.rpc_client.Call(observer.address, GetWitnessRecordRequest{config_.id}, RaftOptions::kObserverTimeout));
  }
  ObserverReport report{.observer_count = calls.size()};
  for (size_t index = 0; const Result<CommitPoint>& record : co_await RunAll(std::move(calls))) {
    const Observer& observer = observers[index++];
    if (!record.ok() && !observer.gateway_name.empty()) report.silent_gateway_name = observer.gateway_name;
    if (!record.ok()) continue;
    ++report.response_count;
    if (*record > report.highest) report.highest_name = observer.name;
    report.highest = std::max(report.highest, *record);
  }
  core_->RecordObservers(report);
  ScheduleStep();
  // Delays the next query. The observers of a new cluster are starting at the same time.
  co_await host_.runtime.Sleep(core_->is_founding() ? GetTickInterval(host_.options) : RaftOptions::kObserverTimeout);
}

}  // namespace rowan

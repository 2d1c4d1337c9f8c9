// Overload in virtual time, against a modelled bottleneck: a FIFO queue with a fixed service time, then a fixed delay.
#include <list>

#include "rpc/admission_policy.h"
#include "unit/rpc/rpc_fixture.h"

namespace rowan {
namespace {

struct WorkRequest {
  static constexpr Method kMethod{4, "Work", Role::kClient, MethodKind::kHostIo};
  using Response = Empty;
  Duration stall{};
  size_t reply_size = 0;
  uint64_t resource_index = 0;

  size_t GetMaxReplySize() const { return reply_size; }
};

struct DiskRequest {
  static constexpr Method kMethod{5, "Disk", Role::kServer, MethodKind::kDiskIo};
  using Response = Empty;
};

// When each of two resources will have served its queue.
using IdleTimes = std::array<TimePoint, 2>;

class ModelPolicy final : public AdmissionPolicy {
 public:
  ModelPolicy(Runtime& runtime, const IdleTimes& idle_times, const Duration& foreign_delay, const bool& is_queue_hidden)
      : runtime_(runtime), idle_times_(idle_times), foreign_delay_(foreign_delay), is_queue_hidden_(is_queue_hidden) {}

  std::optional<Classification> ClassifyRequest(uint16_t /*method_id*/, const Buffer& encoded) override {
    const WorkRequest request = *DecodeMessage<WorkRequest>(encoded);
    return Classification{request.resource_index, request.reply_size};
  }
  ResourceLoad GetLoad(uint64_t request_class, Lane /*lane*/) override {
    const Duration delay = idle_times_[request_class] - runtime_.Now();
    if (is_queue_hidden_) return {.utilization = delay > 0s ? 1.0 : 0.0};
    return {.pressure = ConvertToSeconds(std::max(delay, foreign_delay_)) / 0.008};
  }

 private:
  Runtime& runtime_;
  const IdleTimes& idle_times_;
  const Duration& foreign_delay_;
  const bool& is_queue_hidden_;
};

class AdmissionTest : public RpcTest {
 protected:
  struct Host {
    explicit Host(Runtime& runtime) : client(runtime) {}

    RpcClient client;
    int64_t success_count = 0;
    int64_t error_count = 0;
    Duration max_latency{};
    TaskGroup callers;
  };

  AdmissionTest() {
    simulator_.SetNetworkLatency(50us);
    StartServer();
    server_->Register<WorkRequest>(this, &AdmissionTest::HandleWork);
    server_->Register<DiskRequest>([this](const PeerIdentity& peer, DiskRequest) { return HandleWork(peer, {}); });
    server_->SetAdmissionPolicy(
        std::make_unique<ModelPolicy>(server_host_.runtime(), idle_times_, foreign_delay_, is_queue_hidden_));
  }

  Host& AddHost(int caller_count, WorkRequest request = {}, Duration timeout = 10s) {
    Host& host =
        hosts_.emplace_back(simulator_.AddHost(fmt::format("host-{}", hosts_.size()), Role::kClient).runtime());
    for (int index = 0; index < caller_count; ++index) host.callers.Spawn(RunCaller(host, request, timeout));
    return host;
  }
  // Afterwards the hosts' counts are those of one second.
  void MeasureAfter(Duration warmup) {
    simulator_.RunFor(warmup);
    for (Host& host : hosts_) {
      host.success_count = host.error_count = 0;
      host.max_latency = {};
    }
    simulator_.RunFor(1s);
  }

  Duration service_time_ = 100us;
  Duration base_latency_ = 2ms;
  // A queue of other servers' requests.
  Duration foreign_delay_{};
  // The resource reports only its utilization, as if its queue were in the senders' batches.
  bool is_queue_hidden_ = false;

 private:
  Task<Result<Empty>> HandleWork(const PeerIdentity&, WorkRequest request) {
    Runtime& runtime = server_host_.runtime();
    TimePoint& idle_time = idle_times_[request.resource_index];
    idle_time = std::max(idle_time, runtime.Now()) + service_time_;
    co_await runtime.Sleep(idle_time - runtime.Now() + foreign_delay_ + base_latency_ + request.stall);
    co_return Empty();
  }

  static Task<> RunCaller(Host& host, WorkRequest request, Duration timeout) {
    while (true) {
      const TimePoint start_time = host.client.runtime().Now();
      const Result<Empty> result = co_await host.client.Call(kServerAddress, request, timeout, 700ms);
      ++(result.ok() ? host.success_count : host.error_count);
      host.max_latency = std::max(host.max_latency, host.client.runtime().Now() - start_time);
    }
  }

  IdleTimes idle_times_;
  std::list<Host> hosts_;
};

TEST_F(AdmissionTest, HostsGetEqualSharesAndALightHostALowLatency) {
  const Host& heaviest = AddHost(3000);
  const Host& heavy = AddHost(300);
  const Host& light = AddHost(1);
  MeasureAfter(3s);
  EXPECT_NEAR(heaviest.success_count, 5000, 250);
  EXPECT_NEAR(heavy.success_count, 5000, 250);
  // In one FIFO queue it would be 330 ms.
  EXPECT_LT(light.max_latency, 20ms);
}

TEST_F(AdmissionTest, LimitFollowsTheLatencyOfTheNetworkInBothDirections) {
  const Host& heavy = AddHost(3000);
  const Host& light = AddHost(1);
  for (const Duration latency : {Duration(40ms), Duration(2ms)}) {
    base_latency_ = latency;
    MeasureAfter(12s);
    simulator_.RunFor(7s);  // Includes a probe.
    EXPECT_GT(heavy.success_count, 8 * 9000);
    MeasureAfter(0s);
    EXPECT_LT(light.max_latency, 3 * latency + 25ms);
  }
}

TEST_F(AdmissionTest, DelayWithoutAQueueRaisesTheLimit) {
  const Host& host = AddHost(2000);
  simulator_.RunFor(2s);
  base_latency_ = 400ms;
  MeasureAfter(4s);
  EXPECT_EQ(server_->GetWaitingRequestCount(), 0);
  EXPECT_LT(host.max_latency, 420ms);
}

TEST_F(AdmissionTest, SaturationWithoutAnAnnouncedQueueLowersTheLimit) {
  is_queue_hidden_ = true;
  base_latency_ = 400ms;
  const Host& heavy = AddHost(3000);
  const Host& light = AddHost(1);
  simulator_.RunFor(4s);
  base_latency_ = 2ms;
  MeasureAfter(2s);
  EXPECT_GT(heavy.success_count, 9500);
  // The initial limit of 512 requests takes 51 ms, and all requests would take 300 ms.
  EXPECT_LT(light.max_latency, 60ms);
}

TEST_F(AdmissionTest, StalledResourceTakesNoCapacityFromAnother) {
  AddHost(8000, {.stall = 5s, .resource_index = 1});
  const Host& unaffected = AddHost(10);
  MeasureAfter(1s);
  EXPECT_GT(server_->GetWaitingRequestCount(), 3000);
  EXPECT_GT(unaffected.success_count, 4000);
}

TEST_F(AdmissionTest, BacklogOfAStallWaitsForAdmission) {
  AddHost(8000, {.stall = 5s});
  simulator_.RunFor(1s);
  EXPECT_GT(server_->GetWaitingRequestCount(), 7000);
}

TEST_F(AdmissionTest, ServerAnnouncesItsDiskQueueButNotItsDiskLatency) {
  RpcClient peer(simulator_.AddHost("gateway").runtime());
  const auto measure_delay = [&](int caller_count) {
    const auto call_repeatedly = [&]() -> Task<> {
      while (true) std::ignore = co_await peer.Call(kServerAddress, DiskRequest{}, 10s);
    };
    TaskGroup callers;
    for (int index = 0; index < caller_count; ++index) callers.Spawn(call_repeatedly());
    simulator_.RunFor(1s);
    return peer.GetQueueingDelay(kServerAddress) / 1ms;
  };
  EXPECT_NEAR(measure_delay(1000), 90, 10);
  EXPECT_EQ(peer.GetServerUtilization(kServerAddress), 1);
  base_latency_ = 100ms;
  EXPECT_EQ(measure_delay(50), 0);
  EXPECT_LT(peer.GetServerUtilization(kServerAddress), 0.8);
}

TEST_F(AdmissionTest, DelayThatOthersCauseLeavesAFastServerItsShare) {
  service_time_ = 25us;
  const Host& host = AddHost(1000);
  simulator_.RunFor(300ms);
  foreign_delay_ = 14ms;
  MeasureAfter(0s);
  EXPECT_GT(host.success_count, 16'000);
}

TEST_F(AdmissionTest, StalledRequestsDoNotKeepOthersOut) {
  AddHost(2000, {.stall = 2s});
  AddHost(200, {.stall = 2s, .reply_size = kMiB});
  const Host& unaffected = AddHost(100);
  MeasureAfter(1s);
  EXPECT_GT(unaffected.success_count, 8000);
}

TEST_F(AdmissionTest, AbandonedCallsLeaveTheQueue) {
  service_time_ = 1ms;
  Host& host = AddHost(3000);
  simulator_.RunFor(2s);
  EXPECT_GT(server_->GetWaitingRequestCount(), 2000);
  host.callers.Cancel();
  simulator_.RunFor(10ms);
  EXPECT_EQ(server_->GetWaitingRequestCount(), 0);
}

TEST_F(AdmissionTest, ThroughputHoldsWhenMostRequestsMissTheirDeadlines) {
  service_time_ = 1ms;
  const Host& host = AddHost(10'000, {}, /*timeout=*/1s);
  MeasureAfter(10s);
  EXPECT_GT(host.error_count, 5000);
  EXPECT_GT(host.success_count, 900);
  EXPECT_EQ(host.client.runtime().metrics().GetValue("rpc_connections_opened_total"), 1);
}

}  // namespace
}  // namespace rowan

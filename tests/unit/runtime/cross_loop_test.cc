#include "runtime/cross_loop.h"

#include <atomic>

#include "simulator/simulator.h"
#include "unit/runtime/posix_fixture.h"

namespace rowan {
namespace {

struct Service {
  Runtime& runtime;
  std::vector<int> values;
  // Held by each call of Block.
  Semaphore blocked_calls{1};

  Task<Status> Block() {
    const Semaphore::Permit permit = co_await blocked_calls.Acquire();
    co_await runtime.Sleep(Duration::max());
    co_return Status();
  }
};

std::unique_ptr<LoopOwner<Service>> StartService(Runtime& parent) {
  return *LoopOwner<Service>::Start(parent, "service", [](Runtime& loop) { return std::make_unique<Service>(loop); });
}

Task<Result<std::vector<int>>> GetValues(Service& service) { co_return service.values; }

// Runs each test on real threads and in the simulator.
class CrossLoopTest : public PosixFixture, public testing::WithParamInterface<bool> {
 protected:
  Runtime& GetRuntime() { return GetParam() ? simulator_.runtime() : *runtime_; }
  template <typename T>
  T Await(Task<T> task) {
    return GetParam() ? simulator_.Run(std::move(task)) : RunTask(std::move(task));
  }
  template <typename Function>
  auto Call(Function function) {
    return Await(remote_.Call(GetRuntime(), std::move(function)));
  }
  // Returns once the call has started on the other loop.
  void StartBlockedCall(TaskGroup& group, std::optional<Status>& result) {
    group.Spawn(internal::StoreResult(remote_.Call(GetRuntime(), std::mem_fn(&Service::Block)), result));
    ASSERT_TRUE(Call(GetValues).ok());
  }

  Simulator simulator_{1};
  std::unique_ptr<LoopOwner<Service>> owner_ = StartService(GetRuntime());
  Remote<Service> remote_ = owner_->remote();
};

INSTANTIATE_TEST_SUITE_P(IsSimulated, CrossLoopTest, testing::Bool());

TEST_P(CrossLoopTest, PostsAndCallsStartInOrder) {
  std::vector<int> expected;
  for (int value = 0; value < 1000; ++value) {
    expected.push_back(value);
    remote_.Post([value](Service& service) { service.values.push_back(value); });
  }
  EXPECT_EQ(*Call(GetValues), expected);
}

TEST_P(CrossLoopTest, CapturesOutliveSuspensions) {
  const Result<std::string> result =
      Call([text = std::string(100, 'x')](Service& service) -> Task<Result<std::string>> {
        co_await service.runtime.Sleep(1ms);
        co_return text;
      });
  EXPECT_EQ(*result, std::string(100, 'x'));
}

TEST_P(CrossLoopTest, CancellingTheCallerCancelsTheRemoteTask) {
  std::optional<Status> result;
  TaskGroup group;
  StartBlockedCall(group, result);
  const auto count_free_permits = [](Service& service) -> Task<Result<size_t>> {
    co_return service.blocked_calls.available();
  };
  EXPECT_EQ(*Call(count_free_permits), 0);
  group.Cancel();
  EXPECT_EQ(*Call(count_free_permits), 1);
}

TEST_P(CrossLoopTest, DestroyingTheObjectFailsStartedAndLaterCalls) {
  std::optional<Status> result;
  TaskGroup group;
  StartBlockedCall(group, result);
  owner_.reset();
  EXPECT_EQ(Call(GetValues).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(result.value_or(Status()).code, ErrorCode::kOutcomeUnknown);
}

TEST_P(CrossLoopTest, ChildLoopCallsItsParent) {
  Service parent{GetRuntime(), {7}};
  CallReceiver<Service> receiver(GetRuntime(), parent);
  const auto call_parent = [remote = receiver.remote()](Service& child) {
    return remote.Call(child.runtime, GetValues);
  };
  EXPECT_EQ(*Call(call_parent), std::vector{7});
  receiver.Close();
  EXPECT_EQ(Call(call_parent).code(), ErrorCode::kUnavailable);
}

TEST_P(CrossLoopTest, LoopsShareTheDataDirectory) {
  const Status written = Call([](Service& service) -> Task<Status> {
    ROWAN_CO_ASSIGN_OR_RETURN(const auto file,
                              co_await service.runtime.disk().OpenFile("file", Disk::OpenMode::kCreateIfMissing));
    co_return co_await file->WriteUncached(0, Buffer::Copy(GenerateBytes(kPageBytes)), Durability::kSynced);
  });
  ASSERT_EQ(written, Status());
  const auto file = *Await(GetRuntime().disk().OpenFile("file", Disk::OpenMode::kExisting));
  EXPECT_EQ(Await(file->Read(0, kPageBytes))->view(), GenerateBytes(kPageBytes));
}

using LoopMetricsTest = PosixFixture;

TEST_F(LoopMetricsTest, SumsLoopsAndKeepsTheCountersOfAnEndedOne) {
  const auto count = [](Service& service) {
    service.runtime.metrics().GetValue("calls_total") += 2;
    service.runtime.metrics().GetValue("connections") += 3;
  };
  Service parent{*runtime_};
  count(parent);
  auto owner = StartService(*runtime_);
  owner->remote().Post(count);
  EXPECT_EQ(RunTask(runtime_->CollectMetrics()), (Metrics::Values{{"calls_total", 4}, {"connections", 6}}));
  owner.reset();
  EXPECT_EQ(RunTask(runtime_->CollectMetrics()), (Metrics::Values{{"calls_total", 4}, {"connections", 3}}));
}

}  // namespace
}  // namespace rowan

// RaftGroup::RunBatchReads on a simulated store, in which one key in four needs the disk.
#include <gtest/gtest.h>

#include <algorithm>

#include "raft/loaded_record_store.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"
#include "unit/raft/test_group.h"

namespace rowan {
namespace {

class BatchReadsTest : public testing::Test {
 protected:
  void SetUp() override {
    group_.StartAll();
    ASSERT_TRUE(group_.WaitUntil([&] { return group_.FindLeader() == 0; }, 1s));
    group_.simulator().RunFor(1s);
  }

  TestGroup group_{1, 3, 3};
};

TEST_F(BatchReadsTest, LoadsEachRecordOnceAndRepeatsOnlyTheReadsThatMissed) {
  // Far more than the simulated store caches.
  constexpr size_t kKeyCount = 10'000;
  group_.SetLoadEnabled(false);
  group_.simulator().RunFor(10s);
  const uint64_t load_count = group_.SumMetric("raft_background_reads_total");
  std::vector<size_t> call_counts(2 * kKeyCount);
  const auto read = [&](size_t index) {
    ++call_counts[index];
    if (index % 2 == 0) group_.GetStore(0).Get(fmt::format("absent-{}", index));
  };
  ASSERT_TRUE(group_.simulator().Run(group_.GetGroup(0)->RunBatchReads(call_counts.size(), read)).ok());
  for (size_t index = 0; index < call_counts.size(); ++index) ASSERT_LE(call_counts[index], 2 - index % 2) << index;
  EXPECT_EQ(group_.SumMetric("raft_background_reads_total") - load_count, std::ranges::count(call_counts, 2));
}

TEST_F(BatchReadsTest, ManyBatchesLetTheLoopHandleEvents) {
  constexpr size_t kBatchCount = 100;
  constexpr size_t kBatchSize = 128;
  Runtime& runtime = group_.GetHost(0).runtime();
  size_t read_count = 0;
  size_t read_count_at_next_turn = 0;
  std::optional<Timer> timer;
  const auto read = [&](size_t /*index*/) {
    if (read_count++ == 0) timer.emplace(runtime, runtime.Now(), [&] { read_count_at_next_turn = read_count; });
  };
  std::vector<Task<Status>> batches;
  while (batches.size() < kBatchCount) batches.push_back(group_.GetGroup(0)->RunBatchReads(kBatchSize, read));
  group_.simulator().Run(RunAll(std::move(batches)));
  group_.simulator().RunFor(1s);
  EXPECT_EQ(read_count, kBatchCount * kBatchSize);
  EXPECT_LT(read_count_at_next_turn, read_count / 4);
}

// Leases are granted on the results.
TEST_F(BatchReadsTest, AllReadsEndAtThePresentState) {
  group_.GetHost(0).SetDiskLatency(100ms);
  RaftGroup& leader = *group_.GetGroup(0);
  const LogIndex first_index = leader.GetStatus().applied_index;
  std::vector<LogIndex> read_indexes(2000);
  const auto read = [&](size_t index) {
    read_indexes[index] = leader.GetStatus().applied_index;
    if (index % 2 == 0) group_.GetStore(0).Get(fmt::format("absent-{}", index));
  };
  ASSERT_TRUE(group_.simulator().Run(leader.RunBatchReads(read_indexes.size(), read)).ok());
  EXPECT_GT(read_indexes.front(), first_index);
  EXPECT_EQ(std::ranges::count(read_indexes, read_indexes.front()), read_indexes.size());
}

TEST(LoadedRecordStoreTest, WriteOutdatesTheLoadedValues) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.AddHost("host");
  host.Start([](Runtime&) -> Task<> { co_await WaitQueue().Wait(); });
  const auto backing_store = *simulator.Run(host.runtime().disk().OpenKeyValueStore("store", {}));
  LoadedRecordStore store(*backing_store);
  LoadedRecords records;
  store.BeginLoad(records);
  records.values["key"] = "loaded";
  const auto has_loaded_value = [&] {
    Result<std::optional<std::string>> value;
    store.RunWithRecords(records, [&] { value = store.GetCached("key"); });
    return value.ok() && *value == "loaded";
  };
  EXPECT_TRUE(has_loaded_value());
  ASSERT_TRUE(simulator.Run(store.Write({{"key", "written"}})).ok());
  EXPECT_FALSE(has_loaded_value());
  store.BeginLoad(records);
  EXPECT_FALSE(has_loaded_value());
}

}  // namespace
}  // namespace rowan

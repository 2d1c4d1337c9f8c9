#include "site/job_trace_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace rowan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(JobProfileTest, RanksTheMajorityFirstAndOmitsRarePages) {
  JobProfile profile;
  profile.AddReads({{"assets/rare", "assets/some"}, {{0, 0, 1}, {1, 7, 0b11}}});
  for (int index = 0; index < 8; ++index) profile.AddReads({{"assets/all"}, {{0, 3, 0b100}, {0, 1, 0b1}}});
  profile.AddReads({{"assets/some"}, {{0, 7, 0b110}}});
  const JobTrace trace = profile.RankPages();
  EXPECT_THAT(trace.paths, ElementsAre("assets/all", "assets/some"));
  EXPECT_THAT(trace.blocks, ElementsAre(TracedBlock{0, 3, 0b100}, TracedBlock{0, 1, 0b1}, TracedBlock{1, 7, 0b10}));
}

TEST(JobProfileTest, ForgetsWhatTheJobNoLongerReads) {
  JobProfile profile;
  for (const char* path : {"assets/old", "assets/new"}) {
    for (int index = 0; index < 200; ++index) profile.AddReads({{path}, {{0, 0, 1}}});
  }
  EXPECT_THAT(profile.counts().paths, ElementsAre("assets/new"));
}

TEST(JobProfileTest, HasABoundedSizeAndThenStillLearnsOtherFiles) {
  JobProfile profile;
  JobTrace reads{{"assets/huge"}};
  for (uint64_t index = 0; index < 100'000; ++index) reads.blocks.push_back({0, index, 1});
  profile.AddReads(reads);
  EXPECT_LT(profile.size_bytes(), 9 * kMiB);
  EXPECT_EQ(profile.RankPages().blocks.size(), kMaxTracedBlockCount);
  reads.paths = {"assets/other"};
  for (int index = 0; index < 4; ++index) profile.AddReads(reads);
  EXPECT_THAT(profile.RankPages().paths, ElementsAre("assets/other"));
}

class JobTraceStoreTest : public testing::Test {
 protected:
  void RestartStore(size_t capacity_bytes = kMiB) {
    if (store_) simulator_.Run(CompleteTask(store_->Flush()));
    store_.emplace(runtime_, capacity_bytes);
    simulator_.Run(CompleteTask(store_->Load()));
  }
  ErrorCode ReportReads(const std::string& job, JobTrace reads) {
    return simulator_.Run(CallStore({"assets", job, std::move(reads)})).code();
  }
  std::vector<std::string> ListPaths(const std::string& job, const std::string& channel = "assets") {
    return simulator_.Run(CallStore({.channel = channel, .job = job, .requests_trace = true}))->paths;
  }
  static Task<Empty> CompleteTask(Task<> task) {
    co_await task;
    co_return Empty();
  }
  Task<Result<JobTrace>> CallStore(TraceJobRequest request) { co_return store_->TraceJob(request); }

  Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddHost("site").runtime();
  std::optional<JobTraceStore> store_;
};

TEST_F(JobTraceStoreTest, KeepsTheLatestJobsOfEachChannelAcrossRestarts) {
  RestartStore(/*capacity_bytes=*/600);
  for (const char* job : {"a", "b"}) EXPECT_EQ(ReportReads(job, {{job}, {{0, 0, 1}}}), ErrorCode::kOk);
  RestartStore(/*capacity_bytes=*/600);
  EXPECT_THAT(ListPaths("a"), ElementsAre("a"));
  EXPECT_THAT(ListPaths("a", "approved"), IsEmpty());
  EXPECT_EQ(ReportReads("c", {{"c"}, {{0, 0, 1}}}), ErrorCode::kOk);
  RestartStore();
  EXPECT_THAT(ListPaths("a"), ElementsAre("a"));
  EXPECT_THAT(ListPaths("b"), IsEmpty());
  EXPECT_THAT(ListPaths("c"), ElementsAre("c"));
}

TEST_F(JobTraceStoreTest, RefusesInvalidReads) {
  RestartStore();
  EXPECT_EQ(ReportReads("", {}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(ReportReads("a", {{"path"}, {{1, 0, 1}}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(ReportReads("a", {{std::string(kMaxTracedPathBytes + 1, 'x')}, {{0, 0, 1}}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(ReportReads("a", {{"path"}, std::vector<TracedBlock>(kMaxTracedBlockCount + 1)}),
            ErrorCode::kInvalidArgument);
  EXPECT_THAT(ListPaths("a"), IsEmpty());
}

}  // namespace
}  // namespace rowan

// A mount's process may end at any suspension point, so its retained records must be consistent at each of them.
#include <fcntl.h>

#include "simulation/mount_scenario.h"

namespace rowan {
namespace {

class RetainedRecordsTest : public MountScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // As a successor would find them now.
  static size_t CountRecords(const Mount& mount, RecordKind kind) {
    RetainedMemory memory(mount.memory_file.get());
    const std::vector<RetainedRecord> records = memory.GetScope(kVolumeScope).TakeInheritedRecords(kind);
    return records.size();
  }

  // Opens the file, either writes or locks it, and closes it, in bursts between which no thread has it open.
  static Task<> UseFile(Mount& mount, uint64_t node, pid_t thread_id, bool is_writer) {
    SimulatedKernel& kernel = mount.kernel;
    auto& thread = kernel.inspector().AddThread({thread_id, /*is_inspectable=*/true, {.capabilities = UINT64_MAX}});
    for (int round = 0; round < kRoundCount; ++round) {
      const TimePoint end_time = kernel.runtime().Now() + kRoundDuration;
      co_await kernel.runtime().Sleep(kernel.runtime().GetRandomDuration(20ms));
      const auto file = co_await kernel.OpenUnchecked(thread, node, is_writer ? O_WRONLY : O_RDONLY);
      EXPECT_THAT(file, IsOk());
      if (is_writer) EXPECT_THAT(co_await kernel.Write(thread, *file, 0, "data", 4), IsOk());
      if (!is_writer) EXPECT_THAT(co_await kernel.SetFlock(thread, *file, F_RDLCK), IsOk());
      if (!is_writer) EXPECT_THAT(co_await kernel.SetFlock(thread, *file, F_UNLCK), IsOk());
      EXPECT_THAT(co_await kernel.Close(thread, *file), IsOk());
      co_await kernel.runtime().Sleep(std::max(end_time - kernel.runtime().Now(), Duration()));
    }
  }

  static constexpr uint32_t kVolumeScope = 0;
  static constexpr int kRoundCount = 20;
  static constexpr Duration kRoundDuration = 150ms;
};

TEST_P(RetainedRecordsTest, FileHasAtMostOneRecordAtEveryInstant) {
  StartCluster({.seed = GetParam()});
  Mount& mount = AddMount();
  mount.memory.EnableErasure();
  const SimulatedKernel::File created = *Run(mount.kernel.Create(mount.thread, "file", O_WRONLY));
  ASSERT_EQ(CountRecords(mount, RecordKind::kOpenFile), 1);
  ASSERT_THAT(Run(mount.kernel.Close(mount.thread, created)), IsOk());

  TaskGroup users;
  for (pid_t id = 10; id < 16; ++id) users.Spawn(UseFile(mount, created.node, id, /*is_writer=*/id == 10));
  while (users.size() > 0) {
    cluster_->RunFor(500us);
    ASSERT_LE(CountRecords(mount, RecordKind::kOpenFile), 1);
    ASSERT_LE(CountRecords(mount, RecordKind::kKernelSize), 1);
  }
  EXPECT_EQ(CountRecords(mount, RecordKind::kOpenFile), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetainedRecordsTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace rowan

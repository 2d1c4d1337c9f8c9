// A live mount's answers to the kernel's request sequences (I19), for each kind of caller.
#include <sys/stat.h>

#include "simulation/scenario.h"
#include "simulation/simulated_kernel.h"

namespace rowan {
namespace {

constexpr uint32_t kGroupId = 3001;
constexpr size_t kRoundCount = 40;

enum class Visibility : uint8_t { kInspectable, kNotInspectable, kOtherNamespace };

// The second parameter is whether the mounts use write-back.
class LiveMountTest : public ScenarioTest, public testing::WithParamInterface<std::tuple<Visibility, bool>> {
 protected:
  void SetUp() override {
    StartCluster();
    const auto [visibility, uses_write_back] = GetParam();
    kernel_ = std::make_unique<SimulatedKernel>(MountVolume({.uses_write_back = uses_write_back}));
    other_ = &MountVolume({.uses_write_back = uses_write_back});
    thread_ = &kernel_->AddThread({.id = visibility == Visibility::kOtherNamespace ? 0 : 7,
                                   .is_inspectable = visibility == Visibility::kInspectable,
                                   .credentials = {1001, {kGroupId}}});
  }

  InodeId CreateFile(std::string name) {
    return Run(other_->volume().Mutate(CreateInode{kRootInode, std::move(name), S_IFREG | 0644}))->attributes->inode;
  }
  void MutateOnOtherHost(Operation operation) {
    ASSERT_THAT(Run(other_->volume().Mutate(std::move(operation))), IsOk());
  }
  Task<> AppendContinuously(InodeId file) {
    while (true) EXPECT_THAT(co_await kernel_->AppendByte(file), IsOk());
  }
  Task<Status> RenameOnOtherHost(std::string source, std::string target) {
    co_await other_->runtime().Sleep(other_->runtime().GetRandomDuration(15ms));
    const RenameEntry rename{kRootInode, std::move(source), kRootInode, std::move(target)};
    co_return (co_await other_->volume().Mutate(rename)).status();
  }

  std::unique_ptr<SimulatedKernel> kernel_;
  SimulatedKernel::Thread* thread_ = nullptr;
  SimulatedClient* other_ = nullptr;
};

TEST_P(LiveMountTest, ChecksUseTheCurrentModeAlthoughRepliesAreDiscarded) {
  const InodeId file = CreateFile("log");
  ASSERT_THAT(Run(kernel_->Open(*thread_, "log")), IsOk());
  TaskGroup writer;
  writer.Spawn(AppendContinuously(file));
  for (size_t round = 0; round < kRoundCount; ++round) {
    const bool is_granted = round % 2 == 1;
    MutateOnOtherHost(SetAttributes{.inode = file, .mode = is_granted ? 0640 : 0604, .group_id = kGroupId});
    const ErrorCode code = round % 4 < 2 ? Run(kernel_->CheckReadAccess(*thread_, "log")).code
                                         : Run(kernel_->Open(*thread_, "log")).code();
    ASSERT_EQ(code, is_granted ? ErrorCode::kOk : ErrorCode::kPermissionDenied) << "round " << round;
  }
  EXPECT_GT(kernel_->discarded_reply_count(), 0);
}

TEST_P(LiveMountTest, NoAnswerComesFromAnEarlierCall) {
  for (size_t round = 0; round < kRoundCount; ++round) {
    const InodeId file = CreateFile("new");
    MutateOnOtherHost(RenameEntry{kRootInode, "new", kRootInode, "file"});
    ASSERT_EQ(Run(kernel_->Stat(*thread_, "file"))->inode, file);
    MutateOnOtherHost(SetAttributes{.inode = file, .size = 1});
    ASSERT_EQ(Run(kernel_->OpenUnchecked(*thread_, file))->size, 1);
    MutateOnOtherHost(SetAttributes{.inode = file, .size = 2});
    ASSERT_EQ(Run(kernel_->Open(*thread_, "file"))->size, 2);
    if (round % 3 == 0) {
      MutateOnOtherHost(RemoveEntry{kRootInode, "file"});
      ASSERT_EQ(Run(kernel_->Stat(*thread_, "file")).code(), ErrorCode::kNotFound);
    }
    const Version expected_version = Run(other_->reader().RunQuery(GetAttributesQuery{kRootInode}))->content_version;
    ASSERT_EQ(Run(kernel_->Stat(*thread_, ""))->content_version, expected_version);
  }
}

TEST_P(LiveMountTest, OnlyOneOfTwoEqualRenamesSucceeds) {
  if (thread_->id == 0) GTEST_SKIP() << "the two lookups of a rename cannot be paired without a thread id";
  for (size_t round = 0; round < kRoundCount; ++round) {
    CreateFile("queued");
    const Future<Status> other_rename = Start(RenameOnOtherHost("queued", "claimed"));
    const Status status = Run(kernel_->Rename(*thread_, "queued", "claimed"));
    ASSERT_EQ(status.code, Run(other_rename.Get()).ok() ? ErrorCode::kNotFound : ErrorCode::kOk) << "round " << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Callers, LiveMountTest,
                         testing::Combine(testing::Values(Visibility::kInspectable, Visibility::kNotInspectable,
                                                          Visibility::kOtherNamespace),
                                          testing::Bool()));

}  // namespace
}  // namespace rowan

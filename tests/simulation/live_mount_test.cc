// A live mount's answers to the kernel's request sequences (I19), for each kind of caller.
#include <sys/stat.h>

#include "fuse/page_cache/page_cache.h"
#include "runtime/shared_memory.h"
#include "simulation/scenario.h"
#include "simulation/simulated_kernel.h"

namespace rowan {
namespace {

constexpr uint32_t kGroupId = 3001;
constexpr size_t kRoundCount = 40;
constexpr size_t kMaxOpenFileCount = 200;

enum class Visibility : uint8_t { kInspectable, kNotInspectable };

// The second parameter is whether the mounts use write-back.
class LiveMountTest : public ScenarioTest, public testing::WithParamInterface<std::tuple<Visibility, bool>> {
 protected:
  void SetUp() override {
    StartCluster();
    const auto [visibility, uses_write_back] = GetParam();
    other_ = &MountVolume({.uses_write_back = uses_write_back});
    MutateOnOtherHost(SetAttributes{.inode = kRootInode, .mode = 0777});
    SimulatedClient& host = MountVolume();
    kernel_ = std::make_unique<SimulatedKernel>(host.runtime(), memory_);
    const VolumeClientOptions options{.volume_name = kVolumeName,
                                      .host_name = host.host().name(),
                                      .uses_write_back = uses_write_back,
                                      .chooses_gateway = false};
    LiveMountOptions mount_options;
    mount_options.max_open_file_count = kMaxOpenFileCount;
    ASSERT_THAT(Run(kernel_->Mount(host.pool(), options, mount_options)), IsOk());
    thread_ = &kernel_->inspector().AddThread(
        {.id = 7, .is_inspectable = visibility == Visibility::kInspectable, .credentials = {1001, {kGroupId}}});
  }

  InodeId CreateFile(std::string name) {
    return Run(other_->volume().Mutate(CreateInode{kRootInode, std::move(name), S_IFREG | 0666}))->attributes->inode;
  }
  void MutateOnOtherHost(Operation operation) {
    ASSERT_THAT(Run(other_->volume().Mutate(std::move(operation))), IsOk());
  }
  Result<std::string> ReadOnOtherHost(InodeId file, ByteRange range) {
    ROWAN_ASSIGN_OR_RETURN(const BufferList data, Run(other_->reader().Read(file, range)));
    return std::string(data.Flatten().view());
  }
  Task<> AppendContinuously(InodeId inode) {
    SimulatedThread& root = kernel_->inspector().AddThread({8, /*is_inspectable=*/true, {.capabilities = UINT64_MAX}});
    const auto file = co_await kernel_->OpenUnchecked(root, inode.value(), O_WRONLY | O_APPEND);
    while (true) EXPECT_THAT(co_await kernel_->Write(root, *file, 0, "x", 1), IsOk());
  }
  Task<Status> RenameOnOtherHost(std::string source, std::string target) {
    co_await other_->runtime().Sleep(other_->runtime().GetRandomDuration(15ms));
    const RenameEntry rename{kRootInode, std::move(source), kRootInode, std::move(target)};
    co_return (co_await other_->volume().Mutate(rename)).status();
  }

  const FileDescriptor memory_file_ = *SharedMemory::CreateFile("records");
  RetainedMemory memory_{memory_file_.get()};
  std::unique_ptr<SimulatedKernel> kernel_;
  SimulatedKernel::Thread* thread_ = nullptr;
  SimulatedClient* other_ = nullptr;
};

// The kernel checks an append against its own size, and fails it with EFBIG at kMaxFileBytes.
TEST_P(LiveMountTest, PartialLookupInventsNoSizeAfterTheCloseOfAnInheritedHandle) {
  const InodeId file = CreateFile("log");
  ASSERT_THAT(Run(kernel_->Stat(*thread_, "log")), IsOk());
  PageCache successor(*kernel_, NodeMap(0),
                      [this](InodeId inode) { return other_->reader().RunQuery(GetAttributesQuery{inode}); });
  successor.RestoreHandle(file, /*handle=*/1, /*is_writable=*/true);
  successor.RemoveHandle(file, /*handle=*/1);
  cluster_->RunFor(1ms);
  EXPECT_EQ(Run(successor.PreparePartialReply({.inode = file, .mode = S_IFREG})).size, 0);
}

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
    ASSERT_EQ(Run(kernel_->Stat(*thread_, "file"))->ino, file.value());
    MutateOnOtherHost(SetAttributes{.inode = file, .size = 1});
    ASSERT_THAT(Run(kernel_->OpenUnchecked(*thread_, file.value())), IsOk());
    ASSERT_EQ(kernel_->GetCachedSize(file.value()), 1);
    MutateOnOtherHost(SetAttributes{.inode = file, .size = 2});
    ASSERT_THAT(Run(kernel_->Open(*thread_, "file")), IsOk());
    ASSERT_EQ(kernel_->GetCachedSize(file.value()), 2);
    if (round % 3 == 0) {
      MutateOnOtherHost(RemoveEntry{kRootInode, "file"});
      ASSERT_EQ(Run(kernel_->Stat(*thread_, "file")).code(), ErrorCode::kNotFound);
    }
    const WallTime expected_time = Run(other_->reader().RunQuery(GetAttributesQuery{kRootInode}))->modification_time;
    const fuse_attr root = *Run(kernel_->Stat(*thread_, ""));
    ASSERT_EQ(WallTime(std::chrono::seconds(root.mtime) + Duration(root.mtimensec)), expected_time);
  }
}

TEST_P(LiveMountTest, WritesAreVisibleAtOnceAndShortOnesReadNoMemoryOfTheCaller) {
  const InodeId inode = CreateFile("frame");
  const auto file = *Run(kernel_->Open(*thread_, "frame", O_WRONLY));
  std::string expected;
  for (size_t round = 0; round < kRoundCount; ++round) {
    const std::string data(4096, static_cast<char>('A' + round));
    ASSERT_THAT(Run(kernel_->Write(*thread_, file, expected.size(), data, data.size() / 2)), IsOk());
    expected += data;
    if (round % 8 == 3) ASSERT_EQ(Run(kernel_->Stat(*thread_, "frame"))->size, expected.size());
    if (round % 16 == 15) ASSERT_THAT(ReadOnOtherHost(inode, {0, kMiB}), IsOkAndHolds(expected));
  }
  ASSERT_THAT(Run(kernel_->Close(*thread_, file)), IsOk());
  EXPECT_EQ(kernel_->inspector().memory_read_count(), 0);
  kernel_.reset();  // As in a crash, whatever is still buffered is lost.
  EXPECT_THAT(ReadOnOtherHost(inode, {0, kMiB}), IsOkAndHolds(expected));
}

TEST_P(LiveMountTest, SplitWriteIsCompleteAndForAnInspectableCallerAtomic) {
  constexpr size_t kBufferBytes = 100;
  constexpr size_t kCallBytes = 600 * kBufferBytes;
  const InodeId inode = CreateFile("frame");
  const auto file = *Run(kernel_->Open(*thread_, "frame", O_WRONLY));
  size_t torn_count = 0;
  std::string previous;
  for (size_t round = 0; round < kRoundCount; ++round) {
    const std::string data(kCallBytes, static_cast<char>('A' + round));
    const Future<Status> write = Start(kernel_->Write(*thread_, file, 0, data, kBufferBytes));
    while (!write.is_set()) {
      const std::string seen = *ReadOnOtherHost(inode, {0, kCallBytes});
      torn_count += seen != data && seen != previous;
      cluster_->RunFor(1ms);
    }
    ASSERT_THAT(Run(write.Get()), IsOk());
    ASSERT_THAT(ReadOnOtherHost(inode, {0, kMiB}), IsOkAndHolds(data));
    previous = data;
  }
  EXPECT_EQ(torn_count == 0, thread_->is_inspectable) << torn_count << " reads were torn";
}

TEST_P(LiveMountTest, OnlyOneOfTwoEqualRenamesSucceeds) {
  for (size_t round = 0; round < kRoundCount; ++round) {
    CreateFile("queued");
    const Future<Status> other_rename = Start(RenameOnOtherHost("queued", "claimed"));
    const Status status = Run(kernel_->Rename(*thread_, "queued", "claimed"));
    ASSERT_EQ(status.code, Run(other_rename.Get()).ok() ? ErrorCode::kNotFound : ErrorCode::kOk) << "round " << round;
  }
}

class InspectableCallerTest : public LiveMountTest {};
TEST_P(InspectableCallerTest, KernelSizeIsLoweredAlthoughShortReadsAreIgnored) {
  const InodeId inode = CreateFile("cache");
  for (size_t round = 0; round < kRoundCount; ++round) {
    MutateOnOtherHost(SetAttributes{.inode = inode, .size = 64 * kKiB});
    const auto file = *Run(kernel_->Open(*thread_, "cache"));
    const uint64_t size = 1000 * round;
    MutateOnOtherHost(SetAttributes{.inode = inode, .size = size});
    ASSERT_THAT(Run(kernel_->ReadPages(*thread_, file, {0, 64 * kKiB})), IsOkAndHolds(std::string(size, 0)));
    ASSERT_EQ(kernel_->GetCachedSize(file.node), size);
    ASSERT_THAT(Run(kernel_->Close(*thread_, file)), IsOk());
  }
}

TEST_P(InspectableCallerTest, ShortReadWaitsForATruncationWhoseThreadOnlySeemsToHaveRun) {
  MutateOnOtherHost(SetAttributes{.inode = CreateFile("file"), .size = 8192});
  const SimulatedKernel::File file = *Run(kernel_->Open(*thread_, "file", O_RDWR));
  SimulatedThread& writer = kernel_->inspector().AddThread({8, /*is_inspectable=*/true, {.capabilities = UINT64_MAX}});
  const auto truncate_file = [&]() -> Task<> { EXPECT_THAT(co_await kernel_->Truncate(writer, file, 0, 1s), IsOk()); };
  TaskGroup truncation;
  truncation.Spawn(truncate_file());
  cluster_->RunFor(500ms);
  ASSERT_EQ(kernel_->GetCachedSize(file.node), 8192);
  EXPECT_EQ(*Run(kernel_->ReadPages(*thread_, file, {0, 8192})), "");
  EXPECT_EQ(kernel_->GetCachedSize(file.node), 0);
}

// The kernel's size cannot show whether the reply to a write is still to come, and neither can the writer's CPU time.
TEST_P(InspectableCallerTest, WriterThatOnlySeemsToHaveRunExposesNoPadding) {
  const InodeId inode = CreateFile("file");
  const SimulatedKernel::File file = *Run(kernel_->Open(*thread_, "file", O_RDWR));
  ASSERT_THAT(Run(kernel_->ReadPages(*thread_, file, {0, 4096})), IsOk());
  SimulatedThread& writer = kernel_->inspector().AddThread({8, /*is_inspectable=*/true, {.capabilities = UINT64_MAX}});
  const auto write = Start(kernel_->Write(writer, file, 0, std::string(4096, 'x'), 4096, /*stall=*/1s));
  cluster_->RunFor(500ms);
  MutateOnOtherHost(SetAttributes{.inode = inode, .size = 100});
  const Result<std::string> page = Run(kernel_->ReadPages(*thread_, file, {0, 4096}));
  ASSERT_THAT(Run(write.Get()), IsOk());
  const bool exposes_padding = page.ok() && kernel_->HasPages(file.node) && kernel_->GetCachedSize(file.node) > 100;
  EXPECT_FALSE(exposes_padding);
}

// Such a writer raises the kernel's size when it gets the page.
TEST_P(InspectableCallerTest, ShortReadIsRefusedWhileAWriterMayWaitForItsPage) {
  const InodeId inode = CreateFile("file");
  const SimulatedKernel::File file = *Run(kernel_->Open(*thread_, "file", O_RDWR));
  ASSERT_THAT(Run(kernel_->ReadPages(*thread_, file, {0, 4096})), IsOk());
  SimulatedThread& writer = kernel_->inspector().AddThread({8, /*is_inspectable=*/true, {.capabilities = UINT64_MAX}});
  writer.wait_state = WaitState::kPage;
  ASSERT_THAT(Run(kernel_->Write(writer, file, 0, std::string(4096, 'x'), 4096)), IsOk());
  MutateOnOtherHost(SetAttributes{.inode = inode, .size = 0});
  for (const WaitState state : {WaitState::kPage, WaitState::kUnknown, WaitState::kRunnable}) {
    writer.wait_state = state;
    EXPECT_EQ(Run(kernel_->ReadPages(*thread_, file, {0, 4096})).code(), ErrorCode::kInterrupted);
  }
  writer.wait_state = WaitState::kOther;
  EXPECT_THAT(Run(kernel_->ReadPages(*thread_, file, {0, 4096})), IsOk());
}

TEST_P(InspectableCallerTest, PageFaultsDoNotStarveAGrowthThatATruncationHasOvertaken) {
  const InodeId inode = CreateFile("cache");
  MutateOnOtherHost(SetAttributes{.inode = inode, .size = 100});
  const auto file = *Run(kernel_->Open(*thread_, "cache"));
  ASSERT_THAT(Run(kernel_->ReadPages(*thread_, file, {0, 4096})), IsOk());
  MutateOnOtherHost(SetAttributes{.inode = inode, .size = 9000});
  const auto stat = Start(kernel_->Stat(*thread_, "cache"));
  cluster_->RunFor(60ms);  // The growth is now searching for the users of the padded page.
  MutateOnOtherHost(SetAttributes{.inode = inode, .size = 5000});
  SimulatedThread& mapper = kernel_->inspector().AddThread({9, /*is_inspectable=*/true});
  for (int count = 0; count < 1000 && !stat.is_set(); ++count) {
    ASSERT_THAT(Run(kernel_->ReadPages(mapper, file, {4096, 4096}, CallKind::kUnknown)), IsOk());
  }
  ASSERT_TRUE(stat.is_set());
  EXPECT_EQ(kernel_->GetCachedSize(file.node), 5000);
}

TEST_P(LiveMountTest, KernelHasTheSizeOfAnAsynchronousWriteBesideATruncation) {
  const InodeId inode = CreateFile("cache");
  const auto file = *Run(kernel_->Open(*thread_, "cache", O_RDWR));
  SimulatedThread& truncator =
      kernel_->inspector().AddThread({9, /*is_inspectable=*/true, {.capabilities = UINT64_MAX}});
  size_t later_write_count = 0;
  for (size_t round = 0; round < kRoundCount; ++round) {
    ASSERT_THAT(Run(kernel_->Truncate(truncator, file, 8192, /*stall=*/{})), IsOk());
    const auto write = Start(kernel_->WriteAsynchronously(*thread_, file, 0, "data", /*delay=*/round * 1ms));
    if (round % 2 == 0) {
      ASSERT_THAT(Run(kernel_->Truncate(truncator, file, 0, /*stall=*/{})), IsOk());
    } else {
      MutateOnOtherHost(SetAttributes{.inode = inode, .size = 0});
    }
    ASSERT_THAT(Run(write.Get()), IsOk());
    if (ReadOnOtherHost(inode, {0, 4})->empty()) continue;
    ++later_write_count;
    EXPECT_GE(kernel_->GetCachedSize(file.node), 4) << round;
  }
  EXPECT_GT(later_write_count, 0);
}

TEST_P(LiveMountTest, WriteWaitsForTheEndOfAnotherHostsCacheLock) {
  const InodeId inode = CreateFile("index");
  const auto file = *Run(kernel_->Open(*thread_, "index", O_WRONLY));
  MutateOnOtherHost(SetLock{inode, MakeCacheLock(LockType::kSharedCache)});
  EXPECT_FALSE(Run(kernel_->Write(*thread_, file, 0, "refused", 7)).ok());
  const auto write = Start(kernel_->Write(*thread_, file, 0, "data", 4));
  cluster_->RunFor(1s);
  EXPECT_FALSE(write.is_set());
  MutateOnOtherHost(SetLock{inode, MakeCacheLock(LockType::kUnlocked)});
  EXPECT_THAT(Run(write.Get()), IsOk());
  EXPECT_EQ(*ReadOnOtherHost(inode, {0, 10}), "data");
}

TEST_P(LiveMountTest, OpenBeyondTheLimitFails) {
  std::vector<SimulatedKernel::File> files;
  for (size_t index = 0; index < kMaxOpenFileCount; ++index) {
    files.push_back(*Run(kernel_->Create(*thread_, std::to_string(index), O_RDONLY)));
  }
  CreateFile("existing");
  const std::string expected_message = fmt::format("errno {}", ENFILE);
  EXPECT_EQ(Run(kernel_->Open(*thread_, "existing")).status().message, expected_message);
  EXPECT_EQ(Run(kernel_->Create(*thread_, "new", O_RDONLY)).status().message, expected_message);
  EXPECT_THAT(Run(kernel_->Open(*thread_, "0")), IsOk());
  ASSERT_THAT(Run(kernel_->Close(*thread_, files.back())), IsOk());
  EXPECT_THAT(Run(kernel_->Create(*thread_, "new", O_RDONLY)), IsOk());
}

template <typename... Visibilities>
auto CombineWithWriteBack(Visibilities... visibilities) {
  return testing::Combine(testing::Values(visibilities...), testing::Bool());
}

using enum Visibility;
INSTANTIATE_TEST_SUITE_P(Callers, LiveMountTest, CombineWithWriteBack(kInspectable, kNotInspectable));
INSTANTIATE_TEST_SUITE_P(Callers, InspectableCallerTest, CombineWithWriteBack(kInspectable));

}  // namespace
}  // namespace rowan

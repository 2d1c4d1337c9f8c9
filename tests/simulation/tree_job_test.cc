// Tree copies and removals, and the change feed, on whole clusters.
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"
#include "simulation/tunables.h"

namespace rowan {
namespace {

// Enough for a copy of several steps.
constexpr size_t kEmptyFileCount = 200;
constexpr size_t kFileCount = 4;
constexpr ByteRange kFileRange{250'000, 20'000};  // It spans two chunks.

// The write id of each file.
using Content = std::array<uint64_t, kFileCount>;

template <typename BeginOperation>
Task<Status> RunTreeJob(SimulatedClient& client, BeginOperation operation) {
  ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult begun, co_await client.volume().Mutate(operation));
  for (const GetTreeJobQuery query{operation.directory, TreeJobId(begun.version.value())};;) {
    const Result<TreeJobStatus> status = co_await client.reader().RunQuery(query);
    if (status.ok() && status->has_ended) co_return status->outcome;
    if (!status.ok() && !IsRetryable(status.code())) co_return status.status();
    co_await client.runtime().Sleep(5ms);
  }
}

// Each generation of a shot is copied, changed and removed, so its copy alone keeps the shared objects. Every step is
// repeated until it succeeds, so lost data keeps the workload from ending.
class TreeWorkload {
 public:
  TreeWorkload(SimulatedCluster& cluster, RandomSource random)
      : cluster_(cluster),
        random_(random),
        writer_(cluster, cluster.AddClientHost("copier")),
        observer_(cluster, cluster.AddClientHost("observer")) {
    volume_ = cluster.CreateVolume(fmt::format("{}shots", kTemporaryVolumePrefix));
    EXPECT_TRUE(cluster.simulator().RunUntilComplete(CreateShot()));
  }

  Task<> Run() {
    while (!is_stopping || generation_ < 2) co_await RunGeneration();
    co_await RemoveShot(generation_);
    // The copies and removals alone must give back every inode and object.
    std::ignore = co_await Repeat([&]() -> Task<Status> {
      ROWAN_CO_ASSIGN_OR_RETURN(const VolumeUsage usage, co_await observer_.reader().RunQuery(GetUsageQuery()));
      ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<ObjectUsage> objects,
                                co_await cluster_.CallVolume(ListVolumeObjectsRequest{volume_.group, volume_.id}));
      co_return usage.inode_count == 1 && objects.empty() ? Status() : MakeError(ErrorCode::kBusy);
    });
    co_await CheckFeed();
    for (SimulatedClient* client : {&writer_, &observer_}) std::ignore = co_await client->volume().Close();
    std::ignore = co_await Repeat([&]() -> Task<Status> {
      const DeleteVolumeRequest request{
          .request_id = cluster_.MakeRequestId(), .name = volume_.name, .is_permanent = true};
      const Status status = (co_await cluster_.CallCatalog(request)).status();
      co_return status.code == ErrorCode::kNotFound ? Status() : status;
    });
  }

  bool is_stopping = false;

 private:
  static std::string GetName(size_t generation) { return fmt::format("shot{}", generation); }

  template <typename Function>
  auto Repeat(Function attempt) -> decltype(attempt()) {
    for (;; co_await cluster_.runtime().Sleep(100ms)) {
      if (auto result = co_await attempt(); result.ok()) co_return result;
    }
  }

  // InodeId() if the name is absent.
  Task<InodeId> LookUp(SimulatedClient& client, InodeId directory, std::string name) {
    co_return *co_await Repeat([&]() -> Task<Result<InodeId>> {
      const Result<Attributes> found = co_await client.reader().RunQuery(LookupQuery{directory, name});
      if (found.code() == ErrorCode::kNotFound || found.code() == ErrorCode::kStale) co_return InodeId();
      co_return found.ok() ? Result<InodeId>(found->inode) : found.status();
    });
  }

  Task<> CreateShot() {
    for (SimulatedClient* client : {&writer_, &observer_}) {
      EXPECT_THAT(co_await client->OpenVolume(volume_.name), IsOk());
    }
    const InodeId shot =
        (co_await writer_.volume().Mutate(CreateInode{kRootInode, GetName(0), S_IFDIR | 0777}))->attributes->inode;
    const InodeId empty_files =
        (co_await writer_.volume().Mutate(CreateInode{shot, "empty", S_IFDIR | 0777}))->attributes->inode;
    std::vector<Task<Result<MutationResult>>> creations;
    for (size_t index = 0; index < kEmptyFileCount; ++index) {
      creations.push_back(writer_.volume().Mutate(CreateInode{empty_files, std::to_string(index), S_IFREG}));
    }
    co_await RunAll(std::move(creations));
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_THAT(co_await writer_.CreateFile(std::to_string(index), shot), IsOk());
      co_await WriteFile(0, index, content_);
    }
    EXPECT_THAT(co_await observer_.volume().Mutate(KeepChangeFeed()), IsOk());
  }

  Task<> WriteFile(size_t generation, size_t index, Content& content) {
    const InodeId file =
        co_await LookUp(writer_, co_await LookUp(writer_, kRootInode, GetName(generation)), std::to_string(index));
    content[index] = ++last_write_id_;
    std::ignore = co_await Repeat([&]() -> Task<Status> {
      // The truncation ends the mark of an attempt that has failed.
      ROWAN_CO_RETURN_IF_ERROR(co_await writer_.volume().Mutate(SetAttributes{.inode = file, .size = 0}));
      ROWAN_CO_RETURN_IF_ERROR(co_await writer_.WritePattern(file, kFileRange, content[index]));
      co_return (co_await writer_.volume().Mutate(CloseFile{file})).status();
    });
  }

  // It leaves the observer with leases on the names.
  Task<> CheckShot(size_t generation) {
    const InodeId shot = co_await LookUp(observer_, kRootInode, GetName(generation));
    EXPECT_TRUE(shot) << GetName(generation);
    const ReadDirectoryQuery listing{co_await LookUp(observer_, shot, "empty")};
    EXPECT_EQ((co_await Repeat([&] { return observer_.reader().RunQuery(listing); }))->entries.size(), kEmptyFileCount);
    for (size_t index = 0; index < kFileCount; ++index) {
      const InodeId file = co_await LookUp(observer_, shot, std::to_string(index));
      const Result<uint64_t> write_id = co_await Repeat([&]() -> Task<Result<uint64_t>> {
        const Result<uint64_t> result = co_await ReadWriteId(observer_.reader(), file, kFileRange);
        EXPECT_NE(result.code(), ErrorCode::kCorrupt) << result.status().message;
        co_return result;
      });
      EXPECT_EQ(*write_id, content_[index]) << "file " << index << " of " << GetName(generation);
    }
  }

  Task<> RemoveShot(size_t generation) {
    const InodeId shot = co_await LookUp(observer_, kRootInode, GetName(generation));
    EXPECT_TRUE(co_await LookUp(observer_, shot, "0"));
    const RemoveTree removal{kRootInode, GetName(generation), shot};
    std::ignore = co_await Repeat([&]() -> Task<Status> {
      const Status status = co_await RunTreeJob(writer_, removal);
      co_return status.code == ErrorCode::kNotFound ? Status()
                                                    : status;  // An attempt of unknown outcome has removed it.
    });
    EXPECT_FALSE(co_await LookUp(observer_, shot, "0"));
    EXPECT_FALSE(co_await LookUp(observer_, kRootInode, GetName(generation)));
    expected_events_.emplace_back(ChangeKind::kRemove, "/" + GetName(generation));
  }

  Task<> RunGeneration() {
    const size_t source = generation_++;
    EXPECT_FALSE(co_await LookUp(observer_, kRootInode, GetName(generation_)));
    const CopyTree copy{kRootInode, GetName(generation_), Version(), kRootInode, {GetName(source)}};
    std::ignore = co_await Repeat([&]() -> Task<Status> {
      const Status status = co_await RunTreeJob(writer_, copy);
      co_return status.code == ErrorCode::kAlreadyExists ? Status() : status;
    });
    expected_events_.emplace_back(ChangeKind::kCreate, "/" + GetName(generation_));
    co_await CheckShot(generation_);
    Content source_content = content_;
    co_await WriteFile(source, random_.DrawInteger(0, kFileCount - 1), source_content);
    co_await WriteFile(generation_, random_.DrawInteger(0, kFileCount - 1), content_);
    co_await RemoveShot(source);
    co_await cluster_.runtime().Sleep(random_.DrawDuration(10ms, 2s));
    co_await CheckShot(generation_);
    co_await CheckFeed();
  }

  // A repeated write has a close of its own, so only the other events are predictable.
  Task<> CheckFeed() {
    std::vector<std::pair<ChangeKind, std::string>> events;
    const Result<ChangePage> page =
        co_await Repeat([&] { return observer_.reader().RunQuery(ListChangesQuery{cursor_}); });
    for (const ListedChange& change : page->changes) {
      if (change.event.kind != ChangeKind::kClose) events.emplace_back(change.event.kind, change.event.path);
    }
    cursor_ = page->next_cursor;
    EXPECT_EQ(events, std::exchange(expected_events_, {}));
  }

  SimulatedCluster& cluster_;
  RandomSource random_;
  SimulatedClient writer_;
  SimulatedClient observer_;
  VolumeInfo volume_;
  Content content_{};  // Of the newest generation.
  uint64_t last_write_id_ = 0;
  size_t generation_ = 0;
  std::optional<ChangeCursor> cursor_;
  std::vector<std::pair<ChangeKind, std::string>> expected_events_;
};

class TreeJobFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TreeJobFaultTest, EveryCopyHasItsContentAndNoObjectIsLeft) {
  RandomSource random(GetParam());
  RequestRecorder recorder(random.Split());
  SimulatedCluster cluster(
      {.seed = GetParam(),
       .cell_count = random.DrawBoolean() ? 1U : 2U,
       .store_count = random.DrawInteger(3, 8),
       .configure = [source = random.Split()](NodeConfig& config) mutable { RandomizeTunables(config, source); },
       .prepare_simulator = [&](Simulator& simulator) { recorder.Observe(simulator); }});
  TreeWorkload trees(cluster, random.Split());
  ClusterLoad load(cluster, {.seed = ~GetParam(), .volume_client_count = 2});
  FaultInjector faults(cluster, load, recorder, random.Split());
  TaskGroup tasks;
  tasks.Spawn(trees.Run());
  ASSERT_TRUE(cluster.simulator().RunUntilComplete(faults.Run(15s), 5min));
  trees.is_stopping = true;
  ASSERT_TRUE(cluster.WaitUntil([&] { return tasks.size() == 0; }, 5min));
  load.Finish();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreeJobFaultTest, testing::Range<uint64_t>(1, 13));

class TreeJobTest : public ScenarioTest {
 protected:
  InodeId MakeDirectory(SimulatedClient& client, std::string name) {
    return Run(client.volume().Mutate(CreateInode{kRootInode, std::move(name), S_IFDIR | 0777}))->attributes->inode;
  }
};

TEST_F(TreeJobTest, LeasedAnswersEndWithTheCommitsThatChangeThem) {
  StartCluster();
  SimulatedClient& writer = MountVolume();
  SimulatedClient& reader = MountVolume();
  const InodeId shot = MakeDirectory(writer, "shot");
  const InodeId file = *Run(writer.CreateFile("frame", shot));
  ASSERT_THAT(Run(writer.volume().Mutate(CreateLink{file, kRootInode, "link"})), IsOk());
  const auto look_up = [&](InodeId directory, const char* name) {
    return Run(reader.reader().RunQuery(LookupQuery{directory, name}));
  };
  const auto acquire_lease = [&](InodeId directory, const char* name) {
    const uint64_t count = cluster_->GetMetric("client_leased_answers_total");
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      std::ignore = look_up(directory, name);
      return cluster_->GetMetric("client_leased_answers_total") > count;
    }));
  };
  acquire_lease(kRootInode, "copy");
  ASSERT_THAT(Run(RunTreeJob(writer, CopyTree{kRootInode, "copy", Version(), shot})), IsOk());
  EXPECT_THAT(look_up(kRootInode, "copy"), IsOk());
  acquire_lease(shot, "frame");
  ASSERT_THAT(Run(RunTreeJob(writer, RemoveTree{kRootInode, "shot", shot})), IsOk());
  EXPECT_FALSE(look_up(shot, "frame").ok());
  EXPECT_TRUE(cluster_->WaitUntil([&] { return look_up(kRootInode, "link")->link_count == 1; }));
}

TEST_F(TreeJobTest, JobsContinueOnTheVolumesNextShard) {
  StartCluster();
  SimulatedClient& client = MountVolume();
  const InodeId shot = MakeDirectory(client, "shot");
  const InodeId file = *Run(client.CreateFile("frame", shot));
  ASSERT_THAT(Run(client.WritePattern(file, kRange, 1)), IsOk());
  // Each copy doubles the tree.
  for (int index = 0; index < 10; ++index) {
    ASSERT_THAT(Run(RunTreeJob(client, CopyTree{shot, std::to_string(index), Version(), shot})), IsOk());
  }
  std::vector<Future<Status>> copies(8);
  for (size_t index = 0; index < copies.size(); ++index) {
    copies[index] = Start(RunTreeJob(client, CopyTree{kRootInode, std::to_string(index), Version(), shot}));
  }
  const GroupId target = volume_.group == GroupId(2) ? GroupId(3) : GroupId(2);
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group == target; }));
  ASSERT_FALSE(Run(client.reader().ResolvePath("/7")).ok()) << "the copies must outlast the move";
  for (Future<Status>& copy : copies) EXPECT_THAT(Run(copy.Get()), IsOk());
  ASSERT_THAT(Run(RunTreeJob(client, RemoveTree{kRootInode, "shot", shot})), IsOk());
  EXPECT_THAT(Read(client, Run(client.reader().ResolvePath("/7/9/8/frame"))->inode), IsOkAndHolds(1));
}

TEST_F(TreeJobTest, CopyHasTheWritesThatAnotherHostHasBuffered) {
  StartCluster();
  SimulatedClient& copier = MountVolume();
  SimulatedClient& writer = MountVolume({.uses_write_back = true});
  const InodeId shot = MakeDirectory(writer, "shot");
  const CreateInode creation{.directory = shot, .name = "log", .mode = S_IFREG, .is_open_for_writing = true};
  const InodeId file = Run(writer.volume().Mutate(creation))->attributes->inode;
  ASSERT_FALSE(Run(writer.volume().WriteBuffered({file}, Buffer::Copy("buffered")))->version);
  ASSERT_THAT(Run(RunTreeJob(copier, CopyTree{kRootInode, "copy", Version(), shot})), IsOk());
  EXPECT_EQ(Run(copier.reader().ResolvePath("/copy/log"))->size, 8);
}

}  // namespace
}  // namespace rowan

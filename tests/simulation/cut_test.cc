// Cuts of a volume whose hosts keep writing: the order of buffered writes (I18), and the drain before a publish.
#include <sys/stat.h>

#include "rpc/schema/backup.h"
#include "simulation/scenario.h"
#include "simulation/workload.h"

namespace rowan {
namespace {

class CutTest : public ScenarioTest {
 protected:
  CutTest() {
    StartCluster({.site_count = 1, .configure = [](NodeConfig& config) { config.meta.shard.session_timeout = 60s; }});
  }

  // Creates an open file, and writes its first byte. An empty `name` makes it anonymous.
  static Task<Result<InodeId>> BeginFile(SimulatedClient& client, std::string name) {
    const CreateInode creation{.directory = kRootInode,
                               .name = name,
                               .mode = S_IFREG | 0644,
                               .is_open_for_writing = true,
                               .is_anonymous = name.empty()};
    ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult created, co_await client.volume().Mutate(creation));
    ROWAN_CO_RETURN_IF_ERROR(co_await AppendByte(client, created.attributes->inode));
    co_return created.attributes->inode;
  }
  static Task<Result<MutationResult>> AppendByte(SimulatedClient& client, InodeId file) {
    return client.volume().WriteBuffered({.inode = file, .is_append = true}, Buffer::Copy("x"));
  }
  Task<Status> AppendBytes(SimulatedClient& client, InodeId file) {
    for (; !is_stopping_; co_await client.runtime().Sleep(500ms)) {
      ROWAN_CO_RETURN_IF_ERROR(co_await AppendByte(client, file));
    }
    co_return Status();
  }
  // Writes the second byte, and closes the file.
  static Task<Status> FinishFile(SimulatedClient& client, InodeId file) {
    ROWAN_CO_RETURN_IF_ERROR(co_await AppendByte(client, file));
    co_return (co_await client.volume().Mutate(CloseFile{file})).status();
  }
  // Keeps each file open for `duration`. With `replaces`, it unlinks and creates one name, as tar does.
  Task<Status> WriteFiles(SimulatedClient& client, std::string prefix, Duration duration, bool replaces = false) {
    for (size_t index = 0; !is_stopping_; ++index) {
      const std::string name = replaces ? prefix : fmt::format("{}-{}", prefix, index);
      if (replaces && index > 0) {
        ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(RemoveEntry{kRootInode, name}));
        co_await client.runtime().Sleep(duration);
      }
      ROWAN_CO_ASSIGN_OR_RETURN(const InodeId file, co_await BeginFile(client, name));
      co_await client.runtime().Sleep(duration);
      ROWAN_CO_RETURN_IF_ERROR(co_await FinishFile(client, file));
    }
    co_return Status();
  }

  std::vector<SnapshotInfo> ListSnapshots(SimulatedClient& client) {
    return *Run(client.reader().RunQuery(ListSnapshotsQuery{}));
  }
  // Returns the size of each file, by name.
  std::map<std::string, uint64_t> ListSizes(SimulatedClient& client, Version snapshot) {
    ViewReader reader(client.pool(), {volume_.id, snapshot});
    const DirectoryPage page = *Run(reader.RunQuery(ReadDirectoryQuery{kRootInode}));
    EXPECT_TRUE(page.is_last);
    std::map<std::string, uint64_t> sizes;
    for (const DirectoryEntry& entry : page.entries) sizes[entry.name] = entry.attributes.size;
    return sizes;
  }
  Future<Result<ReleaseNumber>> StartPublish(Duration file_timeout = 30s) {
    const RequestId id = cluster_->MakeRequestId();
    EXPECT_THAT(Run(cluster_->CallCatalog(PublishReleaseRequest{id, "show", {{kVolumeName}}, file_timeout})), IsOk());
    return Start(cluster_->WaitForPublish(id));
  }

  bool is_stopping_ = false;
};

class CutKindTest : public CutTest, public testing::WithParamInterface<std::string> {
 protected:
  Task<Result<Version>> TakeCut(SimulatedClient& client) {
    if (GetParam() == "pin") {
      ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult pin, co_await client.volume().Mutate(CreatePin{}));
      co_return pin.version;
    }
    if (GetParam() == "snapshot") {
      ROWAN_CO_RETURN_IF_ERROR(co_await cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, "cut"}));
    } else if (GetParam() == "schedule") {
      ROWAN_CO_RETURN_IF_ERROR(
          co_await cluster_->CallVolume(SetSnapshotScheduleRequest{volume_.group, volume_.id, 1h, 4}));
    } else {
      ROWAN_CO_RETURN_IF_ERROR(
          co_await cluster_->CallVolume(RevertVolumeRequest{volume_.group, volume_.id, "empty", "cut"}));
    }
    while (true) {
      ROWAN_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await client.reader().RunQuery(ListSnapshotsQuery{}));
      if (snapshots.size() > 1) co_return snapshots[1].version;
      co_await client.runtime().Sleep(50ms);
    }
  }
};

TEST_P(CutKindTest, ContainsWritesThatReturnDuringItsRecall) {
  ASSERT_THAT(Run(cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, "empty"})), IsOk());
  SimulatedClient& slow_holder = MountVolume({.uses_write_back = true});
  SimulatedClient& writer = MountVolume({.uses_write_back = true});
  SimulatedClient& reader = MountVolume();
  ASSERT_THAT(Run(BeginFile(slow_holder, "early")), IsOk());
  const InodeId anonymous_file = *Run(BeginFile(writer, ""));
  slow_holder.host().Pause(/*freezes_clock=*/false);
  const auto cut = Start(TakeCut(reader));
  cluster_->RunFor(200ms);
  const auto link = Start(writer.volume().Mutate(CreateLink{anonymous_file, kRootInode, "linked", true}));
  cluster_->RunFor(100ms);
  const bool is_linked = link.is_set();
  if (is_linked) ASSERT_THAT(Run(AppendByte(writer, anonymous_file)), IsOk());
  ASSERT_THAT(Run(BeginFile(writer, "late")), IsOk());
  ASSERT_THAT(Run(writer.CreateFile("marker")), IsOk());
  slow_holder.host().Resume();

  std::map<std::string, uint64_t> expected_sizes{{"early", 1}, {"late", 1}, {"marker", 0}};
  if (is_linked) expected_sizes["linked"] = 2;
  EXPECT_EQ(ListSizes(reader, *Run(cut.Get())), expected_sizes);
  EXPECT_THAT(Run(link.Get()), IsOk());
  EXPECT_EQ(cluster_->GetMetric("shard_write_lease_breaks_total"), 0);
  EXPECT_EQ(Run(AppendByte(writer, *Run(BeginFile(writer, "next"))))->version, Version()) << "grants stay suspended";
}

INSTANTIATE_TEST_SUITE_P(, CutKindTest, testing::Values("snapshot", "pin", "schedule", "revert"),
                         [](const auto& info) { return info.param; });

TEST_F(CutTest, CutsRespectTheOrderOfCallsOfBusyWriters) {
  WorkloadContext context(*cluster_, RandomSource(1));
  context.expects_success = true;
  const std::unique_ptr<Workload> workload = MakeCutOrderWorkload(context);
  SimulatedClient& writer = MountVolume({.uses_write_back = true});
  SimulatedClient& reader = MountVolume();
  ASSERT_TRUE(cluster_->simulator().RunUntilComplete(workload->SetUp(writer)));
  const auto write_frames = [&]() -> Task<> {
    while (!HasFailure()) co_await workload->RunWrite(writer);
  };
  TaskGroup writers;
  while (writers.size() < 16) writers.Spawn(write_frames());
  while (!HasFailure() && cluster_->GetMetric("workload_frames_total") < 500) {
    ASSERT_TRUE(cluster_->simulator().RunUntilComplete(workload->RunRead(reader)));
  }
}

TEST_F(CutTest, PublishDrainsOverlappingWritersOfTwoVolumes) {
  cluster_->CreateVolume("props");
  SimulatedClient& reader = MountVolume();
  std::vector<Future<Status>> writers;
  for (size_t index = 0; index < 4; ++index) {
    SimulatedClient& client = MountVolume({.uses_write_back = index < 2}, index % 2 == 0 ? kVolumeName : "props");
    writers.push_back(Start(WriteFiles(client, std::to_string(index), 5s)));
    cluster_->RunFor(1200ms);
  }
  ASSERT_THAT(cluster_->Publish("show", {kVolumeName, "props"}), IsOk());
  EXPECT_THAT(ListSizes(reader, ListSnapshots(reader).back().version),
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Pair(testing::_, 2))));
  is_stopping_ = true;
  for (const Future<Status>& writer : writers) EXPECT_THAT(Run(writer.Get()), IsOk());
}

TEST_F(CutTest, PublishDoesNotCutBetweenAnUnlinkAndItsCreate) {
  SimulatedClient& client = MountVolume();
  const Future<Status> writer = Start(WriteFiles(client, "texture", 20ms, /*replaces=*/true));
  for (int index = 0; index < 20; ++index) {
    cluster_->RunFor(500ms + index * 7ms);
    ASSERT_THAT(Run(StartPublish().Get()), IsOk());
    EXPECT_THAT(ListSizes(client, ListSnapshots(client).back().version),
                testing::ElementsAre(testing::Pair("texture", 2)));
  }
  EXPECT_FALSE(writer.is_set());
}

TEST_F(CutTest, PublishDoesNotCutBetweenTwoRenames) {
  SimulatedClient& client = MountVolume();
  ASSERT_THAT(Run(FinishFile(client, *Run(BeginFile(client, "scene")))), IsOk());
  const auto save_repeatedly = [&]() -> Task<Status> {
    while (true) {
      ROWAN_CO_ASSIGN_OR_RETURN(const InodeId file, co_await BeginFile(client, "new"));
      ROWAN_CO_RETURN_IF_ERROR(co_await FinishFile(client, file));
      ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(RenameEntry{kRootInode, "scene", kRootInode, "old"}));
      co_await client.runtime().Sleep(50ms);
      ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(RenameEntry{kRootInode, "new", kRootInode, "scene"}));
      if (is_stopping_) co_return Status();
    }
  };
  const Future<Status> writer = Start(save_repeatedly());
  for (int index = 0; index < 10; ++index) {
    cluster_->RunFor(500ms + index * 7ms);
    ASSERT_THAT(Run(StartPublish().Get()), IsOk());
    EXPECT_THAT(ListSizes(client, ListSnapshots(client).back().version), testing::Contains(testing::Pair("scene", 2)));
  }
  is_stopping_ = true;
  EXPECT_THAT(Run(writer.Get()), IsOk());
}

TEST_F(CutTest, PublishDoesNotCutBetweenTwoRenamesOfAStalledHost) {
  SimulatedClient& client = MountVolume();
  for (const char* name : {"scene", "new"}) {
    ASSERT_THAT(Run(FinishFile(client, *Run(BeginFile(client, name)))), IsOk());
  }
  cluster_->RunFor(5s);
  ASSERT_THAT(Run(client.volume().Mutate(RenameEntry{kRootInode, "scene", kRootInode, "scene1"})), IsOk());
  const auto publish = StartPublish();
  cluster_->RunFor(1s);
  ASSERT_THAT(Run(client.volume().Mutate(RenameEntry{kRootInode, "new", kRootInode, "scene"})), IsOk());
  ASSERT_THAT(Run(publish.Get()), IsOk());
  EXPECT_THAT(ListSizes(client, ListSnapshots(client).back().version), testing::Contains(testing::Pair("scene", 2)));
}

TEST_F(CutTest, PublishDoesNotCutBetweenTwoRenamesAtDifferentLeaders) {
  SimulatedClient& client = MountVolume();
  for (int index = 0; index < 6; ++index) {
    for (const char* name : {"scene", "new"}) {
      std::ignore = Run(client.volume().Mutate(RemoveEntry{kRootInode, name}));
      ASSERT_THAT(Run(FinishFile(client, *Run(BeginFile(client, name)))), IsOk());
    }
    cluster_->RunFor(10s);
    ASSERT_THAT(Run(client.volume().Mutate(RenameEntry{kRootInode, "scene", kRootInode, "old"})), IsOk());
    const auto publish = StartPublish();
    const std::string leader = cluster_->FindLeader(volume_.group);
    GetHost(leader).CutPower();
    ASSERT_THAT(Run(client.volume().Mutate(RenameEntry{kRootInode, "new", kRootInode, "scene"})), IsOk());
    ASSERT_THAT(Run(publish.Get()), IsOk());
    EXPECT_THAT(ListSizes(client, ListSnapshots(client).back().version), testing::Contains(testing::Pair("scene", 2)));
    cluster_->StartNode(leader);
    cluster_->RunFor(20s);
  }
}

TEST_F(CutTest, PublishDoesNotCutBetweenTheUnlinkOfAnOpenFileAndItsCreate) {
  SimulatedClient& client = MountVolume();
  ASSERT_THAT(Run(BeginFile(client, "texture")), IsOk());
  const auto publish = StartPublish();
  cluster_->RunFor(500ms);
  ASSERT_THAT(Run(client.volume().Mutate(RemoveEntry{kRootInode, "texture"})), IsOk());
  cluster_->RunFor(250ms);
  ASSERT_THAT(Run(FinishFile(client, *Run(BeginFile(client, "texture")))), IsOk());
  ASSERT_THAT(Run(publish.Get()), IsOk());
  EXPECT_THAT(ListSizes(client, ListSnapshots(client).back().version),
              testing::ElementsAre(testing::Pair("texture", 2)));
}

TEST_F(CutTest, PublishSucceedsBesideAJobThatWritesAFrameWhileItsLogIsOpen) {
  SimulatedClient& client = MountVolume();
  const auto run_jobs = [&]() -> Task<Status> {
    for (size_t index = 0; !is_stopping_; ++index) {
      ROWAN_CO_ASSIGN_OR_RETURN(const InodeId log, co_await BeginFile(client, fmt::format("log-{}", index)));
      co_await client.runtime().Sleep(200ms);
      ROWAN_CO_ASSIGN_OR_RETURN(const InodeId frame, co_await BeginFile(client, fmt::format("frame-{}", index)));
      ROWAN_CO_RETURN_IF_ERROR(co_await FinishFile(client, frame));
      ROWAN_CO_RETURN_IF_ERROR(co_await FinishFile(client, log));
    }
    co_return Status();
  };
  const Future<Status> jobs = Start(run_jobs());
  for (int index = 0; index < 4; ++index) {
    cluster_->RunFor(2500ms);
    ASSERT_THAT(Run(StartPublish().Get()), IsOk());
  }
  is_stopping_ = true;
  EXPECT_THAT(Run(jobs.Get()), IsOk());
}

TEST_F(CutTest, PublishWithAShortTimeoutDrainsOverlappingWritersOfOneHost) {
  SimulatedClient& client = MountVolume();
  std::vector<Future<Status>> writers;
  for (int index = 0; index < 4; ++index) {
    writers.push_back(Start(WriteFiles(client, std::to_string(index), 4s + index * 200ms)));
    cluster_->RunFor(1s);
  }
  for (int index = 0; index < 3; ++index) {
    ASSERT_THAT(Run(StartPublish(10s).Get()), IsOk());
    cluster_->RunFor(1300ms);
  }
  is_stopping_ = true;
  for (const Future<Status>& writer : writers) EXPECT_THAT(Run(writer.Get()), IsOk());
}

TEST_F(CutTest, PublishDrainsOverlappingWritersOfTwentySeconds) {
  std::vector<Future<Status>> writers;
  for (const char* prefix : {"beauty", "depth"}) {
    writers.push_back(Start(WriteFiles(MountVolume(), prefix, 20s)));
    cluster_->RunFor(10s);
  }
  for (int index = 0; index < 8; ++index) {
    ASSERT_THAT(Run(StartPublish().Get()), IsOk());
    cluster_->RunFor(index * 2700ms);
  }
}

TEST_F(CutTest, PublishContinuesAsSoonAsTheHoldOfThePreviousLeaderExpires) {
  CutPowerAndRestart({cluster_->FindLeader(kCatalogGroup)});
  cluster_->FindLeader(kCatalogGroup);
  const TimePoint election_time = cluster_->runtime().Now();
  cluster_->FindLeader(volume_.group);
  cluster_->RunFor(1500ms);  // Until then, a new leader of the shard refuses holds.
  ASSERT_THAT(Run(cluster_->CallShard(HoldVolumeRequest{volume_.group, volume_.id, /*hold_id=*/1, 2s})), IsOk());
  const TimePoint start_time = cluster_->runtime().Now();
  ASSERT_LT(start_time - election_time, 1800ms) << "the catalog's leader no longer expects an inherited hold";
  ASSERT_THAT(Run(StartPublish().Get()), IsOk());
  EXPECT_GE(cluster_->runtime().Now() - start_time, 1900ms);
  EXPECT_LT(cluster_->runtime().Now() - start_time, 2600ms);
}

TEST_F(CutTest, DrainPausesForAProgramThatNeedsASecondFile) {
  SimulatedClient& client = MountVolume({.io_timeout = 500ms});
  const InodeId first_file = *Run(BeginFile(client, "first"));
  const auto publish = StartPublish();
  cluster_->RunFor(200ms);
  const auto second_file = Start(BeginFile(client, "second"));
  cluster_->RunFor(1s);
  EXPECT_FALSE(second_file.is_set());
  ASSERT_THAT(Run(second_file.Get()), IsOk());
  for (const InodeId file : {*Run(second_file.Get()), first_file}) ASSERT_THAT(Run(FinishFile(client, file)), IsOk());
  EXPECT_THAT(Run(publish.Get()), IsOk());
}

TEST_F(CutTest, IdleOpenFileDelaysOtherFilesOnlyForOneDrain) {
  cluster_->RunFor(5s);  // A new leader of the catalog extends the first drain.
  for (const bool uses_write_back : {false, true}) {
    SimulatedClient& editor = MountVolume({.uses_write_back = uses_write_back});
    SimulatedClient& artist = MountVolume();
    const InodeId swap_file = *Run(BeginFile(editor, "swap"));
    const auto publish = StartPublish();
    // The buffered write arrives during the first drain, so the file is idle only in the second.
    cluster_->RunFor(uses_write_back ? 8s : 3s);
    const uint64_t deferral_count = cluster_->GetMetric("shard_drain_deferrals_total");
    for (size_t index = 0; !publish.is_set(); ++index, cluster_->RunFor(500ms)) {
      const InodeId scene = *Run(BeginFile(artist, fmt::format("scene-{}-{}", uses_write_back, index)));
      ASSERT_THAT(Run(FinishFile(artist, scene)), IsOk());
    }
    EXPECT_EQ(cluster_->GetMetric("shard_drain_deferrals_total"), deferral_count) << uses_write_back;
    EXPECT_THAT(Run(publish.Get()).status().message, testing::HasSubstr("swap"));
    ASSERT_THAT(Run(FinishFile(editor, swap_file)), IsOk());
    ASSERT_THAT(Run(editor.volume().Mutate(RemoveEntry{kRootInode, "swap"})), IsOk());
  }
}

TEST_F(CutTest, ImportAndRenameOfAnOpenFileContinueDuringADrain) {
  SimulatedClient& importer = MountVolume();
  SimulatedClient& writer = MountVolume();
  ASSERT_THAT(Run(importer.volume().Mutate(MarkImport{"/"})), IsOk());
  const InodeId file = *Run(BeginFile(writer, "temporary"));
  const auto publish = StartPublish(/*file_timeout=*/1500ms);
  cluster_->RunFor(200ms);
  ASSERT_THAT(Run(FinishFile(importer, *Run(BeginFile(importer, "imported")))), IsOk());
  ASSERT_THAT(Run(importer.volume().Mutate(MarkImport{"/", /*is_finished=*/true})), IsOk());
  ASSERT_THAT(Run(writer.volume().Mutate(RenameEntry{kRootInode, "temporary", kRootInode, "final"})), IsOk());
  ASSERT_THAT(Run(FinishFile(writer, file)), IsOk());
  EXPECT_THAT(Run(publish.Get()), IsOk());
}

TEST_F(CutTest, DrainContinuesAfterALeaderFailsAndEndsWithItsPublish) {
  SimulatedClient& client = MountVolume();
  // A publish would wait for an idle file without a drain.
  const Future<Status> logger = Start(AppendBytes(client, *Run(BeginFile(client, "log"))));
  const auto publish = StartPublish(/*file_timeout=*/1h);
  cluster_->RunFor(150s);
  // The attempt now lasts 128 s, but the shard interrupts it.
  ASSERT_THAT(Run(RunWithTimeout(cluster_->runtime(), 40s, client.CreateFile("before"))), IsOk());
  GetHost(cluster_->FindLeader(volume_.group)).CutPower();
  const uint64_t deferral_count = cluster_->GetMetric("shard_drain_deferrals_total");
  const Future<Status> writer = Start(WriteFiles(client, "frame", 100ms));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return cluster_->GetMetric("shard_drain_deferrals_total") > deferral_count; }));

  ASSERT_THAT(Run(cluster_->CallCatalog(CancelPublishRequest{.channel = "show"})), IsOk());
  EXPECT_FALSE(Run(publish.Get()).ok());
  cluster_->RunFor(500ms);
  const uint64_t final_deferral_count = cluster_->GetMetric("shard_drain_deferrals_total");
  cluster_->RunFor(5s);
  EXPECT_EQ(cluster_->GetMetric("shard_drain_deferrals_total"), final_deferral_count);
  EXPECT_FALSE(writer.is_set());
}

TEST_F(CutTest, FileThatCannotFinishFailsThePublishBeforeItsTimeout) {
  SimulatedClient& client = MountVolume();
  InodeId file;
  // More than one page of marks.
  for (int index = 0; index < 300; ++index) file = *Run(BeginFile(client, std::to_string(index)));
  const auto publish = StartPublish(/*file_timeout=*/1h);
  cluster_->RunFor(500ms);
  ASSERT_THAT(Run(client.volume().Mutate(CloseFile{file, UnfinishedCause::kWriterKilled})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return publish.is_set(); }, 5s));
  EXPECT_THAT(Run(publish.Get()).status().message, testing::HasSubstr("a signal killed"));
}

}  // namespace
}  // namespace rowan

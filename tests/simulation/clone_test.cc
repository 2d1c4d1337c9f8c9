// Generations of clones and their partial releases, under random faults and beside the other workloads.
#include "rpc/schema/clone.h"

#include "simulation/fault_injector.h"
#include "simulation/scenario.h"
#include "simulation/tunables.h"

namespace rowan {
namespace {

constexpr size_t kFileCount = 4;
constexpr ByteRange kFileRange{250'000, 20'000};  // It spans two chunks.

// The write id of each file.
using Content = std::array<uint64_t, kFileCount>;

// Each generation is changed, published whole and in part, cloned, changed again and purged. Every step is repeated
// until it succeeds, so lost data keeps the workload from ending.
class CloneWorkload {
 public:
  CloneWorkload(SimulatedCluster& cluster, RandomSource random)
      : cluster_(cluster), random_(random), host_(cluster.AddClientHost("cloner")) {
    cluster.CreateVolume(GetName());
    EXPECT_TRUE(cluster.simulator().RunUntilComplete(CreateFiles()));
  }

  Task<> Run() {
    while (!is_stopping || generation_ < 2) co_await RunGeneration();
    co_await purges_.Join();
    co_await CheckContent(live_client_->reader(), live_);
    co_await Purge(GetName());
  }

  bool is_stopping = false;

 private:
  std::string GetName() const { return fmt::format("{}{}", kTemporaryVolumePrefix, generation_); }

  template <typename Function>
  auto Repeat(Function attempt) -> decltype(attempt()) {
    for (;; co_await cluster_.runtime().Sleep(100ms)) {
      if (auto result = co_await attempt(); result.ok()) co_return result;
    }
  }

  // A refusal is final for its request id, and any other outcome must be learned with that id.
  template <typename Request>
  Task<Result<RequestId>> CallCatalog(Request request) {
    request.request_id = cluster_.MakeRequestId();
    for (;; co_await cluster_.runtime().Sleep(100ms)) {
      const auto response = co_await cluster_.CallCatalog(request);
      if (response.ok()) co_return request.request_id;
      if (!IsRetryable(response.code())) co_return response.status();
    }
  }

  Task<> Mount() {
    live_client_ = std::make_unique<SimulatedClient>(cluster_, host_);
    std::ignore = co_await Repeat([&] { return live_client_->OpenVolume(GetName()); });
  }

  Task<> CreateFiles() {
    co_await Mount();
    for (size_t index = 0; index < kFileCount; ++index) {
      inodes_[index] = *co_await live_client_->CreateFile(std::to_string(index));
      co_await WriteFile(index);
    }
  }

  Task<> WriteFile(size_t index) {
    live_[index] = ++last_write_id_;
    std::ignore = co_await Repeat([&]() -> Task<Status> {
      // The truncation ends the mark of an attempt that has failed.
      ROWAN_CO_RETURN_IF_ERROR(
          co_await live_client_->volume().Mutate(SetAttributes{.inode = inodes_[index], .size = 0}));
      ROWAN_CO_RETURN_IF_ERROR(co_await live_client_->WritePattern(inodes_[index], kFileRange, live_[index]));
      co_return (co_await live_client_->volume().Mutate(CloseFile{inodes_[index]})).status();
    });
  }

  size_t DrawFile() { return random_.DrawInteger(0, kFileCount - 1); }

  Task<> CheckContent(ViewReader& reader, Content expected) {
    for (size_t index = 0; index < kFileCount; ++index) {
      const Result<uint64_t> write_id = co_await Repeat([&]() -> Task<Result<uint64_t>> {
        const Result<uint64_t> result = co_await ReadWriteId(reader, inodes_[index], kFileRange);
        EXPECT_NE(result.code(), ErrorCode::kCorrupt) << result.status().message;
        co_return result;
      });
      EXPECT_EQ(*write_id, expected[index]) << "file " << index << " of " << GetName();
    }
  }

  Task<ReleaseNumber> Publish(PublishReleaseRequest request) {
    co_return *co_await Repeat([&]() -> Task<Result<ReleaseNumber>> {
      ROWAN_CO_ASSIGN_OR_RETURN(const RequestId id, co_await CallCatalog(request));
      co_return co_await cluster_.WaitForPublish(id);
    });
  }

  // Returns the content of the current release.
  Task<Content> PublishReleases() {
    Content released = live_;
    ReleaseNumber number = co_await Publish({.channel = GetName()});
    for (int count = 0; count < 2; ++count) {
      const size_t index = DrawFile();
      co_await WriteFile(index);
      co_await WriteFile(DrawFile());
      released[index] = live_[index];
      number = co_await Publish({.channel = GetName(), .only_paths = {{GetName(), std::to_string(index)}}});
    }
    SimulatedClient client(cluster_, host_);
    std::ignore = co_await Repeat([&] { return client.OpenChannel(GetName()); });
    const Result<Release> release = co_await Repeat([&] { return client.channel().GetRelease(number); });
    ViewReader reader(client.pool(), release->volumes.front().view);
    co_await CheckContent(reader, released);
    std::ignore = co_await client.channel().Close();
    co_return released;
  }

  Task<> RunGeneration() {
    co_await WriteFile(DrawFile());
    CloneVolumeRequest request{.name = fmt::format("{}{}", kTemporaryVolumePrefix, generation_ + 1),
                               .source_name = GetName()};
    Content cloned = live_;
    if (random_.DrawBoolean(0.4)) {
      cloned = co_await PublishReleases();
      request.channel_name = GetName();
    }
    std::ignore = co_await Repeat([&] { return CallCatalog(request); });
    co_await WriteFile(DrawFile());
    co_await CheckContent(live_client_->reader(), live_);
    std::ignore = co_await live_client_->volume().Close();
    purges_.Spawn(Purge(GetName()));
    ++generation_;
    live_ = cloned;
    co_await Mount();
    co_await cluster_.runtime().Sleep(random_.DrawDuration(10ms, 2s));
    co_await CheckContent(live_client_->reader(), live_);
  }

  Task<> Purge(std::string name) {
    std::ignore = co_await CallCatalog(DeleteChannelRequest{.channel = name});
    while (!(co_await CallCatalog(DeleteVolumeRequest{.name = name, .is_permanent = true})).ok()) {
      co_await cluster_.runtime().Sleep(2s);
    }
  }

  SimulatedCluster& cluster_;
  RandomSource random_;
  SimulatedHost& host_;
  std::unique_ptr<SimulatedClient> live_client_;
  std::array<InodeId, kFileCount> inodes_;
  Content live_{};
  uint64_t last_write_id_ = 0;
  size_t generation_ = 0;
  TaskGroup purges_;
};

class CloneFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(CloneFaultTest, EveryGenerationHasItsContentAndNoObjectIsLeft) {
  RandomSource random(GetParam());
  RequestRecorder recorder(random.Split());
  SimulatedCluster cluster(
      {.seed = GetParam(),
       .store_count = random.DrawInteger(3, 8),
       .site_count = random.DrawInteger(1, 3),
       .configure = [source = random.Split()](NodeConfig& config) mutable { RandomizeTunables(config, source); },
       .prepare_simulator = [&](Simulator& simulator) { recorder.Observe(simulator); }});
  CloneWorkload clones(cluster, random.Split());
  ClusterLoad load(cluster, {.seed = ~GetParam(), .volume_client_count = 2, .release_client_count = 1});
  FaultInjector faults(cluster, load, recorder, random.Split());
  TaskGroup tasks;
  tasks.Spawn(clones.Run());
  ASSERT_TRUE(cluster.simulator().RunUntilComplete(faults.Run(15s), 5min));
  clones.is_stopping = true;
  ASSERT_TRUE(cluster.WaitUntil([&] { return tasks.size() == 0; }, 5min));
  load.Finish();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CloneFaultTest, testing::Range<uint64_t>(1, 13));

using CloneTest = ScenarioTest;

TEST_F(CloneTest, CloneReadsTheRecodedObjectsOfItsPurgedSource) {
  StartCluster({.store_count = 7});
  ASSERT_THAT(Run(cluster_->CallCatalog(SetRedundancyRequest{.name = kVolumeName, .redundancy = Redundancy::kCopies})),
              IsOk());
  SimulatedClient& writer = MountVolume();
  const ByteRange range{0, 512 * kKiB};
  const InodeId file = *Run(writer.CreateFile("tile"));
  ASSERT_THAT(Run(writer.WritePattern(file, range, 1)), IsOk());
  ASSERT_THAT(Run(cluster_->CallCatalog(CloneVolumeRequest{.name = "trial", .source_name = kVolumeName})), IsOk());
  ASSERT_THAT(Run(cluster_->CallCatalog(SetRedundancyRequest{.name = kVolumeName, .redundancy = Redundancy::kAuto})),
              IsOk());
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return CollectGarbage(), cluster_->GetMetric("shard_recoded_bytes_total") > 0; }, 2min, 1s));
  ASSERT_THAT(Run(cluster_->CallCatalog(DeleteVolumeRequest{.name = kVolumeName, .is_permanent = true})), IsOk());
  cluster_->RunFor(5s);
  CollectGarbage();
  CutPowerAndRestart(cluster_->ListNodes(NodeKind::kGateway));
  EXPECT_THAT(Read(MountVolume({}, "trial"), file, range), IsOkAndHolds(1));
  EXPECT_GT(cluster_->GetMetric("payload_forwarded_reads_total"), 0);

  ASSERT_THAT(Run(cluster_->CallCatalog(DeleteVolumeRequest{.name = "trial", .is_permanent = true})), IsOk());
  EXPECT_THAT(cluster_->WaitUntilOk([&] { return CheckStoresAreEmpty(*cluster_); }), IsOk());
}

}  // namespace
}  // namespace rowan

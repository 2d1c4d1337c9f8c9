// The audit trail has each committed change exactly once, through failovers, retries, write-back and moves, and
// drops it after its lifetime.
#include "rpc/schema/audit.h"
#include "simulation/scenario.h"
#include "simulator/simulated_runtime.h"

namespace rowan {
namespace {

constexpr uint32_t kArtist = 5001;

class AuditFailoverTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // Makes a change, and adds the record that it must leave, without the time.
  Task<Status> Change(SimulatedClient& client, Operation operation, AuditRecord record) {
    ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(AddCaller(std::move(operation), kArtist)));
    record.client_name = record.host_name = client.host().name();
    record.user_id = kArtist;
    expected_records_[record.host_name].push_back(std::move(record));
    co_return {};
  }

  Task<Status> RunWorkload(SimulatedClient& client) {
    using enum AuditAction;
    for (uint64_t index = 0; !is_stopping_; ++index) {
      const std::string name = fmt::format("{}-{}", client.host().name(), index);
      const std::string path = "/" + name;
      const CreateInode creation{
          .directory = kRootInode, .name = name, .mode = S_IFREG | 0644, .is_open_for_writing = true};
      ROWAN_CO_ASSIGN_OR_RETURN(const MutationResult created, co_await client.volume().Mutate(creation));
      const InodeId file = created.attributes->inode;
      ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().WriteBuffered({file}, Buffer::Copy("data")));
      std::vector<std::pair<Operation, AuditRecord>> changes;
      const auto add_change = [&](SetAttributes change, AuditAction action, uint64_t old_value, uint64_t new_value) {
        changes.emplace_back(
            change, AuditRecord{.action = action, .path = path, .old_value = old_value, .new_value = new_value});
      };
      add_change({.inode = file, .mode = 0600}, kChangeMode, 0644, 0600);
      add_change({.inode = file, .mode = 0640}, kChangeMode, 0600, 0640);
      add_change({.inode = file, .size = 1}, kTruncate, 4, 1);
      changes.emplace_back(RenameEntry{kRootInode, name, kRootInode, name + ".old"},
                           AuditRecord{.action = kRename, .path = path, .target_path = path + ".old"});
      changes.emplace_back(RemoveEntry{kRootInode, name + ".old"},
                           AuditRecord{.action = kRemove, .path = path + ".old"});
      for (auto& [operation, record] : changes) ROWAN_CO_RETURN_IF_ERROR(co_await Change(client, operation, record));
      ROWAN_CO_RETURN_IF_ERROR(co_await client.volume().Mutate(CloseFile{file}));
    }
    co_return {};
  }

  GroupId FindShard() { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group; }

  void CutPowerBriefly(const std::string& name) {
    cluster_->RunFor(cluster_->runtime().GetRandomDuration(80ms));
    GetHost(name).CutPower();
    cluster_->RunFor(2s);
    cluster_->StartNode(name);
    ASSERT_THAT(cluster_->WaitUntilHealthy(), IsOk());
  }

  void ExpectCompleteTrail() {
    std::map<std::string, std::vector<AuditRecord>> records;
    for (AuditPage page{.end_index = 1}; page.next_index < page.end_index;) {
      page = *Run(cluster_->CallVolume(ListAuditRecordsRequest{FindShard(), volume_.id, page.next_index}));
      for (AuditRecord& record : page.records) {
        record.time = {};
        records[record.host_name].push_back(record);
      }
    }
    for (const auto& [host_name, expected] : expected_records_) {
      ASSERT_EQ(records[host_name].size(), expected.size()) << host_name;
      EXPECT_TRUE(records[host_name] == expected) << host_name;
    }
    EXPECT_EQ(records.size(), 2);
  }

  bool is_stopping_ = false;
  std::map<std::string, std::vector<AuditRecord>> expected_records_;  // By host name.
};

TEST_P(AuditFailoverTest, EveryCommittedChangeHasOneRecord) {
  StartCluster(
      {.seed = GetParam(), .configure = [](NodeConfig& config) { config.meta.shard_state.page_record_count = 256; }});
  const std::array workloads{
      Start(RunWorkload(MountVolume({.preferred_server = "gateway-0"}))),
      Start(RunWorkload(MountVolume({.preferred_server = "gateway-0", .uses_write_back = true})))};
  ASSERT_NO_FATAL_FAILURE(CutPowerBriefly(cluster_->FindLeader(volume_.group)));
  ASSERT_NO_FATAL_FAILURE(CutPowerBriefly("gateway-0"));
  const GroupId target = volume_.group == GroupId(2) ? GroupId(3) : GroupId(2);
  const std::string leader = cluster_->FindLeader(GetParam() % 2 == 0 ? volume_.group : target);
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  ASSERT_NO_FATAL_FAILURE(CutPowerBriefly(leader));
  ASSERT_TRUE(cluster_->WaitUntil([&] { return FindShard() == target; }));
  cluster_->RunFor(500ms);
  is_stopping_ = true;
  for (const Future<Status>& workload : workloads) ASSERT_THAT(Run(workload.Get()), IsOk());
  EXPECT_GT(cluster_->GetMetric("client_buffered_changes_total"), 0);
  ExpectCompleteTrail();

  // Another replica must have the same records.
  GetHost(cluster_->FindLeader(target)).CutPower();
  ExpectCompleteTrail();
}

INSTANTIATE_TEST_SUITE_P(Seeds, AuditFailoverTest, testing::Range<uint64_t>(0, 8));

class AuditExpiryTest : public ScenarioTest {
 protected:
  void CreateAndRemoveFile(SimulatedClient& client, const std::string& name) {
    ASSERT_THAT(Run(client.CreateFile(name)), IsOk());
    ASSERT_THAT(Run(client.volume().Mutate(RemoveEntry{kRootInode, name})), IsOk());
  }

  // Sets the date of the meta servers forward by `duration`, and waits for the leader's next periodic purge.
  void AdvanceWallTime(Duration duration) {
    for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
      dynamic_cast<simulator::SimulatedRuntime&>(GetHost(name).runtime()).AdvanceWallTime(duration);
    }
    cluster_->RunFor(5min + 10s);
  }

  AuditPage ListRecords() { return *Run(cluster_->CallVolume(ListAuditRecordsRequest{volume_.group, volume_.id})); }
};

TEST_F(AuditExpiryTest, IdleVolumeDropsRecordsAfter30DaysAlsoUnderANewLeader) {
  StartCluster();
  SimulatedClient& client = MountVolume();
  CreateAndRemoveFile(client, "old");
  AdvanceWallTime(29 * 24h + 23h);
  CreateAndRemoveFile(client, "new");
  const std::vector<AuditRecord> records = ListRecords().records;
  ASSERT_EQ(records.size(), 2);

  AdvanceWallTime(1h);
  EXPECT_TRUE(ListRecords().records == std::vector{records[1]});
  EXPECT_EQ(ListRecords().last_dropped_time, records[0].time);

  GetHost(cluster_->FindLeader(volume_.group)).CutPower();
  EXPECT_TRUE(ListRecords().records == std::vector{records[1]});
  AdvanceWallTime(30 * 24h);
  EXPECT_TRUE(ListRecords().records.empty());
  EXPECT_EQ(ListRecords().last_dropped_time, records[1].time);
}

}  // namespace
}  // namespace rowan

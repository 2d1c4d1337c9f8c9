// Shards with query loops. The random seeds also run them, under all faults.
#include "simulation/scenario.h"

namespace rowan {
namespace {

class QueryLoopTest : public ScenarioTest {
 protected:
  // By default, the shard's own loop gets no gateway's link.
  void StartShard(WorkerOptions workers = {.min_count = 3, .max_count = 3, .crowded_link_count = 1},
                  LeaseOptions leases = {}) {
    StartCluster({.configure = [&](NodeConfig& config) {
      config.meta.shard.workers = workers;
      config.meta.shard.leases = leases;
    }});
    writer_ = &MountVolume({.preferred_server = "gateway-0", .allows_failover = false});
    reader_ = &MountVolume({.preferred_server = "gateway-1", .allows_failover = false, .io_timeout = 3s});
    file_ = CreateWrittenFile(*writer_, "texture");
    cluster_->RunFor(2s);
  }

  uint64_t CountReplicaAnswers() { return cluster_->GetMetric("shard_replica_answers_total"); }

  // Until a replica has answered the reader's gateway. A search for data is never leased.
  void WaitForReplica() {
    const uint64_t answer_count = CountReplicaAnswers();
    ASSERT_TRUE(cluster_->WaitUntil([&] {
      return Run(reader_->reader().RunQuery(FindDataQuery{file_, kRange})).ok() && CountReplicaAnswers() > answer_count;
    }));
  }

  Task<Status> WriteRepeatedly(Duration duration) {
    Runtime& runtime = cluster_->runtime();
    for (const TimePoint end_time = runtime.Now() + duration; runtime.Now() < end_time;) {
      ROWAN_CO_RETURN_IF_ERROR(co_await writer_->WritePattern(file_, kRange, acknowledged_write_id_ + 1));
      ++acknowledged_write_id_;
      co_await runtime.Sleep(runtime.GetRandomDuration(10ms));
    }
    co_return Status();
  }

  Task<Status> ReadRepeatedly(Duration duration) {
    Runtime& runtime = cluster_->runtime();
    for (const TimePoint end_time = runtime.Now() + duration; runtime.Now() < end_time;) {
      const uint64_t min_write_id = acknowledged_write_id_;
      ROWAN_CO_ASSIGN_OR_RETURN(const uint64_t write_id, co_await ReadWriteId(reader_->reader(), file_, kRange));
      if (write_id < min_write_id) {
        co_return MakeError(ErrorCode::kCorrupt, "read write {} after write {}", write_id, min_write_id);
      }
      co_await runtime.Sleep(runtime.GetRandomDuration(2ms));
    }
    co_return Status();
  }

  Task<Status> SearchRepeatedly(SimulatedClient& client, Duration duration) {
    for (const TimePoint end_time = cluster_->runtime().Now() + duration; cluster_->runtime().Now() < end_time;) {
      ROWAN_CO_RETURN_IF_ERROR(co_await client.reader().RunQuery(FindDataQuery{file_, kRange}));
    }
    co_return Status();
  }

  void ReadAndWrite(Duration duration) {
    std::vector<Task<Status>> tasks;
    tasks.push_back(WriteRepeatedly(duration));
    tasks.push_back(ReadRepeatedly(duration));
    tasks.push_back(ReadRepeatedly(duration));
    EXPECT_THAT(Run(RunAll(std::move(tasks))), testing::Each(IsOk()));
  }

  SimulatedClient* writer_ = nullptr;
  SimulatedClient* reader_ = nullptr;
  InodeId file_;
  uint64_t acknowledged_write_id_ = 1;
};

// Without a quiet period, a lease is granted and revoked between most writes.
TEST_F(QueryLoopTest, ReadsUnderLeasesStayFreshDuringWrites) {
  StartShard({.min_count = 3, .max_count = 3, .crowded_link_count = 1},
             {.quiet_period = Duration::zero(), .first_quiet_period = Duration::zero()});
  ReadAndWrite(10s);
  EXPECT_GT(CountReplicaAnswers(), 1000U);
  EXPECT_GT(cluster_->GetMetric("lease_revocations_total", cluster_->FindLeader(volume_.group)), 100U);
}

// While the followers' acknowledgements are blocked, a write stays unapplied and the confirmations queue up. The last
// of them reaches the shard's loop only after the write has applied.
TEST_F(QueryLoopTest, AnswerThatAWriteHasOvertakenIsNotLeased) {
  StartShard({.min_count = 3, .max_count = 3, .crowded_link_count = 1},
             {.quiet_period = Duration::zero(), .first_quiet_period = Duration::zero()});
  const ValidateRequest request{volume_.group, {{{volume_.id}, {}, GetExtentsQuery{file_, kRange}}}};
  ASSERT_THAT(Run(cluster_->CallShard(request)), IsOk());
  cluster_->RunFor(100ms);
  ASSERT_TRUE(Run(cluster_->CallShard(request))->answers.at(0).lease);

  const std::string leader = cluster_->FindLeader(volume_.group);
  const auto block_acknowledgements = [&](bool is_blocked) {
    for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) {
      if (name != leader) cluster_->simulator().SetLinkBlocked(name, leader, is_blocked);
    }
  };
  block_acknowledgements(true);
  const auto write = Start(writer_->WritePattern(file_, kRange, 2));
  std::vector<Future<Result<ValidateResponse>>> validations;
  for (int count = 0; count < 10; ++count) {
    cluster_->RunFor(10ms);
    validations.push_back(Start(cluster_->CallShard(request)));
  }
  cluster_->RunFor(10ms);
  block_acknowledgements(false);
  const Version write_version = Run(write.Get())->version;
  const VersionedAnswer answer = Run(validations.back().Get())->answers.at(0);
  ASSERT_LT(answer.version, write_version);
  EXPECT_FALSE(answer.lease);
}

TEST_F(QueryLoopTest, ReplicaOfADeposedLeaderAnswersNoRead) {
  StartShard();
  WaitForReplica();
  const std::string leader = cluster_->FindLeader(volume_.group);
  cluster_->SetPartitioned({leader, "gateway-1", reader_->host().name()}, true);
  for (const std::string& name : {leader, std::string("gateway-1")}) GetHost(name).Pause(/*freezes_clock=*/true);
  ASSERT_THAT(Run(writer_->WritePattern(file_, kRange, 2)), IsOk());
  for (const std::string& name : {leader, std::string("gateway-1")}) GetHost(name).Resume();
  EXPECT_FALSE(Run(reader_->reader().RunQuery(FindDataQuery{file_, kRange})).ok());
}

TEST_F(QueryLoopTest, RevocationClosesALinkOfAQueryLoop) {
  StartShard();
  SimulatedHost& host = GetHost("gateway-1");
  RpcClient rpc_client(host.runtime());
  const Address leader =
      AddRouteKey(cluster_->GetNode(cluster_->FindLeader(volume_.group)).address, volume_.group.value());
  const ValidateRequest request{volume_.group, {{{volume_.id}, {}, GetAttributesQuery{file_}}}};
  ASSERT_THAT(Run(rpc_client.Call(leader, request, 1s)), IsOk());
  ASSERT_THAT(Run(cluster_->CallCatalog(RevokeCertificateRequest{.serial = "gateway-1"})), IsOk());
  cluster_->RunFor(3s);
  EXPECT_FALSE(Run(rpc_client.Call(leader, request, 1s)).ok());
}

TEST_F(QueryLoopTest, ShardAnswersTheQueriesOfABatchThatTheReplicaCannot) {
  StartShard();
  const Version snapshot = Run(cluster_->CallShard(CreateSnapshotRequest{volume_.group, volume_.id, "base"}))->version;
  const InodeId later_file = CreateWrittenFile(*writer_, "later");
  const LookupQuery lookup{kRootInode, "later"};
  const ValidateRequest request{
      volume_.group,
      {{{volume_.id}, {}, GetUsageQuery()}, {{volume_.id}, {}, lookup}, {{volume_.id, snapshot}, {}, lookup}}};
  ASSERT_THAT(Run(cluster_->CallShard(request)), IsOk());
  cluster_->RunFor(100ms);
  const uint64_t answer_count = CountReplicaAnswers();
  const std::vector<VersionedAnswer> answers = Run(cluster_->CallShard(request))->answers;
  EXPECT_EQ(CountReplicaAnswers(), answer_count + 1);
  EXPECT_EQ(std::get<VolumeUsage>(*answers.at(0).answer).snapshot_count, 1U);
  EXPECT_EQ(GetAttributes(answers.at(1).answer)->inode, later_file);
  EXPECT_THAT(answers.at(2).answer, HasCode(ErrorCode::kNotFound));
}

TEST_F(QueryLoopTest, LoopsAreUsedOnlyWhileTheShardIsSaturated) {
  StartShard({.max_count = 4, .saturated_utilization = 0.02, .shrink_delay = 2s});
  const std::string leader = cluster_->FindLeader(volume_.group);
  cluster_->RunFor(5s);
  const uint64_t idle_worker_count = cluster_->GetMetric("node_active_workers", leader);
  EXPECT_EQ(idle_worker_count, cluster_->shard_ids().size());
  const std::array loads{Start(SearchRepeatedly(*reader_, 3s)), Start(SearchRepeatedly(*writer_, 3s))};
  ReadAndWrite(3s);
  for (const Future<Status>& load : loads) EXPECT_THAT(Run(load.Get()), IsOk());
  EXPECT_GT(cluster_->GetMetric("node_active_workers", leader), idle_worker_count);
  EXPECT_GT(CountReplicaAnswers(), 0U);

  cluster_->RunFor(15s);
  EXPECT_EQ(cluster_->GetMetric("node_active_workers", leader), idle_worker_count);
  const uint64_t answer_count = CountReplicaAnswers();
  EXPECT_THAT(Run(SearchRepeatedly(*reader_, 200ms)), IsOk());
  EXPECT_EQ(CountReplicaAnswers(), answer_count);
}

}  // namespace
}  // namespace rowan

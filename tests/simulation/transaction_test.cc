// The leader's part in transactions: leases, recalls, and commits that outlast a leader or a shard.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "rpc/schema/backup.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class TransactionTest : public ScenarioTest {
 protected:
  struct Transaction {
    InodeId Map(InodeId inode) const { return AddBranchTag(GetBranchTag(root), inode); }

    TransactionId id;
    InodeId root;
  };

  TransactionTest() { StartCluster(); }

  InodeId CreateClosedFile(SimulatedClient& client, const std::string& name) {
    const InodeId file = CreateWrittenFile(client, name);
    EXPECT_THAT(Run(client.volume().Mutate(CloseFile{file})), IsOk());
    return file;
  }
  void Overwrite(SimulatedClient& client, InodeId file, uint64_t write_id) {
    EXPECT_THAT(Run(client.WritePattern(file, kRange, write_id)), IsOk());
    EXPECT_THAT(Run(client.volume().Mutate(CloseFile{file})), IsOk());
  }
  Transaction Begin(SimulatedClient& client) {
    const MutationResult result = *Run(client.volume().Mutate(BeginTransaction{kRootInode}));
    return {TransactionId(result.version.value()), result.attributes->inode};
  }
  // Makes the commit take many entries.
  void CreateFiles(SimulatedClient& client, InodeId directory, size_t count) {
    std::vector<Task<Result<MutationResult>>> creations;
    while (creations.size() < count) {
      creations.push_back(client.volume().Mutate(CreateInode{directory, std::to_string(creations.size()), S_IFREG}));
    }
    for (const Result<MutationResult>& result : Run(RunAll(std::move(creations)))) EXPECT_THAT(result, IsOk());
  }
  TransactionInfo WaitForOutcome(SimulatedClient& client, TransactionId id) {
    for (;; cluster_->RunFor(1ms)) {
      const TransactionInfo info = Run(client.reader().RunQuery(ListTransactionsQuery{id}))->transactions.at(0);
      if (info.state != TransactionState::kCommitting) return info;
    }
  }
  TransactionInfo Commit(SimulatedClient& client, TransactionId id) {
    EXPECT_THAT(Run(client.volume().Mutate(CommitTransaction{id})), IsOk());
    return WaitForOutcome(client, id);
  }
  // Repeats `query` until `client` answers it from a lease.
  void Lease(SimulatedClient& client, const auto& query) {
    const uint64_t& leased_count = client.runtime().metrics().GetValue("client_leased_answers_total");
    const uint64_t initial_count = leased_count;
    for (int attempt = 0; leased_count == initial_count; ++attempt) {
      ASSERT_LT(attempt, 100);
      std::ignore = Run(client.reader().RunQuery(query));
      cluster_->RunFor(50ms);
    }
  }
};

class MergeSpaceTest : public TransactionTest {
 protected:
  // Their xattrs have 12 MB.
  std::vector<InodeId> CreateLargeRecords(SimulatedClient& client, InodeId directory) {
    std::vector<InodeId> files;
    for (int index = 0; index < 200; ++index) {
      files.push_back(
          Run(client.volume().Mutate(CreateInode{directory, std::to_string(index), S_IFREG}))->attributes->inode);
      EXPECT_THAT(Run(client.volume().Mutate(SetXattr{files.back(), "user.a", std::string(60'000, 'a')})), IsOk());
    }
    return files;
  }
  // Leaves about `byte_count` above the headroom, which is a fifth of the capacity.
  void LimitMetaDisks(int64_t byte_count) {
    cluster_->RunFor(30s);  // For a checkpoint.
    for (const std::string& node : cluster_->ListNodes(NodeKind::kMeta)) {
      const DiskSpace space = *Run(GetHost(node).runtime().disk().GetSpace());
      GetHost(node).SetDiskCapacity((space.total_bytes - space.available_bytes + byte_count) / 4 * 5);
    }
    cluster_->RunFor(5s);
  }
};

TEST_F(MergeSpaceTest, CommitThatDoesNotFitIsRefusedAndCanBeRepeated) {
  SimulatedClient& client = MountVolume();
  const Transaction transaction = Begin(client);
  CreateLargeRecords(client, transaction.root);
  LimitMetaDisks(6 * kMiB);
  const TransactionInfo info = Commit(client, transaction.id);
  ASSERT_EQ(info.state, TransactionState::kOpen);
  EXPECT_THAT(DescribeRefusal(info).message, testing::HasSubstr("on the meta servers' disks"));
  LimitMetaDisks(kGiB);
  EXPECT_EQ(Commit(client, transaction.id).state, TransactionState::kCommitted);
}

TEST_F(MergeSpaceTest, CommitThatFitsInTheHeadroomContinuesOnNearlyFullDisks) {
  SimulatedClient& client = MountVolume();
  const Transaction transaction = Begin(client);
  CreateLargeRecords(client, transaction.root);
  CreateFiles(client, Run(client.volume().Mutate(CreateInode{transaction.root, "tiles", S_IFDIR}))->attributes->inode,
              4200);
  cluster_->RunFor(30s);  // For a checkpoint.
  const std::vector<std::string> nodes = cluster_->ListNodes(NodeKind::kMeta);
  for (const std::string& node : nodes) {
    // The headroom grows with the capacity.
    const auto filler = *Run(GetHost(node).runtime().disk().OpenFile("filler", Disk::OpenMode::kCreateIfMissing));
    ASSERT_THAT(Run(filler->Write(0, Buffer::AllocateZeroed(400 * kMiB), Durability::kSynced)), IsOk());
  }
  for (const std::string& node : nodes) GetHost(node).SetDiskLatency(300ms);  // The commit outlasts a space check.
  ASSERT_THAT(Run(client.volume().Mutate(CommitTransaction{transaction.id})), IsOk());
  cluster_->RunFor(2s);
  for (const std::string& node : nodes) {
    const DiskSpace space = *Run(GetHost(node).runtime().disk().GetSpace());
    GetHost(node).SetDiskCapacity((space.total_bytes - space.available_bytes) / 5 * 6);  // A sixth is free.
  }
  const auto get_state = [&] {
    return Run(client.reader().RunQuery(ListTransactionsQuery{transaction.id}))->transactions.at(0).state;
  };
  ASSERT_EQ(get_state(), TransactionState::kCommitting);
  cluster_->RunFor(2min);
  EXPECT_EQ(get_state(), TransactionState::kCommitted);
}

TEST_F(MergeSpaceTest, RevertThatDoesNotFitIsRefusedAndCanBeRepeated) {
  SimulatedClient& client = MountVolume();
  const std::vector<InodeId> files = CreateLargeRecords(client, kRootInode);
  ASSERT_THAT(Run(cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, "monday"})), IsOk());
  for (const InodeId file : files) ASSERT_THAT(Run(client.volume().Mutate(SetXattr{file, "user.a", "b"})), IsOk());
  const RevertVolumeRequest request{volume_.group, volume_.id, "monday", "before"};
  LimitMetaDisks(6 * kMiB);
  EXPECT_EQ(Run(cluster_->CallVolume(request)).code(), ErrorCode::kNoSpace);
  LimitMetaDisks(kGiB);
  EXPECT_THAT(Run(cluster_->CallVolume(request)), IsOk());
}

// Expected failure, check8-4: the estimate omits the replaced records, which the revert copies to the history.
TEST_F(MergeSpaceTest, RevertThatRemovesLargeRecordsIsRefused) {
  SimulatedClient& client = MountVolume();
  ASSERT_THAT(Run(cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, "monday"})), IsOk());
  CreateLargeRecords(client, kRootInode);
  LimitMetaDisks(6 * kMiB);
  const RevertVolumeRequest request{volume_.group, volume_.id, "monday", "before"};
  const ErrorCode error_code = Run(cluster_->CallVolume(request)).code();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_code, ErrorCode::kNoSpace), "error_code");
}

TEST_F(MergeSpaceTest, TransactionDeletesFilesOnNearlyFullDisks) {
  SimulatedClient& client = MountVolume();
  CreateLargeRecords(client, kRootInode);
  // Each limit makes the servers free what they can, such as their logs, so one is not enough.
  for (int round = 0; round < 3; ++round) LimitMetaDisks(-1 * int64_t{kMiB});
  ASSERT_EQ(Run(client.CreateFile("new")).code(), ErrorCode::kNoSpace);
  const Result<MutationResult> begun = Run(client.volume().Mutate(BeginTransaction{kRootInode}));
  ASSERT_THAT(begun, IsOk());
  const InodeId root = begun->attributes->inode;
  EXPECT_EQ(Run(client.volume().Mutate(CreateInode{root, "new", S_IFREG})).code(), ErrorCode::kNoSpace);
  ASSERT_THAT(Run(client.volume().Mutate(RemoveEntry{root, "0"})), IsOk());
  EXPECT_EQ(Commit(client, TransactionId(begun->version.value())).state, TransactionState::kCommitted);
}

class TransactionSizeTest : public TransactionTest, public testing::WithParamInterface<size_t> {};

TEST_P(TransactionSizeTest, ACommitEndsTheLeasesOnWhatItChanges) {
  SimulatedClient& writer = MountVolume();
  SimulatedClient& reader = MountVolume();
  const InodeId file = CreateClosedFile(writer, "tile");
  const Transaction transaction = Begin(writer);
  CreateFiles(writer, transaction.root, GetParam());
  Overwrite(writer, transaction.Map(file), 2);
  ASSERT_THAT(Run(writer.volume().Mutate(RenameEntry{transaction.root, "tile", transaction.root, "moved"})), IsOk());
  Lease(reader, LookupQuery{kRootInode, "tile"});
  Lease(reader, LookupQuery{kRootInode, "0"});
  Lease(reader, GetAttributesQuery{transaction.root});
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(1));

  ASSERT_EQ(Commit(writer, transaction.id).state, TransactionState::kCommitted);
  EXPECT_EQ(Run(reader.reader().RunQuery(LookupQuery{kRootInode, "tile"})).code(), ErrorCode::kNotFound);
  EXPECT_THAT(Run(reader.reader().RunQuery(LookupQuery{kRootInode, "0"})), IsOk());
  EXPECT_EQ(Run(reader.reader().RunQuery(GetAttributesQuery{transaction.root})).code(), ErrorCode::kStale);
  EXPECT_THAT(Read(reader, file), IsOkAndHolds(2));
}

// One entry; several; and more inodes than the leader lists.
INSTANTIATE_TEST_SUITE_P(FileCounts, TransactionSizeTest, testing::Values(1, 600, 4200));

TEST_F(TransactionTest, GatewayWithoutATopologyDoesNotRefuseForTheFeatureVersion) {
  SimulatedClient& client = MountVolume({.preferred_server = "gateway-0"});
  const TransactionId id = Begin(client).id;
  GetHost("gateway-0").Kill();
  GetHost("gateway-0").WipeDisk();
  SetLinksBlocked("gateway-0", NodeKind::kMeta, true);
  cluster_->StartNode("gateway-0");
  cluster_->RunFor(100ms);
  ASSERT_EQ(client.pool().current_address(), cluster_->GetNode("gateway-0").address);
  EXPECT_EQ(Commit(client, id).state, TransactionState::kCommitted);
}

TEST_F(TransactionTest, AnAbortEndsTheLeasesOnItsRootAndFreesItsObjects) {
  SimulatedClient& writer = MountVolume();
  SimulatedClient& reader = MountVolume();
  const InodeId file = CreateClosedFile(writer, "tile");
  const Transaction transaction = Begin(writer);
  Overwrite(writer, transaction.Map(file), 2);
  CollectGarbage();
  EXPECT_THAT(Read(reader, transaction.Map(file)), IsOkAndHolds(2));
  Lease(reader, GetAttributesQuery{transaction.root});
  ASSERT_THAT(Run(writer.volume().Mutate(AbortTransaction{transaction.id})), IsOk());
  EXPECT_EQ(Run(reader.reader().RunQuery(GetAttributesQuery{transaction.root})).code(), ErrorCode::kStale);
  EXPECT_THAT(WaitForCleanStorage(), IsOk());
  EXPECT_EQ(Run(cluster_->CallVolume(ListVolumeObjectsRequest{volume_.group, volume_.id}))->size(), 1);
}

TEST_F(TransactionTest, ItBeginsAfterTheBufferedWritesOfOtherHosts) {
  SimulatedClient& other = MountVolume({.uses_write_back = true});
  const CreateInode creation{.directory = kRootInode, .name = "log", .mode = S_IFREG, .is_open_for_writing = true};
  const InodeId file = Run(other.volume().Mutate(creation))->attributes->inode;
  for (int count = 0; count < 2; ++count) {
    ASSERT_THAT(Run(other.volume().WriteBuffered({.inode = file, .is_append = true}, Buffer::Copy("x"))), IsOk());
  }
  SimulatedClient& client = MountVolume();
  EXPECT_EQ(Run(client.reader().RunQuery(GetAttributesQuery{Begin(client).Map(file)}))->size, 2);
}

TEST_F(TransactionTest, AnIdleLockDelegationIsNoConflict) {
  SimulatedClient& locker = MountVolume({.uses_write_back = true});
  SimulatedClient& writer = MountVolume();
  const InodeId file = CreateClosedFile(writer, "tile");
  const Transaction transaction = Begin(writer);
  Overwrite(writer, transaction.Map(file), 2);
  for (const LockType type : {LockType::kExclusive, LockType::kUnlocked, LockType::kExclusive, LockType::kUnlocked}) {
    ASSERT_THAT(Run(locker.volume().Mutate(SetLock{file, {type}})), IsOk());
  }
  EXPECT_EQ(Commit(writer, transaction.id).state, TransactionState::kCommitted);
  EXPECT_EQ(GetHost(cluster_->FindLeader(volume_.group)).runtime().metrics().GetValue("shard_recalls_total"), 1);
}

// With the time from the request to the event, in milliseconds.
class InterruptedCommitTest : public TransactionTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kFileCount = 3000;

  void StartCommit() {
    CreateFiles(client_, transaction_.root, kFileCount);
    ASSERT_THAT(Run(client_.volume().Mutate(CommitTransaction{transaction_.id})), IsOk());
    cluster_->RunFor(GetParam() * 1ms);
  }
  uint64_t CountFiles(Version snapshot) {
    ViewReader reader(client_.pool(), {volume_.id, snapshot});
    return Run(reader.RunQuery(ReadDirectoryQuery{kRootInode, 0, 4096}))->entries.size();
  }
  void ExpectAllOrNothingAndThenAll(Version snapshot = {}) {
    EXPECT_THAT(CountFiles(snapshot), testing::AnyOf(0, kFileCount));
    EXPECT_EQ(WaitForOutcome(client_, transaction_.id).state, TransactionState::kCommitted);
    EXPECT_EQ(CountFiles({}), kFileCount);
  }

  SimulatedClient& client_ = MountVolume();
  const Transaction transaction_ = Begin(client_);
};

TEST_P(InterruptedCommitTest, TheNextLeaderContinuesIt) {
  const std::string leader = cluster_->FindLeader(volume_.group);
  StartCommit();
  GetHost(leader).CutPower();
  ExpectAllOrNothingAndThenAll();
}

TEST_P(InterruptedCommitTest, ItMovesWithItsVolume) {
  StartCommit();
  const std::vector<GroupId> shards = cluster_->shard_ids();
  const GroupId target = shards[shards[0] == volume_.group ? 1 : 0];
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  ExpectAllOrNothingAndThenAll();
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group == target; }));
  EXPECT_EQ(CountFiles({}), kFileCount);
}

TEST_P(InterruptedCommitTest, ASnapshotWaitsForItsMerge) {
  StartCommit();
  const Result<SnapshotInfo> snapshot =
      Run(cluster_->CallVolume(CreateSnapshotRequest{volume_.group, volume_.id, "cut"}));
  ASSERT_THAT(snapshot, IsOk());
  ExpectAllOrNothingAndThenAll(snapshot->version);
}

INSTANTIATE_TEST_SUITE_P(Delays, InterruptedCommitTest, testing::Values(0, 8, 16, 32));

}  // namespace
}  // namespace rowan

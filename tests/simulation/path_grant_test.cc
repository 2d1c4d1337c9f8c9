// Path grants through gateways, whose caches and leases other hosts have filled.
#include <gtest/gtest-spi.h>

#include "client/transactions/transaction_client.h"
#include "rpc/schema/delegation.h"
#include "rpc/schema/lock_wait.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

const auto kIsStale = HasCode(ErrorCode::kStale);
const auto kIsDenied = HasCode(ErrorCode::kPermissionDenied);

// The volume has /shot/cache/particles and /private/contract. Both hosts use the only gateway.
class PathGrantTest : public ScenarioTest {
 protected:
  PathGrantTest() {
    StartCluster({.gateway_count = 1});
    owner_ = &MountVolume();
    shot_ = CreateDirectory(kRootInode, "shot");
    cache_ = CreateDirectory(shot_, "cache");
    private_ = CreateDirectory(kRootInode, "private");
    particles_ = CreateClosedFile(cache_, "particles");
    contract_ = CreateClosedFile(private_, "contract");
    EXPECT_THAT(SetGrant(MakePathGrant()), IsOk());
    vendor_.emplace(*cluster_, cluster_->simulator().AddHost("vendor", Role::kClient));
    EXPECT_THAT(Run(vendor_->OpenVolume(kVolumeName)), IsOk());
  }

  Grant MakePathGrant() const {
    return {.client_name = "vendor",
            .target_name = "shots:/shot",
            .is_writable = true,
            .tree_volume = volume_.id,
            .tree_root = shot_};
  }
  Status SetGrant(Grant grant) { return Run(cluster_->CallCatalog(SetGrantRequest{.grant = grant})).status(); }
  InodeId CreateDirectory(InodeId parent, const std::string& name) {
    return Run(owner_->volume().Mutate(CreateInode{parent, name, S_IFDIR | 0755}))->attributes->inode;
  }
  InodeId CreateClosedFile(InodeId directory, const std::string& name) {
    const InodeId file = *Run(owner_->CreateFile(name, directory));
    EXPECT_THAT(Run(owner_->WritePattern(file, kRange, 1)), IsOk());
    EXPECT_THAT(Run(owner_->volume().Mutate(CloseFile{file})), IsOk());
    return file;
  }
  // Reads `file` until `client` has a lease on it.
  void AcquireLease(SimulatedClient& client, InodeId file) {
    ASSERT_TRUE(cluster_->WaitUntil(
        [&] {
          EXPECT_THAT(Read(client, file), IsOkAndHolds(1));
          EXPECT_THAT(Run(client.reader().RunQuery(GetAttributesQuery{file})), IsOk());
          return HasLease(client, file);
        },
        10s));
  }
  static bool HasLease(SimulatedClient& client, InodeId file) {
    return client.reader().FindLeasedAttributes(GetAttributesQuery{file}).has_value();
  }
  template <typename Request>
  Result<typename Request::Response> CallGateway(const Request& request) {
    return Run(vendor_->pool().rpc_client().Call(cluster_->GetNode("gateway-0").address, request, 5s));
  }
  void ExpectUnreachable(InodeId file) {
    EXPECT_THAT(Run(vendor_->reader().RunQuery(GetAttributesQuery{file})), kIsStale);
    EXPECT_THAT(Read(*vendor_, file), kIsStale);
    EXPECT_THAT(Run(vendor_->WritePattern(file, kRange, 2)), kIsStale);
    EXPECT_THAT(CallGateway(PlanReadRequest{{{volume_.id}, {}, file, kRange}}), kIsStale);
    EXPECT_THAT(CallGateway(RecallRequest{.volume = volume_.id, .inode = file}), kIsStale);
    EXPECT_THAT(CallGateway(WaitForLockRequest{volume_.id, file, vendor_->volume().session()}), kIsStale);
  }
  void MoveCacheOut() {
    ASSERT_THAT(Run(owner_->volume().Mutate(RenameEntry{shot_, "cache", private_, "cache"})), IsOk());
  }

  SimulatedClient* owner_ = nullptr;
  std::optional<SimulatedClient> vendor_;
  InodeId shot_, cache_, private_, particles_, contract_;
};

TEST_F(PathGrantTest, CachesOfOtherHostsAnswerNothing) {
  AcquireLease(*owner_, contract_);
  EXPECT_THAT(Read(*vendor_, particles_), IsOkAndHolds(1));
  ExpectUnreachable(contract_);
}

TEST_F(PathGrantTest, MoveOutOfTheTreeRevokesOnlyTheConfinedHostsLeases) {
  AcquireLease(*vendor_, particles_);
  AcquireLease(*owner_, contract_);
  ASSERT_TRUE(HasLease(*vendor_, particles_));
  MoveCacheOut();
  EXPECT_TRUE(HasLease(*owner_, contract_));
  ExpectUnreachable(particles_);
}

TEST_F(PathGrantTest, TransactionThatMovesADirectoryOutRevokesTheLeases) {
  const BegunTransaction transaction = *Run(BeginOnVolume(owner_->volume(), {kRootInode}));
  const BranchTag tag = GetBranchTag(transaction.root);
  const RenameEntry rename{AddBranchTag(tag, shot_), "cache", AddBranchTag(tag, private_), "cache"};
  ASSERT_THAT(Run(owner_->volume().Mutate(rename)), IsOk());
  AcquireLease(*vendor_, particles_);
  ASSERT_THAT(Run(CommitAndWait(owner_->runtime(), owner_->volume(), transaction.id, /*user_id=*/0)), IsOk());
  ExpectUnreachable(particles_);
}

TEST_F(PathGrantTest, HostCannotEndATransactionFromBeforeItsGrant) {
  const BegunTransaction transaction = *Run(BeginOnVolume(owner_->volume(), {shot_}));
  Grant grant = MakePathGrant();
  grant.client_name = "later";
  grant.tree_min_version = Run(owner_->volume().Mutate(CreateInode{shot_, "frames", S_IFDIR | 0755}))->version;
  ASSERT_THAT(SetGrant(grant), IsOk());
  SimulatedClient client(*cluster_, cluster_->simulator().AddHost("later", Role::kClient));
  ASSERT_THAT(Run(client.OpenVolume(kVolumeName)), IsOk());
  for (const Operation& operation : std::vector<Operation>{
           KeepTransaction{transaction.id}, CommitTransaction{transaction.id}, AbortTransaction{transaction.id}}) {
    EXPECT_THAT(Run(client.volume().Mutate(operation)), HasCode(ErrorCode::kNotFound));
  }
  // Expected failure (check6-4): a mutation of the transaction's inodes is not compared with the grant's version.
  const bool is_refused = !Run(client.volume().Mutate(CreateInode{transaction.root, "new", S_IFDIR | 0755})).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

TEST_F(PathGrantTest, HostCannotChooseItsTree) {
  ViewQuery query{.view = {volume_.id}, .query = GetAttributesQuery{contract_}, .tree_root = kRootInode};
  EXPECT_THAT(CallGateway(QueryRequest{query})->answer, kIsStale);
  const Mutation mutation{.volume = volume_.id,
                          .session = vendor_->volume().session(),
                          .sequence = 1000,
                          .operation = RemoveEntry{private_, "contract"},
                          .tree_root = kRootInode};
  EXPECT_THAT(CallGateway(MutateRequest{*CallGateway(GetGenerationRequest{volume_.id}), mutation}), kIsStale);
  EXPECT_THAT(CallGateway(DelegatedRequest<CreateSnapshotRequest>{{.volume = volume_.id, .name = "a"}}), kIsDenied);
}

TEST_F(PathGrantTest, CachedSnapshotOfAFileThatHasMovedOutIsRefused) {
  const Version snapshot = Run(vendor_->volume().Mutate(CreatePin()))->version;
  ASSERT_THAT(CallGateway(ReadRequest{{volume_.id, snapshot}, {}, particles_, kRange}), IsOk());
  ViewReader owner_reader(owner_->pool(), {volume_.id, snapshot});
  ASSERT_THAT(Run(owner_reader.Read(contract_, kRange)), IsOk());
  MoveCacheOut();
  for (const InodeId file : {particles_, contract_}) {
    EXPECT_THAT(CallGateway(ReadRequest{{volume_.id, snapshot}, {}, file, kRange}), kIsStale);
  }
}

TEST_F(PathGrantTest, GrantFollowsItsVolumeToAnotherShard) {
  const std::vector<GroupId>& shards = cluster_->shard_ids();
  const GroupId target = shards.front() == volume_.group ? shards.back() : shards.front();
  ASSERT_THAT(Run(cluster_->CallCatalog(MoveVolumeRequest{.name = kVolumeName, .target = target})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil(
      [&] { return Run(cluster_->CallCatalog(LookUpVolumeRequest{volume_.id}))->group == target; }));
  EXPECT_THAT(Run(vendor_->WritePattern(particles_, kRange, 2)), IsOk());
  ExpectUnreachable(contract_);
}

TEST_F(PathGrantTest, GrantDoesNotCoverAnotherVolumeOfThatName) {
  Grant grant = MakePathGrant();
  grant.tree_volume = VolumeId(volume_.id.value() + 1);
  ASSERT_THAT(SetGrant(grant), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return !CallGateway(FindVolumeRequest{kVolumeName}).ok(); }));
  EXPECT_THAT(CallGateway(ReadRequest{{volume_.id}, {}, particles_, kRange}), kIsDenied);
}

TEST_F(PathGrantTest, PatternCannotCoverThePathGrantOfItsClient) {
  EXPECT_THAT(SetGrant({.client_name = "vendor", .target_name = "sh*"}), HasCode(ErrorCode::kConflict));
  ASSERT_THAT(SetGrant({.client_name = "other", .target_name = "sh*"}), IsOk());
  Grant grant = MakePathGrant();
  grant.client_name = "other";
  EXPECT_THAT(SetGrant(grant), HasCode(ErrorCode::kConflict));
}

}  // namespace
}  // namespace rowan

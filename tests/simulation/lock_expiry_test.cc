// A lock is granted only in a session that the shard cannot be about to expire.
#include "rpc/schema/write_lease.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

constexpr FileLock kLock{.type = LockType::kExclusive, .owner = 1};
constexpr Duration kSessionTimeout = 60s;

class LockExpiryTest : public ScenarioTest {
 protected:
  // No renewal of `holder_` arrives during a test.
  void SetUp() override {
    StartCluster({.configure = [](NodeConfig& config) { config.meta.shard.session_timeout = kSessionTimeout; }});
    other_ = &MountVolume();
    file_ = *Run(other_->CreateFile("frame"));
    holder_ = &MountVolume({.io_timeout = 10min, .renewal_interval = 1h});
  }
  Task<Result<MutationResult>> Lock(SimulatedClient& client) { return client.volume().Mutate(SetLock{file_, kLock}); }
  uint64_t CountExpiries() { return cluster_->GetMetric("shard_expired_sessions_total"); }

  SimulatedClient* holder_ = nullptr;
  SimulatedClient* other_ = nullptr;
  InodeId file_;
};

TEST_F(LockExpiryTest, LockOfANearlyExpiredSessionLastsForAWholeTimeout) {
  cluster_->RunFor(kSessionTimeout - 2s);
  ASSERT_THAT(Run(Lock(*holder_)), IsOk());
  cluster_->RunFor(kSessionTimeout - 2s);
  EXPECT_THAT(Run(Lock(*other_)), HasCode(ErrorCode::kWouldBlock));
}

TEST_F(LockExpiryTest, GrantThatArrivesAfterTheExpiryIsNotReturned) {
  // The host is paused after the reply has arrived, while it saves its floor.
  holder_->host().SetDiskStalled(true);
  const auto grant = Start(Lock(*holder_));
  cluster_->RunFor(100ms);
  ASSERT_THAT(Run(Lock(*other_)), HasCode(ErrorCode::kWouldBlock));
  holder_->host().Pause(/*freezes_clock=*/false);
  cluster_->RunFor(kSessionTimeout + 5s);
  ASSERT_THAT(Run(Lock(*other_)), IsOk());
  holder_->host().SetDiskStalled(false);
  holder_->host().Resume();
  EXPECT_THAT(Run(grant.Get()), HasCode(ErrorCode::kWouldBlock));
  // The application never had the lock, so it has lost none.
  EXPECT_THAT(Run(holder_->WritePattern(file_, kRange, 1)), IsOk());
}

TEST_F(LockExpiryTest, WatchDoesNotValidateDelegationsWhileTheExpiryIsInTheLog) {
  const auto set_disks_stalled = [&](bool is_stalled) {
    for (const std::string& name : cluster_->ListNodes(NodeKind::kMeta)) GetHost(name).SetDiskStalled(is_stalled);
  };
  cluster_->RunFor(kSessionTimeout - 1s);
  set_disks_stalled(true);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return CountExpiries() > 0; }, 5s, 1ms));
  const auto notice = Start(holder_->pool().Call(WatchRecallsRequest{volume_.id, holder_->volume().session()}));
  cluster_->RunFor(100ms);
  set_disks_stalled(false);
  EXPECT_THAT(Run(notice.Get()), HasCode(ErrorCode::kSessionExpired));
}

}  // namespace
}  // namespace rowan

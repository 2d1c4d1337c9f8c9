// The leases of holders that have closed or expired are freed in steps, so that no turn of the loop takes long.
#include <gtest/gtest.h>

#include "lease/lease_grantor.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr size_t kHolderCount = 100;
constexpr size_t kKeysPerHolder = 500;
constexpr size_t kKeyCount = kHolderCount * kKeysPerHolder;
constexpr size_t kMaxKeysPerTurn = 5000;
constexpr LeaseKey kScope{1};

LeaseKey MakeKey(size_t index) { return LeaseKey(3 + 2 * index); }

class ClosedHoldersTest : public testing::Test {
 public:
  void SetUp() override {
    for (size_t index = 0; index < kKeyCount; ++index) {
      if (index % kKeysPerHolder == 0) holders_.push_back(simulator_.Run(AddHolder()));
      ASSERT_TRUE(grantor_.Grant(holders_.back(), {MakeKey(index)}, kScope).holder);
    }
  }

  Task<LeaseHolderId> AddHolder() { co_return (co_await grantor_.HandleSync({LeaseSyncKind::kRenew}))->holder; }

  Task<Status> CloseHolders() {
    for (const LeaseHolderId holder : holders_) {
      EXPECT_TRUE((co_await grantor_.HandleSync({LeaseSyncKind::kClose, holder})).ok());
    }
    co_return Status();
  }

  size_t CountKeysInUse() const {
    size_t count = 0;
    for (size_t index = 0; index < kKeyCount; ++index) count += grantor_.IsInUse(MakeKey(index));
    return count;
  }

  template <typename T>
  Task<bool> ExpectFreeingInSteps(Task<T> removal) {
    std::ignore = co_await removal;
    for (size_t count = kKeyCount, turn = 0; count > 0 && turn < kKeyCount; ++turn) {
      const size_t previous_count = std::exchange(count, CountKeysInUse());
      EXPECT_LE(previous_count - count, kMaxKeysPerTurn);
      co_await runtime_.Yield();
    }
    co_return grantor_.IsIdle() && !grantor_.HasScope(kScope);
  }

  Simulator simulator_{1};
  Runtime& runtime_ = simulator_.runtime();
  LeaseGrantor grantor_{runtime_, LeaseGrantor::HolderKind::kRelay};
  std::vector<LeaseHolderId> holders_;
};

TEST_F(ClosedHoldersTest, LeasesOfHoldersThatCloseTogetherAreFreedInSteps) {
  EXPECT_TRUE(simulator_.Run(ExpectFreeingInSteps(CloseHolders())));
}

TEST_F(ClosedHoldersTest, LeasesOfHoldersThatExpireTogetherAreFreedInSteps) {
  simulator_.RunFor(10s);
  EXPECT_TRUE(simulator_.Run(ExpectFreeingInSteps(AddHolder())));
}

TEST_F(ClosedHoldersTest, LeaseThatIsNotFreedYetDelaysNoRevocation) {
  const auto revoke_after_closing = [&]() -> Task<bool> {
    std::ignore = co_await CloseHolders();
    const LeaseKey key = MakeKey(kKeyCount - 1);
    const LeaseKey watched_key = MakeKey(kKeyCount - 2);
    EXPECT_FALSE(grantor_.Grant(holders_.back(), {key}, kScope).holder);
    grantor_.Revoke(key);
    grantor_.Notify(watched_key, {});
    EXPECT_FALSE(grantor_.IsInUse(key) || grantor_.IsInUse(watched_key));
    grantor_.Revoke(kAllLeaseKeys);
    co_return grantor_.IsIdle();
  };
  EXPECT_TRUE(simulator_.Run(revoke_after_closing()));
  simulator_.RunFor(1s);
  EXPECT_TRUE(grantor_.IsIdle());
}

}  // namespace
}  // namespace rowan

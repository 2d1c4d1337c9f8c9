// An authority, a relay and a client's holder, connected by calls that the tests can cut.
#include <gtest/gtest.h>

#include "lease/lease_authority.h"
#include "lease/lease_relay.h"
#include "simulator/simulator.h"

namespace rowan {
namespace {

constexpr LeaseKey kKey{11};
constexpr LeaseKey kOtherKey{13};
constexpr Duration kQuietPeriod = LeaseOptions().quiet_period;

class LeaseTest : public testing::Test {
 public:
  void SetUp() override {
    simulator_.RunFor(kLeaseDuration);
    Renew();
  }

  Task<Result<LeaseUpdate>> SendToRelay(LeaseSync sync, Duration) {
    co_await runtime_.Sleep(1ms);
    Result<LeaseUpdate> update = is_client_cut_off_ ? Result<LeaseUpdate>() : co_await relay_.HandleSync(sync);
    co_return is_client_cut_off_ ? Result<LeaseUpdate>() : update;
  }

  Task<Result<LeaseUpdate>> SendToAuthority(LeaseSync sync, Duration) {
    co_await runtime_.Sleep(1ms);
    const std::shared_ptr<LeaseAuthority> authority = authority_;
    co_return co_await authority->HandleSync(sync);
  }

  void Renew() { ASSERT_TRUE(simulator_.Run(client_.Renew()).ok()); }

  LeaseTicket AcquireLease(LeaseKey key, VolumeId volume = {}) {
    const auto relay_ticket = relay_.Accept(authority_->Grant(relay_.id(), {key}, volume));
    return client_.Accept(relay_.DelegateLease({client_.id(), true, true}, relay_ticket)).value_or(LeaseTicket{});
  }

  // The grant that follows a change, as it leaves the relay.
  std::optional<LeaseGrant> GrantToWriter(LeaseKey key) {
    const auto grant = authority_->GrantAfterChange(relay_.id(), {key});
    return relay_.DelegateLease({client_.id(), true, true}, relay_.Accept(grant));
  }

  bool Accepts(const std::optional<LeaseGrant>& grant) {
    return client_.Holds(client_.Accept(grant).value_or(LeaseTicket{}));
  }

  LeaseReturn DropKey(LeaseKey key) {
    client_.Drop(key);
    return client_.TakeReturn();
  }

  void DeliverReturn(const LeaseReturn& lease_return) {
    relay_.HandleReturn(lease_return);
    authority_->HandleReturn(relay_.TakeReturn());
  }

  Task<Status> ChangeKey(LeaseKey key, Duration apply_time = {}, Status result = {}) {
    return authority_->RunChange([key] { return std::vector{key}; }, Apply(apply_time, std::move(result)));
  }

  Task<Status> Apply(Duration apply_time, Status result) {
    append_time_ = runtime_.Now();
    co_await runtime_.Sleep(apply_time);
    co_return result;
  }

  // The virtual time for which a change of `key` is held back.
  Duration MeasureChangeDelay(LeaseKey key) {
    const TimePoint start_time = runtime_.Now();
    EXPECT_TRUE(simulator_.Run(ChangeKey(key)).ok());
    return append_time_ - start_time;
  }

  Simulator simulator_{1};
  Runtime& runtime_ = simulator_.runtime();
  bool is_client_cut_off_ = false;
  TimePoint append_time_;
  std::shared_ptr<LeaseAuthority> authority_ = std::make_shared<LeaseAuthority>(runtime_, LeaseOptions{});
  LeaseRelay relay_{runtime_, std::bind_front(&LeaseTest::SendToAuthority, this)};
  LeaseHolder client_{runtime_, std::bind_front(&LeaseTest::SendToRelay, this)};
};

TEST_F(LeaseTest, ChangeRevokesItsKeyAlone) {
  const LeaseTicket ticket = AcquireLease(kKey);
  const LeaseTicket other_ticket = AcquireLease(kOtherKey);
  ASSERT_TRUE(client_.Holds(ticket));
  EXPECT_LT(MeasureChangeDelay(kKey), 10ms);
  EXPECT_FALSE(client_.Holds(ticket));
  EXPECT_TRUE(client_.Holds(other_ticket));
}

TEST_F(LeaseTest, ChangeWaitsOutTheTermOfAnUnreachableClient) {
  const LeaseTicket ticket = AcquireLease(kKey);
  is_client_cut_off_ = true;
  EXPECT_EQ(MeasureChangeDelay(kOtherKey), 0ms);
  const Duration delay = MeasureChangeDelay(kKey);
  EXPECT_GT(delay, kUsableLeaseDuration);
  EXPECT_LE(delay, kLeaseDuration);
  is_client_cut_off_ = false;
  Renew();
  EXPECT_FALSE(client_.Holds(ticket));
}

TEST_F(LeaseTest, HolderWithTooManyKeysLosesFewOfThemAndDelaysNoOtherChange) {
  constexpr uint64_t kFirstKey = 101;  // An even key would be that of a granted tree.
  std::vector<LeaseTicket> tickets;
  for (uint64_t index = 0; index <= kDefaultMaxLeaseCount / 4; ++index) {
    tickets.push_back(AcquireLease(LeaseKey(kFirstKey + 2 * index)));
  }
  EXPECT_FALSE(client_.Holds(tickets.back()));
  EXPECT_EQ(MeasureChangeDelay(kOtherKey), 0ms);
  simulator_.RunFor(20ms);
  EXPECT_GT(std::ranges::count_if(tickets, [&](const LeaseTicket& ticket) { return client_.Holds(ticket); }),
            tickets.size() * 99 / 100);
  EXPECT_TRUE(client_.Holds(AcquireLease(kKey)));
}

TEST_F(LeaseTest, SecondChangeWaitsForTheRevocationOfTheFirst) {
  ASSERT_TRUE(client_.Holds(AcquireLease(kKey)));
  is_client_cut_off_ = true;
  EXPECT_FALSE(simulator_.Run(RunWithTimeout(runtime_, 10ms, ChangeKey(kKey))).ok());
  EXPECT_GT(MeasureChangeDelay(kKey), kUsableLeaseDuration);
}

TEST_F(LeaseTest, UnreachableClientDelaysNoChangeOfAnotherClientsKey) {
  LeaseHolder other_client(runtime_, [this](LeaseSync sync, Duration) { return relay_.HandleSync(sync); });
  ASSERT_TRUE(simulator_.Run(other_client.Renew()).ok());
  const auto relay_ticket = relay_.Accept(authority_->Grant(relay_.id(), {kOtherKey}));
  ASSERT_TRUE(other_client.Accept(relay_.DelegateLease({other_client.id(), true, true}, relay_ticket)));
  ASSERT_TRUE(client_.Holds(AcquireLease(kKey)));
  is_client_cut_off_ = true;
  EXPECT_FALSE(simulator_.Run(RunWithTimeout(runtime_, 10ms, ChangeKey(kKey))).ok());
  EXPECT_LT(MeasureChangeDelay(kOtherKey), 10ms);
  EXPECT_FALSE(other_client.Holds(kOtherKey));
  EXPECT_GT(MeasureChangeDelay(kKey), kUsableLeaseDuration / 2);
}

TEST_F(LeaseTest, ClosedHolderDelaysNothing) {
  ASSERT_TRUE(client_.Holds(AcquireLease(kKey)));
  ASSERT_TRUE(simulator_.RunUntilComplete(client_.Close()));
  is_client_cut_off_ = true;
  EXPECT_LT(MeasureChangeDelay(kKey), 10ms);
}

TEST_F(LeaseTest, ClosedRelayHasRevokedAndReturnedItsLeases) {
  const LeaseTicket ticket = AcquireLease(kKey);
  ASSERT_TRUE(client_.Holds(ticket));
  ASSERT_TRUE(simulator_.RunUntilComplete(relay_.Close()));
  EXPECT_FALSE(client_.Holds(ticket));
  EXPECT_EQ(simulator_.Run(client_.Renew()).code, ErrorCode::kUnavailable);
  const uint64_t& revocation_count = runtime_.metrics().GetValue("lease_revocations_total");
  const uint64_t expected_count = revocation_count;
  EXPECT_TRUE(simulator_.Run(ChangeKey(kKey)).ok());
  EXPECT_EQ(revocation_count, expected_count);
}

TEST_F(LeaseTest, ClosingRelayGrantsNothingAndWaitsOutTheTermOfAnUnreachableClient) {
  ASSERT_TRUE(client_.Holds(AcquireLease(kKey)));
  is_client_cut_off_ = true;
  TaskGroup close;
  close.Spawn(relay_.Close());
  simulator_.RunFor(10ms);
  const auto relay_ticket = relay_.Accept(authority_->Grant(relay_.id(), {kOtherKey}));
  EXPECT_FALSE(relay_.DelegateLease({client_.id(), true, true}, relay_ticket));
  EXPECT_GT(MeasureChangeDelay(kKey), kUsableLeaseDuration);
}

TEST_F(LeaseTest, QuietPeriodDoublesWhileRevocationsRepeat) {
  ASSERT_TRUE(client_.Holds(AcquireLease(kKey)));
  const auto expect_quiet_period = [&](Duration period) {
    MeasureChangeDelay(kKey);
    simulator_.RunFor(period - 1ms);
    EXPECT_FALSE(client_.Holds(AcquireLease(kKey)));
    simulator_.RunFor(2ms);
    Renew();
    EXPECT_TRUE(client_.Holds(AcquireLease(kKey)));
  };
  const Duration first_period = LeaseOptions().first_quiet_period;
  for (const int factor : {1, 2, 4, 8, 16, 32, 64}) expect_quiet_period(std::min(factor * first_period, kQuietPeriod));
  simulator_.RunFor(2 * kQuietPeriod);
  expect_quiet_period(first_period);
}

TEST_F(LeaseTest, KeyIsLeasedAgainOnlyWhenQuiet) {
  const LeaseTicket old_ticket = AcquireLease(kKey);
  MeasureChangeDelay(kKey);
  EXPECT_FALSE(client_.Holds(AcquireLease(kKey)));
  simulator_.RunFor(kQuietPeriod + 1ms);
  EXPECT_TRUE(client_.Holds(AcquireLease(kKey)));
  EXPECT_FALSE(client_.Holds(old_ticket));
}

TEST_F(LeaseTest, KeyOfAnUnappliedEntryIsNotLeased) {
  std::optional<Status> result;
  TaskGroup change;
  change.Spawn(internal::StoreResult(ChangeKey(kKey, 1h), result));
  simulator_.RunFor(2 * kQuietPeriod);
  EXPECT_FALSE(client_.Holds(AcquireLease(kKey)));
  EXPECT_TRUE(client_.Holds(AcquireLease(kOtherKey)));
}

TEST_F(LeaseTest, NothingIsLeasedAfterAnUnknownOutcome) {
  EXPECT_FALSE(simulator_.Run(ChangeKey(kKey, {}, MakeError(ErrorCode::kOutcomeUnknown))).ok());
  simulator_.RunFor(2 * kQuietPeriod);
  EXPECT_FALSE(client_.Holds(AcquireLease(kKey)));
}

TEST_F(LeaseTest, GrantThatARevocationOvertookIsRefused) {
  const std::optional<LeaseGrant> grant = authority_->Grant(relay_.id(), {kKey});
  MeasureChangeDelay(kKey);
  EXPECT_FALSE(relay_.Holds(relay_.Accept(grant)));
}

TEST_F(LeaseTest, GrantThatTheRevocationOfAnotherKeyOvertookIsAccepted) {
  ASSERT_TRUE(client_.Holds(AcquireLease(kOtherKey)));
  const std::optional<LeaseGrant> grant = authority_->Grant(relay_.id(), {kKey});
  MeasureChangeDelay(kOtherKey);
  EXPECT_TRUE(relay_.Holds(relay_.Accept(grant)));
}

TEST_F(LeaseTest, ChangeOfAVolumeEndsItsLeasesAlone) {
  constexpr VolumeId kVolume{1};
  constexpr VolumeId kOtherVolume{2};
  std::vector<LeaseTicket> tickets;
  // More than one step revokes.
  for (uint64_t index = 0; index < 5000; ++index) tickets.push_back(AcquireLease(LeaseKey(101 + 2 * index), kVolume));
  ASSERT_TRUE(client_.Holds(tickets.back()));
  const LeaseTicket other_ticket = AcquireLease(kOtherKey, kOtherVolume);
  std::optional<Status> result;
  TaskGroup change;
  change.Spawn(internal::StoreResult(authority_->RunVolumeChange(kVolume, Apply(1h, {})), result));
  simulator_.RunFor(2 * kQuietPeriod);
  EXPECT_TRUE(std::ranges::none_of(tickets, [&](const LeaseTicket& ticket) { return client_.Holds(ticket); }));
  EXPECT_TRUE(client_.Holds(other_ticket));
  EXPECT_FALSE(authority_->Grant(relay_.id(), {kKey}, kVolume));
  EXPECT_FALSE(authority_->GrantAfterChange(relay_.id(), {kKey}, kVolume));
  EXPECT_TRUE(client_.Holds(AcquireLease(kKey, kOtherVolume)));
}

// A rename moves the inode of kKey to a name that a later commit, which has been appended meanwhile, unlinks.
TEST_F(LeaseTest, WriterGetsNoLeaseOnAnInodeThatHasMovedToTheNameOfAnUnappliedCommit) {
  constexpr LeaseKey kNameKey{15};
  const TimePoint rename_time = runtime_.Now() + 10ms;
  const auto list_rename_keys = [&] { return std::vector{kNameKey, kKey}; };
  const auto list_unlink_keys = [&] { return std::vector{kNameKey, runtime_.Now() < rename_time ? kOtherKey : kKey}; };
  std::optional<Status> result;
  TaskGroup commits;
  commits.Spawn(internal::StoreResult(
      authority_->RunCommit(list_rename_keys, {list_rename_keys(), {kNameKey}}, Apply(10ms, {})), result));
  commits.Spawn(internal::StoreResult(
      authority_->RunCommit(list_unlink_keys, {list_unlink_keys(), {kNameKey}}, Apply(1h, {})), result));
  simulator_.RunFor(20ms);
  ASSERT_EQ(commits.size(), 1);
  EXPECT_FALSE(GrantToWriter(kKey));
}

TEST_F(LeaseTest, WriterGetsALeaseBesideManyUnappliedCommitsOfOtherKeys) {
  std::optional<Status> result;
  TaskGroup changes;
  for (size_t count = 0; count < 480; ++count) changes.Spawn(internal::StoreResult(ChangeKey(kOtherKey, 1h), result));
  simulator_.RunFor(1ms);
  EXPECT_TRUE(Accepts(GrantToWriter(kKey)));
}

TEST_F(LeaseTest, FewQuietKeysAreRefusedBesideHalfAMillionChangedKeysPerSecond) {
  for (size_t step = 0; step < 100; ++step) {
    std::vector<LeaseKey> keys(5000);
    for (LeaseKey& key : keys) key = LeaseKey(runtime_.GetRandom() | 1);
    ASSERT_TRUE(simulator_.Run(authority_->RunChange([&] { return keys; }, Apply(10ms, {}))).ok());
  }
  size_t refusal_count = 0;
  for (size_t count = 0; count < 1000; ++count) {
    refusal_count += !authority_->Grant(relay_.id(), {LeaseKey(runtime_.GetRandom() | 1)});
  }
  EXPECT_LT(refusal_count, 30);
}

TEST_F(LeaseTest, WriterKeepsItsLeaseWithoutRevocations) {
  const LeaseTicket first_ticket = AcquireLease(kKey);
  for (int index = 0; index < 3; ++index) {
    DeliverReturn(DropKey(kKey));
    EXPECT_EQ(MeasureChangeDelay(kKey), 0ms);
    EXPECT_TRUE(Accepts(GrantToWriter(kKey)));
  }
  EXPECT_FALSE(client_.Holds(first_ticket));
  EXPECT_GT(MeasureChangeDelay(kKey), 0ms);
  EXPECT_FALSE(client_.Holds(kKey));
}

TEST_F(LeaseTest, WriterGetsNoLeaseOnARevokedKeyOrAnUnappliedOne) {
  ASSERT_TRUE(client_.Holds(AcquireLease(kKey)));
  MeasureChangeDelay(kKey);
  EXPECT_FALSE(Accepts(GrantToWriter(kKey)));
  std::optional<Status> result;
  TaskGroup change;
  change.Spawn(internal::StoreResult(ChangeKey(kOtherKey, 1h), result));
  simulator_.RunFor(kQuietPeriod);
  EXPECT_TRUE(Accepts(GrantToWriter(kKey)));
  EXPECT_FALSE(Accepts(GrantToWriter(kOtherKey)));
}

TEST_F(LeaseTest, GrantThatCrossesAReturnIsRefused) {
  const std::optional<LeaseGrant> grant = GrantToWriter(kKey);
  const std::optional<LeaseGrant> other_grant = GrantToWriter(kOtherKey);
  DeliverReturn(DropKey(kKey));
  EXPECT_FALSE(Accepts(grant));
  EXPECT_TRUE(Accepts(other_grant));
  for (int index = 0; index < 3; ++index) Renew();
  EXPECT_FALSE(Accepts(grant));
}

TEST_F(LeaseTest, RepeatedReturnDoesNotEndALaterLease) {
  const LeaseReturn lease_return = DropKey(kKey);
  DeliverReturn(lease_return);
  ASSERT_TRUE(Accepts(GrantToWriter(kKey)));
  DeliverReturn(lease_return);
  MeasureChangeDelay(kKey);
  EXPECT_FALSE(client_.Holds(kKey));
}

TEST_F(LeaseTest, RenewalsRepairALostReturn) {
  DropKey(kKey);
  EXPECT_FALSE(client_.Holds(AcquireLease(kKey)));
  Renew();
  Renew();
  EXPECT_TRUE(client_.Holds(AcquireLease(kKey)));
}

TEST_F(LeaseTest, RelayKeepsAKeyThatAnotherClientHolds) {
  ASSERT_TRUE(client_.Holds(AcquireLease(kKey)));
  relay_.HandleReturn({.keys = {kKey}});
  authority_->HandleReturn(relay_.TakeReturn());
  MeasureChangeDelay(kKey);
  EXPECT_FALSE(client_.Holds(kKey));
}

TEST_F(LeaseTest, NewLeaderWaitsOutEarlierLeasesAndEndsThem) {
  const LeaseTicket ticket = AcquireLease(kKey);
  authority_ = std::make_shared<LeaseAuthority>(runtime_, LeaseOptions{});
  EXPECT_EQ(MeasureChangeDelay(kKey), kLeaseDuration);
  Renew();
  EXPECT_FALSE(client_.Holds(ticket));
}

TEST_F(LeaseTest, RelayAnswersOnlyWithinATermThatItGave) {
  const auto ticket = relay_.Accept(authority_->Grant(relay_.id(), {kKey}));
  EXPECT_TRUE(relay_.CanAnswer({client_.id(), /*is_unexpired=*/true}, ticket));
  EXPECT_FALSE(relay_.CanAnswer({client_.id(), /*is_unexpired=*/false}, ticket));
  EXPECT_FALSE(relay_.CanAnswer({client_.id() + 2, /*is_unexpired=*/true}, ticket));
}

}  // namespace
}  // namespace rowan

#include "meta/shard/expiry_monitor.h"

#include <gmock/gmock.h>

#include "unit/meta/leader_test.h"

namespace rowan {
namespace {

class ExpiryMonitorTest : public LeaderTest {
 protected:
  Result<RenewResponse> Renew(std::vector<SessionReport> reports = {}) {
    return monitor_.Renew({kShard, kGateway, generation_, std::move(reports)});
  }

  void RunWithRenewals(Duration duration, const std::vector<SessionReport>& reports = {}) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      ASSERT_TRUE(Renew(reports).ok());
      simulator_.RunFor(1s);
    }
  }

  bool IsOpen(SessionId session) { return shard_->state().queries().ListSessions(kVolume).contains(session); }
  bool IsHeld() { return shard_->state().queries().GetVolumeSummary(kVolume)->hold.has_value(); }

  ShardOptions options_;
  ExpiryMonitor monitor_{*runtime_, *shard_, options_};
};

TEST_F(ExpiryMonitorTest, FencesAGatewayOnlyAfterItsTimeout) {
  simulator_.RunFor(options_.attachment_timeout - 1s);
  EXPECT_TRUE(Renew().ok());
  simulator_.RunFor(options_.attachment_timeout + 1s);
  EXPECT_EQ(Renew().code(), ErrorCode::kFenced);
  EXPECT_EQ(Commit(MakeMutation(MakeCreation("file"))).code(), ErrorCode::kFenced);
}

TEST_F(ExpiryMonitorTest, RefusesTheRenewalOfAReplacedGeneration) {
  const Generation successor = Apply(AttachCommand{kShard, kGateway, generation_})->generation;
  EXPECT_EQ(Renew().code(), ErrorCode::kFenced);
  generation_ = successor;
  EXPECT_TRUE(Renew().ok());
}

TEST_F(ExpiryMonitorTest, ExpiresOnlyTheSilentSession) {
  const SessionId silent_session = OpenWriter();
  RunWithRenewals(options_.session_timeout - 2s, {{kVolume, session_}});
  EXPECT_TRUE(IsOpen(silent_session));
  RunWithRenewals(4s, {{kVolume, session_}});
  EXPECT_TRUE(IsOpen(session_));
  EXPECT_EQ(Renew({{kVolume, silent_session}})->session_results.at(0).code(), ErrorCode::kSessionExpired);
}

TEST_F(ExpiryMonitorTest, AnotherPrincipalCannotKeepASessionOpen) {
  RunWithRenewals(options_.session_timeout + 2s,
                  {{.volume = kVolume, .session = session_, .principal = PrincipalId(9)}});
  EXPECT_FALSE(IsOpen(session_));
}

// I14.
TEST_F(ExpiryMonitorTest, ReclamationWaitsForTheOldestReportAndIgnoresADelayedOne) {
  const SessionId other_session = OpenWriter();
  const Version opened_version = shard_->state().queries().ListSessions(kVolume).at(other_session);
  const Version current_version = opened_version + 100;
  ASSERT_TRUE(Renew({{kVolume, session_, opened_version + 50, {InodeId(5)}}}).ok());
  EXPECT_EQ(monitor_.CombineReports(kVolume, current_version).as_of_version, opened_version);

  ASSERT_TRUE(Renew({{kVolume, other_session, opened_version + 60, {InodeId(6)}}}).ok());
  ASSERT_TRUE(Renew({{kVolume, session_, opened_version + 40}}).ok());
  const FreeUnlinkedInodes combined = monitor_.CombineReports(kVolume, current_version);
  EXPECT_EQ(combined.as_of_version, opened_version + 50);
  EXPECT_THAT(combined.held_inodes, testing::UnorderedElementsAre(InodeId(5), InodeId(6)));
}

TEST_F(ExpiryMonitorTest, EndsAHoldAfterItsTimeoutAndNotBefore) {
  ASSERT_TRUE(Apply(HoldVolumeCommand{kShard, kVolume, /*hold_id=*/1, /*timeout=*/3s}).ok());
  RunWithRenewals(3s);
  EXPECT_TRUE(IsHeld());
  RunWithRenewals(1s);
  EXPECT_FALSE(IsHeld());
}

}  // namespace
}  // namespace rowan

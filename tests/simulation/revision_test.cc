// Administrative requests are conditional on the revision of their subject (rpc/schema/request_id.h).
#include "admin/conditional_call.h"
#include "simulation/scenario.h"

namespace rowan {
namespace {

class RevisionTest : public ScenarioTest {
 protected:
  template <typename Request>
  Task<Result<typename Request::Response>> Send(Request request) {
    if constexpr (requires { request.volume, request.group; }) {
      return cluster_->CallVolume(std::move(request));
    } else {
      return cluster_->CallCatalog(std::move(request));
    }
  }
  template <typename Request>
  Task<Result<typename Request::Response>> RunCommand(Request request) {
    request.request_id = cluster_->MakeRequestId();
    return CallConditionally(cluster_->runtime(), kLatestFeatureVersion, std::move(request),
                             [this](auto message) { return this->Send(std::move(message)); });
  }
  // Returns the request of a command that is killed after it has read the revision. Its clock is far ahead.
  template <typename Request>
  Request DelayRequest(Request request) {
    request.request_id = {.time = uint64_t{1} << 40, .nonce = ++delayed_count_};
    request.request_id.read_revision = *Run(Send(MakeRevisionRequest(request)));
    return request;
  }

  uint64_t delayed_count_ = 0;
};

TEST_F(RevisionTest, DelayedGrantDoesNotFollowARevocationUnderAnotherLeader) {
  StartCluster();
  const SetGrantRequest delayed = DelayRequest(SetGrantRequest{.grant = {"contractor", GrantScope::kVolume, "show"}});
  const SetGrantRequest unrelated = DelayRequest(SetGrantRequest{.grant = {"artist", GrantScope::kVolume, "show"}});
  // The revocation counts although it finds nothing to revoke.
  ASSERT_THAT(Run(RunCommand(RemoveGrantRequest{.client_name = "contractor"})), HasCode(ErrorCode::kNotFound));
  GetHost(cluster_->FindLeader(kCatalogGroup)).CutPower();
  cluster_->RunFor(1min);

  EXPECT_EQ(Run(Send(delayed)).status().cause, ErrorCause::kRevisionChanged);
  EXPECT_THAT(Run(Send(unrelated)), IsOk());
  const std::vector<Grant> grants = Run(Send(GetTopologyRequest()))->grants;
  EXPECT_EQ(std::ranges::count(grants, "contractor", &Grant::client_name), 0);
  EXPECT_EQ(std::ranges::count(grants, "artist", &Grant::client_name), 1);
}

TEST_F(RevisionTest, DuplicateOfAnAppliedRequestGetsItsOutcome) {
  StartCluster();
  const CreateSnapshotRequest request = DelayRequest(CreateSnapshotRequest{volume_.group, volume_.id, "daily"});
  const Version version = Run(Send(request))->version;
  ASSERT_THAT(Run(RunCommand(DeleteSnapshotRequest{volume_.group, volume_.id, "daily"})), IsOk());
  EXPECT_EQ(Run(Send(request))->version, version);
}

TEST_F(RevisionTest, RevisionsOfAVolumeMoveWithIt) {
  StartCluster();
  const DeleteSnapshotRequest delayed = DelayRequest(DeleteSnapshotRequest{volume_.group, volume_.id, "daily"});
  ASSERT_THAT(Run(RunCommand(CreateSnapshotRequest{volume_.group, volume_.id, "daily"})), IsOk());
  const GroupId target = volume_.group == GroupId(2) ? GroupId(3) : GroupId(2);
  ASSERT_THAT(Run(RunCommand(MoveVolumeRequest{.name = volume_.name, .target = target})), IsOk());
  ASSERT_TRUE(cluster_->WaitUntil([&] { return Run(Send(LookUpVolumeRequest{volume_.id}))->group == target; }));

  EXPECT_EQ(Run(Send(delayed)).status().cause, ErrorCause::kRevisionChanged);
  EXPECT_THAT(Run(RunCommand(DeleteSnapshotRequest{target, volume_.id, "daily"})), IsOk());
}

TEST_F(RevisionTest, ConcurrentCommandsAboutOneSubjectAllApply) {
  StartCluster();
  constexpr int kCommandCount = 40;
  std::vector<Task<Result<Empty>>> commands;
  for (int index = 0; index < kCommandCount; ++index) {
    commands.push_back(
        RunCommand(SetGrantRequest{.grant = {"artist", GrantScope::kVolume, fmt::format("v{}", index)}}));
  }
  EXPECT_THAT(Run(RunAll(std::move(commands))), testing::Each(IsOk()));
  EXPECT_EQ(std::ranges::count(Run(Send(GetTopologyRequest()))->grants, "artist", &Grant::client_name), kCommandCount);
}

TEST(RequestHistoryTest, EvictedSubjectStillRefusesAnEarlierRead) {
  RequestHistory<std::string> history;
  for (const char* subject : {"first", "second", "third"}) {
    ASSERT_THAT(history.AdvanceRevision(subject, {}, /*max_subject_count=*/2), IsOk());
  }
  ASSERT_FALSE(history.subject_revisions.contains("first"));
  EXPECT_EQ(history.AdvanceRevision("first", {.read_revision = 0}, 2).cause, ErrorCause::kRevisionChanged);
  EXPECT_THAT(history.AdvanceRevision("first", {.read_revision = 1}, 2), IsOk());
}

}  // namespace
}  // namespace rowan

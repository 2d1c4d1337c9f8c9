// A gateway against a scripted catalog and shard.
#include <gmock/gmock.h>

#include "gateway/gateway_server.h"
#include "rpc/schema/catalog_admin.h"
#include "unit/cluster/scripted_cluster.h"

namespace rowan {
namespace {

using testing::ElementsAre;

constexpr VolumeId kVolume{9};

class GatewayTest : public ScriptedClusterTest {
 protected:
  GatewayTest() {
    topology_.grants = {{"host", GrantScope::kVolume, "shots", /*is_writable=*/true}};
    Script<LookUpVolumeRequest>([this](const auto& request) {
      ++lookup_count_;
      return VolumeInfo{request.volume, "shots", kShard};
    });
    Script<AttachRequest>(
        [this](const auto&) { return AttachResponse{generation_ = generation_ + 1, /*is_new=*/true}; });
    Script<RenewRequest>([](const auto&) { return RenewResponse(); });
    Script<ValidateRequest>(std::bind_front(&GatewayTest::Validate, this));
    Script<CommitRequest>([this](const CommitRequest& request) {
      CommitResponse response;
      for (const Mutation& mutation : request.mutations) {
        mutations_.push_back(mutation);
        response.mutation_results.push_back(request.generation == generation_ ? Result<MutationResult>(mutation_result_)
                                                                              : MakeError(ErrorCode::kFenced));
      }
      return response;
    });
    StartNode(NodeKind::kGateway, [](NodeContext context) -> Task<> {
      GatewayServer gateway(context, {});
      EXPECT_TRUE((co_await gateway.Start()).ok());
      co_await ServeForever(context);
    });
  }

  // Answers with the attributes of the queried inode. Only the root has any permissions.
  Result<ValidateResponse> Validate(const ValidateRequest& request) {
    batch_sizes_.push_back(request.queries.size());
    if (request.queries.size() > max_batch_size_) return MakeError(ErrorCode::kTooLarge);
    ValidateResponse response;
    for (const ViewQuery& query : request.queries) {
      const InodeId inode = GetProperties(query.query).inode;
      const Answer attributes = Attributes{.inode = inode, .mode = inode == kRootInode ? 0755U : 0U};
      response.answers.push_back({Version(1), answer_error_.ok() ? Result<Answer>(attributes) : answer_error_});
    }
    return response;
  }

  static QueryRequest MakeQuery(uint64_t inode) {
    return {{.view = {kVolume}, .query = GetAttributesQuery{InodeId(inode)}}};
  }

  // Sends the queries at once.
  void ExpectAnswers(size_t query_count) {
    std::vector<Task<Result<VersionedAnswer>>> calls;
    while (calls.size() < query_count) calls.push_back(client_.Call(kNodeAddress, MakeQuery(calls.size() + 1), 5s));
    uint64_t inode = 0;
    for (const Result<VersionedAnswer>& response : simulator_.Run(RunAll(std::move(calls)))) {
      ASSERT_TRUE(response.ok()) << response.status().ToString();
      EXPECT_EQ(GetAttributes(response->answer)->inode, InodeId(++inode));
    }
  }

  ErrorCode Mutate(Generation generation, Operation operation, BufferList data = {}) {
    return Call(MutateRequest{generation, {.volume = kVolume, .operation = std::move(operation)}, std::move(data)})
        .code();
  }

  size_t lookup_count_ = 0;
  Generation generation_;
  std::vector<size_t> batch_sizes_;
  size_t max_batch_size_ = SIZE_MAX;
  Status answer_error_;
  std::vector<Mutation> mutations_;
  MutationResult mutation_result_;
};

TEST_F(GatewayTest, ConcurrentQueriesShareValidations) {
  ExpectAnswers(16);
  EXPECT_LE(batch_sizes_.size(), 3);
  EXPECT_EQ(lookup_count_, 1);
}

TEST_F(GatewayTest, SplitsABatchWhoseAnswersAreTooLarge) {
  max_batch_size_ = 3;
  ExpectAnswers(16);
  EXPECT_GT(std::ranges::max(batch_sizes_), 3);
  max_batch_size_ = 0;
  EXPECT_EQ(Call(MakeQuery(1)).code(), ErrorCode::kTooLarge);
}

TEST_F(GatewayTest, LooksUpAMovedVolumeAgain) {
  answer_error_ = MakeError(ErrorCode::kVolumeMoved);
  EXPECT_EQ(Call(MakeQuery(1)).code(), ErrorCode::kVolumeMoved);
  answer_error_ = {};
  ExpectAnswers(1);
  EXPECT_EQ(lookup_count_, 2);
}

TEST_F(GatewayTest, FindsNoVolumeWithAnOldGrant) {
  bool has_heartbeats = false;
  Script<HeartbeatRequest>([&](const auto&) -> Result<HeartbeatResponse> {
    if (!has_heartbeats) return MakeError(ErrorCode::kUnavailable);
    return HeartbeatResponse{EncodeToBuffer(topology_)};
  });
  topology_.grants.front().squashes_root = true;
  PublishTopology();
  simulator_.RunFor(kTopologyPropagationTimeout);
  EXPECT_EQ(Call(FindVolumeRequest{"shots"}).code(), ErrorCode::kUnavailable);
  has_heartbeats = true;
  simulator_.RunFor(1s);
  const Result<VolumeInfo> volume = Call(FindVolumeRequest{"shots"});
  ASSERT_TRUE(volume.ok());
  EXPECT_TRUE(volume->is_root_squashed);
}

using GatewayStartTest = ScriptedClusterTest;

TEST_F(GatewayStartTest, ListsTheVolumesAfterTheFirstHeartbeat) {
  std::optional<TimePoint> heartbeat_time;
  std::optional<TimePoint> listing_time;
  Script<HeartbeatRequest>([&](const auto&) {
    heartbeat_time = heartbeat_time.value_or(simulator_.runtime().Now());
    HeartbeatResponse response{EncodeToBuffer(topology_)};
    response.commit_point.commit_index = LogIndex(1);
    return response;
  });
  Script<ListVolumesRequest>([&](const auto&) {
    listing_time = listing_time.value_or(simulator_.runtime().Now());
    return std::vector<VolumeOverview>();
  });
  StartNode(NodeKind::kGateway, ServeForever);
  simulator_.RunFor(2s);
  ASSERT_TRUE(heartbeat_time && listing_time);
  EXPECT_LT(listing_time.value_or(TimePoint()) - heartbeat_time.value_or(TimePoint()), 50ms);  // Virtual time.
}

TEST_F(GatewayTest, RefusesAQueryWithinTwoSecondsWithoutALeader) {
  ExpectAnswers(1);
  meta_host_.Pause(/*freezes_clock=*/false);
  const TimePoint start_time = simulator_.runtime().Now();
  EXPECT_EQ(Call(MakeQuery(1)).code(), ErrorCode::kUnavailable);
  EXPECT_LT(simulator_.runtime().Now() - start_time, 2s);  // Virtual time.
}

TEST_F(GatewayTest, RefusedMutationsDoNotReachTheShard) {
  const Generation generation = *Call(GetGenerationRequest{kVolume});
  EXPECT_EQ(Mutate(generation, WriteData{}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(Mutate(generation, SetXattr{.value = std::string(kMiB, 'x')}), ErrorCode::kTooLarge);
  topology_.grants[0].is_writable = false;
  PublishTopology();
  EXPECT_EQ(Mutate(generation, RemoveEntry{}), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(mutations_.empty());
}

TEST_F(GatewayTest, SquashesRootIfTheGrantSaysSo) {
  topology_.grants[0].squashes_root = true;
  PublishTopology();
  EXPECT_EQ(Mutate(*Call(GetGenerationRequest{kVolume}), RemoveEntry{}), ErrorCode::kOk);
  EXPECT_THAT(mutations_, ElementsAre(testing::Field(&Mutation::privilege, Privilege::kAnyUserButRoot)));
}

TEST_F(GatewayTest, SquashedHostGetsOnlyTheLeasedAnswersThatItMayAskFor) {
  topology_.grants[0].squashes_root = true;
  PublishTopology();
  const InodeId private_directory(2);
  for (const Query& query : {Query(LookupQuery{kRootInode, "public"}), Query(LookupQuery{private_directory, "secret"}),
                             Query(GetAttributesQuery{private_directory})}) {
    mutation_result_.leased_answers.push_back({query, {Version(1), Answer(Attributes())}});
  }
  const Mutation mutation{.volume = kVolume, .operation = RemoveEntry{}, .requests_leases = true};
  const Result<MutationResult> result = Call(MutateRequest{*Call(GetGenerationRequest{kVolume}), mutation});
  ASSERT_TRUE(result.ok());
  EXPECT_TRUE(mutations_.back().requests_leases);
  ASSERT_EQ(result->leased_answers.size(), 2);
  EXPECT_EQ(std::get<LookupQuery>(result->leased_answers[0].query).name, "public");
  EXPECT_TRUE(std::holds_alternative<GetAttributesQuery>(result->leased_answers[1].query));
}

TEST_F(GatewayTest, WriteOfAnotherGenerationReachesTheShardWithoutPayload) {
  EXPECT_EQ(Mutate(Generation(77), WriteData{}, Buffer::Copy("data")), ErrorCode::kFenced);
  ASSERT_EQ(mutations_.size(), 1);
  EXPECT_EQ(std::get<WriteData>(mutations_[0].operation).payload.range.length, 0);
}

TEST_F(GatewayTest, DiscardsThePayloadRangeThatAClientNames) {
  WriteData write;
  write.payload.range.length = 4;
  EXPECT_EQ(Mutate(Generation(77), write, Buffer::Copy("data")), ErrorCode::kFenced);
  ASSERT_EQ(mutations_.size(), 1);
  EXPECT_EQ(std::get<WriteData>(mutations_[0].operation).payload.range.length, 0);
}

TEST_F(GatewayTest, ReplacesThePrincipalThatAClientNames) {
  const Generation generation = *Call(GetGenerationRequest{kVolume});
  for (const PrincipalId principal : {PrincipalId(1), PrincipalId(2)}) {
    Mutation mutation{.volume = kVolume, .operation = RemoveEntry{}};
    mutation.principal = principal;
    ASSERT_TRUE(Call(MutateRequest{generation, mutation}).ok());
    EXPECT_NE(mutations_.back().principal, principal);
  }
  EXPECT_EQ(mutations_.front().principal, mutations_.back().principal);
}

TEST_F(GatewayTest, ReadOnlyClientCannotWriteByNamingAMirrorRound) {
  topology_.grants[0].is_writable = false;
  PublishTopology();
  Mutation mutation{.volume = kVolume, .operation = WriteData{}};
  mutation.needs_mirror_round = true;
  EXPECT_EQ(Call(MutateRequest{Generation(77), mutation, Buffer::Copy("data")}).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(Call(ReserveUploadsRequest{kVolume}).code(), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(mutations_.empty());
  ExpectAnswers(1);
}

TEST_F(GatewayTest, RemovedGrantEndsAccessToACachedVolume) {
  ExpectAnswers(1);
  topology_.grants.clear();
  PublishTopology();
  EXPECT_EQ(Call(MakeQuery(1)).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(Call(ReadRequest{.view = {kVolume}}).code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(Call(GetGenerationRequest{kVolume}).code(), ErrorCode::kPermissionDenied);
  EXPECT_THAT(batch_sizes_, ElementsAre(1));
}

TEST_F(GatewayTest, AttachesAgainAfterAFence) {
  const Generation fenced_generation = *Call(GetGenerationRequest{kVolume});
  generation_ = generation_ + 1;
  EXPECT_EQ(Mutate(fenced_generation, RemoveEntry{}), ErrorCode::kFenced);
  const Generation generation = *Call(GetGenerationRequest{kVolume});
  EXPECT_GT(generation, fenced_generation);
  // A retry keeps the generation that its client gave it (I3).
  EXPECT_EQ(Mutate(fenced_generation, RemoveEntry{}), ErrorCode::kFenced);
  EXPECT_EQ(Mutate(generation, RemoveEntry{}), ErrorCode::kOk);
}

TEST_F(GatewayTest, WriteIsNotCommittedWithoutStores) {
  EXPECT_EQ(Mutate(*Call(GetGenerationRequest{kVolume}), WriteData{}, Buffer::Copy("data")), ErrorCode::kUnavailable);
  EXPECT_TRUE(mutations_.empty());
}

}  // namespace
}  // namespace rowan

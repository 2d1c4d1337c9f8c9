// The leader of a shard that has one member, with a volume, an attached gateway and a writer's session.
#pragma once

#include <sys/stat.h>

#include "meta/shard/shard.h"
#include "unit/cluster/scripted_cluster.h"

namespace rowan {

class LeaderTest : public ScriptedClusterTest {
 protected:
  static constexpr VolumeId kVolume{0x12ff};
  static constexpr NodeId kGateway{7};

  LeaderTest() {
    StartNode(NodeKind::kMeta, [this](NodeContext context) { return RunShard(context); });
    simulator_.RunFor(5s);
    EXPECT_TRUE(Apply(CreateShardVolumeCommand{kShard, kVolume}).ok());
    generation_ = Apply(AttachCommand{kShard, kGateway})->generation;
    session_ = OpenWriter();
  }

  template <typename Command>
  Result<typename Command::Response> Apply(Command command) {
    return simulator_.Run(shard_->Propose(std::move(command)));
  }

  Mutation MakeMutation(Operation operation) {
    ++last_sequence_;
    return {kVolume, Version(), session_, last_sequence_, last_sequence_, std::move(operation)};
  }

  Result<MutationResult> Commit(Mutation mutation) {
    CommitCommand command{kShard, kGateway, generation_};
    command.mutations.push_back(std::move(mutation));
    ROWAN_ASSIGN_OR_RETURN(const auto response, Apply(std::move(command)));
    return response.mutation_results.at(0);
  }

  SessionId OpenWriter() { return Commit(MakeMutation(OpenSession{"host", {}, /*is_writer=*/true}))->session; }

  static CreateInode MakeCreation(std::string name) {
    return {.directory = kRootInode, .name = std::move(name), .mode = S_IFREG | 0644, .is_open_for_writing = true};
  }

  Runtime* runtime_ = nullptr;
  Shard* shard_ = nullptr;
  Generation generation_;
  SessionId session_;

 private:
  Task<> RunShard(NodeContext context) {
    const GroupMember self{context.cluster.self().id, kNodeAddress};
    const SpaceReserve reserve(context.runtime, "raft", /*reserve_bytes=*/0);
    RaftHost host(
        context.runtime, context.rpc_client, context.rpc_server, self, {}, [] { return std::vector<Observer>(); },
        reserve.remote());
    GroupConfig config{.id = kShard, .members = {self}, .is_bootstrap = true, .is_confirmed_new = true};
    Shard shard(context, **co_await Shard::OpenGroup(host, std::move(config), {}));
    runtime_ = &context.runtime;
    shard_ = &shard;
    co_await ServeForever(context);
  }

  uint64_t last_sequence_ = 0;
};

}  // namespace rowan

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "cli/commands.h"
#include "cli/common/output.h"
#include "node/config_fields.h"
#include "rpc/schema/shard_admin.h"

namespace rowan {
namespace {

struct FenceArguments {
  std::string name;

  void Declare(Command& command) { command.AddParameter("NAME", name, "The gateway"); }
};

template <bool kIsFenced>
Status RunSetFence(const GlobalOptions& options, const FenceArguments& arguments) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, AdminClient::Open(options));
  ROWAN_ASSIGN_OR_RETURN(const NodeInfo node, admin->FindNode(arguments.name));
  if (node.kind != NodeKind::kGateway) {
    return MakeError(ErrorCode::kInvalidArgument, "node {:?} has role {}, not gateway", node.name,
                     GetNodeKindName(node.kind));
  }
  std::vector<Task<Result<Empty>>> calls;
  for (const GroupId shard : admin->ListShards()) {
    calls.push_back(admin->CallGroup(shard, SetFenceRequest{shard, node.id, kIsFenced, admin->CreateRequestId()}));
  }
  for (const Result<Empty>& result : admin->runtime().Run(RunAll(std::move(calls)))) {
    if (result.ok()) continue;
    return MakeError(result.code(), "not every shard has committed the change, so repeat the command: {}",
                     result.status());
  }
  PrintResult(options, {{"name", node.name}, {"fenced", kIsFenced}},
              fmt::format("{} {} on every shard.", kIsFenced ? "Fenced" : "Unfenced", node.name));
  return {};
}

}  // namespace

void AddGatewayCommands(Command& root) {
  Command& group = root.AddGroup("gateway", "Fence and unfence gateways");
  group.AddCommand("fence", "Make every write through a gateway fail, until `unfence`", RunSetFence<true>);
  group.AddCommand("unfence", "Let a fenced gateway attach again", RunSetFence<false>);
}

}  // namespace rowan

// Runs one Raft group on an event loop: its log, store, timer and messages.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "raft/raft_group.h"
#include "raft/raft_options.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/space_reserve.h"
#include "runtime/write_behind_store.h"

namespace rowan {

struct GroupConfig {
  GroupId id;
  // The members to contact while this node has no state of the group. The first is the preferred leader.
  std::vector<GroupMember> members;
  // True only if the group has never run: this node then formats itself as a voter, if it has no state. Otherwise a
  // node without state joins as a learner (I15).
  bool is_bootstrap = false;
  std::function<std::unique_ptr<StateMachine>(WriteBehindStore&)> create_state_machine;
  // With `is_bootstrap`: the catalog says that the group holds no data, so a majority of the members may start it.
  // Otherwise the permission may be a restored copy, and all members and most witnesses must show that it is unused.
  bool is_confirmed_new = false;
};

struct Witness {
  Address address;
  // Set for a gateway that acknowledges the group's commits: it may be the only witness of the last ones.
  std::string gateway_name;
};

class RaftHost {
 public:
  // The gateways and stores, which answer GetWitnessRecordRequest. Empty while they are unknown.
  using WitnessLister = std::function<std::vector<Witness>()>;

  // Call rpc_server.Stop() before destroying the host. All groups of a node share `reserve`.
  RaftHost(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server, GroupMember self, RaftOptions options,
           WitnessLister list_witnesses, Remote<SpaceReserve> reserve);
  ~RaftHost();

  // Recovers the group from disk and starts it, without waiting for a leader. The group lives as long as the host.
  // After a success it must not be called again.
  Task<Result<RaftGroup*>> OpenGroup(GroupConfig config);
  // Null unless `group` is open.
  RaftGroup* FindGroup(GroupId group);

  // Makes the member unfit to lead (raft/fitness.h).
  void SetUnreachable(bool is_unreachable);
  void SetLacksRecords(bool lacks_records);
  // What the member tells its leader about its own disk.
  bool IsSpaceLow() const;
  bool AreCheckpointsStalled() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan

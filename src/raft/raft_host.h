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
  // Otherwise the permission may be a restored copy, and all members and most observers must show that it is unused.
  bool is_confirmed_new = false;
};

// A gateway or store. It records the commit points that it hears of, and answers GetWitnessRecordRequest.
struct Observer {
  Address address;
  // Set for a gateway that acknowledges the group's commits: without witnesses, only it knows of the last ones.
  std::string gateway_name;
  std::string name;
};

class RaftHost {
 public:
  // Empty while they are unknown.
  using ObserverLister = std::function<std::vector<Observer>()>;

  // Call rpc_server.Stop() before destroying the host. All groups of a node share `reserve`.
  RaftHost(Runtime& runtime, RpcClient& rpc_client, RpcServer& rpc_server, GroupMember self, RaftOptions options,
           ObserverLister list_observers, Remote<SpaceReserve> reserve);
  ~RaftHost();

  // Recovers the group from disk and starts it, without waiting for a leader. The group lives as long as the host.
  // After a success it must not be called again.
  Task<Result<RaftGroup*>> OpenGroup(GroupConfig config);
  // Null unless `group` is open.
  RaftGroup* FindGroup(GroupId group);

  // Makes the member unfit to lead (raft/fitness.h).
  void SetUnreachable(bool is_unreachable);
  void SetLacksRecords(bool lacks_records);
  void SetInMaintenance(bool is_in_maintenance);
  // What the member tells its leader about its own disk.
  bool IsSpaceLow() const;
  bool AreCheckpointsStalled() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rowan

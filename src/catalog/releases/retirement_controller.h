// Tracks which releases the hosts use, and retires those that none does (I14).
//
// A retiring release is retired once every live session of its channel has sent a report that was made with knowledge
// of the retirement and does not list it. Sessions are soft state: a report is recorded before the quorum round that
// answers it, so a session that a new leader does not know was last answered before that leader's term, and has
// expired one session timeout later. Until then the leader retires nothing that hosts may have used before its term.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/service/catalog_replica.h"

namespace rowan {

class RetirementController {
 public:
  explicit RetirementController(CatalogReplica& replica) : replica_(replica) {}

  void Reset();
  // Runs until it is cancelled.
  Task<> Run();

  Task<Result<std::vector<ChannelState>>> HandleReadChannels(const PeerIdentity& peer, ReadChannelsRequest request);
  // Fills in the host counts and names of `channel` and its releases.
  void AddHostUsage(ChannelOverview& channel) const;

 private:
  struct HostSession {
    TimePoint receive_time;
    HostReport report;
  };

  Status RecordReport(HostReport report);
  void ExpireSessions();
  bool CanRetire(const ReleaseRecord& record) const;
  Task<> RetireRelease(RetireReleaseCommand command);

  CatalogReplica& replica_;
  // Since when hosts have been able to report. Silence before that does not count against a session.
  TimePoint reachable_since_;
  // The same for each channel whose sites were all dead within the session timeout.
  std::map<std::string, TimePoint> outage_times_;
  // The channels that had an activated release, and so may have had sessions, before this term. Cleared
  // once those sessions have expired.
  std::set<std::string> inherited_channels_;
  std::map<std::string, std::map<SessionId, HostSession>> sessions_;
};

}  // namespace rowan

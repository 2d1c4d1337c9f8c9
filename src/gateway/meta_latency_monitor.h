// Compares this gateway's round trips to the meta servers of each cell, and reports one that stays much slower than
// another, or that loses packets, as it would an unreachable one. That server hands over its groups if most gateways do
// so (meta/server/call_relay.h).
//
// If packets are lost to two meta servers, this gateway's own link is the likely cause, and it reports itself instead.
//
// The probes go to the servers' main loops, which run no group, so a leader's load does not delay them.
#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_view.h"

namespace rowan {

class MetaLatencyMonitor {
 public:
  // `report_own_loss` is called every few seconds while this gateway loses packets.
  MetaLatencyMonitor(NodeContext context, std::function<void()> report_own_loss);

 private:
  using RoundTripTimes = std::map<NodeId, Duration>;

  Task<> RunComparisons();
  // Omits the servers that do not answer.
  Task<RoundTripTimes> ProbeMetaServers();
  void ReportSlowServers(const RoundTripTimes& times);
  // Tests `member` for as long as its links keep stalling.
  Task<> ReportWhileLosingPackets(GroupId group, GroupMember member, Address reference_address);
  // Tests two meta servers whose links have stalled lately, if there are two.
  Task<> CheckOwnLink();
  void SendReport(GroupId group, const Address& member_address, const Address& receiver_address);

  NodeContext context_;
  const std::function<void()> report_own_loss_;
  // The number of consecutive comparisons, up to the last, in which each server was slow.
  std::map<NodeId, size_t> slow_counts_;
  // Stalls before these times have been examined. TimePoint::max() during a test.
  std::map<NodeId, TimePoint> loss_test_times_;
  TaskGroup own_link_check_;
  TaskGroup tasks_;
};

}  // namespace rowan

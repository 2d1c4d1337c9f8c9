#include "cluster/missing_clock_reports.h"

#include <memory>

#include "base/lru_cache.h"
#include "rpc/schema/host_clocks.h"

namespace rowan {
namespace {

constexpr size_t kMaxHostCount = 16384;

struct Report {
  std::string host_name;
  TimePoint time;
};

}  // namespace

void RegisterMissingClockHandlers(Runtime& runtime, RpcServer& rpc_server) {
  const auto reports = std::make_shared<LruCache<std::string, Report>>(kMaxHostCount);
  rpc_server.Register<ReportMissingClockRequest>(
      [&runtime, reports](const PeerIdentity& peer, ReportMissingClockRequest) -> Task<Result<Empty>> {
        reports->Insert(peer.host_name, {peer.host_name, runtime.Now()});
        co_return Empty();
      });
  rpc_server.Register<ListHostsWithoutClockRequest>(
      [&runtime, reports](const PeerIdentity&, ListHostsWithoutClockRequest) -> Task<Result<HostsWithoutClock>> {
        HostsWithoutClock hosts;
        for (const Report& report : reports->GetValues()) {
          if (runtime.Now() < report.time + 2 * kMissingClockReportInterval) hosts.host_names.insert(report.host_name);
        }
        co_return hosts;
      });
}

}  // namespace rowan

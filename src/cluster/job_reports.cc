#include "cluster/job_reports.h"

#include <algorithm>

#include "base/lru_cache.h"
#include "rpc/schema/load_details.h"

namespace rowan {
namespace {

constexpr size_t kMaxStoredBytes = 8 * kMiB;
constexpr size_t kEntryOverheadBytes = 128;
constexpr Duration kReportLifetime = kJobReportInterval * 3 / 2;

struct Report {
  ReportJobLoadRequest request;
  TimePoint time;
};
using Reports = LruCache<std::pair<std::string, uint64_t>, Report>;

Result<Empty> StoreReport(Reports& reports, const PeerIdentity& peer, Report report) {
  const auto& jobs = report.request.jobs;
  size_t cost = kEntryOverheadBytes;
  size_t max_name_size = 0;
  for (const auto& [name, counters] : jobs) {
    cost += kEntryOverheadBytes + name.size();
    max_name_size = std::max(max_name_size, name.size());
  }
  if (jobs.size() > kMaxJobsPerReport || max_name_size > kMaxJobNameBytes) {
    return MakeError(ErrorCode::kTooLarge, "{} jobs with names of up to {} bytes exceed {} jobs or {} bytes",
                     jobs.size(), max_name_size, kMaxJobsPerReport, kMaxJobNameBytes);
  }
  if (report.request.duration < kJobReportInterval) {
    return MakeError(ErrorCode::kInvalidArgument, "duration {:g} s is below {:g} s",
                     ConvertToSeconds(report.request.duration), ConvertToSeconds(kJobReportInterval));
  }
  const std::pair key{peer.name, report.request.reporter_id};
  reports.Insert(key, std::move(report), cost);
  return Empty();
}

}  // namespace

void RegisterJobReportHandlers(Runtime& runtime, RpcServer& rpc_server) {
  const auto reports = std::make_shared<Reports>(kMaxStoredBytes);
  rpc_server.Register<ReportJobLoadRequest>(
      [&runtime, reports](const PeerIdentity& peer, ReportJobLoadRequest request) -> Task<Result<Empty>> {
        co_return StoreReport(*reports, peer, {std::move(request), runtime.Now()});
      });
  rpc_server.Register<ListJobLoadsRequest>(
      [&runtime, reports](const PeerIdentity&, ListJobLoadsRequest) -> Task<Result<ListJobLoadsRequest::Response>> {
        std::vector<ReportJobLoadRequest> recent;
        for (const Report& report : reports->GetValues()) {
          if (runtime.Now() < report.time + kReportLifetime) recent.push_back(report.request);
        }
        co_return recent;
      });
}

}  // namespace rowan

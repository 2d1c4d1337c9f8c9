// The load by job and by directory, for `rowan top` (journal/top-details.md). Servers of release 0.4 know none of it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "rpc/schema/file_types.h"
#include "rpc/schema/load.h"

namespace rowan {

inline constexpr Duration kJobReportInterval = 1s;
inline constexpr size_t kMaxJobNameBytes = 255;
inline constexpr size_t kMaxJobsPerReport = 256;

// From a mount to its gateway or site: the requests that it has sent for named jobs during the last `duration`.
struct ReportJobLoadRequest {
  static constexpr Method kMethod{870, "ReportJobLoad", Role::kClient};
  using Response = Empty;

  uint64_t reporter_id = 0;  // Random. A report replaces the previous one of that reporter.
  Duration duration{};
  std::map<std::string, LoadCounters> jobs;
};

// Returns the last report of each mount that has reported lately.
struct ListJobLoadsRequest {
  static constexpr Method kMethod{871, "ListJobLoads", Role::kAdmin};
  using Response = std::vector<ReportJobLoadRequest>;
};

struct InodeInView {
  View view;
  InodeId inode;

  auto operator<=>(const InodeInView&) const = default;
};

// A request that was drawn at random from `request_count` consecutive ones.
struct RequestSample {
  InodeInView subject;
  LoadKind kind = LoadKind::kRead;
  uint64_t byte_count = 0;
  uint64_t request_count = 0;
};

inline constexpr Duration kMaxSampledDuration = 2s;

// Returns the samples of a gateway's or site's successful requests during the last `duration`.
struct ListRequestSamplesRequest {
  static constexpr Method kMethod{872, "ListRequestSamples", Role::kAdmin};
  using Response = std::vector<RequestSample>;

  Duration duration{};  // At most kMaxSampledDuration.
};

inline constexpr size_t kMaxDirectoryPathCount = 1024;

// For each inode, the path of the directory that it is or that has it, or an empty string if that is unknown.
struct FindDirectoryPathsRequest {
  static constexpr Method kMethod{873, "FindDirectoryPaths", Role::kAdmin};
  using Response = std::vector<std::string>;

  GroupId group;
  std::vector<InodeInView> inodes;  // At most kMaxDirectoryPathCount.
};

}  // namespace rowan

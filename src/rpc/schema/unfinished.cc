#include "rpc/schema/unfinished.h"

namespace rowan {

std::string DescribeUnfinishedFile(const UnfinishedFile& file) {
  if (file.IsPlaceholder()) {
    return file.host_name == kOmittedFilesHost
               ? "the clone is still searching for the unfinished files that it has inherited"
               : "more imports were unfinished than a snapshot lists, so any path may be partial (the mark \"*\")";
  }
  const std::string_view activity = file.inode ? "writing" : "importing";
  switch (file.cause) {
    case UnfinishedCause::kOpen:
      return fmt::format("host {:?} is still {} {:?}", file.host_name, activity, file.path);
    case UnfinishedCause::kSessionEnded:
      return fmt::format("host {:?} lost its session while {} {:?}", file.host_name, activity, file.path);
    case UnfinishedCause::kWriterKilled:
      return fmt::format(
          "a signal killed the process on host {:?} that was writing {:?}, or its SMB client disconnected",
          file.host_name, file.path);
    case UnfinishedCause::kWriteFailed:
      return fmt::format("a write of host {:?} to {:?} failed", file.host_name, file.path);
    case UnfinishedCause::kWriteBackFailed:
      return fmt::format("host {:?} could not save its buffered writes to {:?}", file.host_name, file.path);
  }
  return fmt::format("host {:?} did not finish {:?}", file.host_name, file.path);
}

}  // namespace rowan

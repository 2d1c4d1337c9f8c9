#include "cluster/worker_commit_points.h"

#include <algorithm>
#include <set>

#include "cluster/alternating_record.h"
#include "runtime/record_file.h"

namespace rowan {
namespace {

constexpr char kBufferedDirectory[] = "buffered-witness";
constexpr char kFlushedDirectory[] = "flushed-witness";

// Ignores `bytes` that are missing or damaged.
void MergeCommitPoints(const Result<std::string>& bytes, CommitPoints& highest) {
  if (!bytes.ok()) return;
  const Result<CommitPoints> points = Decode<CommitPoints>(*bytes);
  if (!points.ok()) return;
  for (const auto& [group, point] : *points) highest[group] = std::max(highest[group], point);
}

// Without the extensions that AlternatingRecord adds.
Task<std::set<std::string>> ListRecordPaths(Disk& disk, std::string directory) {
  std::set<std::string> paths;
  const Result<std::vector<std::string>> names = co_await disk.ListDirectory(directory);
  if (!names.ok()) co_return paths;
  for (const std::string& name : *names) paths.insert(fmt::format("{}/{}", directory, name.substr(0, name.find('.'))));
  co_return paths;
}

}  // namespace

Task<CommitPoints> LoadWorkerCommitPoints(Disk& disk) {
  CommitPoints highest;
  for (const std::string& path : co_await ListRecordPaths(disk, kBufferedDirectory)) {
    MergeCommitPoints(co_await LoadRecordBytes(disk, path), highest);
  }
  for (const std::string& path : co_await ListRecordPaths(disk, kFlushedDirectory)) {
    AlternatingRecord record(disk, path);
    MergeCommitPoints(co_await record.Load(), highest);
  }
  co_return highest;
}

}  // namespace rowan

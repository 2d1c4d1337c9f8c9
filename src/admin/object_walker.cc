#include "admin/object_walker.h"

#include <sys/stat.h>

namespace rowan {
namespace {

// An extent has at least one byte, so the map of such a range always fits into one answer.
constexpr uint64_t kFragmentedPageBytes = kMaxExtentsPerAnswer;

Task<Status> VisitFile(ViewReader& reader, const std::string& path, InodeId inode, const ExtentVisitor& visit) {
  uint64_t page_bytes = 2 * kMaxIoBytes;
  for (uint64_t offset = 0;;) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DataRanges data,
                              co_await reader.RunQuery(FindDataQuery{inode, {offset, kMaxFileBytes - offset}}));
    for (const ByteRange& range : data.ranges) {
      for (uint64_t start = range.offset; start < range.offset + range.length;) {
        const Result<ExtentMap> map = co_await reader.RunQuery(GetExtentsQuery{inode, {start, page_bytes}});
        if (map.code() == ErrorCode::kTooLarge && page_bytes > kFragmentedPageBytes) {
          page_bytes = kFragmentedPageBytes;
          continue;
        }
        ROWAN_CO_RETURN_IF_ERROR(map);
        start += page_bytes;
        ROWAN_CO_ASSIGN_OR_RETURN(const bool should_continue, co_await visit(path, *map));
        if (!should_continue) co_return {};
      }
    }
    if (data.end_offset >= data.file_size) co_return {};
    offset = data.end_offset;
  }
}

}  // namespace

Task<Status> VisitExtents(ViewReader& reader, std::string path, Attributes attributes, const ExtentVisitor& visit) {
  if (S_ISREG(attributes.mode)) co_return co_await VisitFile(reader, path, attributes.inode, visit);
  for (uint64_t cookie = 0; S_ISDIR(attributes.mode);) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                              co_await reader.RunQuery(ReadDirectoryQuery{attributes.inode, cookie}));
    const auto is_failure = [](const Status& status) { return !status.ok() && status.code != ErrorCode::kStale; };
    std::vector<Task<Status>> file_visits;
    for (const DirectoryEntry& entry : page.entries) {
      cookie = entry.cookie;
      Task<Status> entry_visit = VisitExtents(reader, path + "/" + entry.name, entry.attributes, visit);
      // One directory at a time bounds the requests in flight.
      if (!S_ISDIR(entry.attributes.mode)) {
        file_visits.push_back(std::move(entry_visit));
      } else if (const Status status = co_await entry_visit; is_failure(status)) {
        co_return status;
      }
    }
    for (const Status& status : co_await RunAll(std::move(file_visits))) {
      if (is_failure(status)) co_return status;
    }
    if (page.is_last) break;
  }
  co_return {};
}

}  // namespace rowan

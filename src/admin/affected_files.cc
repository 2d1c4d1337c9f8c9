#include "admin/affected_files.h"

#include <sys/stat.h>

namespace rowan {
namespace {

constexpr size_t kMaxListedFiles = 1000;
// An extent has at least one byte, so the map of such a range always fits into one answer.
constexpr uint64_t kFragmentedPageBytes = kMaxExtentsPerAnswer;

Task<Result<bool>> UsesAnyObject(ViewReader& reader, InodeId inode, const std::set<ObjectId>& objects) {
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
        if (std::ranges::any_of(map->extents,
                                [&](const Extent& item) { return objects.contains(item.source.object); })) {
          co_return true;
        }
      }
    }
    if (data.end_offset >= data.file_size) co_return false;
    offset = data.end_offset;
  }
}

// Appends the paths of the files at or below `path` that use one of `objects`.
Task<Status> FindAffectedFiles(ViewReader& reader, std::string path, Attributes attributes,
                               const std::set<ObjectId>& objects, std::vector<std::string>& paths) {
  if (S_ISREG(attributes.mode)) {
    ROWAN_CO_ASSIGN_OR_RETURN(const bool is_affected, co_await UsesAnyObject(reader, attributes.inode, objects));
    if (is_affected && paths.size() < kMaxListedFiles) paths.push_back(std::move(path));
    co_return Status();
  }
  for (uint64_t cookie = 0; S_ISDIR(attributes.mode) && paths.size() < kMaxListedFiles;) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                              co_await reader.RunQuery(ReadDirectoryQuery{attributes.inode, cookie}));
    std::vector<Task<Status>> file_searches;
    std::vector<Status> results;
    for (const DirectoryEntry& entry : page.entries) {
      cookie = entry.cookie;
      Task<Status> search = FindAffectedFiles(reader, path + "/" + entry.name, entry.attributes, objects, paths);
      // One directory at a time bounds the requests in flight.
      S_ISDIR(entry.attributes.mode) ? results.push_back(co_await search) : file_searches.push_back(std::move(search));
    }
    std::ranges::move(co_await RunAll(std::move(file_searches)), std::back_inserter(results));
    for (const Status& status : results) {
      if (!status.ok() && status.code != ErrorCode::kStale) co_return status;
    }
    if (page.is_last) break;
  }
  co_return Status();
}

}  // namespace

Status ListAffectedFiles(AdminClient& admin, const VolumeInfo& volume, const std::set<ObjectId>& objects,
                         std::vector<std::string>& paths) {
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
  ViewReader reader(*pool, {volume.id});
  ROWAN_ASSIGN_OR_RETURN(const Attributes root, admin.runtime().Run(reader.RunQuery(GetAttributesQuery{kRootInode})));
  return admin.runtime().Run(
      FindAffectedFiles(reader, volume.name + (volume.is_block ? "" : ":"), root, objects, paths));
}

}  // namespace rowan

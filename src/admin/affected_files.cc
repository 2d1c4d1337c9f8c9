#include "admin/affected_files.h"

#include "admin/object_walker.h"

namespace rowan {

std::vector<ByteRange> FindLostParts(const LostObjects& objects, const ObjectRange& range) {
  std::vector<ByteRange> parts;
  const auto found = objects.find(range.object);
  if (found == objects.end()) return parts;
  for (const ByteRange& lost : found->second) {
    const uint64_t begin = std::max<uint64_t>(lost.offset, range.offset);
    const uint64_t end = std::min(lost.offset + lost.length, uint64_t{range.offset} + range.length);
    if (begin < end) parts.push_back({begin - range.offset, end - begin});
  }
  return parts;
}

Status ListAffectedFiles(AdminClient& admin, const VolumeInfo& volume, const LostObjects& objects,
                         std::vector<std::string>& paths) {
  constexpr size_t kMaxListedFiles = 1000;
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
  ViewReader reader(*pool, {volume.id});
  ROWAN_ASSIGN_OR_RETURN(const Attributes root, admin.runtime().Run(reader.RunQuery(GetAttributesQuery{kRootInode})));
  const ExtentVisitor add_if_affected = [&](const std::string& path, const ExtentMap& map) -> Task<Result<bool>> {
    const bool is_affected = std::ranges::any_of(
        map.extents, [&](const Extent& extent) { return !FindLostParts(objects, extent.source).empty(); });
    if (is_affected && paths.size() >= kMaxListedFiles) {
      co_return MakeError(ErrorCode::kTooLarge, "more than {} files have lost data; restore these, and run fsck again",
                          kMaxListedFiles);
    }
    if (is_affected) paths.push_back(path);
    co_return !is_affected;
  };
  return admin.runtime().Run(VisitExtents(reader, volume.name + (volume.is_block ? "" : ":"), root, add_if_affected));
}

}  // namespace rowan

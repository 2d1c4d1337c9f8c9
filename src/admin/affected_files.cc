#include "admin/affected_files.h"

#include "admin/object_walker.h"

namespace rowan {

Status ListAffectedFiles(AdminClient& admin, const VolumeInfo& volume, const std::set<ObjectId>& objects,
                         std::vector<std::string>& paths) {
  constexpr size_t kMaxListedFiles = 1000;
  ROWAN_ASSIGN_OR_RETURN(ServerPool* const pool, admin.GetGatewayPool());
  ViewReader reader(*pool, {volume.id});
  ROWAN_ASSIGN_OR_RETURN(const Attributes root, admin.runtime().Run(reader.RunQuery(GetAttributesQuery{kRootInode})));
  const ExtentVisitor add_if_affected = [&](const std::string& path, const ExtentMap& map) -> Task<Result<bool>> {
    if (paths.size() >= kMaxListedFiles) co_return MakeError(ErrorCode::kTooLarge);
    const bool is_affected =
        std::ranges::any_of(map.extents, [&](const Extent& extent) { return objects.contains(extent.source.object); });
    if (is_affected) paths.push_back(path);
    co_return !is_affected;
  };
  const Status status =
      admin.runtime().Run(VisitExtents(reader, volume.name + (volume.is_block ? "" : ":"), root, add_if_affected));
  return paths.size() >= kMaxListedFiles ? Status() : status;
}

}  // namespace rowan

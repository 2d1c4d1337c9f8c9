#include "client/read/granted_paths.h"

#include <absl/strings/str_split.h>

namespace rowan {

std::vector<std::string> SplitPath(std::string_view path) {
  std::vector<std::string> names = absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
  std::erase(names, ".");
  return names;
}

Result<std::vector<std::string>> SplitGrantedPath(const VolumeInfo& volume, std::string_view path) {
  const std::vector<std::string> names = SplitPath(path);
  if (names.empty()) return names;
  const std::vector<std::string> granted_names = SplitPath(volume.tree_path);
  const auto [rest, granted_rest] = std::ranges::mismatch(names, granted_names);
  if (granted_rest == granted_names.end()) return std::vector(rest, names.end());
  return MakeError(ErrorCode::kPermissionDenied,
                   "path {:?} is outside {:?}, to which the grant on volume {:?} is limited", path, volume.tree_path,
                   volume.name);
}

Task<Result<Attributes>> ResolveGrantedPath(ViewReader& reader, VolumeInfo volume, std::string path) {
  ROWAN_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, SplitGrantedPath(volume, path));
  Result<Attributes> inode = co_await reader.RunQuery(GetAttributesQuery{GetGrantedRoot(volume)});
  if (volume.tree_root && inode.code() == ErrorCode::kStale) {
    co_return MakeError(ErrorCode::kNotFound, "the granted directory {:?} does not exist there", volume.tree_path);
  }
  ROWAN_CO_RETURN_IF_ERROR(inode);
  for (const std::string& name : names) {
    inode = co_await reader.RunQuery(LookupQuery{inode->inode, name});
    if (!inode.ok()) co_return MakeError(inode.code(), "path {:?}: {}", path, GetErrorName(inode.code()));
  }
  co_return inode;
}

}  // namespace rowan

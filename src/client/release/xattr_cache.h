// The xattrs of immutable inodes, present or absent. The kernel caches only ACLs, and `ls -l` and Samba ask for others
// on every file.
#pragma once

#include <memory>

#include "base/lru_cache.h"
#include "client/read/view_reader.h"
#include "client/release/disk_cache.h"
#include "rpc/schema/release_listing.h"

namespace rowan {

class XattrCache {
 public:
  XattrCache();

  void AddListing(VolumeId volume, const ReleaseListing& listing);
  // `attributes` are those of the inode in the tree of `reader`.
  Task<Result<std::string>> GetValue(std::shared_ptr<ViewReader> reader, Attributes attributes, std::string name);
  Task<Result<std::vector<std::string>>> ListNames(std::shared_ptr<ViewReader> reader, Attributes attributes);

 private:
  // A change of an xattr changes the content version, so the entries also serve other releases.
  LruCache<ContentKey, std::shared_ptr<const XattrValues>> listed_values_;
  // Of inodes that no listing has described.
  LruCache<ContentKey, std::vector<std::string>> names_;
  LruCache<std::pair<ContentKey, std::string>, Result<std::string>> values_;
};

}  // namespace rowan

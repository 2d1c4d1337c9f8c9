#include "admin/changed_directories.h"

#include "rpc/schema/catalog.h"
#include "volume/replica/replica_volume.h"

namespace rowan {
namespace {

// Beyond this many inodes, a lookup for each costs more than listing a typical tree.
constexpr size_t kMaxChangedInodes = 50'000;

// Adds the directories above `inode` to `directories`. Returns false if they are unknown, because `inode` has several
// links or no longer has the one that it records.
Task<Result<bool>> AddAncestors(ViewReader& reader, volume::Inode inode, std::set<InodeId>& directories) {
  if (!inode.IsDirectory() && inode.id() != kRootInode) {
    if (inode.attributes.link_count > 1) co_return false;
    const Result<Attributes> linked = co_await reader.RunQuery(LookupQuery{inode.parent, inode.name});
    if (!linked.ok() || linked->inode != inode.id()) co_return false;
  }
  if (inode.id() == kRootInode) {
    directories.insert(kRootInode);
    co_return true;
  }
  for (InodeId directory = inode.IsDirectory() ? inode.id() : inode.parent;
       directory && directories.insert(directory).second;) {
    ROWAN_CO_ASSIGN_OR_RETURN(const DirectoryPage page, co_await reader.RunQuery(ReadDirectoryQuery{directory, 0, 1}));
    directory = page.parent;
  }
  co_return true;
}

}  // namespace

// A change of a directory's entries, or of a file's data, changes its inode too. So the other records add nothing.
Task<Result<std::optional<std::set<InodeId>>>> FindChangedDirectories(AdminClient& admin, ServerPool& pool,
                                                                      View old_view, View new_view) {
  if (admin.IsClient()) co_return std::optional<std::set<InodeId>>();
  ROWAN_CO_ASSIGN_OR_RETURN(const VolumeInfo info,
                            co_await admin.CallGroup(kCatalogGroup, LookUpVolumeRequest{.volume = new_view.volume}));
  ViewReader reader(pool, new_view);
  std::set<InodeId> directories;
  ReadDifferenceRequest request{info.group, info.id, old_view.snapshot, new_view.snapshot};
  size_t inode_count = 0;
  do {
    ROWAN_CO_ASSIGN_OR_RETURN(const DifferencePage page, co_await admin.CallGroup(info.group, request));
    ROWAN_CO_ASSIGN_OR_RETURN(const auto changes, volume::DecodeChanges(page));
    std::vector<Task<Result<bool>>> searches;
    for (const volume::DecodedChange& change : changes) {
      const auto* inode = std::get_if<volume::Inode>(&change.record);
      if (inode == nullptr || change.is_deletion || inode->attributes.link_count == 0) continue;
      if (++inode_count > kMaxChangedInodes) co_return std::optional<std::set<InodeId>>();
      searches.push_back(AddAncestors(reader, *inode, directories));
    }
    for (const Result<bool>& is_located : co_await RunAll(std::move(searches))) {
      ROWAN_CO_RETURN_IF_ERROR(is_located);
      if (!*is_located) co_return std::optional<std::set<InodeId>>();
    }
    request.cursor = page.next_cursor;
  } while (!request.cursor.empty());
  co_return std::optional(std::move(directories));
}

}  // namespace rowan

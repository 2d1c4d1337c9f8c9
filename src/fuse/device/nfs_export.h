// What a mount does for NFS-Ganesha, which checks its clients' permissions by the mode alone and then acts as root
// (journal/nfs-failover.md).
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "rpc/schema/query.h"

namespace rowan {

// `mode` without the bits of the group and of others that the access ACL `acl` denies to any user whom they admit.
uint32_t RestrictModeByAcl(uint32_t mode, std::string_view acl);

// The page of a directory that each thread of the NFS server is working through. The server looks up and opens
// every entry, and fails the whole listing if one has gone. A client takes that ENOENT for the end of the directory.
class NfsListings {
 public:
  void AddHandle(pid_t thread_id, InodeId directory, uint64_t handle) { listings_[{thread_id, directory}] = {handle}; }
  void RemoveHandle(uint64_t handle);
  bool IsListing(pid_t thread_id, InodeId directory) const { return listings_.contains({thread_id, directory}); }
  // Precondition: IsListing.
  void RecordPage(pid_t thread_id, InodeId directory, const DirectoryPage& page) {
    listings_.at({thread_id, directory}).entries = page.entries;
  }
  // The attributes in the thread's page.
  std::optional<Attributes> FindEntry(pid_t thread_id, const LookupQuery& lookup) const;
  // `answer`, or the attributes in the thread's page if it says that `inode` has been removed.
  Result<Attributes> ReplaceIfRemoved(pid_t thread_id, InodeId inode, Result<Attributes> answer) const;

 private:
  struct Listing {
    uint64_t handle = 0;
    decltype(DirectoryPage::entries) entries;
  };

  // By thread and directory. A thread also opens each subdirectory in its page.
  std::map<std::pair<pid_t, InodeId>, Listing> listings_;
};

}  // namespace rowan

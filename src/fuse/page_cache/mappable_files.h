// Gives cached handles, which allow MAP_SHARED, to the files whose names match --mappable-files
// (journal/shared-mappings.md). All other handles are direct.
//
// An inode's first open decides, by the name of its last lookup, and all its handles have that kind until the last is
// released. A file is *cached* only while this host has a cache lock on it, under which nobody else changes its data or
// size. So the kernel's pages and size are the truth, and the mount leaves them alone unless it loses that lock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "fuse/device/fuse_connection.h"
#include "fuse/live/open_file.h"
#include "fuse/page_cache/page_cache.h"

namespace rowan {

class MappableFiles {
 public:
  // `patterns` are as for fnmatch.
  MappableFiles(FuseConnection& connection, NodeMap nodes, VolumeClient& client, PageCache& page_cache,
                std::vector<std::string> patterns);

  // Call it before the reply to a LOOKUP or CREATE of a regular file.
  void RecordName(InodeId inode, const std::string& name);
  // Call it before the reply that opens `handle`. Returns whether the handle is cached. A writable one that conflicts
  // with another host is kBusy. RemoveHandle must follow in any case. `has_entry` is true for a CREATE.
  Task<Result<bool>> PrepareOpen(OpenFile& open_file, uint64_t handle, bool is_writable, Attributes attributes,
                                 bool has_entry);
  // For a file that a previous process of this mount has opened. Returns whether it is cached.
  bool RestoreFile(OpenFile& open_file);
  // Call it before OpenFile::RemoveHandle, which waits for the release of the cache lock.
  void RemoveHandle(InodeId inode, uint64_t handle);
  // Call it before the reply to a truncation to `size`.
  Task<> PrepareTruncationReply(InodeId inode, uint64_t size);

 private:
  struct File {
    OpenFile& open_file;
    std::set<uint64_t> handles;  // Also those whose kind is undecided.
    std::set<uint64_t> direct_handles;
    std::set<uint64_t> stale_handles;   // Their path walks may have left the kernel too large a size.
    bool is_exclusive = false;          // False if that is unknown.
    std::shared_ptr<void> dirty_pages;  // From FuseConnection::AllowDirtyPages.
    RetainedRecord record;              // Of the inode, while it is cached.
    Semaphore mutex{1};                 // Held while the lock or the kind is being changed.
    TaskGroup size_notifications;
  };

  File& FindOrAddFile(OpenFile& open_file);
  bool ShouldCache(const File& file);
  // kWouldBlock if the conflict lasts until `deadline`.
  Task<Status> AcquireLock(File& file, bool is_exclusive, TimePoint deadline);
  void RecordCaching(File& file, RetainedRecord record);
  Task<> DropPagesOfFailedFiles();

  FuseConnection& connection_;
  const NodeMap nodes_;
  VolumeClient& client_;
  PageCache& page_cache_;
  const std::vector<std::string> patterns_;
  // The inodes whose last names match. A restart between a lookup and its open must not cause ENODEV.
  LruCache<InodeId, RetainedRecord> matching_inodes_;
  std::map<InodeId, RetainedRecord> inherited_files_;  // Until RestoreFile.
  absl::flat_hash_map<InodeId, std::shared_ptr<File>> files_;
  std::set<InodeId> cached_inodes_;
  bool has_logged_old_cluster_ = false;
  TaskGroup failure_checks_;
};

}  // namespace rowan

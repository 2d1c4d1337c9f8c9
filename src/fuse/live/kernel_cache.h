// Lets the kernel cache the leased directories of a live volume for up to 0.2 s, so that a path walk costs no
// request per component. Files and absent names are never cached: every call on one reaches the mount.
//
// The kernel starts a timeout only when the caller runs again, which can take any time. Until then the reply is
// *unapplied*. But the kernel checks a directory's attributes before it uses a name in it, which gives these rules:
//
//   1. A timeout is revoked with its lease, or shortly before that lease expires. A revocation invalidates the
//      attributes of the directory, which for a name is its parent, and is acknowledged at once.
//   2. Each reply with the attributes of a directory waits until its revoked timeouts have been applied and have
//   expired.
//   3. A directory's attributes and a name in it never have unapplied timeouts at the same time. So one of the two has
//      expired when a lease of a stopped mount does.
//   4. The kernel keeps no ACL of an open directory, because `fgetxattr` checks no attributes.
//
// journal/kernel-cache.md has the argument, and specs/kernel_cache.pml the model.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/lru_cache.h"
#include "client/read/view_reader.h"
#include "fuse/caller/thread_progress.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/live/node_map.h"

namespace rowan {

class KernelCache final : public ExternalCache {
 public:
  // `open_inodes` gets every revocation too.
  KernelCache(FuseConnection& connection, NodeMap nodes, ViewReader& reader, bool is_enabled,
              ExternalCache& open_inodes);
  ~KernelCache() override;

  // Each returns true if it has replied, with a timeout.
  bool TryReplyEntry(fuse_req_t request, const LookupQuery& lookup);
  bool TryReplyAttributes(fuse_req_t request, InodeId inode);
  // Returns true if the kernel may keep the ACL of `inode`, which is then dropped within the lease's term.
  bool TryKeepAcl(InodeId inode);
  void AddDirectoryHandle(InodeId directory);
  void RemoveDirectoryHandle(InodeId directory);
  // For a request that its thread waits for. That thread has applied its previous reply.
  void RecordRequest(fuse_req_t request);
  // Rule 2. It returns at once for an inode that has had no timeout.
  Task<> WaitForRevokedTimeouts(InodeId directory);
  // Whether `lookup`, which has found `directory`, may be that of a rename's target whose source came from the kernel's
  // cache. The kernel would find one inode under both names, and return success without a request.
  Task<bool> MayBeTargetOfCachedSource(pid_t thread_id, LookupQuery lookup, InodeId directory);
  // Makes every path walk through `directory` send a GETATTR, for the next second.
  void Bypass(InodeId directory);

  bool TryDrop(LeaseKey key) override;
  Task<> Drop(std::vector<LeaseKey> keys) override;
  std::optional<Task<>> HandleNotices(std::span<const LeaseRevocation> notices) override {
    return open_inodes_.HandleNotices(notices);
  }

 private:
  enum class Subject : uint8_t { kName, kAttributes };
  // Of one reply.
  struct Timeout {
    Subject subject;
    LeaseKey key;
    Duration duration;
    TimePoint revocation_time;
    std::shared_ptr<const WatchedReply> reply;
    ThreadProgress progress;
    std::optional<Duration> expiry;  // On CLOCK_MONOTONIC. Empty while the reply is unapplied.
  };
  struct Directory {
    std::vector<std::shared_ptr<Timeout>> timeouts;  // Of its attributes, and of the names in it.
    bool has_cached_acl = false;
    TimePoint bypass_end_time = TimePoint::min();
  };
  // The last name of a directory that has had a timeout.
  struct CachedName {
    InodeId parent;
    std::string name;
    bool has_had_other_name = false;
  };

  // Empty unless the request is for the usual node of `directory`, and the answer to `query` is a leased directory.
  std::optional<LeasedAttributes> FindCacheable(InodeId directory, const Query& query);
  // Null if there are too many.
  Directory* UseDirectory(InodeId directory);
  // Zero if the reply should get none.
  Duration ChooseTimeout(const LeasedAttributes& answer) const;
  // Returns the timeout for the current reply, if it may have one.
  std::optional<Duration> AddTimeout(pid_t thread_id, InodeId directory, Subject subject,
                                     const LeasedAttributes& answer);
  void RemoveExpiredTimeouts(Directory& directory);
  bool HasRevokedTimeouts(InodeId directory);
  void RevokeTimeouts(InodeId inode, Directory& directory, LeaseKey key);
  void RevokeKey(LeaseKey key);
  // The kernel also discards the reply to any GETATTR that it sent before the notification.
  void InvalidateDirectory(InodeId inode, Directory& directory);
  Task<> RunSweeps();

  FuseConnection& connection_;
  const NodeMap nodes_;
  ViewReader& reader_;
  const bool is_enabled_;
  // A successor knows neither the timeouts nor the open directories of its predecessor.
  const bool is_successor_;
  const TimePoint start_time_;
  ExternalCache& open_inodes_;
  std::map<InodeId, Directory> directories_;
  absl::flat_hash_map<LeaseKey, InodeId> directories_by_key_;
  absl::flat_hash_map<pid_t, std::weak_ptr<Timeout>> last_timeouts_;  // By thread.
  absl::flat_hash_map<InodeId, size_t> handle_counts_;
  std::optional<TimePoint> last_delay_time_;  // When a reply last waited for a revoked timeout.
  LruCache<InodeId, CachedName> cached_names_;
  TaskGroup sweeps_;
};

}  // namespace rowan

// Lets the kernel cache the names of a live volume's leased directories, so that a path component costs no LOOKUP.
// Attributes, ACLs, files and absent names are never cached.
//
// The kernel starts a timeout only when the caller runs again, which can take any time; until then the reply is
// *unapplied*. Timeouts also stand still during a suspend. So no answer may depend on when one ends. Instead, each use
// of a name follows a GETATTR of its directory in the same call, for the permission check:
//
//   1. A timeout is revoked with its lease, which is acknowledged at once, and while this host's leases have expired.
//   2. The GETATTR of a directory waits until the revoked timeouts of its names have been applied and have expired.
//   3. A successor inherits every timeout as a revoked one.
//
// journal/kernel-cache.md has the argument, and specs/kernel_cache.pml the model.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "base/lru_cache.h"
#include "client/read/view_reader.h"
#include "fuse/caller/thread_progress.h"
#include "fuse/device/fuse_connection.h"
#include "fuse/live/node_map.h"

namespace rowan {

class KernelCache final : public ExternalCache {
 public:
  // `open_inodes` gets every revocation too.
  KernelCache(FuseConnection& connection, NodeMap nodes, ViewReader& reader, RetainedMemory* memory, bool is_enabled,
              ExternalCache& open_inodes);
  ~KernelCache() override { reader_.SetExternalCache(nullptr); }

  // Returns true if it has replied, with a timeout.
  bool TryReplyEntry(fuse_req_t request, const LookupQuery& lookup);
  // For a request that its thread waits for. That thread has applied its previous reply.
  void RecordRequest(fuse_req_t request);
  // Rule 2. It returns at once for a directory in which no name has a timeout.
  Task<> WaitForRevokedTimeouts(InodeId directory);
  // Whether `lookup`, which has found `directory`, may be that of a rename's target whose source came from the kernel's
  // cache. The kernel would find one inode under both names, and return success without a request.
  Task<bool> MayBeTargetOfCachedSource(pid_t thread_id, LookupQuery lookup, InodeId directory);

  bool TryDrop(LeaseKey key) override;
  Task<> Drop(std::vector<LeaseKey> keys) override;
  std::optional<Task<>> HandleNotices(std::span<const LeaseRevocation> notices) override {
    return open_inodes_.HandleNotices(notices);
  }

 private:
  struct RetainedTimeout {
    InodeId directory;
    uint32_t thread_id = 0;
  };
  // Of one reply.
  struct Timeout {
    LeaseKeys keys;
    Duration duration;
    std::shared_ptr<const WatchedReply> reply;
    ThreadProgress progress;
    RetainedRecord record;
    bool is_revoked = false;
    std::optional<Duration> expiry;  // On CLOCK_MONOTONIC. Empty while the reply is unapplied.
  };
  struct Directory {
    std::vector<std::shared_ptr<Timeout>> timeouts;  // Of the names in it.
    bool has_revoked_timeouts = false;
  };
  // The last name of a directory that has had a timeout.
  struct CachedName {
    InodeId parent;
    std::string name;
    bool has_had_other_name = false;
  };

  // Zero if the reply should get none.
  Duration ChooseTimeout(const Attributes& directory) const;
  void IndexTimeout(InodeId directory, const Timeout& timeout);
  void AddTimeout(InodeId directory, Timeout timeout);
  void RemoveExpiredTimeouts(Directory& directory);
  bool HasRevokedTimeouts(InodeId directory);
  static void RevokeTimeouts(Directory& directory, LeaseKey key);
  void RevokeKey(LeaseKey key);
  Task<> RunSweeps();

  FuseConnection& connection_;
  const NodeMap nodes_;
  ViewReader& reader_;
  RetainedMemory* const memory_;
  const bool is_enabled_;
  // Until then on CLOCK_MONOTONIC, the timeouts of a predecessor of version 0.4 may run, which retains none.
  const Duration unretained_expiry_;
  ExternalCache& open_inodes_;
  absl::flat_hash_map<InodeId, Directory> directories_;
  size_t timeout_count_ = 0;
  absl::flat_hash_map<LeaseKey, std::set<InodeId>> directories_by_key_;
  absl::flat_hash_map<pid_t, std::weak_ptr<Timeout>> last_timeouts_;  // By thread.
  std::optional<TimePoint> last_delay_time_;                          // When a reply last waited for a revoked timeout.
  LruCache<InodeId, CachedName> cached_names_;
  TaskGroup sweeps_;
};

}  // namespace rowan

// Lets the kernel cache the leased directories of a live volume for a few milliseconds, so that a path walk costs no
// request per component. Files and absent names are never cached: every call on one reaches the mount.
//
// It is an option, because the kernel starts a timeout only when the caller runs, which is assumed to be within 0.4 s.
//
// A timeout is given only while the lease is far from its expiry, so it ends first even if this process stops.
// A revocation completes only when the kernel has dropped the directory: its attributes by a notification, and its name
// by expiry, because a notification for a name waits for the directory's lock, which the revoking change may hold.
// journal/kernel-cache.md has the argument.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/read/view_reader.h"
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
  // For a request that its thread waits for. That thread has started the timeout of its previous reply.
  void RecordRequest(fuse_req_t request);
  // Makes every path walk through `directory` send a GETATTR, for the next second.
  void Bypass(InodeId directory);

  bool TryDrop(LeaseKey key) override;
  Task<> Drop(std::vector<LeaseKey> keys) override;

 private:
  // Of a directory's attributes, or of a name.
  struct Record {
    TimePoint use_time;
    InodeId cached_inode;  // Set while the kernel may have its attributes.
    TimePoint bypass_end_time = TimePoint::min();
    TimePoint lookup_time;
    size_t lookup_count = 0;  // Since the last pause between lookups.
    bool has_cached_name = false;
    Duration name_expiry{};  // On CLOCK_MONOTONIC.
  };
  // A name whose timeout starts when its thread wakes up, which has not been observed yet.
  struct UnconfirmedName {
    LeaseKey key;
    TimePoint expiry_time;
  };

  std::optional<LeasedAttributes> FindDirectory(const Query& query);
  // Null if there are too many.
  Record* UseRecord(LeaseKey key);
  void DropAttributes(Record& record);
  Task<> DropAclAfterTimeout(InodeId inode);
  bool MayHaveName(LeaseKey key) const;
  bool TryDropRecord(LeaseKey key);
  Task<> WaitForExpiry(std::vector<LeaseKey> keys, Task<> refresh);

  FuseConnection& connection_;
  const NodeMap nodes_;
  ViewReader& reader_;
  bool is_enabled_;
  ExternalCache& open_inodes_;
  absl::flat_hash_map<LeaseKey, Record> records_;
  absl::flat_hash_map<pid_t, UnconfirmedName> unconfirmed_names_;
  TimePoint next_sweep_time_;
  size_t expiry_wait_count_ = 0;
  TaskGroup acl_timers_;
};

}  // namespace rowan

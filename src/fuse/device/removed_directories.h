// Gives a directory a new generation once the kernel takes it for removed.
//
// After RMDIR, or a RENAME that replaces it, the kernel marks its inode as dead: it lists nothing and finds nothing in
// it. Yet the directory may exist, because a revert has restored it, or because another host has renamed it just before
// the removal. A lookup with the same node id and generation would return the dead inode while anything refers to it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <linux/fuse.h>

#include <functional>
#include <span>

#include "base/lru_cache.h"
#include "client/state/retained_memory.h"

namespace rowan {

class RemovedDirectories {
 public:
  // `is_node_cached` says whether the kernel may have an inode with that node id.
  RemovedDirectories(RetainedMemory& memory, std::function<bool(uint64_t)> is_node_cached);

  // Call it for each request, to see FORGET and the start of a removal.
  void RecordRequest(std::span<const char> request);
  // Call it before each reply, with its error and its last part. It sets the generation of a LOOKUP's reply.
  void PrepareReply(std::span<const char> request, int error, std::span<char> payload);
  // For an RMDIR or a RENAME. False if a predecessor has answered the lookup of the name that it may remove.
  bool HasSeenLookup(std::span<const char> request);
  // Makes up for that lookup.
  void RecordRemovedNode(std::span<const char> request, uint64_t node);
  uint32_t GetGeneration(uint64_t node) const;

 private:
  struct State {
    uint64_t node = 0;
    uint32_t generation = 0;
    // Whether a reply has had a new generation. It must then stay, because the kernel may not have read it yet.
    bool is_reused = false;
    uint64_t removal_request_id = 0;  // Of its last removal, for a successor that repeats that request.
  };
  struct Directory {
    State state;
    RetainedRecord record;
  };
  struct Lookup {
    uint64_t name_hash = 0;
    uint64_t directory_node = 0;  // 0 if the name is absent, or not a directory's.
  };

  void RecordLookup(const fuse_in_header& header, std::string_view name, fuse_entry_out* entry);
  // Returns 0 unless the name is known to be a directory's.
  uint64_t FindNode(uint32_t thread_id, uint64_t name_hash);
  Directory& GetDirectory(uint64_t node);
  void RecordRemoval(const fuse_in_header& header, uint64_t name_hash);
  void ForgetNode(uint64_t node);

  RetainedMemory& memory_;
  const std::function<bool(uint64_t)> is_node_cached_;
  absl::flat_hash_map<uint64_t, Directory> directories_;        // By node.
  absl::flat_hash_map<uint64_t, uint64_t> inherited_removals_;  // The nodes, by request id.
  // A removal names no node. The kernel's is that of the thread's last lookup, or else of the name's last one.
  LruCache<uint32_t, Lookup> last_lookups_;
  LruCache<uint64_t, uint64_t> nodes_by_name_hash_;
};

}  // namespace rowan

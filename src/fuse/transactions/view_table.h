// The transactions whose views a mount has shown to its kernel. Each has a slot, which is part of its node ids
// (node_map.h). The table is retained, so a successor serves the same nodes.
//
// A slot is given up only once the kernel has forgotten the view's root, and with it every node below.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/units.h"
#include "client/state/retained_memory.h"
#include "client/transactions/mount_protocol.h"
#include "rpc/schema/file_types.h"
#include "rpc/schema/transaction.h"

namespace rowan {

class ViewTable {
 public:
  struct RetainedView {
    uint32_t slot = 0;
    uint32_t volume_index = 0;
    TransactionId id;
    InodeId root;
    uint32_t user_id = 0;
    bool has_ended = false;
    InodeId parent;  // The directory in which its owner has last looked it up.
    // Of a `transaction run` on this mount: the handle whose release aborts it, and the path that it covers.
    uint64_t job_handle = 0;
    std::string covered_path;
    bool has_job_escaped = false;  // A request has been refused, because that path no longer led to the view.
    bool is_kept = false;          // The job's commit has failed, so the transaction must outlive the session.

    static constexpr size_t kBaseFieldCount = 11;
    // Likewise of a `transaction run`, as in mount_protocol.h.
    uint32_t job_tag = 0;
    std::vector<FollowedSymlink> followed_symlinks;
  };

  struct View {
    void Store() { record.Store(state); }

    RetainedView state;
    RetainedRecord record;
    TimePoint last_use_time{};
    InodeId adjacent_parent;  // `state.parent`, if ShowsView has accepted it. Its lookups need no further check.
    std::optional<Attributes> root_attributes;  // The last that a lookup has returned.
    // The entries on the covered path, with the inodes that they had while that led to the view.
    std::map<std::pair<InodeId, std::string>, InodeId> path_entries;
  };

  // Takes over the predecessor's views. `is_node_cached` is false only if the kernel has no inode of that node.
  ViewTable(RetainedMemory& memory, std::function<bool(uint64_t node)> is_node_cached);

  // Returns the existing view of that transaction if there is one. It sets the slot. Pointers to views last until the
  // next call.
  Result<View*> AddView(RetainedView state, TimePoint now);
  // These return null if there is none.
  View* FindView(uint32_t volume_index, TransactionId id);
  View* FindViewBySlot(uint32_t slot);
  // 0, which no view has, if the table lacks the transaction.
  uint32_t FindSlot(uint32_t volume_index, BranchTag tag) const;
  bool HasViews(uint32_t volume_index) const;

  // The views that have a job handle.
  std::vector<View*> ListJobViews(uint32_t volume_index);
  void RemoveJobHandle(View& view);

 private:
  View& InsertView(const RetainedView& state, RetainedRecord record);
  void RemoveForgottenViews(TimePoint now);

  RetainedMemory& memory_;
  const std::function<bool(uint64_t)> is_node_cached_;
  absl::node_hash_map<uint32_t, View> views_;                                      // By slot.
  absl::flat_hash_map<std::pair<uint32_t, TransactionId>, uint32_t> slots_by_id_;  // With the volume's index.
  absl::flat_hash_map<std::pair<uint32_t, BranchTag>, uint32_t> slots_by_tag_;     // Likewise.
  std::set<uint32_t> job_slots_;
  uint32_t last_slot_ = 0;
  size_t remaining_view_count_ = 0;  // After the last RemoveForgottenViews.
};

}  // namespace rowan

// Keeps the kernel's copy of each open inode current without any request. The kernel uses its own size and pages for
// mappings, splices, copies and asynchronous reads, and its own owner for fchmod and the like.
//
// An inode is *covered* while the kernel is up to date and this host holds a lease or a watch (WatchInodeQuery) that
// precedes any other host's change. A revocation or a notice is acknowledged only after a *refresh*, which updates the
// kernel, and after a revocation first acquires a watch. So another host's change returns only once the kernel has it.
// The renewals of this host keep that change waiting while the refresh is slow (journal/watches.md).
// An inode that cannot be covered, as without leases, is polled.
//
// When many inodes lose their covers together, a *recovery* refreshes only a sample of them until one is covered again.
// So a server that refuses grants gets a few queries from each host, however many files are open.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <set>

#include "client/volume_client.h"
#include "fuse/live/splice_wait_budget.h"
#include "fuse/page_cache/page_cache.h"

namespace rowan {

class InodeWatcher final : public ExternalCache {
 public:
  // What the kernel may use of an inode without a request.
  struct Usage {
    static Usage FromOpenFlags(int flags);

    bool is_readable = false;  // Its size and pages, and not only its permissions. Also true for an appender.
    bool is_writable = false;
  };
  // Gives the kernel the permissions of `attributes`, and with `includes_content` also the size and current pages.
  using KernelUpdater = std::function<Task<>(Attributes attributes, bool includes_content)>;

  // `page_cache` is not used before Start.
  InodeWatcher(Runtime& runtime, VolumeClient& client, bool uses_leases, KernelUpdater update_kernel,
               const PageCache& page_cache);

  // Nothing is refreshed before Start or after Stop.
  void Start();
  void Stop();

  // Whether an open would have to acquire a watch.
  bool NeedsWatch(InodeId inode, Usage usage) { return CanWatch() && !FindCover(inode, usage); }
  // Returns fresh attributes, also if no watch is granted. It retries at growing delays of up to `max_retry_delay`.
  Task<Result<Attributes>> AcquireWatch(InodeId inode, Usage usage, Duration max_retry_delay = {});
  // Call it before AddHandle. Returns `attributes`, or newer ones with the same permissions.
  Task<Attributes> PrepareOpen(Attributes attributes, Usage usage);
  // The kernel has `attributes`, or is being given them. A default value means that its copy is unknown.
  void AddHandle(InodeId inode, uint64_t handle, Usage usage, const Attributes& attributes = {});
  void RemoveHandle(InodeId inode, uint64_t handle);
  // Call it after an append. A handle without O_APPEND at its open uses the kernel's size from then on.
  Task<> RecordAppend(InodeId inode, uint64_t handle);
  // Call it after this host's mutation, which may have returned the lease that covered an inode. No path leads to
  // `removed_inode`, so its permissions can wait for the sweep.
  Task<> ReplaceReturnedLeases(InodeId removed_inode = {});

  // Refreshes `inode` if this host's `change` fails or is cancelled. It may still apply, and would revoke no watch.
  Task<Status> RunChange(InodeId inode, Task<Status> change);

  // Call it before this host's mutation, for WatchMutationReply and WatchWriteReply.
  uint64_t update_count() const { return update_count_; }
  // The current request's reply may undo a refresh that has overtaken it. In that case the inode is refreshed again
  // once the kernel has applied the reply, after `invalidate_permissions` if the refresh had other permissions than
  // `result`.
  void WatchMutationReply(Kernel& kernel, const Attributes& result, uint64_t start_update_count,
                          std::function<void()> invalidate_permissions);
  // The same for the reply to a write or a copy, which raises the kernel's size to `end_offset`.
  void WatchWriteReply(Kernel& kernel, InodeId inode, uint64_t end_offset, uint64_t start_update_count);

  // Whether pages that were current at `page_version` lack no change that has returned on another host.
  bool HasOnlyLocalChanges(InodeId inode, Version page_version);
  // Whether the kernel may lack such a change. False if no handle can use the kernel's size or pages.
  bool MayHaveOutdatedContent(InodeId inode);

  bool TryDrop(LeaseKey key) override;
  Task<> Drop(std::vector<LeaseKey> keys) override;
  std::optional<Task<>> HandleNotices(std::span<const LeaseRevocation> notices) override;

 private:
  struct MutationReply {
    Attributes attributes;
    uint64_t start_update_count = 0;
  };
  struct OpenInode {
    Usage GetUsage() const;
    bool HasOvertaken(const MutationReply& reply) const;
    void RecordAttributes(const Attributes& attributes);

    InodeId inode;
    std::map<uint64_t, Usage> handles;
    bool is_covered = false;
    // As of an open that needed no refresh. Older pages, which an earlier handle has left, were not watched since.
    Version open_version;
    bool is_refreshing = false;
    bool has_timed_out = false;  // The running refresh has, so no further change waits for it.
    // A refresh satisfies the requests that preceded its start.
    uint64_t request_count = 0;
    uint64_t satisfied_request_count = 0;
    // This host's floor after the notice that the next refresh is for. While that is the floor, the watch has the
    // newest attributes that this host can know.
    std::optional<Version> notice_floor;
    bool needs_query = false;                  // The next refresh is not only for notices.
    bool prefers_lease = false;                // Nothing suggests that the inode is changing.
    bool precedes_acknowledgement = false;     // Of a single key. Without a cover, the next change would not wait.
    Duration poll_interval = Duration::max();  // While it is shorter than that of the sweep.
    WaitQueue changed;
    // Of the last refresh that has begun to update the kernel.
    Attributes update_attributes;
    uint64_t update_number = 0;
    Attributes newest_attributes;      // Of all updates and opens.
    std::list<MutationReply> replies;  // That the kernel may have yet to apply.
  };
  using SharedInode = std::shared_ptr<OpenInode>;

  // While this host's leases have expired, as after a late renewal, a cover that is still held brings notices and
  // revocations as before. It only cannot prove that none is on its way.
  enum class Validity : uint8_t { kUnexpired, kHeld };

  bool CanWatch() const;
  // Whether the inode is covered by a watch of its content.
  bool IsContentCurrent(InodeId inode);
  // As AcquireWatch. It retries for longer, unless that has failed lately.
  Task<Result<Attributes>> AcquireWatchPersistently(InodeId inode, Usage usage, Duration max_delay_after_failure);
  WatchInodeQuery MakeWatchQuery(InodeId inode, bool includes_content) const;
  std::optional<Attributes> FindAttributes(const Query& query, Validity validity);
  bool HoldsWatch(InodeId inode, bool includes_content, Validity validity = Validity::kUnexpired);
  // The attributes as of the grant of a lease or watch that suffices for `usage`.
  std::optional<Attributes> FindCover(InodeId inode, Usage usage, Validity validity = Validity::kUnexpired);
  // Returns the inode that has lost its cover with `key`, or null.
  SharedInode FindUncoveredInode(LeaseKey key);
  void MarkUncovered(OpenInode& inode);
  void RequestRefresh(const SharedInode& inode, bool is_for_notice = false);
  void ReportLateRefresh(InodeId inode, std::string_view reason);
  Task<> WaitForRefresh(OpenInode& inode, uint64_t request_count, TimePoint start_time, Duration timeout);
  Task<> WaitForRefreshes(std::vector<std::pair<SharedInode, uint64_t>> requests, Duration timeout);
  Task<> RefreshInodes(const std::vector<SharedInode>& inodes, Duration timeout, bool is_for_notice = false);
  Task<> RunRefreshes(SharedInode inode);
  // Acquires a cover if the inode has none.
  Task<std::optional<Attributes>> FetchAttributes(OpenInode& inode, Usage usage);
  // Returns whether the inode is covered, unless a revocation has arrived meanwhile.
  Task<bool> Refresh(const SharedInode& inode);
  Task<> RefreshAfterReply(SharedInode inode, MutationReply reply, PendingReplies pending_reply,
                           std::function<void()> invalidate_permissions);
  void StartRecovery();
  Task<> RunRecovery();
  Task<> WaitForRecoveryPass(uint64_t pass_count);
  // Refreshes the next `max_count` uncovered inodes, and returns whether that has covered any.
  Task<bool> RefreshUncoveredInodes(size_t max_count);
  void CheckCovers();
  Task<> SweepInodes();

  Runtime& runtime_;
  VolumeClient& client_;
  const bool uses_leases_;
  KernelUpdater update_kernel_;
  const PageCache& page_cache_;
  bool is_running_ = false;
  uint64_t update_count_ = 0;
  SessionId session_;  // Of the watches.
  // Until then, watches count as refused, and an open does not wait for one.
  TimePoint next_retry_time_ = TimePoint::min();
  std::map<InodeId, SharedInode> inodes_;
  absl::flat_hash_map<LeaseKey, SharedInode> inodes_by_key_;  // By content key and by permissions key.
  std::set<InodeId> uncovered_inodes_;
  std::vector<SharedInode> returned_inodes_;
  InodeId last_checked_inode_;
  TimePoint last_unexpired_time_ = TimePoint::min();  // Of the last sweep that has found this host's leases unexpired.
  InodeId last_sampled_inode_;
  TimePoint recovery_start_time_;
  uint64_t started_pass_count_ = 0;  // Of recoveries.
  uint64_t finished_pass_count_ = 0;
  bool needs_recovery_pass_ = false;
  WaitQueue recovery_changed_;
  SpliceWaitBudget splice_budget_;
  TimePoint next_warning_time_ = TimePoint::min();
  Semaphore refresh_slots_;
  Semaphore turn_slots_;
  TaskGroup refreshes_;
  TaskGroup recovery_;
  TaskGroup sweep_;
};

}  // namespace rowan

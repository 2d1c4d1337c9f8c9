// Reads of one View, through a ServerPool or, under a lease, from this host's caches. Every operation may be cancelled
// by destroying its task.
#pragma once

#include <atomic>
#include <memory>
#include <set>

#include "client/direct/direct_reader.h"
#include "client/read/client_leases.h"

namespace rowan {

struct LeasedAttributes {
  Attributes attributes;
  LeaseKeys keys;
};

// Changes that this host has not committed yet, and that its own reads must include.
class ReadOverlay {
 public:
  virtual ~ReadOverlay() = default;
  // The session whose write leases need no recall, because the overlay has their changes.
  virtual SessionId GetLeaseHolder() const = 0;
  // The answer, if the overlay has it without a message.
  virtual std::optional<Result<Answer>> AnswerLocally(const Query& query) = 0;
  virtual Task<Result<Answer>> AnswerQuery(Query query) = 0;
  virtual Task<Result<BufferList>> ReadRange(InodeId inode, ByteRange range) = 0;
};

// A mutation that has failed with an unknown outcome must not apply after a later read has missed it (I4).
class ReadBarrier {
 public:
  virtual ~ReadBarrier() = default;
  virtual bool HasUnresolvedMutations() const = 0;
  // Completes when each mutation that has been abandoned so far has applied or never will.
  virtual Task<Status> WaitForResolution() = 0;
  // An answer is returned only once a crash of this host would leave a floor of at least its version (I7).
  virtual bool IsFloorSaved(Version version) const = 0;
  virtual Task<Status> SaveFloor() = 0;
};

class ViewReader {
 public:
  ViewReader(ServerPool& pool, View view);

  ~ViewReader();

  template <typename TypedQuery>
  Task<Result<typename TypedQuery::Answer>> RunQuery(TypedQuery query) {
    if (IsBlocked()) ROWAN_CO_RETURN_IF_ERROR(co_await barrier_->WaitForResolution());
    ROWAN_CO_ASSIGN_OR_RETURN(Answer answer, co_await (overlay_ != nullptr ? overlay_->AnswerQuery(std::move(query))
                                                                           : QueryCommittedState(std::move(query))));
    auto* typed_answer = std::get_if<typename TypedQuery::Answer>(&answer);
    if (typed_answer == nullptr) co_return MakeError(ErrorCode::kCorrupt, "answer has type index {}", answer.index());
    co_return std::move(*typed_answer);
  }

  // As Ask, but of the attributes in the entries only the inode and its type are fresh. So it can use the directory's
  // lease, and prefetch the directories of a walk.
  Task<Result<DirectoryPage>> ListNames(ReadDirectoryQuery query);

  // The answer to a lookup or GetAttributesQuery of a live volume, if it is cached and fresh.
  std::optional<LeasedAttributes> FindLeasedAttributes(const Query& query);
  // The same, but the leases may have expired, so a revocation may be on its way. It keeps the renewals running, at the
  // rate of an idle host.
  std::optional<LeasedAttributes> FindHeldAttributes(const Query& query);
  bool HasUnexpiredLeases() const;
  // For a cache of those answers.
  void SetExternalCache(ExternalCache* cache);
  // Makes the attributes of `notice` the cached answer of `watch`. If they may be older than what this host has seen,
  // or omit buffered writes, it removes that answer instead.
  void ApplyNotice(const WatchInodeQuery& watch, const WatchNotice& notice);
  // For the notice of a watch that is no longer needed.
  void DropWatch(LeaseKey key);

  // Caches the answer, if it can be leased.
  Task<> Prefetch(Query query);
  // As Prefetch, and returns the answer. It recalls no write lease, and so omits what another host has buffered.
  Task<std::optional<Attributes>> PeekAttributes(GetAttributesQuery query);
  // Caches the data of a small file, if it can be leased.
  Task<> PrefetchFile(InodeId inode);

  // One version of at most kMaxIoBytes (I6); short only at the end of the file.
  Task<Result<BufferList>> Read(InodeId inode, ByteRange range) {
    return IsBlocked() ? ReadAfterBarrier(inode, range) : ReadWithOverlay(inode, range);
  }
  // Walks `path` from the root without following symlinks.
  Task<Result<Attributes>> ResolvePath(std::string path);

  void SetBarrier(ReadBarrier* barrier) { barrier_ = barrier; }
  // Makes Ask and Read go through `overlay`, which may be null. It uses the next two functions in their place.
  void SetOverlay(ReadOverlay* overlay) { overlay_ = overlay; }
  Task<Result<Answer>> QueryCommittedState(Query query) { return RunUntypedQuery(std::move(query)); }
  Task<Result<BufferList>> ReadCommitted(InodeId inode, ByteRange range);
  // Waits until the lease that `inode` has now has ended, or until the holder of a lock delegation is found silent.
  // `inode` is as in RecallRequest.
  Task<Result<RecallState>> RecallLease(LeaseKind kind, InodeId inode);
  // Whether a read of `inode` may be waiting for a mutation to return: this host's own, or a recalled holder's.
  bool MayWaitForMutation(InodeId inode) const { return IsBlocked() || recalled_inodes_.contains(inode); }
  // Waits in the leader's queue until `query` would find no conflict. It tries only the current gateway.
  Task<Status> WaitForLockTurn(TestLockQuery query);

  // Lets every read use any of the TransferPaths. Otherwise only the read-ahead of large files does.
  void EnableSpreading() { spreads_all_reads_ = true; }

  // Makes changes of directory entries and attributes bring new leases on what they change. It pays for a host that
  // reads the attributes before each change, as a mount does.
  void EnableWriterLeases() { requests_writer_leases_ = true; }
  // Runs `creation`, which has its own current_task_context and opens the file that it creates. Its result brings the
  // watch that the open would need, which with `uses_content` includes the content.
  Task<Result<Attributes>> RunOpeningCreation(bool uses_content, Task<Result<Attributes>> creation);
  // Adds to `request` the leases that it would have to revoke from this host, and stops using them.
  void PrepareMutation(MutateRequest& request);
  // Updates the caches from the result of this host's own mutation.
  void RecordMutation(const Operation& operation, const MutationResult& result);

  // Of a live volume's data and answers.
  size_t GetCachedBytes() const;
  void ClearCaches();

  // Call it before the process ends, so that no writer has to wait for its leases.
  Task<> ReturnLeases();

  View view() const { return view_; }
  // When a site has last answered that it has yet to stage the view. TimePoint::min() if none has.
  TimePoint unstaged_time() const { return unstaged_time_; }
  Duration io_timeout() const { return pool_.options().io_timeout; }
  // The highest version seen. Every request carries it, and a reply below it is rejected (I7).
  Version floor() const { return floor_; }
  // A snapshot has none: it answers at its own version, whatever its session has seen of the live volume.
  void RaiseFloor(Version version) {
    if (view_.snapshot || version <= floor_) return;
    floor_ = version;
    floor_raised_.NotifyAll();
  }
  // If this is true, an answer at `version` may be returned only after SaveFloor has succeeded.
  bool NeedsFloorSave(Version version) const { return barrier_ != nullptr && !barrier_->IsFloorSaved(version); }
  Task<Status> SaveFloor() { return barrier_->SaveFloor(); }
  WaitQueue& floor_raised() { return floor_raised_; }

 private:
  struct LeasedState;

  bool IsBlocked() const { return barrier_ != nullptr && barrier_->HasUnresolvedMutations(); }
  Task<Result<BufferList>> ReadAfterBarrier(InodeId inode, ByteRange range);
  Task<Result<BufferList>> ReadWithOverlay(InodeId inode, ByteRange range) {
    return overlay_ != nullptr ? overlay_->ReadRange(inode, range) : ReadCommitted(inode, range);
  }
  Task<Result<Answer>> RunUntypedQuery(Query query, bool is_prefetch = false);
  // As SequencePrefetcher::Fetcher.
  Task<> PrefetchFrame(LookupQuery lookup, uint64_t max_bytes);
  Task<Result<ReadResponse>> ReadFromServer(InodeId inode, ByteRange range, LeaseClaim claim, bool may_spread);
  Task<std::optional<BufferList>> ReadUnderLease(InodeId inode, ByteRange range, LeaseTicket ticket);
  bool NeedsRecall(SessionId write_lease_holder) const;
  // The lease that keeps `answer` from being fresh, if there is one.
  std::optional<Recall> FindRecall(const Query& query, const Result<Answer>& answer) const;
  void RecordFailedAttempt(const Status& error);
  // Checks a reply's version against the floor that its request carried, and raises the floor.
  Status AcceptVersion(Version version, Version request_floor, LeaseClaim claim);

  ServerPool& pool_;
  View view_;
  Version floor_;
  TimePoint unstaged_time_ = TimePoint::min();
  WaitQueue floor_raised_;
  ReadBarrier* barrier_ = nullptr;
  ReadOverlay* overlay_ = nullptr;
  std::multiset<InodeId> recalled_inodes_;  // One for each RecallLease in progress.
  bool requests_writer_leases_ = false;
  bool spreads_all_reads_ = false;
  DirectReader direct_reader_{pool_};
  std::unique_ptr<LeasedState> leased_;  // Null for a snapshot.
};

}  // namespace rowan

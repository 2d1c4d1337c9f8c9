// Buffers a client's changes under write leases (rpc/schema/write_lease.h), and merges them into its reads.
//
// A lease is requested with the creation or truncation of an open file, or with its second write. It ends when the file
// is closed, recalled or idle. Without a usable lease every change is committed before it returns, so buffering changes
// only when data is saved, and never what a reader on any host sees.
#pragma once

#include <map>

#include "client/session/lock_delegations.h"
#include "client/write_back/write_buffer.h"

namespace rowan {

class WriteBackCache final : public ReadOverlay {
 public:
  // The cache is the overlay of `reader` while it exists.
  WriteBackCache(ServerPool& pool, ViewReader& reader, SessionKeeper& keeper);
  ~WriteBackCache() override;

  // Commits `operation` after the buffered changes of the files that it uses. Locks, and changes of a leased file's
  // times, mode and owner, may stay on this host instead.
  Task<Result<MutationResult>> Mutate(Operation operation, BufferList data, Privilege privilege);
  // These two are as in VolumeClient.
  Task<Result<MutationResult>> WriteBuffered(WriteData write, Buffer data);
  void SetLossHandler(std::function<void(InodeId)> on_loss);
  // As VolumeClient::Flush. It also returns a lease that may be broken, so that other hosts can rename the file.
  Task<Status> SyncFile(InodeId inode);
  // Stops buffering for good, and completes when all buffered changes have committed or failed.
  Task<> StopBuffering();

  SessionId GetLeaseHolder() const override { return keeper_.session(); }
  Task<Result<Answer>> AnswerQuery(Query query) override;
  Task<Result<BufferList>> ReadRange(InodeId inode, ByteRange range) override;

 private:
  static constexpr size_t kExclusive = size_t{1} << 30;
  using EntryName = std::pair<InodeId, std::string>;

  struct Lease {
    Lease(WriteBackCache& cache, const Attributes& attributes, Version epoch);
    ~Lease();

    BufferingGate* const gate;  // May be null.
    WriteBuffer buffer;
    SessionId session;
    RetainedRecord record;  // Its ReturnWriteLease, for a successor of this process.
    bool is_ending = false;
    // Under the lease, only this client's own mutations can outdate these two.
    bool is_link_count_known = false;
    std::optional<EntryName> name;
    TimePoint change_time;
    size_t remote_read_count = 0;  // Since the last change.
  };

  // Exists while a file is in use, has a lease, or has been written since it was last closed.
  struct File {
    // A mutation that bypasses the buffer holds one permit. A buffered change and a CloseFile hold all.
    Semaphore mutex{kExclusive};
    std::shared_ptr<Lease> lease;
    Status error;                      // Of a buffered change. It stays until the file is closed or truncated to zero.
    bool has_lost_attributes = false;  // As in UnsavedChanges. A truncation then does not clear `error`.
    RetainedRecord record;             // Passes `error` on to a successor of this process.
    // Held while a ReturnWriteLease is in flight. It reports `error`, so it must not follow the truncation that clears
    // it.
    Semaphore return_mutex{1};
    // Of the last lease, until the shard has confirmed its return.
    Version unreturned_epoch;
    SessionId unreturned_session;
    WaitQueue lease_returned;
    Version committed_version;  // Of the last mutation that has bypassed the buffer.
    bool was_written = false;
    size_t user_count = 0;
  };
  class FileReference;
  using RetainedFile = UnsavedChanges;  // Its name in specs/formats.

  // Mutations: write_back_cache.cc.
  bool IsGateOpen() const;
  bool CanBuffer(const File& file) const;
  bool CanBufferWrite(const File& file, const WriteData& write, size_t length) const;
  bool CanBufferAttributes(const File& file, const SetAttributes& change) const;
  // Call it before each change of the file's buffer.
  Lease& BeginBufferedChange(File& file);
  Task<> WaitForMemory(File& file);
  Task<Result<MutationResult>> CommitThrough(Operation operation, BufferList data, MutationOptions options);
  Task<Status> FlushTargets(const Operation& operation);
  Task<Status> FlushBeforeRename(InodeId inode);
  Task<Status> Flush(InodeId inode);
  Task<> FlushFile(File& file);
  Task<Result<MutationResult>> CommitClose(CloseFile close);
  Task<Result<MutationResult>> CommitPiece(Operation operation, BufferList data);
  // Call it when the links of `inode` may have changed, or those of any file for InodeId().
  void ForgetLinks(InodeId inode);
  void AdoptLease(const Operation& operation, const MutationResult& result, bool are_links_known);
  // Ends the file's lease, if its epoch is at most `epoch`, and returns that epoch to the shard.
  void StartReturn(InodeId inode, Version epoch);
  Task<> RunReturn(InodeId inode, std::shared_ptr<Lease> lease, Version epoch);
  // Requires that the lease of `file` has nothing in flight.
  void DropLease(File& file);
  void HandleNotice(const RecallNotice& notice);
  Task<> RunTimer();

  // Failures: write_back_failures.cc.
  void InheritUnsavedChanges();
  Task<> ReturnInheritedLease(RetainedRecord record);
  Task<> RecoverChanges(RetainedRecord record);
  Task<bool> HasCommitted(UnsavedChanges changes);
  void RecordLoss(File& file, UnsavedChanges changes, const Status& error);
  static void ClearLoss(File& file);

  // Reads: write_back_reads.cc.
  std::shared_ptr<Lease> FindLease(InodeId inode) const;
  // Returns the lease of `inode` if its buffer certainly has the file's current state.
  std::shared_ptr<Lease> FindCurrentLease(InodeId inode) const;
  std::optional<Result<Answer>> AnswerLocally(const Query& query) override;
  Task<Result<Answer>> FetchAttributes(Query query);
  // Differs from every later value of `link_change_count_` if such a mutation is in flight.
  uint64_t GetStableLinkChangeCount() const { return link_changes_in_flight_ == 0 ? link_change_count_ : 0; }

  ServerPool& pool_;
  ViewReader& reader_;
  SessionKeeper& keeper_;
  uint64_t& buffered_change_count_;
  bool is_stopped_ = false;
  std::function<void(InodeId)> on_loss_;
  Version last_break_version_;  // As in RecallNotice.
  WriteMemory memory_;
  // Increases when a mutation that may change a link count begins or ends. Its result need not name the inode.
  uint64_t link_change_count_ = 1;
  size_t link_changes_in_flight_ = 0;
  // The names of files in `files_`, so that a rename finds what to flush without a lookup.
  LruCache<EntryName, InodeId> names_;
  // The content version with which each recent lease ended. An answer below it lacks changes that were buffered.
  LruCache<InodeId, Version> flushed_versions_;
  std::map<InodeId, File> files_;
  RecallWatcher watcher_;
  LockDelegations locks_;
  // Until these have ended, it is unknown which files lack changes of the predecessor. Reads and flushes wait for them.
  TaskGroup recoveries_;
  TaskGroup returns_;
  TaskGroup timer_;
};

}  // namespace rowan

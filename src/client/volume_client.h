// One session on one volume: mutations that apply exactly once across failover (I3, I4), and fresh reads.
//
// Cancelling a mutation abandons it: it may still apply, but never after a later mutation or read. When the session has
// expired the client opens another, unless it was exclusive. Mutations whose outcome was unknown then fail, and pins
// are gone. It reclaims its locks, unless another host has locked their file meanwhile. Every change then fails until
// ForgetLocks of that file, because a lock may guard any other file.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/read/view_reader.h"
#include "client/state/mutation_journal.h"

namespace rowan {

struct BufferingGate;

struct VolumeClientOptions {
  std::string volume_name;
  // If set, the client reads that snapshot and cannot write. Its session pins the snapshot against deletion.
  std::string snapshot_name;
  std::string host_name;
  bool is_writer = true;
  bool is_exclusive = false;
  // False for an import. A revert stops it through its session, which a successor would not know.
  bool replaces_expired_session = true;
  // For a takeover: a client that continues its predecessor's session asks whether root is squashed now.
  bool refreshes_grant = false;
  // Buffers changes under write leases, and grants locks locally (write_back_cache.h). It makes streams of small writes
  // many times faster. It is off by default because a change that has returned is then saved only after Flush. Turn it
  // on for programs that expect no more of a local disk (journal/write-leases.md).
  bool uses_write_back = false;
  // If set, changes are buffered only while it is open. It must outlive the client.
  BufferingGate* buffering_gate = nullptr;
  // Also lets reads without a lease use any of the TransferPaths, which multiplies the throughput of a deep queue. It
  // is off for mounts, which get leases only through their own gateway, and on for block devices
  // (journal/transfer-threads.md).
  bool spreads_all_reads = false;
  // A file on Runtime::disk() for the session id and floor, so that a restarted client closes its predecessor. If
  // empty, nothing is saved.
  std::string state_path;
  Duration renewal_interval = 5s;
  // For one of several clients of a pool: replaces the pool's memory.
  RetainedMemory* retained_memory = nullptr;
  // Moves the pool to the gateway that suits this volume, which ends the leases of the pool's other clients.
  bool chooses_gateway = true;
};

class VolumeClient {
 public:
  static Task<Result<std::unique_ptr<VolumeClient>>> Open(ServerPool& pool, VolumeClientOptions options);
  virtual ~VolumeClient() = default;

  virtual const VolumeInfo& volume() const = 0;
  virtual SessionId session() const = 0;
  virtual ViewReader& reader() = 0;
  // As in ServerPoolOptions.
  virtual RetainedMemory* retained_memory() const = 0;
  virtual MutationJournal& mutation_journal() = 0;
  // Operations and fields of a later feature version than this must not be sent.
  virtual FeatureVersion feature_version() const = 0;

  // Any operation but OpenSession, CloseSession and WriteData. Concurrent mutations apply in any order.
  virtual Task<Result<MutationResult>> Mutate(Operation operation) = 0;
  // As Mutate, for the root user of a host whose root is squashed.
  virtual Task<Result<MutationResult>> MutateAsNobody(Operation operation) = 0;
  // From 1 to kMaxIoBytes bytes, as one commit. `write.payload` is ignored.
  virtual Task<Result<MutationResult>> Write(WriteData write, BufferList data) = 0;
  // As Write. But with `uses_write_back` it may return before the commit, and its result then has no version. Every
  // later read on any host sees the data all the same. After a commit has failed, it returns that error.
  virtual Task<Result<MutationResult>> WriteBuffered(WriteData write, Buffer data) = 0;
  // Waits until the buffered changes of `inode` have committed. Returns the error of any that has failed since the file
  // was last closed with CloseFile or truncated to zero.
  virtual Task<Status> Flush(InodeId inode) = 0;
  // `on_loss` receives each file that has lost buffered changes, before a read of it returns the older data. It is
  // called at once for the files whose Flush already fails. It may be null.
  virtual void SetLossHandler(std::function<void(InodeId)> on_loss) = 0;
  // Commits all buffered changes, returns the write leases and acquires no more, as before a handover. Close does too.
  virtual Task<> StopBuffering() = 0;

  // Runs `task`, which must have its own current_task_context. A change that it makes fails with kVolumeHeld, and has
  // not applied, once a drain, hold or revert has deferred it for `timeout`.
  virtual Task<Status> RunWithHoldTimeout(Duration timeout, Task<Status> task) = 0;
  // Likewise, but a deferred change applies despite a drain once `blocks_drain` returns true.
  virtual Task<Status> RunWithDrainBypass(std::function<bool()> blocks_drain, Task<Status> task) = 0;
  // Completes when another mutation starts, so that the caller's can share its commit, or after `timeout`.
  virtual Task<> WaitForNextMutation(Duration timeout) = 0;

  // `lister` returns the inodes that must outlive an unlink: those that are open, or that were looked up so recently
  // that an open may follow (I14). It is called for each renewal.
  virtual void SetHeldInodeLister(std::function<std::vector<InodeId>()> lister) = 0;
  // Whether locks on `inode` have ended with an expired session, since the last ForgetLocks.
  virtual bool HasLostLocks(InodeId inode) const = 0;
  // Call it once no process believes that it has a lock on `inode`.
  virtual void ForgetLocks(InodeId inode) = 0;

  // Ends the session, trying for a few seconds at most.
  virtual Task<Status> Close() = 0;
};

// Returns the version of the snapshot `name` of `volume`.
Task<Result<Version>> FindSnapshot(ServerPool& pool, const VolumeInfo& volume, const std::string& name);

}  // namespace rowan

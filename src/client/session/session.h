// One session's mutations: sequence numbers, generations, and retries across gateways (I3, I4).
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <set>

#include "client/direct/direct_writer.h"
#include "client/read/view_reader.h"
#include "client/state/mutation_journal.h"

namespace rowan {

struct MutationOptions {
  Privilege privilege = Privilege::kUnrestricted;
  bool requests_write_lease = false;
  size_t spread_bytes = 0;               // As in ServerPool::Attempts.
  std::optional<Duration> hold_timeout;  // As in VolumeClient::RunWithHoldTimeout.
  std::function<bool()> blocks_drain;    // As in VolumeClient::RunWithDrainBypass.
};

// Unlike an operation's own kStale, this refusal precedes the deduplication, and the volume can be restored.
bool IsVolumeDeleted(const Status& error);

class Session {
 public:
  // With SessionId(), it can only send OpenSession.
  Session(ServerPool& pool, ViewReader& reader, MutationJournal& journal, RetainedMemory* memory, SessionId id);

  // Continues where the process that has left `record` has stopped. Returns false if it is that of another session.
  bool TryResume(RetainedRecord& record);
  // Gives up on a mutation that may still apply.
  void AbandonMutation(uint64_t sequence, bool opens_file);

  // Retries until the outcome is final or io_timeout passes. Any error but kOutcomeUnknown means that the mutation has
  // not applied and never will.
  Task<Result<MutationResult>> Mutate(Operation operation, BufferList data = {}, MutationOptions options = {});
  // Whether the shard has yet to learn of one, which it does with the next mutation.
  bool has_abandoned_creations() const { return !state_.abandoned_creations.empty(); }

  // Counts the abandoned mutations. Those up to resolved_count() have applied or never will.
  uint64_t abandoned_count() const { return abandoned_count_; }
  uint64_t resolved_count() const { return resolved_count_; }
  // Makes the shard refuse the mutations that have been abandoned so far.
  Task<Status> ResolveAbandonedMutations();

  SessionId id() const { return state_.id; }
  bool UsesDirectWrites() const { return direct_writer_.IsActive(); }

 private:
  struct State {
    SessionId id;
    // No mutation has this or a higher sequence.
    uint64_t sequence_limit = 1;
    // Those above the lowest unfinished one that may still apply, until the shard has acknowledged their refusal (I4).
    std::set<uint64_t> abandoned_sequences;
    std::set<uint64_t> abandoned_creations;
  };

  uint64_t AllocateSequence();
  void FinishSequence(uint64_t sequence);
  // Whether the shard can keep the results of all sequences from the lowest unfinished one to `sequence`.
  bool IsInResultWindow(uint64_t sequence) const;
  // kUnavailable after io_timeout.
  Task<Status> WaitForResultWindow(uint64_t sequence);
  Task<Result<Generation>> GetGeneration(ServerPool::Attempts& attempts);
  Task<Result<MutationResult>> MutateWithRetries(MutateRequest& request, size_t spread_bytes,
                                                 const MutationOptions& options, bool is_outcome_unknown);
  // Waits for the recalls that `operation` needs. kWouldBlock if it is a lock that cannot be granted.
  Task<Status> WaitForRecalls(const Operation& operation);
  Task<Result<MutationResult>> SendAttempt(ServerPool::Attempts& attempts, MutateRequest& request);
  // An attempt that names `upload` in place of the request's data, or sends the data if the upload has failed.
  Task<Result<MutationResult>> SendDirectWrite(ServerPool::Attempts& attempts, MutateRequest& request,
                                               ObjectRange upload);

  ServerPool& pool_;
  ViewReader& reader_;
  MutationJournal& journal_;
  State state_;
  RetainedRecord record_;
  uint64_t next_sequence_ = 1;
  uint64_t abandoned_count_ = 0;
  uint64_t resolved_count_ = 0;
  absl::btree_set<uint64_t> unfinished_sequences_;
  std::map<uint64_t, WaitQueue> result_window_waiters_;  // By sequence.
  std::map<Address, Generation> generations_;
  DirectWriter direct_writer_{pool_, reader_.view().volume};
};

}  // namespace rowan

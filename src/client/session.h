// One session's mutations: sequence numbers, generation stamps, and retries across gateways (I3, I4).
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "client/view_reader.h"

namespace rowan {

class Session {
 public:
  // With SessionId(), it can only send OpenSession.
  Session(ServerPool& pool, ViewReader& reader, SessionId id) : pool_(pool), reader_(reader), id_(id) {}

  // Retries until the outcome is final or io_timeout passes. Any error but kOutcomeUnknown means that the mutation has
  // not applied and never will.
  Task<Result<MutationResult>> Mutate(Operation operation, BufferList data = {},
                                      Privilege privilege = Privilege::kUnrestricted);
  // Whether the shard has yet to learn of one, which it does with the next mutation.
  bool has_abandoned_creations() const { return !abandoned_creations_.empty(); }

  SessionId id() const { return id_; }

 private:
  Task<Result<Generation>> GetGeneration(ServerPool::Attempts& attempts);
  Task<Result<MutationResult>> MutateWithRetries(MutateRequest& request);
  Task<Result<MutationResult>> SendAttempt(ServerPool::Attempts& attempts, MutateRequest& request);

  ServerPool& pool_;
  ViewReader& reader_;
  SessionId id_;
  uint64_t next_sequence_ = 1;
  absl::btree_set<uint64_t> unfinished_sequences_;
  // Those above the lowest unfinished one that may still apply, until the shard has acknowledged their refusal (I4).
  absl::btree_set<uint64_t> abandoned_sequences_;
  absl::btree_set<uint64_t> abandoned_creations_;
  std::map<Address, Generation> generations_;
};

}  // namespace rowan

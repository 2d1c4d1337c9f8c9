// Puts the copies or fragments of an object on the stores of its group. A put succeeds with a write quorum of
// acknowledgements in one epoch; those of different epochs never add up, because a seal covers only one.
#pragma once

#include "payload/placement.h"
#include "rpc/schema/store.h"
#include "store_client/store_health.h"

namespace rowan {

class ReplicaWriter {
 public:
  ReplicaWriter(NodeContext context, const PayloadOptions& options, StoreHealth& health)
      : context_(context), options_(options), health_(health) {}

  // `member_blocks` is the result of EncodeForMembers, or with an `uploader` (PutObjectRequest) as many empty buffers.
  Task<Status> Put(ObjectId object, std::vector<Buffer> member_blocks, PutOptions put_options,
                   std::string uploader = {});

 private:
  struct Attempt;

  Task<Status> PutInEpoch(std::shared_ptr<Attempt> attempt);
  void StartCall(const std::shared_ptr<Attempt>& attempt, size_t index);
  Task<> CallMember(std::shared_ptr<Attempt> attempt, size_t index);
  Task<> SuspectIfSilent(NodeId store);

  NodeContext context_;
  const PayloadOptions& options_;
  StoreHealth& health_;
  uint64_t& sent_bytes_ = context_.runtime.metrics().GetValue("payload_sent_bytes_total");
  TaskGroup calls_;
};

}  // namespace rowan

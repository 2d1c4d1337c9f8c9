#include "store_client/replica_writer.h"

#include "base/log.h"
#include "payload/erasure_code.h"

namespace rowan {

struct ReplicaWriter::Attempt {
  struct Member {
    NodeId store;
    PutObjectRequest request;
    bool is_pending = false;
  };

  std::vector<Member> members;
  // Of an upload, by member index. A store of an earlier release reports none.
  std::vector<std::optional<uint64_t>> fragment_digests;
  TimePoint deadline;
  size_t required_count = 0;
  size_t pending_count = 0;
  size_t success_count = 0;
  size_t full_count = 0;
  Status error = MakeError(ErrorCode::kUnavailable);
  // Set once the put has its result: the pending calls then count as their stores' backlog.
  bool is_in_background = false;
  WaitQueue call_completed;
};

Task<Status> ReplicaWriter::Put(ObjectId object, std::vector<Buffer> member_blocks, PutOptions put_options,
                                std::string uploader) {
  const TimePoint deadline = context_.runtime.Now() + options_.timeout;
  for (Epoch tried_epoch;;) {
    const PlacementGroup* group = FindPlacementGroup(context_.cluster.topology(), object.placement.group());
    if (group != nullptr && group->epoch != tried_epoch) {
      // The group may have been closed and emptied since the object's id was reserved. A retry chooses another group.
      if (group->stores.empty()) {
        co_return MakeError(ErrorCode::kUnavailable, "placement group {} is closed and has no members",
                            object.placement.group());
      }
      tried_epoch = group->epoch;
      const auto attempt = std::make_shared<Attempt>();
      attempt->deadline = deadline;
      attempt->required_count = put_options.needs_all_fragments ? group->stores.size() : group->GetWriteQuorum();
      if (member_blocks.size() != group->stores.size()) {
        co_return MakeError(ErrorCode::kInvalidArgument, "object {} is encoded for {} stores, but its group has {}",
                            object, member_blocks.size(), group->stores.size());
      }
      for (size_t index = 0; index < member_blocks.size(); ++index) {
        attempt->members.push_back({group->stores[index],
                                    {GetStoredId(object, index), group->epoch, member_blocks[index],
                                     put_options.uses_reserve, put_options.leaves_headroom, uploader}});
      }
      if (!uploader.empty()) attempt->fragment_digests.resize(member_blocks.size());
      const Status status = co_await PutInEpoch(attempt);
      if (status.ok() && !uploader.empty() && !AreFragmentDigestsConsistent(attempt->fragment_digests)) {
        LogWarning("client {:?} has uploaded wrong parity for object {}; check that host", uploader, object);
        co_return MakeError(ErrorCode::kCorrupt, "the parity of object {} does not match its data", object);
      }
      // An upload can be claimed only once.
      if (status.code != ErrorCode::kStaleEpoch || !uploader.empty()) {
        co_return status;
      }
      continue;
    }
    context_.cluster.RequestHeartbeat();
    if (!co_await WaitUntil(context_.runtime, context_.cluster.topology_changed(), deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot learn the epoch of placement group {}",
                          object.placement.group());
    }
  }
}

Task<Status> ReplicaWriter::PutInEpoch(std::shared_ptr<Attempt> attempt) {
  std::vector<Attempt::Member>& members = attempt->members;
  const ObjectId object = members.front().request.object;
  // The other stores bypass the page cache and are faster, so they are sent their copies first.
  if (!object.placement.is_coded()) std::swap(members[GetPreferredStoreIndex(object, members.size())], members.back());
  // A store that is far behind is sent nothing unless the others fail; otherwise anti-entropy fills it.
  std::vector<size_t> deferred_indexes;
  for (size_t index = 0; index < members.size(); ++index) {
    health_.IsFarBehind(members[index].store) ? deferred_indexes.push_back(index) : StartCall(attempt, index);
  }
  while (attempt->success_count < attempt->required_count && attempt->error.code != ErrorCode::kStaleEpoch) {
    if (attempt->success_count + attempt->pending_count >= attempt->required_count) {
      if (deferred_indexes.empty()) {
        co_await attempt->call_completed.Wait();
        continue;
      }
      if (co_await WaitUntil(context_.runtime, attempt->call_completed,
                             context_.runtime.Now() + options_.max_hedge_delay)) {
        continue;
      }
    }
    if (deferred_indexes.empty()) break;
    for (const size_t index : std::exchange(deferred_indexes, {})) StartCall(attempt, index);
  }
  const bool is_full = attempt->full_count + attempt->required_count > members.size();
  // A full store refuses before the others have written. The caller's deletion would overtake their puts, whose
  // fragments would then occupy the reserve until the orphan sweep.
  while (is_full && attempt->pending_count > 0) {
    co_await attempt->call_completed.Wait();
  }
  attempt->is_in_background = true;
  for (const Attempt::Member& member : members) {
    if (member.is_pending) health_.GetBacklogBytes(member.store) += member.request.blocks.size();
  }

  if (attempt->success_count >= attempt->required_count) co_return Status();
  if (attempt->error.code == ErrorCode::kStaleEpoch) co_return attempt->error;
  co_return MakeError(is_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                      "cannot write to {} stores of placement group {}: {}", attempt->required_count,
                      object.placement.group(), attempt->error);
}

void ReplicaWriter::StartCall(const std::shared_ptr<Attempt>& attempt, size_t index) {
  attempt->members[index].is_pending = true;
  ++attempt->pending_count;
  calls_.Spawn(CallMember(attempt, index));
}

Task<> ReplicaWriter::CallMember(std::shared_ptr<Attempt> attempt, size_t index) {
  Attempt::Member& member = attempt->members[index];
  Result<PutObjectResponse> result;
  if (const NodeInfo* node = FindStore(context_.cluster.topology(), member.store)) {
    sent_bytes_ += member.request.blocks.size();
    TaskGroup silence_check;
    // A rewrite has no waiting host, and its failure would be attributed to the link.
    if (attempt->required_count < attempt->members.size()) silence_check.Spawn(SuspectIfSilent(member.store));
    result = co_await context_.rpc_client.Call(
        node->address, member.request, attempt->deadline - context_.runtime.Now(), PayloadOptions::kSilenceTimeout);
  }
  if (result.ok()) {
    ++attempt->success_count;
    if (!attempt->fragment_digests.empty()) attempt->fragment_digests[index] = result->fragment_digest;
    health_.RecordFill(member.store, result->fill);
  } else {
    health_.RecordFailure(member.store, result.code());
    if (result.code() == ErrorCode::kNoSpace) ++attempt->full_count;
    if (result.code() == ErrorCode::kStaleEpoch) context_.cluster.RequestHeartbeat();
    if (attempt->error.code != ErrorCode::kStaleEpoch) attempt->error = result.status();
  }
  member.is_pending = false;
  --attempt->pending_count;
  if (attempt->is_in_background) health_.GetBacklogBytes(member.store) -= member.request.blocks.size();
  attempt->call_completed.NotifyAll();
}

Task<> ReplicaWriter::SuspectIfSilent(NodeId store) {
  const TimePoint start_time = context_.runtime.Now();
  co_await context_.runtime.Sleep(PayloadOptions::kPutSuspicionDelay);
  co_await context_.runtime.Yield();  // After a stall of this process, the answer may be waiting in the socket.
  if (health_.IsSilentSince(store, start_time)) health_.RecordFailure(store, ErrorCode::kOutcomeUnknown);
}

}  // namespace rowan

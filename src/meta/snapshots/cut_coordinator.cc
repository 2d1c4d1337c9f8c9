#include "meta/snapshots/cut_coordinator.h"

namespace rowan {
namespace {

// How long grants stay suspended for a client that does not repeat its pin.
constexpr Duration kPinRetryTimeout = 5s;
constexpr size_t kMaxPendingPins = 4096;

}  // namespace

CutCoordinator::CutCoordinator(Runtime& runtime, Shard& shard, std::shared_ptr<RecallManager> recalls)
    : runtime_(runtime), shard_(shard), recalls_(std::move(recalls)), term_(shard.group().GetLeaderTerm()) {}

Task<Status> CutCoordinator::RecallAfterEarlierGrants(VolumeId volume, InodeId inode) {
  // This entry changes nothing. Once it has applied, so have the commits that were appended before the suspension.
  if (const Result<Empty> barrier = co_await shard_.ProposeInTerm(term_, ForgetObjects()); !barrier.ok()) {
    co_return barrier.code() == ErrorCode::kOutcomeUnknown ? Status{ErrorCode::kUnavailable, barrier.status().message}
                                                           : barrier.status();
  }
  co_return co_await recalls_->RecallWriteLeases(volume, inode);
}

Status CutCoordinator::AdmitMutation(Mutation& mutation) {
  const auto* pin = std::get_if<CreatePin>(&mutation.operation);
  const auto* copy = std::get_if<CopyTree>(&mutation.operation);
  if ((pin != nullptr && !pin->snapshot) || (copy != nullptr && !copy->snapshot) ||
      std::holds_alternative<BeginTransaction>(mutation.operation)) {
    return AdmitPin(mutation);
  }
  if (!suspended_volumes_.contains(mutation.volume)) return {};
  mutation.requests_write_lease = false;
  // The recall omits files without a link, so an anonymous one would bring its lease into the cut.
  const auto* link = std::get_if<CreateLink>(&mutation.operation);
  if (link == nullptr) return {};
  const ViewQuery query{.view = {mutation.volume}, .query = GetAttributesQuery{link->inode}};
  const Result<Answer> answer = shard_.state().queries().AnswerQuery(query).answer;
  const Attributes* file = GetAttributes(answer);
  if (file != nullptr && file->link_count > 0) return {};
  return MakeError(ErrorCode::kVolumeHeld, "inode {} gets its first link after a snapshot", link->inode);
}

Status CutCoordinator::AdmitPin(const Mutation& mutation) {
  ROWAN_ASSIGN_OR_RETURN(const VolumeSummary summary, shard_.state().queries().GetVolumeSummary(mutation.volume));
  if (!shard_.state().queries().MayExecute(mutation)) return {};
  const PinKey key{mutation.volume, mutation.session, mutation.sequence};
  const auto pending = pending_pins_.find(key);
  if (pending == pending_pins_.end()) {
    if (pending_pins_.size() == kMaxPendingPins) {
      return MakeError(ErrorCode::kOverloaded, "{} pins wait for recalls", kMaxPendingPins);
    }
    pending_pins_[key].move_id = summary.last_move_id;
    tasks_.Spawn(PreparePin(key));
  } else if (std::exchange(pending->second.is_recalled, false)) {
    pending->second.admitted.NotifyAll();
    if (pending->second.move_id == summary.last_move_id) return {};
  }
  return MakeError(ErrorCode::kRecallNeeded, "hosts are still saving their buffered writes to volume {}",
                   mutation.volume);
}

// After a failure, the next attempt of the pin starts again.
Task<> CutCoordinator::PreparePin(PinKey key) {
  std::ignore = co_await RunCut(std::get<VolumeId>(key), InodeId(), WaitForPinRetry(key));
  pending_pins_.erase(key);
}

Task<Status> CutCoordinator::WaitForPinRetry(PinKey key) {
  PendingPin& pin = pending_pins_.at(key);
  pin.is_recalled = true;
  co_await WaitUntil(runtime_, pin.admitted, runtime_.Now() + kPinRetryTimeout);
  pin.is_recalled = false;
  co_return Status();
}

}  // namespace rowan

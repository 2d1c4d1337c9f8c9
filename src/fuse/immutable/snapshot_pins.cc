#include "fuse/immutable/snapshot_pins.h"

#include "base/log.h"

namespace rowan {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kMinIdleTime = 1s;
// A read must not depend on a commit, which a shard with a full disk or without a quorum cannot make.
constexpr Duration kMaxPinWait = 1s;

struct RetainedSnapshotUse {
  View view;
  uint64_t handle = 0;  // 0 in the record of the pin itself.
};

}  // namespace

void SnapshotPins::Start(ClientFinder find_client) {
  find_client_ = std::move(find_client);
  for (RetainedRecord& record : memory_.TakeInheritedRecords(RecordKind::kSnapshotPin)) {
    const auto [view, handle] = record.Load<RetainedSnapshotUse>();
    Pin& pin = FindOrAddPin(view);
    if (handle != 0) pin.handle_count += handles_.emplace(handle, Handle{view, std::move(record)}).second ? 1 : 0;
  }
}

SnapshotPins::Pin& SnapshotPins::FindOrAddPin(View view) {
  const auto [entry, is_new] = pins_.try_emplace(view);
  Pin& pin = entry->second;
  if (!is_new) return pin;
  pin.last_use_time = runtime_.Now();
  pin.record = {&memory_, RecordKind::kSnapshotPin};
  pin.record.Store(RetainedSnapshotUse{view});
  // The pin's mutations belong to no request and no user.
  const uint64_t request_id = std::exchange(current_task_context, 0);
  const uint32_t user_id = std::exchange(current_task_user_id, kUnknownUserId);
  tasks_.Spawn(MaintainPin(view, pin));
  current_task_context = request_id;
  current_task_user_id = user_id;
  return pin;
}

Task<Status> SnapshotPins::AddHandle(uint64_t handle, View view) {
  Pin& pin = FindOrAddPin(view);
  if (const auto [entry, is_new] = handles_.emplace(handle, Handle{view, {&memory_, RecordKind::kSnapshotPin}});
      is_new) {
    entry->second.record.Store(RetainedSnapshotUse{view, handle});
    ++pin.handle_count;
  }
  for (const TimePoint deadline = runtime_.Now() + kMaxPinWait; !pin.status;) {
    pin.handle_added.NotifyAll();
    if (pin.is_overdue || !co_await WaitUntil(runtime_, pin.status_changed, deadline)) {
      pin.is_overdue = true;
      co_return Status();
    }
  }
  co_return pin.status->code == ErrorCode::kStale ? *pin.status : Status();
}

void SnapshotPins::RemoveHandle(uint64_t handle) {
  const auto removed = handles_.extract(handle);
  if (removed.empty()) return;
  Pin& pin = pins_.at(removed.mapped().view);
  --pin.handle_count;
  pin.last_use_time = runtime_.Now();
}

bool SnapshotPins::HasPins(VolumeId volume) const {
  const auto next = pins_.lower_bound({volume});
  return next != pins_.end() && next->first.volume == volume;
}

Task<> SnapshotPins::MaintainPin(View view, Pin& pin) {
  const auto is_final = [](const Status& status) { return status.ok() || status.code == ErrorCode::kStale; };
  co_await runtime_.Yield();
  for (SessionId pinning_session;;) {
    const Result<VolumeClient*> client = co_await find_client_(view.volume);
    Status status = client.status();
    if (pin.handle_count > 0 && (!client.ok() || (*client)->session() != pinning_session)) {
      if (client.ok()) {
        const SessionId session = (*client)->session();
        status = (co_await (*client)->Mutate(CreatePin{view.snapshot})).status();
        if (is_final(status)) pinning_session = session;
      }
      if (!status.ok() && (!pin.status || pin.status->ok())) {
        LogWarning("cannot pin snapshot {} of volume {}: {}", view.snapshot, view.volume, status);
      }
      pin.status = status;
      pin.is_overdue = false;
      pin.status_changed.NotifyAll();
    } else if (pin.handle_count == 0 && runtime_.Now() >= pin.last_use_time + kMinIdleTime) {
      pin.status.reset();
      pinning_session = {};
      if (client.ok()) status = (co_await (*client)->Mutate(DeletePin{view.snapshot})).status();
      if (pin.handle_count > 0) continue;
      if (is_final(status) || status.code == ErrorCode::kPermissionDenied) break;
    }
    co_await WaitUntil(runtime_, pin.handle_added, runtime_.Now() + kCheckInterval);
  }
  pins_.erase(view);
}

}  // namespace rowan

// Keeps each snapshot that has an open file below `.snapshots`, with a pin in the session of its volume.
//
// A pin outlasts its last file by a moment, so that a copy of many files commits it once. It is created again when the
// session is replaced. Handles and pins are retained, so a successor continues them.
#pragma once

#include <functional>
#include <map>

#include "client/volume_client.h"

namespace rowan {

class SnapshotPins {
 public:
  // The client must stay valid while HasPins is true for its volume, or until Stop.
  using ClientFinder = std::function<Task<Result<VolumeClient*>>(VolumeId)>;

  SnapshotPins(Runtime& runtime, RetainedMemory& memory) : runtime_(runtime), memory_(memory) {}

  // Also takes over the predecessor's handles and pins.
  void Start(ClientFinder find_client);
  void Stop() { tasks_.Cancel(); }
  // Only between Start and Stop. It attaches an idle volume.
  Task<Result<VolumeClient*>> FindClient(VolumeId volume) const { return find_client_(volume); }

  // Completes after the first attempt at the pin, or after a bounded wait. kStale if the snapshot is gone; after other
  // errors the attempts continue in the background. Call RemoveHandle whatever the result is. Both can be repeated.
  Task<Status> AddHandle(uint64_t handle, View view);
  void RemoveHandle(uint64_t handle);
  bool HasPins(VolumeId volume) const;

 private:
  struct Pin {
    RetainedRecord record;
    size_t handle_count = 0;
    TimePoint last_use_time;
    // Of the latest CreatePin. Absent before the first, and from a DeletePin until the next.
    std::optional<Status> status;
    bool is_overdue = false;  // An open has waited for `status` in vain, so later ones do not wait.
    WaitQueue status_changed;
    WaitQueue handle_added;
  };

  struct Handle {
    View view;
    RetainedRecord record;
  };

  Pin& FindOrAddPin(View view);
  Task<> MaintainPin(View view, Pin& pin);

  Runtime& runtime_;
  RetainedMemory& memory_;
  ClientFinder find_client_;
  std::map<View, Pin> pins_;
  std::map<uint64_t, Handle> handles_;
  TaskGroup tasks_;
};

}  // namespace rowan

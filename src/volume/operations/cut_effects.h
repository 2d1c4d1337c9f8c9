// What a mutation means for a cut of its volume, so that a leader can defer it (meta/snapshots/cut_coordinator.h,
// meta/snapshots/volume_drains.h). These functions only read the applied state.
#pragma once

#include "rpc/schema/mutation.h"

namespace rowan {

enum class DrainEffect : uint8_t {
  kNone,
  kBeginsFile,       // It makes another file or import unfinished.
  kRemovesName,      // A program may be about to create that name again.
  kRemovesOpenName,  // As kRemovesName, of a file that the session has not closed.
  // The session cannot keep another result until its lowest unfinished sequence has applied.
  kExceedsSessionResults,
};

inline bool RemovesName(const Operation& operation) {
  return std::holds_alternative<RemoveEntry>(operation) || std::holds_alternative<RenameEntry>(operation);
}

namespace volume {

struct LiveVolume;

// False if `mutation` has no open session, or if its sequence has applied or was abandoned (I4).
bool MayExecute(LiveVolume& volume, const Mutation& mutation);
DrainEffect GetDrainEffect(LiveVolume& volume, const Mutation& mutation);

}  // namespace volume
}  // namespace rowan

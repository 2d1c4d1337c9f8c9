// A copy of a volume's floor in POSIX shared memory, which outlasts every process of its client but not the host.
//
// It covers the time in which the state file's disk fails or stalls. A mapping of that file could block or raise
// SIGBUS; a store to this memory does neither.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/status.h"

namespace rowan {

class VolatileFloor {
 public:
  // `key` names a state file among those of the host. Returns Version() if there is no copy for `volume`.
  static Version Load(const std::string& key, VolumeId volume);
  static void Discard(const std::string& key);
  // Replaces any earlier copy, to which a lazily unmounted client may still be writing. `state_path` follows the
  // floor in the object, so that whoever deletes a state directory can find its objects.
  static Result<std::unique_ptr<VolatileFloor>> Create(const std::string& key, const std::string& state_path,
                                                       VolumeId volume, Version floor);

  VolatileFloor(const VolatileFloor&) = delete;
  VolatileFloor& operator=(const VolatileFloor&) = delete;
  ~VolatileFloor();

  std::atomic<uint64_t>& value();
  // Once the floor is durable. It leaves the copy of a later client alone.
  void Remove();

 private:
  struct Record;

  VolatileFloor(std::string key, ino_t inode, Record* record) : key_(std::move(key)), inode_(inode), record_(record) {}

  const std::string key_;
  const ino_t inode_;
  Record* const record_;
};

}  // namespace rowan

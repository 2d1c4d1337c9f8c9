// The Disk on a directory of the host's file system.
#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/posix/event_loop.h"

namespace rowan {

// Creates `directory` if it is missing, and locks it until the Disk is destroyed and its last job has ended. Returns
// kBusy if another Disk has locked it.
Result<std::unique_ptr<Disk>> OpenPosixDisk(EventLoop& loop, const std::string& directory);
// A Disk for another `loop`, on the directory of `original`, which must outlive it.
Result<std::unique_ptr<Disk>> SharePosixDisk(EventLoop& loop, const Disk& original);

}  // namespace rowan

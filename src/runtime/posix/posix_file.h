// A File on the page cache. Cached reads complete on the loop. Everything that can wait for the device runs on a
// worker thread, and a synced write is one job.
#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/file_descriptor.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {

// Two pools, so that a log write never queues behind uncached reads.
struct DiskWorkers {
  EventLoop& loop;
  WorkerPool readers{loop, "disk-read", 16};
  WorkerPool writers{loop, "disk-write", 8};
};

// `path` is for error messages. `workers` must outlive the file.
std::unique_ptr<File> CreatePosixFile(DiskWorkers& workers, FileDescriptor descriptor, std::string path);

}  // namespace rowan

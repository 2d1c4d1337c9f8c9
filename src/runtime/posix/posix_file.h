// A File on the page cache. Cached reads complete on the loop. Uncached reads and writes go through io_uring.
// Everything else runs on a worker thread, and a synced write is one job.
#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/file_descriptor.h"
#include "runtime/posix/io_ring.h"
#include "runtime/posix/staging_pool.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {

struct DiskWorkers {
  IoRing* GetRing();

  EventLoop& loop;
  // Stays open until the last write of the ring has completed.
  FileDescriptor write_lock;
  StagingPool staging_pool;
  // Unset until the first uncached read or write, and null where io_uring is disabled.
  std::optional<std::unique_ptr<IoRing>> ring;
  // Two pools, so that a log write never queues behind reads.
  WorkerPool readers{loop, "disk-read", 16};
  WorkerPool writers{loop, "disk-write", 8};
};

// `path` is for error messages. `workers` must outlive the file.
std::unique_ptr<File> CreatePosixFile(DiskWorkers& workers, FileDescriptor descriptor, std::string path);

}  // namespace rowan

// A File on the page cache. Cached reads complete on the loop, and uncached ones through io_uring. Everything else
// runs on a worker thread, and a synced write is one job.
#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/file_descriptor.h"
#include "runtime/posix/uring_reader.h"
#include "runtime/posix/worker_pool.h"

namespace rowan {

struct DiskWorkers {
  UringReader* GetUringReader();

  EventLoop& loop;
  // Unset until the first uncached read, and null where io_uring is disabled.
  std::optional<std::unique_ptr<UringReader>> uring_reader;
  // Two pools, so that a log write never queues behind reads.
  WorkerPool readers{loop, "disk-read", 16};
  WorkerPool writers{loop, "disk-write", 8};
};

// `path` is for error messages. `workers` must outlive the file.
std::unique_ptr<File> CreatePosixFile(DiskWorkers& workers, FileDescriptor descriptor, std::string path);

}  // namespace rowan

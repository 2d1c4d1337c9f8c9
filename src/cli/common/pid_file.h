// A file that holds a running process's id. The process also holds a lock on it, which the kernel releases at exit, so
// neither a zombie nor a reused process id is mistaken for the owner.
#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "runtime/file_descriptor.h"

namespace rowan {

class PidFile {
 public:
  // kBusy if another process owns the file. An empty `path` gives a null pointer. With `tolerates_full_disk`, a full
  // disk leaves the file empty but locked, or gives a null pointer if it has no inode for it.
  static Result<std::unique_ptr<PidFile>> Create(const std::string& path, bool tolerates_full_disk = false);
  // The caller must not be the owner: closing any descriptor of the file releases a process's lock.
  static std::optional<pid_t> FindOwner(const std::string& path);

  PidFile(std::string path, FileDescriptor file) : path_(std::move(path)), file_(std::move(file)) {}
  // Removes the file.
  ~PidFile();

 private:
  std::string path_;
  FileDescriptor file_;
};

}  // namespace rowan

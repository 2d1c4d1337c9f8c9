// A second FUSE connection, whose only file backs the loop device of a block mount and has one page of zeros. It turns
// the write-back of that page into a request: see SyncRelay.
//
// The write-back waits uninterruptibly for the reply or for the end of the connection, and so may every open and close
// of the loop device. So no descriptor table may have both that device and this connection while the page is dirty.
#pragma once

#include <linux/fuse.h>

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/status.h"
#include "runtime/file_descriptor.h"
#include "runtime/shared_memory.h"

namespace rowan {

// Like the mount's own connection, it outlives each serving process.
struct BackingConnection {
  // For a ControlChannel. TakeDescriptors reverses AppendDescriptors for a list that had `first_index` elements.
  std::vector<int> AppendDescriptors(std::vector<int> descriptors) const;
  static BackingConnection TakeDescriptors(std::vector<FileDescriptor>& files, size_t first_index);
  // Unique on this host while the connection lasts. The loop device has it as its `lo_file_name`.
  std::string GetLabel() const;

  FileDescriptor device;        // The non-blocking /dev/fuse. Invalid if the mount has no such connection.
  FileDescriptor request_file;  // Holds the unanswered request, for a successor.
};

// Answers the requests of a BackingConnection on a thread, one at a time.
class BackingFileServer {
 public:
  // `handle_write` runs on that thread, and returns 0 or the errno value of the reply.
  BackingFileServer(const BackingConnection& connection, std::function<int()> handle_write);
  ~BackingFileServer();

  // Mounts a new `connection` where no path leads to it, and returns its file. It needs root. `server` must last until
  // the caller has closed that file.
  static Result<FileDescriptor> CreateFile(BackingConnection& connection, std::unique_ptr<BackingFileServer>& server);

 private:
  void ServeRequests();
  void AnswerRequest(const fuse_in_header& request);
  void SendReply(const fuse_in_header& request, int error_number, const void* data = nullptr, size_t size = 0) const;

  const FileDescriptor device_;
  const FileDescriptor request_file_;
  const FileDescriptor stop_event_;
  const std::function<int()> handle_write_;
  SharedMemory request_memory_;
  std::thread thread_;
};

}  // namespace rowan
